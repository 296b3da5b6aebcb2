# shellcheck shell=bash
# Starts and stops store nodes on this machine, in a folder that is deleted at the end.

build=${BUILD:-$(dirname "${BASH_SOURCE[0]}")/../../build}
first_port=${FIRST_PORT:-9600}
folder=$(mktemp -d)
export CONVOY_CONFIG=$folder/convoy.toml
declare -A pids=()

clean_up() {
  local running
  mapfile -t running < <(jobs -p)
  if ((${#running[@]})); then kill -9 "${running[@]}" 2>/dev/null || true; fi
  wait 2>/dev/null || true
  rm -rf "$folder"
}
trap clean_up EXIT

address() { echo "127.0.0.1:$((first_port + 2 * $1))"; }

start_node() {
  "$build/convoy" store --name "store-$1" --listen "$(address "$1")" \
    --admin-listen "127.0.0.1:$((first_port + 2 * $1 + 1))" --data "$folder/data-$1" \
    2>>"$folder/store-$1.log" &
  pids[$1]=$!
}

kill_node() {
  kill -9 "${pids[$1]}"
  wait "${pids[$1]}" 2>/dev/null || true
}

await_serving() {
  until "$build/convoy" positions status 2>/dev/null | grep -E " $(address "$1") +serving$" >/dev/null; do
    kill -0 "${pids[$1]}" || { cat "$folder/store-$1.log" && exit 2; }
    sleep 0.1
  done
}

# start_store SHARDS [REPLICAS]: the first shard has the first nodes, and so on.
start_store() {
  local shards=$1 replicas=${2:-3} node
  {
    # No director runs, and the store needs none.
    printf '[cluster]\ndirectors = ["%s"]\n' "$(address 99)"
    printf '[keys]\nfolder = "keys"\n[store]\nshards = [\n'
    for ((node = 0; node < replicas * shards; node++)); do
      if ((node % replicas == 0)); then printf '['; fi
      printf '"%s",' "$(address $node)"
      if ((node % replicas == replicas - 1)); then echo '],'; fi
    done
    echo ']'
  } >"$CONVOY_CONFIG"
  "$build/convoy" keys create >/dev/null
  for ((node = 0; node < replicas * shards; node++)); do start_node $node; done
  "$build/convoy" positions found >/dev/null
  for ((node = 0; node < replicas * shards; node++)); do await_serving $node; done
}

load() { "$build/store_load" "$@" --ledger "$folder/ledger"; }

# Prints how long a command takes.
timed() {
  local TIMEFORMAT="$1: %1R s"
  shift
  { time "$@"; } 2>&1
}

# A thread may end before it is read.
thread_ticks() {
  { cat "/proc/${pids[0]}/task/"*/stat 2>/dev/null || true; } | awk '{ print $1, $14 + $15 }'
}

# Runs a command, and prints the shares of a core that the first replica used meanwhile.
busiest_threads() {
  local before start=$EPOCHREALTIME
  before=$(thread_ticks)
  "$@"
  awk -v main="${pids[0]}" -v seconds="$EPOCHREALTIME" -v start="$start" '
    NR == FNR { before[$1] = $2; next }
    { used = ($2 - before[$1]) / (seconds - start); all += used }
    $1 == main { network = used }
    $1 != main && used > other { other = used }
    END { printf "replica 0: %d%% of a core, %d%% on the network thread, %d%% on the busiest other\n", all, network, other }
  ' <(echo "$before") <(thread_ticks)
}
