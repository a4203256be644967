#!/bin/bash -e
apt-get update -qq; apt-get install -y -qq --no-install-recommends python3-pytest iperf3 iproute2 nftables >/dev/null
./dev build | tail -1; cp build/gimbal build/new
cp lab/old/* src/io/peer/; ninja -C build gimbal | tail -1; cp build/gimbal build/old
