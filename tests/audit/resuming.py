"""Bare viewers that put a saved position at risk. Each returns what it saw, or raises Broken."""

import time
from contextlib import ExitStack, closing, suppress

from bare import LECTURE, Viewer, require, require_position, require_saved
from record import FRAME_RATE, LECTURE_FRAMES
from stage import Stage


def another_edge(stage: Stage, edge: str) -> str:
    return next(node for node in stage.cluster.up("edge") if node != edge)


def failed_starts(stage: Stage, edge: str) -> str:
    cluster = stage.cluster
    with closing(Viewer(cluster, "failed", edge)) as viewer:
        viewer.play(frame=5000, feed=False)
        require_saved(viewer, 1, 5000)
    token = cluster.token("failed", lectures=[LECTURE + 1])
    with closing(Viewer(cluster, "failed", edge, token=token)) as viewer:
        viewer.ask(frame=0)
        require(viewer.expect("admitted", "refused")["type"] == "refused", "a forbidden lecture")
    for fields in (dict(frame=0), dict[str, int]()):
        with closing(Viewer(cluster, "failed", edge)) as viewer:
            viewer.ask(**fields)
        with closing(Viewer(cluster, "failed", edge)) as viewer:
            viewer.play(**fields)
    require_position(cluster, "failed", 5000)
    return "a refusal, and closing before the first frame, left the position alone"


def repeated_continues(stage: Stage, edge: str) -> str:
    position = 9000
    for turn in range(3):
        with closing(Viewer(stage.cluster, "again", edge)) as viewer:
            began = (viewer.play() if turn else viewer.play(frame=position))["frame"]
            require(began == position, f"continued at {began}, not at {position}")
            viewer.expect("frames")
            require_saved(viewer, 1, position := viewer.due)
    return "each began where the last one had saved"


def seeks_at_the_end(stage: Stage, edge: str) -> str:
    with closing(Viewer(stage.cluster, "end", edge)) as viewer:
        viewing = viewer.play(frame=LECTURE_FRAMES - 1)["viewing"]
        viewer.expect("ended", within=0.5)
        require(viewer.frames == 1, f"{viewer.frames} frames from the last one on")
        for frame in (LECTURE_FRAMES, 10 * LECTURE_FRAMES):
            viewer.play(frame=frame, reason="seek", viewing=viewing)
            viewer.expect("ended", within=0.5)
        answer = viewer.play(frame=100, reason="seek", viewing=viewing)
        require((answer["frame"], answer["frames"]) == (100, LECTURE_FRAMES), f"got {answer}")
        viewer.expect("frames", within=0.5)
    return "ended three times, and played again after a seek back"


def two_devices(stage: Stage, edge: str, student: str = "two") -> str:
    with closing(Viewer(stage.cluster, student, edge)) as laptop:
        laptop.play(frame=70000)
        require_saved(laptop, 1, 70001)
        with closing(Viewer(stage.cluster, student, another_edge(stage, edge))) as phone:
            require(phone.play()["frame"] == 70001, "the second device did not continue")
            require_saved(phone, 1, 300)
        answer = laptop.save(2, 70050)
        require(answer.get("reason") == "superseded", f"the first device got {answer}")
        laptop.expect("frames", within=1)
    require_position(stage.cluster, student, 300)
    return "the newer device owns the position, and the older plays on"


def devices_in_an_outage(
    stage: Stage, edges: list[str], outage: tuple[float, float], early: bool, older_first: bool
) -> str:
    """The phone starts with no quorum. The laptop started earlier, and if `early` it has saved."""
    student, (lost, back) = f"devices-{early}-{older_first}", outage
    stage.at(lost - 1 if early else lost + 1)
    with closing(Viewer(stage.cluster, student, edges[0])) as laptop:
        laptop.play(frame=1000, feed=False)
        if early:
            require_saved(laptop, 1, 1000)
        stage.at(lost + 5)
        with closing(Viewer(stage.cluster, student, edges[1])) as phone:
            phone.ask(feed=False)
            answer = phone.expect("admitted", "refused", within=0.5)
            require(answer.get("reason") == "no_quorum", f"a continue got {answer}")
            phone.play(frame=200, feed=False)
            for device, position in ((laptop, 1100), (phone, 200)):
                answer = device.save(2, position)
                require(answer.get("reason") == "no_quorum", f"with no quorum, a save got {answer}")
            stage.at(back)
            if older_first:
                laptop.save(3, 1200)
            answers = [phone.save(3, 300), laptop.save(4, 1300), phone.save(4, 300)]
            outcome = [answer.get("reason", "saved") for answer in answers[1:]]
            # Only two devices that both began in the outage may be ordered either way.
            allowed = [["superseded", "saved"]] + [["saved", "superseded"]] * (not early)
            require(outcome in allowed, f"the laptop and the phone got {outcome}")
            loser, winner = (laptop, phone) if outcome == allowed[0] else (phone, laptop)
            require_position(stage.cluster, student, 300 if winner is phone else 1300)
            loser.play(frame=2000, feed=False)
            require_saved(loser, 5, 2000)
            answer = winner.save(5, 2500)
            require(answer.get("reason") == "superseded", f"after the loser's press, got {answer}")
    require_position(stage.cluster, student, 2000)
    return f"the laptop and the phone got {outcome}, and the loser took it back"


