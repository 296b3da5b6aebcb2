"""A real S3 server (SeaweedFS) on loopback, and a local cluster that keeps its lectures there."""

import asyncio
import http.client
import http.server
import json
import os
import re
import signal
import socket
import subprocess
import threading
import time
import unittest
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

KEY, SECRET = "convoy-test", "not-a-secret"


def wait_until(what, condition, seconds=90):
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.1)
    return result


def one_part(_loader, classes, _pattern):
    """For `load_tests`. With PART=2/4, every fourth test from the second on."""
    part, parts = map(int, os.environ.get("PART", "1/1").split("/"))
    return unittest.TestSuite([test for each in classes for test in each][part - 1 :: parts])


def free_ports(count):
    sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    ports = [each.getsockname()[1] for each in sockets]
    for each in sockets:
        each.close()
    return ports


class Store:
    def __init__(self, weed, folder):
        (folder / "data").mkdir(parents=True)
        credentials = [{"accessKey": KEY, "secretKey": SECRET}]
        identity = {"name": "test", "credentials": credentials, "actions": ["Admin"]}
        (folder / "users.json").write_text(json.dumps({"identities": [identity]}))
        names = [f"{part}.port{kind}" for part in ("s3", "master", "volume", "filer") for kind in ("", ".grpc")]
        ports = free_ports(len(names))
        self.port = ports[0]
        options = (
            "-dir=data -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none "
            "-master.volumeSizeLimitMB=1024 -volume.max=100 -volume.minFreeSpace=0 -s3 -s3.iam=false "
            "-s3.port.iceberg=0 -s3.config=users.json -s3.localSocket=s3.sock -filer.localSocket=filer.sock"
        ).split() + [f"-{name}={port}" for name, port in zip(names, ports)]
        with open(folder / "log", "wb") as log:
            self.process = subprocess.Popen([weed, "server", *options], cwd=folder, stdout=log, stderr=log)
        wait_until("the store", lambda: self.request("PUT", "lectures").returncode == 0)
        wait_until("its disk", lambda: self.request("PUT", "lectures/probe", "--data", "x").returncode == 0)

    def request(self, method, target, *options):
        signing = ["--aws-sigv4", "aws:amz:us-east-1:s3", "-u", f"{KEY}:{SECRET}"]
        headers = ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--noproxy", "*"]
        url = f"http://127.0.0.1:{self.port}/{target}"
        command = ["curl", "-sf", "-X", method, *signing, *headers, *options, url]
        return subprocess.run(command, capture_output=True, text=True)

    def keys(self, prefix=""):
        """Up to a thousand."""
        listing = self.request("GET", f"lectures?list-type=2&prefix={prefix.replace('/', '%2F')}").stdout
        return re.findall("<Key>(.*?)</Key>", listing)

    def upload(self, folder):
        # Under this load SeaweedFS now and then answers 500.
        def put(file):
            self.request("PUT", f"lectures/{file.relative_to(folder)}", "--retry", "3", "-T", file).check_returncode()

        with ThreadPoolExecutor(8) as uploads:
            list(uploads.map(put, filter(Path.is_file, folder.rglob("*"))))

    def empty(self):
        while keys := self.keys():
            self.request("DELETE", "lectures/{" + ",".join(keys) + "}", "--parallel")

    def stop(self):
        self.process.kill()
        self.process.wait()


class Distance:
    """A way to the store that holds each request for `delay` seconds, or refuses it while `cut`."""

    def __init__(self, store_port):
        self.delay, self.cut, self.store_port = 0.0, False, store_port
        self.answered_bytes = 0
        loop = asyncio.new_event_loop()
        server = loop.run_until_complete(asyncio.start_server(self.serve, "127.0.0.1", 0))
        self.port = server.sockets[0].getsockname()[1]
        threading.Thread(target=loop.run_forever, daemon=True).start()

    async def serve(self, reader, writer):
        try:
            answers, requests = await asyncio.open_connection("127.0.0.1", self.store_port)
        except OSError:
            return writer.close()
        await asyncio.gather(self.copy(reader, requests, True), self.copy(answers, writer, False))

    async def copy(self, reader, writer, held):
        try:
            while (data := await reader.read(1 << 20)) and not self.cut:
                if held and data.startswith(b"GET "):
                    await asyncio.sleep(self.delay)
                self.answered_bytes += 0 if held else len(data)
                writer.write(data)
                await writer.drain()
        except OSError:
            pass
        writer.close()


