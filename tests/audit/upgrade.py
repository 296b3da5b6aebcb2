#!/usr/bin/env python3
"""Upgrades a running cluster as CHANGELOG.md says, under the old release's players.

It fails if an acknowledged position or a lecture is lost, or if playback suffers, and says how long
saving stopped. It needs root, for a network namespace of its own.
"""

import argparse
import json
import shutil
import subprocess
import sys
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from threading import Event

import copies
from bare import LECTURE, Viewer, require, require_saved
from cluster import Cluster, Shape, address_of
from record import FRAME_RATE
from upgrade_steps import Upgrade, rehearse

Positions = dict[tuple[str, int], int]
VIEWERS = 300
SECONDS = 75
ERASED, RETURNED = "erased", "returned"
FIRST_ISSUER, OTHER_ISSUER = "https://first.example.edu", "https://other.example.edu"
UNDER_OTHER_ISSUER = {("student-1", 7): 42}
OLD_RELEASE = "runs Convoy 0."
SEVERAL = "four", "crowded", "went-on", "finished"  # These use several browsers.
LAST_FRAME = 3600 * FRAME_RATE - 1
CAPTIONS = "WEBVTT\n\n00:00:01.000 --> 00:00:02.000\nBuenos días\n"


def connect(cluster: Cluster, student: str, lecture: int, edge: str = "edge-1") -> Viewer:
    viewer = Viewer(cluster, student, edge, token=cluster.token(student, lectures=[lecture]))
    viewer.lecture = lecture
    return viewer


def save(cluster: Cluster, positions: Positions) -> None:
    def one(key: tuple[str, int]) -> None:
        with closing(connect(cluster, *key)) as viewer:
            viewer.play(frame=0, feed=False)
            require_saved(viewer, 1, positions[key] + 500)
            require_saved(viewer, 2, positions[key])

    with ThreadPoolExecutor(8) as threads:
        list(threads.map(one, positions))


def visit(cluster: Cluster, student: str, browser: int, frame: int, continues: bool = False) -> None:
    with closing(connect(cluster, student, LECTURE)) as viewer:
        start = viewer.play(feed=False, **({} if continues else {"frame": 0}))["frame"]
        fields = {"client": browser, "claim": True} | ({"from": start} if continues else {})
        answer = {"type": "ticket", "epoch": 0}
        while answer["type"] == "ticket":
            viewer.send("save", sequence=1, position=frame, epoch=answer["epoch"], **fields)
            answer = viewer.expect("saved", "unsaved", "ticket")
        require(answer["type"] == "saved", f"the save of {frame} got {answer}")


def places_of(cluster: Cluster, keys: Iterable[tuple[str, int]]) -> dict[tuple[str, int], list[int]]:
    def one(student: str, lecture: int) -> list[int]:
        url = f"http://{address_of('edge-1')}/v1/lectures/{lecture}/start"
        return [place["frame"] for place in cluster.get(url, cluster.token(student))["places"]]

    return {key: one(*key) for key in keys}


def require_all(cluster: Cluster, positions: Positions) -> None:
    for key, position in positions.items():
        with closing(connect(cluster, *key)) as viewer:
            found = viewer.play(feed=False)["frame"]
        require(found == position, f"{key} continues at {found}, not at {position}")


def operate(cluster: Cluster, *words: str | Path) -> None:
    subprocess.run([cluster.program, "positions", "--config", cluster.config, *words], check=True)


def restart(cluster: Cluster, node: str) -> None:
    cluster.restart(node)
    cluster.await_ready(node)


def name_issuer(cluster: Cluster, issuer: str) -> None:
    """Nothing listens at the keys' address. These students' tokens are the cluster's own."""
    platform = f'[platform]\nissuer = "{issuer}"\nkeys_url = "https://127.0.0.1:1/keys"\n'
    cluster.config.write_text(cluster.settings() + platform)


