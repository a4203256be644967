#!/bin/bash
# probe.sh PROGRAM PROBE OUT: the queue at each server during the slow link's case.
GIMBAL=$1 PYTHONPATH=tests /usr/bin/python3 -m benchmarks move --no-disk short/link=140/mb=50/rate=${RATE:-20K} --servers 4 --threads 1 --generators 1 --no-pin --seconds 6 --staying-mb 10 > $3/log 2>&1 & b=$!
until [[ $(pgrep -P $b -x cat | wc -l) == 4 ]] || ! kill -0 $b; do sleep 0.2; done; sleep 0.5; i=0; ps=
for h in $(pgrep -P $b -x cat); do i=$((i+1)); timeout 60 $2 $b $h 10.0.1.$i > $3/q$i & ps="$ps $!"; done
wait $b; kill $ps 2>/dev/null; tail -4 $3/log | head -3
