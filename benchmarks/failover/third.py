#!/usr/bin/env python3
"""Fails a third of the edges at once, and prints the slowest recovery.

They are the first that the busiest lecture's route names: an owner and its successors.
"""

import argparse
import json
from pathlib import Path

from cluster import Shape, address_of
from rig import Load, own_cluster, plays

RAMP_SECONDS = 8


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("convoy", type=Path)
    parser.add_argument("kind", choices=("kill", "freeze"))
    parser.add_argument("--director", action="store_true", help="it fails too")
    parser.add_argument("--viewers", type=int, default=3000)
    parser.add_argument("--edges", type=int, default=12)
    parser.add_argument("--at", type=int, default=30, help="standbys are open from second 28")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    viewers = options.viewers
    shape = Shape(4, viewers // 2, viewers, edges=options.edges, tls=True)
    with own_cluster(options.convoy, shape) as cluster:
        cluster.start(*cluster.nodes)
        cluster.await_ready(*cluster.nodes)
        end = options.at + 8
        load = Load(cluster, plays(viewers, RAMP_SECONDS, options.seed), viewers, end)
        load.wait_until(options.at - 1)
        url = f"https://{address_of('edge-1')}/v1/lectures/0/start"
        route = cluster.get(url, cluster.token("probe"))["route"]
        named = [edge for band in route["bands"] for edge in band["edges"]]
        edges = {address_of(edge): edge for edge in cluster.roles["edge"]}
        failing = [edges[edge] for edge in dict.fromkeys(named + route.get("fallbacks", []))]
        failing = failing[: options.edges // 3] + cluster.roles["director"] * options.director
        load.wait_until(options.at)
        for node in failing:
            cluster.kill(node) if options.kind == "kill" else cluster.freeze(node)
        faults = [f"--fault={options.at}:{options.kind}:{node}" for node in failing]
        report = load.report(f"--from={end - 1}", f"--to={end}", *faults)
    kept = ("recovery_ms", "playing_viewers", "refused_by_reason", "violations")
    print(json.dumps({name: report[name] for name in kept}))


if __name__ == "__main__":
    main()
