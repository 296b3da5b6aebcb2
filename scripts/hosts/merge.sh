#!/usr/bin/env bash
# Judges a run from the hosts' output folders, and adds what each role and host used.
#
#   merge.sh FOLDER [FLAG...]
#
# FOLDER holds the output folders, at any depth. The flags go to `convoy report`, as in --from 900
# --json. The exit code is 0 only if no promise was broken. Variable: CONVOY (build/convoy).
set -euo pipefail
here=$(dirname "$(realpath "$0")")
folder=${1:?usage: merge.sh FOLDER [FLAG...]}
shift

contents_of() { find "$folder" -name "$1" -type f -exec cat {} +; }

mapfile -t parts < <(find "$folder" -name 'load-*.part' | sort -V)
mapfile -t faults < <(contents_of faults | sed 's/^/--fault=/')
status=0
report=$("${CONVOY:-$here/../../build/convoy}" report "${parts[@]}" "${faults[@]}" "$@") || status=$?
((status <= 1)) || exit "$status"

# A host that lost power may have left half a line.
resources=$(contents_of samples.jsonl | jq -R 'fromjson?' |
  jq --slurp --argjson start "$(contents_of start | sort -u)" --from-file "$here/resources.jq")
if [[ " $* " == *" --json "* ]]; then
  jq --argjson resources "$resources" '. + {cluster: $resources}' <<<"$report"
else
  printf '%s\n\n' "$report"
  jq --raw-output '
    (.roles | to_entries[] | .key as $role | .value
      | "\($role): \(.processes) processes, \(.cpu_seconds) CPU seconds; the largest used "
        + "\(.peak_cores_of_one_process) cores and \(.peak_memory_bytes / 1048576 | round) MiB"),
    "",
    (.hosts | to_entries[] | .key as $host | .value
      | "\($host): busy \(.mean_busy) on average, \(.peak_busy) at most; stolen \(.peak_stolen) "
        + "at most; bytes sent \(.bytes_sent)")' <<<"$resources"
fi
exit "$status"
