#!/usr/bin/env python3
"""Takes a running cluster of 0.6.0 or later through the changelog's upgrade, and cuts the replicas' power on the way.

tests/audit/upgrade.py tries every kind of stored record. This tries the operator's steps, with a
studio, five replicas, the package's etcd and perhaps a bucket. Run it by hand, as root.
"""

import argparse
import base64
import csv
import http.client
import itertools
import json
import os
import random
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from threading import Event

ROOT = Path(__file__).resolve().parents[2]
sys.path += [str(ROOT / "tests/audit"), str(ROOT / "tests/library")]

import power  # noqa: E402
from bare import LECTURE, Viewer  # noqa: E402
from cluster import PORTS, Broken, Cluster, Shape, port_of  # noqa: E402
from store import KEY, SECRET, Store, wait_until  # noqa: E402
from upgrade_steps import Upgrade, rehearse  # noqa: E402

PORTS["studio"] = 7800
COURSE, STUDIO = "17", "studio-1"
SECONDS, VIEWERS, STUDENTS, LAST_FRAME = 80, 150, 1200, 89999
began = time.monotonic()
problems = []


def say(text):
    print(f"{time.monotonic() - began:6.1f} s: {text}")


def expect(what, found, wanted):
    if found != wanted:
        problems.append(what)
        say(f"WRONG: {what}: {str(found)[:600]}, not {str(wanted)[:600]}")


