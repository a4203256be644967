"""Coming from a busy Redis with `gimbal import --follow`, and going back with `gimbal export`."""
import random
import signal
import subprocess
import threading
import time
from typing import Any

import client
from client import Error, now
from cluster import Problem, until

KEYS, WRITERS = 12_000, 3
READS: dict[str, list[Any]] = {
    "string": ["GET"], "count": ["GET"], "hash": ["HGETALL"], "set": ["SMEMBERS"],
    "list": ["LRANGE", 0, -1], "zset": ["ZRANGE", 0, -1, "WITHSCORES"]}
KINDS = list(READS)


def start_redis(run: Any, name: str) -> str:
    """From dump.rdb in its folder, if there is one."""
    net = run.net
    net.start(name, "redis-server", "--bind", net.ip[name], "--dir", net.data(name), "--save", "",
              "--protected-mode", "no", "--repl-diskless-sync-delay", 0)
    address = f"{net.ip[name]}:6379"
    until(lambda: client.ask(address, "DBSIZE") is not None or net.procs[name].poll() is not None,
          now() + 30, "Redis to load")
    if net.procs[name].poll() is not None:
        raise Problem("export", f"Redis refuses its file; see {name}.log")
    return address


def replies(address: str, commands: list[list[Any]]) -> list[Any]:
    conn, result = client.Conn(address, 10), []
    for at in range(0, len(commands), 200):
        conn.send(batch := commands[at:at + 200])
        result += [conn.reply() for _ in batch]
    conn.close()
    return result


def begin_export(run: Any, rate: str) -> dict[str, Any]:
    path = run.net.data("back") / "dump.rdb"
    return {"t0": now(), "path": path, "process": run.transfer("export", path, "--max-rate", rate)}


def end_export(run: Any, export: dict[str, Any]) -> str:
    """The address of a Redis that has started from it."""
    if run.store.finish(export["process"], 90) is None:
        raise Problem("export", "gimbal export failed; see admin.log")
    export["t1"] = export["path"].stat().st_mtime - run.wall + 0.1
    return start_redis(run, "back")


def exported_reads(run: Any, export: dict[str, Any]) -> list[dict[str, Any]]:
    """What that Redis holds, as reads made during the export. Keys may have expired since."""
    address = end_export(run, export)
    ops = [{"f": "get", "k": key} for key in run.keys if key not in run.expiring]
    answers = replies(address, [client.commands(o)[0] for o in ops])
    run.tally["keys exported"] = client.ask(address, "DBSIZE")
    return [{"c": "runner", "role": "backup", "srv": "back", "slot": client.slot(o["k"]), **o,
             "t0": export["t0"], "t1": export["t1"], "untimed": True,
             **(client.compound_outcome(o, [r]) if client.shape(o["k"])
                else client.outcome("get", r, True))} for o, r in zip(ops, answers)]


def name_of(number: int) -> str:
    return f"{KINDS[number % len(KINDS)]}:{number}"


def random_write(rng: random.Random, number: int) -> list[Any]:
    key, kind = name_of(number), KINDS[number % len(KINDS)]
    name, value = f"m{rng.randrange(400)}", f"{rng.getrandbits(32)} " * rng.choice((1, 9, 90))
    if kind == "count":
        return ["INCR", key]
    choices: dict[str, list[list[Any]]] = {
        "any": [["DEL"], ["PEXPIRE", rng.randint(1, 900)], ["EXPIRE", 7200], ["PERSIST"],
                ["RENAME", name_of((number + len(KINDS) * rng.randrange(1, 99)) % KEYS)]],
        "string": [["SET", value], ["APPEND", name], ["SETRANGE", rng.randrange(99), name],
                   ["SET", value, "KEEPTTL"]],
        "hash": [["HSET", name, value], ["HSET", name, value], ["HDEL", name], ["HINCRBY", "n", 1]],
        "set": [["SADD", name, value], ["SREM", name], ["SPOP"]],
        "list": [["RPUSH", value], ["LPUSH", name], ["LPOP"], ["LTRIM", 0, 300]],
        "zset": [["ZADD", rng.randrange(99), name], ["ZINCRBY", 0.5, name], ["ZREM", name]]}
    verb, *words = rng.choice(choices["any" if rng.random() < 0.04 else kind])
    return [verb, key, *words]


