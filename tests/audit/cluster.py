"""Real nodes on the loopback interface of the audit's own network namespace."""

import base64
import hmac
import json
import os
import shutil
import signal
import ssl
import subprocess
import time
import urllib.request
from dataclasses import dataclass
from itertools import cycle
from pathlib import Path
from typing import Any

ETCD_PORT = 2379
ETCD = f"127.0.0.1:{ETCD_PORT}"
ADMIN_OFFSET = 1000
PORTS = {"edge": 7400, "stream": 7500, "store": 7600, "director": 7700}


class Broken(Exception):
    """The cluster did not do what the docs say."""


@dataclass(frozen=True)
class Shape:
    stream_servers: int
    slots: int
    edge_capacity: int
    edges: int = 4
    directors: int = 1
    tls: bool = False
    replicas: int = 3
    spare_stores: int = 0
    zones: tuple[str, ...] = ()  # Each role's nodes are dealt over them. etcd stands outside.


def port_of(node: str) -> int:
    role, number = node.split("-")
    return PORTS[role] + int(number)


def address_of(node: str) -> str:
    return f"127.0.0.1:{port_of(node)}"


class Cluster:
    def __init__(self, program: Path, folder: Path, shape: Shape) -> None:
        self.program, self.folder, self.shape = program, folder, shape
        self.config = folder / "convoy.toml"
        counts = {"store": shape.replicas + shape.spare_stores, "director": shape.directors}
        counts |= {"stream": shape.stream_servers, "edge": shape.edges}
        self.roles = {r: [f"{r}-{n + 1}" for n in range(count)] for r, count in counts.items()}
        self.nodes = ["etcd", *(node for nodes in self.roles.values() for node in nodes)]
        self.spares = self.roles["store"][shape.replicas :]
        self.zone_of = {
            node: zone for nodes in self.roles.values() for node, zone in zip(nodes, cycle(shape.zones))
        }
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.down: set[str] = set()
        self.founded = False
        # Not in the config, which earlier releases must read too.
        os.environ["CONVOY_ETCD_ALLOW_OPEN"] = "true"
        self.environments: dict[str, dict[str, str]] = {}
        self.config.write_text(self.settings())
        (folder / "library/lectures").mkdir(parents=True)
        create: list[str | Path] = [program, "keys", "create", "--config", self.config]
        subprocess.run(create, check=True, capture_output=True)
        self.keys = (folder / "keys/token.keys").read_text().splitlines()
        self.tls = ssl.create_default_context(cafile=folder / "keys/tls.crt") if shape.tls else None
        self.opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls)
        )

    def settings(self) -> str:
        listed = {r: json.dumps([address_of(n) for n in nodes]) for r, nodes in self.roles.items()}
        shard = [address_of(node) for node in self.roles["store"] if node not in self.spares]
        lines = [
            "version = 1",
            f'cluster = {{etcd = ["{ETCD}"], directors = {listed["director"]}, '
            f'edges = {listed["edge"]}}}',
            'keys.folder = "keys"',
            'library.folder = "library"',
            f"stream.slots = {self.shape.slots}",
            f"edge.capacity = {self.shape.edge_capacity}",
            f"store.shards = [{json.dumps(shard)}]",
        ]
        if self.shape.tls:
            lines += ['tls.certificate = "keys/tls.crt"', 'tls.authority = "keys/tls.crt"']
            lines += ['tls.private_key = "keys/tls.key"']
        for role, nodes in self.roles.items():
            for node in nodes:
                lines += [f"[nodes.{node}]", f'role = "{role}"', f'listen = "{address_of(node)}"']
                lines += [f'data = "{node}"'] if role != "director" else []
                lines += [f'zone = "{self.zone_of[node]}"'] if self.zone_of else []
        return "\n".join(lines) + "\n"

    def token(self, name: str, admin: bool = False, lasts: float = 3600, **more: object) -> str:
        def encode(data: bytes) -> str:
            return base64.urlsafe_b64encode(data).decode().rstrip("=")

        keys = [line.split() for line in self.keys if line and not line.startswith("#")]
        key_id, secret = [key for key in keys if key[0].startswith("admin-") == admin][-1]
        audience = "convoy-admin" if admin else "convoy"
        claims = {"aud": audience, "sub": name, "exp": int(time.time() + lasts)}
        claims |= more if admin else {"lectures": "all"} | more
        parts = ({"alg": "HS256", "kid": key_id}, claims)
        signed = ".".join(encode(json.dumps(part).encode()) for part in parts)
        return f"{signed}.{encode(hmac.digest(secret.encode(), signed.encode(), 'sha256'))}"

    def fetch(self, url: str, token: str) -> bytes:
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
        with self.opener.open(request, timeout=1) as response:
            return bytes(response.read())

    def get(self, url: str, token: str) -> dict[str, Any]:
        return dict(json.loads(self.fetch(url, token)))

    def stats(self, node: str, token_lasts: float = 3600) -> dict[str, Any]:
        """Empty if the node does not answer."""
        url = f"http://127.0.0.1:{port_of(node) + ADMIN_OFFSET}/v1/stats"
        try:
            return self.get(url, self.token("audit", admin=True, lasts=token_lasts))
        except OSError:
            return {}

    def operate(self, command: str, *words: str | Path) -> str:
        line: list[str | Path] = [self.program, command, "--config", self.config, *words]
        done = subprocess.run(line, capture_output=True, text=True, check=False)
        if done.returncode:
            raise Broken(f"convoy {command} {words[0]} failed: {done.stderr.strip()}")
        return done.stdout

    def exported_frames(self, student: str) -> list[int]:
        exported = json.loads(self.operate("positions", "export", student))
        return [position["frame"] for position in exported["positions"]]

    def retire(self, node: str) -> None:
        self.nodes.remove(node)

    def start(self, *nodes: str) -> None:
        for node in nodes:
            command: list[str | Path]
            if node == "etcd":
                command = ["etcd", "--data-dir", self.folder / node]
                command += [
                    f"--{kind}-client-urls=http://{ETCD}" for kind in ("listen", "advertise")
                ]
            else:
                command = [
                    self.program,
                    node.split("-")[0],
                    "--config",
                    self.config,
                    "--name",
                    node,
                ]
            # A group for each node lets the packet filter tell whose a socket is.
            group = None if node == "etcd" else port_of(node)
            with (self.folder / f"{node}.log").open("a") as log:
                self.processes[node] = subprocess.Popen(
                    command, stdout=log, stderr=log, group=group, env=self.environments.get(node)
                )
            self.down.discard(node)
        if not self.founded and set(self.roles["store"]) - set(self.spares) <= set(self.processes):
            self.found_store()

    def found_store(self) -> None:
        """Releases up to 0.6.0 have no such command, and found one unasked."""
        self.founded = True
        if " found " in self.operate("positions", "--help"):
            self.operate("positions", "found")

    def await_ready(self, *nodes: str) -> None:
        deadline = time.monotonic() + 30
        for node in set(nodes) - {"etcd"}:
            while not self.stats(node).get("ready"):
                if time.monotonic() > deadline:
                    raise TimeoutError(f"{node} is not ready: see {self.folder / node}.log")
                time.sleep(0.05)

    def restart(self, *nodes: str) -> None:
        """As systemd does: each starts when it has ended. Returns once all answer."""
        stopping = set(nodes)
        for node in nodes:
            self.processes[node].terminate()
        while stopping or not all(map(self.stats, nodes)):
            for node in [node for node in nodes if self.processes[node].poll() is not None]:
                if node not in stopping:
                    raise Broken(f"{node} does not start: see {self.folder / node}.log")
                stopping.remove(node)
                self.start(node)
            time.sleep(0.05)

    def kill(self, *nodes: str) -> None:
        self.down.update(nodes)
        for node in nodes:
            self.processes[node].kill()

    def reap(self, *nodes: str) -> None:
        for node in nodes:
            self.processes[node].wait()

    def freeze(self, *nodes: str) -> None:
        self.down.update(nodes)
        for node in nodes:
            self.processes[node].send_signal(signal.SIGSTOP)
        for node in nodes:
            os.waitid(os.P_PID, self.processes[node].pid, os.WSTOPPED)

    def wake(self, *nodes: str) -> None:
        for node in nodes:
            self.processes[node].send_signal(signal.SIGCONT)
        self.down.difference_update(nodes)

    def swap_disk(self, node: str, old_copy: Path | None) -> None:
        self.reap(node)
        shutil.rmtree(self.folder / node)
        if old_copy:
            old_copy.rename(self.folder / node)

    def copy_disk(self, node: str) -> Path:
        """Of a node that is frozen or dead."""
        return Path(shutil.copytree(self.folder / node, self.folder / f"{node}.old"))

    def up(self, role: str) -> list[str]:
        return [node for node in self.roles[role] if node not in self.down]

    def members(self, zone: str) -> list[str]:
        return [node for node, own in self.zone_of.items() if own == zone]

    def crashed(self) -> list[str]:
        return [n for n, p in self.processes.items() if n not in self.down and p.poll() is not None]

    def resident_mib(self, node: str) -> int:
        pages = Path(f"/proc/{self.processes[node].pid}/statm").read_text().split()[1]
        return int(pages) * os.sysconf("SC_PAGESIZE") >> 20
