"""Real studios, as teachers' programs use them. Usage: test_studio.py CONVOY WEED [TEST...]"""

import base64
import contextlib
import hashlib
import http.client
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

from store import Cluster, Meddler, Store, free_ports, one_part, wait_until

CONVOY, WEED = map(os.path.abspath, sys.argv[1:3])
PART = {"Content-Type": "application/offset+octet-stream"}
# For a studio with a folder of its own, which the cluster's studios may not have.
APART = {"CONVOY_LIBRARY_BUCKET": "", "CONVOY_LIBRARY_BUCKET_KEY": "", "CONVOY_CLUSTER_DIRECTORS": "[]"}
NO_SUCH_KEY = 404, b"<Error><Code>NoSuchKey</Code></Error>"
CUES = "WEBVTT\n\n00:01.000 --> 00:03.000\nsecret start\n\n00:05.000 --> 00:06.000\nkept\n\n00:07.500 --> 00:09.000\nsecret end\n"


def ask(port, token, method, path, body=None, headers={}):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=90)
    body = json.dumps(body) if isinstance(body, dict) else body
    connection.request(method, path, body, {"Authorization": f"Bearer {token}", "Tus-Resumable": "1.0.0", **headers})
    response = connection.getresponse()
    response.body = response.read()
    response.json = json.loads(response.body) if response.body.startswith(b"{") else None
    connection.close()
    return response


