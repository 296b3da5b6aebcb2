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
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from clients import Broken, read_position
from cluster import Cluster
from judge import Findings, Violation
from scenarios import SCENARIOS
from stage import PREFIX, Stage
from traffic import Traffic
from verdict import check_caps, judge_record, sum_up


def check_nodes(stage: Stage) -> list[Violation]:
    """Every viewer has left by now. Slots are the one thing that only the servers can show."""
    cluster, end = stage.cluster, stage.history.end
    broken = [Violation("crash", end, f"{node} exited by itself") for node in cluster.crashed()]
    broken += [Violation("cap", end, f"{node} counted too many streams") for node in stage.over_cap]
    time.sleep(1)
    for node in set(cluster.nodes) - cluster.down - {"etcd"}:
        stats = cluster.stats(node)
        if not stats.get("ready"):
            broken.append(Violation("healing", end, f"{node} is not ready"))
        if stats.get("used_slots"):
            broken.append(Violation("leak", end, f"{node} still uses {stats['used_slots']} slots"))
    return broken


def check_clients(stage: Stage) -> list[Violation]:
    broken = []
    for name, client in stage.clients.items():
        try:
            stage.note(f"{name}: {client.result()}")
        except (Broken, OSError) as error:
            broken.append(Violation("protocol", 0, f"{name}: {error}"))
    return broken


def read_back(cluster: Cluster, viewers: list[Findings], end: float) -> list[Violation]:
    """Kills whatever still runs, starts it all again, and has every student continue."""
    cluster.kill(*cluster.nodes)
    cluster.reap(*cluster.nodes)
    cluster.start(*cluster.nodes)
    cluster.await_ready(*cluster.nodes)
    broken = []
    for viewer in viewers:
        for lecture, readable in viewer.readable.items():
            if (frame := read_position(cluster, PREFIX + viewer.student, lecture)) not in readable:
                text = f"{viewer.student} continues at {frame}, not in {sorted(readable)}"
                broken.append(Violation("resume", end, text))
    return broken


def run_scenario(name: str, options: argparse.Namespace) -> dict[str, Any]:
    scenario = SCENARIOS[name]
    folder = Path(tempfile.mkdtemp(prefix=f"convoy-audit-{name}-"))
    traffic = Traffic(options.scale, scenario.seconds, options.seed, scenario.tls)
    scenario.more_traffic(traffic)
    traffic.write(folder / "trace.csv", scenario.seconds)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster = Cluster(options.program.resolve(), folder, traffic.shape)
    cluster.start(*cluster.nodes)
    cluster.await_ready(*cluster.nodes)
    stage = Stage(cluster, scenario.seconds)
    stage.perform(scenario.script)
    load_average, end = os.getloadavg()[0], stage.history.end
    broken = check_clients(stage) + check_nodes(stage)
    cluster.kill(*cluster.nodes)
    viewers = judge_record(stage.record, stage.history)
    broken += check_caps(viewers, traffic.shape.slots, end) + read_back(cluster, viewers, end)
    if not any(asked > end - 5 for viewer in viewers for asked, _ in viewer.starts):
        broken.append(Violation("healing", end, "nobody was admitted in the last 5 s"))
    cluster.kill(*cluster.nodes)
    generator = json.loads((folder / "load.json").read_text())["generator"]
    result: dict[str, Any] = {
        "scenario": name,
        **sum_up(viewers, stage.history, broken, stage.stalls),
    }
    result |= {
        "slots_used_percent": round(100 * statistics.median(stage.slot_use)),
        "largest_edge_mib": stage.edge_mib,
        "load_average": round(load_average, 1),
        "generator_lag_ms": {kind: generator[kind]["max"] for kind in ("lag_ms", "read_lag_ms")},
        "machine_stalls": stage.stalls,
        "notes": stage.notes,
    }
    if result["violations"]:
        return result | {"evidence": str(folder)}
    cluster.reap(*cluster.nodes)
    shutil.rmtree(folder)
    return result


def run_isolated(name: str, options: argparse.Namespace) -> dict[str, Any]:
    """Its own network keeps the cuts from all else, and no node outlives its own process table."""
    command = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", sys.executable, "-B"]
    command += [__file__, name, "--inside", f"--scale={options.scale}", f"--seed={options.seed}"]
    command += [f"--program={options.program}"]
    # These could point the nodes at a real cluster's store.
    environment = {key: text for key, text in os.environ.items() if not key.startswith("CONVOY_")}
    done = subprocess.run(command, stdout=subprocess.PIPE, env=environment, check=False)
    return dict(json.loads(done.stdout)) if done.returncode == 0 else {"scenario": name}


def describe(result: dict[str, Any]) -> str:
    if "violations" not in result:
        return f"{result['scenario']}: NO RESULT"
    lines = [
        "{scenario}: {verdict}. {viewers} viewers, {frames} frames, {slots_used_percent}% of slots. "
        "Worst rate {worst_rate_percent}%, start {start_ms[max]} ms, save {save_ms[max]} ms. "
        "{refused} refused. Load average {load_average}, generator lag {generator_lag_ms[lag_ms]} ms".format(
            verdict=f"BROKEN {result['violations']}" if result["violations"] else "kept", **result
        )
    ]
    lines += [
        "  {fault:<34}{victims:>5} victims, socket {socket_ms[max]:>4} ms, screen {screen_ms[max]:>4} "
        "ms, streams {streams[0]} to {streams[1]}".format(**fault)
        for fault in result["faults"]
    ]
    lines += [f"  {kind} {text}" for kind, texts in result["examples"].items() for text in texts]
    lines += [f"  See {result['evidence']}"] if "evidence" in result else []
    return "\n".join(lines)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", help=f"default: {' '.join(SCENARIOS)}")
    parser.add_argument("--program", type=Path, default=Path(__file__).parents[2] / "build/convoy")
    parser.add_argument("--scale", type=float, default=1, help="0.2 to 2; 1 is a class of 3,000")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=1, help="scenarios side by side")
    parser.add_argument("--json", action="store_true", help="one object a line")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if unknown := set(options.scenarios) - set(SCENARIOS):
        parser.error(f"no such scenario: {', '.join(unknown)}")
    if not 0.2 <= options.scale <= 2:
        parser.error("--scale must be from 0.2 to 2")
    if options.inside:
        print(json.dumps(run_scenario(options.scenarios[0], options)))
        return 0
    status = 0
    with ThreadPoolExecutor(options.jobs) as pool:
        for result in pool.map(lambda n: run_isolated(n, options), options.scenarios or SCENARIOS):
            print(json.dumps(result) if options.json else describe(result), flush=True)
            status = max(status, int(bool(result["violations"])) if "violations" in result else 2)
    return status


if __name__ == "__main__":
    sys.exit(main())
