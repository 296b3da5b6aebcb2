"""The raw events of `convoy load --record`, and what the audit itself did to the cluster."""

import struct
import zlib
from collections import defaultdict
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from typing import NamedTuple

FRAME_RATE = 25
FRAME_BYTES = 128


class Event(NamedTuple):
    time: float
    kind: str
    values: list[str]


@dataclass(frozen=True)
class Fault:
    """Edges and stream servers that failed together, named as the record names them."""

    time: float
    label: str
    nodes: tuple[str, ...]
    stream_servers_only: bool


@dataclass
class History:
    """Everything that the judge knows besides the record."""

    end: float
    faults: list[Fault] = field(default_factory=list)
    without_quorum: list[tuple[float, float]] = field(default_factory=list)

    def lacks_quorum(self, start: float, end: float) -> bool:
        return any(start <= back and lost <= end for lost, back in self.without_quorum)


def payload(lecture: int, frame: int) -> bytes:
    base = lecture * 0x9E3779B1 + frame * 0x85EBCA77
    words = [(base + word * 0xC2B2AE3D) % 2**32 for word in range(2, FRAME_BYTES // 4)]
    return struct.pack(f"<{FRAME_BYTES // 4}I", lecture, frame, *words)


@cache
def checksum(lecture: int, frame: int) -> int:
    return zlib.crc32(payload(lecture, frame))


def rows_by_student(path: Path, share: int, shares: int) -> dict[str, list[str]]:
    """One share of the students, so that several processes can judge one record."""
    rows: dict[str, list[str]] = defaultdict(list)
    with path.open() as lines:
        next(lines)
        for line in lines:
            student = line.split(",", 2)[1]
            if int(student[-4:]) % shares == share:
                rows[student].append(line)
    return rows


def parse(rows: list[str]) -> list[Event]:
    split = (row.rstrip("\n").split(",") for row in rows)
    return [Event(int(cells[0]) / 1e6, cells[2], cells[3:]) for cells in split]
