"""Faults and procedures that are more than one blow. Each takes (run, who, mover, words...) and leaves every process running."""
import concurrent.futures, contextlib, itertools, os, pathlib, random, signal, threading, time
import client, cluster, salvage
from client import now
from cluster import Problem, until

LIMP_S, REPLACED_S = 9, 7  # how long a server limps, and how "within about 5 s" is read


def blips(run, who, mover, *roles):
    """For 3.5 s (9 in a storm) each victim has silences of 0.3 to 4 s, one after another, whatever the others are doing.

    With two victims, a server may also crash and restart in one. With more, that could lose data within the rules.
    """
    rng, net, storm, agenda, start = run.rng, run.net, len(roles) > 2, [], now()
    kinds = ["pause", "pause", "pause", "cut", "cut", "cut", "mute", "deaf"] + ["power", "power", "kill"] * (not storm)
    whole = storm and run.fault("a storm", [who[r] for r in roles], mover, style="beyond")

    def blip(kind, role, name, length):
        pairs, alone = run.links([(kind, role, name)], who)
        where = next(run.dirs) if kind in ("power", "kill") and name in run.store.servers else "old"
        what = f"{kind} {role} {name} for {length:.1f} s" + f" ({where} dir)" * (where != "old")
        f, table = run.fault(what, [name], mover, style="beyond" if storm else "blip", cut=pairs), f"cut{len(run.events)}"
        pairs and net.cut(pairs, table)
        if kind in ("pause", "power", "kill"):
            f["down"] = {name: (down := {"t0": now(), "t1": f["t1"]})}
            net.procs[name].send_signal(signal.SIGSTOP) if kind == "pause" else run.kill(name)
        f["t_sure"] = now()
        yield
        if kind == "power":  # while it is still cut off
            run.restart(name, where)
        yield
        f |= {"t_undo": now(), "alone": alone}
        pairs and net.heal(table)
        net.procs[name].send_signal(signal.SIGCONT) if kind == "pause" else kind == "kill" and run.restart(name, where)
        f["t1"] = f["t_healed"] = now()
        if "down" in f:
            down["t1"] = now()
        yield

    for role in roles:
        t = rng.uniform(0, 0.7)
        while t < (9 if storm else 3.5):
            length = rng.uniform(*rng.choice(((0.3, 0.8), (0.3, 0.8), (0.8, 2.5), (2.5, 4))))
            steps = blip(rng.choice(kinds), role, who[role], length)
            agenda += [(t, steps), (t + length * rng.uniform(0.1, 0.9), steps), (t + length, steps)]
            t += length + rng.choice((rng.uniform(0.1, 0.5), rng.uniform(0.5, 2)))
    for t, steps in sorted(agenda, key=lambda a: a[0]):
        time.sleep(max(0, start + t - now()))
        next(steps)
    if whole:
        whole["t1"] = now() + 2  # then it is to serve again


def blip(run, who, mover, kind):
    """One silence of a second or two, in a cluster at rest. The layout must come back as it was."""
    layout = lambda s: s and [(t["slots"], t["owner"], sorted(t["backups"])) for t in s["tablets"]]
    time.sleep(6)  # a server that fails within 5 s of its return is not given its place back
    before = layout(until(run.store.status, run.deadline, "status"))
    run.strike(f"{kind}:source", who, None, hold=run.rng.uniform(1, 1.9))
    run.settle()
    try:
        until(lambda: layout(run.store.status()) == before, now() + 5, "", 0.2)
    except Problem:
        run.problem("layout", f"after a short {kind} of {who['source']}: {[t for t in layout(run.status) if t not in before][:3]}")