class Site(Cluster):
    def __init__(self, options, folder):
        shape = Shape(stream_servers=3, slots=VIEWERS, edge_capacity=4 * VIEWERS, edges=3, directors=2, replicas=5)
        super().__init__(options.old, folder, shape)
        self.roles["studio"] = [STUDIO]
        self.nodes.append(STUDIO)
        self.stores = self.roles["store"]
        text = self.settings().replace(f'data = "{STUDIO}"\n', "")
        if options.weed:
            self.bucket = Store(options.weed, folder / "bucket")
            (folder / "bucket.key").write_text(f"{KEY} {SECRET}\n")
            bucket = f'library.bucket = "http://127.0.0.1:{self.bucket.port}/lectures"\nlibrary.bucket_key = "bucket.key"\n'
            text = text.replace("stream.slots", bucket + "stream.slots")
        self.config.write_text(text)
        (folder / "old.toml").write_text(text)
        power.give_own_disks(self)

    def command(self, *words, program=None, config=None):
        line = [program or self.program, words[0], "--config", config or self.config, *map(str, words[1:])]
        return subprocess.run(line, capture_output=True, text=True, check=False)

    def step(self, *words, **how):
        done = self.command(*words, **how)
        say(f"convoy {' '.join(map(str, words))}: {done.returncode} {(done.stdout + done.stderr).strip()[:400]!r}")
        expect(f"the exit code of {words}", done.returncode, 0)

    def log_sizes(self):
        return [path.stat().st_size for node in self.stores for path in sorted((self.folder / node).rglob("*.log"))]

    def complaints(self):
        return sum((self.folder / f"{node}.log").read_text().count("nothing is saved until") for node in self.stores)

    def lose_power(self, nodes):
        self.kill(*nodes)
        self.reap(*nodes)
        for node in nodes:
            power.run("cp", self.folder / f"{node}.disk", self.folder / f"{node}.copy")
        for node in nodes:
            power.run("umount", self.folder / node)
            (self.folder / f"{node}.copy").rename(self.folder / f"{node}.disk")
            power.run("mount", "-o", "loop", self.folder / f"{node}.disk", self.folder / node)
        self.start(*nodes)
        wait_until("the replicas", lambda: all(map(self.stats, nodes)))

    def move_to_own_etcd(self):
        state, programs = self.folder / "own-etcd", self.folder / "bin"
        state.mkdir()
        programs.mkdir()
        (programs / "convoy").symlink_to(self.program)
        settings = {"PATH": f"{programs}:{os.environ['PATH']}", "STATE_DIRECTORY": state, "CONVOY_CONFIG": self.config}
        with open(self.folder / "own-etcd.log", "w") as log:
            subprocess.Popen([ROOT / "packaging/run-etcd"], env=os.environ | settings, stderr=log)
        wait_until("its certificate", (state / "member.pem").exists)
        files = {"authority": "authority.crt", "certificate": "member.pem", "private_key": "member.pem"}
        lines = "".join(f'etcd.{key} = "{state / name}"\n' for key, name in files.items())
        self.config.write_text(self.config.read_text().replace(":2379", ":7379").replace("stream.slots", lines + "stream.slots"))

    def ask(self, node, token, method, path, body=None, **headers):
        with closing(http.client.HTTPConnection("127.0.0.1", port_of(node), timeout=20)) as connection:
            headers = {name.replace("_", "-"): value for name, value in headers.items()}
            connection.request(method, path, body, {"Authorization": f"Bearer {token}", "Tus-Resumable": "1.0.0", **headers})
            response = connection.getresponse()
            response.body = response.read()
            return response

    def teach(self, method, path, body=None, **headers):
        return self.ask(STUDIO, self.teacher, method, path, body, **headers)

    def begin_upload(self, title, data, length):
        metadata = {"filename": "talk.mp4", "course": COURSE, "title": title}
        pairs = ",".join(f"{key} {base64.b64encode(value.encode()).decode()}" for key, value in metadata.items())
        upload = self.teach("POST", "/v1/uploads", Upload_Length=len(data), Upload_Metadata=pairs).getheader("Location")
        self.send(upload, data[:length], 0)
        return upload

    def send(self, upload, data, offset):
        answer = self.teach("PATCH", upload, data[offset:], Upload_Offset=offset, Content_Type="application/offset+octet-stream")
        expect("a part of an upload", answer.status, 204)

    def lecture_of(self, upload):
        def outcome():
            status = json.loads(self.teach("GET", upload).body)
            return status.get("state") in ("done", "failed") and status

        return wait_until("a conversion", outcome, 150)["lecture"]

    def edit(self, lecture, **fields):
        path = f"/v1/studio/lectures/{lecture}?course={COURSE}"
        revision = json.loads(self.teach("GET", path).body)["revision"]
        expect("an edit", self.teach("PATCH", f"{path}&revision={revision}", json.dumps(fields)).status, 200)

    def figures(self, lecture):
        return self.teach("GET", f"/v1/studio/lectures/{lecture}/figures.csv?course={COURSE}").body.decode()

    def summaries(self, student):
        return json.loads(self.command("viewings", student, "--json").stdout)["viewings"]

    def places(self, student, lecture=LECTURE):
        answer = self.ask("edge-1", self.token(student), "GET", f"/v1/lectures/{lecture}/start")
        return [place["frame"] for place in json.loads(answer.body)["places"]]

    def visit(self, student, browser, frame, edge="edge-1", **more):
        """Whether a new viewing's one save was acknowledged."""
        with suppress(OSError, Broken), closing(Viewer(self, student, edge)) as viewer:
            viewer.ask(frame=0, feed=False)
            answer = viewer.expect("admitted", "refused")
            while answer["type"] in ("admitted", "ticket"):
                viewer.send("save", sequence=1, position=frame, epoch=answer.get("epoch", 0), client=browser, claim=True, awaited=True, **more)
                answer = viewer.expect("saved", "unsaved", "ticket")
            return answer["type"] == "saved"
        return False

    def replay(self, name, rows, until, program):
        trace = self.folder / f"{name}.csv"
        trace.write_text("time,student,action,lecture,value\n" + "".join(",".join(map(str, row)) + "\n" for row in sorted(rows)))
        config = self.config if program == self.program else self.folder / "old.toml"
        line = [program, "load", "--config", config, "--json", "--trace", trace, "--until", str(until)]
        line += ["--student-prefix", "", "--record", self.folder / f"{name}.events"]
        with open(self.folder / f"{name}.json", "w") as report, open(self.folder / f"{name}.log", "w") as log:
            return subprocess.Popen(line, stdout=report, stderr=log)

    def events(self, name):
        with open(self.folder / f"{name}.events") as file:
            yield from csv.DictReader(file)


def record(folder, name, seconds, size):
    inputs = f"-f lavfi -i testsrc=size={size}:rate=25 -f lavfi -i sine -t {seconds} -pix_fmt yuv420p -preset ultrafast"
    subprocess.run(["ffmpeg", "-nostdin", "-v", "error", *inputs.split(), folder / name], check=True)
    return folder / name


def fill_library(site):
    site.teacher = site.command("token", "tom", "--course", COURSE, "--teacher").stdout.strip()
    long = record(site.folder, "long.mp4", SECONDS + 40, "160x90")
    lectures = {"live": int(site.operate("ingest", long, "--course", COURSE))}
    for seconds, name in enumerate(("counted", "hidden", "removed", "deleted", "trimmed"), 20):
        data = record(site.folder, f"{name}.mp4", seconds, "128x72").read_bytes()
        lectures[name] = site.lecture_of(site.begin_upload(name, data, len(data)))
    site.edit(lectures["hidden"], release="never")
    site.edit(lectures["removed"], removed=True)
    site.edit(lectures["trimmed"], trim={"first": 100, "end": 400})
    site.operate("lectures", "remove", str(lectures["deleted"]))
    rows = [(n / 10, f"counted-{n}", "play", lectures["counted"], 0) for n in range(12)]
    rows += [(12, f"counted-{n}", "stop", lectures["counted"], "") for n in range(12)]
    site.replay("counted", rows, 14, site.program).wait()
    wait_until("the notes", lambda: all(site.summaries(f"counted-{n}") for n in range(12)))
    return lectures


