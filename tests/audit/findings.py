"""The limits that a viewer is held to, and what the judge finds out about one."""

import math
from dataclasses import dataclass, field
from itertools import pairwise
from typing import NamedTuple

from history import Fault

START_LIMIT = 0.5
RECOVERY_LIMIT = 3.0
BACK_OFF_LIMIT = 10.0  # Whoever was turned away must ask again this soon after they may.

# Its id, its server, and how often that had come back: a stream may leave a failed one and return.
Stream = tuple[str, str, int]


class Violation(NamedTuple):
    promise: str
    time: float
    text: str


class Refusal(NamedTuple):
    time: float
    reason: str
    took: float


class Handover(NamedTuple):
    time: float
    left: list[str]  # The edges that they have been handed away from since they last asked.
    edge: str


@dataclass
class Run:
    """The frames between two of the viewer's own breaks, and when each came."""

    nominal: float
    times: list[float] = field(default_factory=list)
    frames: list[int] = field(default_factory=list)
    end: float = 0.0


@dataclass
class Hit:
    """A failure of a node that was feeding this viewer."""

    fault: Fault
    since: float  # Later than the fault for one who was handed to the node just after it.
    stream: str
    socket: float  # Until then the socket was owed frames, and got none from a healthy node.
    recovered: bool = False  # False if a halt, a new feed or the run's end came first.
    successor: str = ""  # The edge that they recovered on.
    screen: float = 0.0  # When the screen moved again, or `since` if it never stopped.
    left_out: bool = False  # Told that capacity is gone, when it was.
    rewound: int | None = None


@dataclass
class Findings:
    student: str
    violations: list[Violation] = field(default_factory=list)
    hits: list[Hit] = field(default_factory=list)
    starts: list[tuple[float, float]] = field(default_factory=list)  # When, and how long it took.
    moves: list[float] = field(default_factory=list)  # When an action of theirs got a new feed.
    refusals: list[Refusal] = field(default_factory=list)
    retry_waits: list[float] = field(default_factory=list)
    recovery_waits: list[float] = field(default_factory=list)
    acknowledgements: list[float] = field(default_factory=list)
    streams: dict[Stream, list[float]] = field(default_factory=dict)  # First, last, and its slots.
    readable: dict[int, set[int]] = field(default_factory=dict)  # What a "continue" may find.
    edges: list[tuple[float, str]] = field(default_factory=list)  # From when each served them.
    losses: list[tuple[float, str]] = field(default_factory=list)  # Of the feed, with the cause.
    handovers: list[Handover] = field(default_factory=list)
    admissions: list[float] = field(default_factory=list)  # Each feed's first frame, or recovery's.
    frames: int = 0
    continues: int = 0
    absorbed: int = 0
    worst_rate: float = 0.0

    def was_on(self, edge: str, start: float, end: float) -> bool:
        spans = pairwise([*self.edges, (math.inf, "")])
        return any(on == edge and came <= end and left > start for (came, on), (left, _) in spans)

    def broke(self, promise: str, time: float, text: str) -> None:
        self.violations.append(Violation(promise, time, text))
