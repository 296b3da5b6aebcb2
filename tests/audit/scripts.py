"""What is done to the cluster, and when, in the scenarios that need more than a list of faults."""

import time
from itertools import product

import awkward
import machine
import resuming
from cluster import Cluster, address_of
from faults import CUTS, GAP, OUTAGE, fail, fail_carrier, kill, quorum_lost, restart
from stage import Stage
from traffic import CLASS_LECTURE, CLASS_START, SETTLED, Row, write_trace

TOKENS_LAST = 4  # They expire before their players dial a standby, which would outlive them.
WAVES = (0, 2.75, 5.5)  # Edges take arrivals in turns, so only these spread as the class does.
CLOCK_JUMPS = (1800, -86400)  # Further ahead, and the viewers' tokens would rightly have expired.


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


def capacity(stage: Stage) -> None:
    stage.at(SETTLED)
    first = stage.carrier("stream")
    nodes = [first, *[node for node in stage.cluster.roles["stream"] if node != first][:5]]
    lost = stage.now()
    kill(stage, "kill 30% of stream servers", *nodes)
    restart(stage, SETTLED + GAP, *nodes)
    stage.history.without_capacity.append((lost, stage.now()))


def full_edges(stage: Stage) -> None:
    stage.at(SETTLED + 4)
    fail(stage, "kill", stage.carrier("edge"), SETTLED + 4)


def store(stage: Stage) -> None:
    cluster = stage.cluster
    stage.at(14)
    cluster.freeze("store-2")
    stage.note("store-2 frozen, and its disk copied")
    old_disk = cluster.copy_disk("store-2")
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


def five_replicas(stage: Stage) -> None:
    """Five outlast all of this, so the judge is told of no span without a quorum."""
    cluster = stage.cluster
    stage.at(14)
    cluster.operate("positions", "grow", *(address_of(f"store-{n}") for n in (1, 4, 5)))
    stage.note("the shard has five replicas")
    stage.at(18)
    cluster.kill("store-1")
    cluster.reap("store-1")
    old_disk = cluster.copy_disk("store-1")
    cluster.kill("store-2")
    restart(stage, 22, "store-2")
    cluster.await_ready("store-2")
    stage.note("store-2 has restarted while store-1 is dead")
    restart(stage, 24, "store-1")
    cluster.await_ready("store-1")
    stage.at(28)
    cluster.kill("store-1", "store-3")
    cluster.swap_disk("store-1", old_disk)
    cluster.swap_disk("store-3", None)
    restart(stage, 30, "store-1", "store-3")
    cluster.await_ready("store-1", "store-3")
    stage.note("an old disk and an empty one have caught up together")
    # Now every answer needs both of them.
    cluster.kill("store-2", "store-4")
    restart(stage, 37, "store-2", "store-4")


def store_cuts(stage: Stage) -> None:
    # After 4 s of loss, TCP takes up to 4 s more to try again.
    for number, how in enumerate(CUTS):
        stage.at(13 + 9 * number)
        fail(stage, how, f"store-{number + 1}", 14 + 9 * number)


def give_a_small_disk(cluster: Cluster) -> None:
    machine.mount_small_disk(cluster.folder / "store-1")


def full_disk(stage: Stage) -> None:
    cluster, ballast = stage.cluster, stage.cluster.folder / "store-1/ballast"
    stage.at(15)
    machine.fill_disk(ballast)
    stage.note("store-1's disk is full")
    stage.at(23)
    if cluster.stats("store-1")["serving"]:
        raise RuntimeError("store-1 has not noticed its full disk")
    ballast.unlink()
    cluster.await_ready("store-1")
    stage.note("store-1, given room at 23, serves again")
    # Every answer now needs the replica that missed 8 s of writes.
    fail(stage, "kill", "store-2", 27)


def without_quorum(stage: Stage, role: str) -> None:
    stage.at(SETTLED)
    with quorum_lost(stage):
        fail_carrier(stage, "kill", role, SETTLED + 3, " without a quorum")
        stage.at(SETTLED + 10)


def devices(stage: Stage) -> None:
    stage.at(SETTLED - 2)
    edges = [edge for edge in stage.cluster.roles["edge"] if edge != stage.carrier("edge")]
    for case in product((True, False), repeat=2):
        outage = (SETTLED, SETTLED + 13)
        stage.begin(resuming.devices_in_an_outage, edges, outage, *case, remark=str(case))
    without_quorum(stage, "edge")


def control(stage: Stage) -> None:
    stage.at(SETTLED - 2)
    stage.cluster.kill("director-1", "etcd")
    stage.note("the director and etcd killed")
    fail_carrier(stage, "kill", "edge", SETTLED + 2, " without a director")
    stage.cluster.swap_disk("etcd", None)
    restart(stage, SETTLED + 10, "etcd", "director-1")
    stage.cluster.await_ready("director-1")
    stage.note("the director is back, with an empty etcd")


