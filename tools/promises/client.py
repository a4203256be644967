"""The clients: client.py PLAN.json NAME runs one client host's sessions and writes NAME.jsonl beside the plan."""
import binascii, bisect, functools, gc, itertools, json, os, pathlib, random, re, selectors, socket, sys, threading, time

now = time.monotonic
TIMEOUT_S, PROXY_TIMEOUT_S = 2.3, 3.5  # long enough to see a broken 2 s promise, and the proxy's 3 s
REFUSAL = re.compile(r"MOVED \d+ \S+:\d+$|TRYAGAIN \d+ \S|(OOM|ERR|CROSSSLOT|NOAUTH|CLUSTERDOWN)\b")
REDIS_REFUSAL = re.compile(r"(LOADING|MASTERDOWN|READONLY|TRYAGAIN)\b")


class Error(str):
    """An error reply."""


def encode(commands):
    words = [[str(w).encode() for w in c] for c in commands]
    return b"".join(b"*%d\r\n" % len(c) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in c) for c in words)


class Conn:
    def __init__(self, address, timeout):
        host, port = address.rsplit(":", 1)
        self.sock = socket.create_connection((host, int(port)), timeout)
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.file = self.sock.makefile("rb")

    def send(self, commands):
        self.sock.sendall(encode(commands))

    def reply(self):
        line = self.file.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError
        mark, rest = line[:1], line[1:-2].decode("latin1")
        if mark in b"+-":
            return Error(rest) if mark == b"-" else rest
        if mark == b"_":
            return None
        if mark not in b":$*%":
            raise ValueError(line)
        n = int(rest)
        if mark == b":" or n < 0:
            return n if mark == b":" else None
        if mark in b"*%":
            return [self.reply() for _ in range(n * (1 + (mark == b"%")))]
        if len(data := self.file.read(n + 2)) < n + 2:
            raise ConnectionError
        return data[:-2].decode("latin1")

    def close(self):
        self.file.close()
        self.sock.close()


def ask(address, *command, timeout=0.5):
    """One command on a new connection; None if there is no result."""
    try:
        conn = Conn(address, timeout)
        conn.send([command])
        return None if isinstance(reply := conn.reply(), Error) else reply
    except (OSError, ValueError):
        return None


@functools.cache
def slot(key):
    tag = re.match(r"[^{]*\{([^}]+)\}", key)
    return binascii.crc_hqx((tag[1] if tag else key).encode(), 0) % 16384


