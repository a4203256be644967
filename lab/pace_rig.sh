#!/bin/bash
# pace_rig.sh MB/s (0: unshaped) MTU COMMAND...
[[ $IN ]] || IN=1 exec unshare -Urn "$0" "$@"
PATH=$PATH:/usr/sbin:/sbin; rate=$1 mtu=$2; shift 2
unshare -n sleep 600 & holder=$!; trap 'kill $holder' EXIT; sleep 0.1
ip link add name va mtu $mtu up type veth peer name vb mtu $mtu netns $holder; ip address add 10.9.0.1/24 dev va
nsenter -t $holder -n sh -c 'ip link set vb up; ip address add 10.9.0.2/24 dev vb'
((rate)) && tc qdisc add dev va root tbf rate $((8*rate))mbit burst 18000 latency 20ms
PEER=/proc/$holder/ns/net timeout 20 "$@"
