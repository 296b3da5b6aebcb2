"""Judges what no single viewer can show, and sums up a run."""

import gc
import os
from collections import Counter, defaultdict
from collections.abc import Iterable
from multiprocessing import get_context
from pathlib import Path
from typing import Any

from judge import WINDOW, Findings, Violation, judge
from record import Fault, History, parse, rows_by_student

STREAM_GROWTH_LIMIT = 1.2
AFTERMATH = 10.0


def judge_share(path: Path, history: History, share: int, shares: int) -> list[Findings]:
    gc.disable()  # Millions of rows and no cycles: collecting would double the time.
    rows = rows_by_student(path, share, shares)
    return [judge(student, parse(lines), history) for student, lines in rows.items()]


def judge_record(path: Path, history: History) -> list[Findings]:
    shares = min(6, len(os.sched_getaffinity(0)))
    # At the lowest priority, so as not to disturb a scenario that runs beside this one.
    with get_context("spawn").Pool(shares, os.nice, (39,)) as pool:
        parts = pool.starmap(judge_share, [(path, history, n, shares) for n in range(shares)])
    return [found for part in parts for found in part]


def stream_spans(viewers: Iterable[Findings]) -> dict[tuple[str, str], list[float]]:
    spans: dict[tuple[str, str], list[float]] = {}
    for viewer in viewers:
        for stream, (first, last) in viewer.streams.items():
            span = spans.setdefault(stream, [first, last])
            span[:] = min(span[0], first), max(span[1], last)
    return spans


def most_at_once(spans: Iterable[list[float]], start: float, end: float) -> int:
    inside = [(max(first, start), last) for first, last in spans if first <= end and last >= start]
    steps = sorted([(first, -1) for first, _ in inside] + [(last, 1) for _, last in inside])
    most = open_now = 0
    for _, step in steps:
        open_now -= step
        most = max(most, open_now)
    return most


def check_caps(viewers: list[Findings], slots: int, end: float) -> list[Violation]:
    by_server = defaultdict(list)
    for (_, server), span in stream_spans(viewers).items():
        by_server[server].append(span)
    peaks = {server: most_at_once(spans, 0, end) for server, spans in by_server.items() if server}
    return [
        Violation("cap", 0, f"{s} fed {n} streams at once") for s, n in peaks.items() if n > slots
    ]


def milliseconds(seconds: Iterable[float]) -> dict[str, int]:
    ordered = sorted(round(value * 1000) for value in seconds) or [0]
    return {"p50": ordered[len(ordered) // 2], "max": ordered[-1]}


def sum_up_fault(fault: Fault, viewers: list[Findings]) -> tuple[dict[str, Any], list[Violation]]:
    hits = [(viewer, hit) for viewer in viewers for hit in viewer.hits if hit.fault == fault]
    recovered = [hit for _, hit in hits if hit.recovered]

    def streams(victims: Iterable[Findings]) -> list[int]:
        spans = stream_spans(victims).values()
        before = most_at_once(spans, fault.time - 1, fault.time)
        return [before, most_at_once(spans, fault.time, fault.time + AFTERMATH)]

    before, after = streams(viewer for viewer, _ in hits)
    summary = {
        "fault": fault.label,
        "time": round(fault.time, 2),
        "victims": len(hits),
        "socket_ms": milliseconds(hit.socket - fault.time for hit in recovered),
        "screen_ms": milliseconds(hit.screen - fault.time for hit in recovered),
        "streams": [before, after],
        "class_streams": streams(viewer for viewer, _ in hits if viewer.student[0] == "c"),
    }
    broken = []
    if not hits:
        broken.append(Violation("audit", fault.time, f"{fault.label} hit nobody"))
    if after > STREAM_GROWTH_LIMIT * before:
        broken.append(Violation("stampede", fault.time, f"{before} streams became {after}"))
    return summary, broken


def sum_up(
    viewers: list[Findings],
    history: History,
    others: list[Violation],
    stalls: list[tuple[float, float]],
) -> dict[str, Any]:
    faults = [sum_up_fault(fault, viewers) for fault in history.faults]
    broken = [("cluster", v) for v in others + [v for _, some in faults for v in some]]
    broken += [(viewer.student, v) for viewer in viewers for v in viewer.violations]
    broken.sort(key=lambda entry: entry[1].time)

    def near_stall(violation: Violation) -> bool:
        end = violation.time + (WINDOW if violation.promise == "rate" else 0) + 0.5
        return any(min(abs(at - violation.time), abs(at - end)) < 1 for at, _ in stalls)

    examples: dict[str, list[str]] = defaultdict(list)
    for who, violation in broken:
        examples[violation.promise].append(f"{violation.time:.2f} {who}: {violation.text}")
    return {
        "violations": dict(Counter(violation.promise for _, violation in broken)),
        "near_machine_stalls": sum(near_stall(violation) for _, violation in broken),
        "examples": {kind: texts[:: len(texts) // 6 + 1] for kind, texts in examples.items()},
        "faults": [summary for summary, _ in faults],
        "viewers": len(viewers),
        "frames": sum(viewer.frames for viewer in viewers),
        "worst_rate_percent": round(100 * max(viewer.worst_rate for viewer in viewers), 2),
        "start_ms": milliseconds(took for viewer in viewers for _, took in viewer.starts),
        "refused": sum(len(viewer.refusals) for viewer in viewers),
        "refusal_ms": milliseconds(took for viewer in viewers for took in viewer.refusals),
        "save_ms": milliseconds(took for viewer in viewers for took in viewer.acknowledgements),
        "continues": sum(viewer.continues for viewer in viewers),
        "rewound": sum(viewer.rewinds for viewer in viewers),
    }
