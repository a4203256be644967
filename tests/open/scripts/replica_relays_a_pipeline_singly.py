#!/usr/bin/python3
"""A listed replica that lacks the slot relays a pipeline's reads of one key one round trip at a time, and refuses the rest."""
# Takes: 6 s
import collections
from rig_core import *

DEPTH = int(os.environ.get("DEPTH", 1000))


def replicas_of(cluster, slot):
    with cluster.connect("s1") as link:
        row = next(row for row in link.call("CLUSTER", "SLOTS") if int(row[0][1:]) <= slot <= int(row[1][1:]))
    return [(cluster.servers[(int(replica[1][1:]) - PORT) // 4], int(replica[1][1:])) for replica in row[3:]]


with distant_cluster(8, float(os.environ.get("ONE_WAY", 0.002))) as cluster:
    slot = slot_of("{a}")
    for moves, to in enumerate(cluster.servers):
        if found := [one for one in replicas_of(cluster, slot) if (one[0] in cluster.tablet("{a}")["backups"]) == CONTROL]:
            break
        move(cluster, slot, slot, to)
        time.sleep(1)
    else:
        give_up("no such replica")
    with cluster.connect(cluster.tablet("{a}")["owner"]) as link:
        expect("a write", lambda: not is_error(link.call("SADD", "{a}s", *range(DEPTH))))
    (name, port), link = found[0], Link.__new__(Link)
    link.socket = socket.create_connection((cluster.hosts[name], port), 20)
    link.file, link.send = link.socket.makefile("rb"), link.socket.sendall
    expect("a read", lambda: read_only(link).call("SISMEMBER", "{a}s", 0) == ":1")
    began = time.time()
    replies = collections.Counter(reply.split()[0] for reply in pipeline(link, [("SISMEMBER", "{a}s", i) for i in range(DEPTH)], DEPTH))
    took = time.time() - began
    if cluster.declared_down():
        give_up("a server was declared down")
verdict(set(replies) != {":1"}, f"at rest after {moves} moves, {DEPTH} SISMEMBERs at a listed replica took {1000 * took:.0f} ms: {dict(replies)}")
