#!/usr/bin/env bash
# Builds the program three ways, as build-tuned/plain, build-tuned/linked and build-tuned/guided.
set -euo pipefail
cd "$(dirname "$0")/../.."
source scripts/setup.sh
install_packages run
mkdir -p build-tuned

build_as() {
  build build-tuned/build convoy "-DCMAKE_CXX_FLAGS=$2" "-DCMAKE_EXE_LINKER_FLAGS=${3:-}"
  cp build-tuned/build/convoy "build-tuned/$1"
}

build_as plain ""
build_as linked -flto=auto
cc -c experiments/profile_guided/dump.c -o build-tuned/dump.o
build_as counting -fprofile-generate "$PWD/build-tuned/dump.o"
build-tuned/plain workload release-night --scale 0.3 --seed 1 --until 70 >build-tuned/training.csv
scripts/own-network build-tuned/counting bench --trace build-tuned/training.csv --tls --until 70 --json >build-tuned/training.json || (($? == 1))
build_as guided "-flto=auto -fprofile-use -fprofile-correction -Wno-missing-profile"
