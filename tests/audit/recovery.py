"""How a victim went on: how soon, from where, and over which connection."""

import math
from bisect import bisect_left
from itertools import pairwise
from typing import NamedTuple

from findings import BACK_OFF_LIMIT, RECOVERY_LIMIT, Findings, Hit, Run
from history import History, Span, end_of_overlap
from positions import STRANDED_LIMIT
from record import ACTIONS, Event
from saving import REACH
from screen import CAUSES

STALL = 0.1  # A screen that holds a frame this long has run out of video.
HICCUP = 0.3  # A healthy edge may be this late.
FREE_ATTEMPTS = 4
ATTEMPTS_A_SECOND = 2
# An attempt to recover has no row of its own. It shows if it carries a save, or is admitted.
RETRY_SIGNS = ("save_sent", "feed_started", "feed_lost")


class Stall(NamedTuple):
    start: float
    end: float
    frame: int | None  # The one shown next, unless the run ended first.

    def is_hiccup(self, lost: float | None) -> bool:
        """Short, and over before the feed was lost."""
        return self.end - self.start <= HICCUP and (lost is None or self.end <= lost)


class Place(NamedTuple):
    frame: int
    spare: float  # Seconds of video from there on that the player had.


class Recovery:
    def __init__(
        self, notes: list[Event], socket: list[Run], screen: list[Run], history: History
    ) -> None:
        self.notes, self.socket, self.screen, self.history = notes, socket, screen, history

    def between(self, start: float, end: float, *kinds: str) -> list[Event]:
        return [note for note in self.notes if start <= note.time <= end and note.kind in kinds]

    def check(self, hit: Hit, found: Findings) -> None:
        failed, label = hit.fault.time, hit.fault.label
        losses = self.between(hit.since, hit.socket, "feed_lost")
        stall = self.last_stall(hit)
        hit.screen = stall.end if stall else hit.since
        deadline = failed + RECOVERY_LIMIT
        back = end_of_overlap(self.history.without_capacity, failed, failed)
        let_go = [e for e in losses if e.values[0] in ("no_slot", *CAUSES)]
        if back is not None and any(e.time < deadline for e in let_go):
            hit.left_out, deadline = True, back + BACK_OFF_LIMIT
        if (resumed := max(hit.socket, hit.screen)) > deadline:
            found.broke("resume", failed, f"{label}: nothing for {resumed - failed:.2f} s")
        if stall and (spare := self.video_unshown(stall)) > REACH:
            found.broke("resume", failed, f"{label}: stalled with {spare:.2f} s of video")
        if losses:
            self.check_retries(self.between(losses[0].time, hit.socket, *RETRY_SIGNS), found)
        if problem := self.unsaved_place(hit, losses[0].time if losses else None, stall):
            found.broke("resume", failed, f"{label}: {problem}")

    def check_retries(self, signs: list[Event], found: Findings) -> None:
        for kind in ("save_sent", "feed_started"):
            check_attempts([sign.time for sign in signs if sign.kind == kind], found)
        turns = pairwise(sign for sign in signs if sign.kind != "save_sent")
        found.recovery_waits += [b.time - a.time for a, b in turns if a.values[0] == "no_slot"]

    def last_stall(self, hit: Hit) -> Stall | None:
        """Of those that began while the socket was without frames. A later one has no excuse."""
        stalls = []
        for run in self.screen:
            first = max(0, bisect_left(run.times, hit.since) - 1)
            last = bisect_left(run.times, hit.socket)
            for i in range(first, last):
                going = i + 1 < len(run.times)
                end = run.times[i + 1] if going else run.end
                if end - run.times[i] > STALL and end > hit.since:
                    stalls.append(Stall(run.times[i], end, run.frames[i + 1] if going else None))
        return stalls[-1] if stalls else None

    def video_unshown(self, stall: Stall) -> float:
        """In seconds. A screen that waits for the viewer's action is held to the start promise."""
        if stall.is_hiccup(None) or self.between(stall.start, stall.end, *ACTIONS):
            return 0
        place = self.place_at(stall.start + STALL)
        return place.spare if place else 0

    def was_held(self, stall: Stall) -> bool:
        """With video to show, and only from the viewer's own seek to its refusal."""
        place = self.place_at(stall.start + STALL)
        sought = self.between(stall.start, stall.start + STALL, "seek")
        refused = self.between(stall.end - STALL, stall.end, "refused")
        return bool(sought and refused and place and place.spare > 0)

    def unsaved_place(self, hit: Hit, lost: float | None, stall: Stall | None) -> str | None:
        flowing = next((t for run in self.socket for t in run.times if t >= hit.socket), math.inf)
        actions = self.between(hit.since, flowing, *ACTIONS)
        noticed = self.place_at(hit.since if lost is None else lost)
        if stall and stall.frame is not None and not (stall.is_hiccup(lost) or self.was_held(stall)):
            # Whoever had video to show stands somewhere new when it runs out, and saves again.
            moved_on = actions or (noticed and noticed.spare > REACH) or not hit.recovered
            acknowledged = self.acknowledged(stall.end if moved_on else min(flowing, stall.end))
            if acknowledged is None:
                acknowledged = self.continued_from(stall.start)
            goes_on = acknowledged is None and self.history.lacks_quorum(hit.fault.time, stall.end)
            if stall.frame > (acknowledged or 0) and not goes_on:
                return f"went on from {stall.frame}, acknowledged {acknowledged}"
        if lost is None or not noticed or flowing == math.inf or (actions and not hit.recovered):
            return None
        if self.history.lacks_quorum(hit.fault.time, flowing):
            return None
        acknowledged = self.acknowledged(flowing)
        places = [noticed.frame]
        if self.between(lost, flowing, "saved"):
            places += [int(action.values[0]) for action in actions if action.kind == "seek"]
        if acknowledged is None or acknowledged < min(places):
            return f"frames flowed at {noticed.frame}, acknowledged {acknowledged}"
        return None

    def place_at(self, time: float) -> Place | None:
        """None unless the screen was playing."""
        for run in self.screen:
            if run.times[0] < time <= run.end:
                frame = run.frames[bisect_left(run.times, time) - 1] + 1
                feed = [feed for feed in self.socket if feed.times and feed.times[0] < time][-1:]
                missing = feed[0].frames[bisect_left(feed[0].times, time) - 1] + 1 if feed else 0
                return Place(frame, (missing - frame) / run.nominal)
        return None

    def continued_from(self, time: float) -> int | None:
        """The stored place at which the present viewing began, if it did."""
        for play in self.between(0, time, "play")[-1:]:
            if not play.values[1]:
                return next((run.frames[0] for run in self.screen if run.times[0] >= play.time), 0) or None
        return None

    def acknowledged(self, time: float) -> int | None:
        """The last position of the present lecture."""
        plays = self.between(0, time, "play")
        changes = [b.time for a, b in pairwise(plays) if a.values[0] != b.values[0]]
        answers = self.between(max(changes, default=0), time, "saved")
        return int(answers[-1].values[1]) if answers else None

    def check_rewinds(self, found: Findings) -> None:
        for time, _, values in self.between(0, math.inf, "rewound"):
            frame, acknowledged = int(values[0]), self.acknowledged(time)
            hits = [hit for hit in found.hits if hit.since <= time <= max(hit.socket, hit.screen)]
            place = self.place_at(time)
            if not self.history.lacks_quorum(time - RECOVERY_LIMIT, time):
                found.broke("order", time, "rewound although the store had a quorum")
            elif not hits or (place and place.spare > REACH):
                found.broke("order", time, "rewound although no failure had stalled them")
            elif frame > (acknowledged or 0):
                found.broke("resume", time, f"rewound to {frame}, acknowledged {acknowledged}")
            for hit in hits:
                hit.rewound = frame

    def detachments_in_place(self) -> list[Span]:
        """Detached from a failed server's stream, and admitted again over the same connection."""
        spans = []
        crashes = [fault for fault in self.history.faults if fault.stream_servers]
        for time, _, values in self.between(0, math.inf, "feed_lost"):
            before = self.between(0, time, "served_by")[-1:]
            after = [e for e in self.between(time, math.inf, "served_by") if e.time > time][:1]
            if values[0] == "slow_reader" and before and after:
                edge, server = before[0].values[:2]
                down = any(f.time < time and f.holds(edge, server, time) for f in crashes)
                losses = self.between(time, after[0].time, "feed_lost")
                causes = {loss.values[0] for loss in losses} - {"interrupted", "slow_reader"}
                if down and not causes and after[0].values[0] == edge:
                    spans.append((time, after[0].time))
        return spans

    def was_stranded(self, hit: Hit, found: Findings) -> bool:
        edges = (edge for time, edge in self.history.strandings if time < hit.since)
        return any(found.was_on(edge, hit.since, hit.since) for edge in edges)

    def left_a_stranded_edge(self, found: Findings) -> list[Span]:
        """Such an edge may detach a viewer who can wait. That excuses nothing on the screen."""
        return [
            (time, time + RECOVERY_LIMIT)
            for cut, edge in self.history.strandings
            for time, _, values in self.between(cut, cut + STRANDED_LIMIT, "feed_lost")
            if values[0] == "edge_stalled" and found.was_on(edge, time, time)
        ]

    def check_connection(self, found: Findings) -> None:
        """Only the failure of their own edge, or a true lack of slots, may make a viewer ask anew."""
        spans = [(h.since, h.socket) for h in found.hits if h.fault.edges or h.left_out]
        for hit in found.hits:
            losses = self.between(hit.since, hit.socket, "feed_lost")
            causes = [loss.values[0] for loss in losses if loss.values[0] != "interrupted"]
            sources = self.between(0, hit.since, "served_by")[-1:]
            sources += self.between(hit.since, hit.socket, "served_by")
            moved = losses and hit.recovered and len({source.values[0] for source in sources}) > 1
            if causes == ["handover_failed"] and (moved or not hit.recovered):
                spans.append((hit.since, hit.socket))  # The next edge had admitted them already.
            elif self.was_stranded(hit, found):
                spans.append((hit.since, hit.socket))  # They belong on an edge that can save.
            elif moved and not hit.fault.edges and not hit.left_out:
                found.broke("reconnect", hit.since, f"{hit.fault.label}: moved to another edge")
        spans += self.detachments_in_place() + self.left_a_stranded_edge(found)
        for time, kind, values in self.between(0, math.inf, "feed_lost", "feed_started"):
            dropped = values[0] != "interrupted" if kind == "feed_lost" else values[3] == "true"
            if dropped and end_of_overlap(spans, time, time) is None:
                cause = values[0] if kind == "feed_lost" else "a recovery"
                return found.broke("reconnect", time, f"{cause}, although their edge was healthy")


def check_attempts(times: list[float], found: Findings) -> None:
    for first, start in enumerate(times):
        for count, time in enumerate(times[first:], 1):
            if count > FREE_ATTEMPTS + ATTEMPTS_A_SECOND * (time - start):
                return found.broke("retry", start, f"{count} attempts in {time - start:.2f} s")
