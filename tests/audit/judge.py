"""Judges one viewer's events. Each promise is a separate pass over them."""

import math
from bisect import bisect_left, bisect_right
from dataclasses import dataclass, field
from itertools import pairwise
from typing import NamedTuple

from record import FRAME_BYTES, FRAME_RATE, Event, Fault, History, checksum

WINDOW = 10.0
TOLERANCE = 0.05
SILENCE = 1.0  # No 10 s window survives such a gap, even if the rest of it runs 5% fast.
START_LIMIT = 0.5
RECOVERY_LIMIT = 3.0
ACKNOWLEDGEMENT_LIMIT = 1.0
FRAMES_BETWEEN_SAVES = 5 * FRAME_RATE * (1 + TOLERANCE) + 1
STALL = 0.1  # A screen that holds a frame this long has run out of video.
IN_FLIGHT = 1.0  # A handover to a node may complete this long after it failed, on what it had sent.
CATCH_UP = 3.0  # Restarted replicas may take this long to form a quorum again.
ACTIONS = {"play", "seek", "pause", "resume", "stop", "ended"}


class Violation(NamedTuple):
    promise: str
    time: float
    text: str


class Hit(NamedTuple):
    """A failure of a node that was serving this viewer, and when they went on."""

    fault: Fault
    socket: float
    screen: float
    recovered: bool  # False if the viewer's own action, a halt or the run's end came first.


@dataclass
class Findings:
    student: str
    violations: list[Violation] = field(default_factory=list)
    hits: list[Hit] = field(default_factory=list)
    starts: list[tuple[float, float]] = field(default_factory=list)  # When, and how long it took.
    refusals: list[float] = field(default_factory=list)
    acknowledgements: list[float] = field(default_factory=list)
    streams: dict[tuple[str, str], list[float]] = field(default_factory=dict)
    readable: dict[int, set[int]] = field(default_factory=dict)  # What a "continue" may find.
    frames: int = 0
    continues: int = 0
    rewinds: int = 0
    worst_rate: float = 0.0

    def broke(self, promise: str, time: float, text: str) -> None:
        self.violations.append(Violation(promise, time, text))


def judge(student: str, events: list[Event], history: History) -> Findings:
    found = Findings(student)
    continues = check_positions(events, history, found)
    events = [event for event in events if event.time <= history.end]
    found.hits = [hit for fault in history.faults if (hit := find_hit(events, fault, history.end))]
    for hit in found.hits:
        check_recovery(events, hit, history, found)
    check_socket(events, history, found)
    Screen(found, continues).check(events, history.end)
    check_saving(events, history, found)
    return found


def find_hit(events: list[Event], fault: Fault, end: float) -> Hit | None:
    serving: set[str] = set()
    feeding, since = False, fault.time
    for event in events:
        if event.time > fault.time and feeding and not serving.isdisjoint(fault.nodes):
            break
        if event.time > fault.time + IN_FLIGHT:
            return None
        since = max(since, event.time)
        if event.kind == "served_by":
            serving = set(event.values[:2])
        elif event.kind in ("feed_started", "feed_halted", "stop", "ended"):
            feeding, serving = event.kind == "feed_started", set()
    if not feeding or serving.isdisjoint(fault.nodes):
        return None
    for event in events:
        if event.time <= since:
            continue
        if event.kind == "served_by":
            serving = set(event.values[:2])
        elif event.kind in ACTIONS and not is_refused_seek(event, events):
            return Hit(fault, event.time, event.time, False)
        elif event.kind == "feed_halted":
            # The player chose to live on its buffer, so its screen has no excuse from here on.
            return Hit(fault, event.time, event.time, False)
        elif event.kind == "received" and serving.isdisjoint(fault.nodes):
            return Hit(fault, event.time, end_of_stall(events, fault.time, event.time), True)
    return Hit(fault, end, end, False)


def is_refused_seek(action: Event, events: list[Event]) -> bool:
    answers = ("refused", "feed_started", "absorbed")
    later = (e.kind for e in events if e.time >= action.time and e.kind in answers)
    return action.kind == "seek" and next(later, None) == "refused"


def end_of_stall(events: list[Event], failed: float, flowing: float) -> float:
    """When the screen moved again, or the time of the failure if it never stopped."""
    left = next((e.time for e in events if e.kind in ACTIONS and e.time > flowing), math.inf)
    shown = [e.time for e in events if e.kind == "shown" and failed - STALL < e.time < left]
    ends = [b for a, b in pairwise(shown) if b - a > STALL and a < flowing]
    return max(ends, default=failed)


