"""A real cluster with TLS, and real players, in a network of their own. It needs root."""

import json
import os
import random
import resource
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from cluster import Cluster, Shape

LECTURES = 12_000
VIEWERS_PER_PART = 5000

Row = tuple[float, str, str, int, str]


def plays(viewers: int, seconds: float, seed: int, prefix: str = "s") -> list[Row]:
    """Even arrivals, at any position of lectures that are as unevenly popular as on release night."""
    draw = random.Random(seed)
    lectures = draw.choices(range(LECTURES), [1 / (n + 1) for n in range(LECTURES)], k=viewers)
    return [
        (seconds * n / viewers, f"{prefix}{n}", "play", lecture, str(draw.randrange(3000)))
        for n, lecture in enumerate(lectures)
    ]


def processor_seconds(pid: int) -> float:
    """Of a process and its living children."""
    tasks = list(Path(f"/proc/{pid}/task").iterdir())
    children = [int(child) for task in tasks for child in (task / "children").read_text().split()]
    own = sum(int((task / "schedstat").read_text().split()[0]) for task in tasks) / 1e9
    return own + sum(map(processor_seconds, children))


@contextmanager
def own_cluster(program: Path, shape: Shape) -> Iterator[Cluster]:
    """Runs this script again in namespaces of its own, whose end kills all that it started."""
    if os.getpid() != 1:
        flags = ["--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", ["unshare", *flags, sys.executable, "-B", *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    # The players share one address, and would run out of ports.
    Path("/proc/sys/net/ipv4/tcp_max_tw_buckets").write_text("0")
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("11000 65000")
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    folder = Path(tempfile.mkdtemp(prefix="convoy-failover-"))
    cluster = Cluster(program.resolve(), folder, shape)
    # Each edge would take all these cores for its own.
    cluster.config.write_text("edge.threads = 1\n" + cluster.settings())
    yield cluster
    # A failure leaves the logs.
    cluster.kill(*cluster.nodes)
    cluster.reap(*cluster.nodes)
    shutil.rmtree(folder)


class Load:
    """`convoy load`, in as many processes as the limit on open files calls for."""

    def __init__(self, cluster: Cluster, rows: list[Row], viewers: int, until: float, *flags: str):
        self.cluster = cluster
        trace = cluster.folder / "trace.csv"
        lines = (f"{at:.4f},{','.join(map(str, rest))}\n" for at, *rest in sorted(rows))
        trace.write_text("time,student,action,lecture,value\n" + "".join(lines))
        self.start = time.time() + 2
        count = -(-viewers // VIEWERS_PER_PART)
        command = [str(cluster.program), "load", f"--config={cluster.config}", f"--trace={trace}"]
        command += [f"--start={self.start:.3f}", f"--until={until}", "--save=part", *flags]
        self.folders = [Path(tempfile.mkdtemp(dir=cluster.folder)) for _ in range(count)]
        self.parts: list[subprocess.Popen[bytes]] = []
        for number, folder in enumerate(self.folders):
            with (folder / "log").open("w") as log:
                part = [*command, f"--part={number + 1}/{count}"]
                self.parts.append(subprocess.Popen(part, cwd=folder, stdout=log, stderr=log))

    def now(self) -> float:
        return time.time() - self.start

    def wait_until(self, second: float) -> None:
        time.sleep(max(second - self.now(), 0))

    def report(self, *flags: str) -> dict[str, Any]:
        for part in self.parts:
            part.wait()
        saved = [str(folder / "part") for folder in self.folders]
        command = [str(self.cluster.program), "report", "--json", *saved, *flags]
        return dict(json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout))
