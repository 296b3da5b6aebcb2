#!/usr/bin/env python3
"""Offers a proxy on one core real players at each rate, and prints how many get a frame a second.

It has the settings of `convoy proxy`. Players leave after their stay, with a frame or without.
"""

import argparse
import json
import os
import subprocess
import time
from pathlib import Path

from cluster import Cluster, Shape
from rig import Load, own_cluster, plays, processor_seconds

SITE = "127.0.0.1:10443"
# The count begins once every queue has filled.
COUNT_FROM = 6
COUNT_TO = 14


def start_proxy(cluster: Cluster, name: str, core: int) -> int:
    folder = cluster.folder
    site, authority, settings = folder / "site.pem", folder / "authority.crt", folder / "proxy.conf"
    site.write_text("".join((folder / f"keys/tls.{part}").read_text() for part in ("crt", "key")))
    printing = [str(cluster.program), "keys", "authority", f"--config={cluster.config}"]
    authority.write_bytes(subprocess.check_output(printing))
    flags = (f"--listen={SITE}", f"--certificate={site}", f"--authority={authority}")
    # nginx would count the machine's cores.
    settings.write_text(cluster.operate("proxy", name, *flags).replace("ses auto;", "ses 1;"))
    command = ["haproxy", "-f", str(settings)]
    if name == "nginx":
        own = f"daemon off; pid {folder}/pid; error_log stderr;"
        command = ["nginx", "-e", "stderr", "-c", str(settings), "-g", own]
    with (folder / "proxy.log").open("w") as log:
        return subprocess.Popen(["taskset", "-c", str(core), *command], stderr=log).pid


def first_frames(load: Load) -> list[float]:
    firsts: dict[str, float] = {}
    for folder in load.folders:
        with (folder / "record").open() as record:
            for micros, student, *_ in (line.split(",") for line in record if ",shown," in line):
                firsts.setdefault(student, int(micros) / 1e6)
    return list(firsts.values())


def offer(cluster: Cluster, proxy: int, rate: int, stay: float, turn: int) -> dict[str, object]:
    rows = plays(rate * COUNT_TO, COUNT_TO, turn, f"t{turn}s")
    rows += [(at + stay, student, "stop", lecture, "") for at, student, _, lecture, _ in rows]
    load = Load(cluster, rows, round(rate * stay), COUNT_TO, "--record=record", "--threads=2")
    load.wait_until(COUNT_FROM)
    before = processor_seconds(proxy)
    load.wait_until(COUNT_TO)
    spent = processor_seconds(proxy) - before
    report = load.report()
    admitted = sum(COUNT_FROM <= at < COUNT_TO for at in first_frames(load))
    return {
        "offered_per_second": rate,
        "admitted_per_second": round(admitted / (COUNT_TO - COUNT_FROM)),
        "cpu_percent": round(100 * spent / (COUNT_TO - COUNT_FROM)),
        "dials_per_second": round(report["connections_opened"] / COUNT_TO),
        "refused": report["refused"],
        "generator_overloaded": report["generator"]["overloaded"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("convoy", type=Path)
    parser.add_argument("proxy", choices=("nginx", "haproxy"))
    parser.add_argument("rates", type=int, nargs="+", help="newcomers a second")
    parser.add_argument("--stay", type=float, default=2, help="seconds")
    options = parser.parse_args()
    with own_cluster(options.convoy, Shape(3, 5000, 10_000, edges=3)) as cluster:
        core, *others = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, others)
        site = f'proxy.url = "https://{SITE}"\ntls.authority = "keys/tls.crt"\n'
        cluster.config.write_text(site + cluster.config.read_text())
        cluster.start(*cluster.nodes)
        proxy = start_proxy(cluster, options.proxy, core)
        cluster.await_ready(*cluster.nodes)
        time.sleep(2)  # For the proxy's health checks.
        for turn, rate in enumerate(options.rates):
            print(json.dumps(offer(cluster, proxy, rate, options.stay, turn)), flush=True)


if __name__ == "__main__":
    main()
