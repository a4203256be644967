#!/usr/bin/env bash
# Starts a cluster on this machine and shows what plain Redis clients' auctions see while a hot tablet
# moves, and then while a server dies in the middle of a move. Run it through ./dev demo.
set -euo pipefail

PATH=$(dirname "$(realpath "$1")"):$PATH
dir=$(mktemp -d -t gimbal-demo.XXXXXX)
trap 'gimbal local down --force --dir "$dir" >/dev/null 2>&1; rm -rf "$dir"' EXIT

# A shard, a gateway and a thread for bulk data in each of five servers, and the clients.
CPUS_TO_JUDGE=16

say() { printf '\n== %s\n' "$*"; }

# Its slots, its owner and its two backups.
first_tablet() { gimbal status | awk '/^0-/ { print $1, $4, $5, $6 }'; }

# A server that holds no copy of the first tablet, so that its data really has to travel.
outsider() { printf '%s\n' s1 s2 s3 s4 s5 | grep -vxF -f <(first_tablet | tr ' ' '\n') | sed -n 1p; }

gateways() { gimbal status --json | grep -oP '"gateway": *"\K[^"]+' | paste -sd,; }

# Two in five of the lookups go to the hot slots.
traffic() {
  gimbal bench --servers "$gateways" --client plain --connections 20 --cpus "$senders" \
    --range "$hot,keys=500000,share=2" --range "$((${hot#*-} + 1))-16383,keys=300000,share=3" \
    --auction 40 --writes 0.1 --rate $((sender_count * 15000)) "$@"
}

# Of a report's table of latencies, shows the p99s in these periods, side by side.
p99s() {
  awk -v periods="$1" -v titles="$2" '
    BEGIN { count = split(periods, period); split(titles, title, ",") }
    /^(all|moving|writes|auctions|send_lag) / { names[++rows] = name = $1; $1 = ""; $0 = $0 }
    /^reads |^$/ { name = "" }
    name { cell[name, $1] = $5 ($8 ? " (" $8 ")" : "") }
    /^(wrong answers|WRONG|failed):/ { verdict = verdict $0 "\n" }
    END {
      label["all"] = "all requests"; label["moving"] = "the hot slots"; label["writes"] = "writes"
      label["auctions"] = "whole auctions"; label["send_lag"] = "of that, sending"
      printf "%-18s", "p99 of"
      for (i = 1; i <= count; i++) printf "%20s", title[i]
      for (row = 1; row <= rows; row++) {
        printf "\n%-18s", label[names[row]]
        for (i = 1; i <= count; i++) printf "%20s", cell[names[row], period[i]]
      }
      printf "\n%s", verdict
    }'
}

# On the first of a few ranges of ports that is free, which it leaves in $port.
start_cluster() {
  for port in 17000 18000 19000; do
    gimbal local up --dir "$dir" --port "$port" --threads 1 >/dev/null && return
  done
  return 1
}

# The generator spins on CPUs of its own. If it slept, its wake-ups would be most of every p99.
mapfile -t cpus < <(taskset -pc $$ | sed 's/.*: //; s/,/\n/g' |
  awk -F- '{ for (cpu = $1; cpu <= $NF; cpu++) print cpu }')
sender_count=$((${#cpus[@]} >= 16 ? 4 : ${#cpus[@]} >= 10 ? 2 : 1))
senders=$(IFS=, && echo "${cpus[*]: -sender_count}")
others=$(IFS=, && echo "${cpus[*]:0:${#cpus[@]}-sender_count}")
taskset -pc "${others:-$senders}" $$ >/dev/null

say "Starting etcd, three coordinators and five servers"
start_cluster
export GIMBAL_AT=127.0.0.1:$((port + 400))
gimbal balancer off >/dev/null
read -r hot owner _ < <(first_tablet)
gateways=$(gateways)
echo "Each server has a gateway, which takes any key from any Redis client: ${gateways//,/, }."
echo "Twenty clients will each have one connection to one of them, and send an auction as one MGET."

say "Loading 800,000 records, 500,000 of them into slots $hot on $owner"
traffic --load --duration 0

target=$(outsider)
say "Moving them from $owner to $target and back, ten moves in all, under auctions of 40 lookups"
move() { echo "gimbal move $hot --to $1 --json 2>>'$dir/moves.log' >>'$dir/moves'"; }
traffic --moving "$hot" --before 0.3 --after 0.1 --repeat 5 \
  --event "$(move "$target")" --event "$(move "$owner")" |
  p99s "before during control" "at rest,in the moves,in the controls" ||
  { tail -n 1 "$dir/moves.log" && exit 1; }
tr , '\n' <"$dir/moves" | awk -F: '/"bytes"/ { bytes += $2 } /"copy_seconds"/ { seconds += $2; moves++ }
  END { printf "Each move took %.0f MB, at %.0f MB/s.\n", bytes / moves / 1e6, bytes / seconds / 1e6 }'
echo "A control follows each move and lasts as long, but nothing moves: its ratio is this machine's noise."
((${#cpus[@]} >= CPUS_TO_JUDGE)) ||
  echo "With ${#cpus[@]} CPUs the servers and their clients take turns, so these ratios cannot judge a move. That takes $CPUS_TO_JUDGE."

victim=$owner
say "Moving them to $target again, and killing their source, $victim, in the middle of the move"
cat >"$dir/crash-mid-move" <<EOF
#!/bin/sh -e
gimbal move $hot --to $target --max-rate 50M --no-wait
sleep 0.5
kill -KILL $(<"$dir/$victim/pid")
until gimbal status | grep -q "^$victim .* down "; do sleep 0.05; done
until gimbal status | grep -q '^Healthy. Tablets: [0-9]* ok[.]'; do sleep 0.05; done
EOF
chmod +x "$dir/crash-mid-move"
traffic --moving "$hot" --before 2 --after 2 --no-control --event "$dir/crash-mid-move" |
  p99s "before during after" "at rest,crash and repair,afterwards"
echo "The clients of $victim's gateway turned to others. Writes to its tablets waited for the failover."

say "Every answer was checked, and every tablet has three copies again"
gimbal status | sed -n '1,/^$/p;$p'
