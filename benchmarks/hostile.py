"""The slowest answer that an innocent client gets while others send every command at its largest.

The goal is under 50 ms. It also gives the goodput of many clients that all change one large hash, over that of two.
"""

import bisect
import collections
import selectors
import time

from harness import Connection, hostile

from .rig.cores import Cores
from .rig.gimbal import gimbal_cluster


def define(parser):
    parser.add_argument("--connections", type=int, default=200, help="of the attacks that use many")
    parser.add_argument("--memory", default="1G", help="of each server")
    parser.add_argument("--crowds", type=int, nargs="+", default=[2, 30, 300, 2000], help="clients on the one hash")
    parser.add_argument("--seconds", type=float, default=4, help="of each crowd")
    parser.set_defaults(servers=3, threads=1, background_cpus=2, generators=1)


def slowest_answers(args, port):
    attacks = []
    with hostile.innocent_client(port) as answers:
        for manner, command in hostile.attack(port, args.connections):
            attacks.append((time.monotonic(), manner, command))
    by_manner = collections.defaultdict(list)
    for sent, seconds, verb, error in answers:
        _, manner, command = attacks[max(0, bisect.bisect(attacks, (sent + seconds / 2,)) - 1)]
        by_manner[manner].append((seconds * 1000, verb, command, error))
    for manner, own in by_manner.items():
        yield {"attack": manner, "answers": len(own), "errors": sum(error is not None for *_, error in own),
               **{f"slowest {verb} ms": max((ms for ms, one, *_ in own if one == verb), default=0)
                  for verb in ("GET", "SET")},
               "during": max(own, key=lambda one: one[0])[2]}


def goodput(port, clients, seconds):
    """Successes a second, with each client sending its next request when it has the last reply."""
    successes, request = 0, ("HINCRBY", hostile.HASH, "n", 1)
    with selectors.DefaultSelector() as selector:
        for client in [Connection(port) for _ in range(clients)]:
            selector.register(client.socket, selectors.EVENT_READ, client)
            client.send(*request)
        end = time.monotonic() + seconds
        while selector.get_map():
            for key, _ in selector.select():
                succeeded = isinstance(key.data.read(), int)
                if time.monotonic() < end:
                    successes += succeeded
                    key.data.send(*request)
                else:
                    selector.unregister(key.fileobj).data.close()
    return successes / seconds


def run(args, folder):
    with gimbal_cluster(args, Cores(args), folder, args.memory) as cluster:
        port = cluster.connect("s1").call("CLUSTER", "SLOTS")[0][2][1]
        rows = list(slowest_answers(args, port))
        hostile.exchange(port, [hostile.TARGETS[hostile.HASH]])
        rates = {clients: round(goodput(port, clients, args.seconds)) for clients in args.crowds}
        print(f"HINCRBY a second, by the number of clients: {rates}")
        print("Servers declared down:", sum("is down" in event["text"] for event in cluster.http("/v1/events")["events"]))
        return rows


def brief(rows):
    slowest = max(row[f"slowest {verb} ms"] for row in rows for verb in ("GET", "SET"))
    return f"slowest innocent answer: {slowest:.1f} ms, with {sum(row['errors'] for row in rows)} errors"
