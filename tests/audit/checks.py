"""What a scenario checks beyond its record, and that it really did what it set out to do."""

import math
import time
from bisect import bisect_left
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

from bare import read_position
from cluster import Broken
from crowd import ENOUGH_WAITS, check_jitter, hits_of
from findings import BACK_OFF_LIMIT, RECOVERY_LIMIT, Findings, Violation
from record import Event, parse, rows_by_student
from recovery import FREE_ATTEMPTS, check_attempts
from screen import CAUSES
from stage import PREFIX, Stage
from traffic import SETTLED

SCARCE_SLOTS = 0.87  # The reserve is one server of 20, and samples are 0.5 s apart.
RETAKEN_SLOTS = 0.94
FULL_EDGE = 0.9
SAMPLE_REACH = 1.5  # Seconds between a refusal and the shortage that explains it.
MEMORY_GROWTH_MIB = 16


def unless(condition: object, promise: str, text: str) -> list[Violation]:
    return [] if condition else [Violation(promise, 0, text)]


def check_nodes(stage: Stage) -> list[Violation]:
    """Every viewer has left by now. Slots are the one thing that only the servers can show."""
    cluster, end = stage.cluster, stage.history.end
    broken = [Violation("crash", end, f"{node} exited by itself") for node in cluster.crashed()]
    broken += [Violation("cap", end, f"{node} passed its cap") for node in stage.watch.over_cap()]
    time.sleep(1)
    stats = {node: cluster.stats(node) for node in set(cluster.nodes) - cluster.down - {"etcd"}}
    for node, counts in stats.items():
        broken += unless(counts.get("ready"), "healing", f"{node} is not ready")
        for name in ("used_slots", "promised_slots", "viewers"):
            broken += unless(
                not counts.get(name), "leak", f"{node} counts {counts.get(name)} {name}"
            )
    if directors := cluster.up("director"):
        elected = sum(stats[node].get("elected", 0) for node in directors)
        broken += unless(elected == 1, "healing", f"{elected} directors are elected")
    return broken


def check_clients(stage: Stage) -> list[Violation]:
    broken = []
    for name, client in stage.clients.items():
        try:
            stage.note(f"{name}: {client.result()}")
        except (Broken, OSError) as error:
            broken.append(Violation("protocol", 0, f"{name}: {error}"))
    return broken


def still_admits(stage: Stage, viewers: list[Findings]) -> list[Violation]:
    """A cluster that refuses everyone would keep every other promise."""
    late = any(asked > stage.history.end - 5 for viewer in viewers for asked, _ in viewer.starts)
    return unless(late, "healing", "nobody was admitted in the last 5 s")


def check_admissions(stage: Stage, viewers: list[Findings]) -> list[Violation]:
    samples = stage.watch.samples
    missing = {row[1] for row in stage.traffic.rows_in_time()} - {v.student for v in viewers}
    broken = unless(not missing, "audit", f"{len(missing)} students are not in the record")
    full = FULL_EDGE * stage.cluster.shape.edge_capacity
    few_slots = [s.time for s in samples if s.taken() >= SCARCE_SLOTS]
    full_edge = [s.time for s in samples if s.fullest_edge >= full or s.busiest >= FULL_EDGE]

    def near(times: list[float], at: float) -> bool:
        return bisect_left(times, at - SAMPLE_REACH) < bisect_left(times, at + SAMPLE_REACH)

    def had_room(at: float, reason: str) -> bool:
        if reason == "edge_full" or reason in CAUSES:
            # An edge that misses a stream server cannot tell that the others lack slots too.
            local = near(few_slots, at) and stage.history.lacks_a_server(at - SAMPLE_REACH, at)
            return not (local or near(full_edge, at))
        return reason == "no_slot" and not near(few_slots, at)

    return broken + [
        Violation("admission", at, f"{viewer.student}: {reason}, with room")
        for viewer in viewers
        for at, reason, _ in viewer.refusals
        if had_room(at, reason)
    ]


def check_targets(stage: Stage, viewers: list[Findings]) -> list[Violation]:
    """The class may move just before a fault. Only a successor's death may miss most of it."""
    broken, last = [], -math.inf
    for fault in stage.history.faults:
        victims = sum(viewer.student.startswith("c") for viewer, _ in hits_of(fault, viewers))
        if fault.time > last + 1 and victims < stage.traffic.class_size / 4:
            broken.append(Violation("audit", fault.time, f"{fault.label} missed the class"))
        last = fault.time
    return broken


def read_back(stage: Stage, viewers: list[Findings]) -> list[Violation]:
    """Kills whatever still runs, starts it all again, and has every student continue."""
    cluster = stage.cluster
    cluster.kill(*cluster.nodes)
    cluster.reap(*cluster.nodes)
    cluster.start(*cluster.nodes)
    cluster.await_ready(*cluster.nodes)

    def read(viewer: Findings) -> list[Violation]:
        return [
            Violation("resume", 0, f"{viewer.student} continues at {frame}, not {sorted(readable)}")
            for lecture, readable in viewer.readable.items()
            if (frame := read_position(cluster, PREFIX + viewer.student, lecture)) not in readable
        ]

    with ThreadPoolExecutor(8) as pool:
        return [violation for broken in pool.map(read, viewers) for violation in broken]


