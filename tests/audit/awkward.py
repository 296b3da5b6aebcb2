"""Awkward clients. Each returns what it saw, or raises Broken."""

import socket
import time
from contextlib import closing

from bare import Message, Viewer, require
from findings import RECOVERY_LIMIT
from record import FRAME_RATE
from stage import Stage
from traffic import CLASS_LECTURE, CLASS_START


def widen_window(viewer: Viewer) -> None:
    """TCP does not announce a window of less than one segment, so nothing more might arrive."""
    viewer.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
    viewer.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, 65535)


def slow_reader(stage: Stage, edge: str) -> str:
    with closing(Viewer(stage.cluster, "slow", edge, window=1024)) as viewer:
        viewing = viewer.play(frame=1000)["viewing"]
        for _ in range(10):
            time.sleep(3)
            viewer.send("beat")
        widen_window(viewer)
        message = viewer.expect("detached", within=3)
        require(message["reason"] == "slow_reader", f"got {message}")
        detached = viewer.frames
        time.sleep(message["retry_ms"] / 1000)
        save = {"sequence": 1, "position": viewer.due, "epoch": 0}
        viewer.play(frame=viewer.due, reason="recover", viewing=viewing, save=save)
        viewer.expect("frames", within=3)
        return f"detached after {detached} frames, and went on with none missing"


def seek_flooder(stage: Stage, edge: str) -> str:
    with closing(Viewer(stage.cluster, "flood", edge)) as viewer:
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


def silent_vanisher(stage: Stage, edge: str) -> str:
    with closing(Viewer(stage.cluster, "silent", edge)) as viewer:
        viewer.play(frame=50000)
        began = time.monotonic()
        viewer.expect("closed", within=21)
        return f"closed after {time.monotonic() - began:.1f} s of silence"


def join_class(stage: Stage, viewer: Viewer) -> Message:
    viewer.lecture = CLASS_LECTURE
    frame = round((CLASS_START + stage.now() + 1) * FRAME_RATE)
    answer = viewer.play(frame=frame, patience_ms=3000)
    viewer.expect("frames")
    require(viewer.shared, "did not get onto the class's stream")
    return answer


def straggler(stage: Stage, edge: str, frozen: float) -> str:
    """Is 1.9 s behind the class when its edge freezes, and turns to the successor with it."""
    successor = stage.successor(edge)
    with closing(Viewer(stage.cluster, "straggler", edge)) as old:
        viewing = join_class(stage, old)["viewing"]
        while stage.now() < frozen - 1.9:
            old.expect("frames")
        stage.at(frozen + 0.7)
    with closing(Viewer(stage.cluster, "straggler", successor)) as new:
        new.lecture = CLASS_LECTURE
        save = {"sequence": 1, "position": old.due, "epoch": 0}
        new.play(frame=old.due, reason="recover", viewing=viewing, stream=old.stream, save=save)
        new.expect("frames", within=frozen + RECOVERY_LIMIT - stage.now())
        return f"went on {stage.now() - frozen:.2f} s after the freeze"


def silent_companion(stage: Stage, edge: str) -> str:
    """Joins the class's stream, and then neither reads nor writes. The record shows who noticed."""
    with closing(Viewer(stage.cluster, "companion", edge, window=1024)) as viewer:
        join_class(stage, viewer)
        time.sleep(22)
        widen_window(viewer)
        viewer.expect("closed", within=2)
        return "closed"


CLIENTS = [slow_reader, seek_flooder, silent_vanisher]
