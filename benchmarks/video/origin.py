#!/usr/bin/env python3
"""Compares what Convoy's edges and an nginx cache draw from their origins, with one trace and memory.

Prints a line of JSON for each memory. Figures are streams of 1.5 Mbit/s for each playing viewer.

Convoy is simulated, or with --real runs as processes, in real time. nginx always runs. Its cache does
not look at the clock, so it gets the players' requests in their order, as fast as it answers. A few
bytes stand for each segment, and the size of its table of keys bounds it. With --one-in it sees only
a sample of the segments, and has that share of the memory.
"""

import argparse
import csv
import json
import math
import os
import socket
import ssl
import subprocess
import tempfile
import time
import zlib
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from typing import Any

import hls
from catalogue import BYTES_A_SECOND, SECONDS

SEGMENT_BYTES = hls.SEGMENT_SECONDS * BYTES_A_SECOND
SECONDS_AHEAD = 30
REQUESTS_AT_ONCE = 200
# nginx keeps a key in 128 bytes, and needs a few pages for itself.
KEYS_A_PAGE, PAGE_BYTES, OWN_PAGES = 32, 4096, 4
# A full table makes it evict at once, and complain.
UPSTREAM = """
  error_log stderr emerg;
  upstream origin {{ server 127.0.0.1:{port}; keepalive 4; keepalive_requests 100000000; }}
  proxy_cache_path {folder} keys_zone=segments:{zone} use_temp_path=off inactive=1d;
"""

Request = tuple[float, int, int]  # When, and which lecture and segment.


@dataclass
class Player:
    """It fetches 30 s ahead, and keeps all that it has fetched of the lecture."""

    lecture: int
    time: float
    position: float
    speed: float = 1
    paused: bool = False
    fetched: set[int] = field(default_factory=set)


