#!/usr/bin/env bash
# Real players on emulated networks: the table of rate violations in docs/networks.md.
# Usage: benchmarks/rate/run.sh [PATTERN]. It runs the rows whose names match, one after another.
# CONVOY is the program, SEED draws the traces and the losses, and RESULTS keeps the reports.
set -euo pipefail

convoy=${CONVOY:-$(dirname "$(realpath "$0")")/../../build/convoy}
results=${RESULTS:-$(mktemp -d)}
seed=${SEED:-1}
pattern=${1:-}

# row NAME WORKLOAD VIEWERS SECONDS FRAME_BYTES PROFILE...: without a buffer, and then with one.
row() {
  local name=$1 workload=$2 viewers=$3 seconds=$4 bytes=$5 buffer run
  shift 5
  for buffer in 0 600; do
    run=$name-$workload-$buffer
    [[ $run =~ $pattern ]] || continue
    "$convoy" workload "steady-$workload" --scale "$(jq -n "$viewers / 20000")" --seed "$seed" \
      --until "$seconds" | "${RESHAPE:-cat}" >"$results/$run.csv"
    # Exit code 1 is a broken promise, which is what the table counts.
    "$convoy" net "$@" --seed "$seed" -- "$convoy" bench --json --trace "$results/$run.csv" \
      --buffer "$buffer" --frame-bytes "$bytes" --edges 2 --from $((seconds / 2)) \
      >"$results/$run.json" 2>"$results/$run.log" || (($? == 1))
    jq -r --arg run "$run" '(.frames_shown / 25 / 3600) as $hours
      | [$run, ($hours | round), .rate_violations.socket, .rate_violations.screen,
         (.violations.rate / $hours * 100 | round / 100), .unexplained_outages, .refused,
         .streams_per_playing_viewer, .generator.read_lag_ms.max] | "| \(join(" | ")) |"' \
      "$results/$run.json"
  done
}

# As on release night, half of the viewers are alone on a lecture, and half start one together.
# shellcheck disable=SC2317
lone_and_crowded() {
  awk -F, -v OFS=, 'NR > 1 {
    n = substr($2, 2) + 0
    if (n % 2) $4 = n % 11000 + 1
    else if ($3 == "play") $5 = sprintf("%.2f", n * 7919 % 1000 / 100)
  } 1'
}

echo '| Run | Viewer-hours | Socket | Screen | A viewer-hour | Outages | Refused | Streams | Lag, ms |'
row clean brief 400 90 5000 clean
row fibre brief 400 90 5000 fibre
row distant brief 400 90 5000 rtt=100
for ms in 250 350; do
  row "hold$ms" brief 400 90 5000 "rtt=20,hold=$ms/25"
  row "nodes-hold$ms" brief 400 90 5000 clean --nodes "rtt=1,hold=$ms/15"
done
row nodes-blackout brief 400 90 5000 clean --nodes rtt=1,blackout=250/15
row nodes-loss brief 400 90 5000 clean --nodes rtt=1,loss=1
RESHAPE=lone_and_crowded row stalls study 1500 135 128 "rtt=2,stalls=$(dirname "$0")/stalls.csv"
row wifi brief 900 215 5000 wifi
row wifi study 900 255 5000 wifi
row thin brief 1000 195 128 rtt=40,loss=0.5
row thin study 1000 230 128 rtt=40,loss=0.5
# The lossy fifth has all of the violations, so its rate is five times the one that is printed.
RESHAPE=lone_and_crowded row minority study 4000 240 128 rtt=42,loss=0.5,share=20
row mobile brief 400 150 5000 mobile,outage=0
