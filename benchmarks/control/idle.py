#!/usr/bin/env python3
"""Measures what many idle nodes cost, and then whether they carry viewers through failures.

The cost is the time that the nodes' threads ran, and how often they were given a core. Viewers with
the habit `study` then arrive. The director, the busiest edge and a tenth of the stream servers fail,
one after another. Exits with 1 if a promise was broken, or anybody was refused.
"""

import argparse
import json
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from many_nodes import Cluster

ROLES = ("director", "store", "edge", "stream")
IDLE_SECONDS = 10
PARTS = 4  # Processes of players.
ARRIVAL_SECONDS = 30
BETWEEN_FAULTS = 6
UNTIL = ARRIVAL_SECONDS + 5 * BETWEEN_FAULTS
# Release night begins with so many viewers over the catalogue, who arrive in so many seconds.
NIGHT_VIEWERS, NIGHT_ARRIVAL = 70_000, 300


def scheduled(cluster: Cluster, role: str) -> tuple[float, int]:
    """The seconds that a role's threads have run so far, and in how many turns."""
    seconds, turns = 0.0, 0
    for name in cluster.of_role(role):
        for thread in Path(f"/proc/{cluster.processes[name].pid}/task").iterdir():
            ran, _, count = (thread / "schedstat").read_text().split()
            seconds += int(ran) / 1e9
            turns += int(count)
    return seconds, turns


def measure_cost(cluster: Cluster, seconds: float) -> dict[str, float]:
    before = {role: (time.monotonic(), *scheduled(cluster, role)) for role in ROLES}
    time.sleep(seconds)
    figures = {"cores": 0.0}
    for role, (start, ran_before, turns_before) in before.items():
        span = time.monotonic() - start
        ran, turns = scheduled(cluster, role)
        figures["cores"] += (ran - ran_before) / span
        figures[f"{role}_cores"] = (ran - ran_before) / span
        figures[f"{role}_wake_ups_s"] = (turns - turns_before) / span / len(cluster.of_role(role))
    return {name: round(value, 2) for name, value in figures.items()}


def write_trace(cluster: Cluster, viewers: int, seed: int) -> None:
    """Release night's viewers, who arrive sooner and then act as they would have."""
    scale, until = f"--scale={viewers / NIGHT_VIEWERS}", f"--until={NIGHT_ARRIVAL + UNTIL}"
    header, *lines = cluster.command("workload", "release-night", scale, until, f"--seed={seed}").splitlines()
    arrivals: dict[str, float] = {}
    rows = []
    for line in lines:
        at, student, rest = line.split(",", 2)
        arrival = arrivals.setdefault(student, float(at))
        moved = float(at) - arrival * (1 - ARRIVAL_SECONDS / NIGHT_ARRIVAL)
        if arrival < NIGHT_ARRIVAL and moved < UNTIL:
            rows.append((moved, f"{moved:.3f},{student},{rest}"))
    rows.sort(key=lambda row: row[0])
    (cluster.folder / "trace.csv").write_text("\n".join([header, *(text for _, text in rows)]))


def carry_viewers(cluster: Cluster, leader: str, kind: str, seed: int) -> bool:
    start = int(time.time()) + 3
    load = [str(cluster.convoy), "load", "--trace=trace.csv", f"--config={cluster.config}", "--threads=1"]
    load += [f"--start={start}", f"--until={UNTIL}"]
    parts = [f"load-{n}" for n in range(1, PARTS + 1)]
    for n, part in enumerate(parts, 1):
        cluster.spawn(part, [*load, f"--part={n}/{PARTS}", f"--save={part}"])
    faults: list[str] = []

    def fail(turn: int, names: list[str]) -> None:
        time.sleep(max(start + ARRIVAL_SECONDS + turn * BETWEEN_FAULTS - time.time(), 0))
        for name in names:
            if name != leader:
                faults.append(f"--fault={time.time() - start:.3f}:{kind}:{name}")
            cluster.processes[name].send_signal(signal.SIGKILL if kind == "kill" else signal.SIGSTOP)

    time.sleep(start + ARRIVAL_SECONDS - time.time())
    print(json.dumps({"loaded": measure_cost(cluster, BETWEEN_FAULTS / 2)}), flush=True)
    busiest = max(cluster.of_role("edge"), key=lambda name: int(cluster.stats(name)["viewers"]))
    servers = cluster.of_role("stream")
    fail(1, [leader])
    fail(2, [busiest])
    fail(3, random.Random(seed).sample(servers, len(servers) // 10))
    for part in parts:
        cluster.processes[part].wait(timeout=UNTIL)
    words = [str(cluster.convoy), "report", *parts, "--json", *faults]
    judged = subprocess.run(words, cwd=cluster.folder, stdout=subprocess.PIPE, check=False)
    (cluster.folder / "report.json").write_bytes(judged.stdout)
    report = json.loads(judged.stdout)
    shown = ("violations", "refused", "first_frame_ms", "recovery_ms", "frames_checked", "generator")
    print(json.dumps({name: report[name] for name in shown}))
    return judged.returncode == 0 and not report["refused"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--convoy", type=Path, default=Path("build/convoy"))
    parser.add_argument("--edges", type=int, default=200)
    parser.add_argument("--stream-servers", type=int, default=800)
    parser.add_argument("--viewers", type=int, default=20_000, help="0 for the idle cost alone")
    parser.add_argument("--fault", choices=("kill", "freeze"), default="kill")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="convoy-idle-"))
    print(f"if the run fails, the logs stay in {folder}", file=sys.stderr)
    counts = dict(zip(ROLES, (2, 5, arguments.edges, arguments.stream_servers)))
    with ExitStack() as cleanup:
        cluster = Cluster(arguments.convoy.resolve(), folder, counts, 3000, cleanup)
        cluster.start()
        leader = cluster.await_leader()
        time.sleep(IDLE_SECONDS / 2)
        print(json.dumps({"idle": measure_cost(cluster, IDLE_SECONDS)}), flush=True)
        if arguments.viewers:
            write_trace(cluster, arguments.viewers, arguments.seed)
            if not carry_viewers(cluster, leader, arguments.fault, arguments.seed):
                sys.exit(1)
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
