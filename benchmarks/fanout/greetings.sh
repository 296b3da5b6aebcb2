#!/usr/bin/env bash
# How many newcomers an edge on one core admits in a second, from below its limit to ten times that.
# It needs root and six cores. The network is its own, as the newcomers need more ports than usual.
# usage: greetings.sh BUILD_FOLDER [GREETINGS_FLAG...]
set -euo pipefail

build=${1:?usage: greetings.sh BUILD_FOLDER [GREETINGS_FLAG...]}
cmake --build "$build" --target convoy greetings
unshare --net bash -c \
  'ip link set lo up && sysctl -q net.ipv4.ip_local_port_range="1024 65000" && exec "$@"' - \
  "$build/greetings" --threads 5 "${@:2}" 1000 1500 2000 2500 5000 20000
