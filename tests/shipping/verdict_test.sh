#!/usr/bin/env bash
# Plants stalls in a run of scripts/hosts on loopback addresses, and checks that merge.sh explains
# only the one that Convoy had no part in.
set -euo pipefail
CONVOY=$(realpath "$1")
scripts=$(realpath "$(dirname "$0")/../../scripts/hosts")
# The probe counts all packets, so nothing else may share its network.
[[ -v EMULATOR_PID ]] || exec "$CONVOY" net clean -- "$0" "$@"
root=$(mktemp -d)
cd "$root"

cat >hosts <<'HOSTS'
127.0.0.1 etcd director store=3 stream=2 load=2
127.0.0.2 edge
127.0.0.3 edge
127.0.0.4 edge
127.0.0.5 stream
127.0.0.6 load distant
HOSTS
everywhere() { for host in 127.0.0.{1..6}; do bundle/host.sh "$1" "$host" "results/$host" "${@:2}"; done; }
# signal SIGNAL HOST NAME...
signal() {
  local files=("${@:3}") pids
  mapfile -t pids < <(cut -d' ' -f1 "${files[@]/#/results/$2/pids/}")
  kill "-$1" "${pids[@]}"
}
hold() { signal STOP "$@" && sleep 0.6 && signal CONT "$@"; }
at() { while ((EPOCHSECONDS < start + $1)); do sleep 0.05; done; }
# To the probe's own port, as a stand-in for an edge's burst.
burst() { for _ in {1..4000}; do echo; done >"/dev/udp/127.0.0.1/$(awk 'END { print $4 + 2 }' bundle/processes)"; }

export CONVOY
awk 'BEGIN { print "time,student,action,lecture,value"; for (i = 0; i < 90; i++) print i / 100 ",s" i ",play," i ",0" }' >trace.csv
"$scripts/bundle.sh" hosts trace.csv bundle edge.capacity=500
trap 'everywhere stop; rm -r "$root"' EXIT
everywhere start "$root/data"
bundle/host.sh convoy positions found
bundle/host.sh ready
start=$((EPOCHSECONDS + 3))
everywhere load "$start" --until 34
at 12 && hold 127.0.0.2 edge-1                # Convoy alone stalls.
at 14 && burst && hold 127.0.0.3 edge-2 probe # A machine stalls after a burst.
at 16 && burst                                # It is the burst that counts, and not its size.
at 27 && hold 127.0.0.4 edge-3 probe          # A machine stalls by itself.
at 29 && signal KILL 127.0.0.5 stream-2 probe # A machine loses power.
everywhere wait
everywhere stop

"$CONVOY" sim --trace trace.csv --to 34 --json >sim.json
"$scripts/merge.sh" results --failed-hosts 1 --sim sim.json || (($? == 2))
"$scripts/merge.sh" results --failed-hosts 1 --sim sim.json --json >report.json || (($? == 2))
check() {
  jq --exit-status 'def on(host): .near.every_violation
    | map(select([.path[] | select(contains(":")) | split(":")[0]] == [host]));'"$1" report.json
}
check 'on("127.0.0.2") | length > 0 and all(.explained == false and .stall == null)'
check 'on("127.0.0.3") | length > 0 and all(.explained == false and (.stall | contains("a burst")))'
check 'on("127.0.0.4") | length > 0 and all(.explained)'
check '.verdict.reasons | length == 2 and (.[0] | contains("touch")) and (.[1] | contains("unexplained rate"))'
check '.failed_hosts | length == 1 and .[0].host == "127.0.0.5" and (.[0].time - 29 | fabs < 0.2)'
check '.run.faults[0].node == "stream-2" and .near.students == 60 and .distant.students == 30'
check '(.near.every_violation + .distant.every_violation | length) == (.violations | add)'
check '(.edges.each | length) == 3 and (.over_sim.cluster.over | fabs < 0.1)'
