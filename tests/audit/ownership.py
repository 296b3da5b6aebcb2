"""Devices that date their saves, and contend for one position. Each returns what it saw."""

import random
import time
from contextlib import ExitStack, closing

from bare import Message, Viewer, read_places, require, require_position
from cluster import Cluster
from faults import OUTAGE, fail
from record import FRAME_RATE
from stage import Stage

RACES = 8
MOST_TICKETS = 6  # For one press of play, against rivals that have stopped.
GLANCE = 30 * FRAME_RATE


class Device(Viewer):
    """Saves as docs/protocol.md tells a player to."""

    def __init__(
        self, cluster: Cluster, student: str, edge: str, client: int = 0, **fields: object
    ) -> None:
        super().__init__(cluster, student, edge)
        self.client = client
        admitted = self.play(frame=0, feed=False, **fields)
        self.viewing = admitted["viewing"]
        self.stamp, self.stamped = admitted["clock"], time.monotonic()
        self.sequence = self.epoch = self.position = 0
        self.played = GLANCE
        self.offered: int | None = None  # The other device's position.

    def write(self, position: int, claim: bool = False) -> Message:
        """A save that is dated now, whenever it is sent."""
        self.sequence, self.position = self.sequence + 1, position
        date = {"stamp": self.stamp, "stamp_ms": int(1000 * (time.monotonic() - self.stamped))}
        own = {"epoch": self.epoch, "client": self.client, "played": self.played}
        return {"sequence": self.sequence, "position": position, "claim": claim} | date | own

    def post(self, position: int, claim: bool = False) -> None:
        self.send("save", **self.write(position, claim))

    def answer(self) -> Message:
        while (answer := self.expect("saved", "unsaved", "ticket"))["sequence"] != self.sequence:
            pass
        if answer["type"] == "saved":
            require(answer["position"] == self.position, f"saved {self.position}, and got {answer}")
            self.epoch = answer["epoch"]
        if answer["type"] == "ticket":
            self.stamp, self.stamped = answer["stamp"], time.monotonic()
        self.offered = next((place["frame"] for place in answer.get("places", [])), None)
        return answer

    def press(self, position: int) -> None:
        """Plays until the position is acknowledged."""
        for _ in range(MOST_TICKETS):
            self.post(position, claim=True)
            if (answer := self.answer())["type"] == "saved":
                return
            require(answer["type"] == "ticket", f"the only device that plays got {answer}")
            self.epoch = answer["epoch"]
        require(False, f"no acknowledgement after {MOST_TICKETS} tickets")

    def go_on(self, position: int) -> Message:
        """A save with no press."""
        for _ in range(MOST_TICKETS):
            self.post(position)
            if (answer := self.answer())["type"] != "ticket":
                break
        return answer

    def require_superseded(self, by: int) -> None:
        answer = self.go_on(by + 1)
        told = answer.get("reason"), answer.get("position")
        require(told == ("superseded", by), f"a device that has lost to {by} got {answer}")
        require(answer.get("kept", False), f"a superseded device's place was not kept: {answer}")


def taking_it_back(stage: Stage, edges: list[str]) -> str:
    cluster = stage.cluster
    with closing(Device(cluster, "back", edges[0])) as laptop:
        laptop.press(1025)
        with closing(Device(cluster, "back", edges[1])) as phone:
            phone.press(3525)
            require(phone.offered == 1025, f"the phone was offered {phone.offered}")
            laptop.require_superseded(3525)
            with closing(Viewer(cluster, "back", edges[2])) as recovered:
                save = {"sequence": 99, "position": 1100, "epoch": laptop.epoch}
                same = {"viewing": laptop.viewing, "epoch": laptop.epoch, "save": save}
                recovered.ask(frame=1100, reason="recover", **same)
                answer = recovered.expect("saved", "unsaved", "ticket")
                require(answer.get("reason") == "superseded", f"a recovery got {answer}")
                recovered.expect("frames", within=3)
            require_position(cluster, "back", 3525)
            laptop.sequence = 99
            laptop.press(1026)
            require(laptop.offered == 3525, f"the laptop was offered {laptop.offered}")
            phone.require_superseded(1026)
    require_position(cluster, "back", 1026)
    return "each was offered the other's place, and only a press took it"


def tabs_that_leave(stage: Stage, edges: list[str]) -> str:
    """Each tab names the owner's viewing, as players of 0.2.0 did, and its claim comes late."""
    cluster = stage.cluster
    with closing(Device(cluster, "tabs", edges[0])) as owner:
        owner.press(900)
        for number, edge in enumerate(edges):
            with closing(Device(cluster, "tabs", edge, viewing=owner.viewing)) as tab:
                require(tab.viewing != owner.viewing, "two tabs got one id")
                claim = tab.write(40000 + number, claim=True)
                time.sleep(0.2)  # Longer than the edges' clocks differ.
                answer = owner.go_on(901 + number)
                require(answer["type"] == "saved", f"beside the tabs, the owner got {answer}")
                time.sleep(0.2)  # For the replica that the quorum did not wait for.
                tab.send("save", **claim)
                require((answer := tab.answer())["type"] == "ticket", f"a late tab got {answer}")
            found = read_places(cluster, "tabs", edge)
            require(found[:2] == [901 + number, 40000 + number], f"a tab left {found}")
    return "the owner saved on, and each tab's place was kept behind it"


