cd ../candidate; export GIMBAL=$PWD/build/gimbal
r() { l=$1; e=$2; shift 2; env $e /usr/bin/python3 benchmarks/trial_rig.py --label $l --whole 18 --clients 300 --records 2000000 --seconds 1.2 --runs "$R" "$@" 2>&1 | grep -v Loaded | tail -7; }
R="gateway:9000 gateway:15000 gateway:21000 gateway:27000"
if [ $1 = start ]; then
  r thread A=1 --server-flags "--busy-poll off --gateway-threads 1"; r guest A=1;  r nohost K_NOHOST=1
else
  r wait K_WAIT=1; r text K_TEXT=1; r heap MALLOC_CONF=thp:always
fi
