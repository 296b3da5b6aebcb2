# shellcheck shell=bash
# The steps that test.sh, check.sh and .ci/run are made of. Source it from the repository's root.
source scripts/setup.sh

cores=$(usable_cores)

build_everything() {
  build build all
  [[ web/node_modules -nt web/package-lock.json ]] ||
    (cd web && npm ci --no-audit --no-fund --loglevel=error)
}

# lint_files FILE...
lint_files() {
  local files=("$@")
  among() { printf '%s\n' "${files[@]}" | { grep -E "$@" || true; }; }
  each() { xargs --no-run-if-empty --delimiter '\n' "$@"; }
  say "Formatting, shell scripts and Python"
  among '\.(h|cpp)$' | each -n50 -P"$cores" clang-format --dry-run --Werror
  among . | { each grep -lE -m1 '^(#!.*\b(ba)?sh$|# shellcheck shell=)' || true; } |
    each shellcheck --external-sources
  { among '\.py$' && among -v '\.py$' | { each grep -lE -m1 '^#!.*python3' || true; }; } | each pyflakes3
  among '^tests/.*\.c?js$' | each -n1 -P"$cores" node --check
  among '\.py$' | { grep -v '^tests/' || true; } |
    each -n1 -P"$cores" mypy --strict --cache-dir=/dev/null --no-error-summary
}

lint_web() {
  say "TypeScript's linters and type check"
  (cd web && npm run lint)
}

# Reads the sources' names from standard input.
tidy() {
  say "clang-tidy"
  python3 -B scripts/tidy.py build "$(compile_jobs)"
}

# test_programs [CTEST_OPTION...]
test_programs() {
  say "Unit tests and simulations"
  run_ctest build --parallel "$cores" --exclude-regex '^end_to_end\.' "$@"
}

test_tools() {
  say "The audit's judge and the developers' scripts"
  python3 -B tests/audit/test_judge.py
  python3 -B tests/scripts/test_scripts.py
}

test_web() {
  say "The web player and the dashboard"
  (cd web && npm test)
}

# The steps from here on judge promises on the wall clock, so no other work may run beside them.

# Each needs about a third of a core.
test_clusters() {
  say "Real clusters"
  run_ctest build --parallel "$((cores < 14 ? cores : 14))" --tests-regex '^end_to_end\.'
}

test_shipping() {
  say "The Debian package and the multi-host scripts"
  # Configuring again would rewrite files that the steps beside this one read.
  cmake --build build --target deb
  tests/shipping/package_test.sh build
  tests/shipping/maintainer_test.sh
  tests/shipping/hosts_test.sh build/convoy
  python3 -B tests/shipping/test_verdict.py
  tests/shipping/verdict_test.sh build/convoy
}

test_bucket() {
  say "Lectures in a real S3 server"
  tests/library/run build "$(((cores + 7) / 8))" bucket
}

# Conversions give way to all other work, so they would starve on cores that another step keeps busy.
test_studios() {
  say "Studios, with a folder and with a bucket"
  tests/library/run build "$(((cores + 4) / 5))" studio own_library viewings
}

test_browsers() {
  say "Real browsers"
  (cd web && CONVOY=$PWD/../build/convoy npm run test:browser)
}

test_open_bugs() {
  say "The scripts of open bugs"
  tests/open_bugs/run
}

# The first three mostly wait, so a large machine runs them at once, each on cores of its own.
test_on_the_clock() {
  if ((cores < 32)); then
    test_clusters
    test_shipping
    test_bucket
  else
    side_by_side clusters_apart shipping_apart bucket_apart
  fi
  test_studios
  test_browsers
}
clusters_apart() { on_cores 0 18 test_clusters; }
shipping_apart() { on_cores 18 24 test_shipping; }
bucket_apart() { on_cores 24 32 test_bucket; }

# on_cores FROM TO STEP keeps a step to that slice of the cores that this process may use.
on_cores() (
  python3 -c 'import os, sys
shell, start, end = map(int, sys.argv[1:])
os.sched_setaffinity(shell, sorted(os.sched_getaffinity(shell))[start:end])' "$BASHPID" "$1" "$2"
  "$3"
)

# side_by_side STEP... runs steps at once, if there are cores for that, and fails if any does.
side_by_side() {
  local step job jobs=() failed=0
  for step in "$@"; do
    "$step" &
    jobs+=($!)
    ((cores >= 8)) || wait $!
  done
  for job in "${jobs[@]}"; do wait "$job" || failed=1; done
  return "$failed"
}
