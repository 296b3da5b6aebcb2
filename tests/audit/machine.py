"""A scenario's own packet filter, disks and wall clocks. None of it leaves its namespaces."""

import errno
import json
import os
import subprocess
import sysconfig
import time
from collections.abc import Iterable
from pathlib import Path

from cluster import ADMIN_OFFSET, ETCD_PORT, Cluster, port_of

FAKETIME = Path("/usr/lib", sysconfig.get_config_var("MULTIARCH"), "faketime/libfaketimeMT.so.1")


def nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def any_of(numbers: Iterable[int]) -> str:
    return "{ " + ", ".join(map(str, numbers)) + " }"


def prepare_cut(node: str) -> None:
    """Starts to learn the node's connections, which a cut needs to drop what it is sent."""
    nft(
        f"""table ip cut {{
        set flows {{ type inet_service . inet_service; flags dynamic; size 262144; }}
        chain output {{
          type filter hook output priority 0;
          meta skgid {port_of(node)} add @flows {{ tcp sport . tcp dport }}
        }}
        chain input {{ type filter hook input priority 0; }}
    }}"""
    )


def cut(node: str, sending: bool, receiving: bool) -> None:
    rules = []
    if sending:
        rules += [f"tcp sport {port_of(node)}", "tcp sport . tcp dport @flows"]
    if receiving:
        rules += [f"tcp dport {port_of(node)}", "tcp dport . tcp sport @flows"]
    nft("\n".join(f"add rule ip cut input {rule} drop" for rule in rules))


def cut_from(*nodes: str) -> None:
    """Drops only what passes between the prepared node and these."""
    ports = any_of(map(port_of, nodes))
    rules = [f"tcp dport {ports} tcp sport . tcp dport", f"tcp sport {ports} tcp dport . tcp sport"]
    nft("\n".join(f"add rule ip cut input {rule} @flows drop" for rule in rules))


def cut_port(node: str) -> None:
    """Drops the connections that were made to the node, and leaves those that it made."""
    prepare_cut(node)
    nft("\n".join(f"add rule ip cut input tcp {end}port {port_of(node)} drop" for end in "sd"))


def prepare_zone_cuts(cluster: Cluster) -> None:
    """Before any node starts. From then on, each zone's set has the connections that it dialled."""
    lines = ["add table ip zones"]
    for hook in ("input", "output"):
        lines += [f"add chain ip zones {hook} {{ type filter hook {hook} priority 0; }}"]
    for zone in cluster.shape.zones:
        kind = "type inet_service . inet_service; flags dynamic; size 262144;"
        dials = f"tcp flags syn / syn,ack meta skgid {any_of(map(port_of, cluster.members(zone)))}"
        lines += [f"add set ip zones {zone} {{ {kind} }}"]
        lines += [f"add rule ip zones output {dials} add @{zone} {{ tcp sport . tcp dport }}"]
    nft("\n".join(lines))


def cut_zone(cluster: Cluster, zone: str, from_viewers: bool) -> None:
    """Its nodes still reach each other."""

    def ports(nodes: Iterable[str]) -> list[int]:
        return [port_of(node) + offset for node in nodes for offset in (0, ADMIN_OFFSET)]

    inside = cluster.members(zone)
    outside = [ETCD_PORT, *ports(cluster.zone_of.keys() - inside)]
    rules = []
    for dialler in cluster.shape.zones:
        far = any_of(outside if dialler == zone else ports(inside))
        rules += [f"tcp dport {far} tcp sport . tcp dport @{dialler}"]
        rules += [f"tcp sport {far} tcp dport . tcp sport @{dialler}"]
    if from_viewers:
        edges = any_of(port_of(node) for node in inside if node in cluster.roles["edge"])
        rules += [f"tcp {end}port {edges}" for end in "sd"]
    nft("\n".join(f"add rule ip zones input {rule} drop" for rule in rules))


def join_zones() -> None:
    nft("flush chain ip zones input")


def tc(line: str) -> str:
    return subprocess.check_output(["tc", *line.split()], text=True)


def meter(edge: str) -> None:
    """Puts what the edge sends its viewers into one queue, which does not limit it yet."""
    tc("qdisc add dev lo root handle 1: htb direct_qlen 100000")
    tc("class add dev lo parent 1: classid 1:2 htb rate 20gbit burst 10m cburst 10m quantum 65536")
    tc("qdisc add dev lo parent 1:2 handle 2: tbf rate 20gbit burst 10mb latency 100ms")
    match = f"u32 match ip sport {port_of(edge)} 0xffff"
    tc(f"filter add dev lo parent 1: protocol ip {match} flowid 1:2")


def metered_bytes() -> int:
    queues = json.loads(tc("-s -j qdisc show dev lo"))
    return int(next(queue["bytes"] for queue in queues if queue["kind"] == "tbf"))


def cap(bytes_a_second: float) -> None:
    bucket = f"rate {round(bytes_a_second)}bps burst 70kb latency 100ms"
    tc(f"qdisc change dev lo parent 1:2 handle 2: tbf {bucket}")


def heal() -> None:
    nft("delete table ip cut")


def mount_small_disk(folder: Path) -> None:
    """Too small for RocksDB to reserve room for its log, so that the next write feels it fill."""
    folder.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "none", folder], check=True)


def fill_disk(ballast: Path) -> None:
    try:
        with ballast.open("wb", buffering=0) as file:
            while True:
                file.write(bytes(1 << 20))
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise


def with_wall_clock(offset_file: Path) -> dict[str, str]:
    """An environment in which the wall clock follows the file, and the monotonic clock is real."""
    if not FAKETIME.exists():
        raise FileNotFoundError(f"{FAKETIME} is missing: install libfaketime")
    return os.environ | {
        "LD_PRELOAD": str(FAKETIME),
        "FAKETIME_TIMESTAMP_FILE": str(offset_file),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "NO_FAKE_STAT": "1",
    }


def set_wall_clock(offset_file: Path, seconds: int) -> None:
    draft = offset_file.with_suffix(".new")
    draft.write_text(f"{seconds:+}\n")
    draft.rename(offset_file)


def await_wall_clock(cluster: Cluster, node: str, seconds: int) -> None:
    """A node shows its wall clock in which tokens it takes for expired."""
    deadline = time.monotonic() + 5
    while cluster.stats(node, seconds - 300) or not cluster.stats(node, seconds + 300):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{node}'s wall clock has not jumped")
        time.sleep(0.1)
