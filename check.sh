#!/usr/bin/env bash
# Lints and tests what has changed since a commit, committed or not. .ci/run checks everything.
#
#   ./check.sh [--busy] [COMMIT]
#
# COMMIT is by default where this branch left its upstream, or `main`. --busy leaves out the tests
# that are judged on the clock, for a machine that has other work.
set -euo pipefail
cd "$(dirname "$0")"
source scripts/steps.sh

busy=false
if [[ ${1:-} == --busy ]]; then busy=true && shift; fi
upstream=$(git rev-parse --verify --quiet '@{upstream}' 2>/dev/null || echo main)
base=$(git merge-base HEAD "${1:-$upstream}")
changed=$(git diff --name-only --no-renames "$base" && git ls-files --others --exclude-standard)
if [[ -z $changed ]]; then
  say "Nothing has changed since ${base:0:8}. To check the last commit: ./check.sh HEAD~1"
  exit
fi
touches() { grep -v '\.md$' <<<"$changed" | grep -E "$1" >/dev/null; }
affected() { python3 -B scripts/affected.py "$1" build <<<"$changed"; }

install_packages run test lint
mapfile -t present < <(while read -r file; do [[ ! -f $file ]] || echo "$file"; done <<<"$changed")
lint_files "${present[@]}"
build_everything

programs=$(affected tests | { grep -vx end_to_end || true; } | paste -sd'|')
tidy_affected() { affected sources | tidy; }
test_affected() { test_programs --tests-regex "^($programs)\."; }
steps=(tidy_affected)
if [[ -n $programs ]]; then steps+=(test_affected); fi
if touches '^(scripts|tests/(audit|scripts))/'; then steps+=(test_tools); fi
if touches '^tests/model/(run|.*\.pml)'; then steps+=(tests/model/run); fi
if touches '^(web|tests/scenarios)/'; then steps+=(lint_web test_web); fi
side_by_side "${steps[@]}"
if $busy; then
  say "The change passed, but for the tests on the clock, which did not run"
  exit
fi

if touches '^(src|tests/end_to_end)/'; then test_clusters; fi
if touches '^(packaging|scripts/hosts|tests/shipping)/'; then test_shipping; fi
if touches '^(src/adapters/(media|s3|sandbox|uploads)|src/app/studio|src/protocol/viewings|tests/library)/'; then
  test_bucket
  test_studios
fi
if touches '^(web|src/app/site|src/protocol/wire)/'; then test_browsers; fi
if touches '^tests/open_bugs/'; then test_open_bugs; fi
say "The change passed"