class InAFolder(unittest.TestCase):
    @classmethod
    def make_cluster(cls):
        cluster = Cluster(CONVOY, cls.folder / "cluster", SimpleNamespace(port=0, store_port=0), stream_servers=2)
        cluster.near = {}
        cluster.config.write_text('version = 1\nkeys.folder = "keys"\nlibrary.folder = "library"\n')
        return cluster

    @classmethod
    def setUpClass(cls):
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.cluster = cls.make_cluster()
        # Each test starts the studios that convert.
        with cls.cluster.config.open("a") as config:
            config.write("[studio]\nconversions = 0\n")
        cls.cluster.start()
        cls.addClassCleanup(cls.cluster.stop)
        cls.edge = int(re.search(r":(\d+)/", cls.cluster.site)[1])
        cls.video = cls.record("-f lavfi -i testsrc=s=128x72 -f lavfi -i sine -t 10 -pix_fmt yuv420p -f mp4")

    @classmethod
    def record(cls, options):
        subprocess.run(["ffmpeg", "-y", "-v", "error", *options.split(), cls.folder / "recording"], check=True)
        return (cls.folder / "recording").read_bytes()

    def setUp(self):
        self.course = self.id().split(".")[-1][5:60]
        self.teacher = self.token("ada", self.course, "--teacher")
        self.student = self.token("bea", self.course)
        self.studio = self.start_studio("a")

    def token(self, name, course, *more):
        return self.cluster.run("token", f"{name}-{self.course}", "--course", course, *more).stdout.strip()

    def start_studio(self, name, launcher=(), **settings):
        port, admin = free_ports(2)
        variables = {f"CONVOY_STUDIO_{key.upper()}": str(value) for key, value in {"conversions": 1, **settings}.items()}
        command = [*launcher, CONVOY, "studio", "--config", self.cluster.config, "--name", name]
        command += ["--listen", f"127.0.0.1:{port}", "--admin-listen", f"127.0.0.1:{admin}"]
        process = subprocess.Popen(command, env={**os.environ, **variables}, stderr=subprocess.DEVNULL)
        process.port, process.admin = port, admin
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        ready = ["curl", "-sf", "--noproxy", "*", f"http://127.0.0.1:{admin}/readyz"]
        wait_until("the studio", lambda: subprocess.run(ready, capture_output=True).returncode == 0)
        return process

    def restart(self, name="a", **settings):
        self.studio.kill()
        self.studio = self.start_studio(name, **settings)

    def ask(self, method, path, body=None, headers={}, token=None):
        lecture = re.match(r"(/v1/studio/lectures/\d+).*(course=[^&]*)", path)
        if lecture and method != "GET" and "revision=" not in path:
            path += "&revision=" + (self.ask("GET", "?".join(lecture.groups()), token=token).json or {}).get("revision", "0")
        return ask(self.studio.port, token or self.teacher, method, path, body, headers)

    def create(self, length, token=None, **metadata):
        metadata = {"filename": "week 1.mp4", "course": self.course, **metadata}
        pairs = ",".join(f"{key} {base64.b64encode(value.encode()).decode()}" for key, value in metadata.items())
        return self.ask("POST", "/v1/uploads", None, {"Upload-Length": length, "Upload-Metadata": pairs}, token)

    def send(self, upload, offset, data):
        return self.ask("PATCH", upload, data, {**PART, "Upload-Offset": offset})

    def offset(self, upload):
        return int(self.ask("HEAD", upload).getheader("Upload-Offset"))

    def upload(self, data, **metadata):
        upload = self.create(len(data), **metadata).getheader("Location")
        self.assertEqual(self.send(upload, 0, data).status, 204)
        return upload

    def outcome(self, upload, states=("done", "failed")):
        return wait_until(states, lambda: (status := self.ask("GET", upload).json)["state"] in states and status)

    def lecture(self, **metadata):
        outcome = self.outcome(self.upload(self.video, **metadata))
        self.assertEqual((outcome["state"], outcome["findings"]), ("done", []))
        wait_until("the edge", lambda: self.watch(self.teacher, outcome["lecture"]).status == 200)
        return outcome["lecture"]

    def overview(self, course=None, token=None):
        return self.ask("GET", f"/v1/studio/course?course={course or self.course}", token=token).json

    def edit(self, lecture, fields, course=None, token=None):
        return self.ask("PATCH", f"/v1/studio/lectures/{lecture}?course={course or self.course}", fields, token=token)

    def watch(self, token, lecture, part=""):
        return ask(self.edge, token, "GET", f"/v1/lectures/{lecture}{part}")

    def original(self, lecture):
        self.cluster.run("lectures", "original", lecture, self.folder / f"original-{lecture}")
        return (self.folder / f"original-{lecture}").read_bytes()

    def test_an_upload_outlasts_a_lost_connection_and_its_studio(self):
        data = self.record("-f lavfi -i anoisesrc=r=192000:a=0.3 -t 14 -ac 2 -c:a pcm_s32le -f wav")
        upload = self.create(len(data), title="Óptica <1>").getheader("Location")
        with socket.create_connection(("127.0.0.1", self.studio.port)) as connection:
            headers = {**PART, "Authorization": f"Bearer {self.teacher}", "Tus-Resumable": "1.0.0"}
            headers |= {"Upload-Offset": 0, "Content-Length": len(data)}
            lines = [f"PATCH {upload} HTTP/1.1", *(f"{name}: {value}" for name, value in headers.items()), "", ""]
            connection.sendall("\r\n".join(lines).encode() + data[:10_000_001])
        wait_until("what was sent", lambda: self.offset(upload) == 10_000_001)
        self.studio.kill()
        self.studio = self.start_studio("b")
        self.assertEqual(self.send(upload, 0, data[:5]).status, 409)
        self.assertEqual(self.send(upload, self.offset(upload), data[10_000_001:]).status, 204)
        self.assertEqual(self.original(self.outcome(upload)["lecture"]), data)
        self.assertEqual([each["title"] for each in self.overview()["lectures"]], ["Óptica <1>"])

    def hold_up(self, method, path, body=None, token=None):
        """Leaves a request at a frozen studio, on an open connection. Returns what wakes it and gives its status."""
        frozen, self.studio = self.studio, self.start_studio("b")
        frozen.send_signal(signal.SIGSTOP)
        os.waitpid(frozen.pid, os.WUNTRACED)
        waiting = http.client.HTTPConnection("127.0.0.1", frozen.port, timeout=90)
        self.addCleanup(waiting.close)
        waiting.request(method, path, body, {"Authorization": f"Bearer {token or self.teacher}"})
        return lambda: frozen.send_signal(signal.SIGCONT) or waiting.getresponse().status

    def take_over_path(self, teacher):
        self.overview()
        [other] = self.overview("copy", teacher)["other_courses"]
        self.assertEqual([other["course"], other["title"], other["lectures"]], [self.course, "", 1])
        return f"/v1/studio/take-over?course=copy&from={self.course}&revision={other.get('revision')}"

    def test_a_studio_that_wakes_undoes_no_later_edit(self):
        lecture = self.lecture(release="never")
        path = f"/v1/studio/lectures/{lecture}?course={self.course}&revision="
        wake = self.hold_up("PATCH", f"{path}{self.overview()['lectures'][0].get('revision')}", '{"release": "now"}')
        self.assertEqual(self.edit(lecture, {"release": "now"}).status, 200)
        hidden = self.edit(lecture, {"release": "never"}).json["release"]
        self.assertEqual((wake(), self.edit(lecture, {"order": 1}).json["release"]), (409, hidden))
        self.assertEqual(self.ask("PATCH", path, {"order": 2}).status, 428)

    def test_a_take_over_that_was_held_up_undoes_no_later_edit(self):
        lecture = self.lecture()
        teacher = self.token("ada", "copy", "--teacher")
        take = self.take_over_path(teacher)
        wake = self.hold_up("POST", take, token=teacher)
        self.assertEqual(self.ask("POST", take, token=teacher).json["lectures"], 1)
        self.cluster.run("lectures", "edit", lecture, "--course", self.course)
        self.assertEqual((wake(), self.edit(lecture, {"order": 1}).json["courses"]), (409, [self.course]))

    def test_each_upload_is_converted_once_through_kills(self):
        uploads = [self.upload(self.video, title=str(number)) for number in range(4)]
        life = 0.05
        while self.ask("GET", uploads[-1]).json["state"] not in ("done", "failed"):
            time.sleep(life := life * 1.3)
            self.restart(conversions=2)
        lectures = [self.outcome(upload)["lecture"] for upload in uploads]
        self.assertCountEqual([each["id"] for each in self.overview()["lectures"]], lectures)

    def test_a_frozen_studio_loses_its_job_and_adds_no_second_lecture(self):
        upload = self.upload(self.record("-f lavfi -i sine -t 300 -f flac"))
        self.outcome(upload, ["converting"])
        frozen = self.studio
        frozen.send_signal(signal.SIGSTOP)
        self.studio = self.start_studio("b")
        lecture = self.outcome(upload)["lecture"]
        self.studio.kill()
        self.studio = frozen
        frozen.send_signal(signal.SIGCONT)
        later = self.lecture()
        self.assertEqual([each["id"] for each in self.overview()["lectures"]], [lecture, later])

    def test_a_creation_that_comes_again_after_its_cancellation_makes_nothing(self):
        self.assertEqual(self.ask("DELETE", self.create(4, key="j").getheader("Location")).status, 204)
        self.assertEqual((self.create(4, key="j").status, self.overview()["uploads"]), (410, []))
        upload = self.create(4, key="k").getheader("Location")
        self.assertEqual(self.send(upload, 0, b"ab").status, 204)
        self.assertEqual(self.create(4, key="k").getheader("Location"), upload)
        self.assertEqual(self.ask("DELETE", upload).status, 204)

    def test_an_upload_gives_back_its_metadata_as_they_were_sent(self):
        sent = f"release bmV2ZXI=,course {base64.b64encode(self.course.encode()).decode()},filetype eA==,flag"
        upload = self.ask("POST", "/v1/uploads", None, {"Upload-Length": 4, "Upload-Metadata": sent}).getheader("Location")
        self.assertEqual(self.ask("HEAD", upload).getheader("Upload-Metadata"), sent)
        self.assertEqual(self.ask("DELETE", upload).status, 204)

    def test_limits_refuse_before_any_byte(self):
        self.restart(largest_upload_mib=1, waiting_jobs=8)
        self.assertEqual(self.ask("OPTIONS", "/v1/uploads").getheader("Tus-Max-Size"), str(2**20))
        for length, status in ((2**20 + 1, 413), (0, 400), (-1, 400), ("1e3", 400), (2**70, 400)):
            self.assertEqual(self.create(length).status, status, length)
        for metadata in ({"title": "x" * 301}, {"course": ""}, {"release": "soon"}):
            self.assertEqual(self.create(1, **metadata).status, 400, metadata)
        uploads = [self.create(3).getheader("Location") for _ in range(2)]
        self.assertEqual(self.create(3).json["code"], "queue_full")
        self.assertEqual(self.send(uploads[0], 0, b"four").status, 413)
        self.assertEqual(self.send(uploads[0], 0, iter([b"four"])).status, 413)
        self.assertEqual(self.offset(uploads[0]), 0)
        for upload in uploads:
            self.assertEqual(self.ask("DELETE", upload).status, 204)
            self.assertEqual(self.ask("HEAD", upload).status, 404)
        self.assertEqual(self.create(3).status, 201)

    def test_a_courses_lectures_and_failed_uploads_count_against_its_quota(self):
        self.restart(course_quota_mib=1)
        failed = self.upload(b"my notes" * 100_000)
        self.outcome(failed)
        self.assertEqual(self.create(300_000).json["code"], "over_quota")
        self.ask("DELETE", failed)
        self.lecture()
        self.assertEqual(self.create(2**20 - len(self.video)).status, 507)
        self.assertEqual(self.ask("DELETE", self.create(300_000).getheader("Location")).status, 204)

    def test_a_teacher_is_told_what_is_wrong_with_a_file(self):
        secret = self.cluster.folder / "keys/cluster.secret"
        for data, state, code in (
            (b"my notes", "failed", "not_a_recording"),
            (f"ffconcat version 1.0\nfile {secret}\n".encode(), "failed", "not_a_recording"),
            (self.record("-f lavfi -i anullsrc -t 3 -f wav"), "done", "quiet"),
            (self.record("-f lavfi -i sine -t 9 -movflags faststart -f mp4")[:30_000], "failed", "cut_short"),
        ):
            outcome = self.outcome(self.upload(data))
            self.assertEqual((outcome["state"], [each["code"] for each in outcome["findings"]]), (state, [code]), outcome)

    def test_a_conversion_that_lacks_memory_fails_and_can_be_tried_again(self):
        self.restart(memory_mib=64)
        upload = self.upload(self.record("-f lavfi -i testsrc=s=1920x1080 -t 1 -preset ultrafast -f mp4"))
        self.assertEqual(self.outcome(upload)["state"], "failed")
        self.restart()
        self.assertEqual(self.ask("POST", upload).status, 204)
        self.assertEqual(self.outcome(upload)["state"], "done")

    def counted(self, studio, name):
        token = self.cluster.run("token", "monitor", "--admin").stdout.strip()
        return int(re.search(rf"(?m)^convoy_{name}_total\S* (\d+)", ask(studio.admin, token, "GET", "/metrics").body.decode())[1])

    def restart_with_ffprobe(self, script):
        stand_in = self.folder / f"ffprobe-{self.course}"
        stand_in.write_text(f"#!/bin/sh\n{script}\n")
        stand_in.chmod(0o755)
        self.restart_with_mount(f"--bind {stand_in} /usr/bin/ffprobe")

    def restart_with_mount(self, arguments, outer=(), name="a"):
        launcher = [*outer, "unshare", "--map-root-user", "--mount", "sh", "-c", f'mount {arguments} && exec "$@"', "sh"]
        if subprocess.run([*launcher, "true"]).returncode != 0:
            self.skipTest("this user may not mount")
        self.restart(name, launcher=launcher)

    def put_part(self, upload, data):
        (self.folder / "cluster/library/originals" / upload.split("/")[-1] / f"{0:013}").write_bytes(data)

    def test_an_original_that_is_damaged_in_the_library_becomes_no_lecture(self):
        self.restart(conversions=0)
        data = self.record("-f lavfi -i sine -t 3 -f wav")
        upload = self.upload(data)
        self.put_part(upload, data[:-9] + bytes(9))
        self.restart()
        outcome = self.outcome(upload)
        self.assertEqual(outcome["state"], "failed")
        self.assertIn("not what was uploaded", outcome["findings"][0]["detail"])
        self.put_part(upload, data)
        self.assertEqual(self.ask("POST", upload).status, 204)
        self.assertEqual(self.original(self.outcome(upload)["lecture"]), data)

    def test_a_studio_without_ffmpeg_fails_no_upload(self):
        self.restart_with_ffprobe("exit 127")
        upload = self.upload(self.video)
        wait_until("three attempts", lambda: self.counted(self.studio, "failed_conversions") >= 3)
        self.assertEqual(self.outcome(upload, ["waiting", "failed"])["state"], "waiting")
        self.start_studio("b")
        self.assertEqual(self.outcome(upload)["state"], "done")

    def test_a_killed_ffprobe_is_not_the_files_fault(self):
        self.restart_with_ffprobe("exit 255")  # As after a signal.
        upload = self.upload(self.video)
        wait_until("an attempt", lambda: self.counted(self.studio, "failed_conversions") or self.ask("GET", upload).json["state"] == "failed")
        self.restart()
        self.assertEqual(self.outcome(upload)["state"], "done")

    def restart_with_slow_pieces(self, which="1", name="a"):
        """Its FFmpeg waits for ever in those of a recording's pieces. It makes one at a time."""
        real, stand_in = self.folder / f"real-ffmpeg-{which}", self.folder / f"ffmpeg-{which}-{self.course}"
        shutil.copy("/usr/bin/ffmpeg", real)
        stand_in.write_text(f'#!/bin/sh\ncase "$*" in *pieces/{which}/*) exec sleep 600 ;; esac\nexec /usr/bin/ffplay "$@"\n')
        stand_in.chmod(0o755)
        one_core = ["taskset", "-c", str(min(os.sched_getaffinity(0)))]
        self.restart_with_mount(f"--bind {real} /usr/bin/ffplay && mount --bind {stand_in} /usr/bin/ffmpeg", one_core, name)

    def restart_with_one_slow_piece(self):
        self.restart_with_slow_pieces()
        upload = self.upload(self.record("-f lavfi -i testsrc=s=32x32:r=5 -t 76 -g 5 -pix_fmt yuv420p -f mp4"))
        wait_until("the first piece", lambda: self.counted(self.studio, "converted_pieces") == 1)
        return upload

    def test_a_killed_studio_loses_only_the_piece_that_it_was_making(self):
        upload = self.restart_with_one_slow_piece()
        self.restart()
        outcome = self.outcome(upload)
        self.assertEqual((outcome["state"], outcome["findings"], self.counted(self.studio, "converted_pieces")), ("done", [], 3))
        self.assertEqual(self.overview()["lectures"][0]["frames"], 76 * 25)

    def test_an_idle_studio_makes_the_pieces_that_another_has_not_begun(self):
        upload = self.restart_with_one_slow_piece()
        wait_until("the second to be begun", lambda: len(self.pieces_of(upload)) == 3)
        helper = self.start_studio("b")
        wait_until("the last two", lambda: self.counted(helper, "converted_pieces") == 2)
        helper.kill()
        self.restart()
        self.assertEqual((self.outcome(upload)["state"], self.counted(self.studio, "converted_pieces")), ("done", 1))
        wait_until("the pieces to go", lambda: not self.pieces_of(upload))

    def test_a_studio_that_helps_another_turns_to_a_new_upload(self):
        slow = self.restart_with_one_slow_piece()
        wait_until("the second to be begun", lambda: len(self.pieces_of(slow)) == 3)
        self.studio = self.start_studio("b", conversions=0)  # So that the next restart spares the owner.
        self.restart_with_slow_pieces("2", name="b")
        wait_until("the third to be begun", lambda: len(self.pieces_of(slow)) == 4)
        self.lecture()
        self.assertEqual(self.ask("DELETE", slow + "?revision=whole").status, 204)

    def test_a_studio_whose_disk_hangs_gives_its_upload_up_and_is_not_ready(self):
        self.restart_with_ffprobe("exec sleep 600")
        upload = self.upload(self.video)
        find = ["pgrep", "--parent", str(self.studio.pid), "--full", "confined"]
        confined = int(wait_until("its conversion", lambda: subprocess.run(find, capture_output=True).stdout))
        workshop = Path(Path(f"/proc/{confined}/cmdline").read_text().split("\0")[2])
        # The studio answers through this file, and the opening of a pipe that nobody reads never ends.
        os.mkfifo(workshop / "hatch/unfinished")
        Path(f"/proc/{confined}/fd/1").write_text("wanted 0\n")
        hung, self.studio = self.studio, self.start_studio("b")
        wait_until("it is not ready", lambda: b"hangs" in ask(hung.admin, "", "GET", "/readyz").body)
        self.assertEqual(self.outcome(upload)["state"], "done")

    def pieces_of(self, upload):
        folder = self.folder / "cluster/library/pieces" / upload.split("/")[-1]
        with contextlib.suppress(FileNotFoundError):
            return os.listdir(folder)
        return []

    def test_a_studio_leaves_a_job_to_its_living_twin(self):
        twin = self.start_studio("a")
        self.studio, first = twin, self.studio
        self.lecture()
        twin.send_signal(signal.SIGSTOP)
        self.studio = first
        before = self.counted(first, "conversions")
        upload = self.upload(self.record("-f lavfi -i sine -t 300 -f flac"))
        self.outcome(upload, ["converting", "done"])
        twin.send_signal(signal.SIGCONT)
        self.assertEqual((self.outcome(upload)["state"], self.counted(first, "conversions")), ("done", before + 1))

    def test_only_the_courses_teachers_get_through_any_route(self):
        lecture = self.lecture()
        upload = self.create(3).getheader("Location")
        captions = f"/v1/studio/lectures/{lecture}/captions?language=en&"
        self.assertEqual(self.ask("PUT", f"{captions}course={self.course}", CUES).status, 200)
        owners = [("PATCH", f"/v1/studio/lectures/{lecture}?", {name: value}) for name, value in
                  {"title": "x", "chapters": [], "downloads": True, "trim": None, "removed": True}.items()]
        owners += [("GET", captions, None), ("PUT", captions, CUES), ("DELETE", captions, None)]
        members = [("GET", f"/v1/studio/lectures/{lecture}/{name}?", None) for name in ("figures", "figures.csv")]
        members += [("PATCH", f"/v1/studio/lectures/{lecture}?", {name: value}) for name, value in
                   {"release": "never", "order": 1, "unlink": True}.items()]
        courses = [("GET", "/v1/studio/course?", None), ("POST", "/v1/studio/take-over?from=other&", None)]
        uploads = [(method, f"{upload}?", None) for method in ("HEAD", "GET", "PATCH", "POST", "DELETE")]
        other = self.token("eve", "other", "--teacher")
        before = self.overview()

        def expect(status, token, course, routes):
            for method, path, body in routes:
                self.assertEqual(self.ask(method, f"{path}course={course}", body, token=token).status, status, (path, body))

        for token, status in (("none", 401), (self.student, 403), (self.token("bea", self.course, "--preview"), 403), (other, 403)):
            expect(status, token, self.course, owners + members + courses + uploads)
            self.assertEqual(self.create(3, token).status, status)
        self.assertEqual(self.create(3, "none").json["code"], "unauthorized")
        expect(404, other, "other", owners + members)
        expect(403, other, "other", [("POST", f"/v1/studio/take-over?from={self.course}&", None)])
        self.assertEqual(self.overview(), before)
        self.cluster.run("lectures", "edit", lecture, "--add-course", "other")
        expect(403, other, "other", owners)
        expect(200, other, "other", members)
        before["lectures"][0]["revision"] = mock.ANY
        self.assertEqual(self.overview(), before)

    def link(self):
        return self.token("ada", self.course, "--teacher", "--link").split("#token=")[1]

    def test_a_spent_link_and_a_teacher_who_was_signed_out_are_refused(self):
        path = f"/v1/studio/course?course={self.course}"
        link = self.link()
        sign_in = ask(self.edge, link, "POST", "/v1/sign-in", "1").body.decode()
        self.assertEqual([self.ask("GET", path, token=token).status for token in (link, sign_in)], [401, 200])
        self.cluster.run("sign-out", f"ada-{self.course}")
        wait_until("the sign-out", lambda: self.ask("GET", path, token=sign_in).status == 401)

    def test_requests_that_were_open_at_a_sign_out_change_nothing(self):
        lecture = self.lecture()
        upload = self.create(3).getheader("Location")
        before = self.overview()
        edit = f"/v1/studio/lectures/{lecture}?course={self.course}&revision={before['lectures'][0]['revision']}"
        held = []
        for path, body in ((upload, b"abc"), (edit, b'{"removed": true}')):
            connection = self.enterContext(socket.create_connection(("127.0.0.1", self.studio.port), 90))
            headers = {"Host": "a", "Authorization": f"Bearer {self.teacher}", "Tus-Resumable": "1.0.0", "Upload-Offset": 0,
                       "Content-Length": len(body), "Expect": "100-continue", **PART}
            connection.sendall("\r\n".join([f"PATCH {path} HTTP/1.1", *(f"{name}: {value}" for name, value in headers.items()), "\r\n"]).encode())
            self.assertIn(b" 100 ", connection.recv(1000))
            held.append((connection, body))
        self.cluster.run("sign-out", f"ada-{self.course}")
        for connection, body in held:
            connection.sendall(body)
            with http.client.HTTPResponse(connection) as answer:
                answer.begin()
                self.assertEqual((answer.status, json.load(answer)["code"]), (401, "unauthorized"))
        self.assertEqual(self.overview(token=self.token("cy", self.course, "--teacher")), before)

    def test_a_link_is_refused_and_a_sign_in_is_served_without_the_store(self):
        path = f"/v1/studio/course?course={self.course}"
        links = [self.link() for _ in range(2)]
        sign_ins = [ask(self.edge, link, "POST", "/v1/sign-in", "1").body.decode() for link in links]
        self.assertEqual(self.ask("GET", path, token=links[0]).status, 401)
        with self.frozen_store():
            self.assertEqual([self.ask("GET", path, token=token).status for token in (sign_ins[0], *links)], [200, 401, 401])

    def test_an_uploads_parts_do_not_each_wait_for_a_store_that_is_down(self):
        upload = self.create(31).getheader("Location")
        self.teacher = ask(self.edge, self.link(), "POST", "/v1/sign-in", "1").body.decode()
        with self.frozen_store():
            began = time.monotonic()
            self.assertEqual([self.send(upload, offset, b"a").status for offset in range(30)], [204] * 30)
            self.assertLess(time.monotonic() - began, 20, "the store takes a second to fail")

    @contextlib.contextmanager
    def frozen_store(self):
        nodes = subprocess.check_output(["ps", "-ww", "--ppid", str(self.cluster.up.pid), "-o", "pid=,args="], text=True)
        stores = [int(line.split()[0]) for line in nodes.splitlines() if "store" in line.split()]
        try:
            for store in stores:
                os.kill(store, signal.SIGSTOP)
            yield
        finally:
            for store in stores:
                os.kill(store, signal.SIGCONT)
        link = self.link()
        wait_until("the store", lambda: ask(self.edge, link, "POST", "/v1/sign-in", "1").status == 200)

    def test_a_deletion_that_was_held_up_spares_an_upload_that_is_whole_by_then(self):
        self.restart(conversions=0)
        upload = self.create(3).getheader("Location")
        seen = self.ask("GET", upload).json["revision"]
        self.send(upload, 0, b"abc")
        self.assertEqual([self.ask("DELETE", upload + query).status for query in ("", f"?revision={seen}")], [409, 409])
        self.assertEqual(self.ask("DELETE", f"{upload}?revision={self.ask('GET', upload).json['revision']}").status, 204)

    def test_a_visit_under_another_issuer_allows_no_take_over(self):
        self.lecture()
        self.overview()
        copy = self.cluster.run("token", f"ada-{self.course}", "--course", "copy", "--teacher").stdout.strip()
        self.assertEqual(len(self.overview("copy", copy)["other_courses"]), 1)
        with mock.patch.dict(os.environ, CONVOY_PLATFORM_ISSUER="https://other.example", CONVOY_PLATFORM_KEYS_URL=f"http://127.0.0.1:{self.edge}/lti/keys"):
            self.restart()
        self.assertEqual(self.overview("copy", copy)["other_courses"], [])

    def test_a_trim_hides_what_it_removes_and_can_be_undone(self):
        lecture = self.lecture()
        captions = f"/v1/studio/lectures/{lecture}/captions?course={self.course}&language="
        self.ask("PUT", captions + "en", CUES)
        chapters = [{"frame": frame, "title": title} for frame, title in ((0, "secret"), (90, "kept"), (200, "secret"))]
        whole = self.edit(lecture, {"chapters": chapters}).json
        poster = self.watch(self.student, lecture, "/poster").body
        for trim in ({"first": 249, "end": 250}, {"first": 0, "end": 0}, {"first": -1, "end": 9}, {"first": 0}):
            self.assertEqual(self.edit(lecture, {"trim": trim}).status, 400, trim)
        self.assertTrue(self.edit(lecture, {"trim": {"first": 51, "end": 200}}).json["confirmed"])
        seen = self.watch(self.student, lecture).json
        self.assertEqual((seen["trim"], seen["frames"]), ({"first": 100, "end": 200}, 200))
        self.assertEqual(seen["chapters"], [{"frame": 100, "title": "kept"}])
        later_poster = self.watch(self.student, lecture, "/poster").body
        self.assertTrue(later_poster.startswith(b"\xff\xd8") and later_poster != poster)
        self.ask("PUT", captions + "es", CUES)
        (self.folder / "cues.vtt").write_text(CUES)
        self.cluster.run("lectures", "edit", lecture, "--captions", self.folder / "cues.vtt", "--language", "pt")
        wait_until("the captions", lambda: self.watch(self.student, lecture, "/captions?language=pt").status == 200)

        def words(language):
            return re.findall("secret|kept", self.watch(self.student, lecture, f"/captions?language={language}").body.decode())

        self.assertEqual([words(language) for language in ("en", "es", "pt")], [["kept"]] * 3)
        self.assertIn(b"secret", self.ask("GET", captions + "en").body)
        self.edit(lecture, {"trim": None})
        self.assertEqual([words(language) for language in ("en", "es", "pt")], [["secret", "kept", "secret"]] * 3)
        seen = self.watch(self.student, lecture).json
        self.assertEqual((seen["frames"], seen["recording"], seen["chapters"]), (250, whole["recording"], chapters))

    def test_a_caption_outlasts_the_move_of_a_trims_start(self):
        lecture = self.lecture()
        self.edit(lecture, {"trim": {"first": 55, "end": 250}})
        cues = "WEBVTT\n\n00:02.000 --> 00:05.000\nsecret\n\n00:03.900 --> 00:08.000\nkept\n"
        self.ask("PUT", f"/v1/studio/lectures/{lecture}/captions?course={self.course}&language=en", cues)
        wait_until("the captions", lambda: self.watch(self.student, lecture, "/captions").status == 200)
        self.assertEqual(self.watch(self.student, lecture, "/captions").body, b"WEBVTT\n\n00:00:04.000 --> 00:00:08.000\nkept\n")
        self.edit(lecture, {"trim": {"first": 100, "end": 250}})
        wait_until("the cut", lambda: self.watch(self.student, lecture, "/captions").body == b"WEBVTT\n")

    def test_that_caption_also_outlasts_a_new_end(self):
        lecture = self.lecture()
        cues = "WEBVTT\n\n00:03.900 --> 00:06.000\nkept\n\n00:08.000 --> 00:09.000\nlate\n"
        self.ask("PUT", f"/v1/studio/lectures/{lecture}/captions?course={self.course}&language=en", cues)
        moved = self.edit(lecture, {"trim": {"first": 55, "end": 250}}).json["trim"]
        path = f"/v1/studio/lectures/{lecture}?course={self.course}"
        path += "&revision=" + self.ask("GET", path).json["revision"]
        self.assertEqual([self.ask("PATCH", path, {"trim": {**moved, "end": 175}}).status for _ in range(2)], [200, 200])
        shown = wait_until("the new end", lambda: (got := self.watch(self.student, lecture, "/captions")).status == 200 and b"late" not in got.body and got.body)
        self.assertIn(b"kept", shown)

    def test_each_limit_holds_at_its_bound_and_refuses_past_it(self):
        self.video = self.record("-f lavfi -i color=s=64x36 -t 24 -pix_fmt yuv420p -f mp4")
        lecture = self.lecture()
        self.studio.kill()
        self.studio = self.start_studio("a", ["prlimit", "--cpu=120", "--"], memory_mib=1024, largest_upload_mib=1)
        path = f"/v1/studio/lectures/{lecture}?course={self.course}"
        captions = path.replace("?", "/captions?") + "&language="
        cue = "WEBVTT\n\n00:01.000 --> 00:02.000\n"
        languages = (f"en-{region}" for region in range(100, 200))

        def tracks(count):
            while len(self.ask("GET", path).json["caption_tracks"]) < count - 1:
                self.assertEqual(self.ask("PUT", captions + next(languages), CUES).status, 200)
            return self.ask("PUT", captions + next(languages), CUES)

        def head(size):
            return self.ask("GET", path, headers={"Padding": "a" * size})

        limits = {
            "title": (300, 400, lambda n: self.edit(lecture, {"title": "a" * n})),
            "chapter's title": (300, 400, lambda n: self.edit(lecture, {"chapters": [{"frame": 0, "title": "a" * n}]})),
            "chapters": (500, 400, lambda n: self.edit(lecture, {"chapters": [{"frame": at, "title": "a" * 300} for at in range(n)]})),
            "last chapter": (599, 400, lambda n: self.edit(lecture, {"chapters": [{"frame": n, "title": ""}]})),
            "edit": (2**20, 413, lambda n: self.edit(lecture, '{"title": "b"}'.ljust(n))),
            "upload's title": (300, 400, lambda n: self.create(1, title="a" * n)),
            "upload": (2**20, 413, self.create),
            "caption file": (4 * 2**20, 413, lambda n: self.ask("PUT", captions + "en", (cue + "a\n\nNOTE ").ljust(n, "a"))),
            "text at once": (16 * 2**10, 400, lambda n: self.ask("PUT", captions + "en", cue + "a" * n)),
            "tracks": (64, 400, tracks),
        }
        for name, (bound, refusal, attempt) in limits.items():
            with self.subTest(name):
                self.assertIn(attempt(bound).status, (200, 201))
                self.assertEqual(attempt(bound + 1).status, refusal)
        for nested in ("[" * 2**20, "[" * 2**19 + "]" * 2**19, '{"title":' + "[" * 500_000 + "]" * 500_000 + "}",
                       '{"chapters":[{"frame":0,"title":' + "[" * 500_000 + "]" * 500_000 + "}]}",
                       '{"release":' + '{"a":' * 170_000 + "0" + "}" * 170_001, '{"release":"' + "1" * 1_000_000 + '"}'):
            self.assertEqual(self.edit(lecture, nested).status, 400)
        self.assertEqual((head(15_000).status, head(2**14).status), (200, 431))
        peak = re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{self.studio.pid}/status").read_text())
        self.assertLess(int(peak[1]), 500_000, "KiB")

    def test_a_lectures_captions_have_a_limit(self):
        captions = f"/v1/studio/lectures/{self.lecture()}/captions?course={self.course}&language="
        cues = "WEBVTT\n" + "".join(f"\n00:00.{ms:03} --> 00:00.{ms + 1:03}\n{'word ' * 800}\n" for ms in range(999))
        statuses = [self.ask("PUT", captions + language, cues).status for language in ("en", "es", "pt", "fr", "de", "en")]
        self.assertEqual(statuses, [200, 200, 200, 200, 400, 200])

    def test_a_slow_caption_file_holds_up_no_other_course(self):
        other = self.token("cy", "slow", "--teacher")
        (self.folder / "slow.mp4").write_bytes(self.video)
        theirs = self.cluster.run("ingest", self.folder / "slow.mp4", "--course", "slow").stdout.strip()
        lecture = self.lecture()
        slow = "Scenarist_SCC V1.0\n\n" + "00:00:01:00\t9420 9470 c1c2 942f\n" * 120_000
        with socket.create_connection(("127.0.0.1", self.studio.port)) as connection:
            connection.sendall(f"PUT /v1/studio/lectures/{theirs}/captions?course=slow&language=en&revision=0 HTTP/1.1\r\n"
                               f"Authorization: Bearer {other}\r\nContent-Length: {len(slow)}\r\n\r\n{slow}".encode())
            children = ["pgrep", "--parent", str(self.studio.pid), "--full", "captions"]
            child = int(wait_until("its conversion", lambda: subprocess.run(children, capture_output=True).stdout).split()[0])
            os.kill(child, signal.SIGSTOP)
            self.addCleanup(subprocess.run, ["kill", "-CONT", str(child)])
            self.assertEqual(self.ask("PUT", f"/v1/studio/lectures/{lecture}/captions?course={self.course}&language=en", CUES).status, 200)
            self.assertEqual(self.edit(lecture, {"trim": {"first": 50, "end": 200}}).status, 200)
            with self.assertRaises(BlockingIOError):
                connection.recv(1, socket.MSG_DONTWAIT)

    def test_copies_follow_a_teachers_word_and_a_trim_and_end_with_a_sign_in(self):
        lecture = self.lecture()
        self.ask("PUT", f"/v1/studio/lectures/{lecture}/captions?course={self.course}&language=en", CUES)
        self.assertEqual(self.watch(self.student, lecture, "/copies").status, 403)

        def new_links():
            links = wait_until("the copies", lambda: self.watch(self.student, lecture, "/copies").json)
            return [f"/v1/{links[kind]}" for kind in ("mp4", "hls")]

        def pictures(link):
            command = f"ffmpeg -v error -xerror -i http://127.0.0.1:{self.edge}{link} -map 0:v:0 -map 0:a:0 -f framemd5 -"
            return re.findall(r"^0,.* (\w+)$", subprocess.check_output(command.split(), text=True), re.MULTILINE)

        revision = self.edit(lecture, {"downloads": True}).json["revision"]
        old = new_links()
        self.assertEqual(self.overview()["lectures"][0]["revision"], revision)
        whole = pictures(old[0])
        self.assertEqual((len(whole), pictures(old[1])), (250, whole))
        self.assertTrue(self.edit(lecture, {"trim": {"first": 100, "end": 213}}).json["confirmed"])
        self.assertIn(ask(self.edge, "", "GET", old[0]).status, (409, 410, 503))
        new = new_links()
        self.assertEqual([pictures(link) for link in new], [whole[100:213]] * 2)
        self.assertEqual([ask(self.edge, "", "GET", link).status for link in old], [410, 410])
        self.cluster.run("sign-out", f"bea-{self.course}")
        wait_until("the link is refused", lambda: ask(self.edge, "", "GET", new[0]).status == 401)

    def test_a_removal_can_be_undone(self):
        lecture = self.lecture()
        self.edit(lecture, {"removed": True})
        self.assertEqual([self.watch(token, lecture).status for token in (self.student, self.teacher)], [403, 403])
        self.assertEqual(self.edit(lecture, {"title": "x"}).status, 404)
        self.assertEqual([each["id"] for each in self.overview()["removed"]], [lecture])
        self.edit(lecture, {"removed": False})
        wait_until("it is back", lambda: self.watch(self.student, lecture).status == 200)

    def test_a_former_owner_that_joins_again_only_borrows(self):
        lecture = self.lecture()
        self.cluster.run("lectures", "edit", lecture, "--course", "heir")
        self.cluster.run("lectures", "edit", lecture, "--add-course", self.course)
        self.assertEqual(self.edit(lecture, {"removed": True}).status, 403)

    def test_a_teacher_of_both_courses_takes_lectures_over_and_schedules_them_apart(self):
        lecture = self.lecture()
        teacher, student = self.token("ada", "copy", "--teacher"), self.token("cy", "copy")
        take = f"/v1/studio/take-over?course=copy&from={self.course}"
        self.assertEqual(self.ask("POST", take, token=teacher).status, 403)
        take = self.take_over_path(teacher)
        self.assertEqual(self.ask("POST", take, token=teacher).json["lectures"], 1)
        self.assertEqual(self.ask("POST", take, token=teacher).status, 409)
        wait_until("the old link works", lambda: self.watch(student, lecture).status == 200)
        self.assertEqual(self.edit(lecture, {"release": "2999-01-01T00:00Z"}, "copy", teacher).json["owner"], "copy")
        self.assertEqual([self.watch(token, lecture).status for token in (self.student, student)], [200, 403])
        self.assertEqual(self.cluster.json("lectures", "take-over", "copy", "third")["owner"], "third")
        self.cluster.run("lectures", "edit", lecture, "--release", "now", "--in-course", "copy", "--owner", "copy")
        wait_until("it opens", lambda: (self.watch(student, lecture).json or {}).get("owner") == "copy")
        self.assertEqual(self.watch(self.token("di", "third"), lecture).status, 403)

    def test_a_studio_shuts_the_folders_that_an_earlier_release_left_open(self):
        folders = [self.folder / "cluster/library" / kind for kind in ("originals", "uploads")]
        for folder in folders:
            folder.mkdir(exist_ok=True)
            folder.chmod(0o755)
        self.restart()
        wait_until("they are shut", lambda: all(folder.stat().st_mode & 0o777 == 0o750 for folder in folders), seconds=30)


