"""Release night with TLS, in three zones that have 45, 30 and 25% of the students.

ROW is one of these, or several of the faults with commas between them:

  calm      No failure. Listed students stay in their zone, and few bytes cross between zones
  distant   No failure, with stored video of 1.5 Mbit/s and all stream servers 80 ms away
  streams   With no networks listed, three zones need few more streams than one
  kill, freeze, cut
            The busiest zone is lost in the rush, and returns 20 s later
  isolate   It loses its links to the other zones for 60 s, but not its students
  restart   Every node is restarted in turn
  faults    kill,isolate,freeze,cut,restart

A run with faults is also judged as a calm one until the first. The exit code is 0 only if all
that is printed held. The machine should be doing nothing else. Other flags go to `convoy bench`.
"""

import argparse
import json
import runpy
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import musts
from musts import Check, Json, Phase

CATALOGUE = runpy.run_path(str(Path(__file__).parents[1] / "video/catalogue.py"))
ARRIVALS = 300
DOWN = {"kill": 20, "freeze": 20, "cut": 20, "isolate": 60}
BACK = 30


def plan(options: argparse.Namespace) -> list[Phase]:
    if options.row in ("calm", "distant", "streams"):
        return [Phase("calm", options.ramp, options.ramp, options.ramp + 60)]
    phases = [Phase("calm", options.ramp, options.ramp, options.ramp + 20)]
    for kind in options.row.replace("faults", "kill,isolate,freeze,cut,restart").split(","):
        start = phases[-1].end
        if kind == "restart":
            phases.append(Phase(kind, start, start, start + options.restart_seconds))
        elif kind in DOWN:
            phases.append(Phase(kind, start, start + DOWN[kind], start + DOWN[kind] + BACK))
        else:
            raise ValueError(f"there is no row {kind}")
    return phases


def make_trace(options: argparse.Namespace, end: int) -> str:
    saved = ARRIVALS - options.ramp
    command = ["workload", options.workload, f"--scale={options.scale}", f"--seed={options.seed}"]
    header, *lines = subprocess.check_output(
        [options.convoy, *command, f"--until={end + saved}"], text=True).splitlines()
    first_lecture = CATALOGUE["FIRST_LECTURE"] if options.row == "distant" else 0
    sooner: dict[str, float] = {}
    rows = []
    for line in lines:
        time, student, action, lecture, value = line.split(",")
        shift = sooner.setdefault(student, saved * min(float(time) / ARRIVALS, 1))
        rows.append((float(time) - shift, f"{student},{action},{first_lecture + int(lecture)},{value}"))
    # Nobody on release night continues, and a later save would hide a lost one. So visitors stop
    # all the time, and come back for their place 10 s later.
    each_second = max(4, round(20 * options.scale))
    for number in range((end - 13) * each_second):
        for after, action, value in ((0, "play", "600"), (2, "stop", ""), (12, "play", ""), (13, "stop", "")):
            rows.append((number / each_second + after,
                         f"visitor-{number},{action},{first_lecture + 1000 + number % 10_000},{value}"))
    rows.sort(key=lambda row: row[0])
    return "".join([header, *(f"\n{at:.4f},{rest}" for at, rest in rows if at <= end), "\n"])


def bench(options: argparse.Namespace, phases: list[Phase], flags: list[str], file: Path) -> Json:
    calm, end = phases[0], phases[-1].end
    for phase in phases[1:]:
        flags = flags + ([f"--fault={phase.start}:restart:all"] if phase.kind == "restart" else
                         [f"--fault={phase.start}:{phase.kind}:zone", f"--fault={phase.back}:return:zone"])
    done = subprocess.run(
        [options.convoy, "bench", "--trace=-", "--tls", "--json", f"--from={calm.start}", f"--to={calm.end}",
         f"--until={end}", "--habit=study", *flags],
        input=make_trace(options, end), stdout=subprocess.PIPE, text=True)
    if done.returncode not in (0, 1):
        raise ValueError("the run has no result")
    file.write_text(done.stdout)
    report: Json = json.loads(done.stdout)
    subprocess.run(["jq", "-rf", Path(__file__).parents[1] / "night/summary.jq", file], check=True)
    return report


def run(options: argparse.Namespace, flags: list[str]) -> Iterator[Check]:
    phases = plan(options)
    if options.row == "streams":
        one = bench(options, phases, ["--zones=1", *flags], options.report.with_suffix(".one.json"))
        yield from musts.of_streams(bench(options, phases, ["--zones=3", *flags], options.report), one)
        return
    flags = ["--zones=3", "--students=45,30,25", f"--round-trip={options.round_trip}", *flags]
    if options.row == "distant":
        if not options.library.exists():
            CATALOGUE["make_library"](options.convoy, options.library)
        flags += ["--central-streams=80", f"--library={options.library}"]
    report = bench(options, phases, flags, options.report)
    yield from musts.of_any_run(report, phases)
    yield from musts.of_calm(report, streams_are_near=not any("--central-streams" in flag for flag in flags))
    for phase in phases[1:]:
        yield from musts.of_restart(report) if phase.kind == "restart" else musts.of_fault(report, phase)


def main() -> int:
    parser = argparse.ArgumentParser("run.sh", description=__doc__, allow_abbrev=False,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    build = Path(__file__).parents[2] / "build"
    parser.add_argument("row", metavar="ROW")
    parser.add_argument("scale", metavar="SCALE", type=float, help="at 1, release night's rush begins with 70,000 viewers")
    parser.add_argument("--workload", default="release-night", choices=("release-night", "national"),
                        help="default: %(default)s. At 1, the rush of national begins with 200,000")
    parser.add_argument("--round-trip", default="10,25,40", metavar="MS", help="default: %(default)s. 0 spares the emulator")
    parser.add_argument("--ramp", type=int, default=ARRIVALS, choices=range(1, ARRIVALS + 1), metavar="S",
                        help="brings those who precede the rush in this time, which is harder than the default 300")
    parser.add_argument("--restart-seconds", type=int, default=120, metavar="S", help="default: %(default)s")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--convoy", default=str(build / "convoy"))
    parser.add_argument("--library", type=Path, default=build / "zones-library", help="made if missing, with 3 GB")
    parser.add_argument("--report", type=Path, default=build / "zones.json")
    try:
        checks = list(run(*parser.parse_known_args()))
    except (OSError, ValueError, subprocess.CalledProcessError) as error:
        print(f"run.sh: {error}", file=sys.stderr)
        return 2
    for held, text in checks:
        print(f"{'held' if held else 'BROKEN':<8}{text}")
    return 0 if all(held for held, _ in checks) else 1


if __name__ == "__main__":
    sys.exit(main())
