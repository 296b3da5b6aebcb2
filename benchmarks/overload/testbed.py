"""A real cluster in which each edge and stream server has a network interface of its own.

It must run in network, mount and process namespaces of its own, as run.py arranges.
"""

import json
import ssl
import subprocess
import time
import urllib.request
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

HUB = "10.99.0.1"
PORT = 7400
ADMIN_PORT = PORT + 1000
QUEUE_MS = 100
BURST_BYTES = 16_000


def run(line: str) -> str:
    return subprocess.run(line.split(), check=True, capture_output=True, text=True).stdout


@dataclass
class Layout:
    edges: int
    servers: int
    frame_bytes: int
    tls: bool
    settings: list[str] = field(default_factory=list)


class Testbed:
    def __init__(self, program: Path, folder: Path, layout: Layout) -> None:
        self.program, self.folder, self.config = program, folder, folder / "convoy.toml"
        self.edges = [f"edge-{n + 1}" for n in range(layout.edges)]
        self.servers = [f"stream-{n + 1}" for n in range(layout.servers)]
        self.hosts = {node: f"10.99.0.{10 + n}" for n, node in enumerate(self.edges + self.servers)}
        self.hub = {f"store-{n}": f"{HUB}:{7600 + n}" for n in (1, 2, 3)}
        self.hub["director-1"] = f"{HUB}:7700"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.config.write_text("\n".join(self.settings(layout)) + "\n")
        (folder / "library").mkdir()
        hosts = " ".join(self.hosts[edge] for edge in self.edges)
        run(f"{program} keys --config {self.config} create --host {hosts}")
        self.token = run(f"{program} token overload --admin --config {self.config}").strip()
        authority = run(f"{program} keys --config {self.config} authority")
        trust = urllib.request.HTTPSHandler(context=ssl.create_default_context(cadata=authority))
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), trust)
        self.wire_up()

    def settings(self, layout: Layout) -> list[str]:
        edges = [f"{self.hosts[edge]}:{PORT}" for edge in self.edges]
        lines = [
            "version = 1",
            'cluster.etcd = ["127.0.0.1:2379"]',
            f'cluster.directors = ["{self.hub["director-1"]}"]',
            f"cluster.edges = {json.dumps(edges)}",
            "etcd.allow_open = true",
            "tls.allow_plain_text = true",
            'keys.folder = "keys"',
            'library.folder = "library"',
            f"library.frame_bytes = {layout.frame_bytes}",
            f"store.shards = [{json.dumps(list(self.hub.values())[:3])}]",
            *layout.settings,
        ]
        if layout.tls:
            lines += ['tls.certificate = "keys/tls.crt"', 'tls.authority = "keys/tls.crt"']
            lines += ['tls.private_key = "keys/tls.key"']
        addresses = self.hub | {node: f"{host}:{PORT}" for node, host in self.hosts.items()}
        for node, address in addresses.items():
            role = node.split("-")[0]
            lines += [f"[nodes.{node}]", f'role = "{role}"', f'listen = "{address}"']
            lines += [f'data = "{node}"'] if role != "director" else []
        return lines

    def wire_up(self) -> None:
        run("mount -t tmpfs none /run")
        run("ip link set lo up")
        run("ip link add hub type bridge")
        run(f"ip address add {HUB}/24 dev hub")
        run("ip link set hub up")
        for node, host in self.hosts.items():
            run(f"ip netns add {node}")
            run(f"ip link add {node} type veth peer name eth0 netns {node}")
            run(f"ip link set {node} master hub up")
            run(f"ip -n {node} address add {host}/24 dev eth0")
            run(f"ip -n {node} link set eth0 up")
            run(f"ip -n {node} link set lo up")

    def cap(self, node: str, mbit_s: float) -> None:
        """Everything that the node sends passes one queue, as on a real link."""
        bucket = f"tbf rate {mbit_s}mbit burst {BURST_BYTES} latency {QUEUE_MS}ms"
        run(f"tc -n {node} qdisc replace dev eth0 root {bucket}")

    def start(self, node: str, cores: list[int]) -> None:
        command = ["taskset", "-c", ",".join(map(str, cores))]
        if node == "etcd":
            command += ["etcd", "--data-dir", str(self.folder / node)]
        else:
            command += ["ip", "netns", "exec", node] if node in self.hosts else []
            command += [str(self.program), node.split("-")[0], "--name", node]
            command += ["--config", str(self.config)]
        with (self.folder / f"{node}.log").open("a") as log:
            self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def stats(self, node: str) -> dict[str, Any]:
        """Empty if the node does not answer."""
        url = f"https://{self.hosts[node]}:{ADMIN_PORT}/v1/stats"
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {self.token}"})
        try:
            with self.opener.open(request, timeout=1) as response:
                return dict(json.load(response))
        except OSError:
            return {}

    def await_ready(self) -> None:
        run(f"{self.program} positions found --config {self.config}")
        deadline = time.monotonic() + 30
        while not all(self.stats(node).get("ready") for node in self.hosts):
            if time.monotonic() > deadline:
                raise TimeoutError(f"the cluster is not ready: see the logs in {self.folder}")
            time.sleep(0.2)
        time.sleep(2)

    def sent(self, node: str) -> tuple[int, int]:
        """The bytes that the node's link has carried, and the packets that its queue has lost."""
        queue = json.loads(run(f"tc -n {node} -s -j qdisc show dev eth0"))[0]
        return queue["bytes"], queue["drops"]