def glances(stage: Stage, edges: list[str]) -> str:
    """The browser that has watched opens twelve search results, for two seconds each."""
    cluster = stage.cluster
    with closing(Device(cluster, "glances", edges[0], client=1)) as watched:
        watched.press(30000)
    for number in range(12):
        with closing(Device(cluster, "glances", edges[number % len(edges)], client=1)) as look:
            look.played = 2 * FRAME_RATE
            look.press(100 + number)
    found = read_places(cluster, "glances", edges[0])
    require(found == [111, 110, 109, 30000], f"after twelve glances, the places are {found}")
    return "the watched place stayed"


def reloads(stage: Stage, edges: list[str]) -> str:
    """A phone opens ten links, while the laptop's place lies last."""
    cluster = stage.cluster
    with closing(Device(cluster, "reloads", edges[0], client=1)) as laptop:
        laptop.press(30000)
    for number in range(10):
        with closing(Device(cluster, "reloads", edges[number % len(edges)], client=2)) as phone:
            phone.press(100 + number)
    found = read_places(cluster, "reloads", edges[0])
    require(found == [109, 108, 107, 30000], f"after ten reloads, the places are {found}")
    return "the laptop's place stayed"


def claims_behind_a_freeze(stage: Stage, edges: list[str], frozen: float) -> str:
    """A first save and a later press wait in a frozen edge, while the student plays elsewhere."""
    cluster, students = stage.cluster, ("late-first", "late-press")
    with ExitStack() as stack:
        old = [stack.enter_context(closing(Device(cluster, name, edges[0]))) for name in students]
        old[1].press(1000)
        stage.at(frozen + 0.5)
        for device, student in zip(old, students):
            device.post(9000, claim=True)
            with closing(Device(cluster, student, edges[1])) as phone:
                phone.press(500)
        require(stage.now() < frozen + OUTAGE, "the edge woke before the newer saves were made")
        answers = [device.expect("saved", "unsaved", "ticket", "closed")["type"] for device in old]
        require("saved" not in answers, f"the late claims got {answers}")
        stage.at(frozen + OUTAGE + 2)
    for student in students:
        require_position(cluster, student, 500)
    return f"the late claims got {answers}, and overtook nothing"


def race(stage: Stage, edges: list[str], number: int, until: float) -> str:
    """Three devices take turns. The others' last saves and claims are still on their way."""
    cluster, student = stage.cluster, f"race-{number}"
    chance, turns = random.Random(stage.traffic.seed * RACES + number), 0
    with ExitStack() as stack:
        devices = [stack.enter_context(closing(Device(cluster, student, edge))) for edge in edges]
        while stage.now() < until:
            playing, *others = chance.sample(devices, len(devices))
            late = [o.write(chance.randrange(50000, 80000), chance.random() < 0.5) for o in others]
            time.sleep(0.4)
            for other, save in zip(others, late):
                other.send("save", **save)
            time.sleep(chance.choice([0, 0.001, 0.005]))
            playing.press(position := chance.randrange(1, 40000))
            for other in others:
                other.answer()  # With a ticket too, its place must be listed.
            found = read_places(cluster, student, chance.choice(edges))
            require(found[:1] == [position], f"turn {turns}: {position} was displaced by {found}")
            last = sorted(device.position for device in devices)
            require(sorted(found) == last, f"turn {turns}: {found} are kept in place of {last}")
            chance.choice(others).require_superseded(position)
            turns += 1
    return f"{turns} turns, and the last to press play was first after each, and all three were kept"


def tickets(stage: Stage) -> None:
    cluster = stage.cluster
    stage.at(12)
    carrier = stage.carrier("edge")
    edges = [edge for edge in cluster.roles["edge"] if edge != carrier]
    stage.begin(taking_it_back, edges)
    stage.begin(tabs_that_leave, edges)
    stage.begin(reloads, edges)
    stage.begin(glances, edges)
    for number in range(RACES):
        stage.begin(race, edges, number, stage.history.end - 3, remark=f" {number}")
    stage.at(15)
    stage.begin(claims_behind_a_freeze, [carrier, edges[0]], 17)
    fail(stage, "freeze", carrier, 17, " with claims queued")
    fail(stage, "freeze", "store-1", 23)
    stage.at(29)
    cluster.kill("store-2")
    cluster.swap_disk("store-2", None)
    cluster.start("store-2")
    cluster.await_ready("store-2")
    fail(stage, "kill", "store-3", max(33, stage.now()))
