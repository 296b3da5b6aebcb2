"""A cluster of real processes on this machine. Each node gets a loopback address of its own."""

import json
import os
import random
import re
import subprocess
import time
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

PORT = 7400
ADMIN_PORT = PORT + 1000
WAVE = 20


class Cluster:
    def __init__(self, convoy: Path, folder: Path, counts: dict[str, int], capacity: int, cleanup: ExitStack) -> None:
        self.convoy, self.folder, self.capacity, self.cleanup = convoy, folder, capacity, cleanup
        self.web = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        self.names = [f"{role}-{n}" for role, count in counts.items() for n in range(count)]
        network = f"127.{random.randrange(2, 250)}"
        self.hosts = {
            name: f"{network}.{n // 250}.{n % 250 + 1}"
            for n, name in enumerate(["etcd", *self.names])
        }
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.config = folder / "convoy.toml"
        self.config.write_text(self.settings())
        self.command("keys", "create")
        self.admin_token = self.command("token", "--admin", "benchmark")
        self.viewer_token = self.command("token", "benchmark")

    def of_role(self, role: str) -> list[str]:
        return [name for name in self.names if name.startswith(role)]

    def addresses(self, role: str) -> str:
        return json.dumps([f"{self.hosts[n]}:{PORT}" for n in self.of_role(role)])

    def settings(self) -> str:
        return f"""version = 1
            cluster.etcd = ["{self.hosts["etcd"]}:{PORT}"]
            cluster.directors = {self.addresses("director")}
            cluster.edges = {self.addresses("edge")}
            etcd.allow_open = true
            tls.allow_plain_text = true
            edge = {{ capacity = {self.capacity}, threads = 1 }}
            keys = {{ folder = "keys" }}
            store = {{ shards = [{self.addresses("store")}] }}
            """

    def command(self, *words: str) -> str:
        environment = {**os.environ, "CONVOY_CONFIG": str(self.config)}
        return subprocess.check_output([self.convoy, *words], env=environment, text=True).strip()

    def spawn(self, name: str, words: list[str]) -> None:
        with (self.folder / f"{name}.log").open("w") as log:
            process = subprocess.Popen(words, cwd=self.folder, stdout=log, stderr=log)
        self.processes[name] = process
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)

    def start(self) -> None:
        client, peer = (f"http://{self.hosts['etcd']}:{port}" for port in (PORT, ADMIN_PORT))
        etcd = ["etcd", f"--initial-cluster=default={peer}"]
        etcd += [f"--listen-client-urls={client}", f"--advertise-client-urls={client}"]
        etcd += [f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}"]
        self.spawn("etcd", etcd)
        # Nodes that share a few cores and start all at once starve the store and the director.
        for role in ("director", "store", "stream", "edge"):
            names = self.of_role(role)
            for first in range(0, len(names), WAVE):
                self.start_wave(role, names[first : first + WAVE])

    def start_wave(self, role: str, names: list[str]) -> None:
        for name in names:
            words = [str(self.convoy), role, f"--name={name}", f"--config={self.config}"]
            words += [f"--listen={self.hosts[name]}:{PORT}"]
            self.spawn(name, words + [f"--data={name}"] * (role != "director"))
        if role == "store":
            self.command("positions", "found")
        seconds_until(lambda: all(map(self.is_ready, reversed(names))))

    def is_ready(self, name: str) -> bool:
        try:
            return bool(self.stats(name)["ready"])
        except OSError:
            return False

    def get(self, name: str, port: int, path: str, token: str) -> Any:
        url = f"http://{self.hosts[name]}:{port}{path}"
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
        with self.web.open(request, timeout=2) as answer:
            return json.load(answer)

    def stats(self, name: str) -> Any:
        return self.get(name, ADMIN_PORT, "/v1/stats", self.admin_token)

    def await_leader(self) -> str:
        """The elected director, once it has every node."""
        directors = self.of_role("director")
        seconds_until(lambda: len(self.names) in map(self.nodes_up, directors), pause=0.5)
        return max(directors, key=self.nodes_up)

    def published_map(self) -> Any:
        return self.get("edge-0", PORT, "/v1/map", self.viewer_token)

    def shows(self, edge: str) -> bool:
        return any(entry["name"] == edge for entry in self.published_map()["edges"])

    def nodes_up(self, director: str) -> int:
        try:
            status = self.get(director, ADMIN_PORT, "/v1/admin/status", self.admin_token)
        except OSError:
            return 0
        return sum(node["state"] == "up" for node in status["nodes"])

    def traffic(self, director: str) -> dict[str, tuple[int, int]]:
        """The bytes that the director has sent and received on each of its links."""
        words = ["ss", "-HtinO", "state", "established", "src", f"{self.hosts[director]}:{PORT}"]
        text = subprocess.check_output(words, text=True)
        links = re.findall(r"(\S+:\d+)\s+[a-z].*bytes_sent:(\d+).*bytes_received:(\d+)", text)
        return {peer: (int(sent), int(received)) for peer, sent, received in links}

    def cpu_seconds(self, name: str) -> float:
        fields = Path(f"/proc/{self.processes[name].pid}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def seconds_until(condition: Callable[[], bool], pause: float = 0.02) -> float:
    start = time.monotonic()
    while not condition():
        if time.monotonic() - start > 60:
            raise TimeoutError("the cluster did not get there within a minute")
        time.sleep(pause)
    return round(time.monotonic() - start, 2)
