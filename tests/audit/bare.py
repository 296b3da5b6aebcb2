"""A bare viewer, written from docs/protocol.md."""

import json
import socket
import struct
import time
from collections.abc import Callable
from contextlib import closing
from typing import Any

from cluster import Broken, Cluster, port_of
from record import payload

Message = dict[str, Any]
LECTURE = 9


def require(condition: bool, text: str) -> None:
    if not condition:
        raise Broken(text)


class Viewer:
    """The least of a WebSocket client. It checks the order and content of every frame."""

    def __init__(
        self, cluster: Cluster, student: str, edge: str, window: int = 1 << 20, token: str = ""
    ) -> None:
        token = token or cluster.token(student)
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
            f"Sec-WebSocket-Protocol: convoy.v1, token.{token}\r\n\r\n".encode()
        )
        self.input = self.socket.makefile("rb")
        status = self.input.readline().decode().strip()
        require(" 101 " in status, f"the handshake was refused: {status}")
        while self.input.readline().strip():
            pass
        self.requests, self.due, self.frames = 0, 0, 0
        self.epoch, self.claims = 0, False
        self.lecture, self.stream, self.shared = LECTURE, 0, False
        self.payload: Callable[[int, int], bytes] = payload

    def close(self) -> None:
        self.input.close()
        self.socket.close()

    def send(self, kind: str, **fields: object) -> None:
        text = json.dumps({"type": kind, **fields}).encode()
        size = bytes([128 + len(text)]) if len(text) < 126 else struct.pack(">BH", 254, len(text))
        self.socket.sendall(b"\x81" + size + bytes(4) + text)  # A mask of zeros changes nothing.

    def ask(self, **fields: object) -> None:
        if "reason" not in fields:
            self.epoch, self.claims = 0, True
        self.requests += 1
        self.send("play", request=self.requests, lecture=self.lecture, **fields)

    def play(self, **fields: object) -> Message:
        for _ in range(10):
            self.ask(**fields)
            answer = self.expect("admitted", "refused")
            if answer["type"] == "admitted":
                return answer
            time.sleep(min(answer["retry_ms"] / 1000, 1))
        raise Broken(f"refused ten times: {answer}")

    def send_save(self, sequence: int, position: int) -> None:
        self.send("save", sequence=sequence, position=position, epoch=self.epoch, claim=self.claims)

    def save(self, sequence: int, position: int) -> Message:
        """As a device that has played since its start."""
        self.send_save(sequence, position)
        while (answer := self.expect("saved", "unsaved", "ticket"))["type"] == "ticket":
            self.epoch = answer["epoch"]
            self.send_save(sequence, position)
        self.epoch = answer.get("epoch", self.epoch)
        self.claims &= answer.get("reason") == "no_quorum"
        return answer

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
        flags, count, first, self.stream = struct.unpack_from("<BHIQ", body, 1)
        self.shared = bool(flags & 1)
        require(first == self.due, f"frame {first} in place of {self.due}")
        frames = (self.payload(self.lecture, frame) for frame in range(first, first + count))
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


def read_position(cluster: Cluster, student: str, lecture: int = LECTURE) -> int:
    with closing(Viewer(cluster, student, cluster.up("edge")[0])) as viewer:
        viewer.lecture = lecture
        return int(viewer.play(feed=False)["frame"])


def read_places(cluster: Cluster, student: str, edge: str) -> list[int]:
    """The frames that a page would be offered, the latest first."""
    url = f"http://127.0.0.1:{port_of(edge)}/v1/lectures/{LECTURE}/start"
    return [place["frame"] for place in cluster.get(url, cluster.token(student))["places"]]


def require_saved(viewer: Viewer, sequence: int, position: int) -> Message:
    answer = viewer.save(sequence, position)
    require(answer["type"] == "saved", f"the save of {position} got {answer}")
    return answer


def require_position(cluster: Cluster, student: str, position: int) -> None:
    found = read_position(cluster, student)
    require(found == position, f"{student} continues at {found}, not at {position}")
