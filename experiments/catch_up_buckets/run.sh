#!/bin/bash
# Compares sizes of digest bucket, up to copying everything. Each time, the replica comes back with
# the same disk, which lacks 30 s of 90,000 viewers' saves.
# Needs the targets convoy, store_load and catch_up_buckets.
set -euo pipefail
# shellcheck source=benchmarks/store/cluster.sh
source "$(dirname "$0")/../../benchmarks/store/cluster.sh"

start_store 1
load fill --positions "${POSITIONS:-20000000}" --threads 2
kill_node 0
load write --rate 18000 --active 90000 --seconds 30
for size in ${SIZES:-2 8 64 1000000 2 8 64 1000000 2 8 64 1000000}; do
  cp -r "$folder/data-0" "$folder/trial"
  "$build/catch_up_buckets" "$(address 0)" "$folder/trial" "$size" | tail -n 1
  rm -r "$folder/trial"
done
