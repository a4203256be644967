#!/usr/bin/env python3
"""This imitates how Lettuce chooses a node under ReadFrom.REPLICA, since Debian does not have it. It finds none for any slot.

Cause: Lettuce learns the cluster from CLUSTER NODES, which lists no replicas, and it passes over a replica whose offset is 0, as all are here.
With CONTROL=1 it reads from primaries, as it does by default.
"""
from rig_suspects import *


def port_of(node):
    return int(node[1].split("@")[0].rsplit(":")[-1])


def has_replicated(node):
    with Link(port_of(node)) as link:
        return b"master_repl_offset:0\r\n" not in link.call("INFO", "replication")


def read(key):
    ranges = ((node, text.split("-")) for node in nodes for text in node[8:])
    primary = next(node for node, ends in ranges if int(ends[0]) <= slot_of(key) <= int(ends[-1]))
    for node in [primary] if CONTROL else [node for node in nodes if node[3] == primary[0] and has_replicated(node)]:
        with Link(port_of(node)) as link:
            link.call("READONLY")
            return link.call("GET", key)


KEYS = [f"key{i}" for i in range(100)]
with Cluster("--no-disk") as c, c.connect("s1") as seed:
    require(set(at_owners(c, [("SET", key, "v") for key in KEYS])) == {"+OK"}, "a write failed")
    nodes = [line.split() for line in seed.call("CLUSTER", "NODES").decode().splitlines()]
    failed = sum(read(key) != b"v" for key in KEYS)
verdict(failed, f"CLUSTER NODES lists {sum('slave' in node[2] for node in nodes)} replicas; {failed} of {len(KEYS)} reads failed")
