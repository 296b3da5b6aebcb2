#!/usr/bin/env python3
"""Fails real nodes under load, and judges what the clients saw. Needs root."""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue

import report
import web
from calm import check_handed_back
from checks import check_admissions, check_clients, check_nodes, check_targets, read_back
from cluster import Cluster
from judge import judge_records
from report import Result
from scenarios import SCENARIOS
from stage import Stage
from traffic import SETTLED, Traffic, write_trace


def conditions(stage: Stage) -> Result:
    """How full the cluster was, and whether the machine kept up."""
    samples = stage.watch.between(SETTLED - 2, stage.history.end)
    slots = statistics.median(sample.used_slots for sample in samples) / stage.traffic.slots
    reports = [json.loads(record.with_suffix(".json").read_text()) for record in stage.records]
    lags = ("lag_ms", "read_lag_ms", "action_lag_ms")
    # A record does not say what ran out. An edge that restarted has forgotten it.
    short_of: Counter[str] = Counter()
    for edge in stage.cluster.up("edge"):
        short_of += stage.cluster.stats(edge).get("refused_for", {})
    return {
        "slots_used_percent": round(100 * slots),
        "largest_edge_mib": max(sample.largest_edge_mib for sample in samples),
        "busiest_edge_percent": round(100 * max(sample.busiest for sample in samples)),
        "short_of": short_of,
        "load_average": round(os.getloadavg()[0], 1),
        "generator": {lag: max(part["generator"][lag]["max"] for part in reports) for lag in lags},
        "machine_stalls": stage.watch.stalls,
    }


def run_scenario(name: str, folder: Path, options: argparse.Namespace) -> Result:
    scenario = SCENARIOS[name]
    traffic = Traffic(options.scale, scenario.seconds, options.seed, scenario.class_size)
    scenario.adapt(traffic)
    # The web player always keeps video.
    rows = traffic.rows_in_time()
    rows, web_rows = web.split(rows) if options.web and traffic.buffer else (rows, [])
    write_trace(folder / "trace.csv", rows)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    # libfaketime names files there after process ids, which other scenarios use too.
    subprocess.run(["mount", "-t", "tmpfs", "none", "/dev/shm"], check=True)
    cluster = Cluster(options.program.resolve(), folder, traffic.shape)
    scenario.prepare(cluster)
    cluster.start(*cluster.nodes)
    cluster.await_ready(*(node for node in cluster.nodes if node not in cluster.spares))
    stage = Stage(cluster, traffic, scenario.sampling)
    stage.perform(scenario.script, web_rows)
    stage.history.write(folder / "history.json")
    result = conditions(stage)
    (folder / "samples.json").write_text(json.dumps(stage.watch.samples))
    broken = check_clients(stage) + check_nodes(stage)
    cluster.kill(*cluster.nodes)
    viewers = judge_records(stage.records + stage.web_records, stage.history)
    broken += check_admissions(stage, viewers) + scenario.check(stage, viewers)
    broken += scenario.healing(stage, viewers) + check_handed_back(stage, viewers)
    broken += check_targets(stage, viewers) + read_back(stage, viewers)
    stage.attempt(scenario.afterwards)
    broken += stage.broken
    result |= {"aims": stage.aims, "notes": stage.notes}
    names = {row[1] for row in web_rows}
    result["web"] = {
        "viewers": len(names),
        "victims": sum(len(viewer.hits) for viewer in viewers if viewer.student in names),
        "violations": sum(len(viewer.violations) for viewer in viewers if viewer.student in names),
    }
    return report.sum_up(viewers, stage.history, broken) | result


def run_isolated(name: str, cores: list[int], options: argparse.Namespace) -> Result:
    """Its own network and mounts keep the faults from all else, and no node outlives it."""
    folder, began = Path(tempfile.mkdtemp(prefix=f"convoy-audit-{name}-")), time.monotonic()
    command = ["taskset", "-c", ",".join(map(str, cores))]
    command += ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
    command += [sys.executable, "-B", __file__, name, f"--inside={folder}"]
    command += [
        f"--scale={options.scale}",
        f"--seed={options.seed}",
        f"--program={options.program}",
    ]
    command += ["--web"] * options.web
    # These could point the nodes at a real cluster's store.
    environment = {key: text for key, text in os.environ.items() if not key.startswith("CONVOY_")}
    done = subprocess.run(command, stdout=subprocess.PIPE, env=environment, check=False)
    result = {"scenario": name, "seconds": round(time.monotonic() - began)}
    result |= json.loads(done.stdout) if done.returncode == 0 else {}
    if options.keep or result.get("violations") != {}:
        return result | {"evidence": str(folder)}
    shutil.rmtree(folder)
    return result


def run_all(names: list[str], options: argparse.Namespace) -> Iterator[Result]:
    cores = sorted(os.sched_getaffinity(0))
    free: SimpleQueue[list[int]] = SimpleQueue()
    for job in range(options.jobs):
        free.put(cores[job :: options.jobs])

    def run_on_own_cores(name: str) -> Result:
        own = free.get()
        try:
            return run_isolated(name, own, options)
        finally:
            free.put(own)

    with ThreadPoolExecutor(options.jobs) as pool:
        yield from pool.map(run_on_own_cores, [n for n in names if not SCENARIOS[n].alone])
    yield from (run_isolated(name, cores, options) for name in names if SCENARIOS[name].alone)


def describe(result: Result) -> str:
    lines = [f"{result['scenario']}: NO RESULT"]
    if "violations" in result:
        lines = [
            f"{result['scenario']}: {report.describe(result)}",
            "  {slots_used_percent}% of slots, load average {load_average}, generator lag "
            "{generator[lag_ms]:.0f} ms, {seconds} s".format(**result),
        ]
    if result.get("web", {}).get("viewers"):
        text = "  Web players: {viewers}, hit {victims} times, with {violations} violations"
        lines += [text.format(**result["web"])]
    lines += [f"  Aim: {aim}" for aim in result.get("aims", [])]
    lines += [f"  See {result['evidence']}"] if "evidence" in result else []
    return "\n".join(lines)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", help=f"default: {' '.join(SCENARIOS)}")
    parser.add_argument("--program", type=Path, default=Path(__file__).parents[2] / "build/convoy")
    parser.add_argument("--scale", type=float, default=1, help="0.2 to 2; 1 is a class of 3,000")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=1, help="scenarios side by side")
    parser.add_argument("--web", action="store_true", help="up to 150 use the web player's core")
    parser.add_argument("--json", action="store_true", help="one object a line")
    parser.add_argument("--keep", action="store_true", help="the records of clean runs too")
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if unknown := set(options.scenarios) - set(SCENARIOS):
        parser.error(f"no such scenario: {', '.join(unknown)}")
    if not 0.2 <= options.scale <= 2:
        parser.error("--scale must be from 0.2 to 2")
    if not 1 <= options.jobs <= len(os.sched_getaffinity(0)):
        parser.error("--jobs must be from 1 to the number of cores")
    if options.web and not web.PROGRAM.exists():
        parser.error("--web needs `npm ci && npm run compile` in web/")
    if options.inside:
        print(json.dumps(run_scenario(options.scenarios[0], options.inside, options)))
        return 0
    status = 0
    for result in run_all(options.scenarios or list(SCENARIOS), options):
        print(json.dumps(result) if options.json else describe(result), flush=True)
        status = max(status, int(bool(result["violations"])) if "violations" in result else 2)
    return status


if __name__ == "__main__":
    sys.exit(main())