def expand(name):
    """The history holds 'id/size'; the stored value is that, repeated, so that any damage shows."""
    size = int(name.rpartition("/")[2])
    return ((name + " ") * (size // len(name) + 1))[:size]


def shrink(value):
    if value is None:
        return None
    name = value.partition(" ")[0]
    return name if re.fullmatch(r"\S+/\d{1,7}", name) and expand(name) == value else "corrupt " + value[:40]


@functools.cache
def shape(key):
    """A 'hash' holds one value in two fields, a 'pair' in two keys; 'count' and 'tally' (a field) are counters."""
    return m[1] if (m := re.match(r"\{\d+\}(hash|pair|count|tally)", key)) else None


def commands(o):
    """With 'wrap', ONCE goes before the command; else it is an option of SETV or DELV."""
    if "wrap" not in o:
        plain = bare_commands(o)
        return [plain[0] + ["ONCE", *o["once"].split()] + ["SINCE", o.get("since")] * ("since" in o)] if "once" in o else plain
    plain = bare_commands(o)
    words = plain[0] if len(plain) == 1 else ["TRANSACT", o["k"], 0, *(w for c in plain[1:-1] for w in (len(c), *c))]
    return [["ONCE", *o["once"].split(), o.get("since", 0), *words]]


def bare_commands(o):
    f, k, value = o["f"], o["k"], [expand(o["v"])] if "v" in o else []
    if kind := shape(k):
        both = [["SET", k, *value], ["SET", k + "'", *value]]
        return {"hash get": [["HMGET", k, "a", "b"]], "hash set": [["HSET", k, "a", *value, "b", *value]],
                "hash del": [["HDEL", k, "a", "b"]], "pair get": [["MGET", k, k + "'"]], "pair del": [["DEL", k, k + "'"]],
                "pair set": [["MULTI"], *both, ["EXEC"]] if o.get("multi") else [["MSET", *both[0][1:], *both[1][1:]]],
                "count get": [["WATCH", k]] * ("watch" in o) + [["GET", k]], "tally get": [["HGET", k, "n"]],
                "count incr": [["MULTI"], ["SET", k, o["to"]], ["EXEC"]] if "to" in o else [["INCR", k]],
                "tally incr": [["HINCRBY", k, "n", 1]]}[f"{kind} {f}"]
    words = [f.upper(), k] + value
    if "cond" in o:
        words += ["NX"] if o["cond"] == "nx" else ["IFVERSION", o["cond"]]
    return [words + (["PX", o["px"]] if "px" in o else [])]


def compound_outcome(o, replies):
    """As outcome(), for a key with a shape. Two halves that differ read as a value that nobody wrote."""
    f, kind, r = o["f"], shape(o["k"]), replies[-1]
    if errors := [x for x in replies if isinstance(x, Error)]:
        return outcome(f, errors[0] if f == "get" or isinstance(r, Error) else errors, True)
    if r is None and "to" in o:
        return {"out": "fail", "err": "WATCHED"}
    if kind in ("count", "tally"):
        n = o["to"] if "to" in o and r == ["OK"] else r or 0
        return {"out": "ok", "count": int(n)} if re.fullmatch(r"\d+", str(n)) else outcome(None, r, True)
    if f == "get" and type(r) is list and len(r) == 2:
        return outcome(f, r[0] if r[0] == r[1] else f"torn {r[0]!s:.15} {r[1]!s:.15}", True)
    if f == "set" and r in ((0, 2) if kind == "hash" else ("OK", ["OK", "OK"])):
        return {"out": "ok"}
    return {"out": "ok", "n": r // 2} if f == "del" and r in (0, 2) else outcome(None, r, True)


def outcome(f, r, gimbal):
    """The history's fields for reply r. A reply that the interface does not allow is BAD."""
    if isinstance(r, Error):
        if re.fullmatch(r"CONFLICT \d+", r) and f in ("setv", "delv"):
            return {"out": "conflict", "ver": int(r.split()[1])}
        if REFUSAL.match(r) or not gimbal and REDIS_REFUSAL.match(r):
            return {"out": "fail", "err": r.split()[0], "text": r[:80]}
        if r.startswith("UNCERTAIN"):
            return {"out": "unknown", "err": "UNCERTAIN", "text": r[:80]}
    elif f == "get" and (r is None or type(r) is str):
        return {"out": "ok", "got": shrink(r)}
    elif f == "getv" and r is None:
        return {"out": "ok", "got": None, "ver": 0}
    elif f == "getv" and type(r) is list and list(map(type, r)) == [str, int] and r[1] > 0:
        return {"out": "ok", "got": shrink(r[0]), "ver": r[1]}
    elif f == "set" and r == "OK":
        return {"out": "ok"}
    elif f == "del" and r in (0, 1):
        return {"out": "ok", "n": r}
    elif f in ("setv", "delv") and type(r) is int and r >= (f == "setv"):
        return {"out": "ok", "ver": r}
    return {"out": "unknown", "err": "BAD", "text": repr(r)[:80]}


class Host:
    """What the sessions of one process share: routes, versions last seen, and the history."""
    def __init__(self, plan, name):
        self.plan, self.name, self.history = plan, name, []
        self.ips = {name: address.split(":")[0] for name, address in plan["servers"].items()}
        self.names, self.proxies = {address[:-2]: name for name, address in plan["servers"].items()}, plan["proxies"]
        self.routes = [t[2] for t in sorted(plan["tablets"]) for _ in range(t[0], t[1] + 1)]  # by slot: moves split tablets
        self.firsts = [t[0] for t in plan["tablets"]]
        self.ports = {name: [int(plan["servers"][name][-4:])] * 16384 for name in self.ips}  # each thread has its own: where it last held the slot
        self.versions, self.backups, self.reached, self.orders = plan.get("versions", {}), [], [], {}
        self.failed = dict.fromkeys(self.ips, 0)
        self.serial = itertools.count(1)

    def name_at(self, ip, port):
        """The servers of one machine have a hundred ports each."""
        return self.names.get(f"{ip}:{int(port) // 100}")

    def route(self, n, server, port=None):
        """Send the whole tablet of slot n there from now on."""
        firsts = [*self.firsts, 16384]
        first, end = firsts[(i := bisect.bisect_right(firsts, n)) - 1], firsts[i]
        self.routes[first:end] = [server] * (end - first)
        if port:
            self.ports[server][first:end] = [port] * (end - first)

    def learn(self):
        """Ask any server for the backups, and for each member's port. Owners are still found only by -MOVED."""
        address = random.choice(list(self.plan["servers"].values()))
        if self.plan["gimbal"] and self.name.startswith(("mixed", "compound")) and (table := ask(address, "GIMBAL", "MAP", timeout=0.2)):
            self.reached = sorted((t[0], t[1], t[4]) for t in table[1])
        if table := ask(address, "CLUSTER", "SLOTS", timeout=0.2 + self.plan["learn_every"] / 10):
            self.backups = sorted((t[0], t[1], [name for n in t[3:] if (name := self.name_at(*n[:2]))]) for t in table)
            self.firsts = sorted({*self.firsts, *(t[0] for t in table)})
            for first, last, *nodes in table:
                for ip, port, *_ in (n for n in nodes if self.name_at(*n[:2])):
                    self.ports[self.name_at(ip, port)][first:last + 1] = [port] * (last + 1 - first)


def lookup(ranges, key):
    """What sorted (first, last, what) has for the key's slot, or None."""
    i = bisect.bisect_right(ranges, n := slot(key), key=lambda r: r[0]) - 1
    return ranges[i][2] if i >= 0 and n <= ranges[i][1] else None


class Session:
    def __init__(self, host, role, number=0, proxy=None):
        self.host, self.role, self.conns, self.timeout = host, role, {}, PROXY_TIMEOUT_S if proxy else TIMEOUT_S
        self.proxy, self.resp3, self.number = proxy, host.plan["gimbal"] and number % 3 == 1, number
        self.rng = random.Random(f"{host.plan['seed']} {host.name} {number}")
        self.id, self.seq, self.later = self.rng.getrandbits(64), 0, []

    def value(self, size):
        return f"{self.host.name}.{next(self.host.serial)}/{size}"

    def connect(self, address, readonly=False):
        if not (conn := self.conns.get((address, readonly))):
            conn = self.conns[address, readonly] = Conn(address, self.timeout)
            for command in [["HELLO", 3]] * self.resp3 + [["READONLY"]] * readonly:
                conn.send([command])
                if isinstance(conn.reply(), Error):
                    raise ConnectionError
        conn.sock.settimeout(self.timeout)
        return conn

    def send(self, server, ops, readonly=False, between=None, mget=False):
        """Pipeline ops to one server or proxy, and record one attempt for each. Nothing is ever resent silently.

        With between, they are sent one by one, and it is called after each. With mget, the reads go as one MGET.
        """
        host, replies, starts, error, t0 = self.host, [], [], None, now()
        address = host.proxies.get(server) or f"{host.ips[server]}:{host.ports[server][slot(ops[0]['k'])]}"
        address = self.address = self.address if "to" in ops[0] else address  # EXEC must follow its WATCH
        try:
            conn, batches = self.connect(address, readonly), [commands(o) for o in ops]
            for batch in batches if between else ():
                starts.append(now())
                conn.send(batch)
                between()
            if not between:
                starts = [now()] * len(ops)
                conn.send([["MGET", *(o["k"] for o in ops)]] if mget else itertools.chain(*batches))
            if mget:
                r, t1 = conn.reply(), now()
                parts = r if type(r) is list and len(r) == len(ops) else [r if isinstance(r, Error) else [r]] * len(ops)
                replies = [outcome("get", part, True) | {"t1": t1, "mget": True} for part in parts]
            for o, batch in () if mget else zip(ops, batches):
                r = [conn.reply() for _ in batch]
                r = compound_outcome(o, r) if shape(o["k"]) else outcome(o["f"], r[0], host.plan["gimbal"])
                replies.append(r | {"t1": now()})
        except (OSError, ValueError) as e:
            why = "BAD" if isinstance(e, ValueError) else "TIMEOUT" if isinstance(e, TimeoutError) else "BROKEN"
            error = {"out": "unknown" if starts else "fail", "err": why if starts else "CONNECT", "t1": now()}
            if conn := self.conns.pop((address, readonly), None):
                conn.close()
        done = [{"c": host.name, "role": self.role, "srv": server, "port": int(address[-4:]), "slot": slot(o["k"]), **o, "t0": start or t0,
                 **(r or error), **({"ro": True} if readonly else {})} for o, r, start in itertools.zip_longest(ops, replies, starts)]
        host.history += done
        for o in done:
            if o.get("ver") and not (o["f"] == "delv" and o["out"] == "ok"):
                host.versions[o["k"]] = o["ver"]
            if o.get("err") == "MOVED" and not readonly and server in host.ips:
                ip, port = o["text"].split()[2].split(":")
                host.route(o["slot"], host.name_at(ip, port) or server, int(port))
        if done[-1].get("err") not in (None, "MOVED", "WATCHED") and not readonly and server in host.ips:  # ask someone else
            host.route(done[-1]["slot"], self.rng.choice(list(host.plan["servers"])))
        return done

    def owner(self, key):
        return self.proxy or self.host.routes[slot(key)]

    def routed(self, o):
        """Send to the owner, following -MOVED. A refused write comes again under a new value, or as a repeat."""
        for _ in range(3):
            [done] = self.send(self.owner(o["k"]), [o])
            if done.get("err") != "MOVED":
                break
            if "v" in o and "once" not in o:
                o = o | {"v": self.value(int(o["v"].rpartition("/")[2]))}
        return done

    def bulk(self, keys, make, deadline, final=()):
        """Pipeline make(key) for all keys, again until each is ok (or refused with an error in final)."""
        while keys and now() < deadline:
            self.host.learn()
            groups, keys = itertools.groupby(sorted(keys, key=slot), lambda k: bisect.bisect_right(self.host.firsts, slot(k))), []
            for _, group in groups:
                while (batch := list(itertools.islice(group, 100))) and now() < deadline:
                    done = self.send(self.host.routes[slot(batch[0])], [make(k) for k in batch])
                    keys += [o["k"] for o in done if o["out"] != "ok" and o.get("err") not in final]
                keys += batch
            time.sleep(0.02 * bool(keys))
        return not keys

    def pick_key(self, hot="hot"):
        plan, rng, focus = self.host.plan, self.rng, self.host.orders["focus"]
        if self.role in ("mixed", "proxied") and rng.random() < 0.25:
            if rng.random() < 0.5:
                return rng.choice(plan["scattered"])
            focus = rng.randrange(len(plan["hot"]))
        r, cold = rng.random(), plan["cold"][focus]
        if r < 0.3:
            return rng.choice(plan[hot][focus])
        # All hosts sweep the cold keys together: they race for a key's first touch, and see each other's writes.
        return rng.choice(cold) if r < 0.45 else cold[(int(now() * 400) - int(rng.expovariate(1 / 30))) % len(cold)]

    def pick(self, reads, key=None, once=True):
        rng, key, gimbal = self.rng, key or self.pick_key(), self.host.plan["gimbal"]
        f = "get" if rng.random() < reads else "set" if rng.random() < 0.8 else "del"
        o = {"f": f + "v" * (gimbal and rng.random() < 0.7), "k": key}
        if f == "set":
            o["v"] = self.value(20_000 if rng.random() < 0.002 else rng.choice((40, 200, self.host.plan["size"])))
        if o["f"] == "setv" and self.host.plan["expiry"] and rng.random() < 0.5:
            o |= {"px": rng.choice((1, 3, 10, 30, 100, 400, 1500, 5000)), "race": True}
        if o["f"] in ("setv", "delv"):
            if (r := rng.random()) < 0.45 and key in self.host.versions:
                o["cond"] = self.host.versions[key]
            elif r > 0.8 and f == "set":
                o["cond"] = "nx"
        return self.perhaps_once(o) if once and gimbal and f != "get" else o

    def perhaps_once(self, o):
        rng = self.rng
        if (r := rng.random()) >= 0.5:
            return o
        self.seq += 1  # or a client of its own, so that this stays its last request however late it is repeated
        o["once"] = f"{self.id} {self.seq}" if r < 0.3 else f"{rng.getrandbits(64)} 1"
        if o["f"] not in ("setv", "delv") or rng.random() < 0.25:
            o["wrap"] = True
        if (reached := lookup(self.host.reached, o["k"])) and rng.random() < 0.5:
            o["since"] = reached
        return o

    def repeat_later(self, o):
        if "once" in o and self.rng.random() < 0.5:
            o = o | {"repeat": "last" if o["once"].split()[0] != str(self.id) else "old"}
            bisect.insort(self.later, (now() + self.rng.uniform(0, self.host.plan["repeat_within"]), o, now()), key=lambda e: e[0])

    def repeat_due(self):
        """True if it made a late repeat. It makes none of a request whose outcome a power cut of every server may have lost."""
        if self.later and self.later[0][0] < now():
            _, o, made = self.later.pop(0)
            return any(a < made < b for a, b in self.host.orders.get("forget", ())) or self.routed(o)

    def repeat(self, o, done):
        """Repeat a ONCE request at once, surely if its outcome is not known, and perhaps again later."""
        for _ in range(4 if "once" in o else 0):
            if done["out"] in ("ok", "conflict") and self.rng.random() < 0.8 or self.host.orders["stop"]:
                break
            done = self.routed(o | {"repeat": "last"})
        self.repeat_later(o)

    def mixed(self):
        if self.repeat_due():
            return
        o = self.pick(reads=0.55)
        backups = lookup(self.host.backups, o["k"])
        use_backup = self.host.plan["readonly"] and backups and self.rng.random() < 0.3
        if use_backup and o["f"] in ("get", "getv"):
            return self.send(self.rng.choice(backups), [o], readonly=True)
        done = self.routed(o)
        if use_backup:  # right behind the acknowledgement, where a lagging backup shows
            self.send(self.rng.choice(backups), [{"f": "get", "k": o["k"]}], readonly=True)
        self.repeat(o, done)

    def piped(self):
        """Several commands on one or two keys of a tablet, down one connection. They must take effect in that order."""
        rng, host, key = self.rng, self.host, self.pick_key("piped")
        focus, backups, style = host.orders["focus"], lookup(host.backups, key), rng.random()
        if style < 0.2:  # likely one that has not arrived
            backups = lookup(host.backups, key := rng.choice(host.plan["cold"][focus]))
        readonly = bool(backups) and rng.random() < 0.15
        keys = [key] if rng.random() < 0.7 else [key, key, rng.choice(host.plan["cold"][focus])]
        ops = [self.pick(1 if readonly or style < 0.2 else 0.55, k, once=False) for k in [key, *rng.choices(keys, k=rng.randint(1, 6))]]
        if style > 0.85 and not readonly:
            counter = rng.choice([k for k in host.plan["compound"][focus][:40] if shape(k) in ("count", "tally")])
            ops = [{"f": rng.choice(("incr", "incr", "get")), "k": counter} for _ in ops]
        pipe, between = f"{host.name}.{next(host.serial)}", (lambda: time.sleep(rng.uniform(0, 0.002))) if rng.random() < 0.3 else None
        if style < 0.2:  # only reads, while another connection writes; the replies are read late, so they are not timed
            self.other = getattr(self, "other", None) or Session(host, self.role, self.number + 100, self.proxy)
            ops, between = [o | {"untimed": True} for o in ops[:3]], lambda: self.other.routed({"f": "set", "k": key, "v": self.value(40)})
        self.send(rng.choice(backups) if readonly else self.owner(ops[0]["k"]),
                  [o | {"pipe": pipe, "i": i} for i, o in enumerate(ops)], readonly, between)
        time.sleep(0.01)

    def proxied(self):
        """Everything, through a proxy; and MGETs across slots."""
        rng = self.rng
        if rng.random() < 0.88:
            return rng.choice((self.mixed, self.mixed, self.piped, self.compound, self.compound))()
        keys = {self.pick_key() if rng.random() < 0.5 else rng.choice(self.host.plan["scattered"]) for _ in range(rng.choice((3, 10, 40)))}
        self.send(self.proxy, [{"f": "get", "k": k} for k in keys], mget=True)
        time.sleep(0.02)

    def janitor(self):
        """In a full cluster: read a stored key that nobody else touches, delete it, and try to store it again."""
        self.stored = getattr(self, "stored", None) or dict.fromkeys(self.host.plan["ballast"][self.number::4], True)
        key = self.rng.choice(list(self.stored))
        if self.stored[key] and self.routed({"f": "get", "k": key})["out"] == "ok":
            done = self.routed({"f": "del", "k": key, "stored": True})
            self.stored[key] = done["out"] == "fail" or None if done["out"] != "ok" else False
        if self.stored[key] is False:  # None: a write of it may still land, so it is left alone
            self.stored[key] = {"ok": True, "fail": False}.get(self.routed({"f": "set", "k": key, "v": self.value(20_000)})["out"])
        time.sleep(0.02)

    def durable(self):
        """A write, and WAITAOF on its connection. Its keys are seldom written again, so a copy that skips a write stays wrong."""
        key = self.rng.choice(self.host.plan["durable"][self.host.orders["focus"]])
        if (done := self.routed({"f": "set", "k": key, "v": self.value(40)}))["out"] == "ok":
            disks = self.at_node(self.address, "WAITAOF", 1, self.rng.randrange(3), self.rng.choice((60, 500)))
            if type(disks) is list and sum(disks):
                self.host.history.append({"e": "synced", "v": done["v"], "disks": disks, "t1": now()})

    def scanner(self):
        """One SCAN of the whole cluster, through the proxy. It must list every key that nobody deletes."""
        host, cursor, seen, t0 = self.host, "0", set(), now()
        while not host.orders["stop"]:
            try:
                (conn := self.connect(host.proxies[self.proxy])).send([["SCAN", cursor, "MATCH", "*}still*", "COUNT", 1000]])
                reply = conn.reply()
            except OSError:
                return self.conns.clear()
            if not isinstance(reply, Error):
                cursor = reply[0]
                seen.update(reply[1])
                if cursor == "0":
                    return host.history.append({"e": "scan", "t0": t0, "t1": now(), "missing": sorted(set(host.plan["still"]) - seen)[:5]})

    def at_node(self, address, *command):
        """On a connection that is kept, as a stock client's is. An Error if there is no result."""
        try:
            (conn := self.connect(address)).send([command])
            return conn.reply()
        except OSError:
            (conn := self.conns.pop((address, False), None)) and conn.close()
            return Error("SILENT")

    def primaries(self, address=None):
        """{primary: its ranges} by a fresh map, or None. Only a server that is in touch with the coordinator is to be believed,
        so unless one is named, the newest of three servers' maps is taken."""
        def view(a):
            epoch = re.search(r"current_epoch:(\d+)", ask(a, "CLUSTER", "INFO", timeout=0.2) or "")
            return (int(epoch[1]), table) if epoch and (table := ask(a, "CLUSTER", "SLOTS", timeout=0.2)) else (0, [])
        result = {}
        for first, last, (ip, port, *_), *_ in max(map(view, [address] if address else self.rng.sample(
                list(self.host.plan["servers"].values()), 3)), key=lambda v: v[0])[1]:
            result.setdefault(f"{ip}:{port}", []).append((first, last))
        return result

    def note(self, what, wrong=None, kind=None, **fields):
        self.host.history.append({"e": "node", "what": what, "t1": now(), "wrong": wrong, "kind": kind, **fields})

    def nodescan(self):
        """A stock client's scan: load the map, and scan every primary. It fails, or lists every key that nobody deletes."""
        t0, seen, nodes = now(), set(), self.primaries()
        for address in self.rng.sample(list(nodes), len(nodes)):
            cursor = None
            while cursor != "0":
                if isinstance(reply := self.at_node(address, "SCAN", cursor or 0, "MATCH", "*}still*", "COUNT", 2000), Error):
                    return self.note("scan failed", t0=t0, text=reply[:80])
                cursor = reply[0]
                seen.update(reply[1])
        if nodes:
            missing, extra = set(self.host.plan["still"]) - seen, seen - set(self.host.plan["still"])
            slots = sorted(map(slot, missing))
            self.note("scan", (missing or extra) and f"every primary was scanned with no error; {len(extra)} unknown keys, {len(missing)} missed in slots "
                      f"{slots[:1]}-{slots[-1:]}, which the map gave to {[a for a, rs in nodes.items() if slots and any(x <= slots[0] <= y for x, y in rs)]}"
                      or None, "node-scan", t0=t0)

    def nodecount(self):
        """DBSIZE at a primary whose slots are the same before and after lies between the keys that stay and all that are ever written."""
        plan, t0, nodes = self.host.plan, now(), self.primaries()
        if not nodes:
            return
        hot = [a for a, ranges in nodes.items() if any(x <= slot(plan["hot"][self.host.orders["focus"]][0]) <= y for x, y in ranges)]
        address = self.rng.choice(hot if hot and self.rng.random() < 0.6 else list(nodes))
        epoch = lambda: re.findall(r"current_epoch:(\d+)", ask(address, "CLUSTER", "INFO", timeout=0.2) or "")
        began, mine = epoch(), self.primaries(address)
        if isinstance(count := self.at_node(address, "DBSIZE"), Error):
            self.note("count failed", t0=t0, text=count[:80])
        elif began and mine and epoch() == began and mine == self.primaries(address):
            least, most = (sum(sum(plan[bound][x:y + 1]) for x, y in mine.get(address, ())) for bound in ("least", "most"))
            self.note("count", None if least <= count <= most else f"DBSIZE at {address} is {count}, not in {least}-{most}", "node-count", t0=t0)
        time.sleep(0.05)

    def flusher(self):
        """Write fresh keys, and FLUSHALL every primary. Before that they are there; if all said OK, afterwards they are gone.
        The other sessions only add load."""
        host = self.host
        quiet = self.quiet = getattr(self, "quiet", None) or Session(Host(host.plan, host.name), "flusher", self.number + 50)
        def each(keys, make, seconds):
            quiet.host.history.clear()
            quiet.bulk(keys, make, now() + seconds)
            return list(quiet.host.history)
        tags = [k[:k.index("}") + 1] for k in self.rng.sample(host.plan["still"], 150)]
        tried = each([f"{tag}flush{next(host.serial)}" for tag in tags], lambda k: {"f": "set", "k": k, "v": self.value(40)}, 0.5)
        keys = list({o["k"] for o in tried if o["out"] == "ok"} - {o["k"] for o in tried if o["out"] == "unknown"})
        if self.number:
            return time.sleep(0.15)
        read = lambda: [o for o in each(keys, lambda k: {"f": "get", "k": k}, 1) if o["out"] == "ok"]
        if now() > getattr(self, "unanswered", 0) + 10:  # a FLUSHALL that was not answered may yet run
            gone = [o for o in read() if not o["got"]]
            self.note("kept", gone and f"{len(gone)} keys written after FLUSHALL had answered are gone: {gone[0]}" or None, "node-flush")
        t0, nodes, replies = now(), self.primaries(), []
        for address in self.rng.sample(list(nodes), len(nodes)):
            replies.append(self.at_node(address, "FLUSHALL"))
            time.sleep(0.01)
        self.unanswered = now() if "SILENT" in replies else getattr(self, "unanswered", 0)
        if set(replies) != {"OK"}:
            return self.note("flush failed", t0=t0, text=str(set(replies))[:120])
        t1, left = now(), [o for o in read() if o["got"]]
        self.note("flush", left and f"every primary said OK by {t1:.3f}, and {len(left)} older keys remain: {left[0]}" or None, "node-flush", t0=t0)

    def heavy(self):
        """Writes of 1 MiB, back to back, and now and then a read."""
        if not self.host.orders.get("flood"):
            return time.sleep(0.05)
        key = self.rng.choice(self.host.plan["large"])
        self.routed({"f": "get", "k": key} if self.rng.random() < 0.2 else {"f": "setv", "k": key, "v": self.value(1 << 20)})

    def flood(self):
        """300 connections, each with four costly requests on one large hash in flight: far more than its shard can do."""
        host, key, links, selector = self.host, self.host.plan["flooded"], [{"at": 0} for _ in range(300)], selectors.DefaultSelector()
        costly = "for i = 1, 1000 do redis.call('HGET', KEYS[1], '0' .. i) end return redis.call('HGET', KEYS[1], 'n')"
        def end(link, why=None):
            host.history += [o | {"t1": now(), "out": "unknown", "err": why} for o in link["ops"]]
            selector.unregister(link["sock"])
            link.pop("sock").close()
            link.update(ops=[], at=now() + 0.05)
        while not host.orders["stop"] and now() < host.plan["deadline"]:
            server = host.routes[slot(key)]
            for link in links:
                if link.get("ops") and now() > link["ops"][0]["t0"] + TIMEOUT_S + 1:
                    end(link, "TIMEOUT")
                if link.get("ops") or now() < link["at"] or not host.orders.get("flood"):
                    continue
                address = (host.ips[server], host.ports[server][slot(key)])
                if "sock" in link and link["address"] != address:
                    end(link)
                try:
                    if "sock" not in link:
                        link.update(sock=socket.create_connection(address, 0.1), address=address, data=b"")
                        selector.register(link["sock"], selectors.EVENT_READ, link)
                    link["ops"] = [{"c": host.name, "role": "flood", "srv": server, "slot": slot(key), "k": key, "t0": now(),
                                    "f": "incr" if self.rng.random() < 0.1 else "get"} for _ in range(4)]
                    link["sock"].sendall(encode(["EVAL_RO", costly, 1, key] if o["f"] == "get" else commands(o)[0] for o in link["ops"]))
                except OSError:
                    end(link, "BROKEN") if "sock" in link else host.route(slot(key), self.rng.choice(list(host.ips)))
                    break
            for event, _ in selector.select(0.005):
                link = event.data
                try:
                    link["data"] += (data := link["sock"].recv(65536))
                except OSError:
                    data = b""
                while link["ops"] and (m := re.match(rb"-(.*)\r\n|:(\d+)\r\n|\$\d+\r\n(.*)\r\n", link["data"])):
                    o, link["data"] = link["ops"].pop(0), link["data"][m.end():]
                    host.history.append(o := o | compound_outcome(o, [Error(m[1].decode()) if m[1] else (m[2] or m[3]).decode()]) | {"t1": now()})
                    if o.get("err") == "MOVED":
                        ip, port = o["text"].split()[2].split(":")
                        host.route(o["slot"], host.name_at(ip, port), int(port))
                    elif o.get("err") == "TRYAGAIN":
                        link["at"] = now() + int(o["text"].split()[1]) / 1000
                if not data:
                    end(link, "BROKEN")
        for link in links:  # not waited for, so not timed
            link["ops"] = [o | {"untimed": True} for o in link.get("ops", ())]
            "sock" in link and end(link, "BROKEN")

    def stale(self, lurk):
        """Stay with one server, whatever it says. Lurkers keep an idle connection, and ask when the orders change."""
        orders = self.host.orders
        server, is_backup = orders["pins"][self.host.name]
        self.timeout = TIMEOUT_S if lurk else self.rng.choice((0.3, 0.3, TIMEOUT_S))
        if not lurk and self.repeat_due():
            return
        o = self.pick(reads=0.9 if is_backup else 0.7)
        if lurk and o["f"] in ("get", "getv"):
            o["k"] = self.rng.choice(self.host.plan["hot"][orders["focus"]])
        readonly = self.host.plan["readonly"] and o["f"] in ("get", "getv") and (is_backup or self.rng.random() < 0.2)
        [done] = self.send(server, [o], readonly)
        self.repeat_later(o)
        time.sleep(0.01 * (done["out"] == "fail"))
        while lurk and self.host.orders == orders and now() < self.host.plan["deadline"]:
            time.sleep(0.03)

    def compound(self):
        if self.repeat_due():
            return
        rng, keys = self.rng, self.host.plan["compound"][self.host.orders["focus"]]
        key = keys[rng.randrange(8) if rng.random() < 0.4 else (int(now() * 100) - int(rng.expovariate(1 / 10))) % len(keys)]
        if rng.random() < 0.45:
            o, backups = {"f": "get", "k": key}, lookup(self.host.backups, key)
            return self.send(rng.choice(backups), [o], True) if backups and rng.random() < 0.4 else self.routed(o)
        if shape(key) in ("hash", "pair"):
            o = self.perhaps_once({"f": "del", "k": key} if rng.random() < 0.2 else
                                  {"f": "set", "k": key, "v": self.value(60), "multi": rng.random() < 0.7})
            return self.repeat(o, self.routed(o))
        if shape(key) == "tally" or rng.random() < 0.5:
            return self.repeat(o := self.perhaps_once({"f": "incr", "k": key}), self.routed(o))
        [read] = self.send(self.owner(key), [{"f": "get", "k": key, "watch": True}])
        if read["out"] == "ok":
            self.send(read["srv"], [{"f": "incr", "k": key, "to": read["count"] + 1}])
        elif conn := self.conns.pop((self.address, False), None):  # with whatever it was watching
            conn.close()

    def briefly(self, o):
        """A probe's request. After a failure it asks the server that failed this host, or sent it to one that did, longest ago."""
        self.timeout, host, asked = 0.25, self.host, self.owner(o["k"])
        if (done := self.routed(o)).get("err") not in ("CONNECT", "TIMEOUT", "BROKEN"):
            return True
        host.failed[asked] = now()
        host.failed[done["srv"]] = now()
        host.routes[done["slot"]] = min(host.failed, key=host.failed.get)

    def reader(self, key):
        """A probe that only reads, or only writes."""
        if self.briefly({"f": "get", "k": key} if key in self.host.plan["readers"] else {"f": "set", "k": key, "v": self.value(40)}):
            time.sleep(0.07)

    def probe(self, key):
        self.briefly({"f": "set", "k": key, "v": self.value(40)})
        self.briefly({"f": "get", "k": key})
        time.sleep(0.05)

    def watch(self, cpu):
        """No client: it notes when a CPU did not run it, which explains late answers but excuses none."""
        os.sched_setaffinity(0, [cpu])
        t0 = now()
        time.sleep(0.01)
        if now() - t0 > 0.06:
            self.host.history.append({"e": "stall", "who": f"CPU {cpu}", "t0": t0, "t1": now()})


def main(path, name):
    folder, plan = pathlib.Path(path).parent, json.loads(pathlib.Path(path).read_text())
    host, role = Host(plan, name), name.rstrip("0123456789")
    host.orders = json.loads((folder / "orders.json").read_text())
    threading.excepthook = lambda e: (sys.excepthook(*e[:3]), os._exit(1))
    running = lambda: not host.orders["stop"] and now() < plan["deadline"]
    gc.freeze()

    def session(number, *args):
        proxy = {"proxied0": "p1", "proxied1": "p2", "scanner0": "p1", "janitor0": "p1" if number % 2 else None,
                 "durable0": None if number % 4 else "p1"}.get(name)
        s = Session(host, role, number, proxy)
        while running():
            getattr(s, role)(*args)
            time.sleep(s.rng.uniform(0, 2 * plan["think"]) * (role != "watch"))

    def find_backups():
        while running() and role not in ("proxied", "scanner", "watch"):
            host.learn()
            time.sleep(plan["learn_every"])

    args = {"mixed": [()] * 8, "stale": [(i >= 4,) for i in range(12)], "probe": [(k,) for k in plan["probes"]],
            "reader": [(k,) for k in plan["readers"] | plan["writers"]], "compound": [()] * 8, "piped": [()] * 6,
            "proxied": [()] * (10 if name == "proxied0" else 5), "janitor": [()] * 4, "scanner": [()], "flood": [()], "heavy": [()] * 6,
            "nodescan": [()], "nodecount": [()] * 2, "flusher": [()] * 3, "durable": [()] * 16,
            "watch": [(cpu,) for cpu in sorted(os.sched_getaffinity(0))[:8]]}[role]
    if role not in ("proxied", "scanner", "watch"):
        host.learn()
    threads = [threading.Thread(target=session, args=(i, *a)) for i, a in enumerate(args)]
    for t in threads + [threading.Thread(target=find_backups, daemon=True)]:
        t.start()
    with open(folder / f"{name}.jsonl", "w") as out:
        while (alive := any(t.is_alive() for t in threads)) or host.history:
            t0 = now()
            time.sleep(0.02 * alive)
            if now() - t0 > 0.12:
                host.history.append({"e": "stall", "who": name, "t0": t0, "t1": now()})
            host.orders = json.loads((folder / "orders.json").read_text())
            n = len(host.history)
            out.writelines(json.dumps(o) + "\n" for o in host.history[:n])
            del host.history[:n]


if __name__ == "__main__":
    main(*sys.argv[1:])
