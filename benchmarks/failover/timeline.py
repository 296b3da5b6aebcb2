"""Samples a cluster and its players while something happens, to show where the time went."""

import re
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

from cluster import Cluster
from rig import Load

SECONDS_APART = 0.5


class Sample(NamedTuple):
    at: float
    edges: list[dict[str, Any]]  # Of those that answered.
    threads: dict[tuple[str, str], float]  # Processor seconds, by role and thread.


class Timeline:
    def __init__(self, cluster: Cluster, load: Load, until: float) -> None:
        self.cluster, self.load = cluster, load
        self.samples: list[Sample] = []
        self.thread = threading.Thread(target=self.run, args=(until,), daemon=True)
        self.thread.start()

    def run(self, until: float) -> None:
        edges = self.cluster.roles["edge"]
        with ThreadPoolExecutor(len(edges)) as pool:
            while (at := self.load.now()) < until:
                threads = self.read_threads()
                answers = [stats for stats in pool.map(self.cluster.stats, edges) if stats]
                self.samples.append(Sample(at, answers, threads))
                time.sleep(max(at + SECONDS_APART - self.load.now(), 0))

    def read_threads(self) -> dict[tuple[str, str], float]:
        processes = [(node.split("-")[0], each) for node, each in self.cluster.processes.items()]
        seconds = {}
        for role, process in processes + [("players", part) for part in self.load.parts]:
            for path in Path(f"/proc/{process.pid}/task").glob("*/schedstat"):
                try:
                    seconds[role, path.parent.name] = int(path.read_text().split()[0]) / 1e9
                except OSError:
                    continue  # The thread has just ended.
        return seconds

    def lines(self, zero: float, moments: list[float]) -> list[str]:
        """One for the first sample after each moment, in seconds from `zero`."""
        self.thread.join()
        roles = ("edge", "stream", "store", "players")
        lines = [f"s edges fed fullest room refused | cores/busiest: {' '.join(roles)}"]
        for before, sample in zip(self.samples, self.samples[1:]):
            if not any(before.at < zero + moment <= sample.at for moment in moments):
                continue
            edges = sample.edges
            line = f"{sample.at - zero:.1f} {len(edges)} {sum(e['fed_viewers'] for e in edges):.0f}"
            line += f" {max((e['viewers'] for e in edges), default=0):.0f}"
            line += f" {min((e['room'] for e in edges), default=0):.0f}"
            line += f" {sum(e['refused'] for e in edges):.0f} |"
            for role in roles:
                shares = [
                    (ran - before.threads.get(key, 0)) / (sample.at - before.at)
                    for key, ran in sample.threads.items()
                    if key[0] == role
                ]
                line += f" {sum(shares):.1f}/{max(shares):.1f}"
            lines.append(line)
        return lines

    def troubles(self) -> dict[str, int]:
        """What the edges had counted by the end, and the commonest warnings."""
        counts: Counter[str] = Counter()
        for stats in self.samples[-1].edges:
            for name, value in stats.items():
                if name.startswith(("refused_for", "denied", "let_go", "detached", "unsaved")):
                    parts = value if isinstance(value, dict) else {"": value}
                    counts.update({f"{name} {kind}".strip(): int(n) for kind, n in parts.items()})
        nodes = self.cluster.roles["edge"] + self.cluster.roles["stream"]
        logs = "".join((self.cluster.folder / f"{node}.log").read_text() for node in nodes)
        warnings = Counter(re.findall(r"warning (\w.{1,40})", re.sub(r"[\d.]+", "", logs)))
        return dict(+counts) | dict(warnings.most_common(4))
