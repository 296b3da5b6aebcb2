#!/usr/bin/env bash
# Runs the three builds at once, each on eight cores of its own, and prints their processor seconds.
set -euo pipefail
cd "$(dirname "$0")/../.."
build-tuned/plain workload release-night --scale 1 --seed "$RANDOM" --until 70 >build-tuned/trace.csv
first=0
for name in $(shuf -e plain linked guided); do
  taskset -c "$first-$((first + 7))" scripts/own-network "build-tuned/$name" bench --trace build-tuned/trace.csv --tls \
    --until 70 --json >"build-tuned/$name.json" 2>"build-tuned/$name.log" &
  first=$((first + 8))
done
wait
for name in plain linked guided; do
  jq -c --arg name "$name" '[$name, (.cluster.roles | map_values(.cpu_seconds)), (.violations | add)]' "build-tuned/$name.json"
done