class InABucket(InAFolder):
    test_a_studio_shuts_the_folders_that_an_earlier_release_left_open = None  # It has no folders.

    @classmethod
    def make_cluster(cls):
        store = cls.store = Store(WEED, cls.folder / "store")
        cls.addClassCleanup(store.stop)
        return Cluster(CONVOY, cls.folder / "cluster", SimpleNamespace(port=store.port, store_port=store.port), stream_servers=2)

    def test_on_a_full_disk_a_teacher_still_lists_trims_and_removes(self):
        folder = self.folder / "small"
        folder.mkdir()
        launcher = ["unshare", "--map-root-user", "--mount", "sh", "-c", 'mount -t tmpfs -o size=300m none "$0" && mkdir "$0/lectures" && exec "$@"', folder]
        if subprocess.run([*launcher, "true"]).returncode != 0:
            self.skipTest("this user may not mount a small disk")
        with mock.patch.dict(os.environ, CONVOY_LIBRARY_FOLDER=str(folder), **APART):
            self.restart(launcher=launcher)
        disk = Path(f"/proc/{self.studio.pid}/root{folder}")
        (disk / "ids/300000").mkdir(parents=True)
        lecture = self.outcome(self.upload(self.video))["lecture"]
        unfinished = self.create(3).getheader("Location")
        with self.assertRaises(OSError):
            (disk / "filler").write_bytes(bytes(300 << 20))
        self.assertEqual([each["id"] for each in self.overview()["lectures"]], [lecture])
        self.assertEqual([self.create(3).status, self.send(unfinished, 0, b"abc").status], [507, 507])
        self.assertEqual(self.edit(lecture, {"trim": {"first": 50, "end": 200}}).status, 200)
        self.assertEqual(len(list(disk.glob("lectures/*/*poster.jpg"))), 1)
        self.assertEqual([self.edit(lecture, {"removed": True}).status, self.ask("DELETE", unfinished).status], [200, 204])
        with self.assertRaises(OSError):
            (disk / "more").write_bytes(bytes(30 << 20))
        self.assertEqual(len(self.overview(token=self.token("cy", self.course, "--teacher"))["removed"]), 1)
        self.assertEqual(self.edit(lecture, {"removed": False}).json["code"], "no_room")

    def test_conversions_and_copies_give_way_to_an_upload_that_has_begun(self):
        folder = self.folder / "tight"
        folder.mkdir()
        with mock.patch.dict(os.environ, CONVOY_LIBRARY_FOLDER=str(folder), **APART):
            self.restart_with_mount(f"-t tmpfs -o size=300m none {folder} && mkdir {folder}/lectures")
        disk = Path(f"/proc/{self.studio.pid}/root{folder}")
        (disk / "ids/300000").mkdir(parents=True)
        lecture = self.outcome(self.upload(self.video))["lecture"]
        begun = self.create(len(self.video)).getheader("Location")
        (disk / "filler").write_bytes(bytes(60 << 20))
        self.assertEqual([self.create(3).status, self.send(begun, 0, self.video).status], [507, 204])
        self.assertEqual(self.edit(lecture, {"downloads": True}).status, 200)
        wait_until("the copies to wait", lambda: self.counted(self.studio, "failed_copies"), seconds=30)
        (disk / "filler").unlink()
        self.assertEqual(self.outcome(begun)["state"], "done")

    def pieces_of(self, upload):
        return self.store.keys(f"pieces/{upload.split('/')[-1]}/")

    def put_part(self, upload, data):
        (self.folder / "part").write_bytes(data)
        self.store.request("PUT", f"lectures/originals/{upload.split('/')[-1]}/{0:013}", "-T", self.folder / "part").check_returncode()

    def meddle(self, fault, **settings):
        """Restarts the studio behind a Meddler."""
        way = Meddler(self.store.port, fault)
        self.addCleanup(way.server_close)
        self.addCleanup(way.shutdown)
        with mock.patch.dict(os.environ, CONVOY_LIBRARY_BUCKET=f"http://127.0.0.1:{way.port}/lectures"):
            self.restart(**settings)
        return way

    def test_a_studio_without_room_fails_no_upload(self):
        self.restart(conversions=0)
        upload, folder = self.upload(self.video), self.folder / "tiny"
        folder.mkdir()
        with mock.patch.dict(os.environ, CONVOY_LIBRARY_FOLDER=str(folder)):
            self.restart_with_mount(f"-t tmpfs -o size=200m none {folder}")
        wait_until("an attempt", lambda: self.counted(self.studio, "failed_conversions") or self.ask("GET", upload).json["state"] == "failed")
        findings = wait_until("the reason", lambda: self.ask("GET", upload).json["findings"])
        self.assertEqual([each["code"] for each in findings], ["no_room"])
        self.start_studio("b")
        outcome = self.outcome(upload)
        self.assertEqual((outcome["state"], outcome["findings"]), ("done", []))

    def test_an_upload_is_not_denied_while_reads_lag(self):
        upload, misses = self.create(4).getheader("Location"), [NO_SUCH_KEY] * 3
        self.meddle(lambda request: None).fault = lambda request: misses.pop() if misses and request.line == f"GET {upload[4:]}" else None
        self.assertEqual((self.send(upload, 0, b"ab").status, misses), (204, []))

    def test_a_part_that_arrives_damaged_is_sent_again_though_reads_lag(self):
        upload, misses = self.create(len(self.video)).getheader("Location"), []

        def fault(request):
            if request.line.startswith("PUT originals/") and request.server.seen.count(request.line) == 1:
                self.put_part(upload, request.body[::-1])  # As a store that checks no digest.
                misses.extend([NO_SUCH_KEY] * 2)
                return 200, b"", f'"{hashlib.md5(request.body[::-1]).hexdigest()}"'
            return misses.pop() if misses and request.line.startswith("GET originals/") else None

        self.meddle(fault)
        self.assertEqual(self.send(upload, 0, self.video).status, 204)
        self.assertEqual(self.original(self.outcome(upload)["lecture"]), self.video)

    def test_an_answer_that_is_damaged_on_its_way_is_asked_for_again(self):
        def fault(request):
            if re.match(r"GET (originals/|lectures/.*vtt)", request.line) and request.server.seen.count(request.line) == 1:
                status, tag, body = request.pass_on()
                return status, body[:-9] + bytes(9), tag

        self.meddle(fault)
        lecture = self.lecture()
        self.assertEqual((self.original(lecture), self.counted(self.studio, "failed_conversions")), (self.video, 0))
        captions = f"/v1/studio/lectures/{lecture}/captions?course={self.course}&language=en"
        self.ask("PUT", captions, CUES)
        self.assertIn(b"secret end", self.ask("GET", captions).body)

    def test_a_part_that_the_store_does_not_show_yet_is_not_counted_against_its_upload(self):
        hidden = [True]

        def fault(request):
            if hidden and request.command == "GET" and "originals" in request.line:
                return (200, b"<ListBucketResult></ListBucketResult>") if "list-type" in request.line else NO_SUCH_KEY

        self.meddle(fault)
        upload = self.upload(self.video)
        for _ in range(3):
            wait_until("an attempt", lambda: self.counted(self.studio, "failed_conversions"))
            status = self.outcome(upload, ["waiting", "failed"])
            self.assertEqual(status["state"], "waiting")
            self.meddle(fault)
        wait_until("the reason", lambda: "cannot find a part" in str(self.ask("GET", upload).json["findings"]))
        hidden.clear()
        outcome = self.outcome(upload)
        self.assertEqual((outcome["state"], outcome["findings"]), ("done", []))

    def test_a_read_that_lags_confirms_no_unlink_and_no_retry(self):
        lecture, borrower = self.lecture(), self.token("bo", "borrower", "--teacher")

        def lag(key):
            body = self.store.request("GET", f"lectures/{key}").stdout.encode()
            return {f"GET {key}": (200, body, f'"{hashlib.md5(body).hexdigest()}"')}

        for change in "--add-course", "--remove-course":
            self.cluster.run("lectures", "edit", lecture, change, "borrower")
        unlinked = lag(f"descriptions/{lecture}")
        self.cluster.run("lectures", "edit", lecture, "--add-course", "borrower")
        path = f"/v1/studio/lectures/{lecture}?course=borrower"
        path += "&revision=" + self.ask("GET", path, token=borrower).json["revision"]
        self.meddle(lambda request: unlinked.get(request.line))
        self.assertEqual(self.ask("PATCH", path, {"unlink": True}, token=borrower).status, 409)

        self.restart(conversions=0)
        upload = self.upload(b"my notes")
        waiting = lag(upload[4:])
        self.restart()
        failed = self.outcome(upload)["revision"]
        way = self.meddle(lambda request: None if f"PUT {upload[4:]}" in request.server.seen else waiting.get(request.line), conversions=0)
        self.assertEqual(self.ask("POST", upload).status, 204)
        way.fault = lambda request: None
        self.assertNotEqual(self.ask("GET", upload).json["revision"], failed)

    def test_an_upload_can_be_cancelled_while_it_is_published_and_leaves_nothing(self):
        reached, cancelled = threading.Event(), threading.Event()
        self.addCleanup(cancelled.set)
        lectures = []

        def fault(request):
            if request.line.startswith("PUT lectures/") and ".index" in request.line and not lectures:
                lectures.append(request.line.split("/")[1])
                return 403  # The bucket is full.
            if request.line.startswith("PUT descriptions/"):
                reached.set()
                cancelled.wait()

        way = self.meddle(fault)
        upload = self.upload(self.video)
        wait_until("a second attempt", reached.is_set)
        self.assertEqual(len({key.split(".")[0] for key in self.store.keys(f"lectures/{lectures[0]}/") if "frames" in key}),
                         len([key for key in self.store.keys(f"lectures/{lectures[0]}/") if "index" in key]), "the first left files")
        self.assertEqual(self.ask("DELETE", f"{upload}?revision={self.ask('GET', upload).json['revision']}").status, 204)
        way.seen.clear()
        cancelled.set()
        wait_until("the publisher to take it back", lambda: f"DELETE descriptions/{lectures[0]}" in way.seen)
        places = f"lectures/{lectures[0]}/", f"descriptions/{lectures[0]}", f"originals/{upload.split('/')[-1]}"
        wait_until("nothing is left", lambda: not any(map(self.store.keys, places)))
        self.assertEqual(self.overview()["lectures"], [])

    def freeze_the_clusters_studio(self):
        """Its sweep would do what a test expects of its own studio, and past any Meddler."""
        other = int(subprocess.check_output(["pgrep", "--parent", str(self.cluster.up.pid), "--full", r"^\S+ studio "]))
        os.kill(other, signal.SIGSTOP)
        self.addCleanup(os.kill, other, signal.SIGCONT)

    def test_a_studio_finishes_a_deletion_that_broke_off(self):
        outcome = self.outcome(self.upload(self.video))
        self.freeze_the_clusters_studio()
        way = self.meddle(lambda request: 403 if request.line.startswith("DELETE lectures/") else None)
        self.cluster.run("lectures", "remove", outcome["lecture"], via=way)
        places = f"lectures/{outcome['lecture']}/", f"originals/{outcome['id']}", "deletions/"
        self.assertTrue(self.store.keys(places[0]))
        self.restart()
        wait_until("nothing is left", lambda: not any(map(self.store.keys, places)))

    def test_a_teachers_removal_is_finished_after_a_studio_was_killed_in_it(self):
        outcome = self.outcome(self.upload(self.video))
        lecture = outcome["lecture"]
        places = f"lectures/{lecture}/", f"descriptions/{lecture}", f"originals/{outcome['id']}", f"deletions/{lecture}"
        self.assertEqual(self.edit(lecture, {"removed": True}).status, 200)
        self.restart()
        thing = f"lecture {lecture} of"
        wait_until("its week to begin", lambda: thing in self.store.request("GET", "lectures/waits/lectures").stdout)
        deleting, killed = threading.Event(), threading.Event()
        self.addCleanup(killed.set)

        def fault(request):
            if request.line.startswith(f"DELETE {places[0]}"):
                deleting.set()
                killed.wait()
                return "drop"
            if request.line == "GET waits/lectures":  # For this studio alone, the week is over.
                status, tag, answer = request.pass_on()
                waits = json.loads(answer)
                waits["since"] = {name: 0 if name.startswith(thing) else since for name, since in waits["since"].items()}
                return status, json.dumps(waits).encode(), tag
            # Its count is kept from the others.
            return (200, b"", hashlib.md5(request.body).hexdigest()) if request.line == "PUT waits/lectures" else None

        self.freeze_the_clusters_studio()
        self.meddle(lambda request: None).fault = fault
        wait_until("the deletion", lambda: deleting.is_set() or not self.store.keys(places[0]))
        self.assertTrue(deleting.is_set())
        self.studio.kill()
        self.studio.wait()
        killed.set()
        self.restart()
        wait_until("nothing is left", lambda: not any(map(self.store.keys, places)))

    def test_a_claim_that_cannot_be_read_does_not_show_that_an_upload_was_published(self):
        claims = []

        def fault(request):
            if request.line.startswith("PUT lectures/"):
                claims.append(f"GET ids/{request.line.split('/')[1]}")
                return 403 if len(claims) == 1 else None
            return 500 if [request.line] == claims else None

        self.meddle(fault)
        lecture = self.outcome(self.upload(self.video))["lecture"]
        self.assertEqual([each["id"] for each in self.overview()["lectures"]], [lecture])

    def test_a_copy_from_a_folder_brings_the_original_and_a_removal_deletes_it(self):
        folder = self.folder / "earlier"
        (folder / "ids/200000").mkdir(parents=True)
        with mock.patch.dict(os.environ, CONVOY_LIBRARY_FOLDER=str(folder), **APART):
            self.restart()
        outcome = self.outcome(self.upload(self.video))
        self.cluster.run("lectures", "copy", folder)
        self.assertEqual(self.original(outcome["lecture"]), self.video)
        self.cluster.run("lectures", "remove", outcome["lecture"])
        self.assertEqual(self.store.keys(f"originals/{outcome['id']}"), [])


if __name__ == "__main__":
    load_tests = one_part
    unittest.main(argv=sys.argv[:1] + sys.argv[3:])
