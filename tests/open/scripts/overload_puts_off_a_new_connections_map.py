#!/usr/bin/python3
"""1,000 connections overload a server for which a packet costs 0.1 ms. A new one waits for over half a second for the map.
CONTROL=1 has two."""
# Takes: 15 s
# Heavy: it saturates two cores
import multiprocessing
from rig_load import *

SOURCE = r"""
#include <sys/socket.h>
#include <time.h>
static long now(void) { struct timespec t; clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t); return t.tv_sec * 1000000000L + t.tv_nsec; }
ssize_t send(int to, const void* bytes, size_t size, int flags) {
  for (long end = now() + 100000; now() < end;);
  return sendto(to, bytes, size, flags, 0, 0);
}
"""
library = tempfile.NamedTemporaryFile(suffix=".so")
subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", library.name], input=SOURCE, text=True, check=True)
allow_many_connections()
with Machines(["127.0.0.1"] * 3, prefixes={"s1": f"env LD_PRELOAD={library.name}"}) as c:
    def overload():
        selector, request = selectors.DefaultSelector(), resp("GET", key)
        for one in crowd:
            selector.register(one.socket, selectors.EVENT_READ)
            one.send(request)
        while True:
            for ready, _ in selector.select():
                ready.fileobj.recv(100)
                ready.fileobj.send(request)

    key = next(key for key in range(1000) if c.tablet(key)["owner"] == "s1")
    crowd, waits = [c.connect("s1") for _ in range(2 if CONTROL else 1000)], []
    (load := multiprocessing.Process(target=overload, daemon=True)).start()
    time.sleep(3)
    for _ in range(5):
        with c.connect("s1") as newcomer:
            began = time.time()
            require(not is_error(newcomer.call("CLUSTER", "SLOTS")), "the map was refused")
            waits.append(round(time.time() - began, 3))
    load.kill()
verdict(sorted(waits)[2] > 0.5, f"new connections waited for the map for {waits} s")
