#!/usr/bin/env bash
# Prints the node or zone that a planned fault hits. Every host that could be hit runs this, and all
# print the same, shortly before TIME.
#
#   victim.sh HOST TIME:KIND:ROLE
#
# Each measures its own nodes, and they compare in the cluster's etcd. A slow host may see other
# figures than the rest, so the first choice to be stored holds.
set -euo pipefail
bundle=$(dirname "$(realpath "$0")")
host=$1 fault=$2
IFS=: read -r time _ role <<<"$fault"
folder=/measured-runs/$fault

sleep_until() { sleep "$(awk -v at="$1" -v now="$EPOCHREALTIME" 'BEGIN { print (at > now ? at - now : 0) }')"; }
encoded() { printf %s "$1" | base64 --wrap=0; }

# etcd VERB JSON tries each member, as an earlier fault may have hit one. A bare host has no curl.
etcd() {
  local members turn answer
  mapfile -t members < <(awk '$2 == "etcd" { print $3 "/" $4 }' "$bundle/processes")
  for turn in {0..14}; do
    # shellcheck disable=SC2016
    answer=$(printf 'POST /v3/kv/%s HTTP/1.0\r\nContent-Length: %s\r\n\r\n%s' "$1" "${#2}" "$2" |
      timeout 2 bash -c 'exec 3<>"/dev/tcp/$0" && cat >&3 && cat <&3' "${members[turn % ${#members[@]}]}") || true
    if [[ $answer == HTTP/1.?" 200"* ]]; then echo "$answer" && return; fi
    sleep 0.1
  done
  echo "victim.sh: etcd does not answer" >&2
  return 2
}

store() { etcd put "{\"key\":\"$(encoded "$folder/$1/$host")\",\"value\":\"$(encoded "$2"$'\n')\"}" >/dev/null; }

# What all hosts have stored under that name, the earliest first.
stored() {
  etcd range "{\"key\":\"$(encoded "$folder/$1/")\",\"range_end\":\"$(encoded "$folder/${1}0")\",
    \"sort_target\":\"CREATE\",\"sort_order\":\"ASCEND\"}" |
    awk -v RS='"value":"' -F'"' 'NR > 1 { print $1 }' | base64 --decode
}

# "LOAD NODE" for each of this host's nodes that answers, or "LOAD ZONE" for each of its edges.
own_loads() {
  local names
  [[ $candidates ]] || return 0
  mapfile -t names < <(cut -d' ' -f1 <<<"$candidates")
  # It prints a line for each name, in their order.
  { "$bundle/host.sh" convoy stats "${names[@]}" || true; } | paste -d' ' <(echo "$candidates") - |
    sed -nE 's/^\S+ (\S+) .*"load":([^,}]+).*/\2 \1/p'
}

candidates=$(awk -v host="$host" -v role="$role" '
  $3 == host && $2 == role { print $1, $1 }
  $3 == host && $2 == "edge" && role == "zone" && $6 != "-" { print $1, $6 }' "$bundle/processes")
# Its nodes are asked in turn, so a host with many begins sooner.
sleep_until $((time - 5 - $(wc -l <<<"$candidates") / 10))
store loads "$(own_loads)"
sleep_until $((time - 3))
for _ in {1..20}; do
  loads=$(stored loads | awk 'NF { sum[$2] += $1 } END { for (each in sum) print sum[each], each }' |
    sort --general-numeric-sort)
  if [[ $loads ]]; then
    echo "victim.sh: the highest of $(wc -l <<<"$loads") loads is ${loads##*$'\n'}" >&2
    store choices "${loads##* }"
    stored choices | sed -n 1p
    exit
  fi
  sleep 0.5
done
echo "victim.sh: no $role answers" >&2
exit 2
