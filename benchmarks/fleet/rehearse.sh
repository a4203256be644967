#!/bin/bash
# Runs every phase at a tiny size on this machine, with loopback addresses for hosts. Flags are added to the plan.
set -eu
cd "$(dirname "$0")/../.."
servers=$(echo 127.0.0.{11..16} | tr ' ' ,)
plan=(--coordinator 127.0.0.1 --servers "$servers" --spare 127.0.0.20 --clients 127.0.0.31,127.0.0.32 --threads 1 --memory 512M
  '--server-flags=--busy-poll off' --records 600K --move-bytes 40M --bidders 8 --rate 10K --before 3 --after 4 "$@")

# phase NAME [FLAG...]: runs it for every host at once.
phase() {
  local at=$(($(date +%s) + ${LEAD:-10})) host
  echo "== $1"
  for host in 127.0.0.1 ${servers//,/ } 127.0.0.20 127.0.0.31 127.0.0.32; do
    python3 -m benchmarks.fleet "${plan[@]}" --me "$host" --at $at "$@" &
  done
  wait
}

rm -rf build/fleet
trap 'phase stop' EXIT
phase start
phase load
phase overwrite --seconds 2
LEAD=2 phase stream
LEAD=12 phase floor --times 1 --seconds 3
phase saturation --seconds 3 --in-flight 100
phase stairs --times 0.5,1 --seconds 3
phase steady --seconds 3
phase move
phase crash
phase verify
phase drain
phase wake
phase limp
python3 -m benchmarks.fleet "${plan[@]}" report --svg build/fleet/p99.svg
