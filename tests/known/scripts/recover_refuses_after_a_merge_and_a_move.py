#!/usr/bin/env python3
"""Tablets whose epochs are far apart are merged, a few of their slots are moved while that waits to settle, and the power fails as the move
returns. Every disk comes back with every write, yet `gimbal recover` refuses and `gimbal accept-loss` calls the slots lost. Cause:
WouldOutdateSoundDisks skips a tablet that has donors. CONTROL=1 makes the move 2.5 s after the merge."""
from rig_disk import *

with Cluster(servers=5) as c:
    first = lambda: c.api("status")["tablets"][0]
    owner, backup = first()["owner"], first()["backups"][0]
    outsider = min(set(c.servers) - set(members(first())))
    keys, file = keys_in((200, 300), 400), f"{c.dir}/c1/monday.gimbal"
    put(c, keys, "monday")
    must("backup", file, *SERVERS)
    assert set(at_owners(c, [("DEL", key) for key in keys[::2]])) == {":1"}
    for name in [backup, owner] * 3:
        must("move", "0-99", "--to", name, *AT)
    pids, deadline = [c.pid(name) for name in c.servers], time.time() + 30
    while first()["slots"][1] == 99:
        assert time.time() < deadline, "no merge"
    time.sleep(2.5 if CONTROL else 0)
    must("move", "200-300", "--to", outsider, "--no-wait", *AT)
    while (tablet := c.tablet(keys[0]))["state"] != "ok" or tablet["owner"] != outsider:
        assert time.time() < deadline, "no move"
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    c.kill("c1", *c.servers)
    for name in "c1", *c.servers:
        c.start(name)
    wait_for("the disks", lambda: are_up(c, c.servers) and all(t["state"] == "unavailable" and t["disks"] for t in c.api("status")["tablets"]), 60)
    time.sleep(2)
    disks = [(disk.get("server"), disk.get("epoch")) for disk in c.tablet(keys[0])["disks"]]
    refused, said = gimbal("recover", *AT)
    advice = ""
    if refused:
        code, advice = gimbal("accept-loss", "0-16383", *AT)
        assert code == 0, advice
    wait_for("health", lambda: is_healthy(c), 60)
    assert get(c, keys) == [None, b"monday"] * 200, "the disks lacked something"
    if "gimbal restore FILE" in advice:
        must("restore", file, *advice.split("gimbal restore FILE")[1].split(), *SERVERS)
    risen = get(c, keys[::2]).count(b"monday")
verdict(refused, f"the disks {disks} had everything; gimbal recover said {said!r}; accept-loss ended with {advice!r}; {risen} of 200 deleted keys are back")
