"""The judge passes honest records, and fails each doctored one for the right promise."""

import gzip
import json
import subprocess
import sys
import tempfile
import unittest
from dataclasses import replace
from pathlib import Path
from unittest.mock import Mock

import stories as s
from checks import admissions_resumed
from crowd import check_caps, check_crowd, check_fault, check_jitter
from findings import Findings, Refusal
from history import Fault, History, Stranding
from rate import check_counts
from record import HEADER, checksum
from stories import CALM, EDGE_FAILURE, FAULT, HISTORY, NO_QUORUM, Record
from stories import added, changed, delayed, event, honest, without
from test_calm import HandoverTest, LettingGoTest, StallTest
from test_refusals import CapTest, RefusalTest
from viewer import judge_viewer

# So that this file runs them too.
__all__ = ["CapTest", "HandoverTest", "LettingGoTest", "RefusalTest", "StallTest"]

SCARCITY = replace(HISTORY, without_capacity=[(15, 21)])
BYSTANDER = History(31, [Fault(5, "kill edge", edges=["another"]), FAULT])
DEAF_EDGE = History(31, [Fault(14, "deafen edge", edges=["deaf"])])
HANDED_OVER = added(s.reconnecting(), event(14.98, "served_by", "deaf", "stream-1"))
IDLE_EDGE = History(31, [Fault(16, "cut off edge", edges=["edge"], until=21)])
HEALED_EDGE = History(31, [Fault(16, "cut off edge", edges=["edge"], until=19)])
ONE_LINK = History(31, [replace(FAULT, via="edge")])
ANOTHER_LINK = History(31, [replace(FAULT, via="another")])
STRANDED = replace(HISTORY, strandings=[Stranding(4.5, "edge")])
TOLD_OF_NO_QUORUM = added(honest(), event(6, "unsaved", 5010, "false"))
SENT_AWAY = added(s.batched(0.04), event(6, "feed_lost", "edge_stalled"))
SEVERED = replace(CALM, strandings=STRANDED.strandings)
UNSAVED = without(s.rewinding(0), "saved", 0, 15)
IN_A_HANDOVER = changed(s.reconnecting(), "feed_lost", 15, "handover_failed")
BACK_AT_THE_OLD_EDGE = changed(s.reconnecting("edge"), "feed_lost", 15, "handover_failed")
FROZEN_WITH_VIDEO = added(
    without(without(s.refused_with_video(), "shown", 15.25), "save", 15.25),
    *[*s.save(15.3, 356), *s.show(17, 31, 356)],
)
HELD_WITH_NO_VIDEO = added(
    without(honest(), "saved", 15.1, 15.4),
    *[event(15.02, "seek", 5000), event(15.49, "refused", "no_slot", 1_000_000)],
)
AFTER_ANOTHER_LECTURE = added(
    delayed(without(s.rewinding(), "saved", 0, 15), "", 0, 99, 0.3),
    *[event(0, "play", 8, 400, 100), event(0.1, "stop"), *s.save(0.1, 400)],
)

HONEST: dict[str, tuple[Record, History]] = {
    "a recovery": (honest(), HISTORY),
    "held frames on schedule": (s.holding(), HISTORY),
    "a slow recovery": (honest(outage=2.9), HISTORY),
    "4% fast": (honest(period=0.0385), HISTORY),
    "nearly 5% slow": (honest(period=0.042), HISTORY),
    "3.7% fast in batches": (s.batched(0.0386), CALM),
    "a cut of one link": (honest(), ONE_LINK),
    "a save on a stranded edge": (without(TOLD_OF_NO_QUORUM, "saved", 5, 5.5), STRANDED),
    "a viewer whom a stranded edge sends away": (SENT_AWAY, SEVERED),
    "a hiccup after the first frame": (
        delayed(delayed(s.stalling(16), "shown", 16.01, 99, 0.07), "save", 16.1, 99, 0.07),
        HISTORY,
    ),
    "a reconnect": (s.reconnecting(), EDGE_FAILURE),
    "a failure in a handover": (IN_A_HANDOVER, HISTORY),
    "a detached victim": (changed(s.reconnecting("edge"), "feed_lost", 15, "slow_reader"), HISTORY),
    "a rewind": (s.rewinding(), NO_QUORUM),
    "a rewind to the start": (UNSAVED, replace(NO_QUORUM, without_quorum=[(-1, 16)])),
    "a buffer that lasts": (s.buffered(), HISTORY),
    "a refused seek with video": (s.refused_with_video(), HISTORY),
    "a screen that a refused seek held": (s.held_by_a_seek(), HISTORY),
    "the same with under a second of video": (s.held_with_little_video(), HISTORY),
    "a stall after a halt": (s.stalling(17), HISTORY),
    "a handover in flight": (HANDED_OVER, DEAF_EDGE),
    "a seek while paused": (s.seeking_while_paused(), CALM),
    "a save on an edge that is still down": (s.saving_while_paused(2.9), IDLE_EDGE),
    "a retry": (s.retrying(), CALM),
    "a retry that an edge called for": (added(s.retrying(retry=17.9), event(17.8, "called")), CALM),
    "a refused seek": (s.refused_seek(), CALM),
    "two refused seeks": (s.refused_twice(), CALM),
    "twice the speed": (s.faster(), CALM),
    "left out": (s.left_out([16.5, 18, 21.5]), SCARCITY),
}

