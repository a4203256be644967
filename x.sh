side=$(basename $PWD); cd ../candidate
b() { echo "# $1"; local e=$1; shift; env GIMBAL=$PWD/build/gimbal $e PYTHONPATH=tests timeout 100 /usr/bin/python3 -m benchmarks gateways --seconds 2 --ways gateway --auctions 16K 20K 24K 28K "$@" 2>&1 | tail -n 13 | grep -v "^$\|^CPUs\|^== \|^Loaded\|auctions/s" | cut -c1-200 | tr -s ' '; }
if [ $side = start ]; then b GIMBAL=$PWD/../start/build/gimbal --ways client proxy --auctions 1K 12K 16K 20K; b "KC=0" --ways client gateway --auctions 1K 12K 16K 20K;
else b A=1; b "KS=1 KN=1"; fi
