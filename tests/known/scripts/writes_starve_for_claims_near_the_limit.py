#!/usr/bin/env python3
"""SCRIPT GIMBAL. With a little room left, a tablet admits about one write for each
round trip, in no fair order, so writes time out though reads are prompt. CONTROL=1 leaves a third of the memory free.
A backup is stopped for $STOP_MS (default 40) at a time, in the control too, to stand for a busy peer."""
import collections, os, random, signal, threading, time
from rig import *

WRITERS, SECONDS, STOP_MS = int(os.environ.get("WRITERS", 200)), 4, int(os.environ.get("STOP_MS", 40))
with Cluster("--memory", "96M", servers=3) as cluster:
    owner = cluster.tablet("{a}")["owner"]
    link, stored, refused = cluster.connect(owner), [], 0
    for i in range(WRITERS):
        assert link.call("SET", f"{{a}}w{i}", "x" * 4000) == "+OK"
    while refused < 30:
        if link.call("SET", key := f"{{a}}b{len(stored)}", "x" * 20_000) == "+OK":
            stored.append(key)
        else:
            refused += 1
            time.sleep(0.05)
    for _ in range(len(stored) // 3 if os.environ.get("CONTROL") else 0):
        link.call("DEL", stored.pop())
    links, backup = [cluster.connect(owner) for _ in range(WRITERS)], cluster.pid(cluster.tablet("{a}")["backups"][0])
    def run(link, words, into):
        while time.sleep(random.uniform(0.1, 0.5)) or (began := time.time()) < end:
            reply = link.call(*words)
            into.append((time.time() - began, reply[:60] if is_error(reply) else "ok"))
    def stutter():
        while STOP_MS and time.time() < end:
            os.kill(backup, signal.SIGSTOP)
            time.sleep(STOP_MS / 1000)
            os.kill(backup, signal.SIGCONT)
            time.sleep(0.002)
    for step in range(6):  # 40 kB more room each time
        link.call("DEL", stored.pop(), stored.pop())
        writes, reads, end = [], [], time.time() + SECONDS
        threads = [threading.Thread(target=run, args=(l, ("SET", f"{{a}}w{i}", "y" * 4000), writes)) for i, l in enumerate(links)]
        threads += [threading.Thread(target=run, args=(link, ("GET", "{a}w0"), reads)), threading.Thread(target=stutter)]
        [t.start() for t in threads], [t.join() for t in threads]
        times, answers = sorted(t for t, _ in writes), collections.Counter(a for _, a in writes)
        print(seen := f"writes took {times[len(times) // 2]:.3f} s (median) to {times[-1]:.2f} s, reads at most {max(reads)[0]:.3f} s; {dict(answers)}", flush=True)
        if starved := any("too many requests" in a for a in answers):
            break
    verdict(starved, seen)
