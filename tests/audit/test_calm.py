"""Doctored records for the checks of stalls, of handovers, and of a lone edge that has shed."""

import unittest
from dataclasses import replace
from unittest.mock import Mock

import stories as s
from calm import check_handed_back, nobody_moved
from findings import Findings, Refusal
from history import Stall
from shortage import room_is_given_out
from stories import CALM, Record, added, event
from viewer import judge_viewer

STALL = replace(CALM, end=24, stalls=[Stall(5, 5.6, ["edge"])])
STEADY = added(s.opening(), *s.watch(15.01, 31, 475))


def stalled(catches_up: bool) -> Record:
    late = [e for e in STEADY if e.time > 5 and (e.time < 5.6 or not catches_up)]
    moved = [e._replace(time=5.6 if catches_up else e.time + 0.6) for e in late]
    return added([e for e in STEADY if e not in late], *moved)


def handed(*edges: str) -> Record:
    moves = [event(6 + n, "served_by", edge, "stream-1") for n, edge in enumerate(edges)]
    return added(STEADY, *moves)


class StallTest(unittest.TestCase):
    def test_it_excuses_only_the_gap_of_its_own_viewers(self) -> None:
        elsewhere = replace(STALL, stalls=[Stall(5, 5.6, ["another"])])
        self.assertEqual(judge_viewer("l", stalled(False), STALL).violations, [])
        self.assertTrue(judge_viewer("l", stalled(False), elsewhere).violations)
        self.assertIn("socket: +5.", judge_viewer("l", stalled(True), STALL).violations[0].text)

    def test_it_moves_nobody(self) -> None:
        new_stream = added(s.without(STEADY, "received", 6), *s.receive(6.01, 31, 250, stream=2))
        doubting = added(STEADY, event(5.5, "feed_lost", "interrupted"))
        for record, broken in ((STEADY, 0), (handed("b"), 1), (new_stream, 1), (doubting, 1)):
            viewer = judge_viewer("l", record, STALL)
            self.assertEqual(len(nobody_moved(Mock(history=STALL), [viewer])), broken)


class HandoverTest(unittest.TestCase):
    def test_nobody_is_handed_back_except_by_an_edge_that_must_empty(self) -> None:
        stage = Mock(history=CALM, squeezed="edge", drained="d")
        for path, broken in (("b c", 0), ("b edge", 1), ("b c b", 1), ("b d b", 0)):
            viewer = judge_viewer("c", handed(*path.split()), CALM)
            self.assertEqual(len(check_handed_back(stage, [viewer])), broken, path)


class LettingGoTest(unittest.TestCase):
    def test_room_that_viewers_leave_must_go_to_those_who_wait(self) -> None:
        stage = Mock(history=replace(CALM, end=60), **{"traffic.class_size": 1000})
        let_go = Findings("c", losses=[(22, "no_slot")])
        newcomer = Findings("v", refusals=[Refusal(30, "edge_full", 0)])
        for who, times, broken in (
            (let_go, [57] * 50, 0),
            (newcomer, [57] * 50, 0),
            (let_go, [25] * 100, 2),
            (let_go, [50] * 100, 1),
            (let_go, [57] * 49, 1),
            (Findings("c"), [57] * 100, 2),
        ):
            viewers = [replace(who, admissions=[time]) for time in times]
            self.assertEqual(len(room_is_given_out(stage, viewers)), broken)
