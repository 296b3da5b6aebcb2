#!/usr/bin/env bash
# Release night on this machine alone, with TLS. In the rush the busiest stream server and store
# replica are killed, and the busiest edge is frozen. Exits with 0 only if nobody was refused and no
# promise was broken. The machine should be doing nothing else.
# usage: [WORKLOAD=release-night] [SEED=1] [UNTIL=860] [FAULTS=600] [REPORT=night.json]
#        run.sh CONVOY SCALE [BENCH_FLAG...]
set -euo pipefail

convoy=${1:?usage: run.sh CONVOY SCALE [BENCH_FLAG...]}
scale=${2:?a scale of 1 is 90,000 viewers on release night}
until=${UNTIL:-860} faults=${FAULTS:-600} report=${REPORT:-night.json}

status=0
"$convoy" workload "${WORKLOAD:-release-night}" --scale "$scale" --seed "${SEED:-1}" --until "$until" |
  "$convoy" bench --trace - --tls --from 300 --until "$until" --json \
    --fault "$faults:kill:stream" --fault "$((faults + 20)):kill:store" \
    --fault "$((faults + 40)):freeze:edge" "${@:3}" >"$report" || status=$?
((status <= 1)) || exit "$status"

jq --raw-output --from-file "$(dirname "$0")/summary.jq" "$report"
((status == 0 && $(jq .refused "$report") == 0))
