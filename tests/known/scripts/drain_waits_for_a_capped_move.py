#!/usr/bin/env python3
"""`gimbal drain` of a backup of slots that are in a capped move keeps that one copy, and does not return until the move has ended.
CONTROL=1 leaves the cap out.
"""
from rig_operations import *

with Deployment() as d:
    d.etcd("etcd", {"etcd": "127.0.0.1"})
    d.coordinator("c", "127.0.0.1", ["127.0.0.1"], "--grace-ms", 1000)
    for i in range(1, 6):
        d.server(f"s{i}", f"127.0.1.{i}")
    d.begin(5)
    with open(f"{d.dir}/commands", "wb") as file:
        file.writelines(resp("SET", key, "v" * 1000) for key in range(60_000))
    subprocess.run([GIMBAL, "import", "--file", file.name, "--servers", f"127.0.1.1:{PORT}"], check=True, capture_output=True)
    d.server("s6", "127.0.1.6")
    d.settle(6)
    time.sleep(2)
    backup = d.api("status")["tablets"][0]["backups"][0]
    if d.admin("move", "0-500", "--to", "s6", "--no-wait", *[] if CONTROL else ["--max-rate", "5K"]).returncode:
        give_up("the move")
    command, began = ["drain", backup], time.time()
    try:
        outcome = f"exited with {d.admin(*command, timeout=40).returncode}"
    except subprocess.TimeoutExpired:
        outcome = None
    moving = [t["slots"] for t in d.api("status")["tablets"] if t["state"] != "ok"]
verdict(not outcome, f"after {time.time() - began:.0f} s `gimbal {' '.join(command)}` has {outcome or 'not returned'}; still moving: {moving}")
