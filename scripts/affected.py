#!/usr/bin/env python3
"""Prints the C++ sources, or the test programs, that the files on standard input affect.

    affected.py sources|tests BUILD_FOLDER

A test program is affected by its code and libraries, and by its data. A change to the build's
rules affects all that they cover.
"""

import os
import re
import sys
from pathlib import Path

import build_graph

RULES = ("/CMakeLists.txt", "/.clang-tidy")


def lies_in(path: str, places: set[str]) -> bool:
    return any(Path(path).is_relative_to(place) for place in places)


def affected_sources(
    build: Path, sources: list[build_graph.Source], changed: set[str]
) -> list[build_graph.Source]:
    root = os.getcwd()
    generated = {
        path.replace(f"{root}/src", f"{build.absolute()}/generated").replace(".proto", ".pb.h")
        for path in changed
    }
    ruled = {os.path.dirname(path) for path in changed if path.endswith(RULES)}
    if any(path.endswith(".cmake") for path in changed):
        ruled.add(root)
    stale = changed | generated
    return [source for source in sources if source.reads & stale or lies_in(source.path, ruled)]


def data_of(source: build_graph.Source) -> list[str]:
    """Its own folder, and the files and folders that its macros name."""
    named = re.findall(r'-D\w+=\\"(/[^\\]+)', source.command)
    return [os.path.dirname(source.path), *(os.path.realpath(path) for path in named)]


def affected_tests(build: Path, changed: set[str]) -> list[str]:
    sources = build_graph.sources(build)
    stale = changed | {source.object_file for source in affected_sources(build, sources, changed)}
    names = []
    for program in sorted(path.name for path in build.glob("*_test")):
        own = [source for source in sources if f"/{program}.dir/" in source.object_file]
        data = {path for source in own for path in data_of(source)}
        if build_graph.inputs(build, program) & stale or any(lies_in(path, data) for path in changed):
            names.append(program.removesuffix("_test"))
    return names


def main() -> None:
    if len(sys.argv) != 3 or sys.argv[1] not in ("sources", "tests"):
        sys.exit(__doc__)
    build = Path(sys.argv[2])
    changed = {os.path.abspath(path) for path in sys.stdin.read().splitlines() if path}
    if sys.argv[1] == "sources":
        lines = [each.path for each in affected_sources(build, build_graph.sources(build), changed)]
    else:
        lines = affected_tests(build, changed)
    print(*lines, sep="\n")


if __name__ == "__main__":
    main()
