"""Made-up records of honest viewers, and ways to doctor them, for test_judge.py."""

from history import Fault, History
from record import Event, checksum

Record = list[Event]
FAULT = Fault(15.0, "kill stream", stream_servers=["stream-1"])
HISTORY = History(end=31.0, faults=[FAULT])
EDGE_FAILURE = History(end=31.0, faults=[Fault(15.0, "kill edge", edges=["edge"])])
NO_QUORUM = History(end=31.0, faults=[FAULT], without_quorum=[(14, 16)])
CALM = History(end=31.0)


def event(time: float, kind: str, *values: object) -> Event:
    return Event(time, kind, [str(value) for value in values] + [""] * (4 - len(values)))


def in_order(*events: Event) -> Record:
    return sorted(events, key=lambda entry: entry.time)


def save(time: float, position: int, took: float = 0.01) -> Record:
    sequence = round(time * 1000)
    return [
        event(time, "save_sent", sequence, position),
        event(time + took, "saved", sequence, position),
    ]


def feed(time: float, frame: int | str, server: str = "stream-1", speed: int = 100) -> Record:
    started = event(time, "feed_started", frame, speed, 90000, "false")
    return [started, event(time, "served_by", "edge", server)]


def beats(start: float, end: float, first: int, period: float) -> list[tuple[float, int]]:
    return [(start + n * period, first + n) for n in range(1 + int((end - start - 1e-6) / period))]


def receive(start: float, end: float, first: int, period: float = 0.04, stream: int = 1) -> Record:
    frames = beats(start, end, first, period)
    return [
        event(time, "received", frame, stream, 128, checksum(7, frame)) for time, frame in frames
    ]


def show(start: float, end: float, first: int, period: float = 0.04) -> Record:
    events = []
    for time, frame in beats(start, end, first, period):
        events += [event(time, "shown", frame)]
        events += save(time, frame + 1) if (frame - first) % 125 == 0 else []
    return events


def watch(start: float, end: float, first: int, period: float = 0.04, stream: int = 1) -> Record:
    return receive(start, end, first, period, stream) + show(start, end, first, period)


def opening() -> Record:
    """Plays from frame 100, and stands at 475 after 15 s."""
    return [event(0, "play", 7, 100, 100), *feed(0, 100), *watch(0.01, 15, 100)]


def honest(outage: float = 0.5, period: float = 0.04, stream: int = 2) -> Record:
    """Loses a stream server at 15 s, recovers, stops at 30 s, and continues."""
    back = 15 + outage
    place = 475 + len(beats(back, 30, 0, period))
    return in_order(
        *opening(),
        event(15.1, "feed_lost", "interrupted"),
        *save(15.1, 475, took=0.1),
        event(back, "served_by", "edge", "stream-2"),
        *watch(back, 30, 475, period, stream),
        event(30, "stop"),
        event(30, "feed_halted"),
        *save(30, place, took=0.1),
        event(30.2, "play", 7, "", 100),
        *feed(30.3, "", "stream-2"),
        *watch(30.3, 30.7, place, stream=3),
    )


def reconnecting(edge: str = "other", stream: int = 2) -> Record:
    return added(
        changed(
            changed(honest(stream=stream), "feed_lost", 15, "closed"),
            "served_by",
            15,
            edge,
            "stream-2",
        ),
        event(15.3, "feed_started", 475, 100, 90000, "true"),
    )


def rewinding(frame: int = 351) -> Record:
    return in_order(
        *opening(),
        event(15.1, "feed_lost", "interrupted"),
        event(15.1, "save_sent", 15100, 475),
        event(16.1, "rewound", frame),
        event(16.1, "served_by", "edge", "stream-2"),
        *watch(16.2, 31, frame, stream=2),
    )


def buffered() -> Record:
    """Banks 5 s in a pause, halts the feed that fails at 15 s, and later asks for another."""
    return in_order(
        event(0, "play", 7, 100, 100),
        *feed(0, 100),
        *receive(0.01, 15, 100),
        *show(0.01, 4, 100),
        event(4, "pause"),
        *save(4, 200),
        event(9, "resume"),
        event(9, "absorbed"),
        *show(9.01, 20, 200),
        event(15.1, "feed_lost", "interrupted"),
        *save(15.1, 353),
        event(15.5, "feed_halted"),
        *feed(19, 475, "stream-2"),
        *watch(20.01, 31, 475, stream=2),
    )


def seeking_later(stream: int) -> Record:
    """Recovers on that stream, and at 24 s seeks to another."""
    return added(
        without(honest(stream=stream), "", 24),
        *[event(24, "seek", 5000), *feed(24.1, 5000, "stream-2")],
        *watch(24.1, 31, 5000, stream=stream + 100),
    )


def refused_with_video(took: float = 0.05) -> Record:
    """Holds 5 s of video and is refused a seek. An older save is answered before its place."""
    return added(
        without(without(without(buffered(), "", 15.4), "save", 15), "shown", 15),
        *[event(15.05, "seek", 5000), event(15.055, "refused", "no_slot", 1_000_000)],
        *[*save(15.02, 351, took=0.1), *save(15.1, 353, took)],
        event(15.5, "served_by", "edge", "stream-2"),
        *without(show(15.01, 31, 350), "save", 15, 16),
        *receive(15.5, 31, 475, stream=2),
    )


def held_by_a_seek(took: float = 0.3) -> Record:
    """Holds 5 s of video, and waits for a seek's refusal as the feed fails."""
    return added(
        without(without(without(buffered(), "", 15.4), "save", 15), "shown", 15.02),
        *[event(15.03, "seek", 5000), event(15.23, "refused", "no_slot", 1_000_000)],
        *save(15.1, 351, took),
        event(15.5, "served_by", "edge", "stream-2"),
        *without(show(15.24, 31, 351), "save", 15, 16),
        *receive(15.5, 31, 475, stream=2),
    )


