#!/usr/bin/env bash
# Installs what is missing, builds everything, and runs all the tests.
set -euo pipefail
cd "$(dirname "$0")"
source scripts/steps.sh

install_packages run test
build_everything
side_by_side test_programs test_tools test_web
test_on_the_clock
test_open_bugs
say "All tests passed"
