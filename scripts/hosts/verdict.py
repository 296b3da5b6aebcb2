"""The rule by which a run on separate machines passes. docs/operations.md states it."""

import re
from collections import Counter, defaultdict
from dataclasses import dataclass
from functools import partial

from results import Json
from stalls import SENT_AHEAD, Probes, Stall

MOST_TOUCHED = 0.05
TOLERANCE_PERCENT = 5
# In place of a machine at fault.
ONE_PATH = "(either end of a path)"
NO_STALL = "(no stall)"


@dataclass(frozen=True)
class Layout:
    host_of: dict[str, str]  # By an edge's address, or a stream server's name.
    shards: list[list[str]]  # The host of each replica.


def stalls_on_path(violation: Json, player: str, layout: Layout, probes: Probes) -> list[Stall]:
    """Those that overlap the violation's window or wait, the longest first."""
    if violation["promise"] not in ("rate", "start", "resume"):
        return []
    nodes = [node for node in violation["path"] if node in layout.host_of]
    edges = {layout.host_of[node] for node in nodes if ":" in node}
    servers = {layout.host_of[node] for node in nodes if ":" not in node}
    during = partial(probes.during, violation["time"], violation["until"])

    def towards(hosts: set[str]) -> list[Stall]:
        return during([{host} for host in hosts] + [{host, edge} for host in hosts for edge in edges])

    found = towards({player}) + during({edge} for edge in edges)
    if violation["promise"] == "rate":
        found += [stall for stall in towards(servers) if stall.length > SENT_AHEAD]
    else:
        found += towards(servers)
        # Any majority of a shard can answer, so fewer that stall make nobody wait.
        failed = {host for time, host in probes.failures if time <= violation["until"]}
        for shard in layout.shards:
            if sum(host in failed or bool(towards({host})) for host in shard) > len(shard) // 2:
                found += towards(set(shard))
    return sorted(found, key=lambda stall: -stall.length)


def describe(stall: Stall) -> str:
    text = f"{stall.kind} for {stall.length * 1000:.0f} ms at {stall.start:.2f} s"
    return f"{' to '.join(stall.hosts)} {text}" + (f" ({stall.blame})" if stall.blame else "")


def explain(violation: Json, player: str, layout: Layout, probes: Probes) -> Json:
    stalls = stalls_on_path(violation, player, layout, probes)
    # The longest is the likely cause. If Convoy brought that about, its lesser echoes are no excuse.
    return violation | {
        "host": player,
        "stall": describe(stalls[0]) if stalls else None,
        "explained": bool(stalls) and not stalls[0].blame,
        "at_fault": (stalls[0].machine or ONE_PATH) if stalls else NO_STALL,
    }


def has_too_many_frames(violation: Json) -> bool:
    errors = re.findall(r"([+-][\d.]+)% (?:from nominal|by count)", violation["text"])
    return violation["promise"] == "rate" and max(map(float, errors), default=0) >= TOLERANCE_PERCENT


def by_machine(violations: list[Json]) -> Json:
    """The machine with most comes first."""
    split: dict[str, Counter[str]] = defaultdict(Counter)
    for each in violations:
        split[each["at_fault"]].update(
            all=1, unexplained=int(not each["explained"]), too_many_frames=int(has_too_many_frames(each))
        )
    return {name: split[name] for name, _ in Counter(each["at_fault"] for each in violations).most_common()}


def tally(report: Json, violations: list[Json]) -> Json:
    """Sorts a report's violations. One that it counts but does not list is unexplained."""
    explained = [each for each in violations if each["explained"]]
    rest = [each for each in violations if not each["explained"]]
    counts: Counter[str] = Counter(report["violations"])
    del counts["fraction"]
    hours = sum((m["playing_viewers"] or 0) * (m["to"] - m["from"]) for m in report["minutes"]) / 3600
    return {
        "viewer_hours": round(hours, 1),
        "rate_violations_per_viewer_hour": round(counts["rate"] / max(hours, 1e-9), 3),
        "explained": len(explained),
        "share_touched": len({each["student"] for each in explained}) / max(report["students"], 1),
        "unexplained": {
            promise: count - sum(each["promise"] == promise for each in explained)
            for promise, count in counts.items()
        },
        "unexplained_beside": {
            "a stall of Convoy's making": sum(bool(each["stall"]) for each in rest),
            "a handover": sum("handover" in each["beside"] for each in rest),
            "a lost server": sum(bool(set(each["beside"]) - {"handover"}) for each in rest),
        },
    }


def decide(report: Json, near: Json, distant: Json | None, gaps: list[str]) -> Json:
    """`gaps` says what the measurement lacks."""
    # No path excuses a wrong frame, or too many streams.
    broken = Counter(near["unexplained"]) + Counter(
        fraction=report["violations"]["fraction"],
        order=distant["unexplained"]["order"] if distant else 0,
    )
    faults = [f"{count} unexplained {promise} violations" for promise, count in broken.items()]
    if report["refused"]:
        faults.append(f"{report['refused']} refusals")
    if near["share_touched"] > MOST_TOUCHED:
        gaps = gaps + [f"explained violations touch {near['share_touched']:.1%} of the viewers"]
    result = "no result" if gaps else "fail" if faults else "pass"
    return {"result": result, "reasons": gaps + faults}