# Each is a record, its history, and a violation that must be among those found.
DOCTORED: list[tuple[Record, History, str]] = [
    (without(honest(), "received", 4, 4.02), HISTORY, "order: socket: frame 201"),
    (without(honest(), "shown", 15.5, 15.51), HISTORY, "order: screen: frame 476"),
    (without(honest(), "shown", 0, 0.02), HISTORY, "order: screen: frame 101 in place of 100"),
    (added(honest(), event(15.3, "shown", 474)), HISTORY, "order: screen: frame 474 in place"),
    (added(honest(), event(30.15, "shown", 837)), HISTORY, "while not playing"),
    (changed(honest(), "received", 0, 100, 1, 128, checksum(8, 100)), HISTORY, "wrong content"),
    (changed(honest(), "shown", 30.3, 726), HISTORY, "order: screen: frame 726 in place of 838"),
    (delayed(honest(), "received", 15.5, 30, 0.2), HISTORY, "was never received"),
    (added(honest(), event(30.8, "ended")), HISTORY, "ended at frame"),
    (s.seeking_while_paused(475), CALM, "order: screen: frame 475 in place of 5000"),
    (s.refused_seek(5000), CALM, "order: screen: frame 5000 in place of 475"),
    # Rate
    (honest(period=0.0380), HISTORY, "rate: socket: +5."),
    (honest(period=0.0422), HISTORY, "rate: screen: -5."),
    (s.dumping(), HISTORY, "rate: socket: 263 frames"),
    (s.batched(0.0384), CALM, "rate: socket: 265 frames"),
    (honest(outage=0.6), ANOTHER_LINK, "rate: socket"),
    (s.faster(period=0.04), CALM, "rate: screen: -50"),
    (delayed(honest(), "received", 27, 30, 0.6), HISTORY, "rate: socket: -6."),
    (without(honest(), "shown", 27, 30), HISTORY, "rate: screen: silent"),
    (without(honest(), "shown", 15.51, 17.5), HISTORY, "rate: screen: silent"),
    (without(s.refused_seek(), "shown", 15), CALM, "rate: screen: silent"),
    (s.refused_twice(late=1.1), CALM, "rate: screen: silent"),
    (without(s.buffered(), "shown", 16), HISTORY, "rate: screen: silent"),
    (honest(outage=0.6), History(31, [Fault(15, "", [], ["stream-9"])]), "rate: socket"),
    (delayed(HANDED_OVER, "received", 13.9, 14.9, 1.06), DEAF_EDGE, "rate: socket: silent"),
    (delayed(HANDED_OVER, "received", 14.1, 14.9, 0.8), DEAF_EDGE, "rate: socket: -"),
    # Start
    (delayed(honest(), "shown", 30.3, 31, 0.41), HISTORY, "start: the first frame after 0.510"),
    (without(honest(), "", 30.25), HISTORY, "start: nothing after"),
    (s.retrying(frames=18.8), CALM, "start: the first frame after 0.600"),
    (delayed(s.retrying(), "refused", 17, 18, 0.5), CALM, "start: a refusal after 0.510"),
    (delayed(s.faster(), "shown", 15.1, 99, 0.5), CALM, "start: the first frame after 0.600"),
    (changed(s.retrying(), "refused", 0, "no_slot", 0), CALM, "start: a refusal with no time"),
    (changed(s.retrying(), "refused", 0, "unreachable", 200), CALM, "start: neither a frame"),
    # Retries
    (s.retrying(retry=17.5), CALM, "retry: told 1.00 s, and waited 0.49 s"),
    (added(s.retrying(retry=17.5), event(16, "called")), CALM, "retry: told 1.00 s"),
    (without(s.retrying(), "", 18), CALM, "retry: told 1.00 s, and waited 13.99 s"),
    (s.left_out([16 + n / 10 for n in range(9)]), SCARCITY, "retry: "),
    # Recovery
    (honest(outage=3.1), HISTORY, "resume: kill stream: nothing for 3.10 s"),
    (without(honest(), "", 15.001), HISTORY, "nothing for 16.00 s"),
    (without(honest(), "shown", 15, 30), HISTORY, "nothing for 15.00 s"),
    (without(s.stalling(17), "shown", 15.5), HISTORY, "nothing for 16.00 s"),
    (s.stalling(25), HISTORY, "nothing for 10.00 s"),
    (s.left_out([]), HISTORY, "nothing for 7.00 s"),
    (s.left_out([], told=18.5), SCARCITY, "nothing for 7.00 s"),
    (without(s.left_out([]), "", 21), replace(SCARCITY, end=32), "nothing for 17.00 s"),
    (delayed(honest(), "saved", 15.1, 15.3, 0.4), HISTORY, "went on from 475, acknowledged 351"),
    (delayed(s.stalling(16), "saved", 15.1, 15.3, 0.95), HISTORY, "went on from 475"),
    (without(s.buffered(), "save", 15, 20), HISTORY, "frames flowed at 353, acknowledged 326"),
    (without(without(honest(), "feed_lost", 0), "save", 15, 15.3), HISTORY, "went on from 475"),
    (without(honest(), "saved", 15, 15.6), NO_QUORUM, "went on from 475"),
    (s.refused_with_video(0.6), HISTORY, "frames flowed at 353, acknowledged 351"),
    (s.held_by_a_seek(0.6), HISTORY, "frames flowed at 351"),
    (s.held_with_little_video(0.6), HISTORY, "frames flowed at 466"),
    (HELD_WITH_NO_VIDEO, HISTORY, "went on from 475"),
    (FROZEN_WITH_VIDEO, HISTORY, "stalled with 4.76 s of video"),
    (s.rewinding(), HISTORY, "order: rewound although the store had a quorum"),
    (s.rewinding(), replace(NO_QUORUM, faults=[]), "order: rewound although no failure"),
    (
        added(s.buffered(), event(15.3, "rewound", 326)),
        NO_QUORUM,
        "although no failure had stalled",
    ),
    (s.rewinding(400), NO_QUORUM, "resume: rewound to 400, acknowledged 351"),
    (without(s.rewinding(100), "saved", 0, 15), NO_QUORUM, "rewound to 100, acknowledged None"),
    (AFTER_ANOTHER_LECTURE, NO_QUORUM, "rewound to 351, acknowledged None"),
    (changed(honest(), "served_by", 15, "other", "stream-2"), HISTORY, "moved to another edge"),
    (s.reconnecting(edge="edge"), HISTORY, "reconnect: closed"),
    (s.reconnecting(), CALM, "reconnect: closed"),
    (changed(s.reconnecting(), "feed_lost", 15, "slow_reader"), HISTORY, "moved to another edge"),
    (changed(s.reconnecting("edge"), "feed_lost", 15, "slow_reader"), CALM, "reconnect: slow"),
    (BACK_AT_THE_OLD_EDGE, HISTORY, "reconnect: handover_failed"),
    (IN_A_HANDOVER, CALM, "reconnect: handover_failed"),
    (added(IN_A_HANDOVER, event(15.2, "feed_lost", "closed")), HISTORY, "moved to another edge"),
    # Saves
    (changed(honest(), "saved", 30, 30000, 2001), HISTORY, "which was never sent"),
    (honest(), replace(HISTORY, without_quorum=[(4, 6)]), "acknowledged 226 without a quorum"),
    (honest(), replace(HISTORY, without_quorum=[(30.15, 31)]), "continued without a quorum"),
    (without(honest(), "saved", 5, 6), HISTORY, "resume: no acknowledgement"),
    (without(honest(), "saved", 5, 6), BYSTANDER, "resume: no acknowledgement"),
    (without(s.reconnecting(), "saved", 15, 20), EDGE_FAILURE, "resume: no acknowledgement"),
    (s.saving_while_paused(3.1), IDLE_EDGE, "resume: no acknowledgement for 3.10 s"),
    (s.saving_while_paused(1.1), HEALED_EDGE, "resume: no acknowledgement for 1.10 s"),
    (without(s.rewinding(), "saved", 15), NO_QUORUM, "no acknowledgement for 15.90 s"),
    (added(honest(), event(6, "unsaved", 5010, "true")), HISTORY, "resume: superseded"),
    (TOLD_OF_NO_QUORUM, HISTORY, "resume: told of no quorum"),
    (TOLD_OF_NO_QUORUM, replace(HISTORY, strandings=[Stranding(4.5, "another")]), "told of no"),
    (added(honest(), event(12, "unsaved", 5010, "false")), STRANDED, "resume: told of no quorum"),
    (SENT_AWAY, replace(CALM, strandings=[Stranding(4.5, "another")]), "reconnect: edge_stalled"),
    (delayed(SENT_AWAY, "shown", 6, 99, 1.2), SEVERED, "rate: screen"),
    (without(honest(), "saved", 5, 15), STRANDED, "resume: no acknowledgement"),
    (s.rewinding(), replace(HISTORY, strandings=[Stranding(14, "edge")]), "although the store had"),
    (changed(s.retrying(), "refused", 0, "no_quorum", 1), CALM, "resume: told of no quorum"),
    (without(honest(), "save", 5, 6), HISTORY, "resume: over 5 s of play with no save"),
    (added(without(honest(), "save", 5, 6), *s.save(5, 101)), HISTORY, "over 5 s of play"),
    (added(honest(), *s.save(6, 400)), HISTORY, "resume: saved 400, where the screen never stood"),
    (without(honest(), "save", 30), HISTORY, "resume: no save at a stop"),
    (added(without(honest(), "save", 30), *s.save(30, 800)), HISTORY, "resume: no save at a stop"),
    (without(s.refused_seek(), "save", 15, 16), CALM, "resume: no save at a seek"),
    (without(s.retrying(), "save", 15, 16), CALM, "resume: no save at a pause"),
    (without(s.seeking_while_paused(), "save", 16, 17), CALM, "resume: no save at a seek"),
]


