#!/usr/bin/env python3
"""Judges records of `convoy load --record`, given the faults that were caused."""

import argparse
import gc
import json
import math
import os
import sys
from multiprocessing import get_context
from pathlib import Path

from findings import Findings
from history import History
from record import parse, rows_by_student
from report import describe, sum_up
from viewer import judge_viewer

SHARE_BYTES = 500 << 20  # A process holds its share in memory.


def judge_share(path: Path, history: History, share: int, shares: int) -> list[Findings]:
    gc.disable()  # Millions of rows and no cycles: collecting would double the time.
    rows = rows_by_student(path, share, shares)
    return [judge_viewer(student, parse(lines), history) for student, lines in rows.items()]


def judge_records(paths: list[Path], history: History) -> list[Findings]:
    """Each student's rows must all be in one file, as they are in the parts of a load."""
    cores = len(os.sched_getaffinity(0))
    sizes = [path.stat().st_size for path in paths]
    tasks = []
    for path, size in zip(paths, sizes):
        shares = max(min(cores * size // max(sum(sizes), 1), 8), math.ceil(size / SHARE_BYTES), 1)
        tasks += [(path, history, share, shares) for share in range(shares)]
    # At the lowest priority, as another scenario may be running on the same cores.
    with get_context("spawn").Pool(min(cores, len(tasks)), os.nice, (19,)) as pool:
        return [found for part in pool.starmap(judge_share, tasks, 1) for found in part]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path, help="JSON: the run's end and its faults")
    parser.add_argument("records", type=Path, nargs="+", help="one for each part; .csv or .csv.gz")
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    try:
        history = History.read(options.history)
    except (OSError, ValueError, TypeError) as error:
        parser.error(f"{options.history}: {error}")
    try:
        result = sum_up(judge_records(options.records, history), history, [])
    except (OSError, ValueError, EOFError) as error:
        parser.error(f"cannot read a record: {error}")
    print(json.dumps(result) if options.json else describe(result))
    return int(bool(result["violations"]))


if __name__ == "__main__":
    sys.exit(main())
