"""Order and content at the socket, and where the frames came from."""

from findings import Findings, Handover, Run
from history import History
from record import (
    ACTIONS,
    FRAME_BYTES,
    FRAME_RATE,
    LECTURE_FRAMES,
    Event,
    checksum,
    frames_a_second,
)


def follow_socket(events: list[Event], history: History, found: Findings) -> list[Run]:
    lecture, server, life, acted, end = -1, "", 0, False, history.end
    due: int | None = None
    runs = [run := Run(FRAME_RATE, end=end)]
    for time, kind, values in events:
        if kind == "shown":
            if due is None or int(values[0]) >= due and not any_holds(runs, int(values[0])):
                found.broke("order", time, f"screen: frame {values[0]} was never received")
        elif kind == "received":
            frame = int(values[0])
            if due is not None and frame != due:
                found.broke("order", time, f"socket: frame {frame} in place of {due}")
            if (int(values[2]), int(values[3])) != (FRAME_BYTES, checksum(lecture, frame)):
                found.broke("order", time, f"socket: frame {frame} has the wrong content")
            due = frame + 1
            run.times.append(time)
            run.frames.append(frame)
            if due == LECTURE_FRAMES:
                run.end = time
            slots = run.nominal / FRAME_RATE
            found.streams.setdefault((values[1], server, life), [time, time, slots])[1] = time
        elif kind in ACTIONS:
            lecture, acted = int(values[0]) if kind == "play" else lecture, True
        elif kind in ("absorbed", "refused"):
            acted = False
        elif kind == "served_by":
            server, life = values[1], history.returns(values[1], time)
        elif kind == "rewound":
            due = int(values[0])
        elif kind == "feed_halted" or (kind == "feed_started" and values[3] == "false"):
            run.end = min(run.end, time)
            runs.append(run := Run(run.nominal, end=end))
            if kind == "feed_started":
                run.nominal = frames_a_second(values[1])
                due = int(values[0]) if values[0] else None
                found.moves += [time] if acted else []
                acted = False
    found.frames = sum(len(run.times) for run in runs)
    return runs


def follow_edges(events: list[Event], found: Findings) -> None:
    """A change of edge that the viewer did not ask for is a handover."""
    path: list[str] = []
    admitted = False
    for time, kind, values in events:
        if kind == "received" and admitted:
            found.admissions.append(time)
            admitted = False
        elif kind in ("feed_started", "feed_halted"):
            path, admitted = [], kind == "feed_started"
        elif kind == "served_by" and path[-1:] != values[:1]:
            found.handovers += [Handover(time, path, values[0])] if path else []
            path = [*path, values[0]]


def any_holds(runs: list[Run], frame: int) -> bool:
    return any(run.frames and run.frames[0] <= frame <= run.frames[-1] for run in runs)
