#!/usr/bin/env python3
"""After a clean shutdown and a restart of the coordinator, half of the servers are started and shut down again. The command says that the others
stopped without saving, though they had. CONTROL=1 starts them all.
"""
from rig_operations import *

HOSTS = {f"s{i}": f"127.0.1.{i}" for i in range(1, 7)}

with Deployment() as d:
    def start_coordinator():
        d.coordinator("c", "127.0.2.1", ["127.0.3.1"], "--grace-ms", 1000)

    def start(names):
        for name in names:
            d.server(name, HOSTS[name], "--data-dir", name + ".data")

    d.etcd("e", {"e": "127.0.3.1"})
    start_coordinator()
    start(HOSTS)
    d.begin(6)
    if d.admin("shutdown", timeout=40).returncode:
        give_up("the first shutdown")
    for name in HOSTS:
        d.processes[name].wait()
    d.kill("c", how=15)
    start_coordinator()
    time.sleep(2)
    start(list(HOSTS)[:6 if CONTROL else 3])
    time.sleep(3)
    result = d.admin("shutdown", timeout=40)
verdict("without saying" in result.stdout, f"the second shutdown exited with {result.returncode}: {result.stdout.strip()[-200:]}")
