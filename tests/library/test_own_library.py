"""Restored, foreign and missing libraries, and what opens a lecture. Usage: test_own_library.py CONVOY WEED [TEST...]"""

import contextlib
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path
from unittest import mock

import test_studio
from store import Meddler, free_ports, one_part, wait_until

LATER = "2999-01-01T00:00Z"
STUDIO_HELPERS = {name: value for name, value in vars(test_studio.InAFolder).items() if not name.startswith("test_")}


class InAFolder(type("WithAStudio", test_studio.InAFolder.__bases__, STUDIO_HELPERS)):
    def ingest(self, *options):
        return self.cluster.json("ingest", self.folder / "recording", "--course", self.course, *options)["id"]

    def await_status(self, token, lecture, status):
        wait_until(f"status {status}", lambda: self.watch(token, lecture).status == status, seconds=30)

    def back_up(self):
        return shutil.copytree(self.cluster.folder / "library", self.folder / self.course, ignore=shutil.ignore_patterns("drafts", "*.turn"))

    def put_back(self, backup):
        library = self.cluster.folder / "library"
        shutil.copytree(backup, self.folder / "next")
        shutil.rmtree(self.folder / "last", ignore_errors=True)
        library.rename(self.folder / "last")
        (self.folder / "next").rename(library)

    def start_with(self, role, folder):
        """Returns the node, once it has heard the cluster, and its answer to /readyz."""
        port, admin = free_ports(2)
        command = [test_studio.CONVOY, role, "--config", self.cluster.config, "--name", f"stray-{port}"]
        command += ["--listen", f"127.0.0.1:{port}", "--admin-listen", f"127.0.0.1:{admin}", "--data", self.folder / f"stray-{port}"]
        library = {"CONVOY_LIBRARY_FOLDER": str(folder), "CONVOY_LIBRARY_BUCKET": "", "CONVOY_LIBRARY_BUCKET_KEY": ""}
        node = subprocess.Popen(command, env={**os.environ, **library}, stderr=subprocess.DEVNULL)
        node.port = port
        self.addCleanup(node.wait)
        self.addCleanup(node.kill)

        def verdict():
            text = subprocess.run(["curl", "-s", "--noproxy", "*", f"127.0.0.1:{admin}/readyz"], capture_output=True, text=True).stdout
            return not text.startswith(("waiting", "reading")) and text

        return node, wait_until("its verdict", verdict)

    def test_a_studio_takes_nothing_until_its_library_is_mounted(self):
        self.lecture()
        bare = self.folder / "bare"
        bare.mkdir()
        wait_until("the cluster to know its library", lambda: "is empty" in self.start_with("studio", bare)[1], seconds=10)
        self.studio = self.start_with("studio", bare)[0]
        self.assertEqual(self.create(3).status, 503)
        with mock.patch.dict(self.cluster.near, CONVOY_LIBRARY_FOLDER=str(bare), CONVOY_LIBRARY_BUCKET="", CONVOY_LIBRARY_BUCKET_KEY=""):
            self.assertIn("may not be mounted", self.cluster.run("ingest", self.folder / "recording", check=False).stderr)
        self.assertLessEqual({each.name for each in bare.iterdir()}, {"spare"})

    def test_an_edge_with_another_library_serves_and_closes_nothing(self):
        lecture, trial = self.lecture(), self.folder / "trial"
        self.edit(lecture, {"trim": {"first": 0, "end": 100}})
        (trial / f"ids/{lecture - 1}").mkdir(parents=True)
        self.assertEqual(self.ingest("--media", trial), lecture)
        self.cluster.run("lectures", "edit", lecture, "--release", LATER, "--media", trial)
        edge, verdict = self.start_with("edge", trial)
        self.assertIn("not this cluster's library", verdict)
        self.assertEqual(test_studio.ask(edge.port, self.teacher, "GET", f"/v1/lectures/{lecture}").status, 503)
        self.assertTrue(self.edit(lecture, {"trim": None}).json["confirmed"])
        self.await_status(self.student, lecture, 200)

    def test_no_id_is_used_again_before_or_after_any_restore(self):
        self.lecture()
        backup = self.back_up()
        lost = self.lecture()
        self.edit(lost, {"release": "never"})
        self.put_back(backup)
        uploaded = self.outcome(self.upload(self.video))["lecture"]
        self.assertGreater(uploaded, lost)
        self.edit(uploaded, {"release": "never"})
        for _ in range(2):
            self.put_back(backup)
            self.cluster.run("lectures", "restored")
        self.cluster.stop()
        try:
            self.put_back(backup)
            self.assertIn("no node answers", self.cluster.run("lectures", "restored", check=False).stderr)
        finally:
            self.cluster.start()
        self.assertGreater(self.ingest(), uploaded)
        self.cluster.run("lectures", "restored")

    def test_a_stopped_clusters_disks_keep_its_ids_and_closings(self):
        hidden = self.lecture()
        backup = self.back_up()
        lost = self.lecture()
        for lecture in hidden, lost, hidden:
            self.assertTrue(self.edit(lecture, {"release": "never"}).json["confirmed"])
        # A node writes its memory a moment after it has confirmed.
        memories = lambda: [file.read_bytes() for file in self.cluster.folder.glob("data/edge-*/last-heard")]
        closed = int(self.overview()["lectures"][1]["revision"]).to_bytes(8, "little")
        wait_until("an edge's disk", lambda: any(closed in memory for memory in memories()))
        self.cluster.stop()
        try:
            self.put_back(backup)
            self.assertGreater(self.ingest(), lost)
            self.assertIn("lacks the newest", self.cluster.run("lectures", "edit", hidden, "--title", "New", check=False).stderr)
            self.put_back(backup)
            self.check_the_folders_of_units(lost)
        finally:
            self.cluster.start()
            self.cluster.run("lectures", "restored")

    def test_an_id_that_no_node_has_read_is_not_used_again(self):
        self.lecture()
        backup = self.back_up()
        lost = self.ingest()
        self.cluster.stop()
        try:
            for _ in range(2):
                self.put_back(backup)
                lost, earlier = self.ingest(), lost
                self.assertGreater(lost, earlier)
            self.put_back(backup)
        finally:
            self.cluster.start()
            self.cluster.run("lectures", "restored")
        self.assertGreater(self.ingest(), lost)

    def nodes_with(self, roles):
        children = [int(pid) for file in Path(f"/proc/{self.cluster.up.pid}/task").glob("*/children") for pid in file.read_text().split()]
        nodes = [pid for pid in children if roles & set(Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1:2])]
        self.assertGreaterEqual(len(nodes), len(roles))
        return nodes

    def test_a_studio_publishes_nothing_on_the_word_of_some_nodes_alone(self):
        self.lecture()
        frozen = self.nodes_with({"director", "stream"})
        try:
            for pid in frozen:
                os.kill(pid, signal.SIGSTOP)
            upload = self.upload(self.video)
            wait_until("an attempt", lambda: self.counted(self.studio, "failed_conversions") or self.ask("GET", upload).json["lecture"])
            self.assertEqual(len(self.overview()["lectures"]), 1)
        finally:
            for pid in frozen:
                os.kill(pid, signal.SIGCONT)
        self.assertEqual(self.outcome(upload)["state"], "done")

    def check_ids_while_frozen(self, roles):
        self.lecture()
        backup = self.back_up()
        frozen = self.nodes_with(roles)

        def kept():
            lost = self.ingest()
            self.put_back(backup)
            return self.ingest() > lost

        try:
            for pid in frozen:
                os.kill(pid, signal.SIGSTOP)
            # On a crowded machine the others may be silent for a second too.
            self.assertTrue(kept() or kept(), "the id was used again")
        finally:
            for pid in frozen:
                os.kill(pid, signal.SIGCONT)
            self.cluster.stop()
            self.cluster.start()
            self.cluster.run("lectures", "restored")

    def test_only_the_director_answers_and_keeps_an_id(self):
        self.check_ids_while_frozen({"edge", "stream"})

    def test_the_director_is_silent_and_the_others_keep_an_id(self):
        self.check_ids_while_frozen({"director"})

    def check_the_folders_of_units(self, lost):
        """The settings name no `data`, as in the package."""
        mount = 'mount -t tmpfs none /var/lib && ln -s "$0" /var/lib/convoy && exec "$@"'
        launcher = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, self.cluster.folder.resolve() / "data"]
        if subprocess.run([*launcher, "true"]).returncode != 0:
            self.skipTest("this user may not mount")
        settings = self.cluster.folder / "packaged.toml"

        def ingest(text, *flags, **variables):
            settings.write_text(text)
            command = [*launcher, test_studio.CONVOY, "ingest", self.folder / "recording", "--config", settings, *flags]
            return int(subprocess.check_output(command, env={**os.environ, **self.cluster.near, **variables}))

        packaged = re.sub(r"(?m)^data = .*(edge|stream)-.*$", "", self.cluster.config.read_text())
        self.assertGreater(ingest(packaged), lost)
        # Another cluster on the machine, whose nodes have the same names, is not held to them.
        another = {"CONVOY_LIBRARY_FOLDER": str(self.folder / "another"), "CONVOY_LIBRARY_BUCKET": "", "CONVOY_LIBRARY_BUCKET_KEY": ""}
        (self.folder / "another/lectures").mkdir(parents=True)
        self.assertLess(ingest(packaged.replace("127.0.0.1", "127.0.0.2"), "--not-restored", **another), lost)

    def test_a_backup_that_lacks_its_identity_opens_nothing(self):
        lecture = self.lecture()
        backup = self.back_up()
        (backup / "identity").unlink()
        self.edit(lecture, {"release": "never"})
        self.put_back(backup)
        refused = self.cluster.run("lectures", "restored", check=False)
        identity = shutil.copy(self.folder / "last/identity", self.cluster.folder / "library")
        self.assertNotEqual(refused.returncode, 0)
        with open(identity) as file:
            self.assertIn(file.read().strip(), refused.stderr)
        self.assertIn(str(lecture), self.cluster.run("lectures", "restored").stderr)
        self.await_status(self.teacher, lecture, 200)
        self.assertEqual(self.watch(self.student, lecture).status, 403)

    def test_an_edit_of_a_backup_opens_nothing_that_was_hidden_since(self):
        lecture, reopened = self.ingest(), self.ingest()
        for release in LATER, "now":
            self.cluster.run("lectures", "edit", reopened, "--release", release)
        backup = self.back_up()
        self.cluster.run("lectures", "edit", lecture, "--release", LATER)
        for each in lecture, reopened:
            self.cluster.run("lectures", "edit", each, "--title", "New", "--media", backup)
        for _ in range(2):  # The second time, the closing is of an earlier generation.
            self.put_back(backup)
            told = self.cluster.run("lectures", "restored").stderr
            self.assertEqual([f"Lecture {each}," in told for each in (lecture, reopened)], [True, False])
            self.await_status(self.teacher, lecture, 200)
            self.assertEqual(self.watch(self.student, lecture).status, 403)
        self.await_status(self.student, reopened, 200)

    def test_edits_in_a_later_generation_do_not_pass_for_those_of_a_backup(self):
        lecture = self.ingest()
        for release in LATER, "now":
            self.cluster.run("lectures", "edit", lecture, "--release", release)
        for _ in range(2):
            for title in range(17):  # More than a description shows.
                self.assertEqual(self.edit(lecture, {"title": str(title)}).status, 200)
            self.assertNotIn(f"Lecture {lecture},", self.cluster.run("lectures", "restored").stderr)
        (self.cluster.folder / "library/generation").unlink(missing_ok=True)  # A bucket has no such file.
        self.assertNotIn(f"Lecture {lecture},", self.cluster.run("lectures", "restored").stderr)
        self.await_status(self.student, lecture, 200)

    def test_a_closing_in_a_backup_opens_nothing_that_was_hidden_since(self):
        lecture = self.ingest("--course", "other")
        backup = self.back_up()
        self.cluster.run("lectures", "edit", lecture, "--release", LATER)
        self.cluster.run("lectures", "edit", lecture, "--remove-course", "other", "--media", backup)
        self.put_back(backup)
        self.await_status(self.teacher, lecture, 503)
        self.assertIn(f"Lecture {lecture},", self.cluster.run("lectures", "restored").stderr)
        self.await_status(self.teacher, lecture, 200)
        self.assertEqual(self.watch(self.student, lecture).status, 403)

    def test_a_deleted_lecture_that_is_back_is_named_after_earlier_generations(self):
        deleted = [self.ingest(), self.ingest()]
        self.ingest()
        backup = self.back_up()
        for lecture in deleted:
            self.cluster.run("lectures", "remove", lecture)
        for _ in range(2):
            self.assertNotIn("is back", self.cluster.run("lectures", "restored").stderr)
        self.put_back(backup)
        told = self.cluster.run("lectures", "restored").stderr
        for lecture in deleted:
            self.assertRegex(told, f"Lecture {lecture},.* is back")
            self.await_status(self.student, lecture, 200)
        self.assertNotIn("is back", self.cluster.run("lectures", "restored").stderr)

    def test_an_upload_that_a_restore_puts_back_does_not_open_its_hidden_lecture(self):
        self.ingest()
        self.restart(conversions=0)
        upload = self.upload(self.video)
        backup = self.back_up()
        self.restart()
        self.assertTrue(self.edit(self.outcome(upload)["lecture"], {"release": "never"}).json["confirmed"])
        self.studio.kill()
        self.studio.wait()
        self.put_back(backup)
        self.cluster.run("lectures", "restored")
        self.restart()
        again, later = self.outcome(upload), self.lecture()
        self.await_status(self.teacher, again["lecture"], 200)
        self.assertEqual([self.watch(self.student, each).status for each in (again["lecture"], later)], [403, 200])
        self.assertIn("was restored", again["findings"][0]["detail"])

    def test_a_restore_publishes_no_upload_that_was_cancelled(self):
        self.ingest()
        self.restart(conversions=0)
        cancelled, wanted = self.upload(self.video), self.upload(self.video)
        backup = self.back_up()
        self.assertEqual(self.ask("DELETE", cancelled + "?revision=whole").status, 204)
        self.studio.kill()
        self.studio.wait()
        self.cluster.stop()
        self.put_back(backup)
        self.cluster.start()
        self.restart()  # It converts them before the operator can say that the library was restored.
        outcomes = [self.outcome(upload) for upload in (cancelled, wanted)]
        self.cluster.run("lectures", "restored")
        for outcome, status in zip(outcomes, (403, 200)):
            self.await_status(self.teacher, outcome["lecture"], 200)
            self.assertEqual(self.watch(self.student, outcome["lecture"]).status, status)
        self.assertIn("cancelled", outcomes[0]["findings"][0]["detail"])

    def test_a_backup_whose_records_are_later_than_the_rest_loses_no_upload_in_silence(self):
        self.ingest()
        self.restart(conversions=0)
        converted, begun = self.upload(self.video), self.create(4, title="Begun").getheader("Location")
        self.send(begun, 0, b"ab")
        backup = self.back_up().rename(self.folder / "live")
        self.send(begun, 2, b"c")
        self.restart()
        lost = self.outcome(converted)["lecture"]
        self.studio.kill()
        self.studio.wait()
        shutil.copytree(self.back_up() / "uploads", backup / "uploads", dirs_exist_ok=True)
        self.put_back(backup)
        told = self.cluster.run("lectures", "restored").stderr
        self.assertIn(f"lacks lecture {lost}", told)
        self.assertRegex(told, "Begun.* has failed")
        self.restart()
        again = self.outcome(converted)["lecture"]
        self.await_status(self.student, again, 200)
        self.assertEqual((self.original(again), self.outcome(begun)["state"]), (self.video, "failed"))
        self.assertNotIn("upload", self.cluster.run("lectures", "restored").stderr)

    def test_an_upload_opens_though_later_lectures_are_hidden_or_deleted_meanwhile(self):
        upload = self.create(len(self.video)).getheader("Location")
        hidden, deleted = self.ingest(), self.ingest()
        for lecture in hidden, deleted:
            self.cluster.run("lectures", "edit", lecture, "--release", LATER)
        self.cluster.run("lectures", "remove", deleted)
        self.send(upload, 0, self.video)
        self.await_status(self.student, self.outcome(upload)["lecture"], 200)

    def test_nothing_is_written_where_no_node_answers_or_has_its_disk(self):
        lost = self.lecture()
        elsewhere = self.folder / "elsewhere"
        shutil.copytree(self.back_up(), elsewhere, ignore=shutil.ignore_patterns(str(lost)))
        (elsewhere / f"ids/{lost - 1}").mkdir(parents=True, exist_ok=True)
        settings = self.cluster.folder / "elsewhere.toml"
        settings.write_text(f'version = 1\nkeys.folder = "keys"\nlibrary.folder = "{elsewhere}"\ncluster.directors = ["127.0.0.1:9"]\n')
        refused = self.cluster.run("ingest", self.folder / "recording", "--config", settings, check=False)
        self.assertEqual((refused.returncode, "--not-restored" in refused.stderr), (2, True), refused.stderr)
        self.assertFalse((elsewhere / f"ids/{lost}").exists())
        self.assertEqual(self.ingest("--config", settings, "--not-restored"), lost)

    def test_only_the_operator_begins_a_library(self):
        self.ingest()
        bare = self.folder / "unmounted"
        bare.mkdir()
        with mock.patch.dict(self.cluster.near, CONVOY_LIBRARY_FOLDER=str(bare), CONVOY_LIBRARY_BUCKET="", CONVOY_LIBRARY_BUCKET_KEY=""):
            ingest = lambda: self.cluster.run("ingest", self.folder / "recording", check=False)
            wait_until("the cluster to know its library", lambda: "not this cluster's" in ingest().stderr)
            self.assertIn("may only not be mounted", self.cluster.run("lectures", "begin", check=False).stderr)
            settings = self.cluster.folder / "new.toml"
            settings.write_text('version = 1\nkeys.folder = "keys"\n')
            self.assertIn("lectures begin", self.cluster.run("ingest", self.folder / "recording", "--config", settings, check=False).stderr)
            for _ in range(2):
                self.cluster.run("lectures", "begin", "--config", settings)
            self.assertEqual(self.ingest("--config", settings), 100000)

    def test_a_bare_mount_point_is_no_empty_list(self):
        self.await_status(self.student, self.lecture(), 200)
        bare = self.folder / "not-mounted"
        bare.mkdir()
        with mock.patch.dict(self.cluster.near, CONVOY_LIBRARY_FOLDER=str(bare), CONVOY_LIBRARY_BUCKET="", CONVOY_LIBRARY_BUCKET_KEY=""):
            wait_until("a refusal", lambda: "may not be mounted" in self.cluster.run("lectures", check=False).stderr, seconds=30)
            self.assertEqual(self.cluster.run("lectures", check=False).returncode, 2)

    def test_a_second_restore_of_an_older_backup_opens_nothing(self):
        lecture = self.lecture()
        older = self.back_up().rename(self.folder / "older")
        self.edit(lecture, {"release": "never"})
        self.assertNotIn(str(lecture), self.cluster.run("lectures", "restored").stderr)
        self.put_back(older)
        self.assertIn(str(lecture), self.cluster.run("lectures", "restored").stderr)
        self.await_status(self.teacher, lecture, 200)
        self.assertEqual(self.watch(self.student, lecture).status, 403)

    def test_a_restore_opens_nothing_after_any_number_of_closings(self):
        first, later = self.lecture(), self.lecture()
        backup = self.back_up()
        for lecture in first, later:
            self.edit(lecture, {"release": "never"})
        lectures = self.cluster.folder / "library/lectures"
        for twin in range(later + 1, later + 600):
            shutil.copytree(lectures / str(later), self.folder / "twin", copy_function=os.link).rename(lectures / str(twin))
        self.await_status(self.teacher, twin, 200)
        self.assertTrue(self.edit(twin, {"trim": {"first": 50, "end": 200}}).json["confirmed"])
        self.put_back(backup)
        self.assertIn(str(first), self.cluster.run("lectures", "restored").stderr)
        self.await_status(self.teacher, first, 200)
        self.assertEqual(self.watch(self.student, first).status, 403)

    def test_a_restore_opens_nothing_that_was_hidden_since_the_backup(self):
        hidden, retitled = self.lecture(), self.lecture()
        backup = self.back_up()
        self.edit(retitled, {"title": "New"})
        self.assertTrue(self.edit(hidden, {"release": "never"}).json["confirmed"])
        self.put_back(backup)
        with self.subTest("an edit before the command"):
            self.assertEqual(self.edit(hidden, {"order": 1}).status, 503)
        told = self.cluster.run("lectures", "restored").stderr
        self.assertEqual([str(each) in told for each in (hidden, retitled)], [True, False])
        self.await_status(self.student, retitled, 200)
        self.await_status(self.teacher, hidden, 200)
        self.assertEqual(self.watch(self.student, hidden).status, 403)
        self.assertTrue(self.edit(hidden, {"release": "now"}).json["confirmed"])
        self.await_status(self.student, hidden, 200)

    def test_a_restore_goes_to_its_end_with_no_director(self):
        *hidden, retitled = [self.ingest() for _ in range(3)]
        self.await_status(self.student, retitled, 200)
        backup = self.back_up()
        self.cluster.run("lectures", "edit", retitled, "--title", "New")
        for lecture in hidden:
            self.cluster.run("lectures", "edit", lecture, "--release", LATER)
        self.put_back(backup)
        nowhere = f"127.0.0.1:{free_ports(1)[0]}"
        settings = self.cluster.folder / "undirected.toml"
        text = re.sub(r"(?ms)^\[nodes\.director-.*?(?=^\[|\Z)", "", self.cluster.config.read_text())
        settings.write_text(f'{text}\n[nodes.director-9]\nrole = "director"\nlisten = "{nowhere}"\nadmin_listen = "{nowhere}"\n')
        command = [test_studio.CONVOY, "lectures", "restored", "--config", settings]
        told = subprocess.run(command, env={**os.environ, **self.cluster.near}, capture_output=True, text=True)
        self.assertEqual((told.returncode, told.stderr.count("now hidden")), (1, 2), told.stderr)
        self.assertIn("Began a new generation", told.stderr)
        self.await_status(self.student, retitled, 200)
        for lecture in hidden:
            self.await_status(self.student, lecture, 403)

    def test_a_restore_hides_a_lecture_that_was_brought_back_and_trimmed_since_the_backup(self):
        lecture = self.lecture()
        self.edit(lecture, {"removed": True})
        backup = self.back_up()
        self.edit(lecture, {"removed": False})
        self.assertTrue(self.edit(lecture, {"trim": {"first": 50, "end": 200}}).json["confirmed"])
        self.put_back(backup)
        self.assertIn(str(lecture), self.cluster.run("lectures", "restored").stderr)
        self.assertEqual(self.edit(lecture, {"removed": False}).status, 200)
        self.await_status(self.teacher, lecture, 200)
        self.assertEqual(self.watch(self.student, lecture).status, 403)

    # It runs last, by its name, as it leaves the shared cluster a second dead edge.
    def test_three_runs_after_a_restore_open_nothing_at_an_edge_with_an_old_copy(self):
        lecture = self.lecture()
        backup = self.back_up()
        self.edit(lecture, {"release": "never"})
        self.put_back(backup)
        for run in range(3):
            self.cluster.run("lectures", "restored")
            if run == 1:
                self.cluster.run("lectures", "edit", lecture, "--title", "New")
        edge = self.start_with("edge", backup)[0]
        self.assertIn(test_studio.ask(edge.port, self.student, "GET", f"/v1/lectures/{lecture}").status, (403, 503))
        self.await_status(self.teacher, lecture, 200)
        self.edit(lecture, {"release": "now"})
        self.await_status(self.student, lecture, 200)

    def test_a_harmless_edit_is_confirmed_in_a_new_generation(self):
        lecture = self.lecture()
        self.edit(lecture, {"release": "never"})
        self.cluster.run("lectures", "restored")
        self.assertTrue(self.edit(lecture, {"title": "New"}).json["confirmed"])

    @contextlib.contextmanager
    def settings_with(self, more):
        text = self.cluster.config.read_text()
        self.cluster.config.write_text(text + more)
        try:
            yield
        finally:
            self.cluster.config.write_text(text)

    def test_a_repeated_closing_is_no_more_confirmed_than_the_first(self):
        lecture = self.lecture()
        port = self.enterContext(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
        with self.settings_with(f'\n[nodes.cut]\nrole = "edge"\nlisten = "127.0.0.1:{port}"\nadmin_listen = "127.0.0.1:9"\n'):
            self.restart()
        self.assertEqual([self.edit(lecture, {"release": "never"}).json["confirmed"] for _ in range(2)], [False, False])
        self.assertTrue(self.edit(lecture, {"release": "now"}).json["confirmed"])

    def test_settings_that_cannot_be_read_stop_a_removal_from_a_named_folder(self):
        media = ["--media", self.folder / "named"]
        lecture = self.ingest(*media)
        with self.settings_with("\n[misspelt]\nsetting = 1\n"):
            self.assertEqual(self.cluster.run("lectures", "remove", lecture, *media, check=False).returncode, 2)
            self.assertEqual(len(self.cluster.json("lectures", *media)["lectures"]), 1)

    def test_a_request_whose_answer_was_lost_can_be_repeated(self):
        lecture = self.lecture()
        self.cluster.run("lectures", "edit", lecture, "--add-course", "borrower")
        for course, method, part, body in [
            (self.course, "PATCH", "", {"title": "New", "trim": {"first": 50, "end": 200}}),
            (self.course, "PUT", "/captions", test_studio.CUES),
            (self.course, "DELETE", "/captions", None),
            ("borrower", "PATCH", "", {"unlink": True}),
            (self.course, "PATCH", "", {"removed": True}),
        ]:
            revision = self.ask("GET", f"/v1/studio/lectures/{lecture}?course={self.course}").json["revision"]
            path = f"/v1/studio/lectures/{lecture}{part}?course={course}&language=en&revision={revision}"
            teacher = self.token("ada", course, "--teacher")
            with self.subTest(method=method, body=body):
                self.assertEqual([self.ask(method, path, body, token=teacher).status for _ in range(2)], [200, 200])
        self.assertEqual(self.ask("PATCH", path, {"removed": False}).status, 409)

    def test_a_lecture_that_its_teacher_has_removed_takes_no_new_recording(self):
        lecture = self.lecture()
        self.edit(lecture, {"removed": True})
        self.assertIn("has removed it", self.cluster.run("lectures", "replace", lecture, self.folder / "recording", check=False).stderr)

    def test_an_original_is_written_whole_and_passes_for_no_later_recording(self):
        lecture, file = self.lecture(), self.folder / f"{self.course}.original"
        command = [test_studio.CONVOY, "lectures", "original", str(lecture), file, "--config", self.cluster.config]
        cut_short = subprocess.run(["prlimit", "--fsize=1000", "--core=0", *command], env={**os.environ, **self.cluster.near}, capture_output=True)
        self.assertEqual((cut_short.returncode != 0, file.exists()), (True, False))
        subprocess.run([*"ffmpeg -v error -y -f lavfi -i sine=d=1".split(), self.folder / "later.wav"], check=True)
        self.cluster.run("lectures", "replace", lecture, self.folder / "later.wav")
        self.assertIn("replaced since", self.cluster.run("lectures", "original", lecture, file).stderr)

    def test_an_original_is_on_the_disk_when_the_command_ends(self):
        if subprocess.run(["strace", "true"], capture_output=True).returncode != 0:
            self.skipTest("this user may not trace a program")
        file, trace = self.folder.resolve() / "saved", self.folder / "trace"
        command = [test_studio.CONVOY, "lectures", "original", str(self.lecture()), file, "--config", self.cluster.config]
        subprocess.run(["strace", "-y", "-e", "trace=fsync", "-o", trace, *command], check=True, capture_output=True)
        self.assertRegex(trace.read_text(), rf"(?s)<{re.escape(str(file))}\.\w+\.part/[\w.]+>\).*<{re.escape(str(file.parent))}>\)")

    def test_no_change_of_courses_opens_what_a_teacher_has_hidden(self):
        lecture = self.ingest()
        hidden = self.edit(lecture, {"release": LATER}).json["release"]
        for change in (["--course", "moved"], ["--add-course", "added"], ["--course", ""], ["--course", "again"]):
            self.assertEqual(self.cluster.json("lectures", "edit", lecture, *change)["release"], hidden, change)

    def test_a_take_over_includes_what_is_borrowed_and_opens_nothing_that_the_borrower_hid(self):
        shared, hidden = self.ingest("--release", LATER), self.ingest()
        teacher = self.token("ada", "next", "--teacher")
        for order, lecture in enumerate((shared, hidden)):
            self.edit(lecture, {"release": "now", "order": order})
            self.cluster.run("lectures", "edit", lecture, "--add-course", "next")
        self.edit(hidden, {"release": "never"}, "next", teacher)
        self.cluster.run("lectures", "take-over", self.course, "next")
        taken = [(each["owner"], each["order"], bool(each["release"])) for each in self.overview("next", teacher)["lectures"]]
        self.assertEqual(taken, [("next", 0, False), ("next", 1, True)])

    def test_a_take_over_keeps_a_time_that_was_set_for_all_courses(self):
        lecture = self.ingest("--course", "later", "--release", LATER)
        self.cluster.run("lectures", "edit", lecture, "--release", "now", "--in-course", self.course)
        self.cluster.run("lectures", "take-over", self.course, "later")
        taken = self.overview("later", self.token("ada", "later", "--teacher"))["lectures"]
        self.assertEqual([(each["owner"], bool(each["release"])) for each in taken], [("later", True)])


class AnOldLibrary(unittest.TestCase):
    def test_an_old_library_is_named_and_its_unnamed_backup_opens_nothing(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        old = Path(__file__).parent.parent / "adapters/media/format-2"
        cluster = test_studio.InAFolder.make_cluster.__func__(self)
        library = shutil.copytree(old, cluster.folder / "library")
        self.addCleanup(cluster.stop)
        cluster.start()
        cluster.run("lectures", "edit", 100000, "--release", LATER)
        self.assertNotIn("Lecture 100000", cluster.run("lectures", "begin").stderr)
        name = (library / "identity").read_text()
        self.assertIn("already", cluster.run("lectures", "begin").stderr)
        cluster.stop()
        shutil.rmtree(library)
        shutil.copytree(old, library)
        cluster.start()
        self.assertIn("not this cluster's library", cluster.run("lectures", "begin", check=False).stderr)
        self.assertIn("Lecture 100000", cluster.run("lectures", "restored").stderr)
        self.assertEqual((library / "identity").read_text(), name)
        self.assertTrue(cluster.json("lectures")["lectures"][0]["release"])


class AnEmptyBackup(type("WithAStudio", test_studio.InAFolder.__bases__, STUDIO_HELPERS)):
    back_up, put_back = InAFolder.back_up, InAFolder.put_back

    def test_a_studio_that_keeps_running_takes_a_backup_with_no_lectures(self):
        backup = self.back_up()
        self.lecture()
        self.overview()
        shutil.copy(self.cluster.folder / "library/identity", backup)
        self.put_back(backup)
        self.assertEqual(self.overview().get("code"), "unavailable")
        self.cluster.run("lectures", "restored", check=False)
        self.assertEqual(self.overview().get("lectures"), [])
        self.lecture()


class InABucket(InAFolder):
    make_cluster = vars(test_studio.InABucket)["make_cluster"]
    test_three_runs_after_a_restore_open_nothing_at_an_edge_with_an_old_copy = None  # Only folders have copies.
    test_a_restore_opens_nothing_after_any_number_of_closings = None  # It copies folders.
    test_nothing_is_written_where_no_node_answers_or_has_its_disk = None
    test_only_the_director_answers_and_keeps_an_id = None  # Writers tell the nodes alike.
    test_the_director_is_silent_and_the_others_keep_an_id = None
    test_a_studio_publishes_nothing_on_the_word_of_some_nodes_alone = None
    test_a_backup_that_lacks_its_identity_opens_nothing = None  # A bucket's log has it too.
    test_an_edit_of_a_backup_opens_nothing_that_was_hidden_since = None  # Only a folder can be edited apart.
    test_a_closing_in_a_backup_opens_nothing_that_was_hidden_since = None

    def back_up(self):
        backup = self.folder / self.course
        for key in self.store.keys():
            self.store.request("GET", f"lectures/{key}", "--create-dirs", "-o", backup / key)
        return backup

    def put_back(self, backup):
        self.store.empty()
        self.store.upload(backup)

    def test_a_restore_opens_nothing_though_reads_lag(self):
        for refilled in False, True:
            with self.subTest(refilled=refilled):
                lecture = self.ingest()
                backup = self.back_up()
                self.cluster.run("lectures", "edit", lecture, "--release", LATER)
                stale = []

                def lag(request):
                    vars(request).pop("pass_on", None)
                    if request.line != f"GET descriptions/{lecture}":
                        return
                    if not restored:
                        stale[:] = [request.pass_on()] * 6
                    if stale:
                        answer = stale.pop()
                        request.pass_on = lambda: answer

                restored, way = False, Meddler(self.store.port, lag)
                if refilled:
                    self.store.request("DELETE", f"lectures/descriptions/{lecture}")
                self.cluster.run("lectures", "original", lecture, self.folder / "none", via=way, check=False)
                self.assertTrue(stale)
                self.put_back(backup)
                restored = True
                self.assertIn(str(lecture), self.cluster.run("lectures", "restored", via=way).stderr)
                self.await_status(self.teacher, lecture, 200)
                self.assertEqual(self.watch(self.student, lecture).status, 403)

    def test_a_restore_opens_no_lecture_that_listings_miss_too(self):
        lecture = self.ingest()
        backup = self.back_up()
        self.cluster.run("lectures", "edit", lecture, "--release", LATER)
        self.put_back(backup)

        def lag(request):
            if request.line == f"GET descriptions/{lecture}":
                return 404, b"<Error><Code>NoSuchKey</Code></Error>"
            if "prefix=descriptions%2F" in request.line:
                return 200, b"<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"

        self.assertNotIn(str(lecture), self.cluster.run("lectures", "restored", via=Meddler(self.store.port, lag)).stderr)
        self.assertEqual(self.watch(self.student, lecture).status, 503)
        self.assertIn(str(lecture), self.cluster.run("lectures", "restored").stderr)
        self.await_status(self.teacher, lecture, 200)
        self.assertEqual(self.watch(self.student, lecture).status, 403)

    def test_a_description_that_is_denied_does_not_stop_a_restore(self):
        closed, edited = self.ingest(), self.ingest()
        self.cluster.run("lectures", "edit", closed, "--release", LATER)
        self.cluster.run("lectures", "restored")
        bystander = self.ingest()
        backup = self.back_up()
        self.cluster.run("lectures", "edit", edited, "--title", "One")
        self.put_back(backup)
        way = Meddler(self.store.port, lambda request: (403, b"") if request.line == f"GET descriptions/{bystander}" else None)
        told = self.cluster.run("lectures", "restored", via=way, check=False)
        self.assertEqual((told.returncode, "Not every lecture was checked" in told.stderr), (1, True), told.stderr)
        self.cluster.run("lectures", "edit", edited, "--title", "Two")
        self.cluster.run("lectures", "restored")

    def test_a_removal_deletes_the_original_though_its_first_reads_lag(self):
        outcome = self.outcome(self.upload(self.video))
        misses = [(404, b"<Error><Code>NoSuchKey</Code></Error>")]
        way = Meddler(self.store.port, lambda request: misses.pop() if misses and request.line == f"GET descriptions/{outcome['lecture']}" else None)
        self.cluster.run("lectures", "remove", outcome["lecture"], via=way)
        self.assertEqual((misses, self.store.keys(f"originals/{outcome['id']}")), ([], []))

    def test_an_edit_that_is_overtaken_and_then_fails_leaves_no_files(self):
        lecture = self.lecture()
        rivals = [lambda: self.edit(lecture, {"removed": True})]
        files = self.store.keys(f"lectures/{lecture}/")

        def overtake(request):
            if rivals and request.line == f"PUT descriptions/{lecture}":
                rivals.pop()()

        replaced = self.cluster.run("lectures", "replace", lecture, self.folder / "recording", via=Meddler(self.store.port, overtake), check=False)
        self.assertIn("has removed it", replaced.stderr)
        self.assertEqual((rivals, self.store.keys(f"lectures/{lecture}/")), ([], files))

    def test_a_write_that_a_gateway_repeats_keeps_its_files_though_reads_lag(self):
        lecture = self.ingest()
        old = self.store.request("GET", f"lectures/descriptions/{lecture}").stdout.encode()

        def fault(request):
            vars(request).pop("pass_on", None)  # One object serves all of a connection's requests.
            if request.line == f"PUT descriptions/{lecture}":
                request.pass_on()
            if request.line == f"GET descriptions/{lecture}":
                answer = answers.setdefault("first", request.pass_on())
                request.pass_on = lambda: answer

        answers = {}
        self.cluster.run("lectures", "replace", lecture, self.folder / "recording", via=Meddler(self.store.port, fault), check=False)
        self.assertNotEqual(self.store.request("GET", f"lectures/descriptions/{lecture}").stdout.encode(), old)
        self.cluster.run("lectures", "export", lecture, self.folder / "replaced.mp4")


if __name__ == "__main__":
    load_tests = one_part
    unittest.main(argv=sys.argv[:1] + sys.argv[3:])