def were_refused(reason: str, _: Stage, viewers: list[Findings]) -> list[Violation]:
    refused = any(refusal.reason == reason for viewer in viewers for refusal in viewer.refusals)
    return unless(refused, "audit", f"nobody was refused with {reason}")


def capacity_was_gone(stage: Stage, viewers: list[Findings]) -> list[Violation]:
    lost, _ = stage.history.without_capacity[0]
    fullest = max(
        s.used_slots / s.live_slots for s in stage.watch.between(lost, lost + RECOVERY_LIMIT)
    )
    left_out = sum(hit.left_out for viewer in viewers for hit in viewer.hits)
    waits = sum(len(viewer.recovery_waits) for viewer in viewers)
    broken = unless(left_out and waits >= ENOUGH_WAITS, "audit", f"only {waits} retries were seen")
    merged = sum(hit.left_out for v in viewers if v.student.startswith("c") for hit in v.hits)
    broken += unless(not merged, "shedding", f"{merged} of the class were left out, for one slot")
    return broken + unless(fullest >= 0.98, "resume", f"left out with {fullest:.0%} of slots used")


def memory_stayed_bounded(stage: Stage, _: list[Findings]) -> list[Violation]:
    sizes = [s.largest_edge_mib for s in stage.watch.between(SETTLED - 3, stage.history.end)]
    growth = max(sizes) - sizes[0]
    return unless(growth <= MEMORY_GROWTH_MIB, "memory", f"an edge grew by {growth} MiB")


def admissions_resumed(until: float, stage: Stage, viewers: list[Findings]) -> list[Violation]:
    """None of the rush leaves before then, so it is merges that make room for the refused."""
    rush = [viewer for viewer in viewers if viewer.student.startswith("r")]
    starts = [(v, v.starts[0][0] if v.starts else math.inf) for v in rush]
    refusals = sorted(r.time for v in rush for r in v.refusals if r.reason == "no_slot")
    if not refusals or refusals[0] > until:
        return [Violation("audit", 0, "the rush found slots enough")]
    late = sorted(at for v, at in starts if v.refusals and v.refusals[0].time < at <= until)
    waiting = sum(at > until for _, at in starts)
    stage.aims.append(f"all of the rush play by {until} s: {waiting or 'none'} still waited")
    broken = [
        Violation("admission", last, f"none of the refused got in for {following - last:.1f} s")
        for last, following in pairwise([refusals[0], *late, *[until] * bool(waiting)])
        if following - last > BACK_OFF_LIMIT
    ]
    # A trickle of admissions needs no merges: viewers of other lectures leave too.
    broken += unless(len(late) > waiting, "admission", f"{len(late)} got in, and {waiting} did not")
    for before, after in pairwise(stage.watch.between(refusals[0], until)):
        fullest = max(before.taken(), after.taken())
        asked = bisect_left(refusals, after.time) - bisect_left(refusals, before.time)
        if asked and fullest < RETAKEN_SLOTS:
            broken.append(Violation("admission", before.time, f"{asked} refused at {fullest:.0%}"))
    return broken


def expired_victims(stage: Stage) -> Iterator[tuple[str, list[Event]]]:
    fault = stage.history.faults[0]
    waves = (rows_by_student(p, 0, 1) for p in stage.cluster.folder.glob("expiring-*/record.csv"))
    for student, rows in (player for wave in waves for player in wave.items()):
        events = [event for event in parse(rows) if event.time < stage.history.end]
        edges = [e.values[0] for e in events if e.kind == "served_by" and e.time < fault.time]
        if not edges or edges[-1] in fault.edges:
            yield student, events


def check_backing_off(student: str, events: list[Event], failed: float, found: Findings) -> None:
    last = max((event.time for event in events if event.kind == "received"), default=0)
    saves = [e.time for e in events if e.kind == "save_sent" and e.time > failed]
    if abs(last - failed) > 1 or len(saves) <= FREE_ATTEMPTS:
        found.broke("retry", last, f"{student}: frames ended, and {len(saves)} attempts followed")
    check_attempts(saves, found)
    found.recovery_waits += [b - a for a, b in pairwise(saves[-2:])]


def standbys_outlived_tokens(stage: Stage, _: list[Findings]) -> list[Violation]:
    """A victim with a standby goes on in time and to the end. One with none backs off."""
    found, failed, went_on = Findings("expired"), stage.history.faults[0].time, 0
    for student, events in expired_victims(stage):
        frames = [e.time for e in events if e.kind == "received"]
        if max(frames, default=0) < failed + 1:
            check_backing_off(student, events, failed, found)
            continue
        went_on += 1
        for before, after in pairwise([*frames, stage.history.end]):
            if after - before > RECOVERY_LIMIT:
                found.broke("recovery", before, f"{student}: no frame for {after - before:.1f} s")
    stage.note(f"{went_on} victims with expired tokens went on")
    return found.violations + unless(went_on >= 5, "audit", f"only {went_on} had a standby")


def expired_players_backed_off(stage: Stage, _: list[Findings]) -> list[Violation]:
    found, victims = Findings("expired"), 0
    for student, events in expired_victims(stage):
        victims += 1
        check_backing_off(student, events, stage.history.faults[0].time, found)
    found.violations += unless(victims >= ENOUGH_WAITS, "audit", f"{victims} expired victims")
    return found.violations + check_jitter("players with expired tokens", found.recovery_waits)
