"""One row's run: sets the limit, climbs past it, does the row's damage, and sums up."""

import argparse
import json
import os
import subprocess
import time
from collections import Counter
from pathlib import Path
from typing import Any

from rows import Row, plan_for, write_trace
from testbed import HUB, Layout, Testbed, run

Sample = dict[str, Any]
SAMPLE_EVERY = 0.5
SLOTS_IN_ALL = 900
# Viewers who come before this share of the limit has are judged apart: none is the newest.
EARLY_SHARE = 0.25
HICCUP_SECONDS = 2


def guess_limit(row: Row, frame_bytes: int, mbit_s: float) -> float:
    """Only sets the demand. What the nodes really hold is measured."""
    if row.resource == "slots":
        return SLOTS_IN_ALL / 0.8
    if row.resource == "link":
        return row.nodes * mbit_s * 125_000 / (frame_bytes * 26.3 + 1000)
    per_core = 1e6 / (90 + frame_bytes / 50) * (3 if row.role == "stream" else 1)
    return row.nodes * per_core / (1 + row.rivals)


class Trial:
    def __init__(self, row: Row, folder: Path, options: argparse.Namespace) -> None:
        self.row, self.folder, self.seed = row, folder, options.seed
        self.mbit_s = options.mbit_s or (30 if options.frame_bytes < 1000 else 200)
        slots = SLOTS_IN_ALL // row.nodes if row.resource == "slots" else 1_000_000
        settings = [f"stream.slots = {slots}"]
        settings += [f"{row.role}.link_mbit_s = {self.mbit_s}"] if row.stated else []
        settings += ["edge.capacity = 1"] if row.closed else []
        edges, servers = 3, row.nodes
        if row.role == "edge":
            edges, servers = row.nodes, 6 if row.resource == "processor" else 2
        layout = Layout(edges, servers, options.frame_bytes, options.tls, settings)
        self.bed = Testbed(options.program.resolve(), folder, layout)
        self.short = self.bed.edges if row.role == "edge" else self.bed.servers
        self.limit = options.limit or guess_limit(row, options.frame_bytes, self.mbit_s)
        self.plan = plan_for(row, self.limit, edges)
        cores = sorted(os.sched_getaffinity(0))
        own = row.nodes if row.resource == "processor" else 0
        self.own_cores = {node: [core] for node, core in zip(self.short, cores[:own])}
        self.other_cores = cores[own:]
        os.sched_setaffinity(0, self.other_cores)
        self.faults: list[str] = []
        self.samples: list[Sample] = []
        self.start = 0.0

    def launch(self, node: str) -> None:
        self.bed.start(node, self.own_cores.get(node, self.other_cores))

    def add_rival(self, node: str) -> None:
        loop = ["taskset", "-c", str(self.own_cores[node][0]), "sh", "-c", "while :; do :; done"]
        subprocess.Popen(loop)

    def replay(self, name: str, numbers: range) -> subprocess.Popen[bytes]:
        path = self.folder / name
        write_trace(path.with_suffix(".csv"), self.row, self.plan, numbers, self.seed)
        command = [str(self.bed.program), "load", f"--config={self.bed.config}", "--json"]
        command += [f"--trace={path}.csv", f"--save={path}.part", f"--start={self.start}"]
        command += [f"--until={self.plan.end}", f"--threads={len(self.other_cores)}"]
        with path.with_suffix(".log").open("w") as log:
            return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=log)

    def perform(self) -> dict[str, Any]:
        for node in self.short:
            if self.row.resource == "link":
                self.bed.cap(node, self.mbit_s)
            for _ in range(self.row.rivals):
                self.add_rival(node)
        for node in ["etcd", *self.bed.hub, *self.bed.hosts]:
            self.launch(node)
        self.bed.await_ready()
        self.start = round(time.time() + 3, 3)
        early = round(EARLY_SHARE * self.limit)
        loads = [self.replay("early", range(early))]
        loads += [self.replay("later", range(early, self.plan.viewers))]
        for when, event in self.plan.events:
            self.watch_until(when)
            self.strike(event)
        self.watch_until(self.plan.end - 1)
        for load in loads:
            load.wait()
        (self.folder / "samples.json").write_text(json.dumps(self.samples))
        return self.admission() | self.settling() | self.promises()

    def now(self) -> float:
        return time.time() - self.start

    def watch_until(self, end: float) -> None:
        while self.now() < end:
            nodes = {node: self.bed.stats(node) for node in self.bed.hosts}
            # A node that is too busy to answer keeps its last figures.
            last = self.samples[-1]["nodes"] if self.samples else {}
            for node in (node for node in nodes if self.bed.processes[node].poll() is None):
                nodes[node] = nodes[node] or dict(last.get(node, {}))
            for node in self.short if self.row.resource == "link" else []:
                nodes[node]["link_bytes"], nodes[node]["link_drops"] = self.bed.sent(node)
            self.samples.append({"time": self.now(), "nodes": nodes})
            time.sleep(max(0, min(SAMPLE_EVERY, end - self.now())))

    def strike(self, event: str) -> None:
        if event == "seek":
            return
        how, _, role = event.partition(" ")
        nodes = {"": self.short, "edge": self.bed.edges, "stream": self.bed.servers}[role]
        node = max(nodes, key=lambda node: self.total(self.samples[-1], [node], "load"))
        if how == "hiccup":
            self.bed.cap(node, self.row.hiccup * self.recent_mbit_s(node))
            time.sleep(HICCUP_SECONDS)
            return self.bed.cap(node, self.mbit_s)
        if how == "halve" and self.row.resource == "link":
            return self.bed.cap(node, self.mbit_s / 2)
        if how == "halve":
            return self.add_rival(node)
        self.faults.append(f"--fault={self.now():.3f}:{how}:{node}")
        if how == "cut":
            # The viewers' connections to it, and nothing else that the hub exchanges with it.
            for end in ("sport", "dport"):
                run(f"ip -n {node} rule add to {HUB} ipproto tcp {end} 7400 blackhole")
            return
        self.bed.processes[node].kill()
        self.bed.processes[node].wait()
        if how == "restart":
            self.watch_until(self.now() + 4)
            self.launch(node)

    def total(self, sample: Sample, nodes: list[str], name: str) -> float:
        return float(sum(sample["nodes"][node].get(name, 0) for node in nodes))

    def recent_mbit_s(self, node: str) -> float:
        before, after = self.samples[-5], self.samples[-1]
        sent = self.total(after, [node], "link_bytes") - self.total(before, [node], "link_bytes")
        return float(sent / (after["time"] - before["time"]) / 125_000)

    def admission(self) -> dict[str, Any]:
        """What the nodes hold is their capacity over the least cost of a viewer in any 5 s."""
        calm_until = self.plan.events[0][0] if self.plan.events else self.plan.end
        calm = [sample for sample in self.samples if sample["time"] <= calm_until]
        counted = "fed_viewers" if self.row.role == "edge" else "streams"
        loads = [self.total(sample, self.short, counted) for sample in calm]
        admitted = sum(loads[-8:]) / 8
        meter, capacity = "link_bytes", self.mbit_s * 125_000.0
        if self.row.resource == "processor":
            meter, capacity = "cpu_seconds", 1 / (1 + self.row.rivals)
        holds = float(SLOTS_IN_ALL) if self.row.resource == "slots" else 0.0
        # While viewers are being added, their bytes lag behind their count.
        skipped = len(calm) - 12 if self.row.resource == "link" else 0
        for first in range(skipped, len(calm) - 10 if holds == 0 else 0):
            before, after = calm[first], calm[first + 10]
            used = self.total(after, self.short, meter) - self.total(before, self.short, meter)
            viewers = sum(loads[first : first + 11]) / 11
            if viewers > admitted / 2 and used > 0:
                seconds = after["time"] - before["time"]
                holds = max(holds, self.row.nodes * capacity * viewers * seconds / used)
        reserve = 1 / self.row.nodes if self.row.nodes > 1 else 0.1
        asked = [self.total(sample, self.bed.edges, "refused") for sample in (calm[-9], calm[-1])]
        refusal_rate = (asked[1] - asked[0]) / (calm[-1]["time"] - calm[-9]["time"])
        return {
            "demand": self.plan.viewers,
            "hold": round(holds),
            "admitted": round(admitted),
            "percent_of_hold_less_reserve": round(100 * admitted / max(holds * (1 - reserve), 1)),
            "refusals_a_second_an_edge": round(refusal_rate / len(self.bed.edges)),
        }

    def settling(self) -> dict[str, Any]:
        """When a viewer was last let go, or a packet last lost, after the first event."""

        def by_shortage(sample: Sample, name: str) -> Counter[str]:
            edges = (sample["nodes"][edge].get(name, {}) for edge in self.bed.edges)
            return sum(map(Counter, edges), Counter())

        def harm(sample: Sample) -> float:
            let_go = by_shortage(sample, "let_go").total()
            return let_go + self.total(sample, self.short, "link_drops")

        result: dict[str, Any] = {
            "refused_for": by_shortage(self.samples[-1], "refused_for"),
            "let_go": by_shortage(self.samples[-1], "let_go"),
            "handed_over": self.total(self.samples[-1], self.bed.edges, "handovers_offered"),
            "viewers_at_end": self.total(self.samples[-1], self.bed.edges, "fed_viewers"),
        }
        if self.row.closed:
            most = max(map(self.recent_mbit_s, self.short))
            result["retries_percent_of_link"] = round(100 * most / self.mbit_s, 1)
        if "hiccup" in self.row.events:
            calm = [sample for sample in self.samples if sample["time"] <= self.plan.events[0][0]]
            first, last = calm[-1], self.samples[-1]
            rooms = ([self.total(s, [node], "room") for s in (first, last)] for node in self.short)
            result["least_room_kept"] = round(min(now / then for then, now in rooms), 2)
            result["handed_over"] -= self.total(first, self.bed.edges, "handovers_offered")
        if "halve" in self.row.events:
            pairs = zip(self.samples, self.samples[1:])
            harmed = [after["time"] for before, after in pairs if harm(after) > harm(before)]
            result["settled_s"] = round(max([0, *(t - self.plan.events[0][0] for t in harmed)]), 1)
        return result

    def promises(self) -> dict[str, Any]:
        reports = {}
        for name in ("early", "later"):
            command = [str(self.bed.program), "report", "--json", *self.faults]
            done = subprocess.run([*command, self.folder / f"{name}.part"], capture_output=True)
            (self.folder / f"{name}.json").write_bytes(done.stdout)
            reports[name] = json.loads(done.stdout)
        broken = {
            f"{name} {promise}": count
            for name, report in reports.items()
            for promise, count in report["violations"].items()
            if count > 0 and promise != "fraction"  # Nobody has had time to merge.
        }
        both = reports.values()
        return {
            "violations": broken,
            "early_viewers": reports["early"]["students"],
            "first_frame_max_ms": max(report["first_frame_ms"]["max"] for report in both),
            "victims": sum(report["recovery_ms"]["viewers"] for report in both),
            "recovery_max_ms": max(report["recovery_ms"]["max"] for report in both),
            "unexplained_outages": sum(report["unexplained_outages"] for report in both),
            "generator_lag_ms": max(report["generator"]["lag_ms"]["max"] for report in both),
        }
