#!/usr/bin/env bash
# Makes a folder that runs a cluster and its load on Debian 12 hosts with nothing installed.
#
#   bundle.sh HOSTS_FILE TRACE BUNDLE [SECTION.KEY=VALUE...]
#
# The settings go into its config, as in edge.capacity=3500 or 'edge.policy="snapshot"'. Hosts
# whose interfaces state no rate need edge.link_mbit_s and stream.link_mbit_s. Variables:
# CONVOY (the program, build/convoy, with bare_probe beside it), FIRST_PORT (7400), TLS (1 turns it on).
set -euo pipefail
here=$(dirname "$(realpath "$0")")

fail() {
  echo "bundle.sh: $*" >&2
  exit 2
}

(($# >= 3)) || fail "usage: bundle.sh HOSTS_FILE TRACE BUNDLE [SECTION.KEY=VALUE...]"
hosts_file=$1 trace=$2 bundle=$3
settings=("${@:4}")
program=${CONVOY:-$here/../../build/convoy}
[[ ! -e $bundle || -e $bundle/host.sh ]] || fail "$bundle exists and is not a bundle"

list_processes() { awk -v port="${FIRST_PORT:-7400}" -f "$here/processes.awk" "$hosts_file"; }

# addresses ROLE [ZONE] prints them quoted, each with a comma after it.
addresses() {
  awk -v role="$1" -v zone="${2:-}" '$2 == role && (zone == "" || $6 == zone) { printf "\"%s:%s\", ", $3, $4 }' <<<"$processes"
}

networks() { awk -v zone="$1" '$6 == zone && $7 != "-" && !seen[$7]++ { printf "\"%s\", ", $7 }' <<<"$processes"; }

write_config() {
  local name role host port interface zone replicas
  replicas=$(($(grep -c '^store-' <<<"$processes") % 5 ? 3 : 5))
  echo 'version = 1'
  echo 'keys.folder = "keys"'
  echo 'library.folder = "library"'
  echo 'etcd.allow_open = true'
  echo "cluster.etcd = [$(addresses etcd)]"
  echo "cluster.directors = [$(addresses director)]"
  echo "cluster.edges = [$(addresses edge)]"
  echo "store.shards = [$(addresses store | sed -E 's/("[^"]*", ){'"$replicas"'}/[&], /g')]"
  if [[ ${TLS:-0} == 1 ]]; then
    echo 'tls = { certificate = "keys/tls.crt", private_key = "keys/tls.key", authority = "keys/tls.crt" }'
  else
    echo 'tls.allow_plain_text = true'
  fi
  printf '%s\n' "${settings[@]}"
  while read -r name role host port interface zone _; do
    [[ $role != etcd && $role != load ]] || continue
    printf '\n[nodes.%s]\nrole = "%s"\nlisten = "%s"\n' "$name" "$role" "$interface:$port"
    printf 'advertise = "%s"\nadmin_listen = "%s"\n' "$host:$port" "$interface:$((port + 1))"
    [[ $zone == - ]] || echo "zone = \"$zone\""
  done <<<"$processes"
  awk '$6 != "-" && !seen[$6]++ { print $6 }' <<<"$processes" | while read -r zone; do
    printf '\n[zones.%s]\nnetworks = [%s]\netcd = [%s]\n' "$zone" "$(networks "$zone")" "$(addresses etcd "$zone")"
  done
}

# Every library but glibc's, which must match the host's loader.
copy_programs() {
  mkdir -p "$bundle/bin" "$bundle/lib"
  cp --remove-destination "$program" "$bundle/bin/convoy"
  cp --remove-destination "$(dirname "$program")/bare_probe" "$(command -v etcd)" "$(command -v xz)" "$bundle/bin/"
  ldd "$bundle"/bin/{convoy,xz} | awk '$2 == "=>" && $1 !~ /^lib(c|m|dl|rt|pthread)\.so/ && !seen[$1]++ { print $3 }' |
    xargs cp --remove-destination --target-directory "$bundle/lib"
}

processes=$(list_processes)
mkdir -p "$bundle/library"
cp "$here"/{host,victim}.sh "$bundle/"
cp "$trace" "$bundle/trace.csv"
copy_programs
echo "$processes" >"$bundle/processes"
awk '{ sub(/#.*/, "") } /[ \t]distant([ \t\r]|$)/ { print $1 }' "$hosts_file" >"$bundle/distant"
write_config >"$bundle/convoy.toml"
# The certificate names the hosts, which may have changed.
rm -f "$bundle"/keys/tls.{crt,key}
mapfile -t edge_hosts < <(awk '$2 == "edge" && !seen[$3]++ { print "--host=" $3 }' <<<"$processes")
"$program" keys --config "$bundle/convoy.toml" create "${edge_hosts[@]}" >/dev/null
echo "$bundle: $(wc -l <"$bundle/processes") processes. It holds the cluster's secrets." >&2
