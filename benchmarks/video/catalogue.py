"""Stored lectures of 1.5 Mbit/s, and an audience that needs about half a stream a viewer.

No server decodes a picture, so the frames are noise in the sizes of a filmed lecture. The lectures are
hard links to a few recordings, which are still far larger than any processor's cache.
"""

import json
import random
import shutil
import struct
import subprocess
import zlib
from pathlib import Path
from typing import Any

FPS = 25
SECONDS = 3600
RECORDINGS = 4
LECTURES = 12_000
FIRST_LECTURE = 100_000
BYTES_A_SECOND = 1_500_000 // 8
KEY_INTERVAL = 2 * FPS
KEY_FRAME_WEIGHT = 12
LONE_SHARE = 0.45
CLASS_SIZE = 10
SECONDS_BETWEEN_SEEKS = 240


def write_recording(folder: Path, salt: int) -> dict[str, Any]:
    """Returns what a description must say of it."""
    chance = random.Random(salt)
    prefix, offsets, largest = f"{salt:08x}.", [], 0
    with (folder / f"{prefix}frames").open("wb") as frames:
        for key in range(0, SECONDS * FPS, KEY_INTERVAL):
            weights = [chance.uniform(0.5, 1.5) for _ in range(KEY_INTERVAL)]
            weights[0] = KEY_FRAME_WEIGHT
            unit = BYTES_A_SECOND * KEY_INTERVAL / FPS / sum(weights)
            for number, weight in enumerate(weights, key):
                if number % FPS == 0:
                    offsets.append(frames.tell())
                payload = chance.randbytes(round(weight * unit))
                checksum = zlib.crc32(struct.pack("<II", salt, number) + payload)
                frames.write(struct.pack("<II", len(payload), checksum) + payload)
                largest = max(largest, len(payload))
        offsets.append(frames.tell())
    (folder / f"{prefix}index").write_bytes(struct.pack(f"<{len(offsets)}Q", *offsets))
    return {"prefix": prefix, "salt": salt, "bytes": offsets[-1], "largest_frame_bytes": largest,
            "peak_bits_per_second": 8 * BYTES_A_SECOND}


def make_library(convoy: str, library: Path) -> None:
    """One ingested second gives the description that all the lectures vary."""
    draft = library.with_suffix(".draft")
    draft.mkdir(parents=True)
    subprocess.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i", "testsrc2=d=1", draft / "a.mp4"], check=True)
    subprocess.run([convoy, "ingest", draft / "a.mp4", "--media", draft], check=True, capture_output=True)
    first = draft / f"lectures/{FIRST_LECTURE}"
    description = json.loads((first / "lecture.json").read_text())
    shutil.rmtree(first)
    recording = description["lecture"]["recording"]
    recording.update(frames=SECONDS * FPS, key_interval=KEY_INTERVAL, poster_file="", thumbnails_file="")
    (rendition,) = recording["renditions"]
    written = [write_recording(draft, salt) for salt in range(1, RECORDINGS + 1)]
    for number in range(LECTURES):
        lecture = draft / f"lectures/{FIRST_LECTURE + number}"
        lecture.mkdir()
        rendition.update(written[number % RECORDINGS])
        for file in (rendition["prefix"] + "frames", rendition["prefix"] + "index"):
            (lecture / file).hardlink_to(draft / file)
        fields = json.dumps(description["lecture"], sort_keys=True, separators=(",", ":"))
        description["checksum"] = zlib.crc32(fields.encode())
        (lecture / "lecture.json").write_text(json.dumps(description))
    draft.rename(library)


def make_trace(viewers: int, arrivals: float, end: float, seed: int) -> str:
    """Lectures are chosen by Zipf's law. A class starts together, and stands for viewers who have merged."""
    chance = random.Random(seed)
    classes = round(viewers * (1 - LONE_SHARE) / CLASS_SIZE)
    sizes = [CLASS_SIZE] * classes + [1] * (viewers - classes * CLASS_SIZE)
    ranks = chance.choices(range(LECTURES), [1 / (rank + 1) for rank in range(LECTURES)], k=len(sizes))
    rows = []
    for group, (size, rank) in enumerate(zip(sizes, ranks)):
        time, action = chance.uniform(0, arrivals), "play"
        while time < end:
            what = f"{action},{FIRST_LECTURE + rank},{chance.uniform(0, SECONDS - 2 * end):.2f}"
            rows += [(time, f"s{group}-{member},{what}") for member in range(size)]
            time, action = time + chance.expovariate(1 / SECONDS_BETWEEN_SEEKS) if size == 1 else end, "seek"
    return "time,student,action,lecture,value\n" + "".join(f"{time:.4f},{row}\n" for time, row in sorted(rows))
