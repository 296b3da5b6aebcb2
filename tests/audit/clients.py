"""Bare viewers, written from docs/protocol.md. Each returns what it saw, or raises Broken."""

import json
import socket
import struct
import time
from collections.abc import Callable
from contextlib import closing
from typing import Any

from cluster import Cluster, port_of
from record import payload

Message = dict[str, Any]
LECTURE = 9


class Broken(Exception):
    """The cluster did not do what the protocol says."""


def require(condition: bool, text: str) -> None:
    if not condition:
        raise Broken(text)


class Viewer:
    """The least of a WebSocket client. It checks the order and content of every frame."""

    def __init__(self, cluster: Cluster, student: str, edge: str, window: int = 1 << 20) -> None:
        self.socket = socket.socket()
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, window)
        self.socket.settimeout(8)
        self.socket.connect(("127.0.0.1", port_of(edge)))
        if cluster.tls:
            self.socket = cluster.tls.wrap_socket(self.socket, server_hostname="127.0.0.1")
        self.socket.sendall(
            "GET /v1/watch HTTP/1.1\r\nHost: 127.0.0.1\r\nUpgrade: websocket\r\n"
            "Connection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
            "Sec-WebSocket-Key: YXVkaXRhdWRpdGF1ZGl0IQ==\r\n"
            f"Sec-WebSocket-Protocol: convoy.v1, token.{cluster.token(student)}\r\n\r\n".encode()
        )
        self.input = self.socket.makefile("rb")
        require(b" 101 " in self.input.readline(), "the handshake was refused")
        while self.input.readline().strip():
            pass
        self.requests, self.due, self.frames = 0, 0, 0

    def close(self) -> None:
        self.input.close()
        self.socket.close()

    def send(self, kind: str, **fields: object) -> None:
        text = json.dumps({"type": kind, **fields}).encode()
        size = bytes([128 + len(text)]) if len(text) < 126 else struct.pack(">BH", 254, len(text))
        self.socket.sendall(b"\x81" + size + bytes(4) + text)  # A mask of zeros changes nothing.

    def ask(self, **fields: object) -> None:
        self.requests += 1
        fields.setdefault("lecture", LECTURE)
        self.send("play", request=self.requests, **fields)

    def play(self, **fields: object) -> Message:
        for _ in range(10):
            self.ask(**fields)
            answer = self.expect("admitted", "refused")
            if answer["type"] == "admitted":
                return answer
            time.sleep(min(answer["retry_ms"] / 1000, 1))
        raise Broken(f"refused ten times: {answer}")

    def save(self, sequence: int, position: int) -> Message:
        self.send("save", sequence=sequence, position=position)
        return self.expect("saved", "unsaved")

    def read(self) -> Message:
        head = self.input.read(2)
        if len(head) < 2 or head[0] & 15 == 8:
            return {"type": "closed"}
        size = head[1]
        if size >= 126:
            size = int.from_bytes(self.input.read(2 if size == 126 else 8), "big")
        body = self.input.read(size)
        if head[0] & 15 == 2:
            self.check_frames(body)
            return {"type": "frames"}
        message: Message = json.loads(body)
        if message["type"] == "admitted":
            self.due = message["frame"]
        return message

    def check_frames(self, body: bytes) -> None:
        count, first = struct.unpack_from("<HI", body, 2)
        require(first == self.due, f"frame {first} in place of {self.due}")
        frames = (payload(LECTURE, frame) for frame in range(first, first + count))
        expected = b"".join(struct.pack("<I", len(frame)) + frame for frame in frames)
        require(body[20:] == expected, f"the wrong content from frame {first}")
        self.due += count
        self.frames += count

    def expect(self, *kinds: str, within: float = 8) -> Message:
        deadline = time.monotonic() + within
        while (message := self.read())["type"] not in kinds:
            require(message["type"] != "closed", f"closed while waiting for {kinds}")
            require(time.monotonic() < deadline, f"none of {kinds} in {within} s")
        return message


def read_position(cluster: Cluster, student: str, lecture: int) -> int:
    with closing(Viewer(cluster, student, "edge-1")) as viewer:
        return int(viewer.play(lecture=lecture, feed=False)["frame"])


def slow_reader(cluster: Cluster, edge: str) -> str:
    with closing(Viewer(cluster, "slow", edge, window=1024)) as viewer:
        viewer.play(frame=1000)
        for _ in range(10):
            time.sleep(3)
            viewer.send("beat")
        message = viewer.expect("detached", within=3)
        require(message["reason"] == "slow_reader", f"got {message}")
        return f"detached after {viewer.frames} frames, none missing"


def seek_flooder(cluster: Cluster, edge: str) -> str:
    with closing(Viewer(cluster, "flood", edge)) as viewer:
        viewing = viewer.play(frame=0)["viewing"]
        began, admitted = time.monotonic(), 0
        for seek in range(1000):
            viewer.ask(frame=seek * 80, reason="seek", viewing=viewing)
            answer = viewer.expect("admitted", "refused", within=0.5)
            admitted += answer["type"] == "admitted"
            require(answer.get("frame", seek * 80) == seek * 80, f"seek {seek} got {answer}")
            time.sleep(0.01)
        allowed = 20 + 10 * (time.monotonic() - began)
        require(admitted <= allowed + 1, f"{admitted} seeks admitted, over {allowed:.0f}")
        try:
            for _ in range(1000):
                viewer.ask(frame=0, reason="seek", viewing=viewing)
            viewer.expect("closed", within=2)
        except ConnectionError:
            pass
        return f"{admitted} of 1000 seeks admitted, then closed at a flood"


def silent_vanisher(cluster: Cluster, edge: str) -> str:
    with closing(Viewer(cluster, "silent", edge)) as viewer:
        viewer.play(frame=50000)
        began = time.monotonic()
        viewer.expect("closed", within=21)
        return f"closed after {time.monotonic() - began:.1f} s of silence"


def two_devices(cluster: Cluster, edge: str) -> str:
    other = next(node for node in cluster.roles["edge"] if node != edge)
    with closing(Viewer(cluster, "two", edge)) as laptop:
        laptop.play(frame=70000)
        require(laptop.save(1, 70001)["type"] == "saved", "the first device could not save")
        with closing(Viewer(cluster, "two", other)) as phone:
            require(phone.play()["frame"] == 70001, "the second device did not continue")
            require(phone.save(1, 300)["type"] == "saved", "the second device could not save")
        answer = laptop.save(2, 70050)
        require(answer.get("reason") == "superseded", f"the first device got {answer}")
        laptop.expect("frames", within=1)
    require(read_position(cluster, "two", LECTURE) == 300, "the older device overwrote the newer")
    return "the newer device owns the position, and the older plays on"


AWKWARD: list[Callable[[Cluster, str], str]] = [
    slow_reader,
    seek_flooder,
    silent_vanisher,
    two_devices,
]
