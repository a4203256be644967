"""The phases of the experiment.

No machine sends another a command. Each acts at times that follow from --at, and sees for itself, in the coordinator's
metrics, when the cluster is at rest again. So a phase goes on without a client's machine that is lost or late.
"""

import contextlib
import itertools
import json
import math
import os
import shutil
import signal
import subprocess
import time

from .latencies import pooled
from .machine import Machine
from .plan import AUCTION_KEYS, REGION_SHARE, REGION_SLOTS, SLOTS, address_of, owned_slots, read_metrics, repeated, seeds, sleep_until, span
from .traffic import Traffic

CHECK_RATE = 1000
# How often the coordinator's own machine, and each client's, asks whether the cluster is at rest.
CONDUCTOR_POLL_SECONDS = 0.25
CLIENT_POLL_SECONDS = 2


class Phase:
    """A machine does the part for the role that the plan gives it."""

    def __init__(self, plan):
        self.plan, self.machine = plan, Machine(plan)

    @staticmethod
    def define(parser):
        pass

    def run(self):
        if self.plan.me == self.plan.coordinator:
            return self.on_coordinator()
        return self.on_client() if self.plan.me in self.plan.clients else self.on_server()

    def on_coordinator(self):
        pass

    def on_client(self):
        pass

    def on_server(self):
        pass


class Start(Phase):
    """Starts the cluster, with its balancer off, and on every machine a process that samples its metrics."""

    def run(self):
        if not self.machine.pid("sampler"):
            self.machine.start_sampler()
        return super().run()

    def on_coordinator(self):
        plan, machine = self.plan, self.machine
        etcd, peer = (f"http://127.0.0.1:{plan.etcd_port + offset}" for offset in (0, 1))
        if not machine.pid("coordinator"):
            shutil.rmtree(machine.scratch / "etcd", ignore_errors=True)
            machine.launch("etcd", "etcd", "--data-dir", machine.scratch / "etcd", "--listen-client-urls", etcd,
                           "--advertise-client-urls", etcd, "--listen-peer-urls", peer, "--heartbeat-interval=30",
                           "--election-timeout=300")
            machine.launch("coordinator", plan.gimbal, "coordinator", "--name", "c1", "--host", plan.me, "--port", plan.port,
                           "--bind", plan.listen_address(), "--insecure", "--etcd", etcd)
        for command in ["init", "--servers", len(plan.members), "--timeout", 40], ["balancer", "off"]:
            result = machine.gimbal(*command, "--at", plan.api)
            if result.returncode:
                raise SystemExit(result.stderr[-200:])

    def on_server(self):
        for server in self.plan.servers_here():
            if server in self.plan.members and not self.machine.pid(server.name):
                self.machine.start_server(server)


class Sample(Phase):
    """Samples this machine's metrics until it is stopped. The phase `start` runs this."""

    def run(self):
        self.machine.sample_forever()


class Logs(Phase):
    """Puts the end of each process's log among the results."""

    def run(self):
        size = 4_000_000 if self.plan.me == self.plan.coordinator else 100_000 // self.plan.per_host
        self.machine.save("logs", {name: self.machine.log(name)[-size:] for name in self.machine.launched()})


class Stop(Logs):
    """Keeps the logs, and ends every process that the experiment started."""

    def run(self):
        super().run()
        for name in self.machine.launched():
            self.machine.signal(name, signal.SIGKILL)


