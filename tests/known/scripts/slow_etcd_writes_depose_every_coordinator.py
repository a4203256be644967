#!/usr/bin/env python3
"""etcd answers reads at once, and each write after 600 ms. The coordinators keep taking over from each other.

Cause: a standby waits 500 ms for a beat (kTakeOverAfter, coordinator/ledger/election.cc), however long a write takes.
CONTROL=1 makes it 250 ms.
"""
from rig_operations import *

enter_private_network()
delay = 0


def relay(near):
    far, writing = socket.create_connection(("127.0.0.1", ETCD)), False
    with near, far, contextlib.suppress(OSError):
        while data := (source := select.select([near, far], [], [])[0][0]).recv(65536):
            if source is near:
                writing |= b"/v3/kv/txn" in data
            elif writing:
                writing = False
                time.sleep(delay)
            (far if source is near else near).sendall(data)


def accept(listener):
    while True:
        near = listener.accept()[0]
        near.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        threading.Thread(target=relay, args=[near], daemon=True).start()


with Deployment() as d:
    d.etcd("e1", {"e1": "127.0.0.1"})
    wait_for("etcd's start", lambda: post(f"http://127.0.0.1:{ETCD}/health")["health"] == "true")
    threading.Thread(target=accept, args=[socket.create_server(("127.0.0.2", ETCD))], daemon=True).start()
    for i in range(1, 4):
        d.coordinator(f"c{i}", f"127.0.3.{i}", ["127.0.0.2"])
    wait_for("an active coordinator", lambda: d.api("status"))
    claims = lambda: sum(d.log(f"c{i}").count(" claims term ") for i in range(1, 4))
    delay = 0.25 if CONTROL else 0.6
    time.sleep(15)
    before = claims()
    time.sleep(10)
    late = claims() - before
verdict(late > 2, f"with writes of {delay * 1000:.0f} ms, the coordinators made {late} claims between 15 and 25 s")
