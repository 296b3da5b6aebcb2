"""The judge passes an honest record, and fails each doctored one for the right promise."""

import unittest
from collections.abc import Callable
from dataclasses import replace

from judge import judge
from record import Event, Fault, History, checksum
from verdict import check_caps, sum_up_fault

FAULT = Fault(15.0, "kill stream", ("stream-1",), True)
HISTORY = History(end=31.0, faults=[FAULT])
Record = list[Event]


def event(time: float, kind: str, *values: object) -> Event:
    return Event(time, kind, [str(value) for value in values] + [""] * (4 - len(values)))


def watch(start: float, frames: range, stream: int, period: float) -> Record:
    events = []
    for count, frame in enumerate(frames):
        time = start + count * period
        events += [event(time, "received", frame, stream, 128, checksum(7, frame))]
        events += [event(time, "shown", frame)]
        if count % 125 == 0:
            events += [event(time, "save_sent", frame + 1, frame + 1)]
            events += [event(time + 0.01, "saved", frame + 1, frame + 1)]
    return events


def honest(outage: float = 0.5, period: float = 0.04, stream: int = 2) -> Record:
    """Plays, loses a stream server at 15 s, recovers, stops at 30 s, and continues."""
    back = 15 + outage
    frames = range(475, 475 + int((30 - back) / period))
    return [
        event(0, "play", 7, 100, 100),
        event(0, "feed_started", 100, 100, 90000, "false"),
        event(0, "served_by", "edge", "stream-1"),
        *watch(0.01, range(100, 475), 1, 0.04),
        event(15.1, "feed_lost", "interrupted"),
        event(15.1, "save_sent", 475, 475),
        event(15.2, "saved", 475, 475),
        event(back, "served_by", "edge", "stream-2"),
        *watch(back, frames, stream, period),
        event(30, "stop"),
        event(30, "feed_halted"),
        event(30, "save_sent", 999, 2000),
        event(30.1, "saved", 999, 2000),
        event(30.2, "play", 7, "", 100),
        event(30.3, "feed_started", "", 100, 90000, "false"),
        *watch(30.3, range(2000, 2010), 3, 0.04),
    ]


def without(doomed: Callable[[Event], bool]) -> Record:
    return [entry for entry in honest() if not doomed(entry)]


def changed(kind: str, time: float, *values: object) -> Record:
    """With other values in the first such event from that time on."""
    events = honest()
    index = next(i for i, entry in enumerate(events) if entry.kind == kind and entry.time >= time)
    events[index] = event(events[index].time, kind, *values)
    return events


def delayed(kind: str, start: float, end: float, by: float) -> Record:
    moved = [
        e._replace(time=e.time + by) if e.kind == kind and start <= e.time < end else e
        for e in honest()
    ]
    return sorted(moved, key=lambda entry: entry.time)


def added(extra: Event) -> Record:
    return sorted([*honest(), extra], key=lambda entry: entry.time)


DOCTORED: list[tuple[Record, str, str]] = [
    (
        without(lambda e: e.kind == "received" and e.values[0] == "200"),
        "order",
        "socket: frame 201",
    ),
    (without(lambda e: e.kind == "shown" and e.values[0] == "475"), "order", "screen: frame 476"),
    (without(lambda e: e.kind == "shown" and e.values[0] == "100"), "order", "in place of [100]"),
    (added(event(15.3, "shown", 474)), "order", "in place of 475"),
    (added(event(30.15, "shown", 837)), "order", "not playing"),
    (added(event(15.3, "rewound", 400)), "order", "had a quorum"),
    (changed("received", 0, 100, 1, 128, checksum(8, 100)), "order", "wrong content"),
    (honest(period=0.0380), "rate", "socket: +5."),
    (honest(period=0.0422), "rate", "screen: -5."),
    (delayed("received", 27, 30, 0.6), "rate", "socket: -6."),
    (without(lambda e: e.kind == "shown" and 27 < e.time < 30), "rate", "screen: silent"),
    (delayed("shown", 30.3, 31, 0.41), "start", "first frame after 0.510"),
    (without(lambda e: e.time > 30.2), "start", "nothing after"),
    (added(event(30.25, "refused", "no_slot", 0)), "start", "no time to retry"),
    (honest(outage=3.1), "resume", "nothing for 3.10 s"),
    (without(lambda e: e.time > 15), "resume", "nothing for 16.00 s"),
    (delayed("saved", 15.2, 15.3, 0.4), "resume", "went on from 475, acknowledged 351"),
    (changed("saved", 30, 999, 2001), "resume", "never sent"),
    (changed("shown", 30.3, 726), "order", "in place of [2000]"),
    (without(lambda e: e.kind == "saved" and 5 < e.time < 6), "resume", "no acknowledgement"),
    (without(lambda e: "save" in e.kind and 5 < e.time < 6), "resume", "with no save"),
    (without(lambda e: "save" in e.kind and e.time >= 30), "resume", "no save at a stop"),
    (changed("served_by", 15, "another", "stream-2"), "reconnect", "another edge"),
]


class JudgeTest(unittest.TestCase):
    def expect(self, events: Record, history: History, promise: str, text: str) -> None:
        found = judge("ada", events, history).violations
        self.assertTrue(any(v.promise == promise and text in v.text for v in found), found)

    def test_honest_records_pass_up_to_the_limits(self) -> None:
        for events in (honest(), honest(outage=2.9), honest(period=0.0385), honest(period=0.042)):
            self.assertEqual(judge("ada", events, HISTORY).violations, [])

    def test_a_hiccup_after_the_first_frame_is_not_where_they_went_on(self) -> None:
        events = delayed("shown", 15.51, 29.8, 0.07)
        events = [
            entry for entry in events if not (entry.kind == "shown" and 29.8 < entry.time < 30)
        ]
        self.assertEqual(judge("ada", events, HISTORY).violations, [])

    def test_doctored_records_fail(self) -> None:
        for events, promise, text in DOCTORED:
            with self.subTest(text):
                self.expect(events, HISTORY, promise, text)

    def test_somebody_elses_failure_excuses_nothing(self) -> None:
        other = History(31, [replace(FAULT, nodes=("stream-9",))])
        self.expect(honest(outage=0.6), other, "rate", "socket")

    def test_a_handover_in_flight_to_the_failed_node_makes_a_victim(self) -> None:
        history = History(31, [Fault(14.9, "deafen edge", ("deaf",), False)])
        for time, victims in ((15.05, 1), (16, 0)):
            found = judge("ada", added(event(time, "served_by", "deaf", "stream-1")), history)
            self.assertEqual(len(found.hits), victims)

    def test_an_acknowledgement_needs_a_quorum(self) -> None:
        self.expect(honest(), History(31, [FAULT], [(4, 6)]), "resume", "without a quorum")

    def test_only_the_last_acknowledged_position_may_be_read_back(self) -> None:
        self.assertEqual(judge("ada", honest(), HISTORY).readable, {7: {2001}})

    def test_a_stream_for_each_victim_is_a_stampede_and_breaks_the_cap(self) -> None:
        together = [judge("ada", honest(), HISTORY) for _ in range(3)]
        apart = [judge("ada", honest(stream=10 + n), HISTORY) for n in range(3)]
        self.assertEqual(sum_up_fault(FAULT, together)[1] + check_caps(together, 2, 31), [])
        broken = sum_up_fault(FAULT, apart)[1] + check_caps(apart, 2, 31)
        self.assertEqual([violation.promise for violation in broken], ["stampede", "cap"])


if __name__ == "__main__":
    unittest.main()
