#!/usr/bin/env python3
"""Times listing, searching and editing in catalogues of 100 and 12,000 lectures, and checks each answer.

Usage: catalogue.py CONVOY
"""

import http.client
import json
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import unicodedata
import urllib.parse
import zlib
from pathlib import Path
from typing import Any

WORDS = (
    "Álgebra lineal Cálculo Введение анализ Théorie Größen Networks Οικονομία 線形代数 Fourier"
    " Řízení Statistics Química Механика Türkçe Lab Review Exam Signals"
).split()
PAGE = 48


def plain(text: str) -> str:
    return "".join(c for c in unicodedata.normalize("NFD", text.casefold()) if not unicodedata.combining(c))


def rank(title: str, words: list[str]) -> int:
    text, phrase = (f" {plain(each)} " for each in (title, " ".join(words)))
    whole = all(f" {word} " in text for word in phrase.split())
    return [text == phrase, text.startswith(phrase), phrase in text, whole, True].index(True)


def fill(convoy: str, library: Path, count: int) -> dict[int, str]:
    """Every lecture has a description of its own, and none but the first has frames."""
    sound = library.with_name("a.wav")
    subprocess.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i", "sine=d=1", sound], check=True)
    subprocess.run([convoy, "ingest", sound, "--media", library], check=True, capture_output=True)
    file = json.loads((library / "lectures/100000/lecture.json").read_text())
    titles = {}
    for lecture in range(100000, 100000 + count):
        titles[lecture] = file["lecture"]["title"] = " ".join(random.sample(WORDS, 4)) + f" {lecture % 97}"
        fields = json.dumps(file["lecture"], sort_keys=True, separators=(",", ":"), ensure_ascii=False)
        file["checksum"] = zlib.crc32(fields.encode())
        (library / f"lectures/{lecture}").mkdir(exist_ok=True)
        (library / f"lectures/{lecture}/lecture.json").write_text(json.dumps(file))
    return titles


def measure(convoy: str, folder: Path, count: int) -> None:
    titles = fill(convoy, folder / "library", count)
    for options in map(str.split, ("", "--search algebra", "edit 100000 --course X")):
        began = time.monotonic()
        subprocess.run([convoy, "lectures", "--media", folder / "library", *options], check=True, capture_output=True)
        print(f"{count}: convoy lectures {' '.join(options)}: {1000 * (time.monotonic() - began):.0f} ms")

    command = [convoy, "up", "--folder", str(folder), "--edges", "1", "--stream-servers", "1"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
        assert up.stdout
        try:
            link = urllib.parse.urlsplit(next(line for line in up.stdout if line.startswith("Catalogue")).split()[1])
            edge = http.client.HTTPConnection(link.netloc)
            times = []
            for _ in range(300):
                words = [plain(word).upper() for word in random.sample(WORDS, random.randint(1, 5))]
                began = time.monotonic()
                found = search(edge, link.fragment.removeprefix("token="), "  ".join(words))
                times.append(1000 * (time.monotonic() - began))
                wanted = [id for id, title in titles.items() if all(plain(word) in plain(title) for word in words)]
                wanted.sort(key=lambda id: (rank(titles[id], words), -id))
                assert [each["id"] for each in found] == wanted[:PAGE], words
            print(f"{count}: search at an edge: median {statistics.median(times):.1f} ms, slowest {max(times):.0f} ms")
        finally:
            up.send_signal(signal.SIGINT)
            up.communicate()


def search(edge: http.client.HTTPConnection, token: str, text: str) -> Any:
    edge.request("GET", "/v1/lectures?title=" + urllib.parse.quote(text), headers={"Authorization": f"Bearer {token}"})
    return json.load(edge.getresponse())["lectures"]


if __name__ == "__main__":
    for size in (100, 12_000):
        with tempfile.TemporaryDirectory(prefix="convoy-catalogue-") as scratch:
            measure(sys.argv[1], Path(scratch), size)
