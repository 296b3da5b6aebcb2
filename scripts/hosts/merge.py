"""Judges a run on separate machines from the hosts' output folders.

The exit code is 0 if it passes, 1 if it fails, and 2 if it has no result. Other flags go to
`convoy report`, as in --from 900. Variable: CONVOY (build/convoy).
"""

import argparse
import gc
import json
import lzma
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import summary
import usage
import verdict
from results import Json, Process, Results
from stalls import Machine, Probes

CONVOY = os.environ.get("CONVOY", str(Path(__file__).parents[2] / "build/convoy"))


def convoy_report(parts: list[Path], flags: list[str]) -> str:
    # Hosts are judged one by one too, and gaps_in reports a part that is missing.
    command = [CONVOY, "report", "--partial", *map(str, parts), *flags]
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode not in (0, 1):
        raise ValueError(done.stderr.strip())
    return done.stdout


def report_of(parts: list[Path], flags: list[str]) -> Json:
    return dict(json.loads(convoy_report(parts, [*flags, "--json"])))


def unpack_parts(results: Results, scratch: Path, pool: ThreadPoolExecutor) -> dict[str, list[Path]]:
    def unpack(process: Process) -> int:
        return (scratch / process.name).write_text(results.text(process.host, f"{process.name}.part"))

    parts: dict[str, list[Path]] = {}
    loads = [process for process in results.processes if process.role == "load"]
    for process, size in zip(loads, pool.map(unpack, loads)):
        if size > 0:
            parts.setdefault(process.host, []).append(scratch / process.name)
    if not parts.keys() - results.distant:
        raise ValueError("no part of the load that is not distant has left a result")
    return parts


def read_probes(results: Results, start: float, seconds: float, zone: frozenset[str]) -> Probes:
    logs = {host: results.text(host, "logs/probe.log") for host in results.folders}
    machines = {host: Machine(host, log, start) for host, log in logs.items()}
    edges = results.hosts_of("edge")
    others = results.hosts_of("load") | results.hosts_of("stream") | results.hosts_of("store")
    peers = {
        host: ((others if host in edges else set()) | (edges if host in others else set())) - {host}
        for host in edges | others
    }
    heard = {host: machine for host, machine in machines.items() if machine.uses}
    return Probes(heard, peers, results.distant, seconds, zone)


def fault_flags(results: Results, probes: Probes) -> list[str]:
    faults = results.words("faults")
    for time, host in probes.failures:
        on_host = (p.name for p in results.processes if p.host == host and p.role != "load")
        faults += [f"{max(time, 0):.3f}:silence:{name}" for name in on_host]
    return [f"--fault={fault}" for fault in faults]


def gaps_in(results: Results, probes: Probes, report: Json, planned: int, zone: frozenset[str]) -> list[str]:
    gaps = []
    if report["run"]["parts_merged"] != report["run"]["parts"]:
        gaps.append(f"only {report['run']['parts_merged']} of {report['run']['parts']} parts are here")
    failed = {host for _, host in probes.failures}
    if missing := {p.host for p in results.processes} - probes.machines.keys() - failed:
        gaps.append(f"the probe's log is missing from {', '.join(sorted(missing))}")
    # A failure excuses violations, so one that Convoy may have caused must not pass unnoticed.
    if (others := len(probes.failures) - len(failed & zone)) != planned:
        gaps.append(f"{others} machines failed, and --failed-hosts is {planned}")
    probed = results.hosts_of("edge") | results.hosts_of("stream") | results.hosts_of("store")
    if spared := zone & probed - failed:
        gaps.append(f"{', '.join(sorted(spared))} did not fail with the zone")
    for fault in sorted(set(results.words("planned")) - set(results.words("made"))):
        time, what = fault.split(":", 1)
        gaps.append(f"the fault {int(time) - report['run']['start_unix']:.0f}:{what} was planned and not made")
    return gaps


def over_sim(report: Json, file: Path) -> Json:
    sim = json.loads(file.read_text())
    if (sim["from"], sim["to"]) != (report["from"], report["to"]):
        raise ValueError(f"{file} is not for the span from {report['from']} to {report['to']} s")
    key = "streams_per_playing_viewer"
    return {
        name: {"real": real[key], "simulated": simulated[key], "over": real[key] / simulated[key] - 1}
        for name, real, simulated in (
            ("cluster", report, sim),
            ("top_lecture", report["top_lecture"], sim["top_lecture"]),
        )
    }