def limp(run, who, mover, role, how, amount):
    """A server gets that percentage of the time to run, loses that percentage of its peers' packets, or has that many Mbit/s
    for its peers' packets, or for its whole link."""
    net, name, over, table = run.net, who[role], threading.Event(), f"cut{len(run.events)}"
    f = run.fault(f"limp {role} {name}: {how} {amount}", [name], mover, style="strain", limper=name, shared=how == "link")
    def starve():
        while not over.is_set():
            net.procs[name].send_signal(signal.SIGSTOP)
            time.sleep(0.1 - int(amount) / 1000)
            net.procs[name].send_signal(signal.SIGCONT)
            time.sleep(int(amount) / 1000)
    thread, replaced = threading.Thread(target=starve if how == "cpu" else None, daemon=True), None
    thread.start()
    if how == "loss":  # not its clients' packets, whose delays no server could help
        net.lose([p for n in [*run.store.servers, *run.store.control] for p in ((n, name), (name, n))], table, int(amount))
    if how in ("link", "peers"):
        net.cap(name, int(amount), [*run.store.servers, *run.store.control] if how == "peers" else None)
    began = now()
    while now() < began + LIMP_S:
        time.sleep(0.2)
        if not replaced and (s := run.store.status()) and not any(name in (t["owner"], *t["backups"]) for t in s["tablets"]):
            replaced = now() - began
    over.set()
    thread.join()
    net.heal(table) if how == "loss" else how == "cpu" or net.cap(name, None)
    f["t1"] = now()
    run.say(f"it had no tablets after {replaced:.1f} s" if replaced else "it kept tablets throughout")
    if not mover and (replaced or LIMP_S) > REPLACED_S:  # one that is filling is not judged
        run.problem("limp-kept", f"{f['what']}: still a member after {replaced or LIMP_S:.1f} s")


def stutter(run, who, mover, *faults):
    """All of a move's donors stop for 100 ms at a time, so that later requests overtake priority pulls. Then any faults strike."""
    tablets = until(run.store.status, run.deadline, "status")["tablets"]
    donors = {name for t in tablets if who["target"] in t["filling"] for name in t["donors"]} - {who["target"]}
    f = run.fault(f"stutter {' '.join(sorted(donors))}", donors, mover, style="strain")
    for sign in (signal.SIGSTOP, signal.SIGCONT) * 15:
        for name in donors:
            run.net.procs[name].send_signal(sign)
        time.sleep(0.1 if sign == signal.SIGSTOP else 0.06)
    f["t1"] = now()
    faults and run.strike(" ".join(faults), who, mover)


def overload(run, who, mover):
    f = run.fault("overload", [], mover, style="strain")
    run.order(flood=True)
    time.sleep(7)
    run.order(flood=False)
    time.sleep(2)
    f["t1"] = now()


def fill_up(run, who, mover, *faults):
    """Clients fill the cluster to OOM in mid-move, and then any faults strike. Afterwards that data is deleted."""
    load, keys = client.Session(run.host, "load"), []
    while sum(o.get("err") == "OOM" for o in run.host.history[-40:]) < 30 or not keys:
        keys += (more := [f"surplus{len(run.keys) + len(keys) + i}" for i in range(40)])
        if not load.bulk(more, lambda k: {"f": "set", "k": k, "v": load.value(200_000)}, now() + 10, ("OOM",)) or len(keys) > 5000:
            raise Problem("rig", "could not fill the cluster")
    run.keys += keys
    run.say("the cluster is full" + ", during the move" * (bool(mover) and mover.poll() is None))
    run.strike(" ".join(faults), who, mover) if faults else time.sleep(2)
    run.settle()
    stored = sorted({o["k"] for o in run.host.history if o["out"] == "ok"} & set(keys))
    load.bulk(stored, lambda k: {"f": "del", "k": k, "stored": True}, now() + 10, ("OOM",))
    time.sleep(1.5)


def congest(run, who, mover):
    """Ten servers stall together for a moment, as in a congested network. When all serve again, one machine loses power."""
    names = [who["source"], *run.rng.sample(sorted(set(run.store.servers) - {who["source"]}), 9)]
    f = run.fault("pause ten servers for 0.8 s", names, None, style="beyond")
    f["down"] = {name: {"t0": f["t0"], "t1": f["t0"] + 0.9} for name in names}
    for sign, wait in ((signal.SIGSTOP, 0.8), (signal.SIGCONT, 0.1)):
        for name in names:
            run.net.procs[name].send_signal(sign)
        time.sleep(wait)
    f["t1"] = now()
    run.strike("power:source", who, None, hold=6)


