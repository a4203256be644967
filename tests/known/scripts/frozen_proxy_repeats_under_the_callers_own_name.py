#!/usr/bin/env python3
"""A caller's repeat under its own ONCE waits in the socket of a proxy that is frozen with its clock, and then overwrites a later write.

Cause: to the proxy it is a first attempt that has just arrived, and the servers have forgotten its outcome. CONTROL=1 lets the proxy's clock count. Needs cc.
"""
from rig_operations import *

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static volatile long* missed;
__attribute__((constructor)) static void begin(void) { missed = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("MISSED"), O_RDONLY), 0); }
int clock_gettime(clockid_t clock, struct timespec* time) {
  static int (*real)(clockid_t, struct timespec*);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(clock, time);
  if ((clock == CLOCK_BOOTTIME || clock == CLOCK_MONOTONIC) && missed) time->tv_sec -= *missed;
  return result;
}
"""
# A proxy that has written in the last 25 s goes by its old reading of the server's clock, and the server refuses the repeat.
IDLE_S, FROZEN_S = 30, 52
WRITE = "SETV", "k", "old", "ONCE", 7, 1
enter_private_network()
with Deployment() as d, open(f"{d.dir}/missed", "wb", buffering=0) as missed:
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", f"{d.dir}/clock.so"], input=SOURCE, text=True, check=True)
    missed.write(bytes(8))
    d.etcd("e1", {"e1": "127.0.0.1"}, "--unsafe-no-fsync")
    d.coordinator("c1", "127.0.0.1", ["127.0.0.1"], "--grace-ms", 2000)
    for i in range(1, 4):
        d.server(f"s{i}", f"127.0.1.{i}")
    d.begin(3)
    d.spawn("proxy", "env", f"LD_PRELOAD={d.dir}/clock.so", f"MISSED={missed.name}",
            GIMBAL, "proxy", "--servers", f"127.0.1.1:{PORT}", "--port", PORT + 390, "--threads", 1)
    direct = lambda *words: ask_cluster("127.0.1.1", *words)
    wait_for("the proxy", lambda: ask("127.0.0.1", PORT + 390, "SET", "k", "before") == "+OK")
    link = HostLink("127.0.0.1", PORT + 390, 10)
    first = link.call(*WRITE)
    assert first.startswith(":"), first
    time.sleep(IDLE_S)
    os.kill(d.processes["proxy"].pid, signal.SIGSTOP)
    until = time.time() + FROZEN_S
    time.sleep(0.3)
    link.send(resp(*WRITE))
    assert direct("SET", "k", "new") == "+OK"
    time.sleep(until - time.time())
    assert direct("GET", "k") == b"new"
    os.pwrite(missed.fileno(), struct.pack("q", 0 if CONTROL else FROZEN_S), 0)
    os.kill(d.processes["proxy"].pid, signal.SIGCONT)
    second = link.reply()
    time.sleep(0.5)
    value = direct("GET", "k")
    assert value in (b"old", b"new"), value
verdict(value == b"old", f"the write got {first}, its repeat got {second[:40]}, and after SET new was acknowledged the value is {value}")
