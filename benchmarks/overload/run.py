#!/usr/bin/env python3
"""Overloads real nodes in the ways that docs/admission.md lists, and prints a line for each.

Needs root, four cores (five for a row with two busy edges) and iproute2. Every run has network
namespaces of its own, with no way out.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from rows import ROWS
from trial import Trial


def run_isolated(name: str, options: argparse.Namespace) -> bool:
    """No node outlives the namespaces."""
    folder = Path(tempfile.mkdtemp(prefix=f"convoy-overload-{name}-"))
    command = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
    command += [sys.executable, "-B", __file__, *sys.argv[1:], f"--inside={name}:{folder}"]
    environment = {key: text for key, text in os.environ.items() if not key.startswith("CONVOY_")}
    clean = subprocess.run(command, env=environment, check=False).returncode == 0
    if options.keep or not clean:
        print(f"  see {folder}", flush=True)
    else:
        shutil.rmtree(folder)
    return clean


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows", nargs="*", help=f"default: {' '.join(ROWS)}")
    parser.add_argument("--program", type=Path, default=Path(__file__).parents[2] / "build/convoy")
    parser.add_argument("--frame-bytes", type=int, default=7500)
    parser.add_argument("--mbit-s", type=float, help="of a link: 200, or 30 with small frames")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--limit", type=int, help="about how many viewers the short nodes hold")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keep", action="store_true", help="the logs of clean runs too")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if unknown := set(options.rows) - set(ROWS):
        parser.error(f"no such row: {', '.join(unknown)}")
    if not options.inside:
        results = [run_isolated(name, options) for name in options.rows or ROWS]
        return 0 if all(results) else 1
    name, folder = options.inside.split(":", 1)
    result = Trial(ROWS[name], Path(folder), options).perform()
    heading = {"row": name, "frame_bytes": options.frame_bytes, "tls": options.tls}
    print(json.dumps(heading | result), flush=True)
    return 1 if result["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())
