"""Finds a server's processes, keeps them on their cores, and reads their processor time."""

import os
from contextlib import suppress
from pathlib import Path


def threads_of(pid: int) -> list[Path]:
    return list(Path(f"/proc/{pid}/task").iterdir())


def family_of(pid: int) -> list[int]:
    children: list[str] = []
    for thread in threads_of(pid):
        with suppress(FileNotFoundError, ProcessLookupError):  # It has just ended.
            children += (thread / "children").read_text().split()
    return [pid, *(each for child in children for each in family_of(int(child)))]


def confine(pid: int, cores: list[int]) -> None:
    for thread in threads_of(pid):
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), cores)


def cpu_seconds(pids: list[int]) -> float:
    fields = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(each[11]) + int(each[12]) for each in fields) / os.sysconf("SC_CLK_TCK")


def first_threads_seconds(pids: list[int]) -> float:
    return sum(int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) for pid in pids) / 1e9
