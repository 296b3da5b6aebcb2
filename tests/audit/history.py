"""What was done to the cluster: everything that the judge knows besides the record."""

import json
import math
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import NamedTuple

Span = tuple[float, float]


@dataclass
class Fault:
    """Edges and stream servers that failed together, named as the record names them."""

    time: float
    label: str
    edges: list[str] = field(default_factory=list)
    stream_servers: list[str] = field(default_factory=list)
    until: float | None = None
    room: int | None = None  # The most victims that any one of the other edges could take.
    via: str | None = None  # The stream servers are lost to this edge alone.

    def holds(self, edge: str, server: str, time: float) -> bool:
        """Whether one of the two is still down."""
        back = math.inf if self.until is None else self.until
        lost = server in self.stream_servers and self.via in (None, edge)
        return time < back and (edge in self.edges or lost)


class Stranding(NamedTuple):
    """An edge loses a quorum that the others still reach."""

    time: float
    edge: str


class Stall(NamedTuple):
    """Nodes stand still, too briefly to have failed. The viewers of these edges get no frames."""

    time: float
    until: float
    edges: list[str]


@dataclass
class History:
    end: float
    faults: list[Fault] = field(default_factory=list)
    without_quorum: list[Span] = field(default_factory=list)
    without_capacity: list[Span] = field(default_factory=list)
    strandings: list[Stranding] = field(default_factory=list)
    stalls: list[Stall] = field(default_factory=list)
    settled: float | None = None  # When an edge whose link shrank must have shed enough.
    slots: int | None = None  # Of each stream server.

    def lacks_quorum(self, start: float, end: float) -> bool:
        return end_of_overlap(self.without_quorum, start, end) is not None

    def never_had_quorum(self, start: float, end: float) -> bool:
        return any(lost < start and end < back for lost, back in self.without_quorum)

    def lacks_a_server(self, start: float, end: float) -> bool:
        """Whether some edge could not reach a stream server at some time in that span."""
        outages = [(f.time, f.until or math.inf) for f in self.faults if f.stream_servers]
        return end_of_overlap(outages, start, end) is not None

    def returns(self, server: str, time: float) -> int:
        """How often the stream server has come back from a failure by then."""
        backs = (f.until for f in self.faults if server in f.stream_servers and f.via is None)
        return sum(back is not None and back <= time for back in backs)

    def write(self, path: Path) -> None:
        path.write_text(json.dumps(asdict(self), indent=1))

    @staticmethod
    def read(path: Path) -> "History":
        fields = json.loads(path.read_text())
        fields["strandings"] = [Stranding(*each) for each in fields.get("strandings", [])]
        fields["stalls"] = [Stall(*each) for each in fields.get("stalls", [])]
        return History(**fields | {"faults": [Fault(**each) for each in fields.get("faults", [])]})


def end_of_overlap(spans: list[Span], start: float, end: float) -> float | None:
    return max((last for first, last in spans if start <= last and first <= end), default=None)
