"""Each scenario: its cluster, its traffic, its script, and what it checks of its own."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

import calm
import checks
import copies
import keeping
import links
import machine
import ownership
import power
import scripts
import shortage
import zones
from cluster import Cluster
from faults import CUTS, GAP, fail_carriers, fault_times
from findings import Findings, Violation
from stage import Stage
from traffic import SETTLED, Traffic

RUSH_PAUSES = 44


@dataclass(frozen=True)
class Scenario:
    seconds: float
    script: Callable[[Stage], None] = lambda stage: None
    adapt: Callable[[Traffic], None] = lambda traffic: None
    prepare: Callable[[Cluster], None] = lambda cluster: None
    check: Callable[[Stage, list[Findings]], list[Violation]] = lambda stage, viewers: []
    healing: Callable[[Stage, list[Findings]], list[Violation]] = checks.still_admits
    afterwards: Callable[[Stage], None] = lambda stage: None  # Once all has been read back.
    class_size: int = 3000
    sampling: float = 0.5  # Seconds between two readings of the nodes' counters.
    alone: bool = False  # It needs all the cores.


def reshape(traffic: Traffic, **changes: Any) -> None:
    traffic.shape = replace(traffic.shape, **changes)


def with_tls(traffic: Traffic) -> None:
    reshape(traffic, tls=True)


def overload(traffic: Traffic) -> None:
    traffic.add_surge(SETTLED, SETTLED + 15)
    traffic.add_class_action(SETTLED + 5, "pause")
    traffic.add_class_action(SETTLED + 7, "resume")
    traffic.add_class_action(SETTLED + 9, "seek", 2000)


def lasting_surge(traffic: Traffic) -> None:
    traffic.add_surge(SETTLED, traffic.seconds - 8)


def rewinds(traffic: Traffic) -> None:
    traffic.add_rewinds(34, 20)
    traffic.add_surge(36, 58)


def burst(traffic: Traffic) -> None:
    reshape(traffic, edges=12, edge_capacity=round(2500 * traffic.scale))
    traffic.parts = 4
    traffic.add_rush_action(14, "play", 0)
    traffic.add_rush_action(RUSH_PAUSES, "pause")
    traffic.add_rush_action(RUSH_PAUSES + 4, "resume")
    traffic.add_rush_action(RUSH_PAUSES + 8, "seek", 2000)


def full_edges(traffic: Traffic) -> None:
    reshape(traffic, edge_capacity=round(1050 * traffic.scale))
    traffic.add_latecomers(SETTLED - 2, SETTLED + 16)


def lone_edge(traffic: Traffic) -> None:
    reshape(traffic, edges=1)
    traffic.add_departures(*shortage.DEPARTURES)


def restless(faults: int, traffic: Traffic, buffer: int = 600) -> None:
    traffic.buffer = buffer
    traffic.add_buffers()
    traffic.add_speeds()
    for second in fault_times(faults):
        traffic.add_actions_around(second)


def in_turn(*faults: tuple[str, str], **more: Any) -> Scenario:
    return Scenario(SETTLED + len(faults) * GAP, partial(fail_carriers, list(faults)), **more)


def letting_go(script: Callable[[Stage], None]) -> Scenario:
    check, healing = shortage.check_shedding, shortage.room_is_given_out
    return Scenario(shortage.DEPARTURES[1] + 2, script, lone_edge, check=check, healing=healing)


def in_zones(
    turns: int, script: Callable[[Stage], None], *changes: Callable[[Traffic], None]
) -> Scenario:
    """Half as many nodes again carry the same traffic, so any two zones are the usual cluster."""

    def adapt(traffic: Traffic) -> None:
        reshape(traffic, zones=zones.NAMES, stream_servers=30, edges=6, directors=3, replicas=5)
        for change in changes:
            change(traffic)

    seconds = SETTLED + turns * zones.TURN
    return Scenario(seconds, script, adapt, machine.prepare_zone_cuts, zones.returns_refuse_nobody)


SCENARIOS = {
    "stream": in_turn(("kill", "stream"), ("freeze", "stream")),
    "edge": in_turn(("kill", "edge"), ("freeze", "edge")),
    "stream-cuts": in_turn(*((how, "stream") for how in CUTS)),
    "edge-cuts": in_turn(*((how, "edge") for how in CUTS)),
    "stalls": Scenario(calm.STALLS_END, calm.stalls, check=calm.nobody_moved),
    "early-stall": Scenario(SETTLED + GAP, calm.stall_while_filling, check=calm.nobody_moved),
    "compound": Scenario(SETTLED + 3 * GAP, scripts.compound),
    "tls": Scenario(SETTLED + GAP + 2, partial(fail_carriers, [("kill", "edge")]), with_tls),
    "tls-cuts": in_turn(*((how, "edge") for how in ("freeze", *CUTS)), adapt=with_tls),
    "restless": in_turn(
        *((how, role) for how in ("kill", "freeze") for role in ("stream", "edge")),
        adapt=partial(restless, 4),
    ),
    "no-buffer": in_turn(
        ("freeze", "stream"), ("kill", "edge"), adapt=partial(restless, 2, buffer=0)
    ),
    "capacity": Scenario(46, scripts.capacity, check=checks.capacity_was_gone),
    "full-edges": Scenario(
        42,
        scripts.full_edges,
        full_edges,
        check=partial(checks.were_refused, "edge_full"),
    ),
    "store": Scenario(41, scripts.store),
    "five-replicas": Scenario(41, scripts.five_replicas, partial(reshape, spare_stores=2)),
    "store-cuts": Scenario(42, scripts.store_cuts),
    "full-disk": Scenario(35, scripts.full_disk, prepare=scripts.give_a_small_disk),
    "power": Scenario(25, power.lose_power, prepare=power.give_own_disks),
    "quorum": Scenario(36, partial(scripts.without_quorum, role="stream")),
    "devices": Scenario(40, scripts.devices),
    "control": Scenario(40, scripts.control),
    "old-control": Scenario(42, scripts.old_control, partial(reshape, directors=2)),
    "clocks": Scenario(43, scripts.clocks, prepare=scripts.give_own_clocks),
    "resume": Scenario(41, scripts.resume, check=checks.expired_players_backed_off),
    "expired-standbys": Scenario(
        41, scripts.expire_under_standbys, check=checks.standbys_outlived_tokens
    ),
    "clients": Scenario(53, scripts.awkward_clients, check=checks.memory_stayed_bounded),
    "early-companion": Scenario(43, scripts.early_companion),
    "overload": Scenario(42, adapt=overload, check=partial(checks.were_refused, "no_slot")),
    "rewinds": Scenario(66, adapt=rewinds, check=partial(checks.were_refused, "no_slot")),
    "overload-faults": Scenario(
        shortage.FULL + 5 * GAP + 4,
        shortage.faults_in_overload,
        lasting_surge,
        check=partial(checks.were_refused, "no_slot"),
    ),
    "reserve": Scenario(
        50, shortage.reserve, lasting_surge, check=partial(checks.were_refused, "no_slot")
    ),
    "shedding": Scenario(48, shortage.squeeze, check=shortage.check_shedding),
    "letting-go": letting_go(shortage.squeeze),
    "letting-go-unsaved": letting_go(shortage.squeeze_without_quorum),
    "tickets": Scenario(42, ownership.tickets),
    "restore": Scenario(
        30, keeping.restore_under_load, afterwards=keeping.restore_after_a_disaster
    ),
    "erasure": Scenario(40, keeping.erasure, afterwards=keeping.erasure_lasts),
    "damaged-replica": Scenario(46, keeping.damaged_replicas),
    "shards": Scenario(38, keeping.shards, partial(reshape, spare_stores=4)),
    "stranded": Scenario(SETTLED + 28, partial(links.stranded, 9)),
    "just-stranded": Scenario(SETTLED + 28, partial(links.stranded, 1)),
    "link-cuts": Scenario(SETTLED + 3 * GAP + 2, links.link_cuts),
    "drains": Scenario(SETTLED + 2 * links.DRAIN_LIMIT + GAP, links.drains),
    "damaged-lecture": Scenario(42, copies.damaged_copies, prepare=copies.give_own_copies),
    "zone": in_zones(2, partial(zones.lose_in_turn, ("kill", "freeze"))),
    "zone-cut": in_zones(
        1, partial(zones.lose_in_turn, ("cut off",)), with_tls, partial(restless, 1)
    ),
    "zone-and-nodes": in_zones(2, zones.lose_nodes_too),
    "zone-severed": in_zones(1, zones.sever),
    "burst": Scenario(
        RUSH_PAUSES + 23,
        adapt=burst,
        check=partial(checks.admissions_resumed, RUSH_PAUSES),
        class_size=0,
        sampling=0.05,  # Merges free slots so fast that a peak may last only 0.1 s.
        alone=True,
    ),
}
