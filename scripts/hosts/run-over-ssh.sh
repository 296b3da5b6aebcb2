#!/usr/bin/env bash
# Copies a bundle to its hosts, replays its trace with faults, and prints the report.
#
#   run-over-ssh.sh BUNDLE RESULTS [T:KIND:ROLE...] [-- LOAD_FLAG...]
#
# A fault hits the role's busiest node, or the busiest zone, T whole seconds into the run.
# The hosts need key-based ssh, and clocks that agree with this one's (NTP). RESULTS, a new folder,
# gets their output, which merge.sh can judge again. Variable: SSH (the client, ssh).
set -euo pipefail
here=$(dirname "$(realpath "$0")")
bundle=${1:?usage: run-over-ssh.sh BUNDLE RESULTS [T:KIND:ROLE...] [-- LOAD_FLAG...]}
results=${2:?give a folder for the results}
shift 2
faults=()
while (($# > 0)) && [[ $1 != -- ]]; do
  [[ $1 =~ ^[0-9]+:(kill|freeze):(stream|edge|store|director|etcd|zone)$ ]] ||
    { echo "not T:KIND:ROLE: $1" >&2 && exit 2; }
  faults+=("$1")
  shift
done
load_flags=("${@:2}")

mapfile -t hosts < <(cut -d' ' -f3 "$bundle/processes" | sort -u)
remote=convoy-run-$EPOCHSECONDS-$$ # In each host's home folder.
mkdir "$results"

on() { "${SSH:-ssh}" "$1" "$(printf '%q ' "${@:2}")"; }
share() { on "$1" "$remote/host.sh" "$2" "$1" "$remote/output" "${@:3}"; }

# everywhere FUNCTION [ARGUMENT...] calls it for all hosts at once, and fails if any call does.
everywhere() {
  local host job jobs=() status=0
  for host in "${hosts[@]}"; do
    "$1" "$host" "${@:2}" &
    jobs+=($!)
  done
  for job in "${jobs[@]}"; do wait "$job" || status=2; done
  return "$status"
}

copy_bundle() {
  on "$1" mkdir -m 700 "$remote"
  tar -C "$bundle" -c . | on "$1" tar -C "$remote" -x
}

collect() {
  share "$1" stop
  mkdir "$results/$1"
  on "$1" tar -C "$remote/output" -c . | tar -C "$results/$1" -x
  on "$1" rm -r "$remote"
}

everywhere copy_bundle
trap 'everywhere collect' EXIT
everywhere share start "$remote/data"
on "${hosts[0]}" "$remote/host.sh" convoy positions found >&2
on "${hosts[0]}" "$remote/host.sh" ready >&2
start=$((EPOCHSECONDS + 10 + $(wc -l <"$bundle/trace.csv") / 500000))
everywhere share load "$start" --fresh-store "${load_flags[@]}"
everywhere share plan "$start" "${faults[@]}"
everywhere share wait
trap - EXIT
everywhere collect
CONVOY=${CONVOY:-$bundle/bin/convoy} exec "$here/merge.sh" "$results"
