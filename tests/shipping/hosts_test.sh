#!/usr/bin/env bash
# Runs scripts/hosts with the given program on "hosts" that are loopback addresses, with and without zones.
set -euo pipefail
CONVOY=$(realpath "$1")
scripts=$(realpath "$(dirname "$0")/../../scripts/hosts")
root=$(mktemp -d)
trap 'wait; rm -r "$root"' EXIT
cd "$root"

cat >hosts <<'HOSTS'
127.0.0.1 etcd director store load
127.0.0.2 store=2 stream=2 edge     # A comment.
127.0.0.3 store=2 stream edge load
HOSTS
cat >zones <<'HOSTS'
127.0.1.1 zone=a etcd director store=4 stream edge load
127.0.2.1 zone=b etcd director store=4 stream edge
127.0.3.1 zone=c etcd director store=2 stream edge
HOSTS
# Stands in for ssh: a folder is the host's home.
cat >local-shell <<'SHELL'
#!/bin/sh
mkdir -p "$1" && cd "$1" && exec bash -c "$2"
SHELL
chmod +x local-shell

# A host needs time for each node that it asks, and the busiest may be the last of many.
choose_among_many() {
  local port=$((FIRST_PORT - 4000)) etcd fault choices
  mkdir many
  cp "$scripts/victim.sh" many/
  printf '%s\n' "etcd-1 etcd 127.0.0.1 $port" "stream-0 stream small" stream-{1..60}" stream large" >many/processes
  cat >many/host.sh <<'STATS'
#!/usr/bin/env bash
for name in "${@:3}"; do sleep 0.05 && echo "{\"load\":${name#stream-}}"; done
STATS
  chmod +x many/host.sh
  etcd --data-dir many/data --{listen,advertise}-client-urls="http://127.0.0.1:$port" \
    --listen-peer-urls "http://127.0.0.1:$((port + 1))" 2>/dev/null &
  etcd=$! fault=$((EPOCHSECONDS + 14)):kill:stream
  choices=$(many/victim.sh small "$fault" & many/victim.sh large "$fault") || true
  kill "$etcd"
  [[ $choices == $'stream-60\nstream-60' ]] || { echo "the hosts chose $choices" >&2 && return 1; }
}

export CONVOY SSH=$root/local-shell FIRST_PORT=$((8200 + RANDOM % 60 * 32))
"$CONVOY" workload steady-brief --scale 0.005 --until 18 >trace.csv
"$scripts/bundle.sh" hosts trace.csv bundle edge.capacity=500
FIRST_PORT=$((FIRST_PORT - 2000)) "$scripts/bundle.sh" zones trace.csv zones-bundle edge.capacity=500
choose_among_many &
chooser=$!
"$scripts/run-over-ssh.sh" zones-bundle zones-results 6:kill:zone &
"$scripts/run-over-ssh.sh" bundle results 6:kill:edge
wait $!
wait "$chooser"
"$scripts/merge.sh" zones-results --json | jq --exit-status '
  .recovery_ms.viewers > 0 and (.run.faults | length) >= 6 and .verdict.result == "pass"'
"$scripts/merge.sh" results --json | jq --exit-status '
  .recovery_ms.viewers > 0 and .cluster.roles.stream.processes == 3 and (.cluster.hosts | length) == 3
  and .cluster.roles.probe.processes == 3 and .verdict.result == "pass" and .connections_opened > 0
  and (.run.faults | map(.role)) == ["edge"]
  and .for_each_viewer.processor_microseconds.edge > 0
  and .for_each_viewer.packets["store+stream+edge"]["tcp segments_out"] > 0'

# A planned fault that was not made leaves no result.
rm results/*/made
{ "$scripts/merge.sh" results --json || (($? == 2)); } | jq --exit-status '
  .verdict == {result: "no result", reasons: ["the fault 6:kill:edge was planned and not made"]}'
