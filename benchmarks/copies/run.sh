#!/usr/bin/env bash
# Times the making and the serving of a lecture's copies, for docs/downloads.md.
# Usage: run.sh CONVOY MINUTES camera|slides
set -euo pipefail
convoy=$1
folder=$(mktemp -d)
trap 'kill -INT $(jobs -p); wait; rm -r "$folder"' EXIT
MINUTES=$2 "$(dirname "$0")/../links/make_lecture.py" "$convoy" "$folder" "$3"
rm -r "$folder/hls"
TIMEFORMAT="made in %R s, with %U + %S s of processor time"
time "$convoy" lectures edit 100000 --downloads yes --media "$folder/library" >/dev/null
du -m --apparent-size "$folder"/library/lectures/100000/*.copies

set -m # Otherwise a job ignores SIGINT.
"$convoy" up --folder "$folder" --edges 1 --tls >"$folder/up.log" &
until grep -q ^Dashboard "$folder/up.log"; do sleep 1; done
site=$(sed -En 's|^Catalogue +(https://[^/]+).*|\1/v1|p' "$folder/up.log")
edge=$(pgrep -P $! -f edge-1)
token=$("$convoy" token ana --config "$folder/convoy.toml")
get() { curl --silent --fail --insecure --noproxy '*' "$@"; }
links=$(get -H "Authorization: Bearer $token" "$site/lectures/100000/copies")
edge_use() {
  awk '{printf "the edge has used %.2f s", ($14 + $15) / 100}' "/proc/$edge/stat"
  awk '/VmHWM/ {printf " and at most %.0f MiB\n", $2 / 1024}' "/proc/$edge/status"
}
edge_use
for _ in 1 2 3; do
  get -o /dev/null "$site/$(jq -r .mp4 <<<"$links")" \
    -w '%{size_download} bytes: the first after %{time_starttransfer} s, all after %{time_total} s\n'
done
edge_use
for kind in mp4 hls mp4 hls mp4 hls; do
  TIMEFORMAT="FFmpeg has a picture from the middle by $kind in %R s"
  time ffmpeg -v error -xerror -abort_on empty_output -ss $(($2 * 30)) \
    -i "$site/$(jq -r ".$kind" <<<"$links")" -map 0:v:0 -frames:v 1 -f null -
done
