#!/usr/bin/env bash
# One seed gives one trace. Each process has its own addresses, and so its own order in Abseil's
# hash tables; and with another number of jobs, each run follows different runs in its process.
set -euo pipefail
sim=$1

fingerprint() { "$sim" "$@" | grep '^fingerprint'; }
differ() { echo "$1" >&2 && exit 1; }

many=(--cases story/,swarm --seeds 40)
cmp <(fingerprint "${many[@]}" --jobs 1) <(fingerprint "${many[@]}" --jobs 2) ||
  differ "the same seeds gave different runs"
cmp <("$sim" --seed 7 --trace 3) <("$sim" --seed 7 --trace 3)
[[ $(fingerprint --seed 7) == $(fingerprint --seed 7 --trace 3) ]] || differ "tracing changed the run"
[[ $(fingerprint --seed 7) != $(fingerprint --seed 8) ]] || differ "the seed made no difference"
