#!/usr/bin/env python3
"""One slot of half of --memory is rewritten all the time, and the power fails again and again in its recovery: a server then does not start.

Only what was acknowledged in the second before a cut may be lost. CONTROL=1 lets each recovery end, and waits 5 s.
SLOW=5 holds every disk to 5 MB/s from the first cut to the last, by a preloaded pwrite() that sleeps. SERVERS_N, THREADS, MEMORY (MiB), FULL, SIZE, DURATION and SEED vary it.
"""
import random
from rig_disk import *

env = lambda name, default: type(default)(os.environ.get(name, default))
N, THREADS, MEMORY, FULL, SIZE, SECONDS = env("SERVERS_N", 3), env("THREADS", 1), env("MEMORY", 192), env("FULL", 0.52), env("SIZE", 30000), env("DURATION", 80)
rng = random.Random(seed := env("SEED", 11))
keys = [f"{{t}}{i}" for i in range(int(MEMORY * 2**20 * FULL * N / 3 / (SIZE + 90)))]
value = lambda key, n: None if n < 0 else f"{key} {n} ".encode().ljust(SIZE, b"v")
writes, cuts, now = {k: [[0, 0.0]] for k in keys}, [], time.monotonic  # [number (negative: a deletion), when it was acknowledged]
running, over, acks = threading.Event(), threading.Event(), [0]


