"""Traces that hold a cluster at 85% of its slots, with one large class and steady arrivals."""

import random
from pathlib import Path

from cluster import Shape

CLASS_LECTURE = 7
CLASS_START = 600  # Seconds into the lecture at which the class stands when the run begins.
SETTLED = 17  # By this second the class has merged and the slots have filled.


class Traffic:
    """Students' names end in four digits. The class is c, loners l, visitors v and the surge s."""

    def __init__(self, scale: float, seconds: float, seed: int, tls: bool) -> None:
        self.random = random.Random(seed)
        self.class_size = round(3000 * scale)
        # Edges this roomy keep the director from cutting the class in two as it arrives.
        self.shape = Shape(20, round(50 * scale), round(20000 * scale), tls)
        self.slots = self.shape.stream_servers * self.shape.slots
        self.rows: list[tuple[float, str, str, int, str]] = []
        for number in range(self.class_size):
            time = self.random.uniform(0, 8)
            self.add(time, f"c{number:04}", "play", CLASS_LECTURE, CLASS_START + time)
        for number in range(round(self.slots * 0.82)):
            self.add_loner(number, seconds)
        for number in range(round(self.slots * 0.01 * (seconds - 12) / 2)):
            self.add_visitor(number, seconds)

    def add(
        self, time: float, who: str, action: str, lecture: int, at: float | None = None
    ) -> None:
        self.rows.append((time, who, action, lecture, "" if at is None else f"{at:.2f}"))

    def anywhere(self) -> float:
        return self.random.uniform(0, 3400)

    def add_loner(self, number: int, seconds: float) -> None:
        """Alone on a lecture, so always on a stream of their own. One in ten is restless."""
        who, lecture, time = f"l{number:04}", 100 + number, self.random.uniform(9, 13)
        self.add(time, who, "play", lecture, self.anywhere())
        while number % 10 == 0 and (time := time + self.random.uniform(2, 20)) < seconds:
            if self.random.random() < 0.5:
                self.add(time, who, "seek", lecture, self.anywhere())
            else:
                self.add(time, who, "pause", lecture)
                self.add(time := time + 1, who, "resume", lecture)

    def add_visitor(self, number: int, seconds: float) -> None:
        """Watches for 3 s, and a while later continues from the saved position."""
        who, lecture, time = f"v{number:04}", 4000 + number, self.random.uniform(12, seconds)
        for position in (self.anywhere(), None):
            self.add(time, who, "play", lecture, position)
            self.add(time + 3, who, "stop", lecture)
            time += self.random.uniform(6, 12)

    def add_surge(self, start: float, end: float) -> None:
        """Brings the demand to twice the slots within 2 s."""
        for number in range(round(self.slots * 1.15)):
            who, lecture = f"s{number:04}", 7000 + number
            self.add(start + self.random.uniform(0, 2), who, "play", lecture, self.anywhere())
            self.add(end + self.random.random(), who, "stop", lecture)

    def add_class_action(self, start: float, action: str, position: float | None = None) -> None:
        """The whole class does it within one second."""
        for number in range(self.class_size):
            self.add(start + self.random.random(), f"c{number:04}", action, CLASS_LECTURE, position)

    def write(self, path: Path, seconds: float) -> None:
        rows = (row for row in sorted(self.rows) if row[0] < seconds)
        lines = (f"{t:.3f},{who},{action},{lecture},{at}\n" for t, who, action, lecture, at in rows)
        path.write_text("time,student,action,lecture,value\n" + "".join(lines))
