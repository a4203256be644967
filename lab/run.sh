#!/bin/bash
# Each call takes the next lines of lab/plan for about $1 seconds: PROGRAM VARIABLE=VALUE CASE FLAGS...
while ((SECONDS < $1)); do
  n=$(($(cat lab/next 2>/dev/null || echo 0) + 1)); echo $n > lab/next
  set -- $1 $(sed -n ${n}p lab/plan); [[ $2 ]] || break
  echo -n "$2 $3 "
  env $3 GIMBAL=$PWD/build/$2 PYTHONPATH=tests timeout 45 /usr/bin/python3 -m benchmarks move --no-disk "${@:4}" 2>&1 |
    tail -4 | head -3 | xargs -d '\n' | sed -E 's/[0-9]+K keys.s,//; s/ +/ /g; s/freeing [^ ]+//; s/inside.*steal/steal/; s/.rate=[0-9]+K//'
done; echo "${SECONDS}s"