@cache
def sample_of(lecture: int, one_in: int) -> range:
    return range(zlib.crc32(str(lecture).encode()) % one_in, SECONDS // hls.SEGMENT_SECONDS, one_in)


def advance(player: Player, until: float, one_in: int, requests: list[Request]) -> None:
    reached = min(player.position + (0 if player.paused else until - player.time) * player.speed, SECONDS)
    sample = sample_of(player.lecture, one_in)
    first = max(math.ceil((player.position // hls.SEGMENT_SECONDS - sample.start) / one_in), 0)
    for segment in sample[first:]:
        due = segment * hls.SEGMENT_SECONDS - SECONDS_AHEAD
        if due > reached:
            break
        if segment not in player.fetched:
            player.fetched.add(segment)
            requests.append((player.time + max(due - player.position, 0) / player.speed, player.lecture, segment))
    player.time, player.position = until, reached


def requests_of(trace: Path, end: float, one_in: int) -> list[Request]:
    players: dict[str, Player] = {}
    saved: dict[tuple[str, int], float] = {}
    requests: list[Request] = []
    with trace.open() as file:
        rows = csv.reader(file)
        next(rows)
        for text, student, action, lecture, value in rows:
            if (now := float(text)) > end:
                break
            if player := players.get(student):
                advance(player, now, one_in, requests)
                if action in ("play", "stop") or player.position == SECONDS:
                    saved[student, player.lecture] = players.pop(student).position % SECONDS
                    player = None
            if action == "play":
                start = float(value) if value else saved.get((student, int(lecture)), 0)
                players[student] = Player(int(lecture), now, start)
            elif player and action in ("seek", "skip"):
                player.position = min(max(float(value) + (player.position if action == "skip" else 0), 0), SECONDS)
            elif player and action == "speed":
                player.speed = float(value)
            elif player:
                player.paused = action == "pause"
    for player in players.values():
        advance(player, end, one_in, requests)
    return sorted(requests)


def connect(port: int) -> socket.socket:
    deadline = time.monotonic() + 10
    while True:
        try:
            return socket.create_connection(("127.0.0.1", port))
        except ConnectionRefusedError:  # nginx is still starting.
            if time.monotonic() > deadline:
                raise
            time.sleep(0.05)


def count_misses(link: ssl.SSLSocket, requests: list[Request]) -> int:
    link.sendall("".join(f"GET /{lecture}/{segment} HTTP/1.1\r\nHost: a\r\n\r\n" for _, lecture, segment in requests).encode())
    answers = b""
    while answers.count(b"[segment]") < len(requests):
        if not (more := link.recv(1 << 16)) or b"<html>" in more:
            raise RuntimeError(f"nginx failed: {more!r}")
        answers += more
    return len(requests) - answers.count(b"X-Cache: HIT")


def through_nginx(requests: list[Request], start: float, segments: int) -> tuple[int, int]:
    """Returns the misses from `start` on, and the most segments that the cache was seen to hold."""
    core = [min(os.sched_getaffinity(0))]
    with tempfile.TemporaryDirectory() as name, tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        folder = Path(name)
        hls.make_certificate(folder)
        pages = math.ceil(segments / KEYS_A_PAGE * 1.01) + OWN_PAGES
        endless = "keepalive_requests 100000000;"
        with hls.nginx(folder, core, f'{endless} return 200 "[segment]";') as (_, origin):
            connect(origin).close()
            upstream = UPSTREAM.format(port=origin, folder=memory, zone=max(pages, 8) * PAGE_BYTES)
            location = f"{endless} {hls.FROM_CACHE} add_header X-Cache $upstream_cache_status;"
            tls = ssl.create_default_context(cafile=folder / "tls.crt")
            with hls.nginx(folder, core, location, upstream) as (_, port), connect(port) as plain:
                plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                link = tls.wrap_socket(plain, server_hostname="127.0.0.1")
                misses = held = 0
                early = sum(when < start for when, _, _ in requests)
                for part, counts in ((requests[:early], False), (requests[early:], True)):
                    for first in range(0, len(part), REQUESTS_AT_ONCE):
                        misses += counts * count_misses(link, part[first : first + REQUESTS_AT_ONCE])
                        if first % (100 * REQUESTS_AT_ONCE) == 0:
                            held = max(held, len(os.listdir(memory)))
                return misses, held


def through_convoy(options: argparse.Namespace, gigabytes: float) -> Any:
    flags = {"trace": options.trace, "from": options.start, "to": options.end, "edges": options.edges,
             "edge-memory": gigabytes, **({"until": options.end} if options.real else {"frame-bytes": 7500})}
    command = [options.convoy, "bench" if options.real else "sim", "--json"]
    return json.loads(subprocess.check_output(command + [f"--{name}={value}" for name, value in flags.items()]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("convoy")
    parser.add_argument("trace", type=Path)
    parser.add_argument("gigabytes", type=float, nargs="+")
    parser.add_argument("--from", dest="start", type=float, default=900)
    parser.add_argument("--to", dest="end", type=float, default=3300)
    parser.add_argument("--edges", type=int, default=1)
    parser.add_argument("--one-in", type=int, default=1)
    parser.add_argument("--real", action="store_true")
    options = parser.parse_args()
    requests = requests_of(options.trace, options.end, options.one_in)
    for gigabytes in options.gigabytes:
        misses, held = through_nginx(requests, options.start, round(gigabytes * 1e9 / SEGMENT_BYTES / options.one_in))
        report = through_convoy(options, gigabytes)
        watched = report["playing_viewers"] * (options.end - options.start)
        nginx = misses * options.one_in * hls.SEGMENT_SECONDS / watched
        convoy = report["origin_streams_per_playing_viewer"]
        figures = {"gigabytes": gigabytes, "nginx_held_gigabytes": held * options.one_in * SEGMENT_BYTES / 1e9,
                   "nginx": nginx, "convoy": convoy, "convoy_over_nginx": convoy / nginx,
                   "merged": report["streams_per_playing_viewer"]}
        print(json.dumps({name: round(value, 3) for name, value in figures.items()}), flush=True)


if __name__ == "__main__":
    main()
