#!/usr/bin/python3
"""Five servers on three machines. The one that is alone on its machine gets SIGUSR2. Until it is back, writes are acknowledged
on the other two machines alone, and their crash loses them. CONTROL=1 gives that machine a second server."""
# Takes: 25 s
from rig_operations import *

enter_private_network()
PLACES = {f"s{i + 1}": (f"127.0.1.{i % 3 + 1}", PORT + 4 * (i // 3)) for i in range(6) if CONTROL or i != 3}
OTHERS = [name for name, (host, _) in PLACES.items() if host != "127.0.1.1"]
links, owners, acknowledged = {}, {}, []


def call(*words):
    for _ in range(100):
        place = owners.setdefault(slot_of(words[1]), PLACES["s2"])
        reply = (links.get(place) or links.setdefault(place, HostLink(*place))).call(*words)
        if is_error(reply) and reply.startswith("-MOVED"):
            host, port = reply.split()[2].split(":")
            owners[slot_of(words[1])] = host, int(port)
        elif is_error(reply) and reply.startswith("-TRYAGAIN"):
            time.sleep(0.02)
        else:
            break
    return reply


def write():
    with contextlib.suppress(OSError):
        for i in range(10**9):
            if call("SET", key := f"{{{i % 40}}}{i}", "v") == "+OK":
                acknowledged.append(key)


with Deployment() as d:
    def start(name):
        host, port = PLACES[name]
        d.server(name, host, "--data-dir", name + ".data", "--zone", "zone-" + host[-1], port=port)

    d.etcd("etcd", {"etcd": "127.0.0.1"})
    d.coordinator("c1", "127.0.0.1", ["127.0.0.1"])
    for name in PLACES:
        start(name)
    d.begin(len(PLACES))
    time.sleep(1.5)
    # A connected client keeps a server redirecting for 5 s. A large disk would keep it loading.
    idle = [HostLink(*place) for name, place in PLACES.items() if name not in OTHERS]
    assert all(link.call("PING") for link in idle)
    d.processes["s1"].send_signal(signal.SIGUSR2)
    wait_for("the stand-ins", lambda: any(t["stand_ins"] for t in d.api("status")["tablets"]), 10)
    writer = threading.Thread(target=write, daemon=True)
    writer.start()
    time.sleep(1.5)
    for name in OTHERS:
        d.processes[name].send_signal(signal.SIGSTOP)
    d.kill(*OTHERS)
    writer.join()
    for link in idle:
        link.__exit__()
    d.processes["s1"].wait(30)
    for name in ["s1", *OTHERS]:  # With their disks.
        start(name)
    healed = holds_within(12, lambda: d.is_settled(len(PLACES)))
    states = dict(collections.Counter(t["state"] for t in d.api("status")["tablets"]))
    if healed is None and (recover := d.admin("recover")).returncode:
        print(recover.stdout)
        d.admin("accept-loss", "0-16383", "--salvage", d.dir + "/salvage")
    links.clear(), owners.clear()
    replies = collections.Counter(call("GET", key) for key in acknowledged)
    assert acknowledged and set(replies) <= {b"v", None}, replies
verdict(healed is None or replies[None] > 0,
        f"with every server back the tablets were {states}; {replies[None]} of {len(acknowledged)} acknowledged writes are lost")
