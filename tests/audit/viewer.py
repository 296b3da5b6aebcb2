"""Judges one viewer's events against every promise that a single viewer can show."""

from findings import Findings
from feed import follow_edges, follow_socket
from history import History
from positions import check_answers, follow_positions
from rate import check_excess, check_rate
from record import Event
from recovery import Recovery
from saving import Saving
from screen import Screen
from victims import find_edge_failures, find_hits


def judge_viewer(student: str, events: list[Event], history: History) -> Findings:
    found = Findings(student)
    # Viewers stop after the run's end, and what they save then decides what a read may find.
    continues = follow_positions(events, history, found)
    events = [event for event in events if event.time <= history.end]
    notes = [event for event in events if event.kind not in ("received", "shown")]
    found.edges = [(note.time, note.values[0]) for note in notes if note.kind == "served_by"]
    found.losses = [(note.time, note.values[0]) for note in notes if note.kind == "feed_lost"]
    edge_failures = find_edge_failures(found, history)
    check_answers(notes, edge_failures, history, found)

    follow_edges(events, found)
    socket = follow_socket(events, history, found)
    screen = Screen(found, continues)
    saving = Saving(screen, edge_failures, found)
    for event in events:
        if event.kind == "shown":
            screen.show(event.time, int(event.values[0]))
        elif event.kind == "received":
            saving.receive(int(event.values[0]))
        else:
            saving.notice(event)
            screen.notice(event)
    saving.check_due(history.end)
    screen.finish(history.end)

    recovery = Recovery(notes, socket, screen.runs, history)
    for fault in history.faults:
        found.hits += find_hits(events, notes, fault, history.end)
    for hit in found.hits:
        recovery.check(hit, found)
    recovery.check_rewinds(found)
    recovery.check_connection(found)
    # What follows a squeeze is judged apart, so that a violation within it hides no later one.
    apart = [(history.settled, history.settled)] if history.settled else []
    apart += [
        (time, until)
        for time, until, edges in history.stalls
        if any(found.was_on(edge, time, until) for edge in edges)
    ]
    for run in socket:
        check_rate("socket", run, apart + [(hit.since, hit.socket) for hit in found.hits], found)
    breaks = apart + screen.waits + [(hit.since, hit.screen) for hit in found.hits]
    for run in screen.runs:
        check_rate("screen", run, breaks, found)
    if any(not hit.fault.edges for hit in found.hits):
        lost = [hit for hit in found.hits if hit.fault.edges]
        for run in socket:
            check_excess("socket", run, [(hit.since, hit.socket) for hit in lost], found)
        for run in screen.runs:
            check_excess("screen", run, [(hit.since, hit.screen) for hit in lost], found)
    return found
