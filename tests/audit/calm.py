"""What must move nobody: a short stall, and a map that changes its mind."""

from cluster import address_of
from faults import GAP, RECORD_LAG
from findings import RECOVERY_LIMIT, Findings, Violation
from history import Stall
from stage import Stage
from traffic import SETTLED

LONGEST_STALL = 0.6
SIGNAL_LAG = 0.01  # The stall is planned this much shorter, so that it stays within the promise.
STALLS_END = SETTLED + 3 * GAP - 2  # A brake acts 10 s after a stall, and a window follows that.


def stall(stage: Stage, *nodes: str) -> None:
    since = stage.now()
    for node in nodes:
        stage.cluster.freeze(node)
    stage.at(since + LONGEST_STALL - SIGNAL_LAG)
    for node in nodes:
        stage.cluster.wake(node)
    until = stage.now()
    if until - since > LONGEST_STALL + SIGNAL_LAG:
        raise RuntimeError(f"the stall of {nodes[0]} lasted {until - since:.3f} s")
    edges = [address_of(node) for node in nodes if node in stage.cluster.roles["edge"]]
    stage.history.stalls.append(Stall(since, until, edges))
    stage.note(f"{' '.join(nodes)} stalled for {until - since:.3f} s")


def stalls(stage: Stage) -> None:
    stage.at(SETTLED + RECORD_LAG)
    stall(stage, stage.carrier("stream"))
    stage.at(SETTLED + GAP / 2)
    stall(stage, "director-1", "etcd", "store-1")
    stage.at(SETTLED + GAP + RECORD_LAG)
    stall(stage, stage.carrier("edge"))


def stall_while_filling(stage: Stage) -> None:
    stage.at(SETTLED - RECOVERY_LIMIT)
    stall(stage, "director-1", "etcd", "store-1")


def nobody_moved(stage: Stage, viewers: list[Findings]) -> list[Violation]:
    """A loner who started once has no merge or action that could explain a new stream."""
    broken = []
    for viewer in viewers:
        broken += [
            Violation("stall", time, f"{viewer.student} lost the feed: {cause}")
            for time, cause in viewer.losses
        ]
        moves = [handover.time for handover in viewer.handovers]
        if viewer.student.startswith("l") and len(viewer.starts) == 1:
            moves += sorted(first for first, _, _ in viewer.streams.values())[1:]
        broken += [
            Violation("stall", time, f"{viewer.student} was moved")
            for time in moves
            if any(each.time < time < each.until + RECOVERY_LIMIT for each in stage.history.stalls)
        ]
    return broken


def check_handed_back(stage: Stage, viewers: list[Findings]) -> list[Violation]:
    """An edge that must give its viewers up may send them anywhere."""
    unfit = {stage.squeezed, stage.drained, *(edge for _, edge in stage.history.strandings)}
    return [
        Violation("handed back", time, f"{viewer.student} to {target}")
        for viewer in viewers
        for time, left, target in viewer.handovers
        if target in left and left[-1] not in unfit
    ]
