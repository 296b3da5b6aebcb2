#!/usr/bin/env bash
# Runs as root inside the machine that systemd_test.sh makes.
set -euo pipefail
trap 'echo "Failed at line $LINENO"; journalctl --no-pager -n 60 -u "convoy-*"' ERR
cd /

eventually() {
  for _ in {1..180}; do
    "$@" >/dev/null 2>&1 && return
    sleep 1
  done
  return 1
}
property() { systemctl show --value --property "$2" "$1"; }
restarted_often() { (($(property convoy-store@store-3 NRestarts) > 6)); }
has_a_viewer() { convoy stats edge-1 | jq --exit-status '.viewers > 0'; }
units=(convoy-edge@edge-1 convoy-stream@stream-1 convoy-director@director-1 convoy-store@store-{1..5}
  convoy-studio@studio-1)

echo "The package starts nothing, and brings no etcd."
dpkg --install convoy.deb >/dev/null
[[ $(dpkg-deb --field convoy.deb Depends Recommends) != *etcd* ]]
[[ -z $(systemctl list-units --no-legend 'convoy-*') ]]
systemd-analyze verify "${units[@]/%/.service}" convoy-etcd.service

echo "Keys and a first lecture that root makes do not lock the user out."
umask 077
convoy keys create >/dev/null
ffmpeg -loglevel error -f lavfi -i color=s=128x72 -f lavfi -i sine -t 2 /root/private.mp4
convoy lectures begin
convoy ingest --not-restored /root/private.mp4
install -m 644 /root/private.mp4 /srv/public.mp4
umask 022
sudo -u convoy convoy ingest --not-restored /srv/public.mp4
sudo -u convoy convoy lectures remove --not-restored 100000

echo "Nodes start while etcd waits for a quorum."
sed -i 's|/var/lib/convoy/store-3|/srv/positions/store-3|; s|127.0.0.1:7400|127.0.0.1:443|' \
  /etc/convoy/convoy.toml
echo CONVOY_CLUSTER_DRAIN_SECONDS=45 >/etc/default/convoy
printf '%s\n' HOST=127.0.0.1 'MEMBERS="127.0.0.1 127.0.0.2 127.0.0.3"' >/etc/default/convoy-etcd
systemctl start convoy-etcd "${units[@]}"
eventually curl --fail http://127.0.0.1:1443/healthz
systemctl stop convoy-etcd
rm -rf /var/lib/convoy/etcd/data /etc/default/convoy-etcd
systemctl start convoy-etcd

echo "A node keeps trying until its folder is there, outside the state directory."
eventually restarted_often
install -d -o convoy -g convoy /srv/positions
eventually convoy positions found
eventually convoy stats
convoy status

echo "The studio can confine a conversion under its unit's own restrictions."
teacher=$(convoy token ada --course 17 --teacher)
tus() { curl --silent --fail -H "Authorization: Bearer $teacher" -H 'Tus-Resumable: 1.0.0' "$@"; }
uploads=http://127.0.0.1:7800/v1/uploads
upload=$uploads/$(tus -X POST $uploads -H "Upload-Length: $(stat -c %s /srv/public.mp4)" \
  -H "Upload-Metadata: course $(printf 17 | base64)" | jq --raw-output .id)
tus -X PATCH "$upload" -T /srv/public.mp4 -H 'Upload-Offset: 0' \
  -H 'Content-Type: application/offset+octet-stream'
is_converted() { tus "$upload" | jq --exit-status '.state == "done"'; }
eventually is_converted

echo "A drain may take longer than the unit's own stop timeout."
printf 'time,student,action,lecture,value\n0,ada,play,1,0\n' >trace.csv
convoy load --trace trace.csv --until 300 >/dev/null 2>&1 &
eventually has_a_viewer
SECONDS=0
systemctl stop convoy-edge@edge-1
echo "The only edge took $SECONDS s to stop."
((SECONDS >= 44))
[[ $(property convoy-edge@edge-1 Result) == success ]]
kill $!

echo "Removing the package stops the nodes, and keeps their data."
dpkg --remove convoy >/dev/null
[[ -z $(systemctl list-units --no-legend --state=active 'convoy-*.service') ]]
[[ -n $(ls /srv/positions/store-3) ]]
echo "The units work."
