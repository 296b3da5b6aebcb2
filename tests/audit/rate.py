"""The rate promise, for one run at the socket or on the screen."""

import math
from bisect import bisect_left, bisect_right
from itertools import pairwise

from findings import Findings, Run
from history import Span

WINDOW = 10.0
TOLERANCE = 0.05
SILENCE = 1.0  # No 10 s window survives such a gap, even if the rest of it runs 5% fast.


def check_rate(where: str, run: Run, breaks: list[Span], found: Findings) -> None:
    """Only `breaks` are excused: frames are owed up to each, and again from its end."""
    if not run.times:
        return
    start = run.times[0]
    for broken, mended in sorted(breaks):
        if broken < run.end and mended >= start:
            # What arrives in the very instant of a handover to a failed node is that node's.
            check_stretch(where, run, start, math.nextafter(broken, 0), found)
            start = mended
    check_stretch(where, run, start, run.end, found)


def check_excess(where: str, run: Run, breaks: list[Span], found: Findings) -> None:
    """A stream server's failure excuses no window with too many frames."""
    for i, time in enumerate(run.times):
        if any(broken < time + WINDOW and time < mended for broken, mended in breaks):
            continue
        j = bisect_left(run.times, time + WINDOW, i)
        if j - i > run.nominal * WINDOW * (1 + TOLERANCE):
            return found.broke("rate", time, f"{where}: {j - i} frames in the next 10 s")


def check_stretch(where: str, run: Run, start: float, end: float, found: Findings) -> None:
    times = run.times[bisect_left(run.times, start) : bisect_right(run.times, end)]
    for last, following in pairwise([start, *times, end]):
        if following - last > SILENCE:
            return found.broke("rate", last, f"{where}: silent for {following - last:.2f} s")
    worst, when = 0.0, 0.0
    for i, time in enumerate(times):
        if time + WINDOW > end:
            break
        j = bisect_left(times, time + WINDOW, i)
        # Past the last frame, the best that could still happen is one at the very end.
        error = (j - i) / ((times[j] if j < len(times) else end) - time) / run.nominal - 1
        if abs(error) > abs(worst) and (j < len(times) or error < 0):
            worst, when = error, time
    found.worst_rate = max(found.worst_rate, abs(worst))
    if abs(worst) > TOLERANCE:
        return found.broke("rate", when, f"{where}: {worst:+.2%} over the next 10 s")
    check_counts(where, run.nominal * WINDOW, times, end, found)


def check_counts(where: str, due: float, times: list[float], end: float, found: Findings) -> None:
    """The fullest 10 s start at a frame or end with the run. The emptiest start just after one."""
    if not times or times[0] + WINDOW > end:
        return
    for start in [time for time in times if time + WINDOW <= end] + [end - WINDOW]:
        for side in bisect_left, bisect_right:
            count = side(times, start + WINDOW) - side(times, start)
            found.worst_rate = max(found.worst_rate, abs(count / due - 1))
            if abs(count - due) > due * TOLERANCE:
                return found.broke("rate", start, f"{where}: {count} frames in the next 10 s")
