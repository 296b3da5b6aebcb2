#!/usr/bin/env python3
"""Starts clusters of real processes on this machine, and measures their control plane.

With --viewers, real players fill the edges to three quarters, a third of them on one lecture. The
director's work follows the edges' shares of their capacity, so few viewers can stand for many.

Bytes are TCP payload, read from the kernel by `ss`.
A change counts as seen when an edge's /v1/map shows it.
"""

import argparse
import json
import random
import shutil
import signal
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from many_nodes import ADMIN_PORT, Cluster, seconds_until

STEADY_SECONDS = 10
ARRIVAL_SECONDS = 120


def play(cluster: Cluster, viewers: int) -> None:
    """Starts the players, and returns while the last of them are still arriving."""
    rows = ["time,student,action,lecture,value"]
    catalogue = random.choices(range(1, 12_000), [1 / n for n in range(1, 12_000)], k=viewers)
    for student, lecture in enumerate(catalogue):
        start = "0,0" if student % 3 == 0 else f"{lecture},{random.randrange(3000)}"
        rows.append(f"{student * ARRIVAL_SECONDS / viewers:.3f},s{student},play,{start}")
    rows.append(f"{ARRIVAL_SECONDS + 60},s0,stop,0,")
    (cluster.folder / "trace.csv").write_text("\n".join(rows))
    cluster.spawn("load", [str(cluster.convoy), "load", "--trace=trace.csv", f"--config={cluster.config}"])
    time.sleep(ARRIVAL_SECONDS - STEADY_SECONDS)


def measure(cluster: Cluster, viewers: int) -> dict[str, float]:
    size = len(cluster.names)
    cluster.start()
    leader = cluster.await_leader()
    (standby,) = set(cluster.of_role("director")) - {leader}
    time.sleep(3)
    if viewers:
        play(cluster, viewers)

    version, cpu = cluster.published_map()["version"], cluster.cpu_seconds(leader)
    before = cluster.traffic(leader)
    start = time.monotonic()
    time.sleep(STEADY_SECONDS)
    links = cluster.traffic(leader)
    seconds = time.monotonic() - start
    if links.keys() != before.keys():
        raise RuntimeError("nodes lost their links to the director: give the run more cores")
    received, sent = ([(links[peer][way] - before[peer][way]) / seconds for peer in links] for way in (0, 1))
    status = cluster.get(leader, ADMIN_PORT, "/v1/admin/status", cluster.admin_token)
    figures = {
        "nodes": len(links),
        "viewers": sum(node["used"] for node in status["nodes"] if node["role"] == "edge"),
        "sent_per_node_bytes_s": round(sum(sent) / size, 1),
        "sent_most_bytes_s": round(max(sent), 1),
        "received_per_node_bytes_s": round(sum(received) / size, 1),
        "received_most_bytes_s": round(max(received), 1),
        "director_cpu_percent": round((cluster.cpu_seconds(leader) - cpu) / seconds * 100, 1),
        "map_changes": cluster.published_map()["version"] - version,
    }

    cluster.processes["edge-1"].kill()
    figures["killed_edge_seen_s"] = seconds_until(lambda: not cluster.shows("edge-1"))
    cluster.processes["edge-2"].send_signal(signal.SIGSTOP)
    figures["frozen_edge_seen_s"] = seconds_until(lambda: not cluster.shows("edge-2"))
    cluster.processes[leader].kill()
    figures["all_joined_new_director_s"] = seconds_until(
        lambda: cluster.nodes_up(standby) > 0 and len(cluster.traffic(standby)) == size - 3
    )
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sizes", nargs="*", type=int, default=[10, 100, 1000], metavar="NODES")
    parser.add_argument("--convoy", type=Path, default=Path("build/convoy"))
    parser.add_argument("--viewers", type=int, default=0)
    arguments = parser.parse_args()
    if min(arguments.sizes) < 9:
        parser.error("a cluster has at least 9 nodes")
    for size in arguments.sizes:
        folder = Path(tempfile.mkdtemp(prefix="convoy-control-"))
        print(f"{size} nodes; if the run fails, their logs stay in {folder}", file=sys.stderr)
        edges = max(3, size // 6)
        counts = {"director": 2, "store": 3, "edge": edges, "stream": size - 5 - edges}
        capacity = arguments.viewers * 4 // 3 // edges or 3000
        with ExitStack() as cleanup:
            cluster = Cluster(arguments.convoy.resolve(), folder, counts, capacity, cleanup)
            print(json.dumps(measure(cluster, arguments.viewers)), flush=True)
        shutil.rmtree(folder)


if __name__ == "__main__":
    main()
