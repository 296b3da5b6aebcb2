"""Lectures in a real S3 server, from ingest to viewers. Usage: test_bucket.py CONVOY WEED"""

import calendar
import concurrent.futures
import copy
import hashlib
import itertools
import json
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import unittest
import urllib.error
import urllib.parse
import zlib
from pathlib import Path

from store import Cluster, Distance, Meddler, Store, one_part, wait_until

CONVOY, WEED = (str(Path(name).resolve()) for name in sys.argv[1:3])
# The studio asks these on a timer, whatever happens to lectures.
STUDIO_LISTINGS = tuple(f"GET ?list-type=2&prefix={folder}%2F" for folder in ("deletions", "uploads", "pieces", "visits", "viewings", "figures"))
FORMAT_1 = Path(__file__).parent.parent / "adapters/media/format-1"
FORMAT_2 = FORMAT_1.with_name("format-2")
COURSES = FORMAT_1.with_name("format-2-courses")
RELEASE_040 = FORMAT_1.with_name("folder-0.4.0")
UPLOAD = "a" * 32
ORIGINAL = f"originals/{UPLOAD}/{0:013}"
LATER = "2999-01-01T00:00:00Z"
NO_SUCH_KEY = 404, b"<Error><Code>NoSuchKey</Code></Error>"


def first(pattern, *faults):
    """Meets the first requests that match with these faults. A function among them is called."""
    left = list(faults)

    def fault(request):
        if left and re.search(pattern, request.line):
            return left.pop(0)() if callable(left[0]) else left.pop(0)

    return fault


def rewrite(description, **changes):
    file = json.loads(description.read_text())
    file["lecture"] |= changes
    text = json.dumps(file["lecture"], sort_keys=True, separators=(",", ":"), ensure_ascii=False)
    description.write_text(json.dumps({**file, "checksum": zlib.crc32(text.encode())}))


def waiting_upload(name):
    record = dict.fromkeys(("course", "course_title", "filename", "title", "claim", "problem"), "")
    record |= dict.fromkeys(("release", "created", "changed", "beat", "progress", "failures", "lecture"), 0)
    return record | {"id": name, "state": "waiting", "length": 1, "offset": 1, "warnings": []}


def large_folder(folder):
    """A copy of FORMAT_1 with 40 MB of frames."""
    shutil.copytree(FORMAT_1, folder)
    lecture = folder / "lectures/100000"
    salt = json.loads((lecture / "lecture.json").read_text())["lecture"]["salt"]
    count, frames, offsets = 1000, bytearray(), []
    for number in range(count):
        if number % 25 == 0:
            offsets.append(len(frames))
        payload = number.to_bytes(8) * 5000
        checksum = zlib.crc32(struct.pack("<II", salt, number) + payload)
        frames += struct.pack("<II", len(payload), checksum) + payload
    rewrite(lecture / "lecture.json", frames=count, bytes=len(frames))
    (lecture / "frames").write_bytes(frames)
    (lecture / "index").write_bytes(b"".join(offset.to_bytes(8, "little") for offset in [*offsets, len(frames)]))
    return folder


class BucketTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        folder = cls.enterClassContext(tempfile.TemporaryDirectory(prefix="convoy-store-"))
        cls.store = Store(WEED, Path(folder))
        cls.addClassCleanup(cls.store.stop)

    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="convoy-bucket-")))
        self.store.empty()
        self.distance = Distance(self.store.port)
        self.cluster = Cluster(CONVOY, self.folder / "cluster", self.distance)
        self.addCleanup(self.cluster.stop)

    def recording(self, name, seconds):
        file = self.folder / f"{name}.wav"
        noise = f"anoisesrc=d={seconds}:r=8000"
        subprocess.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i", noise, file], check=True)
        return file

    def ids(self):
        return [lecture["id"] for lecture in self.cluster.json("lectures")["lectures"]]

    def meddler(self, *fault):
        meddler = Meddler(self.store.port, *fault)
        self.addCleanup(meddler.server_close)
        self.addCleanup(meddler.shutdown)
        return meddler

    def files_of(self, lecture):
        return len(self.store.keys(f"lectures/{lecture}/"))

    def titles_at_the_edge(self):
        return [lecture["title"] for lecture in json.loads(self.cluster.get("v1/lectures"))["lectures"]]

    def test_a_library_is_copied_added_to_and_edited(self):
        cluster = self.cluster
        old = shutil.copytree(FORMAT_1, self.folder / "old")
        (old / "ids/100004").mkdir(parents=True)  # A lecture that was removed.
        # Enough that a listing takes two pages.
        self.store.request("PUT", "lectures/ids/0-[1-1100]", "--parallel", "--data", "x")
        self.assertEqual(cluster.json("lectures", "copy", old)["id"], 100000)
        self.assertEqual(cluster.run("lectures", "copy", old).stdout, "")

        names = [self.recording(f"week{week}", 1).name for week in range(3)]
        (self.folder / "list.csv").write_text("\n".join(["file", *names]))
        for status in ("added", "present"):
            lines = cluster.run("ingest", "--list", self.folder / "list.csv", "--json").stdout.splitlines()
            self.assertEqual([json.loads(line)["status"] for line in lines], [status] * 3)
        self.assertEqual(self.ids(), [100000, 100005, 100006, 100007])

        captions = self.folder / "a.srt"
        captions.write_text("1\n00:00:00,100 --> 00:00:00,900\nHello\n")
        languages = ["de", "en", "fr", "it", "nl", "pl"]

        def add_captions(tag):
            cluster.run("lectures", "edit", 100000, "--captions", captions, "--language", tag)

        with concurrent.futures.ThreadPoolExecutor(len(languages)) as editors:
            list(editors.map(add_captions, languages))
        edited = cluster.json("lectures", "replace", 100000, self.recording("new", 3))
        self.assertEqual(edited["frames"], 75)
        self.assertCountEqual([track["language"] for track in edited["caption_tracks"]], ["es", *languages])
        self.assertEqual(self.files_of(100000), 2 + 1 + len(languages))

        for lecture in (100000, 100007):
            cluster.run("lectures", "remove", lecture)
        cluster.run("lectures", "copy", old)
        self.assertIn("100007\tremoved", cluster.run("ingest", "--list", self.folder / "list.csv").stdout)
        self.assertEqual(cluster.json("ingest", self.folder / "new.wav")["id"], 100008)
        self.assertEqual(self.ids(), [100005, 100006, 100008])

        (cluster.folder / "bucket.key").write_text("convoy-test wrong\n")
        self.assertIn("403 SignatureDoesNotMatch", cluster.run("lectures", check=False).stderr)

    def test_a_slower_copy_undoes_nothing(self):
        cluster = self.cluster

        def overtake():
            cluster.run("lectures", "copy", FORMAT_2)
            cluster.run("lectures", "edit", 100000, "--release", "2999-01-01T00:00Z", "--remove-captions", "en")
            cluster.run("lectures", "remove", 100001)

        cluster.run("lectures", "copy", FORMAT_2, via=self.meddler(first("PUT .*frames", overtake)))
        (lecture,) = cluster.json("lectures")["lectures"]
        self.assertEqual(lecture["release"], "2999-01-01T00:00:00Z")
        self.assertEqual((self.files_of(100000), self.files_of(100001)), (6, 0))

    def test_a_removal_just_before_a_copys_write_stands(self):
        def overtake():
            self.cluster.run("lectures", "copy", FORMAT_1)
            self.cluster.run("lectures", "remove", 100000)

        self.cluster.run("lectures", "copy", FORMAT_1, via=self.meddler(first("PUT descriptions", overtake)))
        self.assertEqual((self.ids(), self.files_of(100000)), ([], 0))

    def test_no_passing_fault_fails_a_change_or_makes_it_twice(self):
        cluster, file = self.cluster, self.recording("a", 1)
        for number, fault in enumerate(("drop", "lose", 429, 503)):
            seen = []

            def each_once(request):
                seen.append(request.line)
                return fault if seen.count(request.line) % 2 else None

            with self.subTest(fault):
                flaky = self.meddler(each_once)
                lecture = cluster.json("ingest", file, "--course", "A", via=flaky)["id"]
                self.assertEqual(lecture, 100000 + number)
                cluster.run("lectures", "replace", lecture, file, "--remove-course", "A", via=flaky)
                self.assertEqual((self.ids(), self.files_of(lecture)), ([lecture], 2))
                cluster.run("lectures", "remove", lecture, via=flaky)
                self.assertEqual((self.ids(), self.files_of(lecture)), ([], 0))

    def test_an_edit_whose_answer_is_lost_does_not_undo_the_next(self):
        lecture = self.cluster.json("ingest", self.recording("a", 1))["id"]

        def edit_again():
            self.cluster.run("lectures", "edit", lecture, "--title", "Second")

        way = self.meddler(first("PUT descriptions", "lose", edit_again))
        self.cluster.run("lectures", "edit", lecture, "--title", "First", via=way)
        self.assertEqual(self.cluster.json("lectures")["lectures"][0]["title"], "Second")

    def test_after_a_lasting_fault_the_exit_code_tells_what_students_see(self):
        cluster, file = self.cluster, self.recording("a", 1)
        cluster.run("ingest", file, "--title", "old")
        cluster.start()

        def ingest(title):
            def fault(request):
                written = any(line.startswith("PUT descriptions") for line in request.server.seen)
                return {
                    "no log": 503 if request.line == "PUT changed" else None,
                    "no log afterwards": 503 if request.line == "PUT changed" and written else None,
                    "no answer": "lose" if request.line.startswith("PUT descriptions") else None,
                    "refused": 503 if request.line.startswith("PUT descriptions") else None,
                    "gone": "lose" if written else None,
                }[title]

            return cluster.run("ingest", file, "--title", title, via=self.meddler(fault), check=False)

        titles = ["no log", "no log afterwards", "no answer", "refused", "gone"]
        with concurrent.futures.ThreadPoolExecutor(len(titles)) as writers:
            results = list(writers.map(ingest, titles))
        self.assertEqual([result.returncode for result in results], [2, 0, 0, 2, 2])
        self.assertIn("may or may not", results[-1].stderr)
        self.assertCountEqual(self.titles_at_the_edge(), ["old", "no log afterwards", "no answer", "gone"])

    def test_a_store_that_refuses_quoted_tags_works_and_one_that_refuses_all_is_named(self):
        cluster, file = self.cluster, self.recording("a", 1)
        lecture = cluster.json("ingest", file)["id"]
        picky = self.meddler(lambda request: 412 if '"' in request.headers.get("If-Match", "") else None)
        self.assertEqual(cluster.json("lectures", "edit", lecture, "--title", "B", via=picky)["title"], "B")
        broken = self.meddler(lambda request: 412 if "If-Match" in request.headers else None)
        result = cluster.run("lectures", "replace", lecture, file, via=broken, check=False)
        self.assertIn("refuses a conditional write", result.stderr)
        self.assertEqual(self.files_of(lecture), 2)

    def test_a_large_file_goes_in_parts(self):
        old = large_folder(self.folder / "old")
        content = (old / "lectures/100000/frames").read_bytes()
        faults = first("partNumber=2", "drop", 503), first("POST .*uploadId", "lose")
        way = self.meddler(lambda request: 400 if len(request.body) > 20e6 else faults[0](request) or faults[1](request))
        self.cluster.run("lectures", "copy", old, via=way)
        self.store.request("GET", "lectures/lectures/100000/frames", "-o", self.folder / "stored")
        self.assertTrue((self.folder / "stored").read_bytes() == content)

    def test_an_upload_that_the_store_did_not_keep_is_not_published(self):
        old = large_folder(self.folder / "old")
        self.cluster.run("lectures", "copy", old, via=self.meddler(first("POST .*uploadId", (200, b"<?xml ?>  "))))
        self.assertIn("lectures/100000/frames", self.store.keys("lectures/"))

        def cut_short(request):
            if re.match("PUT .*frames", request.line):
                self.store.request("PUT", request.path[1:], "--data", "x")
                return 200

        file, before = self.recording("a", 1), self.store.keys("lectures/")
        result = self.cluster.run("lectures", "replace", 100000, file, via=self.meddler(cut_short), check=False)
        self.assertIn("has not kept", result.stderr)
        self.assertEqual(self.store.keys("lectures/"), before)

    def test_bytes_that_change_on_the_way_are_sent_again(self):
        cluster, file = self.cluster, self.recording("a", 1)
        old = large_folder(self.folder / "old")

        def flipping(checked):
            def fault(request):
                if request.command != "PUT" or not re.search("frames|descriptions/", request.line):
                    return None
                name = request.line.split("&uploadId")[0]
                if sum(line.startswith(name) for line in request.server.seen) == 1:
                    request.body = request.body[:-2] + bytes([request.body[-2] ^ 4]) + request.body[-1:]
                if checked or "uploadId" in request.line:
                    return None
                # As a store that checks no digest.
                (self.folder / "body").write_bytes(request.body)
                self.store.request("PUT", request.path[1:], "-T", self.folder / "body").check_returncode()
                return 200, b"", f'"{hashlib.md5(request.body).hexdigest()}"'

            return self.meddler(fault)

        cluster.run("lectures", "copy", old, via=flipping(checked=True))
        self.store.request("GET", "lectures/lectures/100000/frames", "-o", self.folder / "stored")
        self.assertTrue((self.folder / "stored").read_bytes() == (old / "lectures/100000/frames").read_bytes())
        for checked in True, False:
            cluster.run("lectures", "replace", 100000, file, via=flipping(checked))
            cluster.run("lectures", "export", 100000, self.folder / f"{checked}.mp4")

    def test_a_description_whose_tag_is_no_digest_must_be_read_back(self):
        def unproved(kept):
            """The first two reads after the write give what was there before."""
            before = []

            def fault(request):
                if request.line.startswith("PUT descriptions"):
                    status = request.pass_on()[0] if kept else 200
                    return status, b"", '"no digest"'
                if request.line.startswith("GET descriptions"):
                    since = request.server.seen[::-1]
                    if "PUT descriptions/100000" not in since:
                        before.append(request.pass_on())
                    elif since.index("PUT descriptions/100000") <= 2:
                        status, tag, body = before[-1]
                        return status, body, tag
                    elif not kept:
                        return 403  # Or the command would go on asking for 30 s.

            return self.meddler(fault)

        cluster, file = self.cluster, self.recording("a", 1)
        cluster.run("ingest", file)
        result = cluster.run("lectures", "replace", 100000, file, via=unproved(kept=False), check=False)
        self.assertIn("may or may not", result.stderr)
        cluster.run("lectures", "export", 100000, self.folder / "first.mp4")
        cluster.run("lectures", "replace", 100000, file, via=unproved(kept=True))
        cluster.run("lectures", "export", 100000, self.folder / "second.mp4")

    def test_an_object_of_over_16_mib_can_be_read(self):
        old = self.studios_folder({"figures/100000": bytes(17 << 20)})
        self.cluster.run("lectures", "copy", old)
        (old / "figures/100000").write_text("2")
        self.cluster.run("lectures", "copy", old)
        self.assertEqual(self.store.request("GET", "lectures/figures/100000").stdout, "2")

    def test_every_write_has_a_digest_and_a_refusal_is_explained(self):
        refusal = 400, b"<Error><Code>InvalidRequest</Code><Message>It is locked</Message></Error>"
        locked = self.meddler(lambda request: refusal if request.command == "PUT" and not request.headers["Content-MD5"] else None)
        self.cluster.run("lectures", "copy", large_folder(self.folder / "old"), via=locked)
        result = self.cluster.run("lectures", via=self.meddler(lambda request: refusal), check=False)
        self.assertIn("400 InvalidRequest (It is locked)", result.stderr)

    def test_a_command_outlasts_the_rewriting_of_its_key(self):
        key = self.cluster.folder / "bucket.key"
        whole = key.read_text()

        def fault(request):
            """Each state of the file lasts until the next request."""
            states = {"index": "", "frames": whole[:-4]}
            written = [text for name, text in states.items() if re.match(f"PUT .*{name}$", request.line)]
            key.write_text(written[0] if written and request.server.seen.count(request.line) == 1 else whole)

        self.cluster.run("ingest", self.recording("a", 1), via=self.meddler(fault))
        self.assertEqual(self.ids(), [100000])

    def test_a_temporary_key_is_renewed_when_it_has_expired(self):
        key = self.cluster.folder / "bucket.key"
        key.write_text("id secret old/token=\n")

        def fault(request):
            self.assertIn(";x-amz-security-token,", request.headers["Authorization"])
            if request.headers["x-amz-security-token"] != "new/token=":
                key.write_text("id secret new/token=\n")
                return 400, b"<Error><Code>ExpiredToken</Code></Error>"
            return (200, b"<ListBucketResult/>") if "list-type" in request.line else NO_SUCH_KEY

        self.assertEqual(self.cluster.json("lectures", via=self.meddler(fault))["lectures"], [])

    def in_pages(self, request, token):
        """Answers a listing of descriptions with one key, and the token that `token(key)` gives."""
        query = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(request.path).query))
        if query.get("prefix") != "descriptions/":
            return None
        after = query.get("continuation-token", query.get("start-after", ""))
        whole = self.store.request("GET", "lectures?list-type=2&prefix=descriptions%2F").stdout
        left = [found for found in re.findall("(<Contents><Key>(.*?)</Key>.*?</Contents>)", whole) if found[1] > after]
        more = f"<IsTruncated>true</IsTruncated><NextContinuationToken>{token(left[0][1])}</NextContinuationToken>"
        return 200, f"<ListBucketResult>{left[0][0]}{more * (len(left) > 1)}</ListBucketResult>".encode()

    def test_a_listing_ends_whatever_its_tokens_are(self):
        self.cluster.run("lectures", "copy", FORMAT_2)
        empty = self.meddler(lambda request: self.in_pages(request, lambda key: ""))
        self.assertEqual(len(self.cluster.json("lectures", via=empty)["lectures"]), 2)
        stuck = self.meddler(lambda request: self.in_pages(request, lambda key: "a"))
        self.assertIn("no further page", self.cluster.run("lectures", via=stuck, check=False).stderr)

    def test_a_command_waits_for_slow_answers(self):
        self.cluster.run("lectures", "copy", FORMAT_1)
        slow = self.meddler(lambda request: time.sleep(5) if re.match("GET (descriptions/|.*prefix=descriptions)", request.line) else None)
        self.assertEqual(len(self.cluster.json("lectures", via=slow)["lectures"]), 1)

    def test_a_nodes_listing_goes_on_from_the_page_that_failed_and_misses_no_change(self):
        cluster, throttled = self.cluster, [True]
        cluster.run("lectures", "copy", FORMAT_2)

        def fault(request):
            if throttled and "continuation-token" in request.line:
                return 503, b"<Error><Code>SlowDown</Code></Error>"
            return self.in_pages(request, lambda key: key)

        way = self.meddler(fault)
        cluster.config.write_text(cluster.config.read_text().replace(f":{self.distance.port}/", f":{way.port}/"))
        with concurrent.futures.ThreadPoolExecutor(1) as starter:
            started = starter.submit(cluster.start)
            try:
                wait_until("many failures", lambda: sum("continuation-token" in line for line in way.seen) >= 60)
                cluster.run("lectures", "edit", 100000, "--title", "Edited meanwhile")
                nodes = len(re.findall(r'(?m)^role = "(edge|stream|studio)"', cluster.config.read_text()))
                first_pages = way.seen.count("GET ?list-type=2&prefix=descriptions%2F")
            finally:
                throttled.clear()
            started.result()
        self.assertLessEqual(first_pages, nodes)
        self.assertIn("Edited meanwhile", self.titles_at_the_edge())

    def test_a_read_that_lags_behind_a_write_deletes_nothing(self):
        def lagging(answer):
            def fault(request):
                written = any(line.startswith("PUT descriptions") for line in request.server.seen)
                return answer if written and request.line.startswith("GET descriptions") else None

            return self.meddler(fault)

        cluster, file = self.cluster, self.recording("a", 1)
        cluster.run("ingest", file, via=lagging(NO_SUCH_KEY))
        cluster.run("lectures", "export", 100000, self.folder / "first.mp4")
        old = self.store.request("GET", "lectures/descriptions/100000").stdout.encode()
        cluster.run("lectures", "replace", 100000, file, via=lagging((200, old)))
        cluster.run("lectures", "export", 100000, self.folder / "second.mp4")
        self.assertEqual(self.files_of(100000), 2)

    def test_a_write_that_a_gateway_gave_up_on_is_not_called_a_failure(self):
        held = []

        def hold(request):
            if request.line.startswith("PUT descriptions"):
                held.append(copy.copy(request))
                return 504 if len(held) == 1 else 403

        result = self.cluster.run("ingest", self.recording("a", 1), via=self.meddler(hold), check=False)
        self.assertIn("may or may not", result.stderr)
        held[0].pass_on()
        self.cluster.run("lectures", "export", 100000, self.folder / "a.mp4")

    def test_every_command_outlasts_a_short_outage(self):
        cluster, file = self.cluster, self.recording("a", 1)
        cluster.run("ingest", file)
        (self.folder / "list.csv").write_text("file\na.wav")
        for pattern, *words in (
            ("", "lectures"),
            ("", "lectures", "edit", 100000, "--title", "B"),
            ("", "ingest", "--list", self.folder / "list.csv"),
            ("frames", "lectures", "export", 100000, self.folder / "a.mp4"),
            ("", "lectures", "remove", 100000),
        ):
            with self.subTest(words):
                cluster.run(*words, via=self.meddler(first(pattern, *[503] * 4)))

    def test_a_copy_names_each_lecture_whose_id_is_anothers(self):
        cluster = self.cluster
        cluster.run("lectures", "remove", cluster.json("ingest", COURSES / "kept.wav")["id"])
        result = cluster.run("lectures", "copy", FORMAT_2, check=False)
        self.assertEqual((result.returncode, self.ids()), (2, [100001]))
        self.assertIn("not copied: 100000.", result.stderr)
        self.assertIn("not copied: 100000, 100001.", cluster.run("lectures", "copy", COURSES, check=False).stderr)

    def test_a_copy_keeps_what_places_an_edit_by_the_last_release(self):
        old = self.folder / "old"
        self.cluster.run("ingest", self.recording("a", 1), "--media", old)
        self.cluster.run("lectures", "copy", old)
        original = json.loads((old / "lectures/100000/lecture.json").read_text())["lecture"]
        self.assertEqual(self.description(), original)
        self.cluster.run("lectures", "replace", 100000, self.recording("b", 2))
        self.assertIn("differs", self.cluster.run("lectures", "copy", old).stderr)

    def test_a_copy_keeps_the_folders_generation(self):
        old = shutil.copytree(FORMAT_2, self.folder / "old")
        self.cluster.run("lectures", "restored", "--media", old)
        self.cluster.run("lectures", "copy", old)
        log = json.loads(self.store.request("GET", "lectures/changed").stdout)
        self.assertEqual(log["generation"], int((old / "generation").read_text()))

    def test_a_second_copy_tells_what_it_does_not_carry_over(self):
        cluster, old = self.cluster, shutil.copytree(COURSES, self.folder / "old")
        cluster.run("lectures", "copy", old)
        self.assertEqual(cluster.run("lectures", "copy", old).stderr, "")
        cluster.run("lectures", "edit", 100000, "--release", "2999-01-01T00:00Z", "--media", old)
        cluster.run("lectures", "edit", 100000, "--title", "Here")
        cluster.run("lectures", "remove", 100001, "--media", old)
        result = cluster.run("lectures", "copy", old, check=False)
        self.assertRegex(result.stderr, "(?s)100001 was removed.*100000: it differs")
        self.assertEqual(result.returncode, 2)

    def studios_folder(self, objects):
        """Its one lecture came of the upload UPLOAD."""
        old, recording = self.folder / "old", Path(self.recording("a", 1))
        self.cluster.run("ingest", recording, "--media", old)
        rewrite(old / "lectures/100000/lecture.json", original=UPLOAD)
        for key, content in {ORIGINAL: recording.read_bytes(), **objects}.items():
            (old / key).parent.mkdir(parents=True, exist_ok=True)
            (old / key).write_bytes(content)
        return old

    def test_a_copy_brings_all_that_studios_keep_and_fails_if_any_stays_behind(self):
        record = waiting_upload("b" * 32)
        keys = ["figures/100000", "viewings/07/500000", "viewings/new/1.1", "visits/1", f"originals/{record['id']}/{0:013}"]
        objects = {**dict.fromkeys(keys, b"1"), f"uploads/{record['id']}": json.dumps(record).encode()}
        old = self.studios_folder(objects)
        self.cluster.run("lectures", "copy", old)
        self.assertEqual({key: self.store.request("GET", f"lectures/{key}").stdout.encode() for key in objects}, objects)
        (old / keys[0]).write_text("2")
        self.store.request("DELETE", f"lectures/{keys[1]}")
        self.cluster.run("lectures", "copy", old)
        self.assertEqual([self.store.request("GET", f"lectures/{key}").stdout for key in keys[:2]], ["2", ""])
        (old / keys[0]).write_text("3")
        self.store.request("PUT", f"lectures/{keys[0]}", "--data", "4")
        result = self.cluster.run("lectures", "copy", old, check=False)
        self.assertEqual((result.returncode, keys[0] in result.stderr), (2, True))

    def test_a_second_copy_stops_an_upload_that_the_folder_has_dropped(self):
        cancelled, taken, native = "b" * 32, "c" * 32, "d" * 32
        records = {f"uploads/{name}": json.dumps(waiting_upload(name)).encode() for name in (UPLOAD, cancelled, taken)}
        old = self.studios_folder(records | {f"originals/{name}/{0:013}": b"1" for name in (cancelled, taken)})
        size = (old / ORIGINAL).stat().st_size
        (old / f"uploads/{UPLOAD}").write_text(json.dumps(waiting_upload(UPLOAD) | {"length": size, "offset": size}))
        self.cluster.run("lectures", "copy", old)
        for record in waiting_upload(native), waiting_upload(taken) | {"state": "converting"}:
            (self.folder / "record").write_text(json.dumps(record))
            self.store.request("PUT", f"lectures/uploads/{record['id']}", "-T", self.folder / "record").check_returncode()
        for key in records:
            (old / key).unlink()
        result = self.cluster.run("lectures", "copy", old, check=False)
        names = UPLOAD, cancelled, taken, native
        self.assertEqual((result.returncode, [name for name in names if name in result.stderr]), (2, [cancelled, taken]))
        states = [json.loads(self.store.request("GET", f"lectures/uploads/{name}").stdout)["state"] for name in names]
        self.assertEqual(states, ["waiting", "failed", "converting", "waiting"])

    def test_a_copy_checks_an_original_and_revives_none(self):
        old = self.studios_folder({})
        whole = (old / ORIGINAL).read_bytes()
        (old / ORIGINAL).write_bytes(whole[::-1])
        self.assertIn("original of lecture 100000: it is damaged", self.cluster.run("lectures", "copy", old, check=False).stderr)
        (old / ORIGINAL).write_bytes(whole)
        self.store.request("PUT", f"lectures/{ORIGINAL}", "--data", "as an earlier release copied it")
        self.cluster.run("lectures", "copy", old)
        self.cluster.run("lectures", "original", 100000, self.folder / "original")
        self.cluster.run("lectures", "remove", 100000)
        self.cluster.run("lectures", "copy", old)
        self.assertEqual(self.store.keys("originals/"), [])

    def test_a_copy_brings_what_is_published_meanwhile(self):
        old = self.studios_folder({})
        publish = first("PUT descriptions/", lambda: self.cluster.run("ingest", self.recording("b", 2), "--media", old) and None)
        self.cluster.run("lectures", "copy", old, via=self.meddler(publish))
        self.assertEqual(self.ids(), [100000, 100001])

    def test_a_copy_does_not_take_a_lecture_that_was_put_back_for_removed(self):
        old = self.studios_folder({"removed/100000.unknown": b"1\n"})
        self.assertEqual([self.cluster.run("lectures", "copy", old).stderr for _ in range(2)], ["", ""])

    def test_a_copy_of_a_folder_without_its_originals_fails(self):
        old = self.studios_folder({})
        shutil.rmtree(old / "originals")
        self.assertEqual(self.cluster.run("lectures", "copy", old, check=False).returncode, 2)

    def test_a_second_copy_brings_any_edit_and_undoes_none(self):
        cluster, old = self.cluster, self.folder / "old"
        cluster.run("ingest", self.recording("a", 1), "--course", "a", "--course", "b", "--media", old)
        for owner in "aba":
            cluster.run("lectures", "edit", 100000, "--owner", owner, "--media", old)
            cluster.run("lectures", "copy", old)
            self.assertEqual(self.description()["owner"], owner)
        cluster.run("lectures", "edit", 100000, "--title", "Here")
        cluster.run("lectures", "edit", 100000, "--title", "There", "--media", old)
        self.assertEqual((cluster.run("lectures", "copy", old, check=False).returncode, self.description()["title"]), (2, "Here"))

    def test_a_second_copy_brings_more_edits_than_a_description_shows_and_undoes_none(self):
        cluster, old = self.cluster, shutil.copytree(COURSES, self.folder / "old")

        def copy_after_many_edits(title):
            for _ in range(17):
                cluster.run("lectures", "edit", 100000, "--title", title, "--media", old)
            return cluster.run("lectures", "copy", old, check=False).returncode, self.description()["title"]

        cluster.run("lectures", "copy", old)
        self.assertEqual(copy_after_many_edits("First"), (0, "First"))
        earlier = shutil.copytree(old, self.folder / "earlier")
        self.assertEqual(copy_after_many_edits("Second"), (0, "Second"))
        cluster.run("lectures", "copy", earlier, check=False)
        self.assertEqual(self.description()["title"], "Second")
        cluster.run("lectures", "edit", 100000, "--title", "Here")
        self.assertEqual(copy_after_many_edits("Third"), (2, "Here"))

    def test_an_object_that_the_store_cannot_give_costs_one_lecture_at_most(self):
        self.cluster.run("lectures", "copy", COURSES)
        broken = ["GET descriptions/100001", "GET changed"]
        way = self.meddler(lambda request: "drop" if request.line in broken else None)
        self.cluster = cluster = Cluster(CONVOY, self.folder / "damaged", way, stream_servers=1)
        self.addCleanup(cluster.stop)
        cluster.start()
        self.assertEqual(self.titles_at_the_edge(), ["Optics 1"])
        cluster.run("lectures", "edit", 100000, "--title", "Edited")
        wait_until("the edge knows", lambda: self.titles_at_the_edge() == ["Edited"], seconds=20)
        broken.pop()
        cluster.run("lectures", "remove", 100001, via=way)
        self.assertEqual(self.ids(), [100000])

    def test_buckets_of_older_releases_open_whole(self):
        buckets = {"bucket-0.3.0": FORMAT_2, "bucket-0.3.0-format-1": FORMAT_1, "bucket-courses": COURSES, "bucket-0.4.0": RELEASE_040}
        for name, folder in buckets.items():
            with self.subTest(name):
                self.store.empty()
                # The lectures' files are the folder's, as that release's `lectures copy` stored them.
                bucket = shutil.copytree(FORMAT_1.with_name(name), self.folder / name)
                shutil.copytree(folder / "lectures", bucket / "lectures", ignore=shutil.ignore_patterns("lecture.json"))
                self.store.upload(bucket)
                copied = shutil.copytree(folder, self.folder / folder.name)
                way = self.meddler()
                self.assertEqual(self.cluster.json("lectures", via=way), self.cluster.json("lectures", "--media", copied))
                self.assertEqual("GET descriptions/100000" not in way.seen, (bucket / "summary").exists())
                for lecture in self.ids():
                    self.cluster.run("lectures", "export", lecture, self.folder / f"{name}-{lecture}.mp4")
                self.assertEqual(self.cluster.run("lectures", "copy", folder).stdout, "")
                before = self.cluster.json("lectures")
                self.cluster.run("lectures", "measure")
                self.assertEqual(self.cluster.json("lectures"), before)
                self.assertEqual(self.cluster.run("lectures", "measure").stdout, "")
                self.cluster.run("lectures", "edit", 100000, "--title", "Edited")

    def test_a_lecture_known_by_samples_is_present_once_its_file_is_vouched_for(self):
        source, old, rows = self.recording("talk", 140), self.folder / "old", self.folder / "list.csv"
        self.cluster.run("ingest", source, "--media", old)
        description = old / "lectures/100000/lecture.json"
        samples = json.loads(description.read_text())["lecture"]["sources"][0].rpartition("-")[0]
        rewrite(description, sources=[samples])
        self.cluster.run("lectures", "copy", old)
        rows.write_text(f"file\n{source.name}\n")
        refusal = json.loads(self.cluster.run("ingest", "--list", rows, "--json", check=False).stdout)["error"]
        self.assertIn("--vouch", refusal)
        self.cluster.run("lectures", "remove", 100000, "--media", old)
        removed = self.cluster.json("ingest", "--list", rows, "--media", old)
        self.assertEqual(removed["status"], "removed")
        self.assertIn("only samples", removed["warnings"][0])
        self.assertEqual(self.cluster.json("ingest", "--list", rows, "--vouch")["status"], "present")
        self.assertEqual(self.cluster.json("ingest", "--list", rows)["status"], "present")

    def test_a_removal_that_fails_says_so_truly_and_leaves_the_lecture_to_share(self):
        rows = self.folder / "list.csv"
        self.cluster.run("ingest", self.recording("a", 1))
        refusing = self.meddler(first("PUT descriptions", 403))
        self.assertEqual(self.cluster.run("lectures", "remove", 100000, via=refusing, check=False).returncode, 2)
        rows.write_text("file,course\na.wav,B\n")
        self.assertEqual(self.cluster.json("ingest", "--list", rows)["status"], "shared")
        self.cluster.run("lectures", "remove", 100000, via=self.meddler(first("PUT descriptions", "lose", 403)))
        self.assertEqual(self.cluster.json("ingest", "--list", rows)["status"], "removed")

    def test_a_removal_that_fails_leaves_no_mark(self):
        file = self.recording("a", 1)
        for step in itertools.count():
            lecture = self.cluster.json("ingest", file)["id"]
            way = self.meddler(first("PUT|DELETE", *[None] * step, 403))
            result = self.cluster.run("lectures", "remove", lecture, via=way, check=False)
            with self.subTest(step):
                self.assertEqual(lecture in self.ids(), result.returncode != 0)
                if result.returncode != 0:
                    self.assertNotEqual(self.store.request("GET", f"lectures/ids/{lecture}").stdout, "removed")
                    self.assertEqual(self.files_of(lecture), 2)
            if sum(not line.startswith("GET") for line in way.seen) <= step:
                break

    def test_a_store_that_ignores_a_condition_is_refused_before_any_change(self):
        file = self.recording("a", 1)
        self.cluster.run("ingest", file)
        before = self.store.keys("lectures/"), self.description()

        def ignoring(header, only_absent=False):
            def fault(request):
                if not only_absent or not self.store.keys(request.line.split()[1]):
                    del request.headers[header]

            return self.meddler(fault)

        for way in (ignoring("If-None-Match"), ignoring("If-Match"), ignoring("If-Match", only_absent=True)):
            for words in (["edit", 100000, "--title", "B"], ["replace", 100000, file], ["remove", 100000], ["copy", COURSES], ["restored"]):
                self.assertIn("the store ignores If-", self.cluster.run("lectures", *words, via=way, check=False).stderr)
            self.assertIn("the store ignores If-", self.cluster.run("ingest", file, via=way, check=False).stderr)
        self.assertEqual((self.store.keys("lectures/"), self.description()), before)

    def test_racing_commands_make_one_order_and_none_undoes_a_removal(self):
        cluster, codes = self.cluster, [f"C{number}" for number in range(8)]
        cluster.run("ingest", self.recording("a", 1))
        written = []

        def watch(request):
            if request.line == "PUT descriptions/100000":
                status, _, answer = request.pass_on()
                written.extend([json.loads(request.body)["lecture"]] * (status == 200))
                return status, answer

        way = self.meddler(watch)
        with concurrent.futures.ThreadPoolExecutor(len(codes)) as editors:
            list(editors.map(lambda code: cluster.run("lectures", "edit", 100000, "--add-course", code, via=way), codes))
            written.sort(key=lambda lecture: lecture["edition"]["number"])
            self.assertEqual([len(lecture["courses"]) for lecture in written], list(range(1, len(codes) + 1)))
            self.assertCountEqual(self.description()["courses"], codes)
        removal = first("PUT descriptions", lambda: cluster.run("lectures", "remove", 100000) and None)
        result = cluster.run("lectures", "replace", 100000, self.folder / "a.wav", via=self.meddler(removal), check=False)
        self.assertIn("no lecture 100000", result.stderr)
        cluster.run("ingest", self.folder / "a.wav")
        replacement = first("PUT descriptions", lambda: cluster.run("lectures", "replace", 100001, self.recording("b", 2)) and None)
        cluster.run("lectures", "remove", 100001, via=self.meddler(replacement))
        self.assertEqual(self.store.keys("lectures/") + self.store.keys("descriptions/"), [])
        self.assertEqual(len(self.store.keys("removed/100001")), 2)

    def killed_after(self, step, *words):
        """Kills the command once the store has done that many of its writes. False if it has fewer."""
        count = itertools.count(1)

        def kill(request):
            if request.command != "GET" and "ids/probe" not in request.line and next(count) == step:
                request.pass_on()
                process.kill()
                return "drop"

        with self.cluster.begin(*words, via=self.meddler(kill)) as process:
            process.communicate()
        self.assertIn(process.returncode, (0, -signal.SIGKILL))
        return process.returncode != 0

    def test_a_command_that_is_killed_at_any_step_changes_all_or_nothing_and_edges_agree(self):
        cluster, old, new = self.cluster, self.recording("old", 1), self.recording("new", 2)
        cluster.start()
        for command, *options in (["ingest", new], ["edit", "--release", LATER], ["replace", new], ["remove"]):
            for step in itertools.count(1):
                lecture = [] if command == "ingest" else [cluster.json("ingest", old)["id"]]
                words = [*["lectures"] * len(lecture), command, *lecture, *options]
                if not self.killed_after(step, *words):
                    break
        listed = cluster.json("lectures")["lectures"]
        self.assertEqual({(each["frames"], each["release"]) for each in listed}, {(25, None), (50, None), (25, LATER)})
        for each in listed:
            cluster.run("lectures", "export", each["id"], self.folder / f"{each['id']}.mp4")
        released = [each for each in reversed(listed) if not each["release"]]
        wait_until("the edge agrees", lambda: json.loads(cluster.get("v1/lectures"))["lectures"] == released, seconds=20)
        wait_until("no trouble", lambda: not cluster.json("status")["troubles"], seconds=20)
        for lecture in {int(key.split("/")[1]) for key in self.store.keys("descriptions/")} - set(self.ids()):
            cluster.run("lectures", "remove", lecture)
            self.assertEqual(self.store.keys(f"lectures/{lecture}/") + self.store.keys(f"descriptions/{lecture}"), [])

    def test_an_option_of_the_listing_is_refused_by_other_commands(self):
        self.cluster.run("lectures", "copy", COURSES)
        before = self.cluster.json("lectures")
        for words, advice in (
            (["remove", 100000, "--course", "A"], "--remove-course"),
            (["remove", 100000, "--search", "optics"], "--search is an option of the listing"),
            (["--course", "A", "edit", 100000, "--title", "B"], "--course is an option of the listing"),
            (["copy", FORMAT_2, "--course", "A"], "--course is an option of the listing"),
        ):
            self.assertIn(advice, self.cluster.run("lectures", *words, check=False).stderr)
        self.assertEqual(self.cluster.json("lectures"), before)

    def test_a_copy_takes_no_damaged_lecture(self):
        old = shutil.copytree(FORMAT_1, self.folder / "old")
        frames = old / "lectures/100000/frames"
        whole = frames.read_bytes()
        frames.write_bytes(whole[:-1])
        self.assertIn("100000 is damaged", self.cluster.run("lectures", "copy", old, check=False).stderr)
        frames.write_bytes(whole)
        self.cluster.run("lectures", "copy", old)
        self.cluster.run("lectures", "export", 100000, self.folder / "a.mp4")

    def test_a_damaged_lecture_is_copied_once_its_recording_is_replaced(self):
        old = shutil.copytree(FORMAT_1, self.folder / "old")
        (old / "lectures/100000/frames").write_bytes(b"")
        self.assertIn("100000 is damaged", self.cluster.run("lectures", "copy", old, check=False).stderr)
        mend = [CONVOY, "lectures", "replace", "100000", self.recording("a", 1), "--media", old]
        subprocess.run(mend, check=True, capture_output=True)
        self.assertEqual(self.cluster.json("lectures", "copy", old)["id"], 100000)

    def test_a_damaged_description_in_the_bucket_keeps_no_other_lecture_from_being_copied(self):
        self.cluster.run("lectures", "copy", FORMAT_1)
        self.store.request("PUT", "lectures/descriptions/100000", "--data", "rot")
        old = shutil.copytree(FORMAT_1, self.folder / "old")
        subprocess.run([CONVOY, "ingest", self.recording("a", 1), "--media", old], check=True, capture_output=True)
        result = self.cluster.run("lectures", "copy", old, check=False)
        self.assertEqual(self.store.keys("descriptions/"), ["descriptions/100000", "descriptions/100001"])
        self.assertEqual(result.returncode, 2)
        self.assertIn("cannot read lecture 100000", result.stderr)

    def test_a_note_that_the_store_cannot_give_keeps_no_other_lecture_from_being_copied(self):
        self.cluster.run("lectures", "copy", FORMAT_1)
        old = shutil.copytree(FORMAT_1, self.folder / "old")
        subprocess.run([CONVOY, "ingest", self.recording("a", 1), "--media", old], check=True, capture_output=True)
        failing = self.meddler(lambda request: 500 if re.search("GET .*copied/100000", request.line) else None)
        result = self.cluster.run("lectures", "copy", old, via=failing, check=False)
        self.assertEqual((result.returncode, self.ids()), (2, [100000, 100001]))
        self.assertIn("cannot copy lecture 100000", result.stderr)

    def test_frames_that_the_store_cannot_give_keep_no_other_lecture_from_being_measured(self):
        old = shutil.copytree(FORMAT_1, self.folder / "old")
        second = shutil.copytree(old / "lectures/100000", old / "lectures/100001")
        rewrite(second / "lecture.json", title="Another")
        self.cluster.run("lectures", "copy", old)
        failing = self.meddler(lambda request: 500 if re.search("GET lectures/100000/.*frames", request.line) else None)
        result = self.cluster.run("lectures", "measure", via=failing, check=False)
        self.assertEqual(result.returncode, 2)
        self.assertIn("cannot measure lecture 100000", result.stderr)
        self.assertIn("100001", result.stdout)

    def test_a_copy_that_stopped_in_an_upload_takes_the_lectures_replacement(self):
        old = shutil.copytree(FORMAT_2, self.folder / "old")
        refusing = self.meddler(first("PUT lectures/100000/", 403))
        self.assertEqual(self.cluster.run("lectures", "copy", old, via=refusing, check=False).returncode, 2)
        self.cluster.run("lectures", "replace", 100000, self.recording("a", 1), "--media", old)
        self.cluster.run("lectures", "copy", old)
        self.assertEqual(self.cluster.json("lectures"), self.cluster.json("lectures", "--media", old))
        self.assertIn("not copied: 100000.", self.cluster.run("lectures", "copy", FORMAT_2, check=False).stderr)

    def description(self):
        return json.loads(self.store.request("GET", "lectures/descriptions/100000").stdout)["lecture"]

    def assert_that_the_log_has_the_one_closing(self, edits):
        log, lecture = json.loads(self.store.request("GET", "lectures/changed").stdout), self.description()
        self.assertEqual({edition["closed"] for edition in log["editions"]} - {0}, {lecture["edition"]["closed"]})
        self.assertEqual(len(lecture["edits"]), 1 + edits)

    def test_nodes_await_no_closing_edit_that_lost_a_race(self):
        self.cluster.run("ingest", self.recording("a", 1), "--course", "A", "--course", "B")
        edit = ("lectures", "edit", 100000, "--remove-course", "B")
        overtake = first("PUT descriptions", lambda: self.cluster.run(*edit) and None)
        self.assertIn("not in the course", self.cluster.run(*edit, via=self.meddler(overtake), check=False).stderr)
        self.assert_that_the_log_has_the_one_closing(edits=1)

    def test_nodes_await_a_closing_edit_that_only_seemed_to_lose_a_race(self):
        self.cluster.run("ingest", self.recording("a", 1), "--course", "A", "--course", "B")
        overtake = first("PUT descriptions", "lose", lambda: self.cluster.run("lectures", "edit", 100000, "--title", "T") and None)
        self.cluster.run("lectures", "edit", 100000, "--remove-course", "B", via=self.meddler(overtake))
        self.assert_that_the_log_has_the_one_closing(edits=2)

    def test_a_copy_that_another_folders_overtakes_says_so(self):
        overtake = first("PUT .*frames", lambda: self.cluster.run("lectures", "copy", COURSES) and None)
        result = self.cluster.run("lectures", "copy", FORMAT_2, via=self.meddler(overtake), check=False)
        self.assertIn("not copied: 100000, 100001.", result.stderr)
        self.assertEqual(self.cluster.run("lectures", "copy", COURSES).stderr, "")
        self.cluster.run("lectures", "export", 100000, self.folder / "a.mp4")

    def test_a_copy_that_is_overtaken_overwrites_no_captions_of_format_1(self):
        other = shutil.copytree(FORMAT_1, self.folder / "other")
        captions = other / "lectures/100000/captions.vtt"
        captions.write_text("WEBVTT\n\n00:00.100 --> 00:00.900\nOther\n")
        self.cluster.run("lectures", "replace", 100000, self.recording("a", 3), "--media", other)
        overtake = first("PUT .*captions", lambda: self.cluster.run("lectures", "copy", other) and None)
        self.assertEqual(self.cluster.run("lectures", "copy", FORMAT_1, via=self.meddler(overtake), check=False).returncode, 2)
        self.assertEqual(self.store.request("GET", "lectures/lectures/100000/captions.vtt").stdout, captions.read_text())

    def test_a_copy_names_a_damaged_description_in_the_folder_and_goes_on(self):
        old = shutil.copytree(FORMAT_2, self.folder / "old")
        (old / "lectures/100000/lecture.json").write_text("{")
        result = self.cluster.run("lectures", "copy", old, check=False)
        self.assertEqual((result.returncode, self.ids()), (2, [100001]))
        self.assertIn("cannot copy lecture 100000", result.stderr)

    def start_behind(self, fault):
        """A cluster with one lecture, whose nodes reach the store through `fault`."""
        self.cluster.run("ingest", self.recording("a", 30), "--title", "First")
        way = self.meddler(fault)
        self.cluster = Cluster(CONVOY, self.folder / "behind", way, stream_servers=1)
        self.addCleanup(self.cluster.stop)
        self.cluster.start()
        return way

    def test_a_read_that_lags_hides_no_edit_from_a_node(self):
        old, lagging = [], []

        def lag(request):
            if request.line == "GET descriptions/100000" and lagging:
                return 200, old[0]

        way = self.start_behind(lag)
        old.append(self.store.request("GET", "lectures/descriptions/100000").stdout.encode())
        lagging.append(True)
        way.seen.clear()
        self.cluster.run("lectures", "edit", 100000, "--title", "Second")
        time.sleep(3)
        self.assertIn("GET descriptions/100000", way.seen)
        lagging.clear()
        wait_until("the edge knows", lambda: self.titles_at_the_edge() == ["Second"], seconds=20)

    def status_at_the_edge(self, lecture=100000):
        try:
            return self.cluster.get(f"v1/lectures/{lecture}") and 200
        except urllib.error.HTTPError as error:
            return error.code

    def test_a_closing_is_in_force_when_its_command_returns_although_every_read_lags(self):
        stale = {}
        self.start_behind(lambda request: stale.get(request.line))

        def freeze():
            for key in ("changed", "descriptions/100000", "ids/100000"):
                stale[f"GET {key}"] = 200, self.store.request("GET", f"lectures/{key}").stdout.encode()

        freeze()
        self.cluster.run("lectures", "edit", 100000, "--release", LATER)
        self.assertEqual(self.status_at_the_edge(), 503)
        wait_until("a report", lambda: "lecture 100000" in " ".join(self.cluster.json("status")["troubles"]), seconds=20)
        self.cluster.stop()
        self.cluster.start()
        self.assertEqual(self.status_at_the_edge(), 503)
        stale.clear()
        wait_until("it has read it", lambda: self.status_at_the_edge() == 403)
        self.cluster.run("lectures", "edit", 100000, "--release", "now")
        wait_until("it is open", lambda: self.status_at_the_edge() == 200)
        freeze()
        self.cluster.run("lectures", "remove", 100000)
        self.assertEqual(self.status_at_the_edge(), 404)

    def test_stream_servers_drop_a_replaced_recording_although_every_read_lags(self):
        stale = {}
        self.start_behind(lambda request: stale.get(request.line))

        def kept():
            return {path.name for path in self.cluster.folder.glob("library/caches/*+recordings/100000-*")}

        wait_until("they have it", kept)
        old = kept()
        for key in ("changed", "descriptions/100000"):
            stale[f"GET {key}"] = 200, self.store.request("GET", f"lectures/{key}").stdout.encode()
        self.cluster.run("lectures", "replace", 100000, self.recording("b", 2))
        wait_until("they have dropped it", lambda: not kept())
        stale.clear()
        wait_until("they have the new one", lambda: kept() - old)

    def test_a_closing_names_an_edge_that_the_director_never_heard_of_unless_it_is_stopped(self):
        self.start_behind(lambda request: None)
        cluster, elsewhere = self.cluster, self.meddler(lambda request: 503)
        with socket.socket() as closed:
            closed.bind(("127.0.0.1", 0))
            refusing = f"127.0.0.1:{closed.getsockname()[1]}"
            # Both have the same loopback address for operators, each on its own machine.
            edges = {"edge-cut": f"127.0.0.1:{elsewhere.port}", "edge-stopped": refusing}
            with cluster.config.open("a") as config:
                for name, address in edges.items():
                    config.write(f'\n[nodes.{name}]\nrole = "edge"\nlisten = "{address}"\nadmin_listen = "{refusing}"\n')
            result = cluster.run("lectures", "remove", 100000, check=False)
        self.assertEqual(result.returncode, 1, result.stderr)
        self.assertIn("until they read it: edge-cut\n", result.stderr)

    def test_a_restored_bucket_counts_from_its_new_generation(self):
        self.start_behind(lambda request: None)
        cluster, backup = self.cluster, self.folder / "backup"
        for key in self.store.keys():
            self.store.request("GET", f"lectures/{key}", "--create-dirs", "-o", backup / key)
        cluster.run("ingest", self.folder / "a.wav")
        cluster.run("lectures", "remove", 100000)
        self.store.empty()
        self.store.upload(backup)
        edges = set(re.findall(r"nodes\.(edge-\d+)", cluster.config.read_text()))
        self.assertTrue(edges)

        def every_edge_advises():
            self.assertNotEqual(self.status_at_the_edge(), 200)
            advice = " ".join(line for line in cluster.json("status")["troubles"] if "convoy lectures restored" in line)
            return all(edge in advice for edge in edges)

        wait_until("advice", every_edge_advises, seconds=20)
        self.assertEqual(self.status_at_the_edge(), 404)
        cluster.run("lectures", "restored")
        self.assertEqual(cluster.json("ingest", self.folder / "a.wav")["id"], 100002)
        self.assertEqual((self.status_at_the_edge(), self.status_at_the_edge(100001)), (200, 404))
        wait_until("no trouble", lambda: not cluster.json("status")["troubles"], seconds=20)

    def test_an_outage_of_the_objects_alone_keeps_what_is_known_not_to_have_changed(self):
        away = []
        way = self.start_behind(lambda request: 503 if away and re.match(away[0], request.line) else None)
        self.cluster.run("lectures", "edit", 100000, "--title", "Edited")
        wait_until("the edge knows", lambda: self.titles_at_the_edge() == ["Edited"])
        log = json.loads(self.store.request("GET", "lectures/changed").stdout)
        log["unfinished"] = [{"token": 1, "id": 100000, "begun_at": log["count"]}]
        self.store.request("PUT", "lectures/changed", "--data", json.dumps(log))
        time.sleep(5)
        for failing in ("GET descriptions/", "GET (changed|descriptions/)"):
            away[:] = [failing]
            way.seen.clear()
            wait_until("the nodes have listed twice", lambda: sum("list-type" in line and not line.startswith(STUDIO_LISTINGS) for line in way.seen) >= 8)
            self.assertEqual(self.titles_at_the_edge(), ["Edited"], failing)

    def test_a_bucket_that_lacks_its_log_and_claims_loses_no_lecture(self):
        self.cluster.run("lectures", "copy", COURSES)
        self.store.request("DELETE", "lectures/{changed,ids/100000,ids/100001,ids/100002}")
        self.assertEqual(self.ids(), [100000, 100001])
        self.assertEqual(self.cluster.json("ingest", self.recording("a", 1))["id"], 100003)

    def test_requests_go_by_the_stores_clock_if_it_refuses_this_machines(self):
        def five_minutes_ahead(request):
            request.date = time.time() + 300
            signed = calendar.timegm(time.strptime(request.headers["x-amz-date"], "%Y%m%dT%H%M%SZ"))
            return (403, b"<Error><Code>RequestTimeTooSkewed</Code></Error>") if request.date - signed > 100 else None

        self.cluster.run("lectures", "copy", FORMAT_1, via=self.meddler(five_minutes_ahead))
        self.assertEqual(self.ids(), [100000])

    def test_a_start_and_an_edit_cost_what_changed(self):
        # A bucket as release 0.3.0 left it.
        bucket = self.folder / "bucket"
        shutil.copytree(FORMAT_2 / "lectures", bucket / "lectures")
        (bucket / "descriptions").mkdir()
        (bucket / "changed").write_text("00c0ffee00c0ffee")
        file = json.loads((bucket / "lectures/100000/lecture.json").rename(bucket / "descriptions/100000").read_text())
        for lecture in range(100200, 100300):
            file["lecture"]["title"] = str(lecture)
            file["checksum"] = zlib.crc32(json.dumps(file["lecture"], sort_keys=True, separators=(",", ":")).encode())
            (bucket / f"descriptions/{lecture}").write_text(json.dumps(file))
        self.store.upload(bucket)
        self.assertEqual(len(self.ids()), 101)

        way = self.meddler()
        self.cluster = cluster = Cluster(CONVOY, self.folder / "counted", way, stream_servers=1)
        self.addCleanup(cluster.stop)
        cluster.run("lectures", "edit", 100299, "--title", "Before")
        cluster.start()
        self.assertEqual(self.titles_at_the_edge()[:2], ["Before", "100298"])
        self.assertEqual({line for line in way.seen if "descriptions/" in line}, {"GET descriptions/100299"})
        wait_until("the end of the studio's hourly sweep", lambda: STUDIO_LISTINGS[-1] in way.seen)
        way.seen.clear()
        cluster.run("lectures", "edit", 100298, "--title", "After")
        cluster.run("lectures", "remove", 100299)
        wait_until("the edge knows", lambda: self.titles_at_the_edge()[0] == "After")
        seen = {line for line in way.seen if not line.startswith((*STUDIO_LISTINGS, "GET waits/", "GET ?list-type=2&prefix=waits"))}
        self.assertEqual(seen, {"GET changed", "GET descriptions/100298", "GET descriptions/100299", "GET ids/100299"})
        self.assertGreater(cluster.play([(0, "ana", 100000, 0)], until=3)["frames_checked"], 29)

    def test_a_cached_lecture_stops_when_it_is_removed(self):
        cluster = self.cluster
        lecture = cluster.json("ingest", self.recording("a", 30))["id"]
        cluster.start()
        troubles = []

        def wait_for_streams(count):
            wait_until(f"{count} streams", lambda: cluster.json("status")["totals"]["streams"] == count, seconds=10)

        def remove():
            wait_for_streams(1)
            cluster.run("lectures", "remove", lecture)
            wait_for_streams(0)
            troubles.append(cluster.json("status")["troubles"])

        cluster.load([(0, "ana", lecture, 0)], until=15, meanwhile=remove)
        self.assertEqual(troubles, [[]])

    def test_a_slow_frozen_or_absent_store_refuses_cold_starts_and_spares_cached_streams(self):
        cluster = self.cluster
        warm, *cold = (cluster.json("ingest", self.recording(name, 60))["id"] for name in "wabc")
        cluster.start()
        self.assertEqual(len(json.loads(cluster.get("v1/lectures"))["lectures"]), 4)
        self.assertEqual(cluster.caches_with(warm), set())
        report = cluster.play([(n / 2, f"first{n}", warm, 10 * n) for n in range(4)], until=3)
        self.assertEqual((sum(report["violations"].values()), report["refused"]), (0, 0))
        self.assertEqual(len(cluster.caches_with(warm)), 1)

        def slow(on):
            self.distance.delay = 20 * on

        def frozen(on):
            self.store.process.send_signal(signal.SIGSTOP if on else signal.SIGCONT)

        def absent(on):
            self.distance.cut = on

        for fault, lecture in zip((slow, frozen, absent), cold):
            troubles = []

            def outage():
                time.sleep(2)
                fault(True)
                time.sleep(10)
                troubles.extend(cluster.json("status")["troubles"])
                fault(False)

            with self.subTest(fault.__name__):
                rows = [(0, "before", warm, 0), (5, "during", warm, 30), (5, "refused", lecture, 0)]
                report = cluster.play(rows, until=11, meanwhile=outage)
                self.assertEqual(sum(report["violations"].values()), 0, report)
                self.assertGreater(report["refused"], 0)
                self.assertIn("cannot read the lectures", " ".join(troubles))
                self.assertNotIn("no_slot", json.dumps(report))
                self.assertAlmostEqual(report["playing_viewers"] * 11, 11 + 6, delta=0.8)
                wait_until("a start", lambda: cluster.play([(0, "after", lecture, 0)], until=1)["frames_checked"] > 0)
        self.assertEqual({name.split("-")[0] for name in cluster.caches_with(warm)}, {"stream"})
        self.assertFalse([log for log in cluster.folder.rglob("*.log") if b"cannot play lecture" in log.read_bytes()])


if __name__ == "__main__":
    load_tests = one_part
    unittest.main(argv=sys.argv[:1] + sys.argv[3:])
