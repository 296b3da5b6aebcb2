#!/usr/bin/env python3
"""Fails the busiest edge under a trace, with TLS, and prints what that costs.

usage: victims.py CONVOY TRACE SECONDS kill|freeze [BENCH_FLAG...]

The edges' time for a victim is what the surviving edges ran from the fault until the slowest
recovery, less what they would have run at their rate just before it. So it includes the frames of
those who recovered sooner.
"""

import json
import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple


class Edge(NamedTuple):
    running: bool
    seconds: float
    resident_mib: float


def read_edge(process: Path) -> Edge:
    stat = (process / "stat").read_text().rpartition(")")[2].split()
    ran = sum(int(path.read_text().split()[0]) for path in process.glob("task/*/schedstat"))
    return Edge(stat[0] not in "TZ", ran / 1e9, int(stat[21]) / 256)


def read_edges(parent: int) -> dict[str, Edge]:
    edges = {}
    for children in Path(f"/proc/{parent}/task").glob("*/children"):
        for child in children.read_text().split():
            process = Path("/proc", child)
            try:
                if b"\0edge\0" in (process / "cmdline").read_bytes():
                    edges[child] = read_edge(process)
            except OSError:
                continue  # It has just been killed.
    return {name: edge for name, edge in edges.items() if edge.running}


def main() -> None:
    convoy, trace, at, kind, *flags = sys.argv[1:]
    command = [convoy, "bench", "--trace", trace, "--tls", "--json", "--until", str(int(at) + 12)]
    bench = subprocess.Popen(
        [*command, "--fault", f"{at}:{kind}:edge", *flags], stdout=subprocess.PIPE
    )
    time.sleep(int(at) - 3)
    samples = [(time.monotonic(), read_edges(bench.pid))]
    failed = float("inf")
    while time.monotonic() < failed + 8:
        time.sleep(0.05)
        samples.append((time.monotonic(), read_edges(bench.pid)))
        if len(samples[-1][1]) < len(samples[0][1]):
            failed = min(failed, samples[-2][0])
    report = json.loads(bench.communicate()[0])

    def cores(start: float, end: float) -> float:
        span = [sample for sample in samples if failed + start <= sample[0] <= failed + end]
        (began, first), (ended, last) = span[0], span[-1]
        ran = sum(last[name].seconds - first[name].seconds for name in samples[-1][1])
        return ran / (ended - began)

    recovery = report["recovery_ms"]
    slowest = recovery["max"] / 1000
    extra = (cores(0, slowest) - cores(-3, 0)) * slowest
    figures = {
        "recovery_ms": recovery,
        "edges_us_per_victim": round(extra / recovery["viewers"] * 1e6),
        "edges_cores_before": round(cores(-3, 0), 3),
        "edges_mib_before": round(sum(edge.resident_mib for edge in samples[0][1].values())),
    }
    kept = ("violations", "refused", "first_frame_ms", "connections_opened")
    print(json.dumps(figures | {name: report[name] for name in kept}))


if __name__ == "__main__":
    main()
