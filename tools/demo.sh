#!/usr/bin/env bash
# Starts a cluster on this machine and shows what auction traffic sees while a hot tablet moves, and
# then while a server dies in the middle of a move. Run it through ./dev demo.
set -euo pipefail

PATH=$(dirname "$(realpath "$1")"):$PATH
dir=$(mktemp -d -t gimbal-demo.XXXXXX)
trap 'gimbal local down --force --dir "$dir" >/dev/null 2>&1; rm -rf "$dir"' EXIT

say() { printf '\n== %s\n' "$*"; }

# Its slots, its owner and its two backups.
first_tablet() { gimbal status | awk '/^0-/ { print $1, $4, $5, $6 }'; }

# A server that holds no copy of the first tablet, so that its data really has to travel.
outsider() { printf '%s\n' s1 s2 s3 s4 s5 | grep -vxF -f <(first_tablet | tr ' ' '\n') | sed -n 1p; }

# Two in five of the lookups go to the hot tablet.
traffic() {
  gimbal bench --servers "127.0.0.1:$port" --client gimbal \
    --range "$hot,keys=500000,share=2" --range "$((${hot#*-} + 1))-16383,keys=300000,share=3" \
    --auction 40 --writes 0.1 --rate $((cores >= 8 ? 40000 : 10000)) "$@"
}

# Of the full report, shows the reads, writes and auctions before, during and after the event. The
# first table lumps them together, and the ratios' last two columns are for repeated events.
measure() {
  traffic --moving "$hot" --before 3 --after 2 --no-control --event "$1" |
    awk '/^ +at +took/ { skip = 3 } /^(all|moving|send_lag) / { skip = 3 } skip { skip--; next }
         sub(/p99 pooled.*/, " p99 ratio") { width = length }
         /^(reads|writes|auctions| +during| +after) .*s / { $0 = substr($0, 1, width) }
         !/^worst second/' | cat -s
}

# On the first of a few ranges of ports that is free, which it leaves in $port.
start_cluster() {
  for port in 17000 18000 19000; do
    gimbal local up --dir "$dir" --port "$port" --threads 1 >/dev/null && return
  done
  return 1
}

cores=$(nproc)
say "Starting etcd, three coordinators and five servers"
start_cluster
export GIMBAL_AT=127.0.0.1:$((port + 400))
gimbal balancer off >/dev/null
read -r hot owner _ < <(first_tablet)

say "Loading 800,000 records, 500,000 of them into slots $hot on $owner"
traffic --load --duration 0

target=$(outsider)
say "Moving that hot tablet from $owner to $target, under auctions of 40 lookups with a 10 ms budget"
measure "gimbal move $hot --to $target"
echo "A ratio is the p99 over that before the move. Other work on this machine spoils it."

victim=$target
target=$(outsider)
say "Moving it on to $target, and killing its source, $victim, in the middle of the move"
cat >"$dir/crash-mid-move" <<EOF
#!/bin/sh -e
gimbal move $hot --to $target --max-rate 50M --no-wait
sleep 0.5
kill -KILL $(<"$dir/$victim/pid")
until gimbal status | grep -q "^$victim .* down "; do sleep 0.05; done
until gimbal status | grep -q '^Healthy. Tablets: [0-9]* ok[.]'; do sleep 0.05; done
EOF
chmod +x "$dir/crash-mid-move"
PATH=$dir:$PATH measure crash-mid-move
echo "Writes to $victim's tablets waited for the failover; reads went to the other copies."

say "Every answer was checked, and every tablet has three copies again"
gimbal status | sed -n '1,/^$/p;$p'