def what_is_shown(site, lectures):
    student, shown = site.token("reader", courses=[COURSE], lectures=[]), {}
    for name, lecture in lectures.items():
        answer = site.ask("edge-2", student, "GET", f"/v1/lectures/{lecture}")
        shown[name] = json.loads(answer.body) if answer.status == 200 else answer.status
    shown["figures"] = site.figures(lectures["counted"])
    shown["summaries"] = [site.summaries(f"counted-{n}") for n in range(12)]
    shown["undoable"] = [each["id"] for each in json.loads(site.teach("GET", f"/v1/studio/course?course={COURSE}").body)["removed"]]
    site.command("lectures", "original", lectures["counted"], site.folder / "original")
    shown["original"] = (site.folder / "original").read_bytes() == (site.folder / "counted.mp4").read_bytes()
    (site.folder / "original").unlink()
    return shown


def keep_visiting(site, students, stop, acknowledged):
    """Each student has two old places, and is given a third."""
    for student, edge in zip(students, itertools.cycle(site.roles["edge"])):
        if stop.wait(0.15):
            return
        acknowledged[student] = site.visit(student, 3, 3000, edge) and time.monotonic()


class UpgradeWithPowerCuts(Upgrade):
    def install(self):
        super().install()
        site = self.cluster
        del os.environ["CONVOY_ETCD_ALLOW_OPEN"]
        if self.options.weed:
            site.config.write_text(site.config.read_text().replace("stream.slots", "etcd.allow_open = true\nstream.slots"))
        else:
            site.move_to_own_etcd()
        early = site.command("positions", "backup", site.folder / "early.backup")
        expect("the new program's word on the old replicas", "Use that release's program" in early.stderr, True)

    def raise_format(self):
        site, self.draw = self.cluster, random.Random(self.options.seed)
        # First at the earliest write, and then with two replicas left behind.
        for frozen in ([], self.draw.sample(site.stores, 2)):
            site.freeze(*frozen)
            line, written = [site.program, "positions", "--config", site.config, "raise-format", "--ignore-silent"], site.log_sizes()
            with subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as raising:
                while raising.poll() is None and (frozen or site.log_sizes() == written):
                    time.sleep(0.0001)
                site.kill(*site.stores)
                raising.kill()
            complaints = site.complaints()
            site.lose_power(site.stores)
            time.sleep(0.5)
            say(f"power lost in the raise: {site.complaints() - complaints} of 5 disks came back unraised")
        super().raise_format()

    def restart_role(self, role):
        site = self.cluster
        if role == "studio":
            site.step("positions", "erase", "erased-meanwhile")
        super().restart_role(role)
        for cut in range(self.options.cuts if role == "edge" else 0):
            time.sleep(1 + self.draw.random())
            site.lose_power(nodes := self.draw.sample(site.stores, 2 if cut % 2 else 5))
            site.await_ready(*nodes)
            say(f"power lost on {len(nodes)} as records are converted")


def judge_playback(site):
    report = json.loads((site.folder / "live.json").read_text())
    keys = "frames_checked violations rate_violations refused_by_reason recovery_ms first_frame_ms generator"
    say(json.dumps({key: report.get(key) for key in keys.split()}))
    lecture, last, longest, saved, sent, shown = {}, {}, Counter(), {}, {}, Counter()
    for event in site.events("live"):
        student = event["student"]
        if event["event"] == "shown":
            now = int(event["micros"]) / 1e6
            longest[student], last[student] = max(longest[student], now - last.get(student, now)), now
            shown[student] += 1
        elif event["event"] == "play":
            lecture[student] = event["a"]
        elif event["event"] == "saved":
            saved[student] = int(event["b"])
        elif event["event"] == "save_sent":
            sent[student] = int(event["b"])
    say(f"the longest wait between two pictures was {max(longest.values()):.3f} s")
    expect("screens that stopped", [student for student, wait in longest.items() if wait > 0.5], [])
    expect("screens that played to the end", sum(now > max(last.values()) - 2 for now in last.values()), VIEWERS)
    expect("wrong frames", report["violations"]["order"], 0)
    lost = [student for student in lecture if not saved[student] <= max(site.places(student, lecture[student]), default=-1) <= sent[student]]
    expect("viewers whose places were lost", lost, [])
    return shown