SLOW, scratch = env("SLOW", 0.0), tempfile.mkdtemp()
if SLOW:
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-xc", "-o", f"{scratch}/slow.so", "-"], check=True, text=True, input="""
        #include <sys/syscall.h>
        #include <unistd.h>
        ssize_t pwrite(int f, const void* p, size_t n, off_t at) {
          if (access("%s/slow", F_OK) == 0) usleep(n / %f);
          return syscall(SYS_pwrite64, f, p, n, at);
        }
        ssize_t pwrite64(int f, const void* p, size_t n, off_t at) { return pwrite(f, p, n, at); }""" % (scratch, SLOW))


def writer(mine, rng, busy):
    links, routes, n = {}, {}, 0
    while not over.is_set():
        running.wait()
        with busy:
            key, n = rng.choice(mine), n + 1
            port = routes.get(slot_of(key) >> 4, PORT)
            writes[key].append(write := [n if rng.random() < 0.95 else -n, None])
            try:
                link = links.get(port) or links.setdefault(port, Link(port, timeout=20))
                reply = link.call(*["SET", key, value(key, n)] if write[0] > 0 else ["DEL", key])
            except OSError:
                links.pop(port, None)
                reply = "-UNCERTAIN"
            if not is_error(reply):
                write[1] = now()
                acks[0] += 1
            elif not reply.startswith("-UNCERTAIN"):
                writes[key].pop()
                if reply.startswith("-MOVED"):
                    routes[slot_of(key) >> 4] = int(reply.rsplit(":", 1)[1])
        time.sleep(0.02 if is_error(reply) and "MOVED" not in reply else 0.0005)


def cut(c, lag=0):
    with held(disk_threads(c, rng.choice(c.servers)) if lag else []):  # one disk is a little behind the others
        time.sleep(lag)
        began = now()
        signal_each(c, signal.SIGSTOP, c.servers)
    c.kill(*c.servers)
    time.sleep(0.2)
    cuts.append((began - 1, now()))
    for name in rng.sample(c.servers, N):
        subprocess.Popen([f"{c.dir}/{name}/run"], start_new_session=True, env=os.environ | ({"LD_PRELOAD": f"{scratch}/slow.so"} if SLOW else {}))
    def listed():
        s = c.api("status")
        return are_up(c, c.servers) and all(t["state"] == "unavailable" for t in s["tablets"])
    if not within(15, listed):
        print("STUCK at cut", len(cuts), [bool(c.pid(n)) for n in c.servers], collections.Counter(t["state"] for t in c.api("status")["tablets"])); verdict(True, str([c.read(f"{n}/log").splitlines()[-1] for n in c.servers if not c.pid(n)]))
    time.sleep(rng.choice((0.5, 1.5)))


def recover():
    return subprocess.Popen([GIMBAL, "recover", *AT], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def judge(c):
    wrong = []
    for key, got in zip(keys, get(c, keys)):
        assert not is_error(got), got
        sure = max(i for i, (_, t) in enumerate(writes[key]) if t is not None and not any(a < t < b for a, b in cuts))
        if match := [n for n, _ in writes[key][sure:] if value(key, n) == got]:
            writes[key] = [[match[0], 0.0]]
        else:
            wrong.append((key, slot_of(key), got and got[:20], writes[key]))
    return wrong


with with_threads(THREADS, "--memory", f"{MEMORY}M", servers=N) as c:
    assert at_owners(c, [("SET", k, value(k, 0)) for k in keys]).count("+OK") == len(keys)
    print(f"seed {seed}: {len(keys)} keys, MiB {[s['memory_used'] >> 20 for s in c.api('status')['servers']]}", flush=True)
    locks = [threading.Lock() for _ in range(4)]
    for i, lock in enumerate(locks):
        threading.Thread(target=writer, args=(keys[i::8], random.Random(seed + i), lock), daemon=True).start()  # half of the keys are never written again
    end, took, rounds, wrong, trouble = now() + SECONDS, 2.0, 0, [], ""
    while now() < end and not wrong and not trouble:
        running.set()
        time.sleep(rng.uniform(2, 3))
        cut(c, env("LAG", 0.8))
        story = []
        if SLOW:  # nothing is written while the disks are slow, so only older keys are at stake
            running.clear()
            open(f"{scratch}/slow", "w").close()
        for _ in range(1 if SLOW else 4):
            command, began = recover(), now()
            if SLOW and not CONTROL:  # as status shows three complete copies
                within(60, lambda: all(t["state"] != "unavailable" and not t["filling"] for t in c.api("status")["tablets"]) and now() > began + 2)
            elif False:
                command.wait(90)
                time.sleep(5 if CONTROL else rng.choice((0, rng.uniform(0, 1.5))))
            elif False:  # as the copies are complete in memory
                share = rng.choice((0.01, 0.5, 1))
                far = lambda ts: sum(t["state"] != "unavailable" and len(t["filling"]) <= (share == 0.5) for t in ts) >= share * len(ts)
                within(10, lambda: far(c.api("status")["tablets"]))
            else:
                time.sleep(rng.uniform(1.5, 5))
            story.append(f"{now() - began:.2f} s ({command.poll()})" + str([s["disk"]["alarms"] for s in c.api("status")["servers"]] if SLOW else ""))
            cut(c)
            command.kill()
            command.wait()
        SLOW and os.unlink(f"{scratch}/slow")
        for attempt in range(3):
            command, began = recover(), now()
            said = command.communicate(timeout=120)[0].strip()[-300:]
            if command.returncode == 0:
                break
            print("recover failed:", said, flush=True)
            time.sleep(2)
        took, rounds = min(6, now() - began), rounds + 1
        if command.returncode:
            gimbal('accept-loss', '0-16383', *AT)
        if not within(60, lambda: is_healthy(c)):
            trouble = f"not healthy after the recovery: {said}"
            print(json.dumps(c.api("status")))
            break
        running.clear()
        time.sleep(0.1)
        for lock in locks:
            with lock:
                pass
        wrong = judge(c)
        print(f"round {rounds}: cut again after {story}; recovered in {took:.1f} s; {acks[0]} writes so far; {len(wrong)} wrong", flush=True)
    if (wrong or trouble) and "KEEP" in os.environ:
        sh(f"mkdir -p $KEEP; cd {c.dir}; cp --parents */log $KEEP")
verdict(wrong or trouble, trouble or f"{rounds} rounds, {len(cuts)} cuts, {acks[0]} acknowledged writes: {len(wrong)} of {len(keys)} keys are wrong, "
        f"{sum(w[2] is None for w in wrong)} missing, in slots {sorted({w[1] for w in wrong})[::max(1, len(wrong) // 8)]} {wrong[:2]}")
