"""One run under way: the clock, the load, the watchers, and the log of what was done."""

import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from cluster import Cluster, address_of
from record import FRAME_RATE, Fault, History
from traffic import CLASS_LECTURE, CLASS_START, SETTLED

NOTICEABLE_STALL = 0.04
PREFIX = "audit:"  # Of the names in tokens. The record leaves it out.


class Stage:
    def __init__(self, cluster: Cluster, seconds: float) -> None:
        self.cluster = cluster
        self.history = History(end=seconds)
        self.record = cluster.folder / "record.csv"
        self.start = round(time.time() + 2, 3)
        self.notes: list[str] = []
        self.class_sources: dict[str, tuple[str, str]] = {}
        self.slot_use: list[float] = []
        self.edge_mib = 0
        self.over_cap: set[str] = set()
        self.stalls: list[tuple[float, float]] = []
        self.clients: dict[str, Future[str]] = {}
        self.over = threading.Event()
        self.threads = ThreadPoolExecutor(16)

    def now(self) -> float:
        return time.time() - self.start

    def at(self, second: float) -> None:
        time.sleep(max(0, second - self.now()))

    def note(self, text: str) -> None:
        self.notes.append(f"{self.now():.2f} {text}")

    def failed(self, label: str, *nodes: str, since: float) -> None:
        names = tuple(address_of(node) if node.startswith("edge") else node for node in nodes)
        self.history.faults.append(Fault(since, label, names, names == nodes))
        self.note(f"{label}: {' '.join(nodes)}")

    def perform(self, script: Callable[["Stage"], None]) -> None:
        """Replays the trace while the script does its damage."""
        folder = self.cluster.folder
        self.record.touch()
        command = [str(self.cluster.program), "load", "--json", "--student-prefix", PREFIX]
        command += ["--config", str(self.cluster.config), "--trace", str(folder / "trace.csv")]
        command += ["--record", str(self.record), "--start", str(self.start)]
        command += ["--until", str(self.history.end), "--threads", "4"]
        with (folder / "load.json").open("w") as report, (folder / "load.log").open("w") as log:
            load = subprocess.Popen(command, stdout=report, stderr=log)
        watchers = [self.threads.submit(self.follow_class, load.pid)]
        watchers += [self.threads.submit(self.watch_nodes), self.threads.submit(self.watch_machine)]
        try:
            script(self)
            if load.wait(timeout=self.history.end + 60) not in (0, 1):
                raise RuntimeError(f"the load gave no result: see {folder}/load.log")
        finally:
            load.kill()
            load.wait()
            self.over.set()
        for watcher in watchers:
            watcher.result()

    def follow_class(self, load: int) -> None:
        follow = ["tail", "-n+1", "-f", "-s0.01", f"--pid={load}", str(self.record)]
        pick = ["grep", "--line-buffered", ",c[0-9]*,served_by,"]
        with subprocess.Popen(follow, stdout=subprocess.PIPE) as tail:
            with subprocess.Popen(
                pick, stdin=tail.stdout, stdout=subprocess.PIPE, text=True
            ) as grep:
                for line in grep.stdout or ():
                    _, student, _, edge, server, *_ = line.split(",")
                    self.class_sources[student] = (edge, server)

    def watch_nodes(self) -> None:
        cluster = self.cluster
        while not self.over.wait(0.5) and self.now() < self.history.end:
            up = [node for node in cluster.roles["stream"] if node not in cluster.down]
            servers = [stats for node in up if (stats := cluster.stats(node))]
            self.over_cap |= {s["name"] for s in servers if s["peak_streams"] > cluster.shape.slots}
            if self.now() > SETTLED - 2:
                slots = cluster.shape.slots * cluster.shape.stream_servers
                self.slot_use.append(sum(s["used_slots"] for s in servers) / slots)
            edges = set(cluster.roles["edge"]) - cluster.down
            self.edge_mib = max([self.edge_mib, *map(cluster.resident_mib, edges)])

    def watch_machine(self) -> None:
        """A timer that fires late suggests that the nodes were kept waiting too."""
        before = self.now()
        while not self.over.wait(0.005):
            if (late := self.now() - before) > NOTICEABLE_STALL:
                self.stalls.append((round(before, 2), round(late, 3)))
            before = self.now()

    def carrier(self, role: str) -> str:
        """The edge or stream server with the most of the class, by their own record."""
        counts = Counter(name for source in list(self.class_sources.values()) for name in source)
        nodes = [node for node in self.cluster.roles[role] if node not in self.cluster.down]
        return max(nodes, key=lambda node: counts[node] + counts[address_of(node)])

    def successor(self, edge: str) -> str:
        url = f"http://{address_of(edge)}/v1/lectures/{CLASS_LECTURE}/start?speed=100"
        bands = self.cluster.get(url, self.cluster.token("audit"))["route"]["bands"]
        frame = (CLASS_START + self.now()) * FRAME_RATE
        band = ([band for band in bands if band["start"] <= frame] or bands)[-1]
        address = next(other for other in band["edges"] if other != address_of(edge))
        return next(node for node in self.cluster.roles["edge"] if address_of(node) == address)
