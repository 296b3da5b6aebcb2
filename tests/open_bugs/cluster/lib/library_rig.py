"""What the studio finds share: namespaces, recordings, a bucket, a cluster, a teacher and a bare viewer."""

import base64, glob, hmac, http.client, http.server, json, os, re, signal, socket, struct
import subprocess, sys, tempfile, threading, time, traceback
from pathlib import Path

CONTROL = "--control" in sys.argv
CONVOY = os.path.realpath(os.environ.get("CONVOY", "build/convoy"))
WEED = os.path.realpath(os.environ.get("WEED", "build/seaweedfs/bin/weed"))
KEY, SECRET = "test", "not-a-secret"
PORTS = {"edge": 7400, "stream": 7500, "store": 7600, "director": 7700, "studio": 7800}


def main(check, seconds=170):
    """Runs check() in fresh namespaces and a temporary folder. It returns (bug shown, verdict)."""
    if "RIG_FOLDER" not in os.environ:
        with tempfile.TemporaryDirectory(prefix="convoy-find-") as folder:
            os.chmod(folder, 0o755)
            env = dict(os.environ, RIG_FOLDER=folder, CONVOY=CONVOY, WEED=WEED)
            line = "unshare --net --mount --pid --fork --kill-child --mount-proc".split()
            line += [sys.executable, "-B", os.path.abspath(sys.argv[0]), *sys.argv[1:]]
            try:
                code = subprocess.run(line, env=env, timeout=seconds).returncode
            except subprocess.TimeoutExpired:
                print("NO RESULT: out of time")
                time.sleep(1)
                code = 2
        sys.exit(code if code in (0, 1) else 2)
    os.chdir(os.environ["RIG_FOLDER"])
    sys.stdout.reconfigure(line_buffering=True)
    try:
        sh("ip", "link", "set", "lo", "up")
        sh("mount", "-t", "tmpfs", "none", "/dev/shm")
        bug, verdict = check()
        print(("BUG: " if bug else "OK: ") + verdict)
        os._exit(1 if bug else 0)
    except Exception as error:
        traceback.print_exc()
        for log in glob.glob("studio-*.log"):
            print(log, *Path(log).read_text().splitlines()[-6:], sep="\n    ")
        print(f"NO RESULT: {error!r}")
        os._exit(2)


def sh(*words):
    return subprocess.run(list(map(str, words)), check=True, capture_output=True, text=True).stdout


def convoy(*words, check=True, show=True, env=None):
    done = subprocess.run([CONVOY, *map(str, words)], capture_output=True, text=True, env=dict(os.environ, **(env or {})))
    if show:
        told = [l for l in (done.stdout + done.stderr).splitlines() if not l.startswith(("Converting", "ID  "))]
        print(f"$ convoy {' '.join(map(str, words))}  -> exit {done.returncode}" + "".join(f"\n    {l[:230]}" for l in told))
    if check and done.returncode:
        raise RuntimeError(f"convoy {words} failed: {done.stderr[-300:]}")
    return done


def lectures(*options, **more):
    return json.loads(convoy("lectures", "--json", *options, show=False, **more).stdout)["lectures"]


def ingest(file, *options, **more):
    return int(convoy("ingest", file, *options, show=False, **more).stdout)


def recording(name, seconds=10, picture="testsrc2=s=128x72", sound="sine=440", more=()):
    sh("ffmpeg", "-v", "error", "-y", "-f", "lavfi", "-i", picture, "-f", "lavfi", "-i", sound, "-t", seconds,
       "-pix_fmt", "yuv420p", "-preset", "ultrafast", *more, name)
    return name


def wait_until(what, condition, seconds=40, step=0.1):
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(what)
        time.sleep(step)
    return result


def within(seconds, condition):
    try:
        return wait_until("", condition, seconds)
    except TimeoutError:
        return None


