#!/bin/bash
# Each call runs the next round of trials of the gateway's door, side by side.
cd "$(dirname "$0")/.."; round=$(cat /tmp/door-round 2>/dev/null || echo 0); echo $((round + 1)) > /tmp/door-round
export PYTHONPATH=tests; G=$PWD/build/gimbal; cpu=${FIRST:-0}
cat > /tmp/door-w <<W
#!/bin/bash
[ "\$1" = server ] && exec taskset -c \$ON $G "\$@"
exec $G "\$@"
W
chmod +x /tmp/door-w
show() { echo "$1: $(tail -7 $2 | grep -v '^capa\|^on time' | grep -o '[^ ]*$' | xargs)"; }
cpus() { n=/tmp/door-$round-$cpu; (env $1 ON=$cpu GIMBAL=/tmp/door-w taskset -c $((cpu + 1))-$((cpu + 2)) /usr/bin/python3 -m benchmarks surge --limit cpus --servers 3 --no-pin --bench-flags="--threads 2" --kinds plain --clients 100 --capacity 50000 --times $2 --seconds ${S:-24} --out $n > $n.log 2>&1; show "cpus $*" $n.log; [ -n "$3" ] && grep -h door $(find $n -name s2.log) | sed -n '60,280p' | awk 'NR%22==0{printf "%s %s %s %s %s %s|",$3,$4,$5,$6,$7,$10}') & cpu=$((cpu + 3)); }
links() { n=/tmp/door-$round-$cpu; (env $1 GIMBAL=$G taskset -c $cpu-$((cpu + 1)) /usr/bin/python3 -m benchmarks surge --limit links --servers 6 --no-pin --kinds plain --capacity 3300 --seconds ${S:-24} --out $n > $n.log 2>&1; show "links $*" $n.log) & cpu=$((cpu + 2)); }
share() { (echo "share $1: $(for i in 1 2 3; do env $1 GIMBAL=$G taskset -c $cpu-$((cpu + 1)) /usr/bin/python3 -m pytest -qs -m '' --basetemp /tmp/door-$cpu tests/faults/test_full_links.py 2>&1 | grep -o 'SHARE.*' | cut -c7-; done | xargs)") & cpu=$((cpu + 2)); }
if [ $# -gt 0 ]; then "$@"; wait; exit; fi
case $((round % 3)) in
0) cpus OFF=1 0.8; cpus OFF=1 1.1; cpus OFF=1 1.4; cpus OFF=1 1.8; cpus OFF=1 7; cpus REST=0 7; cpus REST=25 7 log; links N=10;;
1) cpus N=4 7; cpus "N=4 REST=0" 7; cpus N=2 7; cpus NOWIN=1 7; cpus "N=4 T=150" 7; cpus "N=4 REST=60" 7; links N=4; links N=2; links "N=4 T=150";;
2) cpus OFF=1 3; cpus N=10 3; cpus N=4 3; cpus NOWIN=1 3; cpus REST=60 7; cpus T=150 7; links N=4; links N=10; links T=150;;
esac
share A=1; share "CLOSES=1 REF_IN=0.5"; share REF_IN=0.5; share REF_IN=0.75
wait
