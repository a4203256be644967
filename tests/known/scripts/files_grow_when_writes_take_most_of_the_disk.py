#!/usr/bin/env python3
"""Steady writes that take most of the disk's speed make the files grow far past their bound: 43 MiB of data, 34 MB/s of writes, a disk of 36 MB/s.

docs/disk.md: "Allow four times --memory, plus 50 MiB a shard", and a sweep "always keeps up with what is logged". Cause: Saver::HasWork (src/disk/saver.cc) gives
sweeps only what the entries leave of the disk. CONTROL=1 writes half as much.
"""
from rig_disk import *

ALLOWED_MIB, DISK_RATE, SECONDS = 4 * 64 + 50, 36e6, 25
with Cluster("--memory", "64M", servers=3) as c:
    workload = [*SERVERS, "--range", "0-63,keys=2200", "--value-size", "10000-30000"]
    must("bench", *workload, "--load", "--duration", 0)
    threads = disk_threads(c, "s1")

    def written():
        return sum(int(open(f"/proc/{thread}/task/{thread}/io").read().split("wchar:")[1].split()[0]) for thread in threads)

    bench = subprocess.Popen([GIMBAL, "bench", *workload, "--writes", "1", "--rate", "860" if CONTROL else "1720", "--duration", str(SECONDS), "--json"],
                             stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    sizes, alarms, began, at_first = [], set(), time.time(), written()
    while bench.poll() is None:
        before, at = written(), time.time()
        time.sleep(0.002)
        while written() == before and time.time() < at + 0.2:
            time.sleep(0.002)
        with held(threads):
            time.sleep(max(0, min(began + (written() - at_first) / DISK_RATE - time.time(), 0.4)))
            if time.time() - began > len(sizes):
                sizes.append(sum(map(os.path.getsize, log_files(c, "s1"))) >> 20)
                server = next(s for s in c.api("status")["servers"] if s["name"] == "s1")
                alarms.update(server["disk"]["alarms"])
    assert bench.returncode == 0
    rate = (written() - at_first) / (time.time() - began) / 1e6
verdict(max(sizes) > ALLOWED_MIB, f"{server['memory_used'] >> 20} MiB of data, and the disk wrote {rate:.0f} MB/s; MiB of files every 3 s: {sizes[::3]}; "
                                  f"{ALLOWED_MIB} are allowed for; alarms: {sorted(alarms)}")
