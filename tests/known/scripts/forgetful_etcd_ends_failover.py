#!/usr/bin/env python3
"""While no coordinator runs, etcd is emptied or put back from a snapshot. Then one server crashes, and its tablets stay out.

The way back in docs/operations.md stops every server. Cause: only a running coordinator writes its map back;
nothing takes the map from the servers, which all have it. With CONTROL=1 etcd keeps its data.
"""
from rig_operations import *

enter_private_network()
SERVERS, seen = {f"s{i}": f"127.0.1.{i}" for i in range(1, 6)}, {}


def restart_control(d, meanwhile):
    d.kill("c1", "e1")
    meanwhile()
    d.etcd("e1", {"e1": "127.0.0.1"})
    d.coordinator("c1", "127.0.0.1", ["127.0.0.1"])
    wait_for("etcd's start", lambda: post(f"http://127.0.0.1:{ETCD}/health")["health"] == "true")


for mishap in "emptied", "rolled back":
    with Deployment() as d:
        data, snapshot = f"{d.dir}/e1.data", f"{d.dir}/snapshot.data"

        def forget():
            if not CONTROL:
                shutil.rmtree(data)
                if mishap == "rolled back":
                    os.rename(snapshot, data)

        d.etcd("e1", {"e1": "127.0.0.1"})
        d.coordinator("c1", "127.0.0.1", ["127.0.0.1"])
        for name, address in SERVERS.items():
            d.server(name, address)
        d.begin(5)
        restart_control(d, lambda: shutil.copytree(data, snapshot))
        d.settle(5)
        wait_for("a move", lambda: d.admin("move", "0-100", "--to", "s4").returncode == 0)
        key = d.key_of("s1")
        restart_control(d, forget)
        time.sleep(3)
        d.kill("s1")
        seen[mishap] = holds_within(8, lambda: any(ask(host, PORT, "SET", key, "v", timeout=0.3) == "+OK" for host in SERVERS.values()))
verdict(None in seen.values(), "a key of the crashed s1 could be written " + "; ".join(
    f"{'not within 8' if took is None else f'after {took:.1f}'} s with etcd {mishap}" for mishap, took in seen.items()))
