"""Measures one edge and its stream servers under `convoy bench`, whose players check every frame."""

import json
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import catalogue
import processes

# Seconds of the trace. `convoy bench` prints its progress every ten, which is when times are read.
ARRIVALS, FROM, TO, END = 20, 50, 70, 72
PROGRESS_EVERY = 10
PROGRESS = re.compile(r"\d+ +playing")
VIEWERS_A_SERVER = 2500


def nodes_of(bench: int, role: str) -> list[int]:
    def has_role(pid: int) -> bool:
        words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        return any(re.fullmatch(rf"{role}-?\d+", word) for word in words)

    return list(filter(has_role, processes.family_of(bench)))


def set_edge_apart(bench: "subprocess.Popen[str]", edge_cores: list[int], other_cores: list[int]) -> None:
    while not (edges := nodes_of(bench.pid, "edge")):
        time.sleep(0.05)
        if bench.poll() is not None:
            raise RuntimeError(bench.communicate()[1])
    for pid in processes.family_of(bench.pid):
        processes.confine(pid, edge_cores if pid in edges else other_cores)


def read_times(bench: int) -> dict[str, float]:
    times = {"clock": time.monotonic()}
    for role in ("edge", "stream"):
        nodes = nodes_of(bench, role)
        times[role] = processes.cpu_seconds(nodes)
        times[f"{role}_deciding"] = processes.first_threads_seconds(nodes)
    return times


def measure(convoy: str, library: Path, viewers: int, seed: int, edge_cores: list[int],
            other_cores: list[int]) -> dict[str, Any]:
    with tempfile.NamedTemporaryFile("w") as trace, tempfile.TemporaryFile() as output:
        trace.write(catalogue.make_trace(viewers, ARRIVALS, END, seed))
        trace.flush()
        options = {"trace": trace.name, "library": library, "from": FROM, "to": TO, "until": END, "edges": 1,
                   "edge-threads": len(edge_cores), "stream-servers": -(-viewers // VIEWERS_A_SERVER)}
        command = [convoy, "bench", "--tls", "--json", *(f"--{name}={value}" for name, value in options.items())]
        with subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True) as bench:
            set_edge_apart(bench, edge_cores, other_cores)
            readings = []
            for line in bench.stderr or ():
                if PROGRESS.search(line):
                    readings.append(read_times(bench.pid))
                sys.stderr.write(line)
        output.seek(0)
        report = json.load(output)
    first, last = (readings[second // PROGRESS_EVERY - 1] for second in (FROM, TO))
    watched = report["playing_viewers"] * (last.pop("clock") - first["clock"])
    micros = {name: round(1e6 * (last[name] - first[name]) / watched) for name in last}
    return {"micros": micros["edge"] + micros["stream"], **micros,
            "playing": round(report["playing_viewers"]),
            "streams_a_viewer": round(report["streams_per_playing_viewer"], 3),
            "first_frame_ms": [round(report["first_frame_ms"][rank]) for rank in ("p50", "p999", "max")],
            **{name: report[name] for name in ("frames_checked", "refused", "refused_by_reason", "violations")}}
