"""Turns the bare probes' logs into failed machines, and stalls that may explain a violation."""

import re
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator
from dataclasses import dataclass, replace
from itertools import accumulate
from operator import attrgetter
from statistics import median
from typing import NamedTuple

# The rate budget covers a delay this long. Between a stream server and an edge, the frames that are
# sent ahead cover the second.
COVERED = 0.25
SENT_AHEAD = 0.48
# TCP waits this long before it sends again what was lost together with all that followed it.
TIMEOUT = 0.2
# How far two machines' clocks may differ.
CLOCKS = 0.1
# Losses on this many of a machine's paths at once are the machine's, and so on all of its paths.
SHARED_BY = 3
# A stall's cause lies in the second that ends this long after its start. Later packets may be its
# effect: retries, and the backlog.
ONSET = 0.2
FULL = 0.9
# A burst puts a machine this many seconds of its usual packets ahead, within that second.
BURST = 0.2
USUAL_OVER = 10


@dataclass(frozen=True)
class Stall:
    start: float
    end: float
    kind: str  # stopped, held, lost or silent.
    hosts: tuple[str, ...]  # One machine, or a path's sender and receiver.
    blame: str = ""  # How Convoy may have brought it about.
    machine: str = ""  # Whose stall it is, if that shows. The verdict does not depend on this.

    @property
    def length(self) -> float:
        return self.end - self.start

    @property
    def felt_until(self) -> float:
        # TCP doubles its waits, so what it lost can come as long again after the losses have ended.
        return self.end + (self.length if self.kind == "lost" else 0) + CLOCKS


class Timeline:
    """Finds the stalls that overlap a span, without looking at the others."""

    def __init__(self, stalls: list[Stall]) -> None:
        """They are in order of their starts."""
        self.stalls = stalls
        self.starts = [stall.start - CLOCKS for stall in stalls]
        self.ends = [stall.felt_until for stall in stalls]
        self.reach = list(accumulate(self.ends, max))

    def during(self, start: float, end: float) -> list[Stall]:
        near = range(bisect_left(self.reach, start), bisect_right(self.starts, end))
        return [self.stalls[index] for index in near if start <= self.ends[index]]

    def any_during(self, start: float, end: float) -> bool:
        return bisect_left(self.reach, start) < bisect_right(self.starts, end)


class Use(NamedTuple):
    start: float
    end: float
    busy: int
    idle: int
    stolen: int
    packets: int


def packet_rate(uses: list[Use]) -> float:
    return sum(use.packets for use in uses) / max(sum(use.end - use.start for use in uses), 1e-3)


def share_of_ticks(uses: list[Use], field: str) -> float:
    ticks = sum([use.busy + use.idle + use.stolen for use in uses])
    return int(sum(map(attrgetter(field), uses))) / max(ticks, 1)


class Machine:
    """One host's log, with times in seconds of the run."""

    USE = re.compile(r"^used (\d+\.\d{3}) (\d+) (-?\d+) (-?\d+) (-?\d+) (-?\d+)\n", re.MULTILINE)
    EVENT = re.compile(r"^(stopped|held|lost|silent) (\d+\.\d{3}) (\d+) ([\w. -]+)\n", re.MULTILINE)

    def __init__(self, host: str, log: str, start: float) -> None:
        self.uses: list[Use] = []
        self.events: list[Stall] = []
        for unix_time, millis, busy, idle, stolen, packets in self.USE.findall(log):
            began = float(unix_time) - start
            self.uses.append(Use(began, began + int(millis) / 1000, int(busy), int(idle), int(stolen), int(packets)))
        for kind, unix_time, millis, detail in self.EVENT.findall(log):
            began = float(unix_time) - start
            hosts = (host,) if kind == "stopped" else (detail, host)
            self.events.append(Stall(began, began + int(millis) / 1000, kind, hosts))
        self.ends = [use.end for use in self.uses]
        self.rates: dict[int, float | None] = {}

    def between(self, start: float, end: float) -> list[Use]:
        return self.uses[bisect_right(self.ends, start) : bisect_right(self.ends, end)]

    def seconds(self, start: float, end: float) -> dict[int, list[Use]]:
        return {at: self.between(at, at + 1) for at in range(int(start), int(end))}

    def rate_in(self, second: int) -> float | None:
        if second not in self.rates:
            uses = self.between(second, second + 1)
            self.rates[second] = packet_rate(uses) if uses else None
        return self.rates[second]

    def blame(self, start: float, most_carried: float) -> str:
        """What speaks against Convoy, for a stall that began then."""
        end = start + ONSET
        onset = self.between(end - 1, end)
        if not onset:
            return ""  # It was stopped already, so it did nothing.
        if share_of_ticks(onset, "busy") >= FULL:
            return "its processors were full"
        before = map(self.rate_in, range(int(end - 1 - USUAL_OVER), int(end - 1)))
        usual = median([rate for rate in before if rate is not None] or [0])
        after = bisect_right(self.ends, end)
        # A machine that stops reads its last packets only when it wakes.
        across = [use for use in self.uses[after : after + 1] if use.start < start]
        ahead = 0.0
        for use in onset + across:
            ahead += use.packets - usual * (use.end - use.start)
            if ahead > BURST * usual:
                return f"a burst of {ahead:.0f} packets on its usual {usual:.0f} a second"
        if packet_rate(onset) > most_carried:
            return f"{packet_rate(onset):.0f} packets a second, more than in any calm second"
        return ""


