"""Judges what no single viewer can show: caps, stampedes, and retries that come in step."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import replace

from findings import Findings, Hit, Stream, Violation
from history import Fault, History

STREAM_GROWTH_LIMIT = 1.2
AFTERMATH = 10.0
# Streams that open within this long count together. A viewer sees one only from its first message
# to its last, so thousands that are each merged away after one message would never overlap.
OPENING = 1.0
LEAST_JITTER = 0.1  # Of the median wait, between the shortest tenth and the longest.
ENOUGH_WAITS = 20


def stream_spans(viewers: Iterable[Findings]) -> dict[Stream, list[float]]:
    spans: dict[Stream, list[float]] = {}
    for viewer in viewers:
        for stream, (first, last, slots) in viewer.streams.items():
            span = spans.setdefault(stream, [first, last, slots])
            span[:2] = min(span[0], first), max(span[1], last)
    return spans


def most_at_once(spans: Iterable[list[float]], start: float, end: float) -> float:
    """In slots, of which a faster stream takes more."""
    inside = [(max(a, start), b, slots) for a, b, slots in spans if a <= end and b >= start]
    steps = [(a, -slots) for a, _, slots in inside] + [(b, slots) for _, b, slots in inside]
    most = open_now = 0.0
    for _, step in sorted(steps):
        open_now -= step
        most = max(most, open_now)
    return most


def hits_of(fault: Fault, viewers: list[Findings]) -> list[tuple[Findings, Hit]]:
    return [(viewer, hit) for viewer in viewers for hit in viewer.hits if hit.fault == fault]


def until_moved(fault: Fault, victims: list[Findings]) -> Iterator[Findings]:
    """A seek or a new start needs a stream anyway. One that precedes the recovery replaces it."""
    for victim in victims:
        moved = next((t for t in victim.moves if fault.time < t <= fault.time + AFTERMATH), None)
        if moved is None:
            yield victim
        elif any(hit.recovered and hit.socket <= moved for _, hit in hits_of(fault, [victim])):
            streams = {stream: span for stream, span in victim.streams.items() if span[0] < moved}
            yield replace(victim, streams=streams)


def streams_around(
    fault: Fault, victims: list[Findings], everyone: list[Findings]
) -> tuple[float, float]:
    end = fault.time + AFTERMATH
    staying = list(until_moved(fault, victims))
    spans, whole = stream_spans(staying), stream_spans(everyone)
    lost = {hit.stream for _, hit in hits_of(fault, staying)}
    before = {stream: slots for (stream, _, _), (_, _, slots) in spans.items() if stream in lost}
    opened = [[a, a + OPENING, n] for a, _, n in map(whole.__getitem__, spans) if a > fault.time]
    after = max(most_at_once(some, fault.time, end) for some in (list(spans.values()), opened))
    return sum(before.values()), after


def forced_splits(fault: Fault, hits: list[Hit]) -> int:
    """An audience that fits on no single edge needs a stream on each that takes a part of it."""
    successors = defaultdict(list)
    for hit in hits:
        if hit.recovered:
            successors[hit.stream].append(hit.successor)
    room = len(hits) if fault.room is None else fault.room
    return sum(len(set(edges)) - 1 for edges in successors.values() if len(edges) > room)


def check_fault(fault: Fault, viewers: list[Findings]) -> list[Violation]:
    hits = hits_of(fault, viewers)
    broken = [] if hits else [Violation("audit", fault.time, f"{fault.label} hit nobody")]
    before, after = streams_around(fault, [viewer for viewer, _ in hits], viewers)
    if after > STREAM_GROWTH_LIMIT * before + forced_splits(fault, [hit for _, hit in hits]):
        broken.append(Violation("stampede", fault.time, f"{before:g} streams became {after:g}"))
    rewinds = defaultdict(set)
    for _, hit in hits:
        if hit.rewound is not None and hit.stream:
            rewinds[hit.stream].add(hit.rewound)
    return broken + [
        Violation("stampede", fault.time, f"companions were rewound to {len(frames)} frames")
        for frames in rewinds.values()
        if len(frames) > 1
    ]


def check_caps(viewers: list[Findings], slots: int, end: float) -> list[Violation]:
    by_server = defaultdict(list)
    for (_, server, _), span in stream_spans(viewers).items():
        by_server[server].append(span)
    peaks = {server: most_at_once(spans, 0, end) for server, spans in by_server.items() if server}
    return [Violation("cap", 0, f"{s} fed {n:g} streams") for s, n in peaks.items() if n > slots]


def check_jitter(who: str, waits: Iterable[float]) -> list[Violation]:
    ordered = sorted(waits)
    if len(ordered) < ENOUGH_WAITS:
        return []
    low, median, high = (ordered[len(ordered) * tenths // 10] for tenths in (1, 5, 9))
    if high - low >= LEAST_JITTER * median:
        return []
    return [Violation("retry", 0, f"{who} retry in step, after {low:.3f} to {high:.3f} s")]


def check_crowd(viewers: list[Findings], history: History) -> list[Violation]:
    broken = [violation for fault in history.faults for violation in check_fault(fault, viewers)]
    broken += check_jitter("the refused", (w for viewer in viewers for w in viewer.retry_waits))
    broken += check_jitter("victims", (w for viewer in viewers for w in viewer.recovery_waits))
    if history.slots:
        broken += check_caps(viewers, history.slots, history.end)
    if not any(viewer.frames for viewer in viewers):
        broken.append(Violation("audit", 0, "nobody received a frame"))
    return broken
