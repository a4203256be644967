#!/usr/bin/env python3
"""A capped move through backups takes two tablets, and a donor of the first gets SIGTERM. That tablet loses its cap, but it
is handed over only with the other, so the donor does not exit. CONTROL=1 leaves the cap out.
"""
from rig_operations import *

with Deployment() as d:
    d.etcd("etcd", {"etcd": "127.0.0.1"})
    d.coordinator("c", "127.0.0.1", ["127.0.0.1"], "--grace-ms", 1000)
    for i in range(1, 7):
        d.server(f"s{i}", f"127.0.1.{i}")
    d.begin(6)
    with open(f"{d.dir}/commands", "wb") as file:
        file.writelines(resp("SET", key, "v" * 1000) for key in range(60_000))
    subprocess.run([GIMBAL, "import", "--file", file.name, "--servers", f"127.0.1.1:{PORT}"], check=True, capture_output=True)
    d.server("s7", "127.0.1.7")
    d.settle(7)
    time.sleep(2)
    tablets = d.api("status")["tablets"]
    first, second = next((one, other) for one, other in zip(tablets, tablets[1:]) if one["owner"] not in [other["owner"], *other["backups"]])
    owner, cap = first["owner"], [] if CONTROL else ["--max-rate", "20K"]
    target = next(f"s{i}" for i in range(1, 7) if all(f"s{i}" not in [one["owner"], *one["backups"]] for one in (first, second)))
    for last, to, way in (first, "s7", "--ownership-first"), (second, target, "--through-backups"):
        if d.admin("move", f"{first['slots'][0]}-{last['slots'][1]}", "--to", to, way, "--no-wait", *cap).returncode:
            give_up("a move")
        time.sleep(1)
    d.processes[owner].terminate()
    has_exited = holds_within(30, lambda: d.processes[owner].poll() is not None)
verdict(not has_exited, f"30 s after SIGTERM {owner} " + ("has exited" if has_exited else "is still running"))
