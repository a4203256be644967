"""Episodes of planned absences, and of handovers across broken links. See episodes.py."""
import contextlib
import os
import re
import signal
import threading
import time
from typing import Any, Iterator

import cluster
from client import now
from cluster import Problem, until

Roles = dict[str, str]
# The lines of a server's log at which the faults strike.
PHASES = {"saving": "its tablets are handed over", "donor": "stays a donor until the next one",
          "held": "stays a donor until the next one"}


def server_status(run: Any, name: str) -> dict[str, Any]:
    servers = until(run.store.status, run.deadline, "status")["servers"]
    return next(s for s in servers if s["name"] == name)


def order(run: Any, verb: str, name: str, mover: Any) -> Any:
    """The running command, once its order was taken. Only a move is a reason to refuse it."""
    command = run.store.admin(verb, name)
    until(lambda: command.poll() is not None or server_status(run, name)["absence"],
          now() + 30, f"gimbal {verb} to begin", 0)
    if command.poll():
        if not mover:
            raise Problem("absence", f"gimbal {verb} {name} failed at rest; see admin.log")
        run.tally[f"{verb} refused"] += 1
        return None
    return command


@contextlib.contextmanager
def struck(run: Any, f: dict[str, Any], name: str, donor: int | None,
           faults: tuple[str, ...]) -> Iterator[None]:
    """The faults of a restarting server's own two processes. A paused donor wakes up late."""
    def tell_donor(sign: int) -> None:
        if donor and donor in run.net.children(name):
            os.kill(donor, sign)
            run.tally["donors struck"] += sign != signal.SIGCONT
    if "kill:donor" in faults or "pause:donor" in faults:
        tell_donor(signal.SIGKILL if "kill:donor" in faults else signal.SIGSTOP)
    if "kill:successor" in faults:
        f["down"] = {name: {"t0": f["t0"], "t1": f["t1"]}}
        run.kill(name, signalled=True)
        run.restart(name, next(run.dirs))
        f["down"][name]["t1"] = now()
    yield
    if "pause:donor" in faults:
        tell_donor(signal.SIGCONT)


def restart(run: Any, who: Roles, mover: Any, role: str, phase: str, *faults: str) -> None:
    """`gimbal restart`, and faults in that phase of it: 'early' is just after the order, and in
    'held' the successor is kept from loading, so that only the donor has the third copy.
    'kill:donor' and 'pause:donor' strike that process alone, and 'kill:successor' spares it."""
    name, log = who[role], run.out / f"{who[role]}.log"
    before, logged = server_status(run, name)["incarnation"], len(log.read_text())
    f = run.fault(f"restart {role} {name}", [name], mover, ends_at_next=True)
    if command := order(run, "restart", name, mover):
        if phase in PHASES:
            until(lambda: PHASES[phase] in log.read_text()[logged:] or command.poll() is not None,
                  now() + 60, f"{name} to be {phase}", 0.002)
            if command.poll() is not None and not mover:
                run.problem("rig", f"the restart of {name} ended before it was seen to be {phase}")
        else:
            time.sleep(run.rng.uniform(0, 0.3))
        if phase == "held":
            f["down"] = {name: {"t0": now(), "t1": f["t1"]}}
            run.net.procs[name].send_signal(signal.SIGSTOP)
        if faults:
            run.tally["restarts struck"] += command.poll() is None
            donor = re.findall(r"process (\d+) stays a donor", log.read_text()[logged:])
            with struck(run, f, name, int(donor[-1]) if donor else None, faults):
                others = [w for w in faults if not w.endswith((":donor", ":successor"))]
                run.strike(" ".join(others), who, None, f" (the restart is at '{phase}')")
        if phase == "held":
            run.net.procs[name].send_signal(signal.SIGCONT)
            f["down"][name]["t1"] = now()
        if run.store.finish(command, 90) is not None:
            run.tally["restarts"] += 1
            run.demand_whole("gimbal restart returned") if not faults and not mover else None
            if server_status(run, name)["incarnation"] == before:
                run.problem("absence", f"gimbal restart succeeded, and {name} is the old process")
        elif command.returncode != 1 or not faults:
            run.problem("absence", f"gimbal restart {name} ended with {command.returncode}")
    run.settle()
    f["t1"] = now()


def maintenance(run: Any, who: Roles, mover: Any, role: str, how: str, *faults: str) -> None:
    """`gimbal maintenance`; the server is stopped by 'term' or 'kill', and faults strike while
    it is away. It comes back on its disk, or with 'end' is given up and comes back empty."""
    name = who[role]
    f = run.fault(f"maintenance of {role} {name} ({how})", [name], mover, ends_at_next=True)
    if command := order(run, "maintenance", name, mover):
        if run.store.finish(command, 30) is None:
            raise Problem("absence", f"gimbal maintenance {name} failed; see admin.log")
        if how == "term":
            run.terminate(name)
        f["down"] = {name: {"t0": now(), "t1": f["t1"]}}
        if how != "term":
            run.kill(name)
        time.sleep(run.rng.choice((0, 1.5)))
        run.strike(" ".join(faults), who, None, " (in the maintenance)")
        if how == "end":
            run.command("maintenance", name, "--end")
            until(lambda: (s := run.store.status()) and s["healthy"], now() + 60, "the repair", 0.1)
        run.restart(name, "empty" if how == "end" else "old")
        until(lambda: cluster.listening(run.store.servers[name]), run.deadline, f"{name} to listen")
        f["down"][name]["t1"] = now()
        run.settle()
        run.tally["maintenances"] += 1
        if server_status(run, name)["absence"]:
            run.problem("absence", f"{name} is back and healthy, and still in maintenance")
    f["t1"] = now()


def relay(run: Any, who: Roles, mover: Any, role: str, *faults: str) -> None:
    """The tablet is handed to that role, just after links of its own have broken."""
    first, last, _ = run.focus[run.orders["focus"]]
    if role == "target":
        others = set(run.store.servers) - {who["source"], who["backup"], who["backup2"]}
        who = who | {"target": run.rng.choice(sorted(others))}
    body = {"slots": [first, last], "to": who[role], "way": "ownership-first"}
    count, delay = len(run.events), run.rng.choice((0, run.rng.uniform(0, 0.1)))

    def hand_over() -> None:
        until(lambda: any("t_sure" in e for e in run.events[count:]), now() + 9, "the cut", 0.001)
        time.sleep(delay)
        taken = run.store.api("moves", body, 3) is not None
        run.tally["handovers across broken links"] += taken
    thread = threading.Thread(target=hand_over)
    thread.start()
    run.strike(" ".join(["sever:heir", *faults]), who | {"heir": who[role]}, None, hold=2)
    thread.join()
    run.settle()
    time.sleep(2)


def restart_all(run: Any, who: Roles, mover: Any) -> None:
    """The documented rolling restart, as one command."""
    names = run.rng.sample(list(run.store.servers), len(run.store.servers))
    f = run.fault("gimbal restart " + " ".join(names), names, mover)
    if run.store.finish(run.store.admin("restart", *names), 150) is None:
        raise Problem("absence", "gimbal restart failed or hung with no fault; see admin.log")
    run.demand_whole("gimbal restart returned")
    f["t1"] = now()
