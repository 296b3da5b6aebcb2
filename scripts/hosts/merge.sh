#!/usr/bin/env bash
# Judges a run from the hosts' output folders. `merge.sh --help` gives the usage.
exec python3 -B "$(dirname "$(realpath "$0")")/merge.py" "$@"
