#!/usr/bin/env python3
"""spot2.py GIMBAL [--out DIR]: more promises that need no history, on `gimbal local up` in a network of its own. Needs root and redis-server."""
import argparse, collections, contextlib, json, os, pathlib, random, re, signal, subprocess, sys, tempfile, threading, time
import client, cluster
from client import Error, ask, now

SERVER, REDIS, MEMORY_MIB, found, tried = "127.0.0.1:7000", "127.0.0.1:6999", 1024, [], 0  # the manual promises its bound from 1G up


def expect(kind, holds, what):
    global tried
    tried += 1
    print("ok    " if holds else "BROKEN", kind, what, flush=True)
    holds or found.append((kind, what))


def gimbal(*words):
    return subprocess.run([args.gimbal, *map(str, words)], capture_output=True, text=True, timeout=120)


def call(*words, conns={}, routes={}):
    """At the key's owner."""
    for _ in range(100):
        address = routes.get(n := client.slot(words[1]), SERVER)
        try:
            (conn := conns.get(address) or conns.setdefault(address, client.Conn(address, 5))).send([words])
            reply = conn.reply()
        except OSError:
            conns.pop(address, None)
            continue
        if not isinstance(reply, Error) or not reply.startswith(("MOVED", "TRYAGAIN")):
            return reply
        routes.update({n: reply.split()[2]}) if reply.startswith("MOVED") else time.sleep(0.05)


status = lambda: json.loads(gimbal("status", "--json").stdout or "{}")
pid = lambda name: int((home / name / "pid").read_text())


def imports():
    for i in range(300):
        ask(REDIS, "SET", f"s{i}", "x" * i, *["PX", 600_000] * (i % 2), timeout=5)
        ask(REDIS, "HSET", f"h{i}", "a", i, "b", "", timeout=5)
        i % 2 and ask(REDIS, "PEXPIRE", f"h{i}", 600_000, timeout=5)
    run = lambda: gimbal("import", "--redis", REDIS, "--servers", SERVER).returncode
    expect("import", run() == 0, "an import of strings and hashes exits with 0")
    bad = [i for i in range(300) if call("GET", f"s{i}") != "x" * i or call("HMGET", f"h{i}", "a", "b") != [str(i), ""]
           or not all(500_000 < ttl <= 600_100 if i % 2 else ttl == -1 for ttl in (call("PTTL", f"s{i}"), call("PTTL", f"h{i}")))]
    expect("import", not bad, f"values and expiry are the source's; wrong: {bad[:5]}")
    for words, read in ((["RPUSH", "list", "b", "a", "b", ""], ["LRANGE", "list", 0, -1]), (["SADD", "set", "a", 1, ""], ["SMISMEMBER", "set", "a", 1, "", "b"]),
                        (["ZADD", "zset", 2, "a", -1.5, "b"], ["ZRANGE", "zset", 0, -1, "WITHSCORES"])):
        ask(REDIS, *words, timeout=5)
        ask(REDIS, "PEXPIRE", words[1], 600_000, timeout=5)
        expect("import", run() == 0 and call(*read) == ask(REDIS, *read, timeout=5) and 500_000 < call("PTTL", words[1]) <= 600_100,
               f"it copies a {words[1]} with its expiry, and exits with 0")
    for odd in (["XADD", "odd", "*", "a", 1], ["SET", "odd", "x" * (2 << 20)]):
        ask(REDIS, *odd, timeout=5)
        expect("import", run() == 1, f"it exits with 1 for a key that it cannot take ({odd[0]})")
        ask(REDIS, "DEL", "odd", timeout=5)
    ask(REDIS, "MOVE", "s0", 3, timeout=5)
    expect("import", run() == 1, "it exits with 1 for a key of another database")


def checker():
    (flush := threading.Timer(2, lambda: gimbal("flush", "--yes", "--servers", SERVER))).start()
    result = gimbal("check", "--cluster", SERVER, "--seconds", 6)
    flush.join()
    expect("check-blind", result.returncode == 1 and re.search("(durable|linearizable): key", result.stdout + result.stderr),
           f"gimbal check fails a store that loses its keys: {result.returncode} {result.stderr[-200:]}")


