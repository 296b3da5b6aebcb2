#!/bin/bash
# Benchmarks the position store with real processes on this machine. Every answer is checked, and
# each scenario ends by reading every position back.
#
#   benchmarks/store/run.sh writes|catch-up|damage|operations|disaster|full-disk
#
# Needs the targets convoy and store_load, and about 500 bytes of disk under $TMPDIR a position.
set -euo pipefail
# shellcheck source=benchmarks/store/cluster.sh
source "$(dirname "$0")/cluster.sh"

positions=${POSITIONS:-20000000}
runs=${RUNS:-3}

# Waits until the replicas have read each other's logs and compacted their files.
fill_and_settle() {
  load fill --positions "$positions" --threads 2
  until [[ $(busiest_threads sleep 5) =~ ^replica\ 0:\ [0-9]% ]]; do :; done
}

# Each viewer saves every 5 s, and each edge is a client. LOADS lists VIEWERS:EDGES.
writes() {
  start_store "${SHARDS:-1}" "${REPLICAS:-5}"
  fill_and_settle
  local each run seconds=${SECONDS_EACH:-20}
  for each in ${LOADS:-90000:32 300000:100}; do
    for ((run = 0; run < runs; run++)); do
      echo "${each%:*} viewers on ${each#*:} edges"
      busiest_threads load write --rate $((${each%:*} / 5)) --active "${each%:*}" \
        --threads "${each#*:}" --seconds "$seconds"
    done
  done
}

# The load of 90,000 viewers, or RATE saves a second, while a command runs.
under_load() {
  local seconds=$1
  shift
  load write --rate "${RATE:-18000}" --active $((5 * ${RATE:-18000})) --seconds "$seconds" &
  local writer=$!
  "$@"
  wait $writer
}

restart() {
  start_node "$1"
  await_serving "$1"
}

absence() {
  kill_node 0
  sleep 30
  timed "catch-up after 30 s away" restart 0
}

catch_up() {
  start_store 1
  load fill --positions "$positions" --threads 2
  local run
  # The fill has run faster than replicas read each other's logs, so this one has more to do.
  echo "straight after the fill:"
  under_load 60 absence
  echo "at steady load:"
  for ((run = 0; run < runs; run++)); do under_load 40 absence; done
  kill_node 0
  rm -r "$folder/data-0"
  under_load 100 timed "catch-up with an empty disk" restart 0
  kill_node 0 && kill_node 1 && kill_node 2
  start_node 1 && start_node 2
  timed "all three start together" restart 0
  await_serving 1 && await_serving 2
  kill_node 1 # So that every read needs the replica that came back.
}

# Overwrites four bytes in the middle of a replica's largest table file.
damage_a_table() {
  local size file
  read -r size file < <(find "$folder/data-$1" -maxdepth 1 -name '*.sst' -printf '%s %p\n' | sort -rn)
  printf oops | dd of="$file" bs=1 seek=$((size / 2)) conv=notrunc status=none
}

all_serving() { await_serving 1 && await_serving 2 && await_serving 0; }

salvages() { grep -c salvaged "$folder/store-0.log" || true; }

# Replica 1 restarts beside a damaged replica 0, first with its own disk and then with an empty one.
# The second time replica 2 has missed 10 s of saves, which survive only on the damaged disk.
damage() {
  start_store 1
  fill_and_settle
  damage_a_table 0
  kill_node 1
  under_load 20 timed "a restart beside a damaged replica" restart 1
  load verify --threads 2 # These reads find the damage, if no save has.
  all_serving
  kill_node 2
  under_load 10 true
  damage_a_table 0
  kill_node 1
  rm -r "$folder/data-1"
  start_node 1 && start_node 2
  timed "an empty disk beside a damaged one and one that was away" all_serving
  grep -E 'is damaged|salvaged|caught up' "$folder/store-0.log"
  (($(salvages) == 2)) || { echo "the damage was not met both times" && exit 1; }
  kill_node 2
}

operations() {
  start_store 1
  fill_and_settle
  local convoy=$build/convoy node
  for node in 3 4 5 6; do start_node $node; done
  under_load 30 timed backup "$convoy" positions backup "$folder/backup"
  du -h "$folder/backup" | cut -f1
  under_load 60 timed add-shard "$convoy" positions add-shard "$(address 3)" "$(address 4)" "$(address 5)"
  kill_node 0
  under_load 30 timed replace "$convoy" positions replace "$(address 0)" "$(address 6)"
  under_load 60 timed restore "$convoy" positions restore "$folder/backup" --without-ledger
  kill_node 1
}

await_whole() {
  until "$build/convoy" positions status 2>/dev/null | grep 'is whole' >/dev/null; do sleep 0.1; done
}

# A restart, an empty disk, a backup, and its restore into a new store, with five idle replicas.
disaster() {
  start_store 1 5
  fill_and_settle
  local convoy=$build/convoy node
  kill_node 0
  timed "a restart" restart 0
  timed "the check of its files" await_whole
  kill_node 0
  rm -r "$folder/data-0"
  timed "a start with an empty disk" restart 0
  timed backup "$convoy" positions backup "$folder/backup"
  for node in 0 1 2 3 4; do kill_node $node && rm -r "$folder/data-$node"; done
  for node in 0 1 2 3 4; do start_node $node; done
  "$convoy" positions found >/dev/null
  await_whole
  timed restore "$convoy" positions restore "$folder/backup" --without-ledger
}

fill_disk_and_free_it() {
  local round
  for ((round = 0; round < 8; round++)); do
    sleep 2
    # Leaves a different scrap free each time, so that the log, a flush or a compaction fails.
    head -c $((RANDOM * 600)) /dev/zero >"$folder/data-0/scrap"
    cat /dev/zero >"$folder/data-0/ballast" 2>/dev/null || rm "$folder/data-0/scrap"
    sleep 5
    "$build/convoy" positions status | grep "$(address 0)"
    rm "$folder/data-0/ballast"
    await_serving 0
  done
}

# Mounts a small file system, so run it under `unshare --mount`.
full_disk() {
  mkdir "$folder/data-0"
  mount -t tmpfs -o size=600m none "$folder/data-0"
  trap 'umount --lazy "$folder/data-0"; clean_up' EXIT
  start_store 1
  positions=1000000
  load fill --positions "$positions"
  RATE=60000 under_load 75 fill_disk_and_free_it
  kill_node 1
}

case ${1:-} in
  writes) writes ;;
  catch-up) catch_up ;;
  damage) damage ;;
  operations) operations ;;
  disaster) disaster ;;
  full-disk) full_disk ;;
  *) echo "usage: $0 writes|catch-up|damage|operations|disaster|full-disk" >&2 && exit 2 ;;
esac
load verify --threads 2