def verdicts(events: Record, history: History) -> list[str]:
    return [f"{v.promise}: {v.text}" for v in judge_viewer("ada", events, history).violations]


class ViewerTest(unittest.TestCase):
    def test_honest_records_pass_up_to_the_limits(self) -> None:
        for name, (events, history) in HONEST.items():
            with self.subTest(name):
                self.assertEqual(verdicts(events, history), [])

    def test_doctored_records_fail(self) -> None:
        for number, (events, history, text) in enumerate(DOCTORED):
            with self.subTest(text, number=number):
                self.assertIn(text, "\n".join(verdicts(events, history)))

    def test_a_handover_long_after_the_failure_makes_no_victim(self) -> None:
        events = added(honest(), event(15.1, "served_by", "deaf", "stream-1"))
        self.assertEqual(judge_viewer("ada", events, DEAF_EDGE).hits, [])

    def test_only_the_last_acknowledged_position_may_be_read_back(self) -> None:
        late_answer = added(honest(), event(30.9, "saved", 30000, 838))
        for events in (honest(), late_answer):
            self.assertEqual(judge_viewer("ada", events, HISTORY).readable, {7: {839}})


class CrowdTest(unittest.TestCase):
    def test_a_stream_for_each_victim_is_a_stampede_and_breaks_the_cap(self) -> None:
        together = [judge_viewer("ada", honest(), HISTORY) for _ in range(3)]
        apart = [judge_viewer("ada", honest(stream=10 + n), HISTORY) for n in range(3)]
        self.assertEqual(check_fault(FAULT, together) + check_caps(together, 2, 31), [])
        broken = check_fault(FAULT, apart) + check_caps(apart, 2, 31)
        self.assertEqual([violation.promise for violation in broken], ["stampede", "cap"])

    def test_streams_that_are_merged_away_at_once_are_a_stampede_too(self) -> None:
        records = [honest(outage=0.5 + n / 100) for n in range(3)]
        for stream, events in enumerate(records, 10):
            events[:] = changed(events, "received", 15, 475, stream, 128, checksum(7, 475))
        viewers = [judge_viewer("ada", events, HISTORY) for events in records]
        self.assertEqual([v.text for v in check_fault(FAULT, viewers)], ["1 streams became 4"])

    def test_a_later_seek_hides_no_stampede_and_is_none_itself(self) -> None:
        apart = [judge_viewer("ada", s.seeking_later(10 + n), HISTORY) for n in range(3)]
        self.assertEqual([v.text for v in check_fault(FAULT, apart)], ["1 streams became 3"])
        together = [judge_viewer("ada", e, HISTORY) for e in (s.seeking_later(2), honest())]
        self.assertEqual(check_fault(FAULT, together), [])

    def test_only_a_lack_of_room_excuses_a_stream_on_each_successor(self) -> None:
        for room, edges, broken in ((2, "abc", 0), (3, "abc", 1), (None, "abc", 1), (2, "abb", 1)):
            fault = replace(EDGE_FAILURE.faults[0], room=room)
            records = [s.reconnecting(edge, stream) for stream, edge in enumerate(edges, 10)]
            viewers = [judge_viewer("ada", events, History(31, [fault])) for events in records]
            self.assertEqual(len(check_fault(fault, viewers)), broken)

    def test_a_stream_at_twice_the_speed_takes_two_slots(self) -> None:
        viewers = [judge_viewer("ada", changed(s.faster(), "served_by", 15, "e", "fast"), CALM)]
        self.assertEqual([v.text for v in check_caps(viewers, 1, 31)], ["fast fed 2 streams"])

    def test_a_stream_holds_no_slot_between_its_servers_failure_and_its_return(self) -> None:
        def broken(history: History, returns: float) -> list[str]:
            back = added(honest(stream=1), event(returns, "served_by", "edge", "stream-1"))
            meanwhile = [event(20, "play", 7, 0, 100), *s.feed(20, 0)]
            meanwhile += s.receive(20, 25, 0, stream=9)
            viewers = [judge_viewer("ada", events, history) for events in (back, meanwhile)]
            return [violation.text for violation in check_caps(viewers, 1, 29)]

        restarted = History(31, [replace(FAULT, until=19)])
        self.assertEqual(broken(restarted, returns=26), [])
        self.assertEqual(broken(restarted, returns=24), ["stream-1 fed 2 streams"])
        self.assertEqual(broken(CALM, returns=26), ["stream-1 fed 2 streams"])

    def test_a_stream_that_returns_to_its_server_is_no_stampede(self) -> None:
        back = added(honest(stream=1), event(26, "served_by", "edge", "stream-1"))
        for until, broken in ((19, []), (None, ["1 streams became 2"])):
            fault = replace(FAULT, until=until)
            viewers = [judge_viewer("ada", back, History(31, [fault]))]
            self.assertEqual([v.text for v in check_fault(fault, viewers)], broken)

    def test_companions_go_back_to_one_frame(self) -> None:
        for frames, broken in (((300, 300), 0), ((300, 351), 1)):
            viewers = [judge_viewer("ada", s.rewinding(frame), NO_QUORUM) for frame in frames]
            self.assertEqual(len(check_fault(FAULT, viewers)), broken)

    def test_a_count_of_exactly_five_percent_is_within_the_promise(self) -> None:
        for count, broken in ((474, 1), (475, 0), (525, 0), (526, 1)):
            found = Findings("ada")
            check_counts("socket", 500, [0, *[5.0] * (count - 1), 10], 10, found)
            self.assertEqual(len(found.violations), broken, count)

    def test_retries_need_jitter(self) -> None:
        self.assertEqual(check_jitter("they", [1 + n / 100 for n in range(30)]), [])
        self.assertEqual(len(check_jitter("they", [1 + n / 1000 for n in range(30)])), 1)

    def test_an_empty_record_proves_nothing(self) -> None:
        texts = [violation.text for violation in check_crowd([], HISTORY)]
        self.assertEqual(texts, ["kill stream hit nobody", "nobody received a frame"])