def full_disk(run, who, mover):
    """A disk fills up: an alarm, and no harm. With room again it catches up, and is then the only sound one of three."""
    name, junk = who["source"], run.net.data(who["source"]) / "junk"
    alarms = lambda: (s := run.store.status()) and next(x["disk"]["alarms"] for x in s["servers"] if x["name"] == name)
    f = run.fault(f"the disk of {name} is full", [], None, ends_at_next=True)
    with contextlib.suppress(OSError), open(junk, "wb", buffering=0) as file:
        for size in [1 << 20] * 300 + [4096] * 300:
            file.write(bytes(size))
    for test, what in ((alarms, "raised no alarm"), (lambda: alarms() == [], "kept its alarm, with room again")):
        try:
            until(test, now() + 30, "", 0.2)
        except Problem:
            run.problem("disk-alarm", f"the full disk of {name} {what}")
        time.sleep(2 * junk.exists())
        junk.unlink(missing_ok=True)
    f["t1"] = now()
    shutdown(run, who | {"source": who["backup"], "target": who["backup2"]}, None, "lose-source-and-target")


def leave(run, who, mover):
    """When a server has exited after SIGTERM, others have complete copies: so its two fellow members may die at once."""
    name = who["source"]
    f = run.fault(f"term source {name}", [name], None, ends_at_next=True)
    run.terminate(name)
    run.demand_whole(f"{name} exited after SIGTERM", "left-early")
    run.strike("kill:backup kill:backup2", who, None, note=" (as it exited)")
    run.restart(name, "empty")
    f["t1"] = now()


def roll(run, who, mover, killed=None):
    """The documented rolling restart. With 'killed', each old server gets only 0.3 s to leave."""
    store, net = run.store, run.net
    for name in [*store.coordinators, *run.rng.sample(list(store.servers), len(store.servers)), *store.etcds]:
        f = run.fault(f"{'term, kill' if killed and name in store.servers else 'term'} and restart {name}", [name], None)
        if killed and name in store.servers:
            net.procs[name].terminate()
            time.sleep(run.rng.uniform(0, 0.3))
            run.kill_witnesses([name])
            net.procs[name].kill()
            net.procs[name].wait()
        else:
            run.terminate(name)
        run.restart(name)
        if name in store.servers:
            until(lambda: store.ready(name), min(run.deadline, now() + 60), f"{name}'s /readyz")
            run.demand_whole(f"{name}'s /readyz said 200", "ready-early")
            killed or run.command("rebalance")
        else:
            until(lambda: store.control_up() and store.status(), run.deadline, f"status after {name}")
        f["t1"] = now()


def start_again(run, names, wiped=()):
    for name in run.rng.sample(names, len(names)):
        run.restart(name, "empty" if name in wiped else "old")
        time.sleep(run.rng.choice((0, 0, 0.3)))


