"""What a report of `convoy bench` must show, for each row of run.sh."""

from collections.abc import Iterator
from typing import Any, NamedTuple

Json = dict[str, Any]
Check = tuple[bool, str]

RECOVERY_MS = 3000
# After a fault, saves work this soon. After a return, so does going home.
SETTLING = 10
IN_OWN_ZONE = 0.99
CROSSING = 0.05
MORE_STREAMS = 0.03


class Phase(NamedTuple):
    kind: str
    start: int
    back: int  # When the zone returns.
    end: int


def of_any_run(report: Json, phases: list[Phase]) -> Iterator[Check]:
    broken = sum(report["violations"].values())
    yield broken == 0, f"{broken} violations"
    yield report["continues_checked"] > 0, f"{report['continues_checked']} saved positions were asked for"
    # A start may be refused only while a fault's victims are still going on.
    upset = {second for phase in phases if phase.back > phase.start
             for second in range(phase.start, phase.start + RECOVERY_MS // 1000 + 1)}
    others = sum(count for second, count in report["refused_by_second"].items() if int(second) not in upset)
    yield others == 0, f"{report['refused']} refusals, {others} of them not just after a fault"


def of_calm(report: Json, streams_are_near: bool) -> Iterator[Check]:
    if (share := report["in_own_zone"]["frames"]) is not None:
        yield share >= IN_OWN_ZONE, f"calm: {share:.2%} of frames came from the student's own zone"
    if streams_are_near:
        video, wire = (report["between_zones"][key] / report["bytes"]["last_hop"] for key in ("bytes", "wire_bytes"))
        yield video <= CROSSING, f"calm: video between zones was {video:.2%} of the last hop, and all packets {wire:.2%}"


def of_fault(report: Json, phase: Phase) -> Iterator[Check]:
    after = next(each for each in report["failures"] if each["time"] >= phase.start)
    roles = [fault["role"] for fault in report["run"]["faults"] if fault["time"] == after["time"]]
    name = f"{phase.kind} at {phase.start} s"
    yield after["recovery_ms"] <= RECOVERY_MS and (after["viewers"] > 0 or phase.kind == "isolate"), (
        f"{name}, with {roles.count('store')} of five replicas: {after['viewers']} viewers went on "
        f"within {after['recovery_ms']:.0f} ms")
    yield after["longest_freeze_ms"] <= RECOVERY_MS, f"{name}: the longest freeze was {after['longest_freeze_ms']:.0f} ms"
    yield after["last_slow_save_ms"] <= SETTLING * 1000, f"{name}: the last slow save ended after {after['last_slow_save_ms']:.0f} ms"
    if phase.kind != "isolate":
        others = after["viewers_on_sound_edges"] + report["unexplained_outages"]
        yield others == 0, f"{name}: frames stopped for {others} other viewers"
    starts = report["in_own_zone"]["starts_by_second"]
    own, every = (sum(starts[key][phase.back + SETTLING : phase.end]) for key in ("own", "all"))
    yield own >= IN_OWN_ZONE * every > 0, f"{name}: after the return, {own} of {every} starts were in the student's own zone"


def of_restart(report: Json) -> Iterator[Check]:
    restarts = report["cluster"]["restarts"]
    yield restarts["left"] == 0, f"restart: {restarts['done']} nodes were restarted, and {restarts['left']} were left"


def of_streams(three: Json, one: Json) -> Iterator[Check]:
    for report in (one, three):
        yield from of_any_run(report, [])
    more = three["streams_per_playing_viewer"] / one["streams_per_playing_viewer"] - 1
    yield more <= MORE_STREAMS, f"three zones needed {more:+.2%} streams over one"
