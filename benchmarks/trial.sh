cd ../candidate; export GIMBAL=$PWD/build/gimbal
r() { l=$1; e=$2; shift 2; env $e timeout 40 /usr/bin/python3 benchmarks/trial_rig.py --label $l --whole 18 --clients 300 --records 2000000 --seconds 1 --runs "$R" "$@" 2>&1 | grep -v Loaded | tail -7; }
R="gateway:9000 gateway:15000 gateway:21000 gateway:27000"
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
T="--busy-poll off --gateway-threads 1"
case $n in
 0|5) r guest A=1; r thread A=1 --server-flags "$T";;
 1) r wait K_WAIT=1; r nohost K_NOHOST=1;;
 2) r text K_TEXT=1; r heap MALLOC_CONF=thp:always;;
 3) R="gateway:20000 gateway:28000 client:20000"; r g60 A=1 --servers 60 --whole 20 --one-zone 1; r t60 A=1 --servers 60 --whole 20 --one-zone 1 --server-flags "$T";;
 4) R="gateway:20000 gateway:28000 client:20000"; r s60 K_SLICE=200 --servers 60 --whole 20 --one-zone 1; r w60 K_WAIT=1 --servers 60 --whole 20 --one-zone 1;;
esac