def contents(address: str) -> dict[str, Any]:
    """Each key's value, and the second in which it expires."""
    kinds = [KINDS[number % len(KINDS)] for number in range(KEYS)]
    values = replies(address, [[READS[kind][0], name_of(n), *READS[kind][1:]]
                               for n, kind in enumerate(kinds)])
    times = replies(address, [["PEXPIRETIME", name_of(n)] for n in range(KEYS)])
    if errors := [r for r in values + times if isinstance(r, Error)]:
        raise Problem("unread", f"{address} answered {errors[0]}")
    return {name_of(n): (dict(zip(v[::2], v[1::2])) if kind == "hash" else
                         sorted(v) if kind == "set" else v, t)
            for n, (kind, v, t) in enumerate(zip(kinds, values, times))}


class Follower:
    """Writers go on at the source until it refuses them, and count what it has acknowledged."""

    def __init__(self, run: Any) -> None:
        self.run, self.source = run, start_redis(run, "source")
        self.counts, self.last_ok, self.over = [0] * KEYS, 0.0, False
        self.lock, rng = threading.Lock(), random.Random(run.args.seed)
        self.write([n for _ in range(4) for n in range(KEYS)], rng)
        self.writers = [threading.Thread(target=self.keep_writing, daemon=True,
                                         args=[random.Random(rng.random())])
                        for _ in range(WRITERS)]
        for writer in self.writers:
            writer.start()
        self.process = run.net.spawn("follower", [
            run.store.program, "import", "--follow", "--overwrite", "--redis", self.source,
            "--servers", ",".join(run.store.servers.values())])
        until(lambda: "Ready to cut over" in (self.run.out / "follower.log").read_text()
              or self.process.poll() is not None, now() + 60, "the import to be ready", 0.1)

    def write(self, numbers: list[int], rng: random.Random) -> None:
        sent, commands = now(), [random_write(rng, n) for n in numbers]
        answers = replies(self.source, commands)
        with self.lock:
            for number, command, answer in zip(numbers, commands, answers):
                self.run.tally["source refusals" if isinstance(answer, Error)
                               else "source writes"] += 1
                if command[0] == "INCR" and not isinstance(answer, Error):
                    self.counts[number] += 1
                    self.last_ok = max(self.last_ok, sent)

    def keep_writing(self, rng: random.Random) -> None:
        while not self.over:
            self.write([int(KEYS * rng.random() ** 4) for _ in range(20)], rng)
            time.sleep(0.02)

    def compare(self, kind: str, truth: dict[str, Any], address: str) -> None:
        copy, size = contents(address), client.ask(address, "DBSIZE", timeout=9)
        wrong = [key for key, (value, t) in truth.items() if copy[key][0] != value
                 or (abs(copy[key][1] - t) > 100 if t > 0 else copy[key][1] != t)]
        if wrong:
            self.run.problem(kind, f"{len(wrong)} keys differ: {wrong[0]} is "
                             f"{str(copy[wrong[0]])[-150:]}, not {str(truth[wrong[0]])[-150:]}")
        if size != (count := sum(t != -2 for _, t in truth.values())):
            self.run.problem(kind, f"it has {size} keys, not {count}")
        self.run.tally[f"keys compared after the {kind}"] = count


def cut_over(run: Any, who: dict[str, str], mover: Any, *faults: str) -> None:
    """Faults strike as the import is told to cut over. Then the cluster is the source's copy."""
    follower = run.follower
    threading.Timer(run.rng.uniform(0, 0.3), follower.process.send_signal, [signal.SIGTERM]).start()
    run.strike(" ".join(faults), who, mover)
    try:
        code = follower.process.wait(90)
    except subprocess.TimeoutExpired:
        code = None
    exited = now()
    time.sleep(1.5)  # for short lifetimes to end
    follower.over = True
    if code != 0:
        raise Problem("import", f"the cut-over ended with {code}; see follower.log")
    run.settle()
    if follower.last_ok > exited:
        run.problem("import", "the source acknowledged a write after the cut-over")
    follower.truth = contents(follower.source)
    follower.truth |= {name_of(n): (str(c), -1) for n, c in enumerate(follower.counts) if c}
    follower.compare("import", follower.truth, run.store.proxies["p1"])


def go_back(run: Any, who: dict[str, str], mover: Any, *faults: str) -> None:
    """Faults strike an export. A Redis that starts from it is a copy of the first."""
    export = begin_export(run, "2M")
    time.sleep(0.5)
    run.tally["exports struck"] += export["process"].poll() is None
    run.strike(" ".join(faults), who, mover)
    run.follower.compare("export", run.follower.truth, end_export(run, export))
