#!/usr/bin/env bash
# Simulates every figure of docs/merging.md: prints its tables and redraws its plot.
# Usage: benchmarks/merging/run.sh [CONVOY]. It needs jq and gnuplot, and about an hour of one core.
set -euo pipefail

here=$(dirname "$(realpath "$0")")
convoy=$(realpath "${1:-$here/../../build/convoy}")
results=$(mktemp -d)
trap 'rm -r "$results"' EXIT

rivals=(none odd-even simple greedy snapshot s2)
steady='--from 3600 --to 5400'
declare -A cases=(
  [brief]="--workload steady-brief $steady --buffer 0"
  [study]="--workload steady-study $steady --buffer 0"
  [buffered]="--workload steady-study $steady"
  [night]='--workload release-night --from 900 --to 3300'
  [rough]='--workload rough --from 300 --to 1800'
)

# job SEEDS TABLE ROW CASE FLAGS...: one line of work for each seed. No setting was tuned on these.
job() {
  local seeds=$1 table=$2 row=$3 name=$4 seed
  shift 4
  for seed in $(seq 101 $((100 + seeds))); do
    echo "$table $row $name ${cases[$name]} $* --seed $seed"
  done
}

# The rivals run without send-ahead, which is their best.
list_workload_jobs() {
  local name policy value
  for name in night rough brief study buffered; do
    for policy in none odd-even simple greedy; do
      job 1 policies "$policy" "$name" --policy "$policy" --lead 0
    done
    for policy in snapshot s2; do job 3 policies "$policy" "$name" --policy "$policy" --lead 0; done
    job 3 policies convoy-no-lead "$name" --lead 0
    job 3 policies convoy "$name" --policy convoy
    for value in 100 265 360; do job 1 delay "$value" "$name" --delay "$value"; done
  done
  for name in night buffered; do
    for value in 0 120 600 900; do job 1 buffers "$value" "$name" --buffer "$value"; done
  done
  for name in brief study buffered; do
    for value in 1 10 20; do job 1 edges "$value" "$name" --edges "$value"; done
  done
}

# Small lectures are noisy, so they get more seeds. Sizes are written as SCALE:SEEDS.
list_size_jobs() {
  local name policy size scale seeds
  for name in brief study buffered; do
    for size in 0.0015:200 0.005:60 0.015:30 0.05:20 0.15:6 0.5:3 1:1; do
      scale=${size%:*} seeds=${size#*:}
      for policy in "${rivals[@]}"; do
        job "$seeds" "curve-$policy" "$scale" "$name" --policy "$policy" --lead 0 --scale "$scale"
      done
      job "$seeds" curve-convoy "$scale" "$name" --scale "$scale"
    done
  done
  for size in 0.005:100 0.015:100 0.05:40 0.25:12; do
    scale=${size%:*} seeds=${size#*:}
    for policy in snapshot s2; do
      job "$seeds" "paired-$policy" "$scale" buffered --policy "$policy" --lead 0 --scale "$scale"
    done
    job "$seeds" paired-convoy-no-lead "$scale" buffered --lead 0 --scale "$scale"
    job "$seeds" paired-convoy "$scale" buffered --scale "$scale"
  done
}

simulate() {
  local number=$1 table=$2 row=$3 name=$4
  shift 4
  "$convoy" sim --json "$@" 2> >(grep -v ' info ' >&2) |
    jq -c --arg table "$table" --arg row "$row" --arg case "$name" \
      '{$table, $row, $case} + .' >"$results/$number.json"
}
export -f simulate
export convoy results

work=$(list_workload_jobs && list_size_jobs)
echo "Simulating $(wc -l <<<"$work") runs" >&2
nl -n rz <<<"$work" | xargs -L 1 -P "$(nproc)" bash -o pipefail -c 'simulate "$@"' _

query() { cat "$results"/*.json | jq -rs -L "$here" "include \"tables\"; $1"; }
query tables
query curves >"$results/curves.dat"
gnuplot -c "$here/plot.gp" "$results/curves.dat" >"$results/plot.svg"
cp "$results/plot.svg" "$here/../../docs/merging.svg"