def layout_of(results: Results) -> verdict.Layout:
    host_of = {p.name: p.host for p in results.processes if p.role == "stream"}
    host_of |= {f"{p.host}:{p.port}": p.host for p in results.processes if p.role == "edge"}
    stores = [p.host for p in results.processes if p.role == "store"]
    size = 3 if len(stores) % 5 else 5  # As bundle.sh deals them.
    return verdict.Layout(host_of, [stores[i : i + size] for i in range(0, len(stores), size)])


def judge_players(report: Json, violations: list[Json]) -> Json:
    violations.sort(key=lambda each: float(each["time"]))
    kept = ("students", "refused", "refused_by_reason", "refused_by_second", "violations", "rate_violations",
            "first_frame_ms", "slow_starts", "recovery_ms", "failures", "in_own_zone", "excused_by_failures",
            "unexplained_outages", "handovers", "connections_opened")
    return (
        {key: report[key] for key in kept}
        | verdict.tally(report, violations)
        | {"by_machine_at_fault": verdict.by_machine(violations), "every_violation": violations}
    )


def merge(options: argparse.Namespace, flags: list[str], scratch: Path, pool: ThreadPoolExecutor) -> int:
    results = Results(options.folder)
    parts = unpack_parts(results, scratch, pool)

    def files_of(hosts: Iterable[str]) -> list[Path]:
        return [part for host in hosts for part in parts[host]]

    run = report_of(files_of(parts)[:1], [])["run"]
    start, end = run["start_unix"], run["start_unix"] + run["seconds"]
    zone = frozenset(results.servers_of(options.failed_zone) if options.failed_zone else ())
    probes = read_probes(results, start, run["seconds"], zone)
    faults = fault_flags(results, probes) + [f"--fault={fault}" for fault in options.fault]

    # Each of these reads its parts anew, so all run at once, and the longest begin first.
    groups = {"near": [h for h in parts if h not in results.distant], "distant": [h for h in parts if h in results.distant]}
    whole = pool.submit(report_of, files_of(parts), faults + flags)
    text = None if options.json else pool.submit(convoy_report, files_of(parts), faults + flags)
    of_group = {
        name: whole if len(hosts) == len(parts) else pool.submit(report_of, files_of(hosts), faults)
        for name, hosts in groups.items()
        if hosts
    }
    of_host = {host: pool.submit(report_of, parts[host], [*faults, f"--examples={2**31}"]) for host in parts}

    cluster = usage.cluster(results, probes.machines, start, end)
    layout = layout_of(results)
    violations = {
        host: [
            verdict.explain(each, host, layout, probes)
            for each in found.result()["examples"]
            if each["promise"] != "fraction"
        ]
        for host, found in of_host.items()
    }
    report = dict(whole.result())
    for name, hosts in groups.items():
        own = [each for host in hosts for each in violations[host]]
        report[name] = judge_players(of_group[name].result(), own) if hosts else None
    gaps = gaps_in(results, probes, report, options.failed_hosts, zone)
    report |= {
        "verdict": verdict.decide(report, report["near"], report["distant"], gaps),
        "failed_hosts": [{"time": round(time, 3), "host": host} for time, host in probes.failures],
        "stalls": [vars(stall) | {"text": verdict.describe(stall)} for stall in probes.stalls],
        "over_sim": over_sim(report, options.sim) if options.sim else None,
        "cluster": cluster,
        "for_each_viewer": usage.for_each_viewer(results, start, report),
        "edges": usage.edges(results, start, start + report["from"], end),
    }
    print("\n".join([text.result(), *summary.lines(report)]) if text else json.dumps(report))
    return ["pass", "fail", "no result"].index(report["verdict"]["result"])


def main() -> int:
    parser = argparse.ArgumentParser("merge.sh", description=__doc__, allow_abbrev=False)
    parser.add_argument("folder", type=Path, help="holds the output folders, at any depth")
    parser.add_argument("--failed-hosts", type=int, default=0, metavar="N",
                        help="how many times you cut off a machine or took its power")
    parser.add_argument("--failed-zone", metavar="NAME",
                        help="you did that to all of this zone's machines that run nodes")
    parser.add_argument("--fault", action="append", default=[], metavar="T:KIND:NODE",
                        help="a node's failure that neither host.sh nor the probe has noted")
    parser.add_argument("--sim", type=Path, metavar="FILE",
                        help="what `convoy sim --json` printed for the same trace and span")
    parser.add_argument("--json", action="store_true", help="print one JSON object")
    gc.disable()  # Millions of objects are made, and nearly all are needed until the end.
    try:
        with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            return merge(*parser.parse_known_args(), Path(scratch), pool)
    except (OSError, ValueError, lzma.LZMAError) as error:
        print(f"merge.sh: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