class Meddler(http.server.ThreadingHTTPServer):
    """A way to the store that asks `fault(request)` what to do with each request.

    It passes the request on if that gives None. A status is answered in the store's place, "drop"
    closes the connection, and "lose" does so once the store has done the request. A tuple is a status,
    a body and perhaps a tag.
    """

    request_queue_size = 128

    def __init__(self, store_port, fault=lambda request: None):
        super().__init__(("127.0.0.1", 0), Meddling)
        self.store_port, self.port, self.fault, self.seen = store_port, self.server_port, fault, []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, request, client_address):
        """A node that stops leaves its requests unfinished."""


class Meddling(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    date = None  # That the answer states, if not the present.

    def pass_on(self):
        store = http.client.HTTPConnection("127.0.0.1", self.server.store_port)
        store.request(self.command, self.path, self.body, {k: v for k, v in self.headers.items() if k != "Expect"})
        response = store.getresponse()
        answer = response.status, response.getheader("ETag", ""), response.read()
        store.close()
        return answer

    def meddle(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.line = f"{self.command} {self.path.removeprefix('/lectures/')}"
        self.server.seen.append(self.line)
        fault = self.server.fault(self)
        status, tag, answer = fault, "", b""
        if isinstance(fault, tuple):
            status, answer, tag = (*fault, tag)[:3]
        if fault in (None, "lose"):
            status, tag, answer = self.pass_on()
        if fault in ("drop", "lose"):
            self.close_connection = True
            return
        self.send_response_only(status)
        self.send_header("ETag", tag)
        self.send_header("Date", self.date_time_string(self.date))
        self.send_header("Content-Length", str(len(answer)))
        self.end_headers()
        self.wfile.write(answer)

    do_GET = do_PUT = do_POST = do_DELETE = meddle


class Cluster:
    def __init__(self, convoy, folder, distance, stream_servers=3):
        self.program, self.folder, self.stream_servers, self.up = convoy, folder, stream_servers, None
        self.config = folder / "convoy.toml"
        # Only the nodes are far from the store.
        self.near = {"CONVOY_LIBRARY_BUCKET": f"http://127.0.0.1:{distance.store_port}/lectures"}
        folder.mkdir(parents=True)
        (folder / "bucket.key").write_text(f"{KEY} {SECRET}\n")
        self.config.write_text(
            'version = 1\nkeys.folder = "keys"\n[library]\nfolder = "library"\nbucket_key = "bucket.key"\n'
            f'bucket = "http://127.0.0.1:{distance.port}/lectures"\ncache_mib = 2000\n'
        )

    def begin(self, *arguments, via=None):
        environment = {**os.environ, **self.near, "CONVOY_CONFIG": str(self.config)}
        if via:
            environment["CONVOY_LIBRARY_BUCKET"] = f"http://127.0.0.1:{via.port}/lectures"
        command = [self.program, *map(str, arguments)]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env=environment)

    def run(self, *arguments, check=True, via=None):
        with self.begin(*arguments, via=via) as process:
            try:
                output = process.communicate(timeout=150)
            finally:
                process.kill()
        result = subprocess.CompletedProcess(process.args, process.returncode, *output)
        assert result.returncode == 0 or not check, result.stdout + result.stderr
        return result

    def json(self, *arguments, via=None):
        return json.loads(self.run(*arguments, "--json", via=via).stdout)

    def start(self):
        command = [self.program, "up", "--folder", self.folder, "--stream-servers", str(self.stream_servers)]
        self.up = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        link = next(line for line in self.up.stdout if line.startswith("Catalogue")).split()[1]
        self.site = link.split("#token=")[0]
        self.token = self.run("token", "local-student").stdout.strip()

    def get(self, path):
        request = urllib.request.Request(self.site + path, headers={"Authorization": f"Bearer {self.token}"})
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
            return response.read().decode()

    def load(self, rows, until, meanwhile):
        """Replays (time, student, lecture, position) rows."""
        trace = self.folder / "trace.csv"
        lines = [f"{at},{student},play,{lecture},{position}\n" for at, student, lecture, position in sorted(rows)]
        trace.write_text("time,student,action,lecture,value\n" + "".join(lines))
        helper = threading.Thread(target=meanwhile)
        helper.start()
        result = self.run("load", "--trace", trace, "--until", until, "--json", check=False)
        helper.join()
        return result

    def play(self, rows, until, meanwhile=lambda: None):
        result = self.load(rows, until, meanwhile)
        assert result.stdout, result.stderr
        return json.loads(result.stdout)

    def caches_with(self, lecture):
        return {path.parent.name for path in Path(self.folder, "library/caches").glob(f"*/{lecture}.*")}

    def stop(self):
        if self.up:
            self.up.send_signal(signal.SIGINT)
            self.up.communicate()
            self.up = None
