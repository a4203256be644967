#!/usr/bin/python3
"""A sound cluster of 0.2.0 is upgraded as documented, with no fault, while its clients send SET and WAITAOF. The upgrade's own restarts
set off 0.2.0's bug at the servers that are not upgraded yet, and copies lack acknowledged, synced writes for good. Nothing tells the operator to stop
WAITAOF first. CONTROL=1 sends PING in its place."""
# Takes: 32 s
# Needs: RELEASE_GIMBAL
from rig_disks import *
from rig_copies import ClusterOf

RELEASE = os.environ["RELEASE_GIMBAL"]
written, is_over = [], threading.Event()


def write(c, tag):
    client = Client(c)
    for number in range(100000):
        key = f"{{{tag}}}{number}"
        if is_over.is_set():
            return
        if client.call("SET", key, "paid") != "+OK":
            continue
        written.append(key)
        with contextlib.suppress(OSError):
            client.links[client.owners[slot_of(key)]].call(*(["PING"] if CONTROL else ["WAITAOF", 1, 0, 1000]))


with tempfile.TemporaryDirectory() as folder, ClusterOf(shutil.copy(RELEASE, f"{folder}/gimbal"), servers=4) as c:
    writers = [threading.Thread(target=write, args=(c, f"user{i}"), daemon=True) for i in range(96)]
    for writer in writers:
        writer.start()
    os.replace(shutil.copy(GIMBAL, f"{folder}/new"), f"{folder}/gimbal")
    signal_each(c, signal.SIGTERM, ["c1"])
    wait_for("the coordinator's exit", lambda: have_exited(c, ["c1"]))
    time.sleep(0.5)
    c.start("c1")
    wait_for("the coordinator", lambda: is_healthy(c))
    time.sleep(1)
    must("restart", *c.servers, *AT, timeout=120)
    is_over.set()
    for writer in writers:
        writer.join()
    wait_for("three copies", lambda: is_healthy(c))
    missing = {name: pipeline(port_of(c, name), [("GET", key) for key in written], first=[("READONLY",)]).count(None) for name in c.servers}
    verdict(any(missing.values()), f"of {len(written)} acknowledged writes, {get(c, written).count(None)} are missing at their owner; by server: {missing}")
