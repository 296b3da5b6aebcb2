#!/usr/bin/env bash
# Installs what is missing, builds everything, and runs all the tests.
set -euo pipefail
cd "$(dirname "$0")"
source scripts/setup.sh

install_packages run test
build build all
(cd web && npm ci --no-audit --no-fund --loglevel=error)
cores=$(usable_cores)

say "Unit tests and simulations"
run_ctest build --parallel "$cores" --exclude-regex '^end_to_end\.'
say "The audit's judge"
python3 tests/audit/test_judge.py
say "The web player and the dashboard"
(cd web && npm test)

# These judge promises on the wall clock, so nothing else runs beside them. Each needs about a
# third of a core.
say "Real clusters"
run_ctest build --parallel "$((cores < 14 ? cores : 14))" --tests-regex '^end_to_end\.'
say "The Debian package and the multi-host scripts"
build build deb
tests/shipping/package_test.sh build
tests/shipping/hosts_test.sh build/convoy
python3 -B tests/shipping/test_verdict.py
tests/shipping/verdict_test.sh build/convoy

# Both mostly wait, so they run side by side where each can have cores of its own.
say "Lectures in a real S3 server, and real browsers"
tests/library/run build &
bucket=$! status=0
((cores >= 8)) || wait "$bucket"
(cd web && CONVOY=$PWD/../build/convoy npm run test:browser) || status=$?
wait "$bucket"
((status == 0))
say "All tests passed"