def old_control(stage: Stage) -> None:
    cluster = stage.cluster
    stage.at(10)
    old = next(node for node in cluster.roles["director"] if cluster.stats(node)["elected"])
    cluster.freeze("etcd")
    old_disk = cluster.copy_disk("etcd")
    cluster.wake("etcd")
    stage.at(11)
    cluster.freeze(old)
    stage.note(f"etcd's disk copied, and the elected {old} frozen")
    fail_carrier(stage, "kill", "edge", SETTLED, " with a new director")
    if not cluster.stats(cluster.up("director")[0])["elected"]:
        raise RuntimeError("the other director was not elected")
    stage.at(24)
    cluster.kill("etcd")
    cluster.swap_disk("etcd", old_disk)
    cluster.start("etcd")
    stage.at(26)
    cluster.wake(old)
    stage.note(f"etcd is back with its old disk, and {old} with its old map")
    fail_carrier(stage, "kill", "edge", SETTLED + GAP, " with old control data")


def give_own_clocks(cluster: Cluster) -> None:
    for node in set(cluster.nodes) - {"etcd"}:
        machine.set_wall_clock(cluster.folder / f"{node}.clock", 0)
        cluster.environments[node] = machine.with_wall_clock(cluster.folder / f"{node}.clock")


def jump_clocks(stage: Stage, turn: int) -> None:
    cluster = stage.cluster
    jumps = {node: CLOCK_JUMPS[(n + turn) % 2] for n, node in enumerate(cluster.nodes[1:])}
    for node, seconds in jumps.items():
        machine.set_wall_clock(cluster.folder / f"{node}.clock", seconds)
    for node, seconds in jumps.items():
        machine.await_wall_clock(cluster, node, seconds)
    stage.note("every node's wall clock has jumped, half of them ahead and half back")
    for edge in cluster.roles["edge"][:2]:
        student = f"two-{turn}-{edge}"
        stage.begin(resuming.two_devices, edge, student, remark=f" {student}")


def clocks(stage: Stage) -> None:
    stage.at(12)
    jump_clocks(stage, 0)
    fail_carrier(stage, "kill", "edge", SETTLED + 1, " after a jump")
    stage.at(25)
    jump_clocks(stage, 1)
    kill(stage, "kill director", "director-1")
    restart(stage, 28, "director-1")
    fail_carrier(stage, "freeze", "stream", SETTLED + 1 + GAP, " after a jump")


def awkward_clients(stage: Stage) -> None:
    stage.at(10)
    for client in awkward.CLIENTS:
        stage.begin(client, stage.carrier("edge"))
    stage.begin(resuming.two_devices, stage.carrier("edge"))
    stage.at(SETTLED + 3)
    stage.begin(awkward.silent_companion, stage.carrier("edge"))


def early_companion(stage: Stage) -> None:
    stage.at(10)
    stage.begin(awkward.silent_companion, stage.carrier("edge"))


def replay_with_expiring_tokens(stage: Stage, first: float, expiry: float) -> None:
    """The load's tokens last until an hour after its end, by a wall clock that is set back here."""
    (folder := stage.cluster.folder / f"expiring-{first}").mkdir()
    behind = round(3600 + stage.history.end - expiry)
    times = (first + number / 20 for number in range(50))
    rows: list[Row] = [(t, f"x{t:.2f}", "play", CLASS_LECTURE, f"{CLASS_START + t}") for t in times]
    write_trace(folder / "trace.csv", rows)
    machine.set_wall_clock(folder / "clock", -behind)
    stage.replay(
        folder / "trace.csv",
        folder / "record.csv",
        f"--start={stage.start - behind:.3f}",
        environment=machine.with_wall_clock(folder / "clock"),
    )


def expire_under_standbys(stage: Stage) -> None:
    for first in WAVES:
        replay_with_expiring_tokens(stage, first, SETTLED - 2)
    fail_carrier(stage, "kill", "edge", SETTLED, " as tokens expire")


def resume(stage: Stage) -> None:
    for first in WAVES:
        replay_with_expiring_tokens(stage, first, first + TOKENS_LAST)
    stage.at(10)
    edge = stage.carrier("edge")
    for client in (resuming.failed_starts, resuming.repeated_continues, resuming.seeks_at_the_end):
        stage.begin(client, edge)
    stage.begin(resuming.expiring_token, edge, SETTLED)
    fail(stage, "kill", edge, SETTLED, " as tokens expire")
    frozen = SETTLED + GAP
    stage.at(frozen - 5)
    edge = stage.carrier("edge")
    stage.begin(awkward.straggler, edge, frozen)
    stage.begin(resuming.saves_behind_a_freeze, edge, frozen, frozen + OUTAGE)
    stage.begin(resuming.frames_behind_a_freeze, edge, frozen)
    fail(stage, "freeze", edge, frozen, " with saves queued")
