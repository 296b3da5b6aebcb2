#!/usr/bin/env bash
# Runs the package's own scripts over an empty /etc, /var, /run and /usr/share that nothing else sees.
set -euo pipefail
if ((EUID != 0)); then
  echo "The tests of the package's scripts need root, and are NOT RUN." >&2
  [[ -z ${CONVOY_REQUIRE_ALL_TESTS:-} ]]
  exit
fi

check() {
  for folder in /etc /var /run /usr/share; do mount -t tmpfs none $folder; done
  printf '%s\n' root:x:0:0::/:/bin/sh convoy:x:101:101::/:/bin/false >/etc/passwd
  printf '%s\n' root:x:0: convoy:x:101: >/etc/group
  mkdir -p /run/bin /var/lib/convoy /etc/convoy
  install -D packaging/convoy.toml /usr/share/convoy/convoy.toml
  ln -s /bin/true /run/bin/adduser
  ln -s /bin/true /run/bin/modprobe
  PATH=/run/bin:$PATH

  sh packaging/postinst configure ""
  [[ $(stat -c %u:%a /var/lib/convoy/library) == 101:750 ]]
  [[ $(stat -c %u:%a /var/backups/convoy) == 101:700 ]]
  [[ $(stat -c %u:%a /etc/convoy/keys) == 101:700 ]]
  cmp /etc/convoy/convoy.toml packaging/convoy.toml

  # No later installation replaces the config, though it was never edited.
  cp /etc/convoy/convoy.toml /run/first.toml
  echo '[nodes.newer]' >>/usr/share/convoy/convoy.toml
  for earlier in 0.4.0 0.5.0 ""; do
    sh packaging/postinst configure "$earlier"
    cmp /etc/convoy/convoy.toml /run/first.toml
  done

  # Each may be mounted from a machine that knows the user by another number.
  touch /var/backups/convoy/erasures.ledger
  for shared in /var/lib/convoy/library /var/backups/convoy /etc/convoy/keys; do
    chown 105 $shared
    sh packaging/postinst configure 0.5.0
    [[ $(stat -c %u $shared) == 105 ]]
    chown -R root $shared
    mount --bind -o ro $shared $shared
    sh packaging/postinst configure 0.5.0
  done

  # A ledger that cannot be moved stays. On NFS, root may not even read the folder.
  rm /etc/convoy/erasures.ledger
  echo kept >/etc/convoy/erasures.ledger
  umount /var/backups/convoy
  rm /var/backups/convoy/erasures.ledger
  chown 105 /var/backups/convoy
  setpriv --bounding-set=-dac_override,-dac_read_search sh packaging/postinst configure 0.5.0
  mount --bind -o ro /var/backups/convoy /var/backups/convoy
  sh packaging/postinst configure 0.5.0
  [[ $(cat /etc/convoy/erasures.ledger) == kept ]]
}

export -f check
unshare --mount bash -euo pipefail -c check
echo "The package's scripts work."
