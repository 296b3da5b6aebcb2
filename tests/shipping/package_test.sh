#!/usr/bin/env bash
# Unpacks the Debian package from the given build folder, and uses it away from the checkout.
set -euo pipefail
packages=("$(realpath "$1")"/convoy_*.deb)
here=$(realpath "$(dirname "$0")")
root=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -r "$root"' EXIT
cd "$root"
dpkg-deb --extract "${packages[-1]}" .
export PATH=$root/usr/bin:$PATH

dpkg-deb --field "${packages[-1]}" Depends | grep -q librocksdb
for role in stream edge store director studio; do
  grep -q "^ExecStart=/usr/bin/convoy $role " "lib/systemd/system/convoy-$role@.service"
done
grep -q '^Nice=-' lib/systemd/system/convoy-store@.service
grep -q 'journal/.* in the source' usr/share/doc/convoy/scale.md
grep -qF '](CHANGELOG.md)' usr/share/doc/convoy/operations.md
grep -ohP '\]\((?!https?:)\K[^)#]+' usr/share/doc/convoy/*.md | sort -u |
  (cd usr/share/doc/convoy && xargs ls >/dev/null)
promtool check rules --lint-fatal usr/share/convoy/alerts.yml >/dev/null
promtool test rules "$here/alerts_test.yml" >/dev/null
convoy keys --config usr/share/convoy/convoy.toml create >/dev/null

# An upgrade keeps the config that an earlier release installed as a conffile, even if it was never
# edited. The maintainer scripts are left out, as they would change this machine.
mkdir -p old/{DEBIAN,etc/convoy} machine/var/lib/dpkg
printf '%s\n' 'Package: convoy' 'Version: 0.4.0' 'Architecture: all' 'Maintainer: none' \
  'Description: old' >old/DEBIAN/control
echo /etc/convoy/convoy.toml >old/DEBIAN/conffiles
echo '# as it was' >old/etc/convoy/convoy.toml
dpkg-deb --raw-extract "${packages[-1]}" new
rm new/DEBIAN/{post,pre}*
for release in old new; do
  dpkg-deb -Znone --build $release >/dev/null
  dpkg --root=machine --log=dpkg.log --force-depends,not-root,bad-path --install $release.deb &>dpkg.out ||
    { cat dpkg.out && exit 1; }
done
cmp {old,machine}/etc/convoy/convoy.toml

grep -q '^ExecStart=/usr/libexec/convoy/run-etcd$' lib/systemd/system/convoy-etcd.service
timeout 120 "$here/../../scripts/own-network" "$here/etcd_test.sh"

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