def spells(stalls: Iterable[Stall], gap: float) -> Iterator[list[Stall]]:
    spell: list[Stall] = []
    end = 0.0
    for stall in sorted(stalls, key=lambda stall: stall.start):
        if spell and stall.start > end + gap:
            yield spell
            spell = []
        end = max(end, stall.end) if spell else stall.end
        spell.append(stall)
    if spell:
        yield spell


def loss_of(spell: list[Stall], hosts: tuple[str, ...]) -> Stall:
    return Stall(spell[0].start, max(each.end for each in spell) + TIMEOUT, "lost", hosts)


def timelines(stalls: list[Stall], keys_of: Callable[[Stall], Iterable[Hashable]]) -> dict[Hashable, Timeline]:
    """Any other key has an empty one."""
    lists = defaultdict(list)
    for stall in stalls:
        for key in keys_of(stall):
            lists[key].append(stall)
    return defaultdict(lambda: Timeline([]), {key: Timeline(found) for key, found in lists.items()})


class Troubles:
    """A bad machine has hundreds of stalls at once, so this looks at each of its paths and not at each stall."""

    def __init__(self, stalls: list[Stall]) -> None:
        self.stops = timelines(stalls, lambda stall: stall.hosts if stall.kind == "stopped" else ())
        paths = timelines(stalls, lambda stall: [frozenset(stall.hosts)] if len(stall.hosts) == 2 else [])
        self.paths: dict[str, list[Timeline]] = defaultdict(list)
        for path in paths.values():
            for host in path.stalls[0].hosts:
                self.paths[host].append(path)

    def machine_at_fault(self, stall: Stall) -> str:
        """Of a path's two ends, it is the one that had stopped then, or else had more paths in trouble."""
        if len(stall.hosts) == 1:
            return stall.hosts[0]
        start, end = stall.start, stall.end
        sender, receiver = (
            (self.stops[host].any_during(start, end), sum(path.any_during(start, end) for path in self.paths[host]))
            for host in stall.hosts
        )
        return "" if sender == receiver else stall.hosts[receiver > sender]


class Probes:
    """`peers` gives the hosts that each one's probe talks to. `distant` ones lose packets by design.

    Those of `zone` were cut off together, so paths to them say nothing of any other host.
    """

    def __init__(
        self, machines: dict[str, Machine], peers: dict[str, set[str]], distant: set[str], end: float,
        zone: frozenset[str] = frozenset(),
    ) -> None:
        self.machines = machines
        events = [e for m in machines.values() for e in m.events if e.end > 0 and e.start < end]
        self.failures = sorted(self.find_failures(events, {host: peers[host] - zone for host in peers}))
        events = [event for event in events if not self.is_of_failure(event)]
        losses = [e for e in events if e.kind == "lost" and distant.isdisjoint(e.hosts)]
        stalls = [e for e in events if e.kind != "lost"] + list(self.pool(losses))
        stalls = sorted((s for s in stalls if s.length > COVERED), key=lambda stall: stall.start)
        by_host = timelines(stalls, lambda stall: stall.hosts)
        most = {host: self.most_carried(host, by_host[host].stalls, end) for host in machines}
        troubles = Troubles(stalls)
        self.stalls = [
            replace(stall, blame=self.blame(stall, most), machine=troubles.machine_at_fault(stall)) for stall in stalls
        ]
        self.by_place = timelines(self.stalls, lambda stall: [frozenset(stall.hosts)])

    @staticmethod
    def find_failures(events: list[Stall], peers: dict[str, set[str]]) -> Iterator[tuple[float, str]]:
        """A machine has failed when most of its paths fall silent, in either direction."""
        silent = [event for event in events if event.kind == "silent"]
        for host, others in peers.items():
            silences = (e for e in silent if host in e.hosts and not others.isdisjoint(e.hosts))
            for spell in spells((replace(e, end=e.start) for e in silences), 1):
                if 2 * len({h for each in spell for h in each.hosts} - {host}) > len(others):
                    yield median(each.start for each in spell), host

    def is_of_failure(self, event: Stall) -> bool:
        return any(
            host in event.hosts and event.start - COVERED <= time <= event.end + COVERED
            for time, host in self.failures
        )

    @staticmethod
    def pool(losses: list[Stall]) -> Iterator[Stall]:
        """Joins losses that a packet and its repair could both meet."""
        by_place: dict[tuple[str, ...], list[Stall]] = defaultdict(list)
        for loss in losses:
            for place in (tuple(sorted(loss.hosts)), loss.hosts[:1], loss.hosts[1:]):
                by_place[place].append(loss)
        for place, found in by_place.items():
            for spell in spells(found, COVERED):
                others = {host for loss in spell for host in loss.hosts} - set(place)
                if len(place) == 2 or len(others) >= SHARED_BY:
                    yield loss_of(spell, place)

    def most_carried(self, host: str, stalls: list[Stall], end: float) -> float:
        seconds = self.machines[host].seconds(0, end)
        for stall in stalls:
            for at in range(int(stall.start) - 1, int(stall.end) + 2):
                seconds.pop(at, None)
        return max(map(packet_rate, seconds.values()), default=0)

    def blame(self, stall: Stall, most: dict[str, float]) -> str:
        for host in stall.hosts:
            if host not in self.machines:
                return f"{host}: its probe's log is missing"
            if blame := self.machines[host].blame(stall.start, most[host]):
                return f"{host}: {blame}"
        return ""

    def during(self, start: float, end: float, places: Iterable[set[str]]) -> list[Stall]:
        """A place is one machine, or the two ends of a path."""
        there = (stall for place in places for stall in self.by_place[frozenset(place)].during(start, end))
        return sorted(there, key=lambda stall: stall.start)
