#!/usr/bin/env bash
# Installs what is missing, builds build/convoy, and runs a local cluster with simulated viewers
# until Ctrl-C. Arguments go to `convoy up`.
set -euo pipefail
cd "$(dirname "$0")"
source scripts/setup.sh

install_packages run
build build convoy

cores=$(usable_cores)
viewers=$((cores < 8 ? cores * 500 : 4000))
say "Starting a local cluster with $viewers simulated viewers"
exec build/convoy up --viewers "$viewers" "$@"
