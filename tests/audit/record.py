"""The raw events of `convoy load --record`."""

import gzip
import struct
import zlib
from collections import defaultdict
from functools import cache
from pathlib import Path
from typing import NamedTuple

HEADER = "micros,student,event,a,b,c,d\n"
FRAME_RATE = 25
FRAME_BYTES = 128
LECTURE_FRAMES = 3600 * FRAME_RATE
ACTIONS = {"play", "seek", "speed", "pause", "resume", "stop", "ended"}


class Event(NamedTuple):
    time: float
    kind: str
    values: list[str]


def is_new_feed(event: Event) -> bool:
    """As opposed to a recovery, which goes on with the old one."""
    return event.kind == "feed_started" and event.values[3] == "false"


def frames_a_second(speed: str) -> float:
    return FRAME_RATE * int(speed) / 100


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
    is_ours = cache(lambda student: zlib.crc32(student.encode()) % shares == share)
    with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as lines:
        if lines.readline() != HEADER:
            raise ValueError(f"{path} was not written by `convoy load --record`")
        for line in lines:
            student = line.split(",", 2)[1]
            if is_ours(student):
                rows[student].append(line)
    return rows


def parse(rows: list[str]) -> list[Event]:
    split = (row[:-1].split(",") for row in rows)
    return [Event(int(micros) / 1e6, kind, [a, b, c, d]) for micros, _, kind, a, b, c, d in split]
