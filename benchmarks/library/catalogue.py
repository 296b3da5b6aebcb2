#!/usr/bin/env python3
"""Times listing, searching and editing in catalogues of several sizes, and checks each answer.

Usage: catalogue.py CONVOY LECTURES...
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


def rare_word() -> str:
    """One of 100,000, by Zipf's law."""
    return f"Tópico{int(100_000 ** random.random())}"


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
        titles[lecture] = file["lecture"]["title"] = " ".join(random.sample(WORDS, 4)) + f" {rare_word()}"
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
    began = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
        assert up.stdout
        try:
            link = urllib.parse.urlsplit(next(line for line in up.stdout if line.startswith("Catalogue")).split()[1])
            edge = http.client.HTTPConnection(link.netloc)
            plain_titles = {id: plain(title) for id, title in titles.items()}
            edge.request("POST", "/v1/sign-in", "1", {"Authorization": "Bearer " + link.fragment.removeprefix("token=")})
            token = edge.getresponse().read().decode()
            print(f"{count}: a cluster's start: {time.monotonic() - began:.1f} s")
            for query in ("", "order=course", "course=X"):
                began = time.monotonic()
                assert len(ask(edge, token, query)) == (1 if query == "course=X" else PAGE)
                print(f"{count}: /v1/lectures?{query}: {1000 * (time.monotonic() - began):.1f} ms")
            times = []
            for _ in range(30):
                words = [plain(word).upper() for word in random.sample(WORDS, random.randint(1, 5))]
                began = time.monotonic()
                found = ask(edge, token, "title=" + urllib.parse.quote("  ".join(words)))
                times.append(1000 * (time.monotonic() - began))
                parts = list(map(plain, words))
                wanted = [id for id, title in plain_titles.items() if all(part in title for part in parts)]
                wanted.sort(key=lambda id: (rank(titles[id], words), -id))
                assert [each["id"] for each in found] == wanted[:PAGE], words
            print(f"{count}: search at an edge: median {statistics.median(times):.1f} ms, slowest {max(times):.0f} ms")
        finally:
            up.send_signal(signal.SIGINT)
            up.communicate()


def ask(edge: http.client.HTTPConnection, token: str, query: str) -> Any:
    edge.request("GET", f"/v1/lectures?{query}", headers={"Authorization": f"Bearer {token}"})
    return json.load(edge.getresponse())["lectures"]


if __name__ == "__main__":
    for size in map(int, sys.argv[2:]):
        with tempfile.TemporaryDirectory(prefix="convoy-catalogue-") as scratch:
            measure(sys.argv[1], Path(scratch), size)