def clock(offset):
    """The variables for a process whose wall clock, and no other, is off by an offset such as +8d."""
    return {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME": offset,
            "FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}


def files_in(folder):
    return sorted(str(path) for path in Path(folder).rglob("*") if path.is_file())


class Weed:
    """SeaweedFS, with the bucket `lectures`."""
    port = 8333

    def __init__(self):
        Path("weed/data").mkdir(parents=True)
        identity = {"name": "t", "credentials": [{"accessKey": KEY, "secretKey": SECRET}], "actions": ["Admin"]}
        Path("weed/users.json").write_text(json.dumps({"identities": [identity]}))
        Path("bucket.key").write_text(f"{KEY} {SECRET}\n")
        options = ("-dir=data -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none "
                   "-master.volumeSizeLimitMB=1024 -volume.max=100 -volume.minFreeSpace=0 -s3 -s3.iam=false "
                   "-s3.port.iceberg=0 -s3.config=users.json -s3.localSocket=s3.sock -filer.localSocket=filer.sock")
        log = open("weed/log", "ab")
        # It puts sockets named after its ports in /tmp, where another instance would meet them. So it gets its own.
        Path("weed/program").touch()
        script = f'mount --bind "$0" weed/program && mount --rbind weed /tmp && cd /tmp && TMPDIR=/tmp exec ./program server {options}'
        self.process = subprocess.Popen(["unshare", "--mount", "sh", "-c", script, WEED], stdout=log, stderr=log)
        wait_until("the store", lambda: self.request("PUT", "lectures").returncode == 0, 60)
        wait_until("its disk", lambda: self.request("PUT", "lectures/probe", "--data", "x").returncode == 0)

    def request(self, method, target, *options):
        return subprocess.run(["curl", "-sf", "-X", method, "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", f"{KEY}:{SECRET}", "--noproxy", "*",
                               "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", *options, f"http://127.0.0.1:{self.port}/{target}"], capture_output=True)

    def keys(self, prefix):
        answer = self.request("GET", "lectures?list-type=2")
        answer.check_returncode()
        return [key for key in re.findall("<Key>(.*?)</Key>", answer.stdout.decode()) if key.startswith(prefix) and key[-1] != "/"]


class Proxy(http.server.ThreadingHTTPServer):
    """A way to the store. fault(request) gives None to pass it on, a status, a whole answer, "drop", or "lose" for the answer."""
    request_queue_size = 256

    def __init__(self, fault=lambda request: None):
        super().__init__(("127.0.0.1", 0), Forwarding)
        self.port, self.fault = self.server_port, fault
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass


class Forwarding(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def forward(self):
        store = http.client.HTTPConnection("127.0.0.1", Weed.port)
        store.request(self.command, self.path, self.body, {k: v for k, v in self.headers.items() if k != "Expect"})
        response = store.getresponse()
        result = response.status, response.getheader("ETag", ""), response.read()
        store.close()
        return result

    def serve(self):
        self.body = self.rfile.read(length := int(self.headers.get("Content-Length", 0)))
        self.line = f"{self.command} {self.path.removeprefix('/lectures/')}"
        fault = self.server.fault(self) if len(self.body) == length else "drop"
        status, tag, answer = self.forward() if fault in (None, "lose") else fault if isinstance(fault, tuple) else (fault, "", b"")
        if fault in ("drop", "lose"):
            self.close_connection = True
            return
        self.send_response_only(status)
        self.send_header("Date", self.date_time_string())
        self.send_header("ETag", tag)
        self.send_header("Content-Length", str(len(answer)))
        self.end_headers()
        self.wfile.write(answer)

    do_GET = do_PUT = do_POST = do_DELETE = serve


def port_of(node):
    role, number = node.split("-")
    return PORTS[role] + int(number)


def bucket_at(port):
    return {"CONVOY_LIBRARY_BUCKET": f"http://127.0.0.1:{port}/lectures", "CONVOY_LIBRARY_BUCKET_KEY": os.path.abspath("bucket.key")}


class Answer:
    def __init__(self, status=0, body=b"", headers={}):
        self.status, self.body, self.headers = status, body, headers
        self.json = json.loads(body) if body.startswith(b"{") else {}


def ask(port, token, method, path, body=None, headers={}, timeout=60):
    """Status 0 if there was no answer."""
    try:
        link = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
        link.request(method, path, json.dumps(body) if isinstance(body, dict) else body,
                     {**({"Authorization": f"Bearer {token}"} if token else {}), **headers})
        response = link.getresponse()
        answer = Answer(response.status, response.read(), response.headers)
        link.close()
        return answer
    except (OSError, http.client.HTTPException):
        return Answer()


def token(name="s", **claims):
    encode = lambda data: base64.urlsafe_b64encode(data).decode().rstrip("=")
    keys = [l.split() for l in Path("keys/token.keys").read_text().splitlines() if l and l[0] != "#"]
    key_id, secret = [key for key in keys if not key[0].startswith("admin-")][-1]
    claims = {"aud": "convoy", "sub": name, "exp": int(time.time() + 30 * 86400), **claims}
    signed = ".".join(encode(json.dumps(part).encode()) for part in ({"alg": "HS256", "kid": key_id}, claims))
    return f"{signed}.{encode(hmac.digest(secret.encode(), signed.encode(), 'sha256'))}"


def student_gets(course, path, edge="edge-1"):
    return ask(port_of(edge), token(courses=[course]), "GET", path, timeout=5)


class Cluster:
    """Writes the settings, which every later command uses. start() runs each node as a process."""

    def __init__(self, edges=1, studios=1, more="", streams=1, own={}):
        counts = {"store": 3, "director": 1, "stream": streams, "edge": edges, "studio": studios}
        roles = {role: [f"{role}-{n + 1}" for n in range(count)] for role, count in counts.items()}
        listed = {role: json.dumps([f"127.0.0.1:{port_of(n)}" for n in nodes]) for role, nodes in roles.items()}
        text = (f'version = 1\netcd.allow_open = true\ncluster = {{etcd = ["127.0.0.1:2379"], directors = {listed["director"]}, edges = {listed["edge"]}}}\n'
                f'keys.folder = "keys"\nlibrary.folder = "library"\nstore.shards = [{listed["store"]}]\n{more}\n')
        self.nodes, self.processes = [n for nodes in roles.values() for n in nodes], {}
        for node in self.nodes:
            text += f'[nodes.{node}]\nrole = "{node.split("-")[0]}"\nlisten = "127.0.0.1:{port_of(node)}"\n'
            text += f'data = "{node}"\n' if node.startswith(("store", "edge", "stream")) else ""
            text += own.get(node, "") + "\n"
            Path(node).mkdir()
        Path("convoy.toml").write_text(text)
        Path("library/lectures").mkdir(parents=True, exist_ok=True)
        os.environ["CONVOY_CONFIG"] = os.path.abspath("convoy.toml")
        convoy("keys", "create", show=False)

    def launch(self, node, env=None, before=()):
        line = [*before, CONVOY, node.split("-")[0], "--name", node]
        if node == "etcd":
            line = ["etcd", "--data-dir", "etcd"] + [f"--{kind}-client-urls=http://127.0.0.1:2379" for kind in ("listen", "advertise")]
        log = open(f"{node}.log", "ab")
        self.processes[node] = subprocess.Popen(line, stdout=log, stderr=log, env=dict(os.environ, **(env or {})))

    def start(self, envs={}, without=()):
        nodes = [node for node in self.nodes if node not in without]
        for node in ["etcd", *nodes]:
            self.launch(node, envs.get(node))
        convoy("positions", "found", show=False)
        for node in nodes:
            self.await_ready(node)
        wait_until("a first play", lambda: Viewing(token(lectures="all"), 7, 0.2).frames)

    def await_ready(self, node):
        wait_until(f"{node} to be ready", lambda: self.ready(node))

    def kill(self, node):
        if node in self.processes:
            self.processes[node].kill()
            self.processes[node].wait()

    def restart(self, node, env=None):
        self.kill(node)
        self.launch(node, env)
        self.await_ready(node)

    def freeze(self, node):
        self.processes[node].send_signal(signal.SIGSTOP)

    def wake(self, node):
        self.processes[node].send_signal(signal.SIGCONT)

    def ready(self, node):
        return ask(port_of(node) + 1000, "", "GET", "/readyz", timeout=3).status == 200


class Teacher:
    def __init__(self, course, studio="studio-1", name="ada"):
        self.course, self.studio, self.token = course, studio, token(name, courses=[course], teacher=True)
        self.timeout = 60

    def ask(self, method, path, body=None, headers={}):
        return ask(port_of(self.studio), self.token, method, path, body, {"Tus-Resumable": "1.0.0", **headers}, self.timeout)

    def create(self, length, **metadata):
        pairs = {"filename": "week.mp4", "course": self.course, **metadata}.items()
        return self.ask("POST", "/v1/uploads", None, {"Upload-Length": length, "Upload-Metadata": ",".join(
            f"{key} {base64.b64encode(value.encode()).decode()}" for key, value in pairs)})

    def send(self, upload, offset, data):
        return self.ask("PATCH", upload, data, {"Content-Type": "application/offset+octet-stream", "Upload-Offset": offset})

    def upload(self, file, **metadata):
        data = Path(file).read_bytes()
        created = self.create(len(data), **metadata)
        assert created.status == 201, (created.status, created.body)
        sent = self.send(created.headers["Location"], 0, data)
        assert sent.status == 204, (sent.status, sent.body)
        return created.headers["Location"]

    def outcome(self, upload, states=("done", "failed"), seconds=90):
        return wait_until(f"the upload to be {states}", lambda: (now := self.ask("GET", upload).json).get("state") in states and now, seconds)

    def publish(self, file, **metadata):
        outcome = self.outcome(self.upload(file, **metadata))
        assert outcome["state"] == "done", outcome
        return outcome["lecture"]

    def overview(self):
        return self.ask("GET", f"/v1/studio/course?course={self.course}").json

    def get(self, lecture, part="", query=""):
        return self.ask("GET", f"/v1/studio/lectures/{lecture}{part}?course={self.course}{query}")

    def edit(self, lecture, body, method="PATCH", part="", query=""):
        revision = self.get(lecture).json.get("revision", "0")
        return self.ask(method, f"/v1/studio/lectures/{lecture}{part}?course={self.course}&revision={revision}{query}", body)

    def watched(self, lecture):
        answer = self.get(lecture, "/figures")
        assert answer.status == 200, (answer.status, answer.body)
        return [span["watched"] for span in answer.json["spans"]]


def class_watches(lecture, students=6, seconds=3, prefix="student", **claims):
    """Each plays from the start, and reports what it was shown."""
    viewings = []
    watch = lambda n: viewings.append(wait_until("a play", lambda: Viewing(token(f"{prefix}-{n}", **claims), lecture, seconds, report=True).frames, 20, 0.5))
    threads = [threading.Thread(target=watch, args=(n,)) for n in range(students)]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    assert len(viewings) == students


def play(token, lecture, seconds=1, **more):
    """A Viewing. It asks again after a refusal that says nothing about the lecture."""
    for _ in range(60):
        viewing = Viewing(token, lecture, seconds, **more)
        if viewing.frames or viewing.end not in ("refused edge_full", "refused no_slot") or re.search("no_library|media", str(viewing.messages[-1])):
            return viewing
        time.sleep(0.5)
    raise RuntimeError("the cluster has no room")


class Viewing:
    """Plays for some seconds. `frames` maps numbers to payloads, and `end` says what stopped it early."""

    def __init__(self, token, lecture, seconds=1, frame=0, edge="edge-1", report=False):
        self.frames, self.end, self.messages = {}, None, []
        with socket.create_connection(("127.0.0.1", port_of(edge)), timeout=8) as self.link:
            self.link.sendall(("GET /v1/watch HTTP/1.1\r\nHost: 127.0.0.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                               "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: YXVkaXRhdWRpdGF1ZGl0IQ==\r\n"
                               f"Sec-WebSocket-Protocol: convoy.v1, token.{token}\r\n\r\n").encode())
            self.stream = self.link.makefile("rb")
            if b" 101 " not in (status := self.stream.readline()):
                self.end = status.decode().strip()
                return
            while self.stream.readline().strip():
                pass
            self.send(type="play", request=1, lecture=lecture, **({} if frame is None else {"frame": frame}))
            beat = start = time.monotonic()
            while not self.end and (time.monotonic() < start + seconds or not self.frames):
                self.read()
                if time.monotonic() > beat + 2:
                    self.send(type="beat")
                    beat = time.monotonic()
            if report and self.frames:
                shown = dict(self.frames)
                end, epoch, seen = max(self.frames) + 1, 0, {"seen": {"runs": [min(self.frames), max(self.frames) + 1]}}
                for sequence in range(1, 6):
                    self.send(type="save", sequence=sequence, position=end, epoch=epoch, claim=True, awaited=True, **seen)
                    while (answer := self.read()).get("type") not in ("saved", "ticket", "unsaved", "closed"):
                        pass
                    epoch, seen = answer.get("epoch", epoch), {}
                    if answer["type"] in ("saved", "closed"):
                        break
                self.frames = shown
            self.stream.close()

    def send(self, **fields):
        text = json.dumps(fields).encode()
        self.link.sendall(b"\x81" + struct.pack(">BH", 254, len(text) + 126) + bytes(4) + text + b" " * 126)

    def read(self):
        head = self.stream.read(2)
        if len(head) < 2 or head[0] & 15 == 8:
            self.end = "closed"
            return {"type": "closed"}
        size = head[1] if head[1] < 126 else int.from_bytes(self.stream.read(2 if head[1] == 126 else 8), "big")
        body = self.stream.read(size)
        if head[0] & 15 == 1:
            self.messages.append(message := json.loads(body))
            if message["type"] in ("refused", "detached", "ended", "error", "interrupted"):
                self.end = f"{message['type']} {message.get('reason', '')}".strip()
            return message
        if head[0] & 15 == 2 and body[0] == 1:
            count, first = struct.unpack_from("<HI", body, 2)
            at = 28 if body[1] & 2 else 20
            for number in range(first, first + count):
                length = struct.unpack_from("<I", body, at)[0]
                self.frames[number] = body[at + 4 : at + 4 + length]
                at += 4 + length
        return {}

    def __str__(self):
        return f"{len(self.frames)} frames" + (f", then {self.end}" if self.end else "")


def kill_once(program, word, until):
    """Kills the first process of this PID namespace that is that program, with that word among its arguments."""
    while not until():
        for pid in filter(str.isdigit, os.listdir("/proc")):
            try:
                line = Path(f"/proc/{pid}/cmdline").read_text()
                if line.startswith(program + "\0") and word in line:
                    os.kill(int(pid), signal.SIGKILL)
                    return
            except OSError:
                pass
        time.sleep(0.003)
    raise RuntimeError(f"no such {program} was seen")
