"""One run under way: the clock, the load, and the log of what was done."""

import subprocess
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import web
from cluster import Broken, Cluster, address_of
from findings import Violation
from history import Fault, History
from record import FRAME_RATE
from traffic import CLASS_LECTURE, CLASS_START, Row, Traffic
from watch import Watch

PREFIX = "audit:"  # Of the names in tokens. The record leaves it out.


class Stage:
    def __init__(self, cluster: Cluster, traffic: Traffic, sampling: float) -> None:
        self.cluster, self.traffic = cluster, traffic
        self.history = History(end=traffic.seconds, slots=cluster.shape.slots)
        self.records = [cluster.folder / f"record-{n + 1}.csv" for n in range(traffic.parts)]
        self.web_records: list[Path] = []
        self.start = round(time.time() + 2, 3)
        self.notes: list[str] = []
        self.aims: list[str] = []
        self.broken: list[Violation] = []
        self.squeezed = ""  # The address of an edge whose link has shrunk.
        self.drained = ""  # That of one that was drained.
        self.watch = Watch(cluster, self.now, sampling)
        self.loads: list[subprocess.Popen[bytes]] = []
        self.clients: dict[str, Future[str]] = {}
        self.threads = ThreadPoolExecutor(32)

    def now(self) -> float:
        return time.time() - self.start

    def at(self, second: float) -> None:
        time.sleep(max(0, second - self.now()))

    def note(self, text: str) -> None:
        self.notes.append(f"{self.now():.2f} {text}")

    def failed(self, label: str, *nodes: str, since: float) -> None:
        edges = [address_of(node) for node in nodes if node in self.cluster.roles["edge"]]
        servers = [node for node in nodes if node in self.cluster.roles["stream"]]
        if edges or servers:
            self.history.faults.append(Fault(since, label, edges, servers))
        self.note(f"{label}: {' '.join(nodes)}")

    def returning(self, *nodes: str) -> None:
        names = {*nodes, *(address_of(node) for node in nodes if node != "etcd")}
        for fault in self.history.faults:
            if fault.until is None and names.issuperset(fault.edges + fault.stream_servers):
                fault.until = self.now()

    def begin(self, client: Callable[..., str], *arguments: object, remark: str = "") -> None:
        """Runs a bare client beside the load."""
        self.clients[client.__name__ + remark] = self.threads.submit(client, self, *arguments)

    def attempt(self, script: Callable[["Stage"], None]) -> None:
        try:
            script(self)
        except Broken as error:
            self.broken.append(Violation("protocol", self.now(), str(error)))

    def replay(
        self, trace: Path, record: Path, *options: str, environment: dict[str, str] | None = None
    ) -> None:
        command = [str(self.cluster.program), "load", "--json", "--student-prefix", PREFIX]
        command += ["--config", str(self.cluster.config), "--trace", str(trace)]
        command += ["--record", str(record), "--until", str(self.history.end), *options]
        record.touch()
        with record.with_suffix(".json").open("w") as report:
            with record.with_suffix(".log").open("w") as log:
                load = subprocess.Popen(command, stdout=report, stderr=log, env=environment)
        self.loads.append(load)

    def perform(self, script: Callable[["Stage"], None], web_rows: list[Row]) -> None:
        """Replays the trace while the script does its damage."""
        trace, watch = self.cluster.folder / "trace.csv", self.watch
        for number, record in enumerate(self.records, 1):
            options = [f"--start={self.start}", "--threads=4", f"--buffer={self.traffic.buffer}"]
            options += [f"--part={number}/{len(self.records)}", f"--save={record}.part"]
            self.replay(trace, record, *options)
        for number, rows in enumerate(web.by_process(web_rows), 1):
            self.web_records.append(record := self.cluster.folder / f"record-web{number}.csv")
            end = self.history.end
            self.loads.append(web.replay(self.cluster, rows, PREFIX, self.start, end, record))
        watchers = [
            self.threads.submit(watch.sample_nodes, self.history.end, self.traffic.slowest_speed())
        ]
        watchers += [self.threads.submit(watch.time_the_machine)]
        if self.traffic.class_size:
            watchers += [
                self.threads.submit(watch.follow_class, self.records[0], self.loads[0].pid)
            ]
        try:
            self.attempt(script)
            if any(load.wait(timeout=self.history.end + 60) not in (0, 1) for load in self.loads):
                raise RuntimeError(f"a load gave no result: see {self.cluster.folder}")
        finally:
            for load in self.loads:
                load.kill()
                load.wait()
            watch.over.set()
        for watcher in watchers:
            watcher.result()

    def carrier(self, role: str, edge: str | None = None) -> str:
        """The node with the most of the class, or of their part on `edge`, by their own record."""
        sources = list(self.watch.class_sources.values())
        sources = [each for each in sources if edge and each[0] == address_of(edge)] or sources
        counts = Counter(name for source in sources for name in source)
        return max(self.cluster.up(role), key=lambda node: counts[node] + counts[address_of(node)])

    def successor(self, edge: str) -> str:
        url = f"http://{address_of(edge)}/v1/lectures/{CLASS_LECTURE}/start?speed=100"
        bands = self.cluster.get(url, self.cluster.token("audit"))["route"]["bands"]
        frame = (CLASS_START + self.now()) * FRAME_RATE
        band = ([band for band in bands if band["start"] <= frame] or bands)[-1]
        address = next(other for other in band["edges"] if other != address_of(edge))
        return next(node for node in self.cluster.roles["edge"] if address_of(node) == address)
