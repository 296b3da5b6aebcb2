#!/usr/bin/env bash
# Measures the last hop for docs/multicast.md, and prints one line of JSON. It needs root.
#
#   run.sh multicast|unicast WORKLOAD VIEWERS FRAME_BYTES [LOSS_PER_MILLE [KILL_AN_EDGE_AT]]
#
# The cluster and the players are in two new network namespaces, joined by one link and to nothing
# else. The players have two thirds of the cores, which also do the link's receiving and copying,
# so that the edges are not charged for it. Variables: SEED, EDGES, and FROM and TO (the span).
set -euo pipefail
[[ ${INSIDE:-} ]] || INSIDE=1 exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"
mount -t sysfs sysfs /sys
root=$(realpath "$(dirname "$0")/../..")
readonly root mode=$1 workload=$2 viewers=$3 frame_bytes=$4 loss=${5:-0} kill_at=${6:-}
readonly from=${FROM:-200} to=${TO:-260} cluster=10.99.0.1 players=10.99.0.2
export CONVOY=${CONVOY:-$root/build/convoy}
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

mkdir -p /run/netns && mount -t tmpfs tmpfs /run/netns
ip netns add players
there() { ip netns exec players "$@"; }
ip link add wire type veth peer name wire netns players
ip address add $cluster/24 dev wire && ip link set wire up && ip link set lo up
there sh -c "ip address add $players/24 dev wire && ip link set wire up && ip link set lo up"
# One host stands for thousands, so it needs room for all their groups.
there sysctl -q net.ipv4.igmp_max_memberships=20000
read -r own_cores their_cores their_mask their_count < <(python3 -c '
import os
cores = sorted(os.sched_getaffinity(0))
own, theirs = cores[: len(cores) // 3], cores[len(cores) // 3 :]
mask = f"{sum(1 << core for core in theirs):x}"
print(",".join(map(str, own)), ",".join(map(str, theirs)), mask, len(theirs))')
taskset --pid --cpu-list "$own_cores" $$ >/dev/null
there sh -c "echo $their_mask >/sys/class/net/wire/queues/rx-0/rps_cpus"
if ((loss > 0)); then
  # A packet of many segments would be lost whole.
  ip link set wire gso_max_segs 1
  for hook in input output; do
    there nft "add table ip loss; add chain ip loss $hook { type filter hook $hook priority 0; };
      add rule ip loss $hook numgen random mod 1000 < $loss drop"
  done
fi

"$CONVOY" workload "$workload" --scale "$(jq -n "$viewers / 20000")" --seed "${SEED:-1}" \
  --until "$to" >"$work/trace.csv"
parts=$((1 + viewers / 8000))
printf '%s\n' "$cluster etcd director store=3 stream=4 edge=${EDGES:-3}" \
  "$players load=$parts" >"$work/hosts"
settings=("library.frame_bytes=$frame_bytes" "stream.slots=$viewers" edge.threads=1 cluster.reserve_nodes=0)
[[ $mode == unicast ]] || settings+=("multicast.networks=[\"$players/32\"]")
TLS=1 "$root/scripts/hosts/bundle.sh" "$work/hosts" "$work/trace.csv" "$work/bundle" "${settings[@]}" 2>/dev/null
host() { "$work/bundle/host.sh" "$@"; }
host start $cluster "$work/out/cluster" "$work/data"
host convoy positions found >/dev/null
host ready >/dev/null
start=$((EPOCHSECONDS + 5))
there taskset --cpu-list "$their_cores" "$work/bundle/host.sh" load $players "$work/out/players" $start \
  --until "$to" --threads $(((their_count + parts - 1) / parts))

# The bytes that the cluster's side of the link has sent, and the edges' clock ticks and writes to
# viewers' sockets. The last two mean nothing once an edge has been killed.
counters_at() {
  sleep "$(jq -n "[$start + $1 - now, 0] | max")"
  cat /sys/class/net/wire/statistics/tx_bytes
  cut -d' ' -f1 "$work"/out/cluster/pids/edge-* | sed 's|.*|/proc/&/stat|' | xargs cat 2>/dev/null |
    awk '{ ticks += $14 + $15 } END { print ticks }' || true
  host convoy stats | jq --slurp 'map(.viewer_writes // 0) | add' || true
}
before=$(counters_at "$from")
if [[ $kill_at ]]; then
  read -r edge _ < <(host busiest edge)
  host fault $cluster "$work/out/cluster" kill "$edge" $((start + kill_at)) >/dev/null
fi
after=$(counters_at "$to")
there "$work/bundle/host.sh" wait $players "$work/out/players"
host stop $cluster "$work/out/cluster"

{ "$root/scripts/hosts/merge.sh" "$work/out" --from "$from" --json || (($? == 1)); } |
  jq -c --arg run "$*" --argjson tick "$(getconf CLK_TCK)" --slurpfile nodes "$work/out/cluster/stats.jsonl" \
    --slurpfile before <(echo "$before") --slurpfile after <(echo "$after") '
  (.playing_viewers * (.to - .from)) as $watched |
  {$run, playing: (.playing_viewers | round), streams_per_playing_viewer,
   frame_bytes_over_streams: (.bytes.sent_by_edges_payload / .bytes.stream_servers_payload),
   link_bytes_a_viewer_second: (($after[0] - $before[0]) / $watched | round),
   viewers_an_edge_core: ($watched * $tick / ($after[1] - $before[1]) | round),
   writes_a_viewer_second: (($after[2] - $before[2]) / $watched * 100 | round / 100),
   repairs: ($nodes | map(.multicast_repairs // 0) | add),
   fallbacks: ($nodes | map(.multicast_fallbacks // 0) | add),
   viewer_hours: (.frames_checked / 90000 | round), violations, refused, recovery_ms,
   worst_rate_percent, slowest_first_frame_ms: .first_frame_ms.max,
   generator_overloaded: .generator.overloaded, examples: [.examples[:3][].text]} |
  if .recovery_ms.viewers > 0 then del(.viewers_an_edge_core, .writes_a_viewer_second) else . end'