def saves_behind_a_freeze(stage: Stage, edge: str, frozen: float, awake: float) -> str:
    """Three students leave an old save in a frozen edge's socket, and save anew elsewhere."""
    cluster, other = stage.cluster, another_edge(stage, edge)
    students = ("recovered", "replaced", "unclaimed")
    with ExitStack() as stack:
        old = [stack.enter_context(closing(Viewer(cluster, name, edge))) for name in students]
        viewing, *_ = [viewer.play(frame=1000, feed=False)["viewing"] for viewer in old]
        epoch, _ = [require_saved(viewer, 1, 1000)["epoch"] for viewer in old[:2]]
        stage.at(frozen + 0.5)
        for viewer in old:
            viewer.send_save(2, 9000)
        for student in students:
            with closing(Viewer(cluster, student, other)) as viewer:
                same = {"reason": "seek", "viewing": viewing}
                viewer.epoch = epoch  # A start forgets it.
                viewer.play(frame=500, feed=False, **same if student == "recovered" else {})
                require_saved(viewer, 3, 500)
        require(stage.now() < awake, "the edge woke before the newer saves were made")
        answers = [viewer.expect("saved", "unsaved", "ticket", "closed") for viewer in old]
        require(all(a["type"] != "saved" for a in answers[1:]), f"the old saves got {answers}")
    stage.at(awake + 2)
    for student in students:
        require_position(cluster, student, 500)
    return f"the old saves got {[a.get('reason', a['type']) for a in answers]}, and changed nothing"


def frames_behind_a_freeze(stage: Stage, edge: str, frozen: float) -> str:
    with closing(Viewer(stage.cluster, "patient", edge)) as viewer:
        viewer.play(frame=30000)
        # Steering and batching together keep a stream less than half a second ahead.
        allowed = (frozen - stage.now() + 0.5) * FRAME_RATE
        answer = viewer.expect("detached", "closed", within=12)
        require(viewer.frames <= allowed, f"{viewer.frames - allowed:.0f} stale frames")
        return f"no stale frame, then {answer}"


def expiring_token(stage: Stage, edge: str, failure: float) -> str:
    cluster, other = stage.cluster, another_edge(stage, edge)
    token = cluster.token("expiring", lasts=failure - 1 - stage.now())
    with closing(Viewer(cluster, "expiring", edge, token=token)) as old:
        admitted = old.play(frame=40000)
        epoch = require_saved(old, 1, 40000)["epoch"]
        with suppress(ConnectionError):
            old.expect("closed", within=10)
        require(stage.now() >= failure, "the connection ended with its token")
    with closing(Viewer(cluster, "expiring", other, token=token)) as stale:
        answer = stale.read()
        require(answer.get("code") == "unauthorized", f"an expired token got {answer}")
    began = time.monotonic()
    with closing(Viewer(cluster, "expiring", other)) as new:
        save = {"sequence": 2, "position": old.due, "epoch": epoch}
        same = {name: admitted[name] for name in ("viewing", "pass")}
        same |= {"stream": old.stream, "save": save}
        require(new.play(frame=old.due, reason="recover", **same)["frame"] == old.due, "a skip")
        new.expect("frames", within=3)
        took = time.monotonic() - began
    require_position(cluster, "expiring", old.due)
    return f"unauthorized, and frames {took:.2f} s after a new token"
