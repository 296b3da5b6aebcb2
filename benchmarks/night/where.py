#!/usr/bin/env python3
"""Runs release night by run.sh, and prints where its processes' time went.

    [SEED=1] [UNTIL=860] [FAULTS=600] where.py CONVOY SCALE [BENCH_FLAG...]

For each phase and role it gives the mean cores that ran, the kernel's share of those, the threads that
stood in line for a core, and the threads that waited for a disk. Any other thread slept until a timer
or a message woke it. It also gives the median edge, the 90th percentile and the busiest. The exit code
is run.sh's.
"""

import json
import os
import subprocess
import sys
import time
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterator

TICK = 1 / os.sysconf("SC_CLK_TCK")
ROLES = {"bench": "players", "edge": "edge", "store": "store", "stream": "stream"}
RUSH_BEGINS, FAULTS_LAST = 300, 60


@dataclass
class Reading:
    """One process's totals so far, in seconds, and its threads that now wait for a disk."""

    role: str
    ran: float
    in_kernel: float
    in_line: float
    on_disk: int


Sample = tuple[float, dict[int, Reading]]


def stat_of(folder: Path) -> list[str]:
    return (folder / "stat").read_text().rsplit(")", 1)[1].split()


def read_family(pid: int) -> Iterator[tuple[int, Reading]]:
    folder = Path(f"/proc/{pid}")
    try:
        words = (folder / "cmdline").read_text().split("\0") + [""]
        threads = list((folder / "task").iterdir())
        user, kernel = (int(ticks) * TICK for ticks in stat_of(folder)[11:13])
        in_line = sum(int((each / "schedstat").read_text().split()[1]) for each in threads) / 1e9
        on_disk = sum(stat_of(each)[0] == "D" for each in threads)
        children = [int(child) for each in threads for child in (each / "children").read_text().split()]
    except OSError:  # It or one of its threads has just ended.
        return
    yield pid, Reading(ROLES.get(words[1], "rest"), user + kernel, kernel, in_line, on_disk)
    for child in children:
        yield from read_family(child)


def describe(samples: list[Sample]) -> str:
    seconds = samples[-1][0] - samples[0][0]
    readings: dict[int, list[Reading]] = defaultdict(list)
    for _, processes in samples:
        for pid, reading in processes.items():
            readings[pid].append(reading)
    used: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    edges = []
    for seen in readings.values():
        first, last = seen[0], seen[-1]
        ran = (last.ran - first.ran) / seconds
        mean = used[first.role]
        mean["ran"] += ran
        mean["kernel"] += (last.in_kernel - first.in_kernel) / seconds
        mean["line"] += max(last.in_line - first.in_line, 0) / seconds
        mean["disk"] += sum(each.on_disk for each in seen) / len(samples)
        if first.role == "edge":
            edges.append(ran)
    edges.sort()
    roles = "; ".join(
        f"{role} {mean['ran']:.2f} {mean['kernel'] / (mean['ran'] or 1):.0%} {mean['line']:.2f} {mean['disk']:.2f}"
        for role, mean in sorted(used.items())
    )
    return f"{roles}; each edge {edges[len(edges) // 2]:.2f}/{edges[len(edges) * 9 // 10]:.2f}/{edges[-1]:.2f}"


def tail_of(latency: dict[str, float]) -> str:
    return "/".join(f"{latency[key]:.0f}" for key in ("p50", "p99", "max"))


def print_table(report: dict[str, Any], samples: list[Sample]) -> None:
    start, end = report["run"]["start_unix"], report["run"]["seconds"]
    faults = report["run"]["faults"][0]["time"]
    bounds = [0, RUSH_BEGINS, faults, faults + FAULTS_LAST, end]
    print("role: cores, kernel's share, in line, on disk")
    for first, last in zip(bounds, bounds[1:]):
        phase = [sample for sample in samples if first <= sample[0] - start <= min(last, end)]
        if len(phase) > 1:
            playing = [each["playing_viewers"] for each in report["minutes"] if each["from"] < last and first < each["to"]]
            print(f"{first:.0f}-{last:.0f} s, {sum(playing) / len(playing):.0f} playing: {describe(phase)}")
    slow = report["slow_starts"]
    print(f"ms, as median/p99/max: first frame {tail_of(report['first_frame_ms'])}, save {tail_of(report['save_ms'])}, "
          f"recovery {report['recovery_ms']['p50']:.0f}/-/{report['recovery_ms']['max']:.0f}")
    print(f"starts over {slow['over_ms']} ms: {sum(slow['by_second'].values())}, "
          f"most in the seconds {Counter(slow['by_second']).most_common(3)}")


def main() -> int:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    samples: list[Sample] = []
    with subprocess.Popen([Path(__file__).with_name("run.sh"), *sys.argv[1:]]) as night:
        while night.poll() is None:
            samples.append((time.time(), dict(read_family(night.pid))))
            time.sleep(1)
    if night.returncode <= 1:
        print_table(json.loads(Path(os.environ.get("REPORT", "night.json")).read_text()), samples)
    return night.returncode


if __name__ == "__main__":
    sys.exit(main())
