#!/usr/bin/env bash
# Simulates every figure of docs/merging.md: prints its tables and redraws its plot.
# Usage: benchmarks/merging/run.sh [CONVOY]. It needs jq and gnuplot, and about 90 core-minutes.
set -euo pipefail

here=$(dirname "$(realpath "$0")")
convoy=$(realpath "${1:-$here/../../build/convoy}")
results=$(mktemp -d)
trap 'rm -r "$results"' EXIT

# No setting was tuned on these seeds.
seeds=(101 102 103)
rivals=(none odd-even simple greedy snapshot s2)
steady='--from 3600 --to 5400'
declare -A cases=(
  [brief]="--workload steady-brief $steady --buffer 0"
  [study]="--workload steady-study $steady --buffer 0"
  [buffered]="--workload steady-study $steady"
  [night]='--workload release-night --from 900 --to 3300'
  [rough]='--workload rough --from 300 --to 1800'
)

# job TABLE ROW CASE FLAGS...: one line of work for each seed.
job() {
  local table=$1 row=$2 name=$3 seed
  shift 3
  for seed in "${seeds[@]}"; do echo "$table $row $name ${cases[$name]} $* --seed $seed"; done
}

# The rivals run without send-ahead, which is their best.
list_jobs() {
  local name policy value
  for name in night rough brief study buffered; do
    for policy in "${rivals[@]}"; do job policies "$policy" "$name" --policy "$policy" --lead 0; done
    job policies snapshot-10s "$name" --policy snapshot --period 10 --horizon 3600 --lead 0
    job policies convoy-no-lead "$name" --lead 0
    job policies convoy "$name" --policy convoy
    for value in 3 4 4.5 4.8; do job steering "$value" "$name" --steering "$value"; done
  done
  for name in night buffered; do
    for value in 0 30 120 300 600 900; do job buffers "$value" "$name" --buffer "$value"; done
  done
  for name in brief study buffered; do
    for value in 1 10 20; do job edges "$value" "$name" --edges "$value"; done
    for value in 0.0015 0.005 0.015 0.05 0.15 0.5 1; do
      for policy in "${rivals[@]}"; do
        job "curve-$policy" "$value" "$name" --policy "$policy" --lead 0 --scale "$value"
      done
      job curve-convoy "$value" "$name" --scale "$value"
    done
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

echo "Simulating $(list_jobs | wc -l) runs" >&2
list_jobs | nl -n rz | xargs -L 1 -P "$(nproc)" bash -o pipefail -c 'simulate "$@"' _

query() { cat "$results"/*.json | jq -rs -L "$here" "include \"tables\"; $1"; }
query tables
query curves >"$results/curves.dat"
gnuplot -c "$here/plot.gp" "$results/curves.dat" >"$here/../../docs/merging.svg"
