#!/bin/bash
# trial/run.sh PLAY...: each call plays the next PLAY ("KNOB=1 ...;flags"), and prints the next 1,950 characters of the reports.
D=/tmp/trial; mkdir -p $D; n=$(cat $D/n 2>/dev/null || echo 0); echo $((n + 1)) > $D/n; touch $D/out
cd "$(dirname "$0")/.."
if ((n < $#)); then
  play=${@:n+1:1}
  { echo "## $play"
    if [[ ${play#*;} != --* ]]; then
      env ${play%;*} PYTHONPATH=tests timeout 280 bash -c "/usr/bin/python3 -m benchmarks ${play#*;}" 2>&1 | tail -n ${LINES_SHOWN:-$(grep -oP 'SHOW=\K\d+' <<< "$play" || echo 4)} | tr -s ' ' | cut -c1-600
    else env ${play%;*} TAG=$n REPORTS=$D PYTHONPATH=tests timeout 170 /usr/bin/python3 trial/zone.py ${play#*;} 2>&1 |
      grep -E '^(BY-S|steady|viral|regions|move|drain|reload|restart|crashes|packet|zone-|wrong answers [0-9]|VOID|.*Error)' | tr -s ' ' | cut -c1-130; fi
    [[ -f $D/$n.data ]] && /usr/bin/python3 trial/read.py $D/$n 4 8 $(grep -oP 'TOP=\K\d+' <<< "$play" || echo 0)
  } >> $D/out 2>&1
fi
at=$(cat $D/at 2>/dev/null || echo 0); tail -c +$((at + 1)) $D/out | head -c 1950 | tee $D/shown
echo $((at + $(wc -c < $D/shown))) > $D/at
