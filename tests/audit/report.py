"""Sums up a run, as figures and as text."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import Any

from crowd import check_crowd, hits_of, streams_around
from findings import Findings, Violation
from history import Fault, History

Result = dict[str, Any]
STREAM_SERVER_AIM_MS = 1000
EDGE_AIM_MS = 1500
EXAMPLES = 6


def milliseconds(seconds: Iterable[float]) -> dict[str, int]:
    ordered = sorted(round(value * 1000) for value in seconds) or [0]
    return {"p50": ordered[len(ordered) // 2], "max": ordered[-1]}


def sum_up_fault(fault: Fault, viewers: list[Findings]) -> Result:
    hits = hits_of(fault, viewers)
    served = [hit for _, hit in hits if not hit.left_out]
    audiences = Counter(hit.stream for _, hit in hits)
    merged = [viewer for viewer, hit in hits if hit.stream and audiences[hit.stream] > 1]
    socket = milliseconds(hit.socket - fault.time for hit in served if hit.recovered)
    screen = milliseconds(hit.screen - fault.time for hit in served)
    aim = EDGE_AIM_MS if fault.edges else STREAM_SERVER_AIM_MS
    return {
        "fault": fault.label,
        "time": round(fault.time, 2),
        "victims": len(hits),
        "left_out": len(hits) - len(served),
        "rewound": sum(hit.rewound is not None for _, hit in hits),
        "socket_ms": socket,
        "screen_ms": screen,
        "aim_ms": aim,
        "aim_met": max(socket["max"], screen["max"]) <= aim,
        "streams": streams_around(fault, [viewer for viewer, _ in hits], viewers),
        "merged_streams": streams_around(fault, merged, viewers),
    }


def sum_up(viewers: list[Findings], history: History, others: list[Violation]) -> Result:
    broken = [("cluster", violation) for violation in others + check_crowd(viewers, history)]
    broken += [(viewer.student, v) for viewer in viewers for v in viewer.violations]
    examples: dict[str, list[str]] = defaultdict(list)
    for who, violation in sorted(broken, key=lambda entry: entry[1].time):
        examples[violation.promise].append(f"{violation.time:.2f} {who}: {violation.text}")
    refusals = [refusal for viewer in viewers for refusal in viewer.refusals]
    return {
        "violations": {promise: len(texts) for promise, texts in examples.items()},
        "examples": {
            kind: texts[:: len(texts) // EXAMPLES + 1] for kind, texts in examples.items()
        },
        "faults": [sum_up_fault(fault, viewers) for fault in history.faults],
        "viewers": len(viewers),
        "frames": sum(viewer.frames for viewer in viewers),
        "worst_rate_percent": round(100 * max((v.worst_rate for v in viewers), default=0), 2),
        "starts": sum(len(viewer.starts) for viewer in viewers),
        "from_buffer": sum(viewer.absorbed for viewer in viewers),
        "start_ms": milliseconds(took for viewer in viewers for _, took in viewer.starts),
        "refused": dict(Counter(refusal.reason for refusal in refusals)),
        "refusal_ms": milliseconds(refusal.took for refusal in refusals),
        "save_ms": milliseconds(took for viewer in viewers for took in viewer.acknowledgements),
        "continues": sum(viewer.continues for viewer in viewers),
    }


def describe_fault(fault: Result) -> str:
    text = (
        "  {fault:<34}{victims:>5} victims, socket {socket_ms[max]:>4} ms, screen "
        "{screen_ms[max]:>4} ms (aim {aim_ms}, {aim}), streams {streams[0]:g} to {streams[1]:g}, "
        "the merged {merged_streams[0]:g} to {merged_streams[1]:g}"
    ).format(aim="met" if fault["aim_met"] else "MISSED", **fault)
    extras = [
        f"{fault[key]} {key.replace('_', ' ')}" for key in ("left_out", "rewound") if fault[key]
    ]
    return ", ".join([text, *extras])


def describe(result: Result) -> str:
    verdict = f"BROKEN {result['violations']}" if result["violations"] else "kept"
    lines = [
        "{verdict}. {viewers} viewers, {frames} frames. Worst rate {worst_rate_percent}%, start "
        "{start_ms[max]} ms, refusal {refusal_ms[max]} ms, save {save_ms[max]} ms. "
        "{count} refused".format(verdict=verdict, count=sum(result["refused"].values()), **result)
    ]
    lines += map(describe_fault, result["faults"])
    lines += [f"  {kind} {text}" for kind, texts in result["examples"].items() for text in texts]
    return "\n".join(lines)
