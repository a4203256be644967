"""Episodes of `gimbal restart` and `gimbal maintenance`, called as those of episodes.py are."""

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import cluster
import episodes
from client import now
from cluster import Problem, until

EPISODES = ("restart", "maintenance", "restart_all")
Roles = dict[str, str]


def server_status(run: Any, name: str) -> dict[str, Any]:
    servers = until(run.store.status, run.deadline, "status")["servers"]
    return next(s for s in servers if s["name"] == name)


def has_no_seat(run: Any, name: str) -> bool:
    tablets = until(run.store.status, run.deadline, "status")["tablets"]
    return all(t["started"] and name not in (t["owner"], *t["backups"]) for t in tablets)


def excuse(
    crashes: dict[str, Any], away: str, tablets: list[Any], servers: int, back: float
) -> dict[str, Any]:
    """The fields that say what the judge allows after two crashes in the restart of `away`.

    Until it is back, the tablets of all three wait for it, which is the known issue F15.
    """
    missing = {away, *crashes["hit"]}
    concerned = [
        t["slots"]
        for t in tablets
        if away in (held := {t["owner"], *t["backups"]}) and held <= missing
    ]
    # The 2 s need three live servers.
    waiting = concerned if servers - len(missing) >= 3 else [[0, 16383]]
    if servers - len(crashes["hit"]) < 3:
        back = max(back, crashes["t1"])
    return {"waiting": waiting, "t_back": max(back, crashes["t0"])}


def when_back(run: Any, name: str, before: Any) -> float:
    """Waits until a new process of that name is up with its disk."""

    def is_back() -> bool:
        server = server_status(run, name)
        return bool(
            server["incarnation"] != before
            and server["state"] == "up"
            and server["disk"]["present"]
        )

    until(is_back, now() + 90, f"{name} to be back", 0.05)
    return now()


def restart(run: Any, who: Roles, mover: Any, role: str, *faults: str) -> None:
    """`gimbal restart`. Once others have the server's seats, the faults strike whole machines.

    If they strike two, the tablets of all three may wait for it, but must lose nothing.
    """
    name = who[role]
    before = server_status(run, name)["incarnation"]
    tablets = until(run.store.status, run.deadline, "status")["tablets"]
    f = run.fault(f"restart {role} {name}", [name], mover, ends_at_next=True)
    first, command = len(run.events), run.store.admin("restart", name)
    until(lambda: has_no_seat(run, name) or command.poll() is not None, now() + 60, "stand-ins", 0)
    time.sleep(run.rng.uniform(0.1, 0.4))
    if command.poll() is not None:
        kind = "absence" if command.returncode else "rig"
        raise Problem(kind, f"gimbal restart ended with {command.returncode} before any fault")
    with ThreadPoolExecutor(1) as pool:
        back = pool.submit(when_back, run, name, before)
        episodes.machines(run, who, None, *faults)
    if run.store.finish(command, 90) is not None:
        if server_status(run, name)["incarnation"] == before:
            run.problem("absence", f"gimbal restart succeeded, and {name} is the old process")
    elif command.returncode != 1:
        run.problem("absence", f"gimbal restart {name} hung or crashed ({command.returncode})")
    run.settle()
    f["t1"] = now()
    for event in run.events[first:]:
        if event["e"] == "fault" and len(faults) > 1:
            event |= excuse(event, name, tablets, len(run.store.servers), back.result())


def maintenance(run: Any, who: Roles, mover: Any, role: str, how: str, *faults: str) -> None:
    """`gimbal maintenance`, and then 'term' or 'kill'. Faults strike while the server is away."""
    name = who[role]
    f = run.fault(f"maintenance of {role} {name} ({how})", [name], mover, ends_at_next=True)
    if run.store.finish(run.store.admin("maintenance", name), 30) is None:
        raise Problem("absence", f"gimbal maintenance {name} failed; see admin.log")
    if how == "term":
        run.terminate(name)
    f["down"] = {name: {"t0": now(), "t1": f["t1"]}}
    if how == "kill":
        run.kill(name)
    time.sleep(run.rng.choice((0, 1.5)))
    episodes.machines(run, who, None, *faults)
    run.restart(name)
    until(lambda: cluster.listening(run.store.servers[name]), run.deadline, f"{name} to listen")
    f["down"][name]["t1"] = now()
    run.settle()
    f["t1"] = now()


def restart_all(run: Any, who: Roles, mover: Any) -> None:
    """A rolling restart, as one command."""
    names = run.rng.sample(list(run.store.servers), len(run.store.servers))
    f = run.fault("gimbal restart " + " ".join(names), names, mover)
    if run.store.finish(run.store.admin("restart", *names), 150) is None:
        raise Problem("absence", "gimbal restart failed or hung with no fault; see admin.log")
    run.demand_whole("gimbal restart returned")
    f["t1"] = now()
