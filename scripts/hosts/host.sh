#!/usr/bin/env bash
# Runs one host's share of a bundle. HOST is its name in the hosts file, OUTPUT is the folder that
# merge.sh reads afterwards, and times are Unix times.
#
#   host.sh start HOST OUTPUT DATA [NODE...]   starts its nodes, or those named, and the bare probe
#   host.sh load HOST OUTPUT TIME [FLAG...]    starts its parts of `convoy load`, to begin at TIME
#   host.sh plan HOST OUTPUT TIME [T:KIND:ROLE...] on every host: kills or freezes the role's busiest node,
#                                              or the busiest zone, T whole seconds after TIME
#   host.sh fault HOST OUTPUT KIND NODE [TIME] kills or freezes what it has of a node or zone, and notes it
#   host.sh wait HOST OUTPUT                   returns when its parts of the load have ended
#   host.sh stop HOST OUTPUT                   kills all that it started, and compresses OUTPUT
#   host.sh convoy positions found             founds the store, once all hosts have started with new DATA
#   host.sh ready                              returns when the whole cluster is ready
#   host.sh busiest ROLE                       prints the role's busiest node and its host
#   host.sh convoy ARGUMENT...                 runs any command against the cluster
set -euo pipefail
shopt -s inherit_errexit
bundle=$(dirname "$(realpath "$0")")
export LD_LIBRARY_PATH=$bundle/lib CONVOY_CONFIG=$bundle/convoy.toml
convoy=$bundle/bin/convoy

fail() {
  echo "host.sh: $*" >&2
  exit 2
}

own_processes() { awk -v host="$host" '$3 == host' "$bundle/processes"; }

# A pid file also holds its process's start time, so a reused id is never signalled. A zombie has
# ended too.
birth_of() { awk '$3 != "Z" { print $22 }' "/proc/$1/stat" 2>/dev/null || true; }

# pid_of NAME fails unless that process still runs.
pid_of() {
  local pid birth
  read -r pid birth 2>/dev/null <"$output/pids/$1" && [[ -n $birth ]] &&
    [[ $(birth_of "$pid") == "$birth" ]] && echo "$pid"
}

# launch NAME COMMAND... does nothing if NAME already runs.
launch() {
  local name=$1
  shift
  if pid_of "$name" >/dev/null; then return; fi
  nohup "$@" >>"$output/logs/$name.log" 2>&1 </dev/null &
  echo "$! $(birth_of $!)" >"$output/pids/$name"
}

start_etcd() {
  local name=$1 interface=$2 port=$3 data=$4 members
  members=$(awk '$2 == "etcd" { print $1 "=http://" $3 ":" $4 + 1 }' "$bundle/processes" | paste -sd,)
  launch "$name" "$bundle/bin/etcd" --name "$name" --data-dir "$data" --initial-cluster "$members" \
    --listen-client-urls "http://$interface:$port" --advertise-client-urls "http://$host:$port" \
    --listen-peer-urls "http://$interface:$((port + 1))" \
    --initial-advertise-peer-urls "http://$host:$((port + 1))" \
    --auto-compaction-retention 1h --logger zap
}

start() {
  local data=${1:?give a data folder} name role port interface
  shift
  while read -r name role _ port interface _; do
    (($# == 0)) || [[ " $* " == *" $name "* ]] || continue
    case $role in
      load) ;;
      etcd) start_etcd "$name" "$interface" "$port" "$data/$name" ;;
      store | edge | stream) launch "$name" "$convoy" "$role" --name "$name" --data "$data/$name" ;;
      *) launch "$name" "$convoy" "$role" --name "$name" ;;
    esac
  done < <(own_processes)
  start_probe
  launch sampler "$bundle/host.sh" sample "$host" "$output"
}

load() {
  local time=${1:?give the time at which the trace starts} name zone parts
  shift
  parts=$(grep -c '^load-' "$bundle/processes")
  own_processes | awk '$2 == "load" { print $1, ($7 == "-" ? "" : $6) }' | while read -r name zone; do
    cp "$bundle/processes" "$bundle/distant" "$output/"
    launch "$name" "$convoy" load --trace "$bundle/trace.csv" --part "${name#load-}/$parts" \
      --start "$time" --save "$output/$name.part" ${zone:+"--zone=$zone"} "$@"
  done
}