def held_with_little_video(took: float = 0.3) -> Record:
    """The same with 0.4 s of video, so its place is the first missing frame."""
    return in_order(
        *[event(0, "play", 7, 100, 100), *feed(0, 100)],
        *[*receive(0.01, 15, 100), *show(0.41, 15.02, 100)],
        *[event(15.03, "seek", 5000), event(15.23, "refused", "no_slot", 1_000_000)],
        *[event(15.1, "feed_lost", "interrupted"), *save(15.1, 475, took)],
        event(15.5, "served_by", "edge", "stream-2"),
        *without(show(15.24, 31, 466), "save", 15, 16),
        *receive(15.5, 31, 475, stream=2),
    )


def stalling(until: float) -> Record:
    """Holds 0.4 s of video when the feed fails, halts it, and stalls until a new one flows."""
    return in_order(
        event(0, "play", 7, 100, 100),
        *feed(0, 100),
        *receive(0.01, 15, 100),
        *show(0.41, 15.4, 100),
        event(15.1, "feed_lost", "interrupted"),
        *save(15.1, 475),
        event(15.6, "feed_halted"),
        *feed(until, 475, "stream-2"),
        *watch(until, 31, 475, stream=2),
    )


def seeking_while_paused(resume_at: int = 5000) -> Record:
    return in_order(
        *opening(),
        *[event(15, "pause"), event(15, "feed_halted"), *save(15, 475)],
        *[event(16, "seek", 5000), *save(16, 5000), event(17, "resume"), *feed(17.1, resume_at)],
        *watch(17.1, 31, resume_at),
    )


def retrying(retry: float = 18.2, frames: float = 18.3) -> Record:
    """A resume is refused at 17 s, with a second to wait."""
    return in_order(
        *opening(),
        *[event(15, "pause"), event(15, "feed_halted"), *save(15, 475)],
        *[event(17, "resume"), event(17.01, "refused", "no_slot", 1_000_000)],
        *[event(retry, "resume"), *feed(frames, 475), *watch(frames, 31, 475)],
    )


def saving_while_paused(took: float) -> Record:
    """Pauses at 15 s, and seeks at 20 s."""
    pause = [event(15, "pause"), event(15, "feed_halted"), *save(15, 475)]
    return in_order(*opening(), *pause, event(20, "seek", 5000), *save(20, 5000, took))


def refused_seek(goes_on_from: int = 475) -> Record:
    return in_order(
        *opening(),
        *[event(15, "seek", 5000), event(15.005, "refused", "no_slot", 1_000_000)],
        *receive(15.01, 31, 475),
        *show(15.01, 31, goes_on_from),
    )


def refused_twice(late: float = 0.0) -> Record:
    """The screen stands for 0.3 s at each of two refused seeks, and for `late` more at the last."""
    events = added(opening(), *watch(15.01, 31, 475))
    for time, place, stood in ((16.02, 501, 0.3), (21.02, 618, 0.3 + late)):
        events = delayed(delayed(events, "shown", time, 99, stood), "save", time, 99, stood)
        refusal = event(time + 0.3, "refused", "no_slot", 1)
        events = added(events, event(time, "seek", 5000), refusal, *save(time + 0.3, place))
    return events


def faster(period: float = 0.02) -> Record:
    return in_order(
        *opening(),
        *[event(15, "speed", 200), *feed(15.1, 475, speed=200), *watch(15.1, 31, 475, period)],
    )


def batched(period: float) -> Record:
    """Five frames a message, which the pace cannot see and the count can."""
    frames = receive(0.01, 31, 100, period)
    sent = [entry._replace(time=frames[n - n % 5].time) for n, entry in enumerate(frames)]
    shown = show(0.01, 31, 100, period)
    return in_order(event(0, "play", 7, 100, 100), *feed(0, 100), *sent, *shown)


def left_out(attempts: list[float], told: float = 15.4) -> Record:
    """Has no stream from 15 to 22 s."""
    return added(
        honest(outage=7),
        event(told, "feed_lost", "no_slot"),
        *(entry for time in attempts for entry in save(time, 475)),
        event(21.9, "feed_started", 475, 100, 90000, "true"),
    )


def without(events: Record, kind: str, start: float, end: float = 99) -> Record:
    return [entry for entry in events if not (kind in entry.kind and start <= entry.time < end)]


def changed(events: Record, kind: str, time: float, *values: object) -> Record:
    """With other values in the first such event from that time on."""
    index = next(i for i, entry in enumerate(events) if entry.kind == kind and entry.time >= time)
    return [*events[:index], event(events[index].time, kind, *values), *events[index + 1 :]]


def delayed(events: Record, kind: str, start: float, end: float, by: float) -> Record:
    late = [
        e._replace(time=e.time + by) for e in events if kind in e.kind and start <= e.time < end
    ]
    return in_order(*without(events, kind, start, end), *late)


def added(events: Record, *extra: Event) -> Record:
    return in_order(*events, *extra)


def holding(period: float = 0.04) -> Record:
    """Loses a stream server at 15 s, and gets the 13 frames that the edge holds at this period."""
    return in_order(
        *opening(),
        event(15.005, "feed_lost", "interrupted"),
        *save(15.005, 488, took=0.1),
        *receive(15.006, 15.006 + 13 * period, 475, period),
        event(15.52, "served_by", "edge", "stream-2"),
        *receive(15.53, 31, 488),
        *show(15.01, 31, 475),
    )


def dumping() -> Record:
    return holding(period=0.0001)
