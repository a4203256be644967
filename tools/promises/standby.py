"""A second cluster follows the one under test, while its servers and the follower are killed."""
import json
import random
import signal
import subprocess
import threading
import time
from typing import Any

import client
import cluster
import switch
from client import now
from cluster import Problem, until

SERVERS = ["w1", "w2", "w3", "w4"]
HOSTS = [*SERVERS, "we", "wc", "wp", "follower"]


class Standby:
    def __init__(self, run: Any) -> None:
        self.run, self.over, self.seen = run, threading.Event(), list[dict[str, Any]]()
        self.rng, self.proxy = random.Random(run.args.seed), f"{run.net.ip['wp']}:6379"
        self.servers = ",".join(f"{run.net.ip[name]}:7000" for name in SERVERS)
        self.rests = False
        self.start_cluster()
        self.follow()
        self.threads = [threading.Thread(target=job, daemon=True) for job in (self.read, self.harm)]
        for thread in self.threads:
            thread.start()

    def start_cluster(self) -> None:
        net, program = self.run.net, self.run.store.program
        etcd, at = f"http://{net.ip['we']}:2379", f"{net.ip['wc']}:7400"
        net.start("we", "etcd", "--data-dir", net.data("we") / "etcd", "--unsafe-no-fsync",
                  "--listen-client-urls", etcd, "--advertise-client-urls", etcd)

        def start(verb: str, name: str, *flags: Any) -> None:
            net.start(name, program, verb, "--name", name, "--host", net.ip[name], "--insecure",
                      *flags)
        self.at = at
        start("coordinator", "wc", "--etcd", etcd)
        for name in SERVERS:
            start("server", name, "--coordinators", at, "--threads", 1, "--memory", "1G",
                  "--busy-poll", "off")
        until(lambda: cluster.fetch(at, "/readyz")[0] == 200, now() + 30, "its coordinator")
        if net.spawn("admin", [program, "init", "--servers", len(SERVERS), "--at", at]).wait(30):
            raise Problem("rig", "the standby was not made; see admin.log")
        start("proxy", "wp", "--servers", self.servers)

    def follow(self) -> None:
        store, self.log = self.run.store, self.run.out / "follower.log"
        self.logged = len(self.log.read_text()) if self.log.exists() else 0
        self.process = self.run.net.spawn("follower", [
            store.program, "import", "--follow", "--redis", ",".join(store.servers.values()),
            "--servers", self.servers])

    def harm(self) -> None:
        """The processes that it starts die with this thread, so it never ends."""
        while not self.over.wait(self.rng.uniform(1, 3)):
            if self.process.poll() is not None:
                self.run.problem("standby", f"the follower ended with {self.process.returncode}")
            if self.process.poll() is not None or self.rng.random() < 0.6:
                self.process.send_signal(self.rng.choice((signal.SIGKILL, signal.SIGTERM)))
                self.process.wait()
                time.sleep(self.rng.uniform(0, 1))
                self.follow()
                self.run.tally["followers killed"] += 1
            elif json.loads(cluster.fetch(self.at, "/v1/status")[1] or "{}").get("healthy"):
                (victim := self.run.net.procs[name := self.rng.choice(SERVERS)]).kill()
                self.run.net.start(name)
                victim.wait()
                self.run.tally["standby servers killed"] += 1
        self.rests = True
        threading.Event().wait()

    def read(self) -> None:
        plan, rng = self.run.host.plan, random.Random(self.run.args.seed)
        while not self.over.wait(0.05):
            focus = self.run.orders["focus"]
            self.seen += self.reads(plan["hot"][focus] + plan["compound"][focus][:8]
                                    + rng.sample(plan["compound"][focus], 8))

    def reads(self, keys: list[str]) -> list[dict[str, Any]]:
        ops = [{"f": "get" if client.shape(k) else "getv", "k": k} for k in keys]
        t0 = now()
        try:
            answers = switch.replies(self.proxy, [client.commands(o)[0] for o in ops])
        except OSError:
            return []
        times = {"t0": t0, "t1": now()}
        return [{"c": "runner", "srv": "wp", "slot": client.slot(o["k"]), **o, **times,
                 **(client.compound_outcome(o, [r]) if client.shape(o["k"])
                    else client.outcome(o["f"], r, True))} for o, r in zip(ops, answers)]

    def finish(self) -> list[dict[str, Any]]:
        """What was read while it followed, and every key now, as reads of the source's keys."""
        last = [o for o in self.reads(self.run.keys) if o["out"] == "ok"]
        if len(last) < len(self.run.keys):
            self.run.problem("unread", f"only {len(last)} keys were read at the standby")
        return [{"e": "standby", "reads": [o for o in self.seen if o["out"] == "ok"], "last": last},
                *({k: v for k, v in o.items() if k != "ver"}
                  | {"f": "get", "role": "final", "untimed": True} for o in last)]


def switch_over(run: Any, who: dict[str, str], mover: Any, *faults: str) -> None:
    """Faults strike the source as it is told to give way, while clients go on writing to it."""
    standby = run.standby
    standby.over.set()
    until(lambda: standby.rests, now() + 30, "the faults at the standby to end")
    until(lambda: "Ready to cut over" in standby.log.read_text()[standby.logged:],
          now() + 60, "the standby to be ready", 0.1)
    run.meta["switched_at"] = run.fault("the switch", [], mover, style="beyond")["t0"]
    threading.Timer(run.rng.uniform(0, 0.3), standby.process.send_signal, [signal.SIGINT]).start()
    count = len(run.events)
    run.strike(" ".join(faults), who, mover)
    run.events[count] |= {"style": "beyond", "t1": run.deadline + 99}
    try:
        if code := standby.process.wait(60):
            raise Problem("standby", f"the switch ended with {code}; see follower.log")
    except subprocess.TimeoutExpired:
        raise Problem("standby", "the switch hung; see follower.log")
    if client.ask(standby.proxy, "SET", "promoted", 1, timeout=3) != "OK":
        run.problem("standby", "it takes no write after the switch")
    time.sleep(1)
