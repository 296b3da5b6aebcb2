"""Whether the player saves the place where it stands, as often as promised."""

from typing import NamedTuple

from findings import RECOVERY_LIMIT, START_LIMIT, Findings
from record import ACTIONS, FRAME_RATE, Event
from screen import Screen

UNSAVED_PLAY_LIMIT = (
    5 * 1.05 + 1 / FRAME_RATE
)  # In the lecture's seconds, which steering speeds up.
REACH = 1.0  # A victim may save the first missing frame, if the screen gets there this soon.


class Debt(NamedTuple):
    time: float
    action: str
    played: float
    deadline: float


class Saving:
    """Sees each event just before the screen does."""

    def __init__(self, screen: Screen, edge_failures: list[float], found: Findings) -> None:
        self.screen, self.edge_failures, self.found = screen, edge_failures, found
        self.saved = 0.0  # How much had been played at the newest place that was sent.
        self.last: int | None = None  # The position sent last.
        self.debt: Debt | None = None
        self.missing, self.lost = 0, False
        self.holding = False  # After `interrupted`, the edge sends what it holds.
        self.left_at: set[int] = set()  # The last viewing may still be sending this place.

    def receive(self, frame: int) -> None:
        self.missing, self.lost = frame + 1, self.holding

    def notice(self, event: Event) -> None:
        time, kind, values = event
        self.check_due(time)
        if kind == "save_sent":
            self.sent(time, int(values[1]))
        elif kind == "feed_lost":
            self.lost, self.holding = True, values[0] == "interrupted"
        elif kind in ("served_by", "feed_halted"):
            self.holding = False
        elif kind == "refused" and (not self.screen.fallback or self.screen.due == self.last):
            self.debt = None  # The viewer stands nowhere new.
        elif kind == "play":
            self.left_at = self.screen.places() if self.screen.due is not None else self.left_at
            self.saved = self.screen.played
        elif kind in ACTIONS and self.screen.due is not None:
            moved = kind == "seek" or self.screen.played > self.saved
            if kind in ("pause", "seek", "stop") and moved and not self.screen.retry:
                self.debt = Debt(time, kind, self.screen.played, self.deadline(time))

    def deadline(self, time: float) -> float:
        """A viewer whose edge has failed cannot send until they reach another."""
        ends = (failed + RECOVERY_LIMIT for failed in self.edge_failures if failed <= time)
        return max([time + START_LIMIT, *ends])

    def sent(self, time: float, position: int) -> None:
        screen, self.last = self.screen, position
        ahead = screen.due is not None and 0 < position - screen.due <= REACH * screen.nominal + 1
        held = self.holding and position > self.missing
        if ahead and self.lost and (position == self.missing or held):
            screen.stood[position] = screen.played
        if position in screen.stood and screen.due is not None:
            self.saved = max(self.saved, screen.stood[position])
        elif position not in self.left_at:
            self.found.broke("resume", time, f"saved {position}, where the screen never stood")
        if self.debt and self.pays(self.debt, position):
            self.debt = None

    def pays(self, debt: Debt, position: int) -> bool:
        """Exact for a screen that stands still. One that plays may have gone on since."""
        screen = self.screen
        if not screen.playing:
            return position in screen.places()
        return position in self.left_at or screen.stood.get(position, -1) >= debt.played

    def check_due(self, time: float) -> None:
        if self.screen.played - self.saved > UNSAVED_PLAY_LIMIT:
            self.found.broke("resume", time, "over 5 s of play with no save")
            self.saved = self.screen.played
        if self.debt and time > self.debt.deadline:
            self.found.broke("resume", self.debt.time, f"no save at a {self.debt.action}")
            self.debt = None
