#!/usr/bin/env bash
# What TLS between nodes, or a proxy, costs a local cluster at 1.5 Mbit/s a viewer. Prints one JSON
# object. The processor times cover the whole run. Run it as root if it starts a proxy.
#
#   run.sh plain|tls              600 viewers on a lecture each, without or with cluster.encrypt
#   run.sh direct|nginx|haproxy   300 viewers who start one lecture within 3 s, over TLS
set -euo pipefail
variant=$1
convoy=$(realpath "${CONVOY:-build/convoy}")
folder=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -r "$folder"' EXIT
cd "$folder"

start() {
  "$convoy" up --edges 3 "$@" >up.log &
  until grep -qs Dashboard up.log; do kill -0 $! && sleep 0.1; done
}
set_in() { sed -i "/^\[$1\]/,/^$/{/^$2 =/d}; /^\[$1\]/a $2 = $3" .convoy/convoy.toml; }
processor_seconds() {
  for pid in $(ps -o pid= -p "$1" --ppid "$1"); do cat "/proc/$pid/stat"; done |
    awk -v hertz="$(getconf CLK_TCK)" '{ sum += $14 + $15 } END { print sum / hertz }'
}

start
kill $! && wait $! && rm up.log
set_in library frame_bytes 7500
set_in stream slots 1000
site=127.0.0.1:${PORT:-10443}
case $variant in
  plain) set_in cluster encrypt false && start ;;
  tls) start ;;
  direct) start --tls ;;
  nginx | haproxy)
    set_in proxy url "\"https://$site/video\""
    start
    cat .convoy/keys/tls.{crt,key} >site.pem
    "$convoy" keys authority >authority.crt
    "$convoy" proxy "$variant" --listen "$site" --certificate "$PWD/site.pem" \
      --authority "$PWD/authority.crt" >proxy.conf
    if [[ $variant == nginx ]]; then
      nginx -c "$PWD/proxy.conf" -g "daemon off; pid $PWD/pid; error_log stderr;" &
    else
      haproxy -f proxy.conf &
    fi
    proxy=$!
    export CONVOY_TLS_AUTHORITY=.convoy/keys/tls.crt
    sleep 1
    ;;
  *) sed -n '2,6s/^# \?//p' "$0" >&2 && exit 2 ;;
esac

if [[ $variant == plain || $variant == tls ]]; then
  viewers=600 lectures=600 seconds=40
else
  viewers=300 lectures=1 seconds=90
fi
awk -v viewers=$viewers -v lectures=$lectures 'BEGIN {
  print "time,student,action,lecture,value"
  for (i = 0; i < viewers; i++) printf "%.2f,s%d,play,%d,0\n", i / 100, i, i % lectures
}' >trace.csv
"$convoy" load --trace trace.csv --until $seconds --from $((seconds - 30)) --json 2>load.log >report ||
  (($? == 1))
"$convoy" stats | jq --compact-output --slurp --slurpfile report report --arg variant "$variant" \
  --argjson proxy "$([[ -v proxy ]] && processor_seconds "$proxy" || echo null)" '
  {$variant,
   cpu_seconds: (group_by(.role) | map({(.[0].role): (map(.cpu_seconds) | add)}) | add + {$proxy})}
  + ($report[0] | {streams_per_playing_viewer, first_frame_ms, violations, refused, bytes})'
