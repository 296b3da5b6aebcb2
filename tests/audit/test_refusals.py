"""Doctored records for the check that nobody is refused while there is room, and for the caps."""

import unittest
from unittest.mock import Mock

from checks import check_admissions
from findings import Findings, Refusal
from history import Fault, History
from watch import Sample, Watch

ROOMY = Sample(30, 80, 0, 100, 100, 50, 0.1)
FEW_SLOTS = ROOMY._replace(used_slots=90)
FULL_EDGE = ROOMY._replace(fullest_edge=950)


def server_down(time: float, until: float | None) -> list[Fault]:
    return [Fault(time, "kill stream", stream_servers=["stream-1"], until=until)]


def is_just(reason: str, sample: Sample, faults: list[Fault]) -> bool:
    """Judges a refusal at second 30."""
    stage = Mock(history=History(60, faults))
    stage.watch.samples = [sample]
    stage.cluster.shape.edge_capacity = 1000
    stage.traffic.rows_in_time.return_value = []
    return not check_admissions(stage, [Findings("v", refusals=[Refusal(30, reason, 0)])])


class RefusalTest(unittest.TestCase):
    def test_a_refusal_needs_the_shortage_that_it_names(self) -> None:
        for reason, short, other in (
            ("no_slot", FEW_SLOTS, FULL_EDGE),
            ("edge_full", FULL_EDGE, FEW_SLOTS),
        ):
            self.assertTrue(is_just(reason, short, []), reason)
            self.assertFalse(is_just(reason, other, []), reason)
            self.assertFalse(is_just(reason, short._replace(time=28), []), reason)

    def test_a_failed_server_excuses_no_refusal_with_room(self) -> None:
        for reason in ("no_slot", "edge_full", "slow_stream_server"):
            self.assertFalse(is_just(reason, ROOMY, server_down(29, 33)), reason)

    def test_few_slots_give_edge_full_only_while_a_server_is_down(self) -> None:
        for faults, just in (
            (server_down(29, 33), True),
            (server_down(10, None), True),
            (server_down(25, 29), True),
            (server_down(24, 28), False),
            (server_down(30.1, 34), False),
            ([Fault(29, "kill edge", edges=["edge"], until=33)], False),
        ):
            self.assertEqual(is_just("edge_full", FEW_SLOTS, faults), just, faults)


class CapTest(unittest.TestCase):
    def test_only_a_light_lectures_viewers_may_have_streams_beyond_the_slots(self) -> None:
        for used, streams, light, over in (
            (10, 10, 0, False),
            (10, 11, 0, True),
            (8.1, 11, 3, False),
            (10, 14, 3, True),
            (10.1, 11, 3, True),
        ):
            watch = Watch(Mock(**{"shape.slots": 10}), lambda: 0, 1)
            watch.most_used["s"], watch.most_streams["s"] = used, streams
            watch.light_viewers["s"] = set(range(light))
            self.assertEqual(bool(watch.over_cap()), over, (used, streams, light))
