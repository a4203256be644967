cd ../candidate; export PYTHONPATH=tests PATH=/tmp/redis/bin:$PATH
g() { timeout 45 /usr/bin/python3 -m benchmarks gateways --seconds 1 --records 2M "$@" 2>&1 | grep -E '^ *(gateway|client|redis) +[0-9]|Error|failed' | tr -s ' '; }
e() { g --servers 18 --all-zones --p99-ms 3 "$@"; }
st() { awk '/^cpu /{print "steal", $9}' /proc/stat; }
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n; st
if (( n % 2 == 0 )); then
  e --ways gateway --auctions 1K 15K 18K 21K 24K 27K; e --ways client --auctions 1K 23K 30K 37K 44K
else
  e --ways redis --auctions 1K 7K 10K 13K 16K 20K; st; echo 60; g --ways gateway client --auctions 1K 20K 24K 28K
fi; st
