#!/usr/bin/env bash
# Release night in three zones on this machine alone. `run.sh --help` gives the usage.
exec python3 -B "$(dirname "$(realpath "$0")")/rows.py" "$@"
