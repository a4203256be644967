#!/usr/bin/env python3
"""With no fault, a client that sends `SETV ... ONCE` without ever waiting for replies gets UNCERTAIN after 8 s.

Its kernel holds input back, so the proxy cannot tell when that was sent, and takes it for as old as the first wait.
CONTROL=1 keeps only 5,000 writes in flight.
"""
from rig_proxy import *

BATCH, window, over = 250, threading.Semaphore(20 if CONTROL else 10**9), threading.Event()


def send(link):
    first = 0
    with contextlib.suppress(OSError):
        while window.acquire() and not over.is_set():
            link.send(b"".join(resp("SETV", f"k{i % 4}", "v", "ONCE", 7, i + 1) for i in range(first, first + BATCH)))
            first += BATCH


with Cluster() as c, Proxy() as proxy:
    link, began, failed, answered = proxy.connect(timeout=30), time.time(), 0, 0
    threading.Thread(target=send, args=(link,), daemon=True).start()
    while time.time() < began + 14:
        failed += sum(str(link.reply()).startswith("-UNCERTAIN") for _ in range(BATCH))
        answered += BATCH
        window.release()
    over.set()
verdict(failed, f"{failed} of {answered} writes got UNCERTAIN")