def shutdown(run, who, mover, *words):
    """`gimbal shutdown` under load, and a start in any order, perhaps with two disks lost. No operator, and nothing lost."""
    store, net = run.store, run.net
    if "cancel" in words:
        run.operate("cancel", "--no-wait")
        time.sleep(run.rng.uniform(0, 0.2))
    wiped = [who[r] for r in run.rng.sample(("source", "target", "backup", "backup2"), 2)] if "wipe" in words else []
    lost = [who["source"], who["target"]] if "lose-source-and-target" in words else wiped[:1]
    f = run.fault(" ".join(["shutdown", *(w for w in words if "lose" not in w), *(["without the disks of", *{*lost, *wiped}] if lost else [])]), store.servers, mover, style="beyond")
    if store.finish(store.admin("shutdown"), 30) is None:
        raise Problem("shutdown", "gimbal shutdown failed; see admin.log")
    for name in store.servers:
        run.terminate(name, signal=False)
    control = store.control if "everything" in words else []
    for name in control:
        run.terminate(name) if name in store.coordinators else run.kill(name)
    if wiped:  # one disk is lost, and another has a flipped byte
        data = bytearray((path := max(net.data(wiped[1]).rglob("*.log"), key=lambda p: p.stat().st_size)).read_bytes())
        data[len(data.rstrip(b"\0")) // 2] ^= 1
        path.write_bytes(data)
    start_again(run, [*store.servers, *control], lost)
    run.settle("shutdown")
    if wiped and path.name not in str([s["disk"]["alarms"] for s in run.status["servers"]]):
        run.problem("bad-file", f"status does not name {wiped[1]}'s damaged {path.name}")
    f["t1"] = now()


def power_cut(run, who, mover, then=None):
    """Every process dies at once. Nothing may be served until `gimbal recover`, which may lose only the last second."""
    store, net, names = run.store, run.net, [*run.store.servers, *run.store.control]
    f = run.fault("power cut", names, mover, style="beyond", t_cut=now())
    for name in names:
        net.procs[name].send_signal(signal.SIGSTOP)
    f["down"] = {name: {"t0": f["t0"], "t1": f["t0"] + 1} for name in names}
    run.kill(*names)
    time.sleep(0.3)  # for answers that were on their way
    f |= {"t_sure": now(), "t_asked": f["t1"]}
    run.order(forget=[*run.orders.get("forget", ()), (f["t_cut"] - 1.05, now() + 2)])
    start_again(run, names)
    until(lambda: (s := store.status()) and all(x["state"] == "up" for x in s["servers"]) and
          all(t["state"] == "unavailable" and t["disks"] for t in s["tablets"]), now() + 30, "status to list the disks", 0.1)
    time.sleep(2)
    (then or recover)(run, f, t_asked=now())


def recover(run, f, **fields):
    f |= fields
    if run.store.finish(run.store.admin("recover"), 60) is None:
        raise Problem("recover", "gimbal recover failed; see admin.log")
    run.demand_whole("gimbal recover returned")
    run.settle("recover")
    f["t1"] = now()


def headless(run, who, mover):
    """Every coordinator and all of etcd die. The servers must go on serving, and status must fail in time."""
    f = run.fault("kill every coordinator and etcd", run.store.control, mover)
    run.kill(*run.store.control)
    if run.store.status():
        run.problem("admin", "status answered with no coordinator")
    time.sleep(3)
    start_again(run, run.store.control)
    f["t1"] = now()


def etcd_lost(run, who, mover):
    """etcd comes back empty, and the servers serve on; then the documented way back, which loses nothing."""
    store = run.store
    def empty_etcd():
        run.kill(*store.etcds)
        for name in store.etcds:
            run.restart(name, "empty")
        until(store.etcd_leader, run.deadline, "an etcd leader")
    f = run.fault("etcd emptied", store.etcds, None, ends_at_next=True)
    empty_etcd()
    time.sleep(4)
    f["t1"], f = now(), run.fault("the way back", store.servers, None, style="beyond")
    for name in store.servers:
        run.net.procs[name].terminate()
    for name in [*store.servers, *store.coordinators]:
        run.terminate(name, signal=name in store.coordinators)
    empty_etcd()
    start_again(run, [*store.coordinators, *store.servers])
    until(lambda: (s := store.status()) and sum(x["state"] == "up" for x in s["servers"]) == len(store.servers), now() + 30, "all servers", 0.1)
    recover(run, f)
    run.command("balancer", "off")


def split(run, count):
    """Hands single slots to a backup, until the map has about that many tablets."""
    store, tablets = run.store, run.status["tablets"]
    address, step = store.coordinators[run.status["coordinator"]], 2 * 16384 / count
    def one(t):
        for i in range(int((t["slots"][1] - t["slots"][0]) / step)):
            slot = t["slots"][0] + 1 + int(i * step)
            cluster.fetch(address, "/v1/moves", {"slots": [slot, slot], "to": t["backups"][0]}, 10)
    with concurrent.futures.ThreadPoolExecutor(len(tablets)) as pool:
        list(pool.map(one, tablets))
    run.settle()
    if len(run.status["tablets"]) < 0.9 * count:
        raise Problem("rig", f"only {len(run.status['tablets'])} tablets could be made")


def machines(run, who, mover, *faults):
    """Faults that strike every server of a role's machine."""
    who, words, hit = dict(who), [], set()
    for fault, role in (word.split(":") for word in faults):
        for name in set(run.store.machine(who[role]) if who[role] in run.store.servers else [who[role]]) - hit:
            who[f"{role}-{name}"] = name
            words.append(f"{fault}:{role}-{name}")
            hit.add(name)
    run.strike(" ".join(words), who, mover)


def leave_machine(run, who, mover):
    """All servers of a machine are drained. If that succeeds, any two other machines may die at once."""
    names = run.store.machine(who["source"])
    f = run.fault(f"drain the machine of {who['source']}", [], None, ends_at_next=True)
    for p in [run.store.admin("drain", name) for name in names]:
        if run.store.finish(p, 60) is None:
            raise Problem("drain", f"draining {names} failed or hung ({p.returncode}); see admin.log")
    status = until(run.store.status, run.deadline, "status")
    if shared := [t for t in status["tablets"] if len({run.net.ip[s] for s in (t["owner"], *t["backups"])}) < 3]:
        run.problem("shared-machine", f"a drain succeeded, and left {shared[0]}")
    f["t1"] = now()
    machines(run, who, None, "kill:backup", "kill:backup2")
    for name in names:
        run.command("drain", name, "--cancel")


def zone(run, who, mover, fault):
    """Each tablet's copies are in three zones, so a whole zone may fail."""
    store = run.store
    if shared := [t for t in run.status["tablets"] if len({store.zone(s) for s in (t["owner"], *t["backups"])}) < 3]:
        run.problem("shared-zone", f"{len(shared)} tablets of a new cluster have two copies in a zone: {shared[0]}")
    names = [s for s in store.servers if store.zone(s) == store.zone(who["source"])]
    run.strike(" ".join(f"{fault}:{s}" for s in names), who | {s: s for s in names}, mover)
    run.settle()
    run.command("balancer", "on")
    try:
        until(lambda: (s := store.status()) and all(len({store.zone(n) for n in (t["owner"], *t["backups"])}) == 3 for t in s["tablets"]), now() + 60, "", 0.5)
    except Problem:
        run.problem("shared-zone", "60 s after a zone came back, the balancer has not parted the copies")
    run.command("balancer", "off")


def roles_now(run, who):
    """The roles in the round's tablet as they are at this moment."""
    s = until(run.store.status, run.deadline, "status")
    t = next(t for t in s["tablets"] if t["slots"][0] <= run.focus[run.orders["focus"]][0] <= t["slots"][1])
    one, two = run.rng.sample(t["backups"], 2)
    donor = run.rng.choice([d for d in t["donors"] if d not in (t["owner"], one, two)] or [two])
    return who | {"source": t["owner"], "backup": one, "backup2": two, "donor": donor, "old backup": two, "coordinator": s["coordinator"]}, t, s


def harass(run, who, command, faults, spared=()):
    """Faults in the midst of a recovery, and perhaps a move. Killed servers keep their disks, which may be the only copies."""
    def begun():
        return roles_now(run, who)[1]["state"] != "unavailable" or command.poll() is not None
    until(begun, now() + 30, "the recovery to begin", 0)
    time.sleep(run.rng.choice((0, 0, run.rng.uniform(0, 0.5))))
    who, t, s = roles_now(run, who)
    run.tally[f"struck a tablet that was {t['state']}"] += 1
    run.order(pins={f"stale{i}": [who[r], "backup" in r] for i, r in enumerate(("source", "source", "backup", "backup2"))})
    mover = None
    if "move" in faults:
        target = run.rng.choice([x["name"] for x in s["servers"] if x["state"] == "up" and x["name"] not in (t["owner"], *t["backups"], *spared)])
        mover = run.store.move(t["slots"], target, "new-backups" if sum(x["state"] == "up" for x in s["servers"]) > 5 else "default")
        time.sleep(run.rng.uniform(0, 0.1))
    words = {who[w.split(":")[1]]: w for w in faults if w != "move" and who[w.split(":")[1]] not in spared}
    dirs, run.dirs, first = run.dirs, itertools.repeat("old"), len(run.events)
    words and run.strike(" ".join(words.values()), who, None, f" (the tablet is {t['state']})")
    run.dirs = dirs
    nested = [e for e in run.events[first:] if e["e"] == "fault"]
    for e in nested:
        e |= {"style": "beyond", "alone": e.get("alone") if len(e.get("alone", ())) < 3 else []}
    if mover and run.store.finish(mover, 60) is None and mover.returncode != 1:
        run.problem("move-hung", f"a move in a recovery hung or crashed ({mover.returncode})")
    return nested


def again_until_whole(run, kind, *command):
    """'If a server fails during the recovery, run the command again.' It is run only while status shows unavailable slots."""
    limit = now() + 60
    while not ((s := run.store.status()) and s["healthy"]):
        if now() > limit:
            run.status = s
            raise Problem(kind, f"gimbal {command[0]}, repeated, did not make the cluster healthy in 60 s; see admin.log and last-status.json")
        if s and any(t["state"] == "unavailable" for t in s["tablets"]) and all(x["state"] == "up" for x in s["servers"]):
            time.sleep(2)
            run.say(f"{command[0]} again: {run.store.finish(run.store.admin(*command), 30)}"[:150])
            run.tally[f"{command[0]} again"] += 1
        time.sleep(0.3)
    run.settle(kind)


def recover_amid(run, who, mover, *faults):
    """A power cut, and faults during `gimbal recover`. Only the second before the cut may be lost, whatever follows."""
    def recover_harassed(run, f, **fields):
        f |= fields
        nested = harass(run, who, command := run.store.admin("recover"), faults)
        if run.store.finish(command, 60) is None and command.returncode != 1:
            run.problem("recover", f"gimbal recover hung or crashed ({command.returncode})")
        again_until_whole(run, "recover", "recover")
        for e in [f, *nested]:
            e["t1"] = now()
    power_cut(run, who, mover, recover_harassed)


def cut_again(run, who, mover, when):
    """A power cut, and another 'during' or just 'after' `gimbal recover`. Each may lose only its own last second."""
    def recover_and_cut(run, f, **fields):
        f |= fields
        command = run.store.admin("recover")
        until(lambda: command.poll() is not None or when == "during" and roles_now(run, who)[1]["state"] != "unavailable", now() + 60, "the recovery", 0)
        time.sleep(run.rng.uniform(0, 1.5))
        run.tally["cuts during a recovery" if command.poll() is None else "cuts after a recovery"] += 1
        command.kill()
        command.wait()
        power_cut(run, who, None)
        f["t1"] = now()
    power_cut(run, who, mover, recover_and_cut)


def accept_amid(run, who, mover, how, *faults):
    """All three copies of a tablet are lost, in a move its three donors; the loss is accepted under load, and faults follow.

    how: 'empty', 'older' or 'old', the disks that they return on before that; 'late', they return on their old disks during the refill;
    'wake', two were only paused, and wake during the refill.
    """
    store, net = run.store, run.net
    _, t, before = roles_now(run, who)
    names = run.rng.sample(lost := [n for n in dict.fromkeys([*t["donors"], t["owner"], *t["backups"]]) if n not in t["filling"]][:3], len(lost))
    paused = names[1:] * (how == "wake")
    f = run.fault(f"lose {' '.join(names)} ({how})", names, mover, style="beyond")
    f["may_lose"] = [u["slots"] for u in before["tablets"] if {u["owner"], *u["backups"]} <= set(names)] + [run.focus[run.orders["focus"]][:2]] * bool(mover)
    f["down"] = {name: {"t0": f["t0"], "t1": f["t1"]} for name in names}
    for name in names:
        net.procs[name].send_signal(signal.SIGSTOP)
    run.kill(*set(names) - set(paused))
    f |= {"t_round": run.round_began, "t_stopped": now()}
    time.sleep(0.3)
    f["t_sure"] = now()
    run.order(forget=[(0, now() + 8)])
    def bring_back():
        for name in names:
            net.procs[name].send_signal(signal.SIGCONT) if name in paused else run.restart(name, how if how in ("empty", "older") else "old")
            until(lambda: cluster.listening(store.servers[name]), run.deadline, f"{name} to listen")
            f["down"][name]["t1"] = now()
    how in ("empty", "older", "old") and bring_back()
    time.sleep(5)
    until(lambda: (s := store.status()) and all(t["state"] in ("ok", "unavailable") for t in s["tablets"]), now() + 60, "the other tablets' repair", 0.3)
    run.order(forget=[(0, now() + 3)])
    f |= {"t_accept": now(), "lost_slots": []}
    if (result := store.finish(command := store.admin("accept-loss", "0-16383", "--salvage", run.scratch / f"salvage{len(run.events)}"), 30)) is None:
        raise Problem("recover", "gimbal accept-loss failed; see admin.log")
    f |= {"t_accepted": now(), "lost_slots": result["slots"], "intact": result["intact"], "empty": result["lost"],
          "salvage": salvage.reads([pathlib.Path(saved["file"]) for saved in result["salvaged"]])}
    run.tally["keys salvaged"] += len(f["salvage"])
    run.say(f"accepted the loss of {result['slots']}")
    run.tally["losses accepted"] += bool(result["slots"])
    if how in ("late", "wake"):
        time.sleep(run.rng.choice((0, run.rng.uniform(0, 0.3))))
        bring_back()
    nested = harass(run, who, command, faults)
    again_until_whole(run, "recover", "accept-loss", "0-16383")
    for e in [f, *nested]:
        e["t1"] = now()
    time.sleep(2)


def long_pause(run, who, mover, *roles):
    """For longer than any ONCE outcome is kept. 'proxy' is p2; it stops a moment after the others, with retries under way."""
    f = run.fault(f"pause {' '.join(roles)} for 82 s", names := [(who | {"proxy": "p2"})[r] for r in roles], mover, down={})
    for name in names:
        f["down"][name] = {"t0": now(), "t1": f["t1"]}
        run.net.procs[name].send_signal(signal.SIGSTOP)
        time.sleep(0.3)
    time.sleep(82)
    run.order(cue=now())
    time.sleep(0.3)
    for name in names:
        run.net.procs[name].send_signal(signal.SIGCONT)
        f["down"][name]["t1"] = now()
    f["t1"] = now()
    time.sleep(5)


def step(run, who, mover, *words):
    """'role=seconds' sets that process's wall clock ahead or back for a few seconds. The other words are faults that strike meanwhile."""
    steps = [{"who": (who | {"proxy": "p1"})[role], "ahead": int(n), "t0": now(), "t1": run.deadline + 999} for role, n in (w.split("=") for w in words if "=" in w)]
    f = run.fault("step " + " ".join(f"{s['who']} {s['ahead']:+} s" for s in steps), [], mover, ends_at_next=True, steps=steps)
    run.steps += steps
    for s in steps:
        run.store.set_clock(s["who"], s["ahead"])
    time.sleep(3)
    faults = [w for w in words if "=" not in w]
    run.strike(" ".join(faults), who, mover) if faults else time.sleep(2)
    time.sleep(1)
    for s in steps:
        run.store.set_clock(s["who"], 0)
        s["t1"] = now()
    time.sleep(2)
    f["t1"] = now()


def churn(run, who, mover, *faults):
    """Short moves of random slots, about one a second, before, during and after any faults."""
    over = threading.Event()
    def keep_moving(rng):
        while not over.wait(rng.uniform(0.5, 2)):
            first = rng.randint(*rng.choice(run.focus)[:2])
            way = rng.choice(("default", "ownership-first", "copy-first"))
            done = run.store.finish(run.store.move((first, min(16383, first + 40)), rng.choice(list(run.store.servers)), way), 30)
            run.tally["short moves"] += done is not None
    (thread := threading.Thread(target=keep_moving, args=[random.Random(run.rng.random())], daemon=True)).start()
    time.sleep(4)
    faults and run.strike(" ".join(faults), roles_now(run, who)[0], None)
    time.sleep(3)
    over.set()
    thread.join()
    run.settle()
    time.sleep(3)


def swap(run, who, mover, which, *faults):
    """The documented rolling upgrade to the program under test, or the rollback. Half way, any faults strike the mixed cluster."""
    store, net = run.store, run.net
    program = store.program if which == "new" else os.path.abspath(run.args.older)
    servers = run.rng.sample(list(store.servers), len(store.servers))
    for name in [*store.coordinators, *servers] if which == "new" else [*servers, *store.coordinators]:
        f = run.fault(f"term {name}, and start the {which} program", [name], None)
        run.terminate(name)
        net.commands[name] = (program, *net.commands[name][1:])
        run.restart(name)
        if name in store.servers:
            until(lambda: store.ready(name), now() + 60, f"{name}'s /readyz")
            run.demand_whole(f"{name}'s /readyz said 200", "ready-early")
        else:
            until(lambda: store.control_up() and store.status(), run.deadline, f"status after {name}")
        f["t1"] = now()
        if name == servers[len(servers) // 2]:
            run.settle()
            for text in faults:
                run.round(text.replace("+", " "), run.rng.choice(("ownership-first", "copy-first", "through-backups")))


def drift(run, who, mover, roles, *faults):
    """The worst case for a lease: those who are about to be lost have the slowest clocks, and all others the fastest."""
    store, slow = run.store, {who[r] for r in roles.split("+")}
    for name in store.pieces:
        store.set_rate(name, store.fast if name not in slow else 0.3 if run.args.scenario == "clock-rates-wild" else store.slow)
    time.sleep(0.35)
    run.strike(" ".join(faults), who, mover)
    for name in slow:
        store.set_rate(name, store.slow)


def merges(run, who, mover, *faults):
    """Regions of the hot tablet are cut up, and moved, steered and cancelled just as their pieces merge again. A long move of
    another range is steered all the while, so that those of its pieces that have arrived merge under it."""
    store, end, ways = run.store, now() + 62, ("ownership-first", "through-backups", "copy-first")
    status = lambda: until(lambda: store.api("status"), now() + 30, "status")
    at = lambda n: next(t for t in status()["tablets"] if t["slots"][0] <= n <= t["slots"][1])
    def post(path, body):
        answer = store.api(path, body, 3)
        run.tally[f"{path.split('/')[-1]} {'refused' if answer is None else 'taken'}"] += 1
        return answer
    def wait(move, seconds):
        limit = now() + seconds
        while move and (state := (store.api(f"moves/{move['id']}") or {}).get("state", "running")) == "running":
            if now() > limit:
                return False
            time.sleep(0.1)
        return True
    def cut_up(rng, first, last, count):
        for n in sorted(rng.sample(range(first, last, 3), min(count, len(range(first, last, 3))))):
            t = at(n)
            for to in (t["backups"][0], t["owner"]):
                wait(post("moves", {"slots": [n, n + 1], "to": to}), 2)
    def steered(rng, first, last, rate, seconds, pause):
        t, up = at(first), [s["name"] for s in status()["servers"] if s["state"] == "up"]
        move = post("moves", {"slots": [first, last], "to": rng.choice([s for s in up if s not in (t["owner"], *t["backups"])]),
                              "way": rng.choice(ways), "new_backups": rng.random() < 0.3, "max_rate": rate})
        limit = now() + seconds
        for _ in range(55 if move else 0):
            time.sleep(rng.uniform(0, pause))
            if now() > limit or not post(f"moves/{move['id']}/way", {"way": rng.choice(ways)}):
                break
        if move and (rng.random() < 0.5 or seconds > 10):
            post(f"moves/{move['id']}/cancel", {})
        if not wait(move, 60):
            run.problem("move-hung", f"a steered move did not end in 60 s: {store.api('moves/%d' % move['id'])}")
    def region(rng, first, last):
        time.sleep(rng.uniform(0, 6))
        while now() < end - 12:
            before = now()
            cut_up(rng, first, last, 5)
            time.sleep(max(0, rng.uniform(before, now()) + 10 - now()))
            steered(rng, rng.randint(first, first + 15), rng.randint(last - 15, last), 60_000, 2.5, 0.15)
    def long_move(rng, first, last):
        while now() < end - 22:
            a, b = max(0, first - 60), min(16383, last + 60)
            a < first - 5 and cut_up(rng, a, first - 2, 8)
            b > last + 5 and cut_up(rng, last + 1, b - 1, 8)
            steered(rng, a, b, 60_000, rng.uniform(12, 18), 0.6)
    first, last, _ = run.focus[run.orders["focus"]]
    others = [t for t in run.focus if abs(t[0] - first) > 400]
    step = (last - first + 1) // 6
    jobs = [(region, first + i * step, first + (i + 1) * step - 1) for i in range(6)] + [(long_move, *t[:2]) for t in others[:1]]
    with concurrent.futures.ThreadPoolExecutor(len(jobs)) as pool:
        work = [pool.submit(job, random.Random(run.rng.random()), a, b) for job, a, b in jobs]
        time.sleep(10)
        if faults == ("stutter",):  # handovers take longer, so that merges and changes of way meet half done
            f = run.fault("stutter", list(store.servers), None, style="strain")
            while now() < end:
                (p := run.net.procs[run.rng.choice(list(store.servers))]).send_signal(signal.SIGSTOP)
                time.sleep(run.rng.uniform(0.03, 0.15))
                p.send_signal(signal.SIGCONT)
                time.sleep(run.rng.uniform(0, 0.1))
            f["t1"] = now()
        elif faults:
            for text in run.rng.sample(faults, len(faults)):
                if now() < end:
                    run.strike(text.replace("+", " "), roles_now(run, who)[0], None, hold=2)
                    until(lambda: (s := store.api("status")) and all(x["state"] == "up" for x in s["servers"]) and all(t["state"] in ("ok", "moving") for t in s["tablets"]), now() + 60, "the repair", 0.2)
                    time.sleep(run.rng.uniform(3, 8))
        for w in work:
            w.result()
    run.settle()
    logs = "".join((run.out / f"{c}.log").read_text() for c in store.coordinators)
    run.tally["merges"] = logs.count("become one tablet")
    if run.tally["merges"] < 10 or run.tally["way taken"] < 30:
        run.problem("too-few", f"{dict(run.tally)}")