def paused_proxy():
    proxy = subprocess.Popen([args.gimbal, "proxy", "--servers", SERVER, "--port", "6500"], stderr=subprocess.DEVNULL)
    cluster.until(lambda: cluster.fetch("127.0.0.1:6501", "/readyz")[0] == 200, now() + 20, "the proxy")
    conn, once = client.Conn("127.0.0.1:6500", 45), ["ONCE", 7, 1, 0, "INCR", "n"]
    conn.send([["SET", "page", "x" * 20_000], once])
    if (first := [conn.reply(), conn.reply()]) != ["OK", 1]:
        raise cluster.Problem("rig", first)
    proxy.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    conn.send([["GET", "page"]] * 3000 + [once])
    time.sleep(85)
    proxy.send_signal(signal.SIGCONT)
    for _ in range(3001):
        reply = conn.reply()
        time.sleep(0.001)
    proxy.kill()
    expect("once", call("GET", "n") == "1", f"a repeat behind a pipeline at a paused proxy changes nothing: it gave {reply}")


def balancer():
    slots = list(range(first := status()["tablets"][5]["slots"][0], first + 1024, 4))
    random.Random(0).shuffle(slots)
    tags, over = {client.slot(str(n)): n for n in range(110_000)}, threading.Event()
    def read(due):
        while not over.is_set():
            for n in slots:
                time.sleep(max(0, (due := due + 1 / 300) - now()))
                call("GET", "{%d}" % tags[n])
    (thread := threading.Thread(target=read, args=[now()])).start()
    steps = lambda: (home / "c1/log").read_text().count("of its share of the")
    gimbal("balancer", "on")
    time.sleep(30)
    early = steps()
    time.sleep(20)
    expect("balance", steps() - early <= 3, f"at a steady 300 reads a second, it rests after 30 s: {steps() - early} steps in the next 20 s")
    over.set()
    thread.join()
    gimbal("balancer", "off")


def health():
    cluster.until(lambda: status().get("healthy"), now() + 60, "health")
    os.kill(pid("s2"), signal.SIGSTOP)
    s = status()
    os.kill(pid("s2"), signal.SIGCONT)
    expect("healthy-stale", not s.get("healthy") or not any("s2" in (t["owner"], *t["backups"]) for t in s["tablets"]), "not healthy just after a member has stopped")
    cluster.until(lambda: status().get("healthy"), now() + 60, "health")


def loading():
    count = 0
    while max(s["memory_used"] / s["memory_budget"] for s in status()["servers"]) < 0.8:
        for _ in range(200):
            count += call("SET", f"fill{count}", "x" * 100_000) == "OK"
    results = [gimbal("local", "down", "--dir", home), gimbal("local", "up", "--dir", home)]
    expect("load-memory", not any(r.returncode for r in results), f"a cluster that is 80% full stops and starts: {[r.stderr[-200:] for r in results]}")
    bad = [(i, n) for i in range(count) if (n := call("STRLEN", f"fill{i}")) != 100_000]
    expect("load-memory", not bad, f"it has its {count} keys; {len(bad)} are wrong: {bad[:3]} {bad[-3:]}")
    peaks = [int(pathlib.Path(f"/proc/{pid(f's{i}')}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10 for i in range(1, 5)]
    expect("load-memory", max(peaks) <= 1.1 * MEMORY_MIB, f"each server stays within 1.1 times {MEMORY_MIB} MiB: {peaks}")


if __name__ == "__main__":
    p = argparse.ArgumentParser(description=__doc__)
    p.add_argument("gimbal", type=os.path.abspath)
    p.add_argument("--out", type=pathlib.Path)
    args = p.parse_args()
    if os.getpid() != 1:  # so that nothing outlives it
        os.execvp("unshare", ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, *sys.argv])
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    cluster.tool("ip", "link", "set", "lo", "up")
    with tempfile.TemporaryDirectory(prefix="promises-", ignore_cleanup_errors=True) as scratch:
        home = pathlib.Path(scratch, "cluster")
        subprocess.Popen(["redis-server", "--port", "6999", "--save", "", "--dir", scratch], stdout=subprocess.DEVNULL)
        try:
            if (up := gimbal("local", "up", "--dir", home, "--servers", 4, "--threads", 1, "--coordinators", 1, "--memory", f"{MEMORY_MIB}M")).returncode:
                raise cluster.Problem("rig", up.stderr)
            for part in (paused_proxy, balancer, imports, checker, health, loading):
                part()
        except (cluster.Problem, OSError, subprocess.TimeoutExpired) as e:
            found.append(("rig", repr(e)))
        with contextlib.suppress(subprocess.TimeoutExpired):
            gimbal("local", "down", "--dir", home)
    kinds = collections.Counter(kind for kind, _ in found)
    args.out and (args.out / "report.json").write_text(json.dumps({"violations": kinds, "found": found}, indent=1))
    print(f"{'FAIL' if found else 'PASS'} spot2: {tried} checks, violations: {dict(kinds) or 0} {[w for k, w in found if k == 'rig'] or ''}")
    sys.exit(bool(found))
