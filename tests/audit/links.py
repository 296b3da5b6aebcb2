"""Scenarios in which nodes stay up: one link is cut, or a node is drained."""

import machine
from bare import require
from cluster import address_of
from faults import GAP, OUTAGE, RECORD_LAG, fail
from history import Fault, Stranding
from stage import Stage
from traffic import SETTLED

STRANDED_FOR = 16
DRAIN_LIMIT = 30  # Half of what a node gives itself after SIGTERM.


def cut_from_viewers(stage: Stage, second: float, remark: str = "") -> None:
    """The edge keeps its stream servers, and so its streams."""
    stage.at(second + RECORD_LAG)
    edge, since = stage.carrier("edge"), stage.now()
    machine.cut_port(edge)
    stage.failed(f"cut edge from viewers{remark}", edge, since=since)
    stage.at(since + OUTAGE)
    stage.returning(edge)
    machine.heal()


def link_cuts(stage: Stage) -> None:
    stage.at(SETTLED - 1 + RECORD_LAG)
    server = stage.carrier("stream", edge := stage.carrier("edge"))
    machine.prepare_cut(edge)
    stage.at(SETTLED)
    fault = Fault(stage.now(), "cut edge from one server", [], [server], via=address_of(edge))
    machine.cut_from(server)
    stage.history.faults.append(fault)
    stage.at(SETTLED + OUTAGE)
    stage.returning(server)
    machine.heal()

    cut_from_viewers(stage, SETTLED + GAP)

    stage.at(SETTLED + 2 * GAP - 1)
    machine.prepare_cut(edge := stage.carrier("edge"))
    stage.at(SETTLED + 2 * GAP)
    machine.cut_from("director-1", "store-1")
    stage.note(f"{edge} is cut from the director and one replica, which excuses nothing")
    stage.at(SETTLED + 2 * GAP + OUTAGE)
    machine.heal()


def stranded(crash_after: float, stage: Stage) -> None:
    """The class's edge loses two replicas that the others reach. Then its stream server dies."""
    cluster = stage.cluster
    stage.at(SETTLED - 1 + RECORD_LAG)
    machine.prepare_cut(edge := stage.carrier("edge"))
    stage.at(SETTLED)
    stage.history.strandings.append(Stranding(stage.now(), address_of(edge)))
    machine.cut_from("store-1", "store-2")
    stage.at(SETTLED + crash_after + RECORD_LAG)
    server = stage.carrier("stream", edge)
    fail(stage, "kill", server, stage.now(), f" {crash_after} s after a stranding")
    stage.at(SETTLED + STRANDED_FOR)
    stats = cluster.stats(edge)
    machine.heal()
    require(not stats["ready"] and not stats["viewers"], f"the stranded {edge} still has viewers")


def drains(stage: Stage) -> None:
    """A drain excuses nothing."""
    for role, second in (("edge", SETTLED), ("stream", SETTLED + GAP)):
        stage.at(second + RECORD_LAG)
        node, began = stage.carrier(role), stage.now()
        if role == "edge":
            stage.drained = address_of(node)
        try:
            stage.cluster.operate("drain", node, f"--timeout={DRAIN_LIMIT}")
        finally:
            stage.cluster.operate("undrain", node)
        stage.aims.append(f"a quick drain: {node} took {stage.now() - began:.1f} s")
