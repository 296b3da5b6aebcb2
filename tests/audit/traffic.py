"""Traces that hold a cluster at 85% of its slots, with one large class and steady arrivals."""

import random
from pathlib import Path

from cluster import Shape

CLASS_LECTURE = 7
CLASS_START = 600  # Seconds into the lecture at which the class stands when the run begins.
SETTLED = 17  # By this second the class has merged and the slots have filled.
SPEEDS = [1.25, 1.5, 1.75, 2, *[0.75] * 10]  # Their mean is 1, which keeps the slots at 85%.

Row = tuple[float, str, str, int, str]


def write_trace(path: Path, rows: list[Row]) -> None:
    lines = (f"{t:.3f},{who},{action},{lecture},{at}\n" for t, who, action, lecture, at in rows)
    path.write_text("time,student,action,lecture,value\n" + "".join(lines))


class Traffic:
    """A name's letter says who it is: c the class, l loners, v visitors, s a surge, r a rush."""

    def __init__(self, scale: float, seconds: float, seed: int, class_size: int) -> None:
        self.random = random.Random(seed)
        self.scale, self.seconds, self.seed = scale, seconds, seed
        self.class_size = round(class_size * scale)
        # Edges this roomy keep the director from cutting the class in two as it arrives.
        self.shape = Shape(20, round(50 * scale), round(20000 * scale))
        self.buffer = 600
        self.parts = 1
        self.slots = self.shape.stream_servers * self.shape.slots
        self.loners = round(self.slots * 0.82)
        self.rows: list[Row] = []
        for number in range(self.class_size):
            self.join_class(self.random.uniform(0, 8), f"c{number:04}")
        for number in range(self.loners):
            self.add_loner(number)
        for number in range(round(self.slots * 0.01 * (seconds - 12) / 2)):
            self.add_visitor(number)

    def add(
        self, time: float, who: str, action: str, lecture: int, at: float | None = None
    ) -> None:
        self.rows.append((time, who, action, lecture, "" if at is None else f"{at:.2f}"))

    def anywhere(self) -> float:
        return self.random.uniform(0, 3400)

    def join_class(self, time: float, who: str) -> None:
        self.add(time, who, "play", CLASS_LECTURE, CLASS_START + time)

    def add_loner(self, number: int) -> None:
        """Alone on a lecture, so always on a stream of their own. One in ten is restless."""
        who, lecture, time = f"l{number:04}", 100 + number, self.random.uniform(9, 13)
        self.add(time, who, "play", lecture, self.anywhere())
        while number % 10 == 0 and (time := time + self.random.uniform(2, 20)) < self.seconds:
            if self.random.random() < 0.5:
                self.add(time, who, "seek", lecture, self.anywhere())
            else:
                self.add(time, who, "pause", lecture)
                self.add(time := time + 1, who, "resume", lecture)

    def add_visitor(self, number: int) -> None:
        """Watches for 3 s, and a while later continues from the saved position."""
        who, lecture, time = f"v{number:04}", 4000 + number, self.random.uniform(12, self.seconds)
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

    def add_latecomers(self, start: float, end: float) -> None:
        """A third as many again try to join the class within 2 s."""
        for number in range(self.class_size // 3):
            self.join_class(start + self.random.uniform(0, 2), who := f"s{number:04}")
            self.add(end + self.random.random(), who, "stop", CLASS_LECTURE)

    def add_class_action(self, start: float, action: str, position: float | None = None) -> None:
        """The whole class does it within one second."""
        for number in range(self.class_size):
            self.add(start + self.random.random(), f"c{number:04}", action, CLASS_LECTURE, position)

    def add_departures(self, start: float, end: float) -> None:
        """The tenth of the class who came first leave, one by one."""
        first = [row[1] for row in sorted(self.rows) if row[1].startswith("c")]
        count = self.class_size // 10
        for number, who in enumerate(first[:count]):
            self.add(start + (end - start) * number / count, who, "stop", CLASS_LECTURE)

    def add_rush_action(self, start: float, action: str, position: float | None = None) -> None:
        """20,000 students do it on one lecture within three seconds."""
        for number in range(round(20000 * self.scale)):
            time = start + self.random.uniform(0, 3)
            self.add(time, f"r{number:05}", action, CLASS_LECTURE, position)

    def add_rewinds(self, start: float, seconds: float) -> None:
        """Every loner goes back within a second, to play from memory and need a stream later."""
        for number in range(self.loners):
            self.add(start + self.random.random(), f"l{number:04}", "skip", 100 + number, -seconds)

    def add_buffers(self) -> None:
        """A tenth of the class pauses early on, and so holds 0.2 to 6 s of video."""
        for number in range(0, self.class_size, 10):
            time = self.random.uniform(8.5, 10)
            self.add(time, f"c{number:04}", "pause", CLASS_LECTURE)
            self.add(time + self.random.uniform(0.2, 6), f"c{number:04}", "resume", CLASS_LECTURE)

    def add_speeds(self) -> None:
        """A second class merges at 1.5 times the speed, and a third of the loners choose theirs."""
        for number in range(self.class_size // 20):
            time, who = self.random.uniform(0, 6), f"f{number:04}"
            self.add(time, who, "play", CLASS_LECTURE, CLASS_START + 1.5 * time)
            self.add(time + 0.2, who, "speed", CLASS_LECTURE, 1.5)
        for number in range(1, self.loners, 3):
            time, speed = self.random.uniform(13.5, 16), self.random.choice(SPEEDS)
            self.add(time, f"l{number:04}", "speed", 100 + number, speed)

    def add_actions_around(self, fault: float) -> None:
        """A tenth of the class and a quarter of the loners act as the node fails."""
        people = [(f"c{number:04}", CLASS_LECTURE) for number in range(self.class_size)]
        people = self.random.sample(people, len(people) // 10)
        loners = self.random.sample(range(self.loners), self.loners // 4)
        for who, lecture in people + [(f"l{number:04}", 100 + number) for number in loners]:
            time = fault + self.random.uniform(-0.5, 1.5)
            action = self.random.choices(["pause", "skip", "seek", "speed"], [9, 9, 1, 1])[0]
            if action == "pause":
                self.add(time, who, action, lecture)
                self.add(time + self.random.uniform(0.1, 3), who, "resume", lecture)
            elif action == "skip":
                self.add(time, who, action, lecture, -self.random.uniform(0.2, 4))
            else:
                value = self.anywhere() if action == "seek" else self.random.choice(SPEEDS)
                self.add(time, who, action, lecture, value)

    def slowest_speed(self) -> float:
        return min([1, *(float(row[4]) for row in self.rows if row[2] == "speed")])

    def rows_in_time(self) -> list[Row]:
        return [row for row in sorted(self.rows) if row[0] < self.seconds]
