"""The ways in which a scenario fails a node and brings it back."""

from collections.abc import Iterator
from contextlib import contextmanager

import machine
from stage import Stage
from traffic import SETTLED

GAP = 12  # Between faults, so that a rate window fits.
OUTAGE = 4
RECORD_LAG = 0.1  # The load writes its record at each whole second, and that names the carrier.
CUTS = {"cut off": (True, True), "mute": (True, False), "deafen": (False, True)}


def kill(stage: Stage, label: str, *nodes: str) -> None:
    since = stage.now()
    stage.cluster.kill(*nodes)
    stage.failed(label, *nodes, since=since)


def restart(stage: Stage, second: float, *nodes: str) -> None:
    stage.at(second)
    stage.cluster.reap(*nodes)
    stage.returning(*nodes)
    stage.cluster.start(*nodes)


def fail(stage: Stage, how: str, node: str, second: float, remark: str = "") -> None:
    """Returns when the outage is over. A cut needs a second's notice."""
    label = f"{how} {node.split('-')[0]}{remark}"
    if how in CUTS:
        machine.prepare_cut(node)
    stage.at(second)
    if how == "kill":
        kill(stage, label, node)
        return restart(stage, second + OUTAGE, node)
    since = stage.now()
    if how == "freeze":
        stage.cluster.freeze(node)
    else:
        stage.cluster.down.add(node)
        machine.cut(node, *CUTS[how])
    stage.failed(label, node, since=since)
    stage.at(since + OUTAGE)
    stage.returning(node)
    if how == "freeze":
        stage.cluster.wake(node)
    else:
        machine.heal()
        stage.cluster.down.discard(node)


def fail_carrier(stage: Stage, how: str, role: str, second: float, remark: str = "") -> None:
    stage.at(second - (how in CUTS) + RECORD_LAG)
    fail(stage, how, stage.carrier(role), second, remark)


@contextmanager
def quorum_lost(stage: Stage) -> Iterator[None]:
    stage.cluster.kill("store-1", "store-2")
    stage.cluster.reap("store-1", "store-2")
    lost = stage.now()
    stage.note("two replicas killed")
    yield
    stage.history.without_quorum.append((lost, stage.now()))
    stage.cluster.start("store-1", "store-2")
    stage.cluster.await_ready("store-1", "store-2")
    stage.note("the quorum is back")


def fault_times(count: int) -> list[int]:
    return [SETTLED + number * GAP for number in range(count)]


def fail_carriers(faults: list[tuple[str, str]], stage: Stage) -> None:
    for (how, role), second in zip(faults, fault_times(len(faults))):
        fail_carrier(stage, how, role, second)
