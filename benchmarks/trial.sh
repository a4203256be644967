cd ../candidate; export GIMBAL=$PWD/build/gimbal
r() { l=$1; e=$2; shift 2; env $e timeout 40 /usr/bin/python3 benchmarks/trial_rig.py --label $l --whole 18 --clients 300 --records 2000000 --seconds 1 --runs "$R" "$@" 2>&1 | grep -v Loaded | tail -7; }
s() { r "$@" --servers 60 --whole 20 --one-zone 1; }
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
T="--busy-poll off --gateway-threads 1"
R="gateway:12000 gateway:20000 gateway:28000 gateway:36000"
case $n in
 0) R="gateway:34000 gateway:42000 gateway:50000 gateway:60000"; r guest A=1; r nohost K_NOHOST=1; r thread A=1 --server-flags "$T";;
 1) R="gateway:15000 gateway:24000 gateway:32000"; r sguest STALL=1; r snohost "STALL=1 K_NOHOST=1"; r sthread STALL=1 --server-flags "$T"; R=gateway:21000; r ss SS=1;;
 2) s asis A=1; s none "K_GAP=0 K_NOREST=1 K_NOQGAP=1";;
 3) s nobeat "K_GAP=0 K_NOREST=1"; s norest K_NOREST=1;;
 4) s gap4 "K_GAP=4 K_NOQGAP=1"; s gap0 "K_GAP=0 K_NOQGAP=1";;
 5) s gap8 "K_NOQGAP=1"; R=gateway:28000; s ss SS=1;;
esac