def check_recovery(events: list[Event], hit: Hit, history: History, found: Findings) -> None:
    failed, label = hit.fault.time, hit.fault.label
    took = max(hit.socket, hit.screen if hit.recovered else 0) - failed
    if took > RECOVERY_LIMIT:
        found.broke("resume", failed, f"{label}: nothing for {took:.2f} s")
    if not hit.recovered:
        return
    before = [e for e in events if e.time <= hit.socket]
    edges = {e.values[0] for e in before if e.kind == "served_by" and e.time > failed}
    edges |= {
        e.values[0] for e in [e for e in before if e.kind == "served_by" and e.time <= failed][-1:]
    }
    lost = any(e.kind == "feed_lost" and e.time > failed for e in before)
    if hit.fault.stream_servers_only and lost and len(edges) > 1:
        found.broke("reconnect", failed, f"{label}: moved to another edge")
    if not lost:
        return  # A merge or a handover took them off the node before its frames ran out.
    saved = [int(e.values[1]) for e in before if e.kind == "saved"]
    shown = [e for e in events if e.kind == "shown"]
    place = [e for e in shown if e.time <= hit.screen][-1:]
    if not place or (history.lacks_quorum(failed, hit.socket) and hit.screen == failed):
        return
    frame, acknowledged = int(place[0].values[0]), saved[-1] if saved else None
    if acknowledged is None or frame > acknowledged:
        found.broke("resume", failed, f"{label}: went on from {frame}, acknowledged {acknowledged}")


def check_rate(where: str, times: list[float], end: float, found: Findings) -> None:
    """`times` are the arrivals of a run's frames. Only a failure that hit the viewer splits it."""
    for hit in found.hits:
        going = hit.socket if where == "socket" else max(hit.screen, hit.fault.time + 1e-6)
        if times and times[0] <= hit.fault.time < end:
            check_windows(
                where, times[: bisect_right(times, hit.fault.time)], hit.fault.time, found
            )
            times = times[bisect_left(times, going) :]
    check_windows(where, times, end, found)


def check_windows(where: str, times: list[float], end: float, found: Findings) -> None:
    for last, following in pairwise([*times, end]):
        if following - last > SILENCE:
            return found.broke("rate", last, f"{where}: silent for {following - last:.2f} s")
    worst, when = 0.0, 0.0
    for i, start in enumerate(times):
        if start + WINDOW > end:
            break
        j = bisect_left(times, start + WINDOW, i)
        # Past the last frame, the best that could still happen is one at the run's very end.
        error = (j - i) / ((times[j] if j < len(times) else end) - start) / FRAME_RATE - 1
        if abs(error) > abs(worst) and (j < len(times) or error < 0):
            worst, when = error, start
    found.worst_rate = max(found.worst_rate, abs(worst))
    if abs(worst) > TOLERANCE:
        found.broke("rate", when, f"{where}: {worst:+.2%} over the next 10 s")


def check_socket(events: list[Event], history: History, found: Findings) -> None:
    lecture, server = -1, ""
    due: int | None = None
    run: list[float] = []
    for time, kind, values in events:
        if kind == "received":
            frame = int(values[0])
            if due is not None and frame != due:
                found.broke("order", time, f"socket: frame {frame} in place of {due}")
            if (int(values[2]), int(values[3])) != (FRAME_BYTES, checksum(lecture, frame)):
                found.broke("order", time, f"socket: frame {frame} has the wrong content")
            due = frame + 1
            run.append(time)
            found.frames += 1
            found.streams.setdefault((values[1], server), [time, time])[1] = time
        elif kind == "play":
            lecture = int(values[0])
        elif kind == "served_by":
            server = values[1]
        elif kind == "rewound":
            due = int(values[0])
            found.rewinds += 1
            if not history.lacks_quorum(time - RECOVERY_LIMIT, time):
                found.broke("order", time, "rewound although the store had a quorum")
        elif kind in ("feed_halted", "ended") or (kind == "feed_started" and values[3] == "false"):
            check_rate("socket", run, time, found)
            run = []
            if kind == "feed_started":
                due = int(values[0]) if values[0] else None
    check_rate("socket", run, history.end, found)


