"""Scenarios about room: the reserve in an overload, and an edge whose link shrinks."""

from contextlib import ExitStack, closing

import machine
from bare import Viewer, require
from checks import unless
from cluster import address_of
from crowd import check_caps
from faults import GAP, RECORD_LAG, fail_carrier, quorum_lost
from findings import Findings, Violation
from links import cut_from_viewers
from rate import WINDOW
from stage import Stage
from traffic import SETTLED

FULL = SETTLED + 6  # The surge has taken all that newcomers may have.
SQUEEZE = SETTLED + 4
SETTLING = 10.0
LINK_LEFT = 0.5
LEAST_KEPT = 0.7 * 0.9  # Of what the link can carry, less a lone edge's reserve.
SAME_AGE = 1.0
DEPARTURES = (48, 58)


def faults_in_overload(stage: Stage) -> None:
    """Each restarted server must refill the reserve, or the next crash finds none."""
    for number, role in enumerate(("edge", "stream", "stream", "stream")):
        fail_carrier(stage, "kill", role, FULL + number * GAP, " in overload")
    cut_from_viewers(stage, FULL + 4 * GAP, " in overload")


def pretenders(stage: Stage) -> str:
    """Newcomers say that they are owed a slot. In each way, enough of them to fill the reserve."""
    cluster, count = stage.cluster, stage.cluster.shape.slots
    with closing(Viewer(cluster, "holder", "edge-1")) as holder:
        admitted = holder.play(frame=0)
    same = {"viewing": admitted["viewing"], "reason": "seek"}
    ways: dict[str, dict[str, object]] = {
        "patience": {"patience_ms": 1},
        "after a failure": same | {"after_failure": True},
        "recover": same | {"reason": "recover"},
        "another's pass": same | {"reason": "recover", "pass": admitted["pass"]},
    }
    stage.at(FULL)
    served = dict.fromkeys(ways, 0)
    for way, fields in ways.items():
        with ExitStack() as stack:
            for number in range(count):
                viewer = stack.enter_context(closing(Viewer(cluster, f"{way} {number}", "edge-1")))
                viewer.lecture = 11000 + number if way != "another's pass" else viewer.lecture
                viewer.ask(frame=0 if way != "another's pass" else number * 100, **fields)
                served[way] += viewer.expect("frames", "refused", "detached")["type"] == "frames"
        # Slots that visitors leave may rightly go to a few of them.
        require(served[way] < count / 2, f"{served[way]} of {count} got a slot by '{way}'")
    return f"of {count} each, these were served: {served}"


def reserve(stage: Stage) -> None:
    stage.at(SETTLED - 3)
    stage.begin(pretenders)


def squeeze(stage: Stage) -> None:
    """Halves the link from the class's edge to its viewers. Nobody has stated its rate."""
    stage.at(SQUEEZE - 2 + RECORD_LAG)
    edge = stage.carrier("edge")
    machine.meter(edge)
    began = stage.now()
    stage.at(SQUEEZE)
    rate = machine.metered_bytes() / (stage.now() - began)
    stage.squeezed = address_of(edge)
    stage.history.settled = SQUEEZE + SETTLING
    stage.history.slots = None  # Streams whose frames queue seem to outlive their slots.
    machine.cap(LINK_LEFT * rate)
    stage.note(f"{edge} sent {rate * 8e-6:.1f} Mbit/s, and may now send half")


def squeeze_without_quorum(stage: Stage) -> None:
    """No node that feeds a viewer fails, so nobody may be sent back."""
    squeeze(stage)
    stage.at(SQUEEZE + 2)
    with quorum_lost(stage):
        stage.at(SQUEEZE + 7)


def set_aside(viewer: Findings, until: float) -> int:
    """No sender can keep time over a link that is too small. Order is never excused."""
    before = len(viewer.violations)
    viewer.violations = [
        violation
        for violation in viewer.violations
        if violation.promise == "order"
        or not SQUEEZE - (WINDOW if violation.promise == "rate" else 1) < violation.time < until
    ]
    return before - len(viewer.violations)


def check_shedding(stage: Stage, viewers: list[Findings]) -> list[Violation]:
    settled, end = SQUEEZE + SETTLING, stage.history.end
    there = [v for v in viewers if v.was_on(stage.squeezed, SQUEEZE, settled)]
    let_go = {v.student: at for v in viewers for at, cause in v.losses if cause == "no_slot"}
    alone = stage.cluster.shape.edges == 1
    if alone:
        there = viewers  # Those who were refused have met the link too.
    count = sum(set_aside(v, end if alone and v.student in let_go else settled) for v in there)
    stage.aims.append(f"no violation while it settles: {count}, and {len(let_go)} were let go")
    broken = [
        Violation("shedding", at, f"{student} was let go " + ("late" if alone else "with room"))
        for student, at in let_go.items()
        if not alone or at > settled
    ]
    slots = stage.cluster.shape.slots
    elsewhere = [v for v in viewers if not v.was_on(stage.squeezed, SQUEEZE, end)]
    broken += check_caps(viewers, slots, SQUEEZE) + check_caps(elsewhere, slots, end)
    steady = [v for v in viewers if v.student[0] in "cl" and len(v.starts) == 1]
    fed = [v for v in steady if any(last > settled for _, last, _ in v.streams.values())]
    kept = [v for v in fed if v.student not in let_go]  # Not one who paused, and was then refused.
    if not alone:
        return broken
    oldest = min((v.starts[0][0] for v in steady if v.student in let_go), default=end)
    if newer := sum(v.starts[0][0] > oldest + SAME_AGE for v in kept):
        broken.append(Violation("shedding", SQUEEZE, f"{newer} stayed while older viewers went"))
    if not let_go:
        broken.append(Violation("audit", SQUEEZE, "nobody had to go"))
    if len(kept) < LEAST_KEPT * LINK_LEFT * len(steady):
        broken.append(Violation("shedding", SQUEEZE, f"only {len(kept)} of {len(steady)} stayed"))
    return broken


def room_is_given_out(stage: Stage, viewers: list[Findings]) -> list[Violation]:
    """Those who were let go come before newcomers, so a recovery counts as an admission here."""
    began, end, left = DEPARTURES[0], stage.history.end, stage.traffic.class_size // 10
    turned_away = [v for v in viewers if v.refusals or "no_slot" in dict(v.losses).values()]
    got_in = [v.admissions[-1] for v in turned_away if v.admissions and v.admissions[-1] > began]
    stage.aims.append(f"room is given out again: {left} left, and {len(got_in)} got in")
    late = any(time > end - 5 for time in got_in)
    broken = unless(late, "healing", "nobody was admitted in the last 5 s")
    return broken + unless(len(got_in) >= left / 2, "healing", f"{len(got_in)} replaced {left}")
