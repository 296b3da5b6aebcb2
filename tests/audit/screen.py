"""Order and start on the screen, and the viewer's retries after a refusal."""

from findings import BACK_OFF_LIMIT, START_LIMIT, Findings, Refusal, Run
from history import Span
from record import ACTIONS, FRAME_RATE, LECTURE_FRAMES, Event, frames_a_second, is_new_feed

# The player records these in place of `edge_full`.
CAUSES = {"no_stream_server", "slow_stream_server", "no_library", "draining"}
REFUSALS = CAUSES | {"no_slot", "edge_full", "no_quorum", "too_many_requests"}


class Screen:
    """Follows where the viewer stands, and collects the runs."""

    def __init__(self, found: Findings, continues: dict[float, set[int]]) -> None:
        self.found = found
        self.continues = continues
        self.runs: list[Run] = []
        self.run: Run | None = None
        self.playing = False
        self.nominal: float = FRAME_RATE
        self.due: int | None = None
        self.wanted: set[int] = set()  # Where an action that has shown no frame yet may begin.
        self.asked: float | None = None
        self.held: float | None = None  # The first of the actions that are still unanswered.
        self.fallback: tuple[set[int], float] | None = None  # What a refusal returns to.
        self.retry: tuple[float, float] | None = None  # When refused, and told to wait how long.
        self.waits: list[Span] = []  # From a seek to its refusal, after which the run goes on.
        self.played = 0.0
        self.stood: dict[int, float] = {}  # Each place of this viewing, and `played` there.

    def places(self) -> set[int]:
        return self.wanted or ({self.due} if self.due is not None else set())

    def show(self, time: float, frame: int) -> None:
        if not self.playing or self.retry:
            self.found.broke("order", time, f"screen: frame {frame} while not playing")
        elif frame in self.wanted:
            self.end_run(time)
            if self.asked is not None:
                self.found.starts.append((self.asked, time - self.asked))
            self.settle(time, "the first frame")
            self.wanted, self.fallback = set(), (set(), self.nominal)
            self.stood[frame] = self.played
        elif frame != self.due or (self.wanted and not self.run):
            self.found.broke("order", time, f"screen: frame {frame} in place of {self.expected()}")
            self.wanted = set()
        if not self.run:
            self.runs.append(Run(self.nominal))
            self.run = self.runs[-1]
        self.run.times.append(time)
        self.run.frames.append(frame)
        self.due = frame + 1
        self.played += 1 / self.run.nominal
        self.stood[self.due] = self.played

    def expected(self) -> str:
        return " or ".join(map(str, sorted(self.places())))

    def notice(self, event: Event) -> None:
        time, kind, values = event
        if kind in ACTIONS:
            self.act(time, kind, values)
        elif kind == "refused":
            self.refuse(time, values[0], int(values[1]) / 1e6)
        elif kind == "called" and self.retry:
            refused, wait = self.retry
            self.retry = (refused, min(wait, time - refused))
        elif kind == "rewound" and self.due is not None:
            self.due = min(self.due, int(values[0]))
            self.stood[self.due] = self.played
        elif kind == "absorbed" or is_new_feed(event):
            self.found.absorbed += kind == "absorbed"
            if self.asked is not None:
                self.fallback = (self.wanted, self.nominal)

    def act(self, time: float, kind: str, values: list[str]) -> None:
        self.settle(time, "nothing")
        self.check_retry(time, kind in ("play", "resume"))
        if kind == "ended" and not any(place >= LECTURE_FRAMES for place in self.places()):
            self.found.broke("order", time, f"screen: ended at frame {self.expected()}")
        if kind in ("seek", "speed"):
            self.held = time if self.held is None else self.held
        else:
            self.end_run(time)
            self.playing, self.fallback = kind in ("play", "resume"), None
        if kind == "play":
            self.due, self.stood = None, {}
            self.wanted = {int(values[1])} if values[1] else self.continues[time]
            self.nominal = frames_a_second(values[2])
        elif kind == "seek":
            self.wanted = {int(values[0])}
            self.stood[int(values[0])] = self.played
        elif kind in ("speed", "resume"):
            self.wanted = self.places()
            self.nominal = frames_a_second(values[0]) if kind == "speed" else self.nominal
        self.asked = time if self.playing else None

    def refuse(self, time: float, reason: str, wait: float) -> None:
        took = 0 if self.asked is None else time - self.asked
        self.found.refusals.append(Refusal(time, reason, took))
        if wait <= 0:
            self.found.broke("start", time, "a refusal with no time to retry")
        if reason not in REFUSALS:
            self.found.broke("start", time, f"neither a frame nor a refusal: {reason}")
        self.settle(time, "a refusal")
        if self.fallback:
            self.waits += [(time - took, time)] if self.run else []
            self.wanted, self.nominal = self.fallback
            self.asked, self.held = (time, self.held) if self.wanted else (None, None)
        else:
            self.retry = (time, wait)

    def check_retry(self, time: float, retrying: bool) -> None:
        if not self.retry:
            return
        (refused, wait), self.retry = self.retry, None
        waited = time - refused
        self.found.retry_waits += [waited] if retrying else []
        if waited > wait + BACK_OFF_LIMIT or (retrying and waited < wait):
            self.found.broke("retry", refused, f"told {wait:.2f} s, and waited {waited:.2f} s")

    def settle(self, time: float, answer: str) -> None:
        if self.asked is not None and time - self.asked > START_LIMIT:
            self.found.broke("start", self.asked, f"{answer} after {time - self.asked:.3f} s")
        self.asked = None

    def end_run(self, time: float) -> None:
        if self.run:
            self.run.end = time if self.held is None else max(self.held, self.run.times[-1])
        self.run, self.held = None, None

    def finish(self, end: float) -> None:
        self.settle(end, "nothing")
        self.check_retry(end, retrying=False)
        self.end_run(end)
