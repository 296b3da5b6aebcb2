#!/usr/bin/env python3
"""Measures what stored video of 1.5 Mbit/s costs over TLS, in Convoy and in nginx, by turns.

Prints a line of JSON for each run. `micros` is the servers' processor time for a second of one viewer.
The tier that faces viewers has cores of its own, and all else shares the rest.
"""

import argparse
import json
import os
from pathlib import Path

import catalogue
import cluster
import hls

PEERS = {"nginx": False, "nginx-cache": True}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("servers", nargs="+", help=f"each a convoy program, or one of: {', '.join(PEERS)}")
    parser.add_argument("--library", type=Path, default=Path("build/video-library"),
                        help="3 GB, which the first convoy program makes if they are missing")
    parser.add_argument("--viewers", type=int, default=3000)
    parser.add_argument("--edge-cores", type=int, default=2)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    front, others = cores[: options.edge_cores], cores[options.edge_cores :]
    if not others:
        parser.error("--edge-cores leaves no core for the viewers")
    for seed in options.seeds:
        for server in options.servers:
            if server in PEERS:
                result = hls.measure(options.viewers, PEERS[server], front, others)
            else:
                if not options.library.exists():
                    catalogue.make_library(server, options.library)
                result = cluster.measure(server, options.library, options.viewers, seed, front, others)
            print(json.dumps({"server": server, "seed": seed, **result}), flush=True)


if __name__ == "__main__":
    main()
