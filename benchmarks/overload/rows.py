"""The rows of the table in docs/admission.md: what is short, and what happens then."""

import argparse
import random
from dataclasses import dataclass, replace
from pathlib import Path

CLASS_LECTURE = 7
CLASS_START = 600
ARRIVALS_PER_EDGE = 200  # A second. Retries come on top.
SHORTEST_CLIMB = 25
# After the climb. Each event leaves time to settle, and a whole rate window after that.
BEFORE_EVENT = 5
AFTER_EVENT = 22


@dataclass(frozen=True)
class Row:
    role: str  # Of the nodes that run short: edge or stream.
    resource: str  # processor, link or slots.
    nodes: int = 1
    rivals: int = 0  # Busy loops on each such node's core. One halves its speed.
    stated: bool = False  # The config gives the link's rate.
    demand: float = 3  # Times the limit.
    merged: bool = False  # Everyone is in one class. Otherwise most have a stream of their own.
    closed: bool = False  # Each edge admits one viewer, so all that it sends is for those who wait.
    hiccup: float = 0.6  # What a link then carries, of what it did before.
    events: tuple[str, ...] = ()


EDGE = Row("edge", "processor")
SERVER = Row("stream", "processor", rivals=1)
LINK = Row("edge", "link", nodes=4)
SERVER_LINK = Row("stream", "link", nodes=3)
SLOTS = Row("stream", "slots", nodes=3)

ROWS = {
    "edge-processor": EDGE,
    "edge-half-processor": replace(EDGE, rivals=1),
    "stream-half-processor": SERVER,
    "edge-link-stated": replace(LINK, stated=True),
    "stream-link-stated": replace(SERVER_LINK, stated=True),
    "waiting-crowd": replace(LINK, stated=True, closed=True),
    "class-seeks": replace(EDGE, rivals=1, merged=True, events=("seek",)),
    "edge-link": LINK,
    "stream-link": SERVER_LINK,
    "edge-link-hiccup": replace(LINK, demand=0.4, events=("hiccup",)),
    "edge-link-mild-hiccup": replace(LINK, demand=0.4, hiccup=0.85, events=("hiccup",)),
    "stream-link-hiccup": replace(SERVER_LINK, demand=0.5, events=("hiccup",)),
    "edge-core-halved": replace(EDGE, events=("halve",)),
    "edge-link-halved": replace(LINK, stated=True, events=("halve",)),
    "lone-edge-link-halved": replace(LINK, nodes=1, stated=True, events=("halve",)),
    "stream-link-halved": replace(SERVER_LINK, stated=True, events=("halve",)),
    "edge-processor-kill": replace(EDGE, nodes=2, rivals=1, events=("kill stream", "kill edge")),
    "edge-link-stated-kill": replace(LINK, stated=True, events=("kill stream", "kill edge")),
    "edge-link-kill": replace(LINK, events=("kill stream", "kill edge")),
    "stream-link-kill": replace(SERVER_LINK, stated=True, events=("kill edge", "kill stream")),
    "slots-kill-edge": replace(SLOTS, events=("kill edge",)),
    "slots-restarts": replace(SLOTS, nodes=14, events=("restart stream",) * 3),
    "slots-cut-edge": replace(SLOTS, events=("cut edge",)),
}


@dataclass(frozen=True)
class Plan:
    viewers: int
    climb: float
    events: list[tuple[float, str]]
    end: float


def plan_for(row: Row, limit: float, edges: int) -> Plan:
    viewers = round(row.demand * limit)
    climb = max(viewers / (ARRIVALS_PER_EDGE * edges), SHORTEST_CLIMB)
    times = [climb + BEFORE_EVENT + AFTER_EVENT * n for n in range(len(row.events) + 1)]
    return Plan(viewers, climb, list(zip(times, row.events)), max(times[-1], climb + 12))


def write_trace(path: Path, row: Row, plan: Plan, numbers: range, seed: int) -> None:
    """Viewer n arrives n-th. A fifth join one class, and the rest scatter over the catalogue."""
    chance = random.Random(seed + numbers.start)
    rows: list[tuple[float, int, str, int, float]] = []
    for number in numbers:
        time = (number + chance.random()) / plan.viewers * plan.climb
        if row.merged or chance.random() < 0.2:
            lecture, position = CLASS_LECTURE, CLASS_START + time + chance.uniform(0, 0.3)
        else:
            lecture, position = round(11999 ** chance.random()), chance.uniform(0, 3000)
        rows.append((time, number, "play", lecture, position))
        for when in (when for when, event in plan.events if event == "seek"):
            target = chance.uniform(0, 3000)
            rows.append((when + chance.uniform(0, 3), number, "seek", lecture, target))
    rows.sort()
    lines = (f"{t:.3f},s{n},{what},{lecture},{at:.2f}\n" for t, n, what, lecture, at in rows)
    path.write_text("time,student,action,lecture,value\n" + "".join(lines))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Writes a row's trace, for a cluster of your own.")
    parser.add_argument("row", choices=ROWS)
    parser.add_argument("limit", type=int, help="about how many viewers the cluster holds")
    parser.add_argument("edges", type=int)
    parser.add_argument("trace", type=Path)
    given = parser.parse_args()
    whole = plan_for(ROWS[given.row], given.limit, given.edges)
    write_trace(given.trace, ROWS[given.row], whole, range(whole.viewers), seed=1)
    print(f"replay it with --until {whole.end:.0f}; its events are {whole.events}")
