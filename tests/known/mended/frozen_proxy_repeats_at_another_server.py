#!/usr/bin/env python3
"""A proxy that is frozen with its clock repeats a write over a later one, if the slot's owner has rebooted or is new meanwhile.

Cause: ClockLeaps needs an earlier reading of that very clock, and ignores one that went back. CONTROL=1 lets the proxy's clock count. Needs cc and nft.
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
FROZEN_S = 85
enter_private_network()
sh = lambda command: subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, text=True).stdout
with Deployment() as d, open(f"{d.dir}/missed", "wb", buffering=0) as missed:
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", f"{d.dir}/clock.so"], input=SOURCE, text=True, check=True)
    missed.write(bytes(8))
    d.etcd("e1", {"e1": "127.0.0.1"}, "--unsafe-no-fsync")
    d.coordinator("c1", "127.0.0.1", ["127.0.0.1"], "--grace-ms", 1000)
    long_up = ["unshare", "-T", "--boottime", 100000, "--monotonic", 100000]
    for i in range(1, 6):
        d.server(f"s{i}", f"127.0.1.{i}", before=long_up)
    d.begin(5)
    d.spawn("proxy", "env", f"LD_PRELOAD={d.dir}/clock.so", f"MISSED={missed.name}",
            GIMBAL, "proxy", "--servers", f"127.0.1.1:{PORT}", "--port", PORT + 390, "--threads", 1)
    keys = {"same owner": d.key_of("s1"), "owner crashed": d.key_of("s2"), "owner rebooted": d.key_of("s3"), "moved to a new server": d.key_of("s4")}
    direct = lambda *words: ask_cluster("127.0.1.1", *words)
    wait_for("the proxy", lambda: all(ask("127.0.0.1", PORT + 390, "SET", key, "before") == "+OK" for key in keys.values()))
    links = {key: HostLink("127.0.0.1", PORT + 390, 15) for key in keys.values()}
    time.sleep(0.3)
    pid = d.processes["proxy"].pid
    ports = ",".join(line.split()[2].split(":")[1] for line in sh(f"ss -Htnp state established dport = :{PORT}").splitlines() if f"pid={pid}," in line)
    assert all(link.call("SET", key, "before") == "+OK" for key, link in links.items())
    # The machine freezes just after it has sent the writes, and its connections are lost meanwhile.
    chain = "nft flush ruleset; nft add table ip t; nft add chain ip t c '{ type filter hook input priority 0; }';"
    sh(chain + f"nft add rule ip t c 'tcp sport {PORT} tcp dport {{ {ports} }} ip length > 52 drop'")
    for key, link in links.items():
        link.send(resp("SET", key, "old"))
    wait_for("the first attempts", lambda: all(direct("GET", key) == b"old" for key in links), 1)
    os.kill(pid, signal.SIGSTOP)
    until = time.time() + FROZEN_S
    assert all(direct("SET", key, "new") == "+OK" for key in links)
    d.kill("s2", "s3")
    time.sleep(2)
    d.server("s3", "127.0.1.3")
    d.server("s6", "127.0.1.6")
    d.settle(5)
    for case, to in ("owner rebooted", "s3"), ("moved to a new server", "s6"):
        wait_for("a move", lambda: d.admin("move", "{0}-{0}".format(slot_of(keys[case])), "--to", to).returncode == 0)
    time.sleep(until - time.time())
    assert all(direct("GET", key) == b"new" for key in links)
    os.pwrite(missed.fileno(), struct.pack("q", 0 if CONTROL else FROZEN_S), 0)
    sh(chain + f"nft add rule ip t c 'tcp sport {{ {ports} }} tcp dport {PORT} reject with tcp reset'; nft add rule ip t c 'tcp dport {{ {ports} }} tcp flags & rst == 0 drop'")
    os.kill(pid, signal.SIGCONT)
    replies = {key: link.reply() for key, link in links.items()}
    time.sleep(1)
    seen = {case: (replies[key][:10], direct("GET", key)) for case, key in keys.items()}
verdict(any(value == b"old" for _, value in seen.values()), f"the proxy's reply to SET old, and the value, after SET new was acknowledged: {seen}")