class AdmissionTest(unittest.TestCase):
    def test_most_of_a_refused_rush_must_get_in(self) -> None:
        stage = Mock(**{"watch.between.return_value": []})
        refused = [Refusal(14, "no_slot", 0)]
        for each_second, broken in ((4, []), (1, ["30 got in, and 70 did not"])):
            times = (15 + number / each_second for number in range(100))
            rush = [Findings("r", starts=[(time, 0)], refusals=refused) for time in times]
            self.assertEqual([v.text for v in admissions_resumed(44, stage, rush)], broken)


class CommandTest(unittest.TestCase):
    def test_it_judges_the_parts_of_a_load(self) -> None:
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            HISTORY.write(folder / "history.json")
            for student, events in (("ada", honest()), ("bob", honest(outage=3.1))):
                rows = (
                    f"{e.time * 1e6:.0f},{student},{e.kind},{','.join(e.values)}\n" for e in events
                )
                (folder / f"{student}.gz").write_bytes(
                    gzip.compress("".join([HEADER, *rows]).encode())
                )
            command = [sys.executable, str(Path(__file__).with_name("judge.py")), "--json"]
            command += ["history.json", "ada.gz", "bob.gz"]
            done = subprocess.run(command, cwd=folder, capture_output=True, check=False)
        result = json.loads(done.stdout)
        self.assertEqual((done.returncode, result["viewers"]), (1, 2))
        self.assertEqual(result["violations"], {"resume": 1})


if __name__ == "__main__":
    unittest.main()
