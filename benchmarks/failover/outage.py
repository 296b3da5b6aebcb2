#!/usr/bin/env python3
"""Kills every node under a crowd, starts them again, and prints how soon the last viewer plays.

That counts from when every node is ready. The limit is 2 s, plus 1.5 times what one handshake for
each viewer needs on these cores, which the players share with the cluster. Standard error gets a
timeline of the restart.
"""

import argparse
import json
import os
import sys
from pathlib import Path

from cluster import Shape
from rig import Load, Row, own_cluster, plays, processor_seconds
from timeline import Timeline

ARRIVALS_PER_SECOND = 1000
SETTLING_SECONDS = 6
WATCHED_SECONDS = 20
SHOWN_SECONDS = [-1, 0, 0.5, 1, 1.5, 2, 2.5, 3, 4, 6, 9, 13]


def in_classes(rows: list[Row], classes: int) -> list[Row]:
    """Each joins their class at the frame which it has reached."""
    return [
        (at, student, action, number % classes, f"{600 + at:.2f}")
        for number, (at, student, action, _, _) in enumerate(rows)
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("convoy", type=Path)
    parser.add_argument("handshake_us", type=float, help="of both sides together")
    parser.add_argument("--viewers", type=int, default=20_000)
    parser.add_argument("--classes", type=int, help="else nearly all have a stream each")
    parser.add_argument("--edges", type=int, default=4)
    parser.add_argument("--down", type=float, default=10, help="seconds")
    parser.add_argument("--late", type=float, default=0, help="seconds more for all edges but one")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    viewers = options.viewers
    shape = Shape(4, viewers // 2, viewers, edges=options.edges, tls=True)
    with own_cluster(options.convoy, shape) as cluster:
        cluster.start(*cluster.nodes)
        cluster.await_ready(*cluster.nodes)
        ramp = viewers / ARRIVALS_PER_SECOND
        failed = ramp + SETTLING_SECONDS
        started = failed + options.down
        end = int(started + options.late + WATCHED_SECONDS)
        rows = plays(viewers, ramp, options.seed)
        if options.classes:
            rows = in_classes(rows, options.classes)
        load = Load(cluster, rows, viewers, end, "--threads=2")

        def spent() -> float:
            return sum(processor_seconds(p.pid) for p in (*cluster.processes.values(), *load.parts))

        load.wait_until(failed - 3)
        before = spent()
        load.wait_until(failed)
        calm_cores = (spent() - before) / 3
        cluster.kill(*cluster.nodes)
        cluster.reap(*cluster.nodes)
        load.wait_until(started)
        late = cluster.roles["edge"][1:]
        cluster.start(*(node for node in cluster.nodes if node not in late))
        load.wait_until(started + options.late)
        cluster.start(*late)
        timeline = Timeline(cluster, load, end)
        cluster.await_ready(*cluster.nodes)
        ready = load.now()
        faults = [f"--fault={failed}:kill:{node}" for node in cluster.nodes if node != "etcd"]
        report = load.report(f"--from={end - 1}", f"--to={end}", *faults)
        lines = timeline.lines(ready, SHOWN_SECONDS)
        print(*lines, timeline.troubles(), sep="\n", file=sys.stderr)
    cores = len(os.sched_getaffinity(0))
    figures = {
        "last_plays_after_s": round(failed + report["recovery_ms"]["max"] / 1000 - ready, 2),
        "limit_s": round(2 + 1.5 * viewers * options.handshake_us / 1e6 / cores, 2),
        "ready_after_s": round(ready - started, 2),
        "cores": cores,
        "cores_busy_before": round(calm_cores, 2),
    }
    kept = ("playing_viewers", "recovery_ms", "connections_opened", "refused_by_reason")
    print(json.dumps(figures | {name: report[name] for name in (*kept, "violations")}))


if __name__ == "__main__":
    main()
