"""What a finished Ninja build knows of the files that each source and program was made from."""

import json
import os
import subprocess
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Source:
    """One compiled file. `reads` has it and, if it has been built, every header that it includes."""

    path: str
    command: str
    object_file: str
    built: bool
    reads: frozenset[str]


def _ninja(build: Path, *words: str) -> list[str]:
    return subprocess.check_output(["ninja", "-C", build, "-t", *words], text=True).splitlines()


def _absolute(build: Path, path: str) -> str:
    return os.path.realpath(build / path)


def sources(build: Path) -> list[Source]:
    reads: dict[str, list[str]] = {}
    for line in filter(None, _ninja(build, "deps")):
        if line.startswith(" "):
            next(reversed(reads.values())).append(line.strip())
        else:
            reads[line.partition(": #deps")[0]] = []
    absolute = {path: _absolute(build, path) for path in set().union(*reads.values())}
    found = []
    for entry in json.loads((build / "compile_commands.json").read_text()):
        output = entry["command"].split(" -o ")[1].split()[0]
        made = os.path.realpath(Path(entry["directory"], output))
        output = os.path.relpath(made, build.resolve())
        file = os.path.realpath(entry["file"])
        paths = frozenset([file, *(absolute[path] for path in reads.get(output, []))])
        found.append(Source(file, entry["command"], made, output in reads, paths))
    return found


def inputs(build: Path, target: str) -> set[str]:
    """All that must be there before the target is made, headers excepted."""
    return {_absolute(build, path) for path in _ninja(build, "inputs", target)}
