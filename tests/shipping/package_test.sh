#!/usr/bin/env bash
# Unpacks the Debian package from the given build folder, and uses it away from the checkout.
set -euo pipefail
packages=("$(realpath "$1")"/convoy_*.deb)
alert_cases=$(realpath "$(dirname "$0")")/alerts_test.yml
root=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -r "$root"' EXIT
cd "$root"
dpkg-deb --extract "${packages[-1]}" .
export PATH=$root/usr/bin:$PATH

dpkg-deb --field "${packages[-1]}" Depends | grep -q librocksdb
for role in stream edge store director studio; do
  grep -q "^ExecStart=/usr/bin/convoy $role " "lib/systemd/system/convoy-$role@.service"
done
promtool check rules --lint-fatal usr/share/convoy/alerts.yml >/dev/null
promtool test rules "$alert_cases" >/dev/null
convoy keys --config etc/convoy/convoy.toml create >/dev/null

convoy up >up.log &
until grep -q Dashboard up.log; do
  kill -0 $!
  sleep 0.1
done
convoy status | grep edge-1 >/dev/null
for page in Catalogue Dashboard; do
  curl --silent --fail --noproxy '*' "$(awk -v page=$page '$1 == page { print $2 }' up.log)" |
    grep -i '<script' >/dev/null
done
kill $!
wait $!

convoy workload steady-brief --scale 0.005 --until 12 | convoy bench --trace - --json |
  jq --exit-status '.frames_checked > 0 and .refused == 0' >/dev/null
echo "The package works."
