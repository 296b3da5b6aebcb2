#!/usr/bin/env bash
# Runs the package's own scripts over an empty /etc, /var and /run that nothing else sees.
set -euo pipefail
if ((EUID != 0)); then
  echo "The tests of the package's scripts need root, and are NOT RUN." >&2
  [[ -z ${CONVOY_REQUIRE_ALL_TESTS:-} ]]
  exit
fi
[[ ${1:-} == apart ]] || exec unshare --mount "$0" apart

for folder in /etc /var /run; do mount -t tmpfs none $folder; done
printf '%s\n' root:x:0:0::/:/bin/sh convoy:x:101:101::/:/bin/false >/etc/passwd
printf '%s\n' root:x:0: convoy:x:101: >/etc/group
mkdir -p /run/bin /var/lib/convoy /etc/convoy
touch /etc/convoy/convoy.toml
ln -s /bin/true /run/bin/adduser
ln -s /bin/true /run/bin/modprobe
PATH=/run/bin:$PATH
library=/var/lib/convoy/library

sh packaging/postinst configure ""
[[ $(stat -c %u:%a $library) == 101:755 ]]

# The studio's machine may know the user by another number.
chown 105 $library
sh packaging/postinst configure 0.5.0
[[ $(stat -c %u $library) == 105 ]]
chown root $library
mount --bind -o ro $library $library
sh packaging/postinst configure 0.5.0
echo "The package's scripts work."