def run(options, folder):
    site = Site(options, folder)
    site.start(*site.nodes)
    site.await_ready(*site.nodes)
    lectures = fill_library(site)
    students = [f"student-{n}" for n in range(STUDENTS)]
    with ThreadPoolExecutor(16) as threads:
        for browser in (1, 2):
            everybody = [*students, "erased-before", "erased-meanwhile"]
            assert all(threads.map(lambda student: site.visit(student, browser, 1000 * browser), everybody))
    assert site.visit("finished", 1, LAST_FRAME - 1000, played=LAST_FRAME - 1000, runs=[0, LAST_FRAME - 1000])
    site.step("positions", "backup", folder / "earlier.backup")
    site.step("positions", "erase", "erased-before")
    wait_until("the figures", lambda: len(set(site.figures(lectures["counted"]).split()[1].split(",")[2:]) - {""}) > 0, 200)
    before = what_is_shown(site, lectures)
    say(f"before: {str(before['figures'])[:150]!r}, {[(name, before[name]) for name in ('hidden', 'removed', 'deleted', 'undoable')]}")
    assert before["original"] and before["trimmed"]["trim"]["first"] == 100 and all(before["summaries"])
    halved = record(folder, "halved.mp4", 30, "128x72").read_bytes()
    half_sent = site.begin_upload("halved", halved, len(halved) // 2)

    rows = [(n / 50, f"live-{n}", "play", lectures["live"] if n % 3 == 0 else n % 5, n % 7 * 4) for n in range(VIEWERS)]
    load, stop, acknowledged = site.replay("live", rows, SECONDS, options.old), Event(), {}
    with ThreadPoolExecutor(4) as threads:
        visitors = [threads.submit(keep_visiting, site, students[n::4], stop, acknowledged) for n in range(4)]
        try:
            time.sleep(8)
            UpgradeWithPowerCuts(site, options).follow()
            expect("the viewers outlasted the upgrade", load.poll(), None)
        finally:
            stop.set()
    for visitor in visitors:
        visitor.result()
    times = sorted(filter(None, acknowledged.values()))
    say(f"{len(times)} of {len(acknowledged)} visits were acknowledged, with a pause of {max(b - a for a, b in itertools.pairwise(times)):.1f} s")
    load.wait()

    site.lose_power(site.stores)
    site.await_ready(*site.stores)
    time.sleep(2)
    shown = judge_playback(site)
    allowed = {student: [[2000, 1000]] for student in students}
    for student, when in acknowledged.items():
        allowed[student] = [[3000, 2000, 1000]] + ([] if when else [[2000, 1000], [2000, 3000, 1000]])
    for stage in ("the upgrade", "a restore of the oldest backup"):
        with ThreadPoolExecutor(16) as threads:
            places = dict(zip(students, threads.map(site.places, students)))
        wrong = {student: found for student, found in places.items() if found not in allowed[student]}
        expect(f"places after {stage}", wrong, {})
        expect(f"erased students after {stage}", site.places("erased-before") + site.places("erased-meanwhile"), [])
        progress = site.ask("edge-1", site.token("finished"), "GET", f"/v1/places?lectures={LECTURE}")
        expect(f"watched after {stage}", json.loads(progress.body)["places"][str(LECTURE)].get("watched"), True)
        if stage == "the upgrade":
            site.step("positions", "restore", folder / "earlier.backup")
    for name, found in what_is_shown(site, lectures).items():
        if isinstance(found, dict):  # A release may add fields.
            found = {field: value for field, value in found.items() if field in before[name]}
        expect(f"{name}, as students and teachers see it", found, before[name])
    site.send(half_sent, halved, int(site.teach("HEAD", half_sent).getheader("Upload-Offset")))
    added = site.lecture_of(half_sent)
    expect("the id of the upload that was half sent", added, max(lectures.values()) + 1)
    rows = [(0, f"after-{lecture}", "play", lecture, 5) for lecture in (added, lectures["counted"], lectures["trimmed"])]
    time.sleep(3)
    site.replay("after", rows, 4, site.program).wait()
    report = json.loads((folder / "after.json").read_text())
    expect("play afterwards", (report["violations"]["order"], report["refused"], report["frames_checked"] > 250), (0, 0, True))
    counted = [student for student in shown if int(student.split("-")[1]) % 3 == 0]
    noted = sum(sum(viewing["shown_s"].values()) for student in counted for viewing in site.summaries(student))
    say(f"the summaries have {noted:.0f} s of the {sum(shown[student] for student in counted) / 25:.0f} s that were shown")
    site.step("status")
    expect("nodes that ended", site.crashed(), [])
    if problems:
        sys.exit(f"{len(problems)} problems")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--weed", help="keep the lectures in a bucket of this SeaweedFS, and stay with the open etcd")
    parser.add_argument("--cuts", type=int, default=3, help="of the power, as records are converted")
    parser.add_argument("--seed", type=int, default=1)
    return rehearse(parser, run)


if __name__ == "__main__":
    sys.exit(main())
