"""Measures nginx as it sends HLS segments over TLS: alone, or as a cache before an origin.

Each viewer keeps one connection, and fetches a segment of 4 s every 4 s. Every body is compared with
its file. The segments are in the page cache and nginx's cache is in memory. It writes no log, keeps
its connections to the origin, and uses the cipher that Convoy does.
"""

import http.client
import os
import random
import socket
import ssl
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import processes
from catalogue import BYTES_A_SECOND

SEGMENT_SECONDS = 4
SEGMENTS = 400
POPULAR_SEGMENTS = 100  # Few enough that the cache never evicts one.
CLIENT_PROCESSES = 10
# The first rounds have the handshakes, and fill the cache until it evicts.
WARM_ROUNDS, ROUNDS = 4, 4

CONFIG = """
daemon off;
user root;
pid {port}.pid;
worker_processes {workers};
events {{ worker_connections 16000; }}
http {{
  access_log off;
  sendfile on;
  tcp_nodelay on;
  keepalive_requests 1000000;
  ssl_certificate tls.crt;
  ssl_certificate_key tls.key;
  ssl_protocols TLSv1.3;
  ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
  output_buffers 1 128k;
  {shared}
  server {{ listen 127.0.0.1:{port} ssl reuseport backlog=4096; location / {{ {location} }} }}
}}
"""
FROM_FILES = "root .; open_file_cache max=1000;"
UPSTREAM = """
  upstream origin {{ server 127.0.0.1:{port}; keepalive 64; keepalive_requests 1000000; }}
  proxy_cache_path {memory} keys_zone=segments:10m max_size=900m use_temp_path=off
    manager_files=1000 manager_sleep=50ms inactive=4s;
"""
FROM_CACHE = """
  proxy_pass https://origin;
  proxy_http_version 1.1;
  proxy_set_header Connection "";
  proxy_ssl_protocols TLSv1.3;
  proxy_buffer_size 128k;
  proxy_buffers 8 128k;
  proxy_cache segments;
  proxy_cache_valid 1h;
"""


def watch(folder: Path, port: int, viewers: int, start: float, cores: list[int]) -> tuple[int, float]:
    """Returns how many segments came after the warm rounds, and by how many seconds the last was late."""
    counted = 0
    os.sched_setaffinity(0, cores)
    chance = random.Random()
    tls = ssl.create_default_context(cafile=folder / "tls.crt")
    links = [http.client.HTTPSConnection("127.0.0.1", port, context=tls) for _ in range(viewers)]
    for turn in range((WARM_ROUNDS + ROUNDS) * viewers):
        due = start + turn * SEGMENT_SECONDS / viewers
        time.sleep(max(0, due - time.monotonic()))
        unseen = f"?{chance.getrandbits(64)}" if turn % 2 else ""  # So every other request misses.
        name = f"{chance.randrange(SEGMENTS if unseen else POPULAR_SEGMENTS)}.ts"
        link = links[turn % viewers]
        link.request("GET", f"/{name}{unseen}")
        if link.getresponse().read() != (folder / name).read_bytes():
            raise RuntimeError(f"{name} arrived wrong")
        counted += time.monotonic() > start + WARM_ROUNDS * SEGMENT_SECONDS
    return counted, time.monotonic() - due


def prepare(folder: Path) -> None:
    for segment in range(SEGMENTS):
        (folder / f"{segment}.ts").write_bytes(os.urandom(SEGMENT_SECONDS * BYTES_A_SECOND))
    make_certificate(folder)


def make_certificate(folder: Path) -> None:
    subprocess.run(
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout tls.key "
        "-out tls.crt -subj /CN=peer -addext subjectAltName=IP:127.0.0.1".split(),
        cwd=folder, check=True, capture_output=True)


@contextmanager
def nginx(folder: Path, cores: list[int], location: str, shared: str = "") -> Iterator[tuple[int, int]]:
    """Gives its process and its port."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    config = CONFIG.format(port=port, workers=len(cores), location=location, shared=shared)
    (folder / f"{port}.conf").write_text(config)
    command = ["/usr/sbin/nginx", "-e", "stderr", "-p", str(folder), "-c", f"{port}.conf"]
    with subprocess.Popen(command, preexec_fn=lambda: os.sched_setaffinity(0, cores)) as server:
        try:
            yield server.pid, port
        finally:
            server.terminate()


def measure(viewers: int, cached: bool, front_cores: list[int], other_cores: list[int]) -> dict[str, int]:
    share = viewers // CLIENT_PROCESSES
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        prepare(folder)
        tiers = {}
        tiers["origin"], port = stack.enter_context(nginx(folder, other_cores if cached else front_cores, FROM_FILES))
        if cached:
            memory = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
            upstream = UPSTREAM.format(port=port, memory=memory)
            tiers["cache"], port = stack.enter_context(nginx(folder, front_cores, FROM_CACHE, upstream))
        pool = stack.enter_context(ProcessPoolExecutor(CLIENT_PROCESSES))
        start = time.monotonic() + 1
        clients = [pool.submit(watch, folder, port, share, start, other_cores) for _ in range(CLIENT_PROCESSES)]
        time.sleep(start + WARM_ROUNDS * SEGMENT_SECONDS - time.monotonic())
        families = {tier: processes.family_of(pid) for tier, pid in tiers.items()}
        before = {tier: processes.cpu_seconds(pids) for tier, pids in families.items()}
        segments, lateness = zip(*(client.result() for client in clients))
        watched = sum(segments) * SEGMENT_SECONDS
        micros = {tier: round(1e6 * (processes.cpu_seconds(pids) - before[tier]) / watched)
                  for tier, pids in families.items()}
    return {"micros": sum(micros.values()), **micros, "behind_ms": round(1000 * max(lateness))}