# Edges' hosts trade a datagram for each frame with the players'. The stream servers' and the
# stores' get half as many, as there are more of them and only a longer stall matters there.
start_probe() {
  local port interface peers
  port=$(awk 'END { print $4 + 2 }' "$bundle/processes")
  interface=$(own_processes | awk 'END { print $5 }')
  mapfile -t peers < <(awk -v host="$host" '
    function joins(peer, role) { return runs[host, "edge"] && runs[peer, role] || runs[peer, "edge"] && runs[host, role] }
    { runs[$3, $2] = 1; if ($3 != host) others[$3] }
    END {
      for (peer in others) {
        if (joins(peer, "load")) print peer "\n" 40
        else if (joins(peer, "stream") || joins(peer, "store")) print peer "\n" 80
      }
    }' "$bundle/processes")
  launch probe "$bundle/bin/bare_probe" "$host" "$interface" "$port" "${peers[@]}"
}

fault() {
  local kind=${1:-} target=${2:?give a node or a zone} time=${3:-0} names name pids=()
  local -A signals=([kill]=KILL [freeze]=STOP)
  [[ -v signals[$kind] ]] || fail "a fault is kill or freeze"
  mapfile -t names < <(own_processes | awk -v target="$target" '$1 == target || $6 == target && $2 != "load" { print $1 }')
  ((${#names[@]} > 0)) || return 0
  for name in "${names[@]}"; do
    pids+=("$(pid_of "$name")") || fail "$name is not running"
  done
  sleep "$(awk -v at="$time" -v now="$EPOCHREALTIME" 'BEGIN { print (at > now ? at - now : 0) }')"
  time=$EPOCHREALTIME
  kill "-${signals[$kind]}" "${pids[@]}"
  printf '%s\n' "${names[@]/#/$time:$kind:}" | tee -a "$output/faults"
}

plan() {
  local start=${1:?give the time at which the trace starts} each after kind role faults=()
  for each in "${@:2}"; do
    [[ $each =~ ^[0-9]+:(kill|freeze):(stream|edge|store|director|etcd|zone)$ ]] || fail "not T:KIND:ROLE: $each"
    IFS=: read -r after kind role <<<"$each"
    faults+=("$((start + 10#$after)):$kind:$role")
  done
  for each in "${faults[@]}"; do
    echo "$each" >>"$output/planned"
    if own_processes | awk -v role="${each##*:}" '$2 == role || role == "zone" && $2 != "load" { n++ } END { exit !n }'; then
      launch "fault-${each//:/-}" setsid "$bundle/host.sh" strike "$host" "$output" "$each"
    fi
  done
}

strike() {
  local time kind victim hit
  IFS=: read -r time kind _ <<<"$1"
  victim=$("$bundle/victim.sh" "$host" "$1")
  hit=$(fault "$kind" "$victim" "$time")
  [[ -z $hit ]] || echo "$1" >>"$output/made"
}

wait_for_load() {
  local name
  for name in $(own_processes | awk '$2 == "load" { print $1 }'); do
    while pid_of "$name" >/dev/null; do sleep 1; done
    [[ -s $output/$name.part ]] || fail "$name gave no result: $(tail -n 1 "$output/logs/$name.log")"
  done
}

stop() {
  local names name pid
  # First, so that a run that is given up has no fault afterwards. Each leads a process group.
  for name in "$output"/pids/fault-*; do
    if pid=$(pid_of "${name##*/}"); then kill -KILL -- "-$pid" || true; fi
  done
  mapfile -t names < <(own_processes | awk '$2 != "load" { print $1 }')
  if ((${#names[@]} > 0)); then "$convoy" stats "${names[@]}" >"$output/stats.jsonl" || true; fi
  for name in sampler probe $(own_processes | cut -d' ' -f1); do
    if pid=$(pid_of "$name"); then kill -KILL "$pid"; fi
  done
  compress
}

compress() {
  local name
  # The verdict needs no node's log, so their length must not decide how long a run takes to collect.
  for name in "$output"/logs/*.log; do
    [[ -f $name && $name != */probe.log ]] || continue
    awk -v kept=1000 'NR <= kept { print; next } { last[NR % kept] = $0 } END {
      if (NR > 2 * kept) print "[" NR - 2 * kept " lines are left out]"
      for (i = NR > 2 * kept ? NR - kept + 1 : kept + 1; i <= NR; i++) print last[i % kept] }' "$name" >"$name.cut"
    mv "$name.cut" "$name"
  done
  # Appending keeps what an earlier stop has compressed.
  for name in "$output"/{*.part,{edges,samples}.jsonl,logs/*.log}; do
    if [[ -f $name ]]; then "$bundle/bin/xz" <"$name" >>"$name.xz" && rm "$name"; fi
  done
  du --summarize --apparent-size --human-readable "$output" >&2
}

# Every four seconds, one JSON line for each edge's counters, network interface and process, and for TCP.
sample() {
  local edges
  mapfile -t edges < <(own_processes | awk '$2 == "edge" { print $1 }')
  while true; do
    if ((${#edges[@]} > 0)); then
      "$convoy" stats "${edges[@]}" | sed "s/^{/{\"time\":$EPOCHREALTIME,/" >>"$output/edges.jsonl" || true
    fi
    awk -v time="$EPOCHREALTIME" -v tick="$(getconf CLK_TCK)" -v page="$(getconf PAGESIZE)" '
      function line(kind, name, fields) {
        printf "{\"time\":%s,\"%s\":\"%s\",%s}\n", time, kind, name, fields
      }
      FILENAME == "/proc/net/dev" {
        if (sub(/:/, " "))
          line("interface", $1, "\"received\":" $2 ",\"sent\":" $10 ",\"packets_in\":" $3 ",\"packets_out\":" $11 \
               ",\"dropped\":" $5 + $13)
        next
      }
      FILENAME == "/proc/net/snmp" {
        if (/^Tcp: [0-9]/) line("protocol", "tcp", "\"segments_in\":" $11 ",\"segments_out\":" $12 ",\"resent\":" $13)
        next
      }
      {
        name = FILENAME; sub(/.*\//, "", name); file = "/proc/" $1 "/stat"; birth = $2
        if ((getline < file) > 0 && $22 == birth && $3 != "Z" && name !~ /^(sampler|fault-)/)
          line("process", name, sprintf("\"birth\":%s,\"cpu\":%.2f,\"memory\":%.0f",
                                        birth, ($14 + $15) / tick, $24 * page))
        close(file)
      }' /proc/net/{dev,snmp} "$output"/pids/* >>"$output/samples.jsonl" || true
    sleep 4
  done
}

ready() {
  local stats
  until stats=$("$convoy" stats); do
    ((SECONDS < 90)) || fail "not ready: $(grep '"ready":0' <<<"$stats" | grep -o '"name":"[^"]*"')"
    sleep 1
  done
  echo "$(wc -l <<<"$stats") nodes are ready"
}

busiest() {
  local name
  name=$("$convoy" stats --busiest "${1:?give a role}")
  awk -v name="$name" '$1 == name { print $1, $3 }' "$bundle/processes"
}

export LC_ALL=C # For the decimal point in times.
command=${1:-}
case $command in
  convoy) exec "$convoy" "${@:2}" ;;
  ready | busiest) "$@" ;;
  start | load | plan | strike | fault | wait | stop | sample)
    host=${2:?give the name of this host} output=${3:?give an output folder}
    [[ -n $(own_processes) ]] || fail "the bundle has nothing for $host"
    mkdir -p "$output/logs" "$output/pids"
    echo "$host" >"$output/host"
    "${command/wait/wait_for_load}" "${@:4}"
    ;;
  *) fail "$(sed -n '2,/^set /s/^#//p' "$0")" ;;
esac
