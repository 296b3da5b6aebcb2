"""What is done to the cluster, and when. Faults are far enough apart for a rate window between."""

import shutil
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from clients import AWKWARD
from stage import Stage
from traffic import SETTLED, Traffic

GAP = 12
OUTAGE = 4


@dataclass(frozen=True)
class Scenario:
    seconds: float
    script: Callable[[Stage], None]
    more_traffic: Callable[[Traffic], None] = lambda traffic: None
    tls: bool = False


def kill(stage: Stage, label: str, *nodes: str) -> None:
    since = stage.now()
    stage.cluster.kill(*nodes)
    stage.failed(label, *nodes, since=since)


def restart(stage: Stage, second: float, *nodes: str) -> None:
    stage.at(second)
    stage.cluster.reap(*nodes)
    stage.cluster.start(*nodes)


def kill_carrier(role: str, stage: Stage, second: float = SETTLED, remark: str = "") -> None:
    stage.at(second)
    node = stage.carrier(role)
    kill(stage, f"kill {role}{remark}", node)
    restart(stage, second + OUTAGE, node)


def kill_and_freeze(role: str, stage: Stage) -> None:
    kill_carrier(role, stage)
    stage.at(SETTLED + GAP)
    node, since = stage.carrier(role), stage.now()
    stage.cluster.freeze(node)
    stage.failed(f"freeze {role}", node, since=since)
    stage.at(since + OUTAGE)
    stage.cluster.wake(node)


def cuts(role: str, stage: Stage) -> None:
    kinds = [("cut off", True, True), ("mute", True, False), ("deafen", False, True)]
    for number, (label, sending, receiving) in enumerate(kinds):
        second = SETTLED + number * GAP
        stage.at(second - 1)
        node = stage.carrier(role)
        stage.cluster.prepare_cut(node)
        stage.at(second)
        stage.cluster.cut(node, sending, receiving)
        stage.failed(f"{label} {role}", node, since=second)
        stage.at(second + OUTAGE)
        stage.cluster.heal(node)


def compound(stage: Stage) -> None:
    stage.at(SETTLED)
    first = stage.carrier("stream")
    second = next(node for node in stage.cluster.roles["stream"] if node != first)
    kill(stage, "kill 10% of stream servers", first, second)
    restart(stage, SETTLED + OUTAGE, first, second)

    stage.at(SETTLED + GAP)
    # Edges turn to the least loaded server first. A frozen one takes their requests and fails them.
    first = stage.carrier("stream")
    others = (node for node in stage.cluster.roles["stream"] if node != first)
    second = min(others, key=lambda node: float(stage.cluster.stats(node)["used_slots"]))
    since = stage.now()
    stage.cluster.freeze(second)
    stage.cluster.kill(first)
    stage.failed("kill stream, freeze its successor", first, second, since=since)
    stage.at(since + 1)
    stage.cluster.kill(second)
    restart(stage, since + OUTAGE, first, second)

    stage.at(SETTLED + 2 * GAP)
    first = stage.carrier("edge")
    second = stage.successor(first)
    kill(stage, "kill edge, whose successor dies", first)
    time.sleep(0.1)
    kill(stage, "kill that successor edge", second)
    restart(stage, SETTLED + 2 * GAP + OUTAGE, first, second)


def store(stage: Stage) -> None:
    cluster, old_disk = stage.cluster, stage.cluster.folder / "old-disk"
    stage.at(14)
    cluster.freeze("store-2")
    stage.note("store-2 frozen, and its disk copied")
    shutil.copytree(cluster.folder / "store-2", old_disk)
    stage.at(18)
    cluster.wake("store-2")
    for second, node, disk in ((20, "store-1", None), (26, "store-2", old_disk)):
        stage.at(second)
        cluster.kill(node)
        cluster.swap_disk(node, disk)
        restart(stage, second + 3, node)
        cluster.await_ready(node)
        stage.note(
            f"{node}, killed at {second}, serves again from an {'old' if disk else 'empty'} disk"
        )
    # Now only the two replicas that lost their disks are left to answer.
    stage.at(32)
    cluster.kill("store-3")
    restart(stage, 38, "store-3")
    stage.at(stage.history.end - 0.5)
    stage.history.end = stage.now()
    cluster.kill(*cluster.nodes)
    stage.note("every process killed")


def quorum(stage: Stage) -> None:
    stage.at(SETTLED)
    stage.cluster.kill("store-1", "store-2")
    stage.cluster.reap("store-1", "store-2")
    lost = stage.now()
    stage.note("two replicas killed")
    kill_carrier("stream", stage, SETTLED + 3, " without a quorum")
    stage.at(SETTLED + 10)
    stage.history.without_quorum.append((lost, stage.now()))
    stage.cluster.start("store-1", "store-2")
    stage.cluster.await_ready("store-1", "store-2")
    stage.note("the quorum is back")


def control(stage: Stage) -> None:
    stage.at(SETTLED - 2)
    stage.cluster.kill("director-1", "etcd")
    stage.note("the director and etcd killed")
    kill_carrier("edge", stage, SETTLED + 2, " without a director")
    stage.cluster.swap_disk("etcd", None)
    restart(stage, SETTLED + 10, "etcd", "director-1")
    stage.cluster.await_ready("director-1")
    stage.note("the director is back, with an empty etcd")


def awkward_clients(stage: Stage) -> None:
    stage.at(10)
    for client in AWKWARD:
        started = stage.threads.submit(client, stage.cluster, stage.carrier("edge"))
        stage.clients[client.__name__] = started


def overload_traffic(traffic: Traffic) -> None:
    traffic.add_surge(SETTLED, SETTLED + 15)
    traffic.add_class_action(SETTLED + 5, "pause")
    traffic.add_class_action(SETTLED + 7, "resume")
    traffic.add_class_action(SETTLED + 9, "seek", 2000)


SCENARIOS = {
    "stream": Scenario(SETTLED + 2 * GAP, partial(kill_and_freeze, "stream")),
    "edge": Scenario(SETTLED + 2 * GAP, partial(kill_and_freeze, "edge")),
    "stream-cuts": Scenario(SETTLED + 3 * GAP, partial(cuts, "stream")),
    "edge-cuts": Scenario(SETTLED + 3 * GAP, partial(cuts, "edge")),
    "compound": Scenario(SETTLED + 3 * GAP, compound),
    "store": Scenario(41, store),
    "quorum": Scenario(36, quorum),
    "control": Scenario(40, control),
    "overload": Scenario(42, lambda stage: None, overload_traffic),
    "clients": Scenario(43, awkward_clients),
    "tls": Scenario(SETTLED + GAP + 2, partial(kill_carrier, "edge"), tls=True),
}