class Screen:
    """Order, rate and start, for what was shown."""

    def __init__(self, found: Findings, continues: dict[float, set[int]]) -> None:
        self.found = found
        self.continues = continues
        self.due: int | None = None
        self.wanted: set[int] = set()
        self.asked: float | None = None
        self.playing = False
        self.run: list[float] = []

    def check(self, events: list[Event], end: float) -> None:
        for time, kind, values in events:
            if kind == "shown":
                self.show(time, int(values[0]))
            elif kind == "refused":
                if self.asked is not None:
                    self.found.refusals.append(time - self.asked)
                if int(values[1]) <= 0:
                    self.found.broke("start", time, "a refusal with no time to retry")
                self.settle(time, "a refusal")
            elif kind == "rewound":
                self.wanted = {int(values[0])}
            elif kind in ACTIONS:
                self.act(time, kind, values)
        self.settle(end, "nothing")
        self.end_run(end)

    def act(self, time: float, kind: str, values: list[str]) -> None:
        if kind == "resume" and self.playing:
            return
        self.settle(time, "nothing")
        if kind == "seek":
            self.wanted = {int(values[0])}
        else:
            self.end_run(time)
            self.playing = kind in ("play", "resume")
        if kind == "play":
            self.due = None
            self.wanted = {int(values[1])} if values[1] else self.continues[time]
        elif kind == "resume" and self.due is not None:
            self.wanted = self.wanted | {self.due}
        self.asked = time if self.playing else None

    def show(self, time: float, frame: int) -> None:
        if not self.playing:
            self.found.broke("order", time, f"screen: frame {frame} while not playing")
        elif frame in self.wanted:
            self.end_run(time if self.asked is None else self.asked)
            if self.asked is not None:
                self.found.starts.append((self.asked, time - self.asked))
            self.settle(time, "the first frame")
            self.wanted = set()
        elif frame != self.due:
            expected = sorted(self.wanted) or self.due
            self.found.broke("order", time, f"screen: frame {frame} in place of {expected}")
            self.wanted = set()
        self.due = frame + 1
        self.run.append(time)

    def settle(self, time: float, answer: str) -> None:
        if self.asked is not None and time - self.asked > START_LIMIT:
            self.found.broke("start", self.asked, f"{answer} after {time - self.asked:.3f} s")
        self.asked = None

    def end_run(self, time: float) -> None:
        check_rate("screen", self.run, time, self.found)
        self.run = []


def check_positions(
    events: list[Event], history: History, found: Findings
) -> dict[float, set[int]]:
    """Follows what a read may return, and gives that for the time of each "continue"."""
    continues: dict[float, set[int]] = {}
    lecture = -1
    sent: list[tuple[int, int, float]] = []
    for time, kind, values in events:
        if kind == "play":
            lecture, sent = int(values[0]), []
            # A read is never older than an acknowledgement, and no position reads as 0.
            readable = found.readable.setdefault(lecture, {0})
            if not values[1]:
                continues[time] = set(readable)
                found.continues += 1
        elif kind == "save_sent":
            sent.append((int(values[0]), int(values[1]), time))
            found.readable[lecture].add(int(values[1]))
        elif kind == "saved":
            sequence, position = int(values[0]), int(values[1])
            times = [at for *save, at in sent if save == [sequence, position]]
            if not times:
                found.broke("resume", time, f"acknowledged {position}, which was never sent")
            elif any(lost < times[0] and time < back for lost, back in history.without_quorum):
                found.broke("resume", time, f"acknowledged {position} without a quorum")
            found.readable[lecture] = {position} | {p for s, p, _ in sent if s > sequence}
    return continues


def check_saving(events: list[Event], history: History, found: Findings) -> None:
    saves = [(e.time, int(e.values[0])) for e in events if e.kind == "save_sent"]
    answers = [(e.time, int(e.values[0])) for e in events if e.kind == "saved"]
    for sent, sequence in saves:
        answered = next((t for t, s in answers if t >= sent and s >= sequence), history.end)
        disturbed = history.lacks_quorum(sent - CATCH_UP, sent + ACKNOWLEDGEMENT_LIMIT) or any(
            abs(sent - fault.time) < RECOVERY_LIMIT and not fault.stream_servers_only
            for fault in history.faults
        )
        if not disturbed:
            found.acknowledgements.append(answered - sent)
            if answered - sent > ACKNOWLEDGEMENT_LIMIT:
                found.broke("resume", sent, f"no acknowledgement for {answered - sent:.2f} s")
    unsaved = 0
    for time, kind, _ in events:
        if kind == "shown":
            unsaved += 1
            if unsaved > FRAMES_BETWEEN_SAVES:
                found.broke("resume", time, "over 5 s of play with no save")
                unsaved = 0
        elif kind in ("save_sent", "play"):
            unsaved = 0
        elif kind in ("pause", "seek", "stop") and unsaved and time + START_LIMIT < history.end:
            if not any(time <= sent <= time + START_LIMIT for sent, _ in saves):
                found.broke("resume", time, f"no save at a {kind}")
