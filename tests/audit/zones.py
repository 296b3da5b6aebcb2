"""Scenarios in which one zone of three fails, with its edges, servers, replicas and director."""

from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

import machine
from cluster import address_of
from faults import GAP, RECORD_LAG, fail_carrier
from findings import Findings, Violation
from history import Stranding
from stage import Stage
from traffic import SETTLED

NAMES = ("north", "south", "west")
TURN = 2 * GAP  # A zone is away for half of it, so a rate window fits before and after its return.


def target(stage: Stage, second: float) -> str:
    """The elected director's zone if it has enough of the class, or else the one with the most."""
    cluster = stage.cluster
    stage.at(second + RECORD_LAG)
    zone_at = {address_of(node): zone for node, zone in cluster.zone_of.items()}
    counts = Counter(zone_at[edge] for edge, _ in list(stage.watch.class_sources.values()))
    leading = [cluster.zone_of[n] for n in cluster.up("director") if cluster.stats(n).get("elected")]
    stage.note(f"the class is in {dict(counts)}, and the director in {leading}")
    enough = (zone for zone in leading if counts[zone] > 0.3 * stage.traffic.class_size)
    return next(enough, counts.most_common(1)[0][0])


@contextmanager
def lost(stage: Stage, how: str, zone: str) -> Iterator[None]:
    cluster, since = stage.cluster, stage.now()
    nodes = cluster.members(zone)
    if how == "kill":
        cluster.kill(*nodes)
    elif how == "freeze":
        cluster.freeze(*nodes)
    else:
        cluster.down.update(nodes)
        machine.cut_zone(cluster, zone, from_viewers=True)
    stage.failed(f"{how} zone", *nodes, since=since)
    yield
    stage.returning(*nodes)
    if how == "kill":
        cluster.reap(*nodes)
        cluster.start(*nodes)
    elif how == "freeze":
        cluster.wake(*nodes)
    else:
        machine.join_zones()
        cluster.down.difference_update(nodes)


def lose_in_turn(ways: tuple[str, ...], stage: Stage) -> None:
    for number, how in enumerate(ways):
        second = SETTLED + number * TURN
        with lost(stage, how, target(stage, second)):
            stage.at(second + GAP)


def returns_refuse_nobody(stage: Stage, viewers: list[Findings]) -> list[Violation]:
    """The other zones carried the traffic without it."""
    history = stage.history
    zones = (fault for fault in history.faults if fault.edges and fault.stream_servers)
    returns = [fault.until for fault in zones if fault.until]
    returns += [stranding.time + GAP for stranding in history.strandings]
    return [
        Violation("admission", time, f"{viewer.student}: {reason}, as a zone returned")
        for viewer in viewers
        for time, reason, _ in viewer.refusals
        if any(back < time < back + GAP for back in returns)
    ]


def lose_nodes_too(stage: Stage) -> None:
    with lost(stage, "kill", target(stage, SETTLED)):
        fail_carrier(stage, "freeze", "edge", SETTLED + GAP, " without a zone")
        fail_carrier(stage, "kill", "stream", SETTLED + 2 * GAP, " without a zone")
        stage.at(SETTLED + 3 * GAP)


def sever(stage: Stage) -> None:
    """Viewers still reach the zone, and it still has streams. So only its saves may be late."""
    cluster, zone = stage.cluster, target(stage, SETTLED)
    edges = [edge for edge in cluster.roles["edge"] if cluster.zone_of[edge] == zone]
    stage.history.strandings += [Stranding(stage.now(), address_of(edge)) for edge in edges]
    machine.cut_zone(cluster, zone, from_viewers=False)
    stage.note(f"{zone} is cut from the other zones")
    stage.at(SETTLED + GAP)
    machine.join_zones()