class Sweep(Phase):
    """Each server's machine works on the keys that its own servers own, so those requests stay off the network."""

    def own_slots(self):
        return owned_slots(self.plan.ask("status"), [server.name for server in self.plan.servers_here()])

    def bench(self, *flags):
        """Returns how long it took, and what it printed."""
        began, threads = time.time(), min(max(len(os.sched_getaffinity(0)) // 2, 1), 4)
        address = next(server.address for server in self.plan.servers_here() if self.machine.pid(server.name))
        result = self.machine.gimbal("bench", "--servers", address, "--threads", threads, "--timeout", 60, *flags)
        if result.returncode and not result.stdout:
            raise SystemExit(result.stderr[-200:])
        return {"from": began, "to": time.time(), "output": json.loads(result.stdout or "{}")}


class Load(Sweep):
    """Writes every record. Run again, it writes only the slots that a machine has come to own since."""

    def on_server(self):
        record = self.machine.scratch / "loaded.json"
        loaded = set(json.loads(record.read_text())) if record.exists() else set()
        wanted = [slots for slots in self.own_slots() if not loaded.issuperset(range(slots[0], slots[1] + 1))]
        if wanted:
            result = self.bench(*self.plan.key_flags(region="share=0"), *repeated("--only", wanted), "--load", "--duration", 0)
            record.write_text(json.dumps([*loaded, *(slot for first, last in wanted for slot in range(first, last + 1))]))
            self.machine.save("load", result)


class Overwrite(Sweep):
    """Overwrites uneven keys as fast as the servers allow, to leave the garbage of a cluster that has run for long."""

    @staticmethod
    def define(parser):
        parser.add_argument("--seconds", type=int, default=40)

    def on_server(self):
        if slots := self.own_slots():
            result = self.bench(*self.plan.key_flags(), *repeated("--hot", slots), "--hot-share", 1, "--zipf", self.plan.zipf,
                                "--writes", 1, "--batch", 500, "--concurrency", 16, "--connections", 1, "--remember", 1,
                                "--warmup", 0, "--duration", self.plan.seconds, "--json")
            self.machine.save("overwrite", {**result, "output": result["output"]["phases"]["before"]["all"]})


class Verify(Sweep):
    """Reads every record back, and compares the servers' counts."""

    def on_server(self):
        if slots := self.own_slots():
            result = self.bench(*self.plan.key_flags(region="share=0"), *repeated("--only", slots), "--verify", "--json")
            self.machine.save("verify", result)

    def on_coordinator(self):
        time.sleep(2)  # The servers' counts are up to a second old.
        status = self.plan.ask("status")
        self.machine.save("counts", {"owned": sum(tablet["records"] for tablet in status["tablets"]),
                                     "held": sum(server["records"] for server in status["servers"] if server["state"] != "down")})


class Stream(Phase):
    """Measures one bare TCP stream to the spare machine, from each of three servers' machines in turn."""

    SENDERS, SECONDS = 3, 2

    def on_server(self):
        plan, senders = self.plan, self.plan.servers[:self.SENDERS]
        if plan.me == plan.spare:
            for turn in range(self.SENDERS):
                self.machine.launch(f"iperf{turn}", "iperf3", "--server", "--one-off", "--bind", plan.listen_address(),
                                    "--port", plan.stream_port + turn)
        elif plan.me in senders:
            turn = senders.index(plan.me)
            sleep_until(plan.at + turn * (self.SECONDS + 0.5))
            command = ["iperf3", "--client", plan.spare, "--port", plan.stream_port + turn, "--time", self.SECONDS, "--json"]
            report = json.loads(subprocess.run(map(str, command), capture_output=True, timeout=20).stdout)
            if "error" in report:
                raise SystemExit(f"iperf3: {report['error']}")
            self.machine.save("stream", report["end"]["sum_received"]["bits_per_second"] / 8)


class Stairs(Phase):
    """Offers each of several rates in turn, to find the highest at which p99 is near the floor's."""

    @staticmethod
    def define(parser):
        parser.add_argument("--times", type=lambda text: [float(word) for word in text.split(",")], default=[0.5, 1, 1.5, 2],
                            help="Measure at these multiples of --rate.")
        parser.add_argument("--seconds", type=int, default=6, help="Make each step last this many seconds.")

    def steps(self):
        """The first second of each is not measured."""
        plan = self.plan
        return [{"rate": plan.rate * times, "from": plan.at + i * plan.seconds + 1, "to": plan.at + (i + 1) * plan.seconds}
                for i, times in enumerate(plan.times)]

    def start_traffic(self, rate):
        flags = ["--servers", seeds(self.plan.ask("status")), "--auction", AUCTION_KEYS, *self.plan.key_flags(), *self.plan.skew_flags()]
        return Traffic(self.machine, self.plan.kinds, rate, lambda start: flags)

    def on_client(self):
        steps = self.steps()
        traffic = self.start_traffic(steps[0]["rate"])
        for step, following in itertools.pairwise(steps):
            sleep_until(step["to"])
            traffic.set_rate(following["rate"])
        sleep_until(steps[-1]["to"] + 0.1)
        seconds = traffic.finish()
        print("p99 ms:", *(f"{pooled(seconds, step['from'], step['to']).p99_ms():.1f}" for step in steps))

    def on_coordinator(self):
        self.machine.save("steps", self.steps())


class Floor(Stairs):
    """The same steps against servers with no store, on the same machines: stock clients that only read."""

    def start_traffic(self, rate):
        plan = self.plan
        time.sleep(2)  # For the servers to start.
        flags = ["--servers", ",".join(f"{address_of(host)}:{plan.floor_port}" for host in plan.servers), "--auction", AUCTION_KEYS,
                 "--writes", 0, *plan.key_flags()]
        return Traffic(self.machine, ["stock"], rate, lambda start: flags)

    def on_server(self):
        plan = self.plan
        if plan.me in plan.servers:
            floor = self.machine.launch("floor", plan.gimbal, "bench", "floor", "--host", plan.listen_address(),
                                        "--port", plan.floor_port, "--threads", plan.threads, "--hosts", ",".join(map(address_of, plan.servers)))
            sleep_until(self.steps()[-1]["to"] + 2)
            floor.kill()


class Saturation(Stairs):
    """Finds the most that the servers can answer, with stock clients in a closed loop.

    All the clients aim at a few servers, since they could not saturate all. Auctions shrink in proportion, so that a
    server gets as many keys of each as it usually does.
    """

    @staticmethod
    def define(parser):
        parser.add_argument("--targets", type=int, default=2, help="Saturate this many servers.")
        parser.add_argument("--in-flight", type=int, default=1500,
                            help="Keep this many keys in flight for each of those servers.")
        parser.add_argument("--seconds", type=int, default=6)

    def steps(self):
        plan = self.plan
        return [{"rate": 0, "from": plan.at + 1, "to": plan.at + plan.seconds, "scale": len(plan.members) / plan.targets}]

    def start_traffic(self, rate):
        plan, status = self.plan, self.plan.ask("status")
        targets = [server.name for server in plan.members[::len(plan.members) // plan.targets][:plan.targets]]
        auction = max(round(AUCTION_KEYS * plan.targets / len(plan.members)), 1)
        flags = ["--servers", seeds(status), "--auction", auction, *plan.key_flags(),
                 *repeated("--hot", owned_slots(status, targets)), "--hot-share", 1]
        return Traffic(self.machine, ["stock"], 0, lambda start: flags, plan.in_flight * plan.targets / auction)


class Steady(Phase):
    """Auctions, with `gimbal check` beside them, and no event. It is the control, and the base of the phases with events.

    The traffic runs for --before seconds, then through the event, and ends once the cluster has been at rest for --after
    seconds. Each client's machine then reads back every key that it wrote.
    """

    # The cluster does not count as at rest until this long after the event.
    least_seconds = 2

    def __init__(self, plan):
        super().__init__(plan)
        self.event_at = plan.at + plan.before
        self.record = {"phase": plan.phase, "at": plan.at, "event_at": self.event_at, "rate": plan.rate, "states": []}
        self.outages = []

    @staticmethod
    def define(parser):
        parser.add_argument("--seconds", type=int, default=20,
                            help="Make the event in which nothing happens last this many seconds.")

    def watched_seconds(self):
        return self.plan.seconds

    def traffic_flags(self, start):
        return [*self.plan.key_flags(), "--moving", span(self.plan.move_slots())]

    def is_under_way(self, state):
        """`state` counts the running moves, and the tablets that are moving, under repair and unavailable."""
        return any(state.values())

    def cause_event(self):
        """Runs on the coordinator's machine, which must wait for the event's time itself."""

    def conclude(self):
        """Runs on the coordinator's machine, after the traffic."""

    def on_client(self):
        plan = self.plan
        flags = ["--servers", seeds(plan.ask("status")), "--auction", AUCTION_KEYS, *plan.skew_flags(), "--read-back"]
        traffic = Traffic(self.machine, plan.kinds, plan.rate, lambda start: flags + self.traffic_flags(start))
        sleep_until(self.event_at + plan.clients.index(plan.me) / len(plan.clients) * CLIENT_POLL_SECONDS)
        self.watch(CLIENT_POLL_SECONDS)
        traffic.finish()

    def on_coordinator(self):
        plan, machine = self.plan, self.machine
        history, outages = machine.scratch / "check.history", machine.scratch / "outages.json"
        history.unlink(missing_ok=True)
        check = machine.launch("check", plan.gimbal, "check", "--cluster", seeds(plan.ask("status")), "--rate", CHECK_RATE,
                               "--seconds", 86400, "--wall-clock", "--record", history, "--no-judge")
        try:
            self.cause_event()
            sleep_until(self.event_at)
            self.record["rest_at"] = self.watch(CONDUCTOR_POLL_SECONDS)
            self.record["end"] = time.time()
            self.conclude()
        finally:
            check.send_signal(signal.SIGINT)
        self.record["events"] = [event for event in plan.ask("events")["events"] if event["at_ms"] > plan.at * 1000]
        machine.save("event", self.record)
        check.wait()
        outages.write_text(json.dumps(self.outages))
        judged = machine.gimbal("check", history, "--outages", outages, "--available-within-ms", 2000, "--json")
        machine.save("check", json.loads(judged.stdout) if judged.stdout else {"error": judged.stderr + machine.log("check")})
        took = f"{self.record['rest_at'] - self.event_at:.0f} s" if self.record["rest_at"] else "NOT FINISHED"
        print(f"{plan.name}: {took}; gimbal check {'FAILED' if judged.returncode else 'passed'}")

    def watch(self, interval):
        """Returns since when the cluster has been at rest, or None if it is not by the limit."""
        plan, rest_at = self.plan, None
        while time.time() < (rest_at + plan.after if rest_at else self.event_at + plan.limit):
            with contextlib.suppress(OSError, KeyError):
                metrics = read_metrics(plan.api)
                state = {name: metrics[f'gimbal_tablets{{state="{name}"}}'] for name in ("moving", "repairing", "unavailable")}
                state["moves"] = metrics["gimbal_moves_running"]
                now = time.time()
                self.record["states"].append({"at": round(now, 2), **state})
                busy = self.is_under_way(state) or now < self.event_at + self.watched_seconds()
                rest_at = None if busy else rest_at or now
            time.sleep(interval)
        return rest_at


class Event(Steady):
    @staticmethod
    def define(parser):
        pass

    def watched_seconds(self):
        return self.least_seconds


class Move(Event):
    """Adds the spare server, if it is not there yet, and moves --move-bytes of several servers' slots to it."""

    # The spare joins only just before the move, or else repairs could fill it first.
    JOIN_SECONDS = 3

    @staticmethod
    def define(parser):
        parser.add_argument("--to", default="spare", help="Move the slots to this server.")
        parser.add_argument("--way", choices=["ownership-first", "through-backups", "copy-first"],
                            help="Make the move take this way.")

    def on_server(self):
        if self.plan.me == self.plan.spare and not self.machine.pid(self.plan.newcomer.name):
            sleep_until(self.event_at - self.JOIN_SECONDS)
            self.machine.start_server(self.plan.newcomer)

    def is_under_way(self, state):
        """Among many servers some repair or handover is nearly always running, so only the move counts."""
        return state["moves"] > 0

    def cause_event(self):
        plan = self.plan
        sleep_until(self.event_at)
        self.record["move"] = plan.ask("moves", {"slots": plan.move_slots(), "to": plan.to, **({"way": plan.way} if plan.way else {})})

    def conclude(self):
        self.record["move"] = self.plan.ask(f"moves/{self.record['move']['id']}")


class Crash(Event):
    """Kills two servers that share a tablet at the same moment, one of them while it is the target of a move."""

    MOVE_LEAD_SECONDS = 4
    MOVE_SECONDS_LEAST = 20

    def __init__(self, plan):
        super().__init__(plan)
        self.status = plan.ask("status")
        tablet = next(tablet for tablet in self.status["tablets"] if tablet["slots"][1] >= SLOTS * 3 // 4)
        # Every machine must choose the same two, even if the owner changes while they ask.
        self.victims = sorted([tablet["owner"], *tablet["backups"]])[:2]
        self.record["steady_until"] = self.event_at
        self.record["event_at"] = self.event_at = self.event_at + self.MOVE_LEAD_SECONDS
        self.record["victims"] = self.victims

    def traffic_flags(self, start):
        return [*self.plan.key_flags(), *repeated("--moving", owned_slots(self.status, self.victims))]

    def on_server(self):
        for server in self.plan.servers_here():
            if server.name in self.victims:
                sleep_until(self.event_at)
                self.machine.signal(server.name, signal.SIGKILL)

    def cause_event(self):
        plan = self.plan
        tablet = next(tablet for tablet in reversed(self.status["tablets"])
                      if not {tablet["owner"], *tablet["backups"]} & set(self.victims))
        sleep_until(self.event_at - self.MOVE_LEAD_SECONDS)
        move = plan.ask("moves", {"slots": tablet["slots"], "to": self.victims[0],
                                  "max_rate": math.ceil(tablet["bytes"] / self.MOVE_SECONDS_LEAST)})
        sleep_until(self.event_at - 0.2)
        self.record["interrupted_move"] = plan.ask(f"moves/{move['id']}")
        # The allowance is for the difference between the machines' clocks.
        self.outages = [{"host": address_of(server.host), "first_port": server.port, "last_port": server.port + 2 * plan.threads + 1,
                         "from_ns": round((self.event_at - 0.1) * 1e9)}
                        for server in [*plan.members, plan.newcomer] if server.name in self.victims]


class Drain(Event):
    """Drains a server, and then lets it take data again."""

    @staticmethod
    def define(parser):
        parser.add_argument("--server", default="spare")

    def traffic_flags(self, start):
        return [*self.plan.key_flags(), *repeated("--moving", owned_slots(self.plan.ask("status"), [self.plan.server]))]

    def server(self):
        return next(server for server in self.plan.ask("status")["servers"] if server["name"] == self.plan.server)

    def cause_event(self):
        self.record["records"] = self.server()["records"]
        sleep_until(self.event_at)
        self.plan.ask("drain", {"server": self.plan.server})

    def conclude(self):
        self.record["records_left"] = self.server()["records"]
        self.plan.ask("drain", {"server": self.plan.server, "cancel": True})


class Wake(Event):
    """Turns the balancer on while a region's traffic rises over 5 s, and watches for --limit seconds at most."""

    least_seconds = 60

    def traffic_flags(self, start):
        region = f"share={REGION_SHARE},from={self.event_at - start},ramp=5"
        return [*self.plan.key_flags(region), "--moving", span(REGION_SLOTS)]

    def cause_event(self):
        sleep_until(self.event_at)
        self.plan.ask("balancer", {"on": True})

    def conclude(self):
        self.plan.ask("balancer", {"on": False})


class Limp(Event):
    """Watches while one server's network is slowed, from --before seconds after --at."""

    # A server that holds 30 GB is replaced once it has been slow for 30 s.
    least_seconds = 35

    @staticmethod
    def define(parser):
        parser.add_argument("--server", default="s1")
        parser.add_argument("--command",
                            help="Run this on the server's machine to slow it, as with `tc`. Without it, slow the server yourself.")

    traffic_flags = Drain.traffic_flags

    def on_server(self):
        if self.plan.command and self.plan.server in [server.name for server in self.plan.servers_here()]:
            sleep_until(self.event_at)
            subprocess.run(self.plan.command, shell=True, check=True)


PHASES = {phase.__name__.lower(): phase for phase in [Start, Load, Overwrite, Stream, Floor, Saturation, Stairs, Steady, Move,
                                                      Crash, Verify, Drain, Wake, Limp, Logs, Stop, Sample]}
