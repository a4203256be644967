#!/usr/bin/env python3
"""Run one scenario (scenarios.py) against a store and judge it. Needs root. Exit 0 only if every promise checked held."""
import argparse, collections, contextlib, datetime, gc, gzip, itertools, json, os, pathlib, random, re, shutil, signal, subprocess, sys, tempfile, time
import absences, check, client, cluster, copies, episodes
from client import now
from cluster import Problem, until
from scenarios import MODES, SCENARIOS, WAYS

HERE = pathlib.Path(__file__).resolve().parent
DIRS = "old,older,empty"
MOVE_FIELDS = {"bytes", "records", "handover_ms", "seconds", "priority_pulls", "priority_keys", "id", "way", "why", "copy_seconds", "p99_us"}
PACKAGES = {"nft": "nftables", "ip": "iproute2", "etcd": "etcd-server", "redis-server": "redis-server"}
FAULTS = ("kill", "kill", "power", "bounce", "pause", "pause", "cut", "cut", "mute", "deaf")  # for the random scenario
ONLY_FOR = {"source": ("orphan", "split", "unlink", "term"), "target": ("orphan", "split", "unlink", "term"), "backup": ("orphan", "split", "term")}
STALE = {"stale0": "source", "stale1": "target", "stale2": "backup", "stale3": "old backup"}  # whom each stays with
HEAL_S, STATUS_S = 60, 3.0  # the most that a cluster gets to become whole once every fault is undone; status's own bound


def tablet_at(status, slot):
    return next(t for t in status["tablets"] if t["slots"][0] <= slot <= t["slots"][1])


def cpu_times():
    """(busy, all) ticks of the CPUs that this run may use."""
    rows = [list(map(int, w[1:9])) for w in map(str.split, open("/proc/stat")) if w[0] in {f"cpu{n}" for n in os.sched_getaffinity(0)}]
    return sum(sum(r) - r[3] - r[4] for r in rows), sum(map(sum, rows))


