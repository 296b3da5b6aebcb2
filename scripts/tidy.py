#!/usr/bin/env python3
"""Runs clang-tidy on the sources that standard input lists.

    tidy.py BUILD_FOLDER JOBS

A source that passed is read again only once it, a header of it, its flags, the checks or clang-tidy
have changed. Passes are kept in the user's cache folder, and hold for every checkout.
"""

import functools
import hashlib
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import build_graph

TIDY = "clang-tidy-16"
PASSES = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"), "convoy", "tidy")


@functools.cache
def digest(path: str) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


def mark_of(source: build_graph.Source, version: str) -> Path:
    facts = [version, digest(".clang-tidy"), source.command]
    facts += [f"{path} {digest(path)}" for path in source.reads]
    text = "\n".join(sorted(fact.replace(os.getcwd(), ".") for fact in facts))
    return PASSES / hashlib.sha256(text.encode()).hexdigest()


def passes(build: Path, source: build_graph.Source, mark: Path) -> bool:
    command = [TIDY, "-p", str(build), "--quiet", source.path]
    run = subprocess.run(command, capture_output=True, text=True)
    if run.returncode != 0:
        print(run.stdout + run.stderr, flush=True)
    elif source.built:  # Otherwise its headers are unknown.
        mark.touch()
    return run.returncode == 0


def main() -> None:
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    build, jobs = Path(sys.argv[1]), int(sys.argv[2])
    listed = {os.path.abspath(path) for path in sys.stdin.read().splitlines()}
    version = subprocess.check_output([TIDY, "--version"], text=True)
    marks = {
        source: mark_of(source, version)
        for source in build_graph.sources(build)
        if source.path in listed and source.path.endswith(".cpp")
    }
    unread = [source for source, mark in marks.items() if not mark.exists()]
    print(f"{len(unread)} of {len(marks)} sources to read", flush=True)
    PASSES.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(jobs) as pool:
        verdicts = list(pool.map(lambda source: passes(build, source, marks[source]), unread))
    sys.exit(0 if all(verdicts) else 1)


if __name__ == "__main__":
    main()
