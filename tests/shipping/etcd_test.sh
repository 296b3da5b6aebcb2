#!/usr/bin/env bash
# The package's etcd lets in a director with the packaged settings, and nobody without a certificate.
# package_test.sh runs this in the unpacked package, in a network of its own.
set -euo pipefail
trap 'jobs -p | xargs -r kill; wait' EXIT
export CONVOY_CONFIG=$PWD/usr/share/convoy/own.toml STATE_DIRECTORY=$PWD/etcd
sed "s|/var/lib/convoy|$PWD|" usr/share/convoy/convoy.toml >"$CONVOY_CONFIG"
mkdir etcd
usr/libexec/convoy/run-etcd &>etcd.log &
etcd=$! ask=(curl --silent --fail --http1.1 --noproxy '*' --cacert etcd/authority.crt)
until "${ask[@]}" --cert etcd/member.pem https://127.0.0.1:7379/health >/dev/null; do
  kill -0 $etcd
  sleep 0.1
done
for port in 7379 7380; do
  "${ask[@]}" --cert etcd/member.pem https://127.0.0.1:$port/version >/dev/null
  if "${ask[@]}" https://127.0.0.1:$port/version; then exit 1; fi
done
convoy director --name director-1 &>director.log &
until convoy stats director-1 2>/dev/null | jq --exit-status '.load == 1' | grep -q true; do
  kill -0 $!
  sleep 0.1
done

# One that has a certificate, and asks for none, is refused.
etcd --data-dir open-etcd --listen-peer-urls http://127.0.0.1:7480 --cert-file etcd/member.pem --key-file etcd/member.pem \
  --listen-client-urls https://127.0.0.1:7479 --advertise-client-urls https://127.0.0.1:7479 &>open-etcd.log &
until "${ask[@]}" https://127.0.0.1:7479/health >/dev/null; do
  kill -0 $!
  sleep 0.1
done
if CONVOY_CLUSTER_ETCD='["127.0.0.1:7479"]' convoy director --name director-1 --check 2>check.log; then exit 1; fi
grep -q 'lets in a client that has no certificate' check.log