class Run:
    def __init__(self, args, out, scratch):
        self.args, self.out, self.scratch, self.rng = args, out, scratch, random.Random(args.seed)
        self.began, self.events, self.orders = now(), [], {"focus": 0, "stop": False}
        self.wall = time.time() - now()
        self.deadline = self.began + args.limit
        self.net = cluster.Net(out, scratch)
        self.store = {"gimbal": cluster.Gimbal, "redis": cluster.Redis}[args.driver](self.net, args)
        self.host, self.bench, self.backup, self.lose_all = None, None, None, args.scenario == "lose-all"
        self.dirs = itertools.cycle(self.rng.sample(dirs := args.dirs.split(","), len(dirs)))
        self.clients = ["mixed0", "mixed1", "mixed2", *STALE, "probe0", "reader0", "watch0"]
        self.clients += ["compound0", "piped0", "proxied0", "proxied1"] * self.store.gimbal
        self.clients += ["janitor0"] * (args.fill > 0) + ["scanner0"] * args.sweeps + ["flood0"] * args.flood + ["heavy0"] * args.heavy
        self.clients += ["nodescan0", "nodecount0"] * args.node_sweeps + ["durable0"] * args.waitaof
        self.idle, self.clients = (self.clients, ["flusher0"]) if args.flushes else ([], self.clients)  # FLUSHALL would delete their keys
        self.steps = []
        self.tally, self.operators = collections.Counter(), []
        self.meta = {"e": "meta", "name": f"{args.driver} {args.scenario} seed {args.seed}", "gimbal": self.store.gimbal,
                     "min_ok": args.min_ok // (5 if self.lose_all else 1),  # it is short, and mostly refused
                     "full": args.oom_serves, "filled": args.fill > 0, "max_outage": args.max_outage, "max_p99_ratio": args.max_p99_ratio,
                     "only_moved": args.only_moved and self.store.gimbal, "scans": args.sweeps, "tally": self.tally, "began": self.began}

    def say(self, text):
        print(f"{now() - self.began:5.1f} s  {text}", flush=True)

    def problem(self, kind, why):
        self.say(f"{kind}: {why}")
        self.events.append({"e": "problem", "kind": kind, "why": why})

    def fault(self, what, hit, mover, **fields):
        """Record a fault that begins now. Its t1 is to be set when it has been undone."""
        in_move = bool(mover) and mover.poll() is None
        self.say(what + ", during a move" * in_move)
        self.events.append(f := {"e": "fault", "what": what, "hit": list(hit), "in_move": in_move, "t0": now(), "t1": self.deadline + 99, **fields})
        return f

    def order(self, **orders):
        self.orders |= orders
        (self.scratch / "new.json").write_text(json.dumps(self.orders))
        os.replace(self.scratch / "new.json", self.scratch / "orders.json")

    def kill_witnesses(self, names):
        """A witness that outlives its server spares the cluster every timeout, so only --spare-witness leaves it."""
        for n in () if self.args.spare_witness else set(names) & set(self.store.servers):
            for path in pathlib.Path(f"/proc/{self.net.procs[n].pid}/task").glob("*/children") if self.net.procs[n].poll() is None else ():
                with contextlib.suppress(OSError):
                    for child in path.read_text().split():
                        os.kill(int(child), signal.SIGKILL)
                        self.tally["witnesses killed"] += 1

    def kill(self, *names, signalled=False):
        signalled or self.kill_witnesses(names)
        for n in names:
            self.net.procs[n].kill()
        for n in names:
            if self.net.procs[n].wait() != -signal.SIGKILL:
                raise Problem("exited", f"{n} had already ended by itself ({self.net.procs[n].returncode})")

    def terminate(self, name, signal=True):
        p = self.net.procs[name]
        signal and p.terminate()
        until(lambda: p.poll() is not None, now() + HEAL_S, f"{name} to exit", 0.002)
        if p.returncode and name not in self.store.etcds:
            self.problem("exited", f"{name} was asked to stop, and ended with {p.returncode}")

    def restart(self, name, where="old"):
        if where != "old":
            for path in self.net.data(name).iterdir():
                shutil.rmtree(path) if path.is_dir() else path.unlink()
            where == "older" and shutil.copytree(self.scratch / f"{name}.older", self.net.data(name), dirs_exist_ok=True)
        self.net.start(name)

    def settle(self, kind="liveness"):
        """Wait until the store has been whole for a while: right after a fault, 'healthy' may be old news."""
        since = None
        def whole():
            nonlocal since
            for name, p in self.net.procs.items():
                if p.poll() is not None:
                    raise Problem("rig" if name in self.clients else "exited", f"{name} ended by itself ({p.returncode})")
            s = self.status = self.store.status()
            ok = (s and s["healthy"] and (self.args.tablets or all(t["state"] == "ok" for t in s["tablets"]))  # or it merges for minutes
                  and {x["name"] for x in s["servers"] if x["state"] == "up"} >= set(self.store.servers)
                  and (not self.store.control or self.store.control_up()))
            since = (since or now()) if ok else None
            return ok and now() - since > 0.5 or now() > limit
        limit = now() + HEAL_S
        until(whole, limit + 99, "", 0.1 + self.args.tablets / 8000)
        if not since:
            raise Problem(kind, f"not healthy with every server up, {HEAL_S} s after the last fault was undone (see last-status.json)")
        for t in self.status["tablets"]:
            if len({t["owner"], *t["backups"]}) < 3:
                raise Problem("not-whole", f"healthy, with fewer than three copies: {t}")
            if len({self.net.ip[s] for s in (t["owner"], *t["backups"])}) < 3:
                raise Problem("shared-machine", f"healthy, with copies on fewer than three machines: {t}")

    def demand_whole(self, claim, kind="not-whole", slots=(0, 16383)):
        """Something has just claimed that there are three complete copies."""
        s = self.status = until(self.store.status, self.deadline, "status")
        if short := [t for t in s["tablets"] if (t["copies_missing"] or t["filling"]) and t["slots"][0] <= slots[1] and slots[0] <= t["slots"][1]]:
            self.problem(kind, f"{claim}, but {len(short)} tablets lack a complete copy: {short[0]}")

    def prepare(self):
        """Start the store, fill a few tablets with cold keys, and start the clients."""
        args, net, store, rng = self.args, self.net, self.store, self.rng
        for name in self.clients + self.idle:
            net.add(name)
        if args.small_disks:  # in a mount namespace of this process's own
            cluster.libc("unshare", 0x20000)
            cluster.tool("mount", "--make-rprivate", "/")
            for s in store.servers:
                cluster.tool("mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", net.data(s))
        store.start(self.began + 30)
        self.settle()
        for s in store.servers:
            shutil.copytree(net.data(s), self.scratch / f"{s}.older")
        tablets = sorted((*t["slots"], t["owner"]) for t in self.status["tablets"])
        self.focus = rng.sample(tablets, min(3, len(tablets)))
        tags = {client.slot(str(n)): n for n in range(110_000)}  # between them, these hit every slot
        key = lambda t, name: "{%d}%s" % (tags[rng.randint(t[0], t[1])], name)
        some = lambda name, count: [[key(t, f"{name}{t[0]}.{i}") for i in range(count)] for t in self.focus]
        probed = {*self.focus, *rng.sample(tablets, min(args.probes or 32, len(tablets)))}
        watched = sorted(probed) if args.probes else tablets
        plan = {"seed": args.seed, "gimbal": store.gimbal, "readonly": store.gimbal or args.readonly, "size": args.size,
                "think": args.think, "deadline": self.deadline + 2 * HEAL_S, "servers": store.servers, "proxies": store.proxies,
                "tablets": tablets, "hot": some("hot", 3), "piped": some("piped", 6), "cold": some("cold", args.keys),
                "still": sum(some("still", 300), []) + [key((0, 16383), f"still{i}") for i in range(500)],  # never written again
                "scattered": [f"key{i}" for i in range(2000)], "ballast": [], "large": some("large", 4)[0], "flooded": key(self.focus[0], "tally-flooded"),
                "probes": {key(t, f"probe{t[0]}"): f"{t[0]}-{t[1]}" for t in sorted(probed)},
                "learn_every": 0.3 + args.tablets / 500, "expiry": args.expiry, "repeat_within": args.repeat_within,
                "readers": {key(t, "reader"): f"{t[0]}-{t[1]}" for t in watched},
                "writers": {key(t, "writer"): f"{t[0]}-{t[1]}" for t in watched},
                "compound": [[key(t, f"{kind}{t[0]}.{i}") for i in range(300 * store.gimbal)
                              for kind in ("hash", "pair", "count", "tally")] for t in self.focus]}
        if args.node_sweeps:  # so that these outweigh the keys that come and go
            plan["still"] += sum(some("still-more", 4000), []) + [key((0, 16383), f"still-more{i}") for i in range(4000)]
        big = key(self.focus[0], "big").ljust(64 << 10, "k")  # the largest key and value allowed
        self.keys = [big, *plan["scattered"], *plan["probes"], *plan["readers"], *plan["writers"], *plan["still"], *plan["large"],
                     *itertools.chain(*plan["hot"], *plan["piped"], *plan["cold"])]
        self.expiring = {key(t, f"ttl{t[0]}.{i}"): 500 * i for t in self.focus for i in range(1, 21) if store.gimbal}
        self.keys += self.expiring
        self.host = client.Host(plan, "runner")
        load = client.Session(self.host, "load")
        make = lambda k: {"f": load.rng.choice(("set", "setv")) if store.gimbal else "set", "k": k,
                          "v": load.value(1 << 20 if k == big else args.size),
                          **({"f": "setv", "px": self.expiring[k]} if k in self.expiring else {})}
        missing = {k for cold in plan["cold"] for k in cold[::10]}  # some cold keys start out not existing
        if not load.bulk([k for k in self.keys if k not in missing], make, now() + 20):
            raise Problem("liveness", f"could not preload: {check.show(self.host.history[-1])}")
        self.load_more(plan, load)
        if args.waitaof:
            plan["durable"] = some("durable", 12_000)
            self.keys += itertools.chain(*plan["durable"])
        if args.node_sweeps:
            for bound, keys in (("least", plan["still"]), ("most", self.keys + [k + "'" for k in self.keys if client.shape(k) == "pair"])):
                counts = collections.Counter(map(client.slot, set(keys)))
                plan[bound] = [counts[n] for n in range(16384)]
        (self.scratch / "plan.json").write_text(json.dumps(plan | {"versions": self.host.versions}))
        self.order(pins={c: [self.focus[0][2], False] for c in STALE})
        for name in self.clients:
            net.start(name, sys.executable, HERE / "client.py", self.scratch / "plan.json", name)
        until(lambda: all((self.scratch / f"{name}.jsonl").exists() for name in self.clients), now() + 20, "the clients")
        self.meta |= {"t0": now(), **{k: plan[k] for k in ("probes", "readers", "writers")}, "need": ["get", "set", "del"] + ["readonly"] * plan["readonly"]
                      + ["getv", "setv", "delv", "nx", "ifversion", "conflict", "repeat", "multi", "to", "wrap", "since", "pipe", "mget", "proxied incr"] * store.gimbal
                      + ["race"] * args.expiry + ["OOM"] * args.oom_serves + ["stored"] * (args.fill > 0) + ["flood refused"] * args.flood + ["synced"] * args.waitaof}
        self.meta |= {"node_need": ["scan", "count"] * args.node_sweeps + ["flush", "kept"] * args.flushes}
        if args.flushes:
            self.meta |= {"probes": {}, "readers": {}, "writers": {}, "need": [], "min_ok": 0}
            self.keys, self.expiring, self.host.history = [], {}, []
        self.say(f"{len(self.status['tablets'])} tablets, {len(self.keys)} keys; clients started")
        self.cpu = cpu_times()
        time.sleep(10.5 if args.clocks else 1.5)  # keys that are judged by the clock expire first
        if args.sweeps:
            self.backup = {"t0": now(), "process": self.transfer("backup", self.scratch / "backup", "--max-rate", "600K")}

    def transfer(self, *words, **streams):
        return self.net.spawn("admin", [self.store.program, *words, "--servers", ",".join(self.store.servers.values()), "--json"],
                              stdout=subprocess.PIPE, **streams)

    def load_more(self, plan, load):
        """What the options add before the clients start."""
        args, net, store = self.args, self.net, self.store
        self.keys += (shaped := [*itertools.chain(*plan["compound"])])
        load.bulk([k for i, k in enumerate(shaped) if i % 5], lambda k: {"f": "incr", "k": k} if client.shape(k) in
                  ("count", "tally") else {"f": "set", "k": k, "v": load.value(60)}, self.deadline)
        if args.flood:  # a hash so large that each request on it takes milliseconds
            self.keys.append(k := plan["flooded"])
            address = f"{self.host.ips[self.host.routes[client.slot(k)]]}:{self.host.ports[self.host.routes[client.slot(k)]][client.slot(k)]}"
            for part in range(3):
                if not client.ask(address, "HSET", k, *(w for i in range(25_000) for w in (f"{part}{i}", 1)), timeout=2):
                    raise Problem("rig", "could not make the large hash")
            load.routed({"f": "incr", "k": k})
        if args.expiry:  # these run out during the moves, pulled or not
            load.bulk([k for cold in plan["cold"] for k in cold[1::3]], lambda k: {
                "f": "setv", "k": k, "v": load.value(args.size), "px": load.rng.randint(2000, 40_000), "race": True}, self.deadline)
        while args.fill and now() < self.deadline:
            servers = store.status()["servers"]
            if (used := sum(s["memory_used"] for s in servers) / sum(s["memory_budget"] for s in servers)) > args.fill or sum(
                    o.get("err") == "OOM" for o in self.host.history[-200:]) > (150 if args.fill == 1 else 0):
                break
            self.keys += (more := [f"ballast{len(self.keys) + i}" for i in range(200)])
            load.bulk(more, lambda k: {"f": "set", "k": k, "v": load.value(20_000)}, self.deadline, ("OOM",))
            time.sleep(0.1)
        if args.fill:
            plan["ballast"] = [o["k"] for o in self.host.history if o["k"].startswith("ballast") and o["out"] == "ok"]
            self.say(f"memory is {used:.0%} full")
        if args.tablets:
            episodes.split(self, args.tablets)
        if args.shutdown:  # so that an older dir is a clean one, with all the data and a right to it at the time
            if store.finish(store.admin("shutdown"), 15) is None or any(net.procs[s].wait(10) for s in store.servers):
                raise Problem("shutdown", "gimbal shutdown failed")
            for s in store.servers:
                shutil.rmtree(self.scratch / f"{s}.older")
                shutil.copytree(net.data(s), self.scratch / f"{s}.older")
                net.start(s)
            self.settle()
        if args.bench:  # more load, through the client library; it checks its own answers
            self.bench = self.transfer("bench", "--client", "gimbal", "--load", "--keys", 20_000, "--rate", args.bench, "--connections", 1,
                                       "--warmup", 0.1, "--driven", "--summary", self.out / "bench.json", stdin=subprocess.PIPE)
            self.bench.stdout.readline()
            print("before", file=self.bench.stdin, flush=True)
        if args.balancer:
            self.command("balancer", "on")
        for s in store.servers if args.link else ():
            net.cap(s, args.link)

    def command(self, *words):
        until(lambda: self.store.finish(self.store.admin(*words), HEAL_S) is not None, self.deadline, f"gimbal {words[0]} to succeed", 0.2)

    def operate(self, verb, *flags):
        """Start `gimbal cancel`, or a few `gimbal steer`, on the round's move."""
        for i in range(self.rng.randint(1, 3) if verb == "steer" else 1):
            time.sleep(i and self.rng.uniform(0.02, 0.2))
            self.way = self.rng.choice([w for w in WAYS if w != self.way]) if verb == "steer" else self.way
            self.say(" ".join(words := [verb, str(self.move_id), *[self.way] * (verb == "steer"), *flags]))
            self.operators.append((verb, self.store.admin(*words)))

    def balance_round(self, text, mode):
        """Faults in a drain, or in the balancer's refilling of a drained server. False if they missed it."""
        store, rng, focus = self.store, self.rng, self.rng.randrange(len(self.focus))
        before = tablet_at(self.status, self.focus[focus][0])
        self.order(focus=focus)
        if mode == "balancer":
            for words in (["drain", before["owner"]], ["drain", before["owner"], "--cancel"], ["balancer", "on"]):
                self.command(*words)
        mover, who = store.admin(*["drain", before["owner"]] if mode == "drain" else ["rebalance"]), {}
        def copying():
            s = store.status()
            for t in sorted(s["tablets"] if s else (), key=lambda t: -t["bytes"]):
                if t["filling"] and t["state"] == "moving":
                    source, target = before["owner"] if mode == "drain" else t["owner"], t["filling"][0]
                    if len(rest := sorted({t["owner"], *t["backups"], *t["donors"]} - {source, target})) > 1 and source != target:
                        rest = rng.sample(rest, 2)
                        who.update({"source": source, "target": target, "backup": rest[0], "backup2": rest[1],
                                    "old backup": rest[1], "coordinator": s["coordinator"]})
                        return True
        until(lambda: copying() or mover.poll() is not None, self.deadline, f"the {mode} to copy", 0)
        if in_move := mover.poll() is None:
            self.order(pins={c: [who[r], "backup" in r] for c, r in STALE.items()})
            in_move = self.strike(text, who, mover)
        result = store.finish(mover, HEAL_S)
        self.say(f"{mode} ended with {mover.returncode}")
        self.tally[mode + "s"] += 1
        if mover.returncode not in (0, 1):
            raise Problem("move-hung", f"gimbal {mode} hung or crashed ({mover.returncode})")
        if mode == "drain" and result is not None:
            s = until(store.status, self.deadline, "status")
            if any(before["owner"] in (t["owner"], *t["backups"], *t["donors"]) for t in s["tablets"]):
                self.problem("drain", f"drain succeeded, yet {before['owner']} holds copies")
        self.command(*["drain", before["owner"], "--cancel"] if mode == "drain" else ["balancer", "off"])
        self.settle()
        return in_move

    def strike_again(self, text, hit):
        """The second half of 'A / B' or 'A // B', while those hit by A are still down."""
        rng, repaired, text, who = self.rng, text.startswith("/"), text.lstrip("/"), {}
        servers = set(hit) & set(self.store.servers)
        blind = not repaired and rng.random() < 0.4  # before anyone has noticed, or in the midst of the failover
        time.sleep(blind * rng.uniform(0.05, 0.45) if servers else 2)
        def ready():
            if not (s := self.store.status()):
                return False
            t, dead = tablet_at(s, self.focus[self.orders["focus"]][0]), {x["name"] for x in s["servers"] if x["state"] == "down"}
            live = lambda names: [n for n in names if n not in hit]
            members = live([t["owner"], *t["backups"], *t["donors"]])
            who.update(owner=members[0], member=rng.choice(members[1:]), coordinator=s["coordinator"],
                       filler=rng.choice(live(t["filling"]) or members), state=f"{t['state']} tablet, {'' if s['healthy'] else 'un'}healthy",
                       donor=rng.choice([n for n in members if n not in t["filling"]] or members))
            return blind or dead >= servers and (s["healthy"] or not repaired)
        until(ready, now() + HEAL_S, "the repair", 0)
        self.strike(text, who, None, f" (second; {who['state']})", 0 if repaired else len(servers))

    def round(self, text, mode):
        """One move and its faults. False if the faults missed the move."""
        self.round_began = now()
        if mode in ("drain", "balancer"):
            return self.balance_round(text, mode)
        args, store, rng = self.args, self.store, self.rng
        focus, trust, text = 0 if args.flood or args.heavy else rng.randrange(len(self.focus)), text.endswith("!"), text.rstrip("! ")
        slots = list(self.focus[focus][:2])  # all of it, though an earlier move split it
        slot = client.slot(self.host.plan["flooded"]) if args.flood else slots[0]
        before = tablet_at(self.status, slot) | {"slots": [slot, slot]}  # a merge may have taken it beyond the range
        backups = rng.sample(before["backups"], 2)
        who = {"source": before["owner"], "target": before["owner"], "backup": backups[0], "backup2": backups[1], "old backup": backups[1]}
        mover, in_move, salt, delay = None, False, rng.random(), rng.choice((0, rng.uniform(0, 0.3), rng.uniform(0.3, 0.8)))
        def name_coordinators(s):
            who.update(coordinator=s["coordinator"], standby=min(set(store.coordinators) - {s["coordinator"]}))
        if store.gimbal:
            who["etcd"] = until(store.etcd_leader, self.deadline, "an etcd leader")
            who["etcd2"] = rng.choice(sorted(set(store.etcds) - {who["etcd"]}))
            name_coordinators(self.status)
        if moves := store.gimbal and mode != "still":
            others = [s for s in self.status["servers"] if s["name"] not in (before["owner"], *before["backups"]) and not s["limping"]]
            others = [s for s in others if self.net.ip[s["name"]] not in {self.net.ip[b] for b in before["backups"]}]  # or it is refused
            who["target"] = (min(others, key=lambda s: s["memory_used"]) if args.fill else rng.choice(others))["name"]
        pin = lambda: self.order(focus=focus, pins={c: [who[r], "backup" in r] for c, r in STALE.items()})
        pin()
        time.sleep(0.2)
        if moves:
            move = {"e": "move", "slots": slots, "mode": mode, "to": who["target"], "t0": now()}
            mover = store.move(slots, who["target"], mode)
            self.say(f"move {mode} {slots} {who['source']} -> {who['target']}")
            def moving():
                t = (s := store.status()) and tablet_at(s, before["slots"][0])
                if t and (t["state"] == "moving" or who["target"] in t.get("filling", ())):
                    holders = {*backups, *t["backups"], *t.get("filling", ())} - {who["source"], who["target"]}
                    who["backup"], who["backup2"] = random.Random(salt).sample(sorted(holders), 2)  # old or new
                    name_coordinators(s)
                    return True
            until(lambda: moving() or mover.poll() is not None, self.deadline, "the move to start", 0)
            pin()
            latest = max((store.api("moves") or {}).get("moves") or [{"id": 0, "way": ""}], key=lambda m: m["id"])
            self.move_id, self.way = latest["id"], latest["way"]
            time.sleep(delay)
            in_move = moving() and mover.poll() is None
            if mover.poll() == 1 and (args.balancer or args.fill and re.search("too full|can take|room|memory", (self.out / "admin.log").read_text()[-200:])):
                mover = None  # refused for lack of room, or since the balancer came first; strike all the same
        faults = sum(e["e"] == "fault" for e in self.events)
        if text.startswith("@") and (in_move or not mover):
            name, *words = text[1:].split()
            getattr(absences if name in absences.EPISODES else episodes, name)(self, who, mover, *words)
        elif text and (in_move or not mover):
            in_move = self.strike(text, who, mover)
        if self.lose_all:
            return True
        if faulted := sum(e["e"] == "fault" for e in self.events) > faults:
            self.settle()
        if mover:
            self.end_move(move, mover, who, before, faulted, trust)
        return in_move or not mover

    def end_move(self, move, mover, who, before, faulted, trust):
        """The commands must end; and without a fault they must succeed, and have told the truth."""
        store, operators, self.operators = self.store, self.operators, []
        ended = [(verb, store.finish(p, HEAL_S), p.returncode) for verb, p in [*operators, ("move", mover)]]
        result, cancels = ended[-1][1], [r for verb, r, _ in ended if verb == "cancel"]
        cancelled = any(r and r["state"] == "cancelled" for r in cancels)
        self.events.append(move | {"t1": now(), "faulted": faulted, "cancelled": cancelled, "result": result})
        self.tally.update([f"{verb} ok" for verb, r, _ in ended if r is not None] + [f"way {result['way']}" for _ in [0] if result])
        self.say("ended: " + ", ".join(f"{verb} {code}" + f" ({r.get('state') or r.get('way')})" * bool(r) if r else f"{verb} {code}" for verb, r, code in ended))
        if any(code not in (0, 1) for *_, code in ended):
            raise Problem("move-hung", f"a command hung or crashed: {[(verb, code) for verb, _, code in ended]}")
        if not faulted:
            self.demand_whole("the move or its cancelling returned", slots=move["slots"])
            t = tablet_at(self.status, before["slots"][0])
            if cancelled and not (result is None and (t["owner"] == who["target"] or (t["owner"], set(t["backups"])) == (before["owner"], set(before["backups"])))):
                self.problem("cancel", f"a cancelled move gave {result}, and left {t} of {before}")
            elif None in cancels and not result:
                self.problem("cancel", "gimbal cancel failed with no fault; see admin.log")
            elif not cancelled and not (result and MOVE_FIELDS <= set(result) and t["owner"] == who["target"]):
                self.problem("move", f"a move with no faults gave {result}, and the owner is {t['owner']}")
            if trust:  # the copy that was made last is left alone with the data
                spared = t["owner"] if self.rng.random() < 0.7 else t["backups"][0]
                self.strike("kill:one kill:other", dict(zip(("one", "other"), {t["owner"], *t["backups"]} - {spared})), None)
        self.settle()

    def links(self, faults, who):
        """The (from, to) pairs to drop, and the servers that are left with no two others to copy to."""
        store, pairs = self.store, set()
        nodes, both = [*store.servers, *store.control], lambda xs, ys: {p for x in xs for y in ys for p in ((x, y), (y, x))}
        side = {node for fault, _, node in faults if fault == "cut"}
        near = side | {c for c, (server, _) in self.orders["pins"].items() if server in side}
        near |= {"p2", "proxied1"} if store.gimbal and side & set(store.servers) else set()
        pairs |= both(near, set(self.net.ip) - near - {"mixed0"})  # mixed0 reaches both sides
        for fault, role, node in faults:
            pairs |= {"mute": {(node, n) for n in nodes}, "deaf": {(n, node) for n in nodes},
                      "power": both([node], self.net.ip), "orphan": both([node], store.control), "split": both([node], store.servers),
                      "unlink": both([node], [who.get("target" if role == "source" else "source")])}.get(fault, set())
        alone = sorted(side & set(store.servers))
        return sorted([a, b] for a, b in pairs if a != b), alone if len({self.net.ip[s] for s in alone}) < 3 or self.args.per_machine == 1 else []

    def strike(self, text, who, mover, note="", already=0, hold=None):
        """Inject, confirm, hold, undo. True if the move was still going when the last fault had struck."""
        text, _, second = text.partition("/")
        words, table = [w.split(":") for w in text.split()], f"cut{len(self.events)}"
        faults, net = [(f, r, who[r]) for f, r in words if f not in ("cancel", "steer")], self.net
        def operate(when, pause):
            for verb in (verb for verb, r in words if r == when and mover):
                time.sleep(pause * (when == "after"))
                self.operate(verb)
                time.sleep(pause * (when == "before"))
        in_move, operated = bool(mover) and mover.poll() is None, len(faults) < len(words)
        operate("before", self.rng.choice((self.rng.uniform(0.005, 0.04), self.rng.uniform(0.04, 0.15))))
        if not faults:
            return operate("after", 0.1) or in_move
        pairs, alone = self.links(faults, who)
        hit = lambda *kinds: [node for fault, _, node in faults if fault.replace("power", "kill") in kinds]
        dirs = {n: "empty" if self.lose_all and self.args.dirs == DIRS else next(self.dirs) if self.store.gimbal else "old"
                for n in hit("kill", "bounce") if n in self.store.servers}
        what = " + ".join(f"{f} {r} {n}" + (f" ({dirs[n]} dir)" if n in dirs else "") for f, r, n in faults) + note
        event = self.fault(what, [n for *_, n in faults], mover, nodes=0 if second else len(faults) + already, cut=pairs)
        downs = event["down"] = {n: {"t0": now(), "t1": event["t1"]} for n in hit("kill", "bounce", "pause")}
        if self.lose_all:
            event["style"] = "beyond"
            self.meta |= {"copies_lost_at": now(), "lost": [t["slots"] for t in self.status["tablets"] if {t["owner"], *t["backups"]} == set(downs)]}
        if pairs:
            net.cut(pairs, table)
        in_move = in_move if operated else bool(mover) and mover.poll() is None  # before the signals: killing a coordinator may end the command
        for n in hit("term"):
            net.procs[n].terminate()
        time.sleep(bool(hit("term") and downs) * self.rng.choice((0, self.rng.uniform(0, 0.4))))
        self.kill_witnesses(hit("kill", "bounce"))
        for n in downs:
            net.procs[n].send_signal(signal.SIGSTOP if n in hit("pause") else signal.SIGKILL)
        event["t_sure"] = now()
        self.kill(*hit("kill", "bounce"), signalled=True)
        for n in hit("pause"):
            until(lambda: net.stopped(n), now() + 1, f"{n} to stop")

        def restart(names):
            for n in names:
                self.restart(n, dirs.get(n, "old"))
            for n in names:
                if n in self.store.servers:
                    until(lambda: net.procs[n].poll() is not None or cluster.listening(self.store.servers[n]), self.deadline, f"{n} to listen again")
                downs.get(n, {})["t1"] = now()
        restart(hit("bounce"))
        operate("after", self.rng.uniform(0, 0.6))
        if second:
            self.strike_again(second, hit("kill", "pause", "cut"))
        else:
            time.sleep(max(0, (hold or self.args.hold) - 0.3) if len(hit("bounce")) < len(faults) else 1.2)
        self.order(cue=now())  # lurkers ask now, so that an old owner wakes up to requests newer than its successor
        time.sleep(0.3)
        if pairs:
            event |= {"dropped": net.dropped(table), "alone": alone, "t_undo": now()}
            net.heal(table)
            event["t_healed"] = now()
            if not event["dropped"]:
                self.problem("rig", f"{what} dropped no packet")
        for n in hit("pause"):
            net.procs[n].send_signal(signal.SIGCONT)
            downs[n]["t1"] = now()
        restart(hit("kill"))
        for n in hit("term"):
            self.terminate(n, signal=False)
        restart(hit("term"))
        if not self.lose_all:
            event["t1"] = now()
        return in_move

    def random_rounds(self):
        """As many as fit in --seconds. At most two nodes are hit in one."""
        while now() < self.meta["t0"] + self.args.seconds:
            roles = self.rng.sample(self.store.roles, self.rng.choice((1, 2, 2)))
            usable = lambda r: FAULTS + ONLY_FOR.get(r, ()) * self.store.gimbal
            extra = self.rng.choice(("", "", " cancel:before", " cancel:after", " steer:before", " steer:after")) * self.store.gimbal
            yield " ".join(f"{self.rng.choice(usable(r))}:{r}" for r in roles) + extra

    def nemesis(self):
        args, store = self.args, self.store
        rounds = args.round or SCENARIOS[args.scenario][0]
        if rounds is None:
            rounds = self.random_rounds()
        elif not store.gimbal and rounds:  # only the rounds that mean something without moves, repeated to make four
            rounds = [r for r in rounds if r and all(re.fullmatch(r"still\||(?!orphan|unlink|term)\w+:(source|backup2?)", w) for w in r.split())]
            if not rounds:
                raise Problem("rig", "this driver has no such scenario")
            rounds = rounds if self.lose_all else (rounds * 4)[:4]
        if rounds == []:
            time.sleep(10)
            self.settle()
        for i, text in enumerate(rounds):
            mode, _, text = (w.strip() for w in text.rpartition("|"))
            mode = mode or args.mode or MODES[(i + args.seed) % len(MODES)]  # five seeds in a row give each round each mode
            mode += self.rng.choice(["", "", *("+" + w for w in WAYS)]) * (mode == "new-backups")
            if now() > self.deadline:
                raise Problem("rig", f"no time left for round '{text}'; recovery is slow, or raise --limit")
            if not any(self.round(text, mode) for _ in range(3)):
                self.problem("rig", f"round '{text}' did not catch its {mode} move in progress; lower --max-rate")
        if args.balancer:
            self.command("balancer", "off")
            self.settle()
        if self.lose_all:
            def admitted():
                s = self.status = store.status()
                return s and not s["healthy"] and tablet_at(s, self.focus[self.orders["focus"]][0])["state"] == "unavailable"
            time.sleep(4)  # the three are back, and empty: now is when a wrong answer would come
            if store.gimbal:
                until(admitted, now() + 10, "status to show the lost tablet as unavailable")

    def compare_copies(self):
        self.say("comparing the copies")
        for kind, why in copies.compare(self.store.servers["s1"]):
            self.problem(kind, why)

    def check_backup(self, read):
        """Flush, restore the backup that ran through the faults, and judge what it brings as reads made while it ran."""
        store, path, session = self.store, self.scratch / "backup", client.Session(self.host, "backup")
        def everything():
            n = len(self.host.history)
            if not session.bulk(self.keys, read, now() + 15):
                self.problem("rig", "keys unread")
            found, self.host.history[n:] = self.host.history[n:], []
            return [o for o in found if o["out"] == "ok"]
        if store.finish(self.backup["process"], HEAL_S) is None:
            return self.problem("backup", "gimbal backup failed; see admin.log")
        ended, data = path.stat().st_mtime - self.wall + 0.1, bytearray(path.read_bytes())
        data[len(data) * 2 // 3] ^= 1
        (self.scratch / "damaged").write_bytes(data)
        if store.finish(self.transfer("flush", "--yes"), HEAL_S) is None or store.finish(self.transfer("restore", self.scratch / "damaged"), HEAL_S) is not None:
            return self.problem("backup", "gimbal flush failed, or a damaged backup was restored")
        if left := [o for o in everything() if o.get("got") or o.get("count")]:
            return self.problem("backup", f"after a flush and a refused restore, {len(left)} keys exist: {check.show(left[0])}")
        if store.finish(self.transfer("restore", path), HEAL_S) is None:
            return self.problem("backup", "gimbal restore failed; see admin.log")
        # A pair is two keys of one slot, which a backup takes at one moment. Keys that expire may have done so since.
        self.host.history += [{k: v for k, v in o.items() if k != "ver"} | {"f": "get", "t0": self.backup["t0"], "t1": ended, "untimed": True}
                              for o in everything() if o["k"] not in self.expiring]

    def accept_loss(self):
        """The lost slots must serve again once an operator says so, and with higher versions than before."""
        lost = [o for o in self.host.history if o.get("ver") and any(a <= o["slot"] <= b for a, b in self.meta["lost"])][:300]
        self.command("accept-loss", "0-16383")
        n, session = len(self.host.history), client.Session(self.host, "final")
        if not session.bulk([o["k"] for o in lost], lambda k: {"f": "setv", "k": k, "v": session.value(40)}, now() + 10):
            self.problem("liveness", "the lost slots do not serve after accept-loss")
        self.after_loss, self.host.history[n:] = [o for o in self.host.history[n:] if o["out"] == "ok"], []
        for name in self.clients:
            del self.net.procs[name]  # they have ended, as they were told to
        try:
            self.settle()
        except Problem as e:
            self.problem(*e.args)

    def log_in_true_time(self, server):
        def mend(m):
            t = datetime.datetime.fromisoformat(m[1] + "+00:00")
            ahead = next((s["ahead"] for s in self.steps if s["who"] == server and s["t0"] - 0.1 < t.timestamp() - self.wall - s["ahead"] < s["t1"] + 0.1), 0)
            return (t - datetime.timedelta(seconds=ahead)).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
        text = (self.out / f"{server}.log").read_text()
        return re.sub(r"^(\d{4}-\S+)Z(?=.* is down$)", mend, text, flags=re.M) if self.steps else text

    def check_ejections(self):
        """No map that a server was given may call a server down unless a fault hit it."""
        faults, logs = [e for e in self.events if e["e"] == "fault"], "".join(map(self.log_in_true_time, self.store.servers))
        # A process logs all of its first map, however old; those that were running logged each change in time.
        logs = re.sub(r"(serving at .*\n(?:(?!.* map \d+: ).*\n)*)\S+Z .* (map \d+: ).*\n(?:\S+Z .* \2.*\n)*", r"\1", logs)
        said = sorted(re.findall(r"^(\S+)Z .* (map \d+): (s\d+) .* is down$", logs, re.M), reverse=True)
        for (name, server), stamp in {(name, server): stamp for stamp, name, server in said}.items():  # the first to log it
            t = datetime.datetime.fromisoformat(stamp + "+00:00").timestamp() - self.wall
            self.tally["downs"] += 1
            if self.meta.get("t0", t) < t < self.meta["t1"] and not any(
                    server in f["hit"] and f["t0"] - 0.1 < t < f["t1"] + 3 or f.get("style") == "beyond" and f["t0"] < t < f["t1"] for f in faults):
                self.problem("ejected", f"{name} has {server} down at {t - self.began:.1f} s ({stamp}), though no fault had hit it")

    def end_bench(self):
        self.store.finish(self.bench, 15)
        if not (path := self.out / "bench.json").exists():
            return self.problem("rig", "gimbal bench gave no summary")
        summary = json.loads(path.read_text())
        self.tally["bench requests"] = summary["phases"]["before"]["all"]["count"]
        if summary["wrong_answers"]:
            self.problem("library-wrong", f"gimbal bench: {summary['wrong_examples'][:2]}")
        if (failed := summary["phases"]["before"]["all"]["failed"]) and (self.args.gentle or self.args.only_moved):
            self.problem("library-failed", f"{failed} requests of Gimbal's client failed: {summary['failure_examples'][:2]}")

    def finish(self, whole):
        """Stop the clients, read every key, and return the whole history."""
        self.order(stop=True)
        self.meta["t1"], history, self.after_loss, store = now(), [], [], self.store
        if hasattr(self, "cpu"):
            self.meta["cpu_busy"] = "{:.0%}".format(((t := cpu_times())[0] - self.cpu[0]) / (t[1] - self.cpu[1]))
        if abs(step := time.time() - now() - self.wall) > 0.01:  # excuses nothing, but explains much
            self.say(f"the wall clock jumped {step:+.2f} s in this run: was the machine suspended?")
        for name, p in self.net.procs.items():
            if name not in self.clients and p.poll() not in (None, -signal.SIGKILL, *[0] * (not whole)):
                self.problem("exited", f"{name} ended with status {p.returncode}; see {name}.log")
        if store.slowest_status > STATUS_S + check.SLACK_S:
            self.problem("status-slow", f"gimbal status took {store.slowest_status:.2f} s")
        self.bench and self.end_bench()
        store.gimbal and self.check_ejections()
        for name in (c for c in self.clients if c in self.net.procs):
            try:
                if self.net.procs[name].wait(20):
                    self.problem("rig", f"client {name} failed")
            except subprocess.TimeoutExpired:
                raise Problem("rig", f"client {name} hung")
        if self.host:
            final = client.Session(self.host, "final")
            read = lambda k: {"f": "get" if client.shape(k) or not store.gimbal else "getv", "k": k}
            final.bulk(self.keys, read, now() + self.args.final_read, ("CLUSTERDOWN",) * self.lose_all)
            final.bulk(list(self.expiring), lambda k: {"f": "setv", "k": k, "v": final.value(40)}, now() + 1, ("CLUSTERDOWN",))
            if self.lose_all and not any(o.get("err") == "CLUSTERDOWN" for o in self.host.history):
                self.problem("clusterdown", "every copy of a tablet was lost, yet no final read got -CLUSTERDOWN")
            if whole and store.gimbal:
                self.lose_all and self.accept_loss()
                self.compare_copies()
                self.backup and self.check_backup(read)
            history += self.host.history
        self.net.close()
        for path in sorted(self.scratch.glob("*.jsonl")):
            history += json.loads("[" + ",".join(path.read_text().splitlines()) + "]")
        after = {o["k"]: o for o in self.after_loss}
        if clash := [o for o in history if o.get("k") in after and o.get("ver", 0) >= after[o["k"]]["ver"]]:
            self.problem("version", f"after accept-loss: {check.show(clash[0])}  |  {check.show(after[clash[0]['k']])}")
        return [self.meta, *self.events, *history]


def install(driver):
    need = ["nft", "ip", "etcd" if driver == "gimbal" else "redis-server"]
    for _ in range(5):  # someone else's apt may hold the lock
        if not (missing := [PACKAGES[p] for p in need if not shutil.which(p)]):
            return
        for words in (["update"], ["install", "-y", *missing]):
            subprocess.run(["apt-get", "-qq", "-o", "DPkg::Lock::Timeout=60", *words], stdout=sys.stderr,
                           env=os.environ | {"DEBIAN_FRONTEND": "noninteractive"})
        time.sleep(2)
    sys.exit(f"could not install {missing}")


def parse():
    p = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    p.add_argument("scenario", choices=SCENARIOS)
    p.add_argument("--driver", choices=("gimbal", "redis"), default="gimbal")
    p.add_argument("--gimbal", default=os.environ.get("GIMBAL", "build/gimbal"), help="the program ($GIMBAL)")
    p.add_argument("--seed", type=int, default=1, help="fixes the nemesis's choices, not the timing")
    p.add_argument("--mode", choices=[*MODES, "drain", "balancer", "still"], help="one kind of move, instead of all in turn")
    p.add_argument("--round", action="append", help="replaces the scenario's rounds, e.g. 'pause:target kill:source'")
    p.add_argument("--servers", type=int, default=7)
    p.add_argument("--per-machine", type=int, default=1, help="servers that share a host")
    p.add_argument("--probes", type=int, help="time the outages of only so many tablets, beside those that move")
    p.add_argument("--zones", type=int, default=0, help="deal the machines out to this many zones")
    p.add_argument("--clocks", action="store_true", help="give each process a wall clock that @step can set; needs cc")
    p.add_argument("--rates", type=float, default=0, help="boot clocks of their own, whose rates differ by this share; needs cc")
    p.add_argument("--final-read", type=float, default=5)
    p.add_argument("--node-sweeps", action="store_true", help="also SCAN and DBSIZE at each primary, as a stock client does")
    p.add_argument("--flushes", action="store_true", help="in place of the usual clients: write, FLUSHALL every primary, and read")
    p.add_argument("--upgrade", action="store_true", help="begin with the older program")
    p.add_argument("--older", default=os.environ.get("GIMBAL_OLDER"), help="a program of the format before ($GIMBAL_OLDER)")
    p.add_argument("--spare-witness", action="store_true", help="kill only a server's own process, and not its gimbal-witness")
    p.add_argument("--etcds", type=int, default=3)
    p.add_argument("--keys", type=int, default=6000, help="cold keys in each of the three tablets that move")
    p.add_argument("--size", type=int, default=600, help="bytes in a preloaded value")
    p.add_argument("--max-rate", default="2M", help="passed to gimbal move")
    p.add_argument("--threads", type=int, default=2, help="passed to gimbal server")
    p.add_argument("--memory", default="1G", help="passed to gimbal server")
    p.add_argument("--busy-poll", default="off", help="passed to gimbal server")
    p.add_argument("--no-disk", action="store_true", help="give the servers no --data-dir")
    p.add_argument("--link", type=int, help="the speed of every server's link, Mbit/s")
    p.add_argument("--tablets", type=int, default=0, help="first split the map into about this many")
    p.add_argument("--fill", type=float, default=0, help="first fill this share of all memory, or until -OOM")
    p.add_argument("--oom-serves", action="store_true", help="the cluster is filled on purpose, so -OOM counts as service")
    p.add_argument("--dirs", default=DIRS, help="what killed servers come back on, in turn")
    p.add_argument("--shutdown", action="store_true", help="take the older dirs from a clean shutdown after the preload")
    p.add_argument("--expiry", action="store_true", help="half of all SETVs expire, in 1 ms to 5 s")
    p.add_argument("--sweeps", action="store_true", help="also SCAN through the proxy, and take a backup and restore it")
    p.add_argument("--waitaof", action="store_true", help="add a client that sends WAITAOF after each write")
    p.add_argument("--flood", action="store_true", help="add the client that @overload needs")
    p.add_argument("--heavy", action="store_true", help="or one that writes values of 1 MiB")
    p.add_argument("--balancer", action="store_true", help="turn it on after the preload")
    p.add_argument("--small-disks", action="store_true", help="give each server a file system of its own, of 200 MiB")
    p.add_argument("--bench", type=int, default=0, help="requests a second from gimbal bench as well, through the client library")
    p.add_argument("--gentle", action="store_true", help="none of those may fail")
    p.add_argument("--only-moved", action="store_true", help="with no faults, no error but MOVED is allowed")
    p.add_argument("--repeat-within", type=float, default=8, help="how late a ONCE request is repeated, s")
    p.add_argument("--think", type=float, default=0.006, help="a session's mean pause between requests, s")
    p.add_argument("--hold", type=float, help="how long a fault lasts, s; else 3 or 4.5, by the seed: a silent server is waited for 3 s")
    p.add_argument("--seconds", type=float, default=45, help="of the random scenario")
    p.add_argument("--min-ok", type=int, default=5000, help="fewer successful operations fail the run")
    p.add_argument("--max-outage", type=float, default=2, help="fail a longer outage, s; 0 for never")
    p.add_argument("--max-p99-ratio", type=float, help="in a run without faults, fail a higher p99 in moves over steady")
    p.add_argument("--readonly", action="store_true", help="redis: also read from replicas, which is known to be stale")
    p.add_argument("--limit", type=int, default=200, help="no round begins later than this, s")
    p.add_argument("--keep", action="store_true", help="keep the history even if it passes")
    p.add_argument("--out", type=pathlib.Path, help="for the history, report and logs; else under build/promises")
    p.set_defaults(**SCENARIOS[p.parse_args().scenario][1])
    args = p.parse_args()
    if args.upgrade and not args.older:
        p.error("this scenario needs --older or $GIMBAL_OLDER")
    args.hold = args.hold or (3, 4.5)[args.seed % 2]
    return args


def main():
    args = parse()
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    install(args.driver)
    out = (args.out or pathlib.Path("build", "promises", f"{args.driver}-{args.scenario}-{args.seed}")).resolve()
    out.mkdir(parents=True, exist_ok=True)
    for old in [*out.glob("*.log"), *out.glob("*.json"), *out.glob("history.jsonl*")]:
        old.unlink()
    gc.disable()  # a collection among so many records would look like a slow server

    def stop(number, _, runner=os.getpid()):
        if os.getpid() != runner:  # one of the checker's workers
            os._exit(1)
        print(f"FAIL {args.driver} {args.scenario} seed {args.seed}: stopped by {signal.Signals(number).name}, no verdict")
        sys.exit(2)
    for number in (signal.SIGALRM, signal.SIGTERM, signal.SIGINT):
        signal.signal(number, stop)
    signal.alarm(args.limit + 200)
    with tempfile.TemporaryDirectory(prefix="promises-") as scratch:
        run, whole = Run(args, out, pathlib.Path(scratch)), True
        try:
            try:
                run.prepare()
                run.nemesis()
            except Problem as e:  # still read and judge what there is
                run.problem(*e.args)
                (out / "last-status.json").write_text(json.dumps(getattr(run, "status", None), indent=1))
                whole = False
            history = run.finish(whole)
        except Problem as e:
            history = [run.meta | {"probes": {}, "readers": {}, "writers": {}}, *run.events, {"e": "problem", "kind": e.args[0], "why": e.args[1]}]
        finally:
            run.net.close()
            for path in filter(os.path.ismount, run.scratch.iterdir()):
                cluster.tool("umount", "-l", path)
    def save():
        with gzip.open(out / "history.jsonl.gz", "wt", compresslevel=1) as file:
            file.writelines(json.dumps(line) + "\n" for line in history)
    run.say("judging")
    try:
        report = check.check(history)
    except BaseException:
        save()
        raise
    if report["violations"] or args.keep:
        save()
    (out / "report.json").write_text(json.dumps(report | {"seconds": round(now() - run.began, 1), "whole": whole}, indent=1))
    run.say(f"checked; the report and logs are in {os.path.relpath(out)}")
    return check.print_report(report)


if __name__ == "__main__":
    sys.exit(main())
