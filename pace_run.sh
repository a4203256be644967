#!/bin/bash
# Each call runs the next of its arguments: variants joined by commas. L=1 is loopback.
n=$(($(cat /tmp/pace_n 2>/dev/null || echo 0) + 1)); echo $n > /tmp/pace_n
IFS=, read -ra variants <<<"${!n}"
for v in "${variants[@]}"; do
  rm -f /tmp/ptrace; c=short/link=140/mb=50/rate=200K; [[ $v == *L=1* ]] && c=short/mb=300/rate=1000K
  echo "== $v"
  env $v PTRACE=/tmp/ptrace timeout 60 ./dev bench move $c --seconds 9 --staying-mb 100 >/tmp/pace_out 2>&1 || tail -5 /tmp/pace_out
  tail -4 /tmp/pace_out | head -3 | sed 's/^short[^ ]* //; s/; [0-9]*K keys.*//; s/ inside.* late/ late/; s/ CPUs.* steal/ steal/' | tr -d '\n'; echo
  /usr/bin/python3 pace_trace.py $([[ $v == *X=1* ]] && echo 1)
done
