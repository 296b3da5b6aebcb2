"""What the audit reads off the nodes and the machine during a run. It excuses no broken promise."""

import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

from cluster import Cluster

NOTICEABLE_STALL = 0.04


def fullness(edge: dict[str, Any]) -> float:
    """An edge's measured load, as a share of the level up to which it takes newcomers."""
    return float(max(edge["processor_load"], edge["link_load"]) / max(edge["newcomer_level"], 0.01))


class Sample(NamedTuple):
    time: float
    used_slots: float
    promised_slots: float  # To viewers who play from their buffers, and to victims.
    live_slots: int  # No more than would be left without a zone.
    fullest_edge: int  # In viewers.
    largest_edge_mib: int
    busiest: float  # The highest `fullness`.

    def taken(self) -> float:
        return (self.used_slots + self.promised_slots) / self.live_slots if self.live_slots else 1


class Watch:
    def __init__(self, cluster: Cluster, now: Callable[[], float], interval: float) -> None:
        self.cluster, self.now, self.interval = cluster, now, interval
        self.over = threading.Event()
        self.class_sources: dict[str, tuple[str, str]] = {}
        self.samples: list[Sample] = []
        self.most_used: dict[str, float] = defaultdict(float)  # Slots, by stream server.
        self.most_streams: dict[str, float] = defaultdict(float)  # In slots at the slowest speed.
        # The bare viewers whom a server has fed a lecture of far less than a slot.
        self.light_viewers: dict[str, set[int]] = defaultdict(set)
        self.stalls: list[tuple[float, float]] = []

    def follow_class(self, record: Path, load: int) -> None:
        follow = ["tail", "-n+1", "-f", "-s0.01", f"--pid={load}", str(record)]
        pick = ["grep", "--line-buffered", ",c[0-9]*,served_by,"]
        with subprocess.Popen(follow, stdout=subprocess.PIPE) as tail:
            with subprocess.Popen(
                pick, stdin=tail.stdout, stdout=subprocess.PIPE, text=True
            ) as grep:
                for line in grep.stdout or ():
                    _, student, _, edge, server, *_ = line.split(",")
                    self.class_sources[student] = (edge, server)

    def sample_nodes(self, end: float, slowest_speed: float) -> None:
        cluster, slots = self.cluster, self.cluster.shape.slots
        most_servers, zones = cluster.shape.stream_servers, len(cluster.shape.zones)
        most_servers -= most_servers // zones if zones else 0
        while not self.over.wait(self.interval) and self.now() < end:
            servers = [stats for node in cluster.up("stream") if (stats := cluster.stats(node))]
            for stats in servers:
                name, streams = stats["name"], stats["peak_streams"] * slowest_speed
                self.most_used[name] = max(self.most_used[name], stats["used_slots"])
                self.most_streams[name] = max(self.most_streams[name], streams)
            edges = cluster.up("edge")
            loads = [stats for edge in edges if (stats := cluster.stats(edge))]
            self.samples.append(
                Sample(
                    self.now(),
                    sum(stats["used_slots"] for stats in servers),
                    sum(stats["promised_slots"] for stats in servers),
                    min(len(servers), most_servers) * slots,
                    max((stats["viewers"] for stats in loads), default=0),
                    max(map(cluster.resident_mib, edges), default=0),
                    max(map(fullness, loads), default=0),
                )
            )

    def over_cap(self) -> list[str]:
        return [
            name
            for name, used in self.most_used.items()
            if max(used, self.most_streams[name] - len(self.light_viewers[name]))
            > self.cluster.shape.slots
        ]

    def time_the_machine(self) -> None:
        """A timer that fires late suggests that the nodes were kept waiting too."""
        before = time.monotonic()
        while not self.over.wait(0.005):
            if (late := time.monotonic() - before) > NOTICEABLE_STALL:
                self.stalls.append((round(self.now() - late, 2), round(late, 3)))
            before = time.monotonic()

    def between(self, start: float, end: float) -> list[Sample]:
        return [sample for sample in self.samples if start <= sample.time <= end]
