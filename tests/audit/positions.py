"""Whether the store's answers come in time and are true, and what a read may then return."""

from typing import NamedTuple

from findings import BACK_OFF_LIMIT, RECOVERY_LIMIT, Findings
from history import History, end_of_overlap
from record import LECTURE_FRAMES, Event

ACKNOWLEDGEMENT_LIMIT = 1.0
CATCH_UP = 3.0  # Restarted replicas may take this long to form a quorum again.
STRANDED_LIMIT = 7.0  # A cut from the store takes about 4 s to notice, and then viewers move.


class Save(NamedTuple):
    time: float
    sequence: int
    position: int
    lecture: int


def follow_positions(
    events: list[Event], history: History, found: Findings
) -> dict[float, set[int]]:
    """Gives, for the time of each "continue", the frames at which it may begin."""
    continues: dict[float, set[int]] = {}
    lecture = shown = -1
    played = 0.0
    sent: list[Save] = []
    for time, kind, values in events:
        if kind == "shown":
            shown = lecture
        elif kind == "play":
            lecture, played = int(values[0]), time
            # A read is never older than an acknowledgement, and no position reads as 0.
            readable = found.readable.setdefault(lecture, {0})
            if not values[1]:
                continues[time] = set(readable)
                found.continues += 1
        elif kind == "feed_started" and not values[0] and history.never_had_quorum(played, time):
            found.broke("resume", time, "continued without a quorum")
        elif kind == "save_sent":
            # Until a viewing has shown a frame, saves are those of the one before.
            sent.append(Save(time, int(values[0]), int(values[1]), shown))
            found.readable.setdefault(shown, {0}).add(as_read(sent[-1]))
        elif kind == "saved":
            acknowledge(Event(time, kind, values), sent, history, found)
    return continues


def as_read(save: Save) -> int:
    return save.position if save.position < LECTURE_FRAMES else 0


def acknowledge(answer: Event, sent: list[Save], history: History, found: Findings) -> None:
    sequence, position = int(answer.values[0]), int(answer.values[1])
    matches = [save for save in sent if (save.sequence, save.position) == (sequence, position)]
    if not matches:
        return found.broke("resume", answer.time, f"acknowledged {position}, which was never sent")
    save = matches[-1]
    if history.never_had_quorum(save.time, answer.time):
        found.broke("resume", answer.time, f"acknowledged {position} without a quorum")
    since = sent[sent.index(save) :]
    # An answer that arrives after a later one's must not make older places readable again.
    found.readable[save.lecture] &= {as_read(s) for s in since if s.lecture == save.lecture}


def is_on_a_failed_edge(time: float, history: History, found: Findings) -> bool:
    """A viewer who gets no frames learns of it only when a save goes unanswered."""
    edges = [edge for since, edge in found.edges if since <= time][-1:]
    return any(f.time <= time and f.holds(e, "", time) for f in history.faults for e in edges)


def check_answers(
    notes: list[Event], edge_failures: list[float], history: History, found: Findings
) -> None:
    """`edge_failures` are those of this viewer's own edge. No other node's excuses a delay."""
    answers = [(note.time, int(note.values[0])) for note in notes if note.kind == "saved"]
    played = 0.0
    sent_at: dict[str, float] = {}
    for time, kind, values in notes:
        back = end_of_overlap(history.without_quorum, time - CATCH_UP, time + ACKNOWLEDGEMENT_LIMIT)
        failures = [failed for failed in edge_failures if abs(time - failed) < RECOVERY_LIMIT]
        for cut, edge in history.strandings:
            # The record does not say which edge refused a "continue".
            there = kind == "refused" or found.was_on(edge, cut, max(cut, time))
            if there and -ACKNOWLEDGEMENT_LIMIT < time - cut < STRANDED_LIMIT:
                failures.append(cut + STRANDED_LIMIT)  # As if their edge failed then.
        if kind == "play":
            played = time
        elif kind == "save_sent":
            sent_at[values[0]], sequence = time, int(values[0])
            answered = next((t for t, s in answers if t >= time and s >= sequence), history.end)
            deadline = time + ACKNOWLEDGEMENT_LIMIT
            if back is not None:
                deadline = back + BACK_OFF_LIMIT
            elif failures or is_on_a_failed_edge(time, history, found):
                deadline = max([time, *failures]) + RECOVERY_LIMIT
            else:
                found.acknowledgements.append(answered - time)
            if answered > deadline:
                found.broke("resume", time, f"no acknowledgement for {answered - time:.2f} s")
        elif kind == "unsaved" and values[1] == "true":
            if sent_at.get(values[0], time) >= played:
                found.broke("resume", time, "superseded, although there is no newer viewing")
        elif kind == "unsaved" or (kind == "refused" and values[0] == "no_quorum"):
            if back is None and not failures:
                found.broke("resume", time, "told of no quorum, although there was one")
