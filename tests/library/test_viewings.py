"""Teachers' figures and the summaries of viewings, on real clusters. Usage: test_viewings.py CONVOY WEED [TEST...]"""

import csv
import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import unittest
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from store import KEY, SECRET, Cluster, Meddler, Store, free_ports, one_part, wait_until

CONVOY, WEED = map(os.path.abspath, sys.argv[1:3])
WEB = Path(__file__).resolve().parents[2] / "web"
SPAN = 125
Row = tuple[float, str, str, object]


class InAFolder(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.cluster = Cluster(CONVOY, self.folder / "cluster", SimpleNamespace(port=0, store_port=0), stream_servers=2)
        self.cluster.near = {}
        self.cluster.config.write_text('version = 1\nkeys.folder = "keys"\nlibrary.folder = "library"\n')
        self.cluster.start()
        self.addCleanup(self.cluster.stop)
        video = self.folder / "talk.mp4"
        subprocess.run([*"ffmpeg -v error -f lavfi -i testsrc=s=128x72 -t 60 -pix_fmt yuv420p".split(), video], check=True)
        self.lecture = int(self.cluster.run("ingest", video, "--course", "17").stdout)
        wait_until("every node", lambda: self.replay([(0, "first", "play", 0)], 1).wait() == 0)

    def replay(self, rows: list[Row], until: int, prefix: str = "") -> Any:
        trace = self.folder / "trace.csv"
        lines = [f"{at:.3f},{who},{action},{self.lecture},{value}\n" for at, who, action, value in sorted(rows)]
        trace.write_text("time,student,action,lecture,value\n" + "".join(lines))
        events = self.folder / f"{time.monotonic_ns()}.{prefix}events"
        options = ["--trace", trace, "--until", until, "--record", events, "--student-prefix", prefix]
        return self.enterContext(self.cluster.begin("load", *options))

    def on_screens(self) -> Counter[tuple[str, int]]:
        """From the players' raw events, which know nothing of what they report to edges."""
        totals: Counter[tuple[str, int]] = Counter()
        students = self.watchers()
        for events in self.folder.glob("*.events"):
            last: dict[str, int] = {}
            for event in csv.DictReader(events.read_text().splitlines()):
                if event["event"] == "shown":
                    frame = int(event["a"])
                    totals["watched", frame // SPAN] += 1
                    totals["rewound", frame // SPAN] += frame + 25 <= last.get(event["student"], 0) + 1
                    last[event["student"]] = frame
            totals.update(("left", frame // SPAN) for frame in last.values())
        return Counter({key: count for key, count in totals.items() if len(students[key[1]]) >= 5})

    def watchers(self) -> dict[int, set[str]]:
        students: dict[int, set[str]] = defaultdict(set)
        for events in self.folder.glob("*.events"):
            for event in csv.DictReader(events.read_text().splitlines()):
                if event["event"] == "shown":
                    students[int(event["a"]) // SPAN].add(event["student"])
        return students

    def for_teacher(self) -> Counter[tuple[str, int]]:
        token = self.cluster.run("token", "tom", "--course", "17", "--teacher").stdout.strip()
        url = f"{json.loads(self.cluster.get('v1/studios'))[0]}/v1/studio/lectures/{self.lecture}/figures.csv?course=17"
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
            spans = list(csv.DictReader(response.read().decode().splitlines()))
        scales = {"watched": SPAN, "rewound": 1, "left": 1}
        return Counter({(name, at): round(float(span[name] or 0) * scales[name]) for at, span in enumerate(spans) for name in scales})

    def signal(self, role: str, number: int) -> None:
        listing = subprocess.check_output(["ps", "--ppid", str(self.cluster.up.pid), "-o", "pid=,args="], text=True)
        for pid, _, its_role, *_ in map(str.split, listing.splitlines()):
            if its_role == role:
                os.kill(int(pid), number)

    def viewings(self, student: str) -> Any:
        return self.cluster.json("viewings", student)["viewings"]

    def frames_shown(self) -> Counter[str]:
        events = (event for file in self.folder.glob("*.events") for event in csv.DictReader(file.read_text().splitlines()))
        return Counter(event["student"] for event in events if event["event"] == "shown")

    def has_noted(self, student: str, frames: int) -> bool:
        seconds: float = sum(sum(viewing["shown_s"].values()) for viewing in self.viewings(student))
        return round(25 * seconds) >= frames

    def test_figures_agree_with_a_replayed_trace_though_the_studio_was_frozen(self) -> None:
        draw = random.Random(1)
        rows: list[Row] = []
        for who in map(str, range(40)):
            steps: list[tuple[str, object]] = [("play", draw.randrange(40)), ("skip", draw.choice([-9, -3, 12]))]
            steps += [("speed", draw.choice([1, 2])), ("pause", ""), ("resume", ""), ("seek", draw.randrange(60)), ("stop", "")]
            rows += [(2.5 * at + 2 * draw.random(), who, *step) for at, step in enumerate(steps)]
        self.replay([(0, "uncounted", "play", 20)], 3, "load:").communicate()
        self.signal("studio", signal.SIGSTOP)
        self.replay(rows, 19).communicate()
        self.signal("studio", signal.SIGCONT)
        shown = self.on_screens()
        self.assertGreater(sum(count for (name, _), count in shown.items() if name == "rewound"), 20)

        def read_so_far() -> None:
            told = self.for_teacher()
            self.assertEqual([key for key in told if key[0] != "left" and told[key] > 1.02 * shown[key]], [])

        def await_filing(meanwhile: Callable[[], None] = lambda: None) -> None:
            def look(condition: Callable[[], bool]) -> bool:
                meanwhile()
                return condition()

            for who, frames in self.frames_shown().items():
                wait_until(f"all notes on {who}", partial(look, partial(self.has_noted, who, frames)))
            batches = self.folder / "cluster" / "library" / "viewings" / "new"
            wait_until("their filing", partial(look, lambda: not any(batches.glob("[0-9]*"))))

        await_filing(read_so_far)
        # What a reading has missed of a span is held back until five more students have watched it.
        before, rounds = self.watchers(), itertools.count()
        while any(len(students - before[span]) < 5 for span, students in self.watchers().items()):
            late = [f"late{next(rounds)}" for _ in range(6)]
            self.assertNotIn("late30", late, "some span is never shown")
            walk = [(0, "play", 1), *((span, "seek", 5 * span + 1) for span in range(1, 12)), (12, "stop", "")]
            self.replay([(at, who, action, value) for who in late for at, action, value in walk], 14).communicate()
        await_filing()
        in_all = self.on_screens()

        def agrees() -> bool:
            told = self.for_teacher()
            return all(abs(told[key] - in_all[key]) <= 0.02 * shown[key] for key in told | in_all)

        wait_until("figures within 2% in every span", agrees)

    def test_an_erased_student_leaves_no_mark_in_the_figures(self) -> None:
        def file_viewings_of(*students: str) -> None:
            self.replay([row for who in students for row in ((0, who, "play", 30), (4, who, "stop", ""))], 7).communicate()
            # A last note that came after the erasure could count before it is dropped.
            for who, frames in self.frames_shown().items():
                if who in students:
                    wait_until(f"all notes on {who}", partial(self.has_noted, who, frames))
            wait_until("their filing", lambda: not any((self.folder / "cluster/library/viewings/new").glob("[0-9]*")))

        file_viewings_of("ada", "bea", "cy", "di")
        self.cluster.run("positions", "erase", "ada")
        file_viewings_of("eve")
        self.assertEqual(self.for_teacher()["watched", 6], 0)
        file_viewings_of("flo")
        self.assertGreater(self.for_teacher()["watched", 6], 0)

    def test_a_restore_brings_no_erased_student_back(self) -> None:
        library = self.folder / "cluster/library"
        self.replay([row for who in ("ada", "bea") for row in ((0, who, "play", 30), (4, who, "stop", ""))], 7).communicate()
        for who, frames in self.frames_shown().items():
            if who in ("ada", "bea"):
                wait_until(f"all notes on {who}", partial(self.has_noted, who, frames))
        self.cluster.stop()
        backup = shutil.copytree(library, self.folder / "backup")
        self.cluster.start()
        self.cluster.run("positions", "erase", "ada")
        self.cluster.stop()
        shutil.rmtree(library)
        backup.rename(library)
        self.cluster.start()
        self.assertEqual(len(self.viewings("ada")), 1)
        self.cluster.run("lectures", "restored")
        self.assertEqual([len(self.viewings(who)) for who in ("ada", "bea")], [0, 1])

        # A viewing within a second of the erasure counts as erased.
        noted = self.folder / "cluster/erasures.ledger.viewings"
        wait_until("a later second", lambda: time.time() > int(noted.read_text().split()[0]) + 3)
        self.replay([(0, "ada", "play", 0)], 3).communicate()
        wait_until("her next viewing", lambda: self.viewings("ada"))
        self.cluster.run("lectures", "restored")
        self.assertTrue(self.viewings("ada"))
        noted.write_text(noted.read_text()[:-3])
        told = self.cluster.run("lectures", "restored", check=False)
        self.assertEqual((told.returncode, "is damaged" in told.stderr), (1, True), told.stderr)
        self.cluster.run("positions", "erase", "ada")  # As after a disk that was full.
        self.cluster.run("lectures", "restored")

    def test_a_restore_tells_of_erasures_that_it_cannot_repeat(self) -> None:
        ledger, noted = (self.folder / "cluster" / name for name in ("erasures.ledger", "erasures.ledger.viewings"))

        def fails_with(words: str, *options: str) -> None:
            told = self.cluster.run("lectures", "restored", *options, check=False)
            self.assertEqual((told.returncode, words in told.stderr), (1, True), told.stderr)

        self.cluster.run("positions", "erase", "ada")
        earlier = {path: path.read_text() for path in (ledger, noted)}
        self.cluster.run("positions", "erase", "ada")
        self.cluster.run("positions", "erase", "bea")
        self.cluster.run("lectures", "restored")
        latest = ledger.read_text()

        noted.write_text(earlier[noted])
        fails_with("lacks 2 of the ledger's erasures")
        ledger.write_text(earlier[ledger])
        fails_with("missing or outdated")
        ledger.unlink()
        noted.unlink()
        fails_with("missing or outdated")

        ledger.write_text(latest)  # As 0.6.0 leaves it.
        fails_with("lacks 2 of the ledger's erasures")
        fails_with("lacks 2 of the ledger's erasures", "--backup-time", "2020-01-01T00:00:00Z")
        after = max(int(line.split()[1]) for line in latest.splitlines() if line.startswith("erased")) // 10**6 + 1
        wait_until("a later second", lambda: time.time() > after)
        self.cluster.run("lectures", "restored", "--backup-time", time.strftime("%FT%TZ", time.gmtime(after)))
        self.cluster.run("positions", "erase", "ada")
        fails_with("lacks 1 of the ledger's erasures")
        self.cluster.run("positions", "erase", "bea")
        self.cluster.run("lectures", "restored")

    def test_a_restore_trusts_no_ledger_for_the_lack_of_a_note(self) -> None:
        ledger = self.folder / "cluster/erasures.ledger"

        def lose(*folders: str) -> None:
            self.cluster.stop()
            for folder in [path for pattern in folders for path in (self.folder / "cluster").glob(pattern)]:
                shutil.rmtree(folder)

        def fails_with(words: str) -> None:
            told = self.cluster.run("lectures", "restored", check=False)
            self.assertEqual((told.returncode, words in told.stderr), (1, True), told.stderr)

        self.cluster.run("positions", "backup", str(self.folder / "monday"))
        earlier = ledger.read_text()
        self.cluster.run("positions", "erase", "ada")
        lose("data/etcd-*")
        ledger.write_text(earlier)
        self.cluster.start()
        fails_with("missing or outdated")

        lose("data/store-*")
        (self.folder / "cluster/store-is-new").touch()
        self.cluster.start()
        self.cluster.run("positions", "backup", str(self.folder / "tuesday"))
        fails_with("one of its stores is gone")

    def test_no_command_passes_over_the_summaries_that_a_former_studio_has_left(self) -> None:
        wait_until("a summary", lambda: self.viewings("first"))
        self.cluster.config.write_text(self.cluster.config.read_text().replace('role = "studio"', 'role = "stream"'))
        for command in (["positions", "export", "first"], ["positions", "erase", "first"], ["lectures", "restored"]):
            told = self.cluster.run(*command, check=False)
            self.assertTrue(told.returncode != 0 and "lists no studio" in told.stderr, told)

    def test_support_sees_who_had_no_frame_until_they_are_erased(self) -> None:
        watching = self.replay([(0, "ada", "play", 0)], 300)
        self.addCleanup(watching.kill)
        wait_until("her first frames", lambda: self.viewings("ada"))
        self.signal("stream", signal.SIGSTOP)
        self.replay([(0, "bea", "play", 0)], 23).communicate()
        self.signal("stream", signal.SIGCONT)
        ada = wait_until("her freeze", lambda: (one := self.viewings("ada")[0])["frozen_ms"] >= 21_000 and one)
        self.assertEqual((ada["title"], list(ada["shown_s"])), ("talk", ["72p"]))
        self.assertGreaterEqual(ada["longest_wait_ms"], 21_000)
        self.assertRegex(self.cluster.run("viewings", "ada").stdout, r"edge-\d.* \d\d\.\d s .*no_stream_server")
        (bea,) = self.viewings("bea")
        self.assertEqual(bea["shown_s"], {})
        self.assertGreater(bea["longest_wait_ms"], 12_000)

        self.assertEqual(json.loads(self.cluster.run("positions", "export", "ada").stdout)["viewings"][0]["title"], "talk")
        watching.kill()
        self.cluster.run("positions", "erase", "ada")
        self.assertEqual([len(self.viewings(who)) for who in ("ada", "bea")], [0, 1])
        self.cluster.near = {"CONVOY_CLUSTER_STUDIOS": f'["127.0.0.1:{free_ports(1)[0] - 1000}"]'}
        self.cluster.config.write_text(self.cluster.config.read_text().replace('role = "studio"', 'role = "stream"'))
        for command in ("export", "erase"):
            refusal = self.cluster.run("positions", command, "bea", check=False)
            self.assertTrue(refusal.returncode != 0 and "no studio can answer" in refusal.stderr, refusal)


class InABucket(unittest.TestCase):
    def test_an_erasure_deletes_earlier_versions_or_says_that_they_stay(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        store = Store(WEED, folder / "store")
        self.addCleanup(store.stop)
        store.request("PUT", "lectures?versioning=", "--data", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>").check_returncode()
        locked = [True]
        way = Meddler(store.port, lambda request: 403 if locked and request.command == "DELETE" and "versionId=" in request.line else None)
        cluster = Cluster(CONVOY, folder / "cluster", way, stream_servers=1)
        self.addCleanup(cluster.stop)
        cluster.start()
        (folder / "trace.csv").write_text("time,student,action,lecture,value\n0,ada,play,1,0\n")
        cluster.run("load", "--trace", folder / "trace.csv", "--until", 2, "--student-prefix", "", check=False)
        wait_until("her summary", lambda: [key for key in store.keys("viewings/") if key[9].isdigit()])
        refused = cluster.run("positions", "erase", "ada", check=False)
        self.assertEqual((refused.returncode != 0, "earlier versions" in refused.stderr), (True, True), refused.stderr)
        locked.clear()
        cluster.run("positions", "erase", "ada")
        listing = store.request("GET", "lectures?prefix=viewings%2F&versions=").stdout
        versions = [re.search("<Key>(.*?)<", entry)[1] + "?versionId=" + re.search("<VersionId>(.*?)<", entry)[1] for entry in re.findall("<Version>.*?</Version>", listing, re.S)]
        self.assertTrue(versions)
        for version in versions:
            if version[9].isdigit():
                self.assertEqual(store.request("GET", f"lectures/{version}", "-o", folder / "kept").returncode, 0)
                self.assertNotIn(b"edge-", (folder / "kept").read_bytes())

    def test_a_browser_goes_from_a_teachers_launch_to_their_plot(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        store = Store(WEED, folder / "store")
        self.addCleanup(store.stop)
        (folder / "key").write_text(f"{KEY} {SECRET}\n")
        # The other browser tests may be compiling into web/dist.
        (folder / "node_modules").symlink_to(WEB / "node_modules")
        bundle = "esbuild test/browser/studio.test.ts --bundle --platform=node --format=esm --packages=external --log-level=error"
        subprocess.run([*bundle.split(), f"--outfile={folder}/test.mjs"], cwd=WEB, check=True)
        settings = {"CONVOY": CONVOY, "BUCKET": f"http://127.0.0.1:{store.port}/lectures", "BUCKET_KEY": str(folder / "key")}
        command = ["node", "--test-reporter=spec", "--test-name-pattern=a teacher uploads", f"{folder}/test.mjs"]
        subprocess.run(command, cwd=WEB, env={**os.environ, **settings}, check=True, timeout=400)
        self.assertEqual(len(store.keys("figures/")), 1)


if __name__ == "__main__":
    load_tests = one_part
    unittest.main(argv=sys.argv[:1] + sys.argv[3:])