def serve(cluster: Cluster, issuer: str) -> None:
    name_issuer(cluster, issuer)
    restart(cluster, "edge-1")


def fill(cluster: Cluster, sample: Path | None, issuers: bool) -> Positions:
    """Leaves every kind of record, in tables and in logs, and one replica of each shard behind."""
    stores = cluster.roles["store"]
    students = [f"student-{n}" for n in range(40)] + ['José 李, "Jr"', "x" * 128]
    keys = [(student, lecture) for lecture in (0, 7, 11999) for student in students]
    positions = {key: 1 + 701 * n for n, key in enumerate(keys)}
    save(cluster, positions | {(ERASED, 7): 5, (RETURNED, 7): 5})
    operate(cluster, "erase", RETURNED)
    if issuers:
        serve(cluster, OTHER_ISSUER)
        save(cluster, UNDER_OTHER_ISSUER)
        serve(cluster, FIRST_ISSUER)
    operate(cluster, "backup", cluster.folder / "lost.backup")
    cluster.kill(*stores)
    for node in stores:
        cluster.swap_disk(node, None)
    cluster.start(*stores)
    cluster.found_store()
    cluster.await_ready(*stores)
    operate(cluster, "restore", cluster.folder / "lost.backup")
    operate(cluster, "add-shard", *map(address_of, stores[3:]))
    time.sleep(5)  # Edges follow a new store within seconds.
    save(cluster, dict(list(positions.items())[::2]) | {(RETURNED, 7): 6, (ERASED, 0): 8})
    positions[RETURNED, 7] = 6
    require_all(cluster, positions | {("only-opened", 7): 0})
    for student in SEVERAL:
        for browser in (1, 2, 3):
            visit(cluster, student, browser, 1000 * (5 - browser))
    visit(cluster, "finished", 3, LAST_FRAME, continues=True)
    operate(cluster, "backup", cluster.folder / "earlier.backup")
    for node in stores:
        restart(cluster, node)
    cluster.kill(*stores[2::3])
    operate(cluster, "erase", ERASED)
    later = {key: position // 2 for key, position in list(positions.items())[::4]}
    save(cluster, later)
    positions |= later
    visit(cluster, "four", 4, 10)
    for reload in range(5):
        visit(cluster, "crowded", 2, 20 + reload)
    for frame in (5000, 6000):
        visit(cluster, "went-on", 4, frame, continues=True)
    places = places_of(cluster, [*positions, *((student, LECTURE) for student in SEVERAL)])
    positions |= {(student, LECTURE): places[student, LECTURE][0] for student in SEVERAL}
    operate(cluster, "backup", cluster.folder / "positions.backup")
    cluster.kill(*cluster.up("store"))
    cluster.reap(*stores)
    if sample:
        for node in stores:
            shutil.copytree(cluster.folder / node, sample / node)
        for name in ("earlier.backup", "positions.backup"):
            shutil.copy(cluster.folder / name, sample)
        rows = (f"{lecture} {frame} {student}\n" for (student, lecture), frame in positions.items())
        (sample / "positions.txt").write_text("".join(rows))
        (sample / "places.json").write_text(json.dumps(list(places.items())) + "\n")
        shutil.copy(cluster.folder / "erasures.ledger", sample)
    cluster.start(*stores)
    cluster.await_ready(*stores)
    return positions


def add_lecture(cluster: Cluster) -> copies.Lecture:
    (captions := cluster.folder / "lecture.vtt").write_text(CAPTIONS)
    options = ["--title=Redes 7", "--course=NET-101", "--release=2020-02-01T18:00Z", "--language=es"]
    if "--not-restored" in cluster.operate("ingest", "--help"):  # No node runs yet.
        options.append("--not-restored")
    copies.ingest(cluster, *options, "--captions", captions)
    return copies.Lecture(cluster)


def catalogue_entry(cluster: Cluster) -> dict[str, object]:
    url, token = f"http://{address_of('edge-1')}/v1/lectures", cluster.token("reader")
    (entry,) = cluster.get(f"{url}?course=NET-101", token)["lectures"]
    fields = "id title courses release recording frames picture sound caption_tracks".split()
    parts = {p: cluster.fetch(f"{url}/{entry['id']}/{p}", token) for p in ("captions", "poster")}
    return {field: entry[field] for field in fields} | parts


def require_frames(cluster: Cluster, lecture: copies.Lecture) -> None:
    """Viewers share the lecture out, and each compares their part with what was first stored."""
    seconds = range(0, len(lecture.payloads) // FRAME_RATE, 2)

    def one(second: int) -> None:
        with closing(lecture.viewer(cluster, f"reader-{second}", second)) as viewer:
            while viewer.due < (second + seconds.step) * FRAME_RATE:
                viewer.expect("frames")
                viewer.send("beat")

    with ThreadPoolExecutor(len(seconds)) as threads:
        list(threads.map(one, seconds))


def keep_saving(cluster: Cluster, student: str, stop: Event) -> tuple[int, float]:
    """One viewing that moves on when its edge fails it. Gives its last save and longest wait."""
    edges, sequence, acknowledged = cluster.roles["edge"], 0, 0
    viewing: dict[str, object] = {}
    epoch, last, longest = 0, time.monotonic(), 0.0
    while not stop.is_set() or acknowledged != sequence:
        edges = edges[1:] + edges[:1]
        try:
            with closing(connect(cluster, student, LECTURE, edges[0])) as viewer:
                viewer.ask(frame=0, feed=False, **viewing)
                answer = viewer.expect("admitted", "refused")
                if answer["type"] == "admitted":
                    viewing |= {"reason": "seek", "viewing": answer["viewing"]}
                while answer["type"] in ("admitted", "saved"):
                    sequence += 1
                    viewer.send("save", sequence=sequence, position=sequence, epoch=epoch)
                    answer = viewer.expect("saved", "unsaved", "handover", "closed")
                    require(answer.get("reason") != "superseded", f"{student} was superseded")
                    if answer["type"] == "saved":
                        epoch, acknowledged = answer["epoch"], answer["position"]
                        longest, last = max(longest, time.monotonic() - last), time.monotonic()
                        if stop.wait(0.1):
                            break
        except OSError:
            pass
        time.sleep(0.1)
        require(time.monotonic() - last < SECONDS, f"{student} was never acknowledged again")
    return acknowledged, longest


def watch(cluster: Cluster, players: Path) -> "subprocess.Popen[bytes]":
    rows = [f"{n / 100},s{n},play,{n % 3},{n % 7 * 300}" for n in range(VIEWERS)]
    trace = cluster.folder / "trace.csv"
    trace.write_text("\n".join(["time,student,action,lecture,value", *rows, ""]))
    command: list[str | Path] = [players, "load", "--config", cluster.config, "--json"]
    command += ["--trace", trace, "--until", str(SECONDS)]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)


def is_refused(cluster: Cluster, program: Path, *words: str) -> str:
    """What it printed, if it failed."""
    command: list[str | Path] = [program, "positions", "--config", cluster.config, *words]
    done = subprocess.run(command, check=False, capture_output=True, text=True)
    return done.stdout + done.stderr if done.returncode else ""


class InterruptedUpgrade(Upgrade):
    def restart_replicas(self) -> None:
        """The first one goes back once."""
        cluster, first = self.cluster, self.cluster.roles["store"][0]
        cluster.restart(first)
        require(OLD_RELEASE in is_refused(cluster, cluster.program, "raise-format"), "it was raised too early")
        cluster.program = self.options.old
        restart(cluster, first)
        self.install()
        super().restart_replicas()

    def raise_format(self) -> None:
        """The replicas are killed at one moment of it after another."""
        cluster, stores = self.cluster, self.cluster.roles["store"]
        raising: list[str | Path] = [cluster.program, "positions", "--config", cluster.config, "raise-format"]
        for moment in range(1, 12):
            with subprocess.Popen(raising, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as run:
                time.sleep(moment / 100)
                cluster.kill(*stores)
                run.kill()
            cluster.reap(*stores)
            cluster.start(*stores)
            while not all(map(cluster.stats, stores)):
                time.sleep(0.01)
        super().raise_format()


def require_refusal(cluster: Cluster, old: Path) -> None:
    require(bool(is_refused(cluster, old, "status")), "an old command was served")
    log = cluster.folder / "store-1.log"
    require(f"refused, as it {OLD_RELEASE}" in log.read_text(), "no log names the old release")
    new = cluster.program
    cluster.kill("store-1")
    cluster.reap("store-1")
    cluster.program = old
    cluster.start("store-1")
    require(cluster.processes["store-1"].wait(30) != 0, "the old program opened a raised disk")
    require('has the format "convoy-positions-' in log.read_text(), "it does not say why")
    cluster.program = new
    cluster.start("store-1")
    cluster.await_ready("store-1")


def upgrade(cluster: Cluster, options: argparse.Namespace) -> Positions:
    stop, load = Event(), watch(cluster, options.old)
    with ThreadPoolExecutor(8) as threads:
        names = [f"saver-{n}" for n in range(8)]
        savers = {name: threads.submit(keep_saving, cluster, name, stop) for name in names}
        try:
            time.sleep(10)
            InterruptedUpgrade(cluster, options).follow()
            require(load.poll() is None, "the viewers finished before the upgrade")
            report = json.loads(load.communicate()[0])
        finally:
            stop.set()
    print(json.dumps({k: report[k] for k in ("violations", "refused", "recovery_ms", "save_ms")}))
    if report["examples"]:
        print(f"for example, {report['examples'][0]['text']}")
    harm = {promise: count for promise, count in report["violations"].items() if count}
    require(harm.keys() <= {"resume"} and not report["refused"], f"playback suffered: {harm}")
    print(f"saving stopped for {max(saver.result()[1] for saver in savers.values()):.1f} s")
    return {(student, LECTURE): saver.result()[0] for student, saver in savers.items()}


def run(options: argparse.Namespace, folder: Path) -> None:
    shape = Shape(stream_servers=3, slots=VIEWERS, edge_capacity=2 * VIEWERS, edges=3, spare_stores=3)
    cluster = Cluster(options.old, folder, shape)
    issuers = not options.no_issuer
    if issuers:
        name_issuer(cluster, FIRST_ISSUER)
    lecture = add_lecture(cluster)
    cluster.start(*cluster.nodes)
    cluster.await_ready(*cluster.nodes)
    entry = catalogue_entry(cluster)
    before = fill(cluster, options.sample, issuers)
    places = places_of(cluster, before)
    positions = before | upgrade(cluster, options)
    require(places_of(cluster, before) == places, "places have changed, or their order")
    require_all(cluster, positions)
    require_frames(cluster, lecture)
    cluster.operate("lectures", "extras")
    require_frames(cluster, lecture)
    require(catalogue_entry(cluster) == entry, "the lecture's entry has changed")
    positions |= {key: 3 for key in before}
    save(cluster, positions)
    require_refusal(cluster, options.old)
    operate(cluster, "backup", folder / "upgraded.backup")
    for name in ("earlier.backup", "positions.backup"):
        operate(cluster, "restore", folder / name)
    require_all(cluster, positions | {(ERASED, 7): 0, (ERASED, 0): 0})
    if issuers:
        serve(cluster, OTHER_ISSUER)
        require_all(cluster, UNDER_OTHER_ISSUER)
    print(f"all {len(positions)} positions and {len(lecture.payloads)} stored frames are right")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sample", type=Path, help="copy what the old one stored to this folder")
    parser.add_argument("--no-issuer", action="store_true", help="as with the default config")
    return rehearse(parser, run)


if __name__ == "__main__":
    sys.exit(main())
