"""The events of the day.

No machine sends another a command. Every machine runs each event's function at the time that the
timetable gives, and does the part of it that is its own.
"""

import dataclasses
import json
import signal
import time
from collections.abc import Callable

from ..rig.generator import GENERATOR, UNEVEN_VALUES
from .machine import Machine, holds_by, sleep_until
from .plan import ZONES, Plan, Server
from .system import System

# A disturbance takes this share of its event's time. The rest shows the recovery.
DISTURBED = 0.7
UNLUCKY_ZONE = ZONES[-1]
LOST_PERCENT = 3
# A rolling restart is the same step for each server, so a few show what all would.
RESTARTS = 3
RELOAD_PIPELINES = 16
# A zone's bidders get their traffic again after this share of its return.
BIDDERS_RETURN = 0.6

# Ranges with keys of their own: their slots, and their traffic beside the other records' 1.
VIRAL_SLOTS, VIRAL_SHARE = "12000-12000", 0.1
REGION_SLOTS, REGION_SHARE = ("15360-16383", "9216-10239"), 0.3
RELOADED_SLOTS = "1-16383"


@dataclasses.dataclass(frozen=True)
class Interval:
    """An event's place in the timetable, in Unix time."""

    name: str
    start: float
    end: float

    def at(self, share: float) -> float:
        return self.start + share * (self.end - self.start)


def _reloaded_range(plan: Plan) -> str:
    return f"{RELOADED_SLOTS},keys={plan.records // 20 + 1}"


def extra_ranges(plan: Plan) -> list[str]:
    """For --range: the viral key, the regions, and the records that are reloaded."""
    regions = (f"{slots},keys={plan.records // 100 + 1}" for slots in REGION_SLOTS)
    return [f"{VIRAL_SLOTS},keys=1", *regions, _reloaded_range(plan)]


def waking_ranges(plan: Plan, when: Interval, origin: float) -> list[str]:
    """Those that get traffic in this event, for a generator whose time counts from `origin`."""
    def awake(keys: str, share: float, since: float, until: float, ramp: float) -> str:
        return (f"{keys},share={share},from={when.at(since) - origin},"
                f"until={when.at(until) - origin},ramp={when.at(ramp) - when.start}")

    viral, east, west, _ = extra_ranges(plan)
    return {"viral": [awake(viral, VIRAL_SHARE, 0, DISTURBED, 0)],
            "regions": [awake(east, REGION_SHARE, 0, 0.5, 0.1),
                        awake(west, REGION_SHARE, 0.4, 0.9, 0.1)]}.get(when.name, [])


def _restarted(system: System) -> list[Server]:
    return system.plan.members[2:2 + RESTARTS]


def _crashed(system: System) -> list[Server]:
    return [system.plan.members[0], system.move_target]


def _unlucky(system: System) -> list[Server]:
    return [server for server in system.plan.servers if server.zone == UNLUCKY_ZONE]


def _only_traffic(machine: Machine, system: System, when: Interval) -> None:
    pass


def _transfer(machine: Machine, system: System, when: Interval) -> None:
    if machine.is_control:
        megabytes = (system.move if when.name == "move" else system.drain)(when.at(0.95)) / 1e6
        seconds, ended = time.time() - when.start, time.time() < when.at(0.95)
        machine.note(f"{megabytes:,.0f} MB at {megabytes / seconds:,.0f} MB/s"
                     + ("" if ended else ", NOT FINISHED"))


def _reload(machine: Machine, system: System, when: Interval) -> None:
    """An unthrottled job overwrites a twentieth of the records, which no bidder reads."""
    if machine.is_control:
        summary = machine.scratch / "reload.json"
        machine.launch(
            "reload", GENERATOR, "bench", "--servers", machine.plan.seeds, *UNEVEN_VALUES,
            "--range", _reloaded_range(machine.plan), "--writes", 1, "--batch", 1000,
            "--concurrency", RELOAD_PIPELINES, "--connections", RELOAD_PIPELINES, "--remember", 1,
            "--warmup", 0, "--duration", when.at(DISTURBED) - when.start,
            *["--yield"] * machine.plan.marked_reload, "--summary", summary).wait()
        served = json.loads(summary.read_text())["phases"]["before"]["served_per_second"]
        machine.note(f"{served / 1e3:,.0f}K writes/s")


def start_again(machine: Machine, system: System) -> None:
    assert machine.server
    while machine.pid("server"):
        time.sleep(0.02)
    system.start_server(machine.server)


def _restart(machine: Machine, system: System, when: Interval) -> None:
    """Each has a share of the time, and goes only if the one before is ready and all is whole."""
    chosen = _restarted(system)
    if not machine.server or machine.server not in chosen:
        return
    server, turn = machine.server, chosen.index(machine.server)
    sleep_until(when.at(turn / RESTARTS))
    if not holds_by(when.at((turn + 0.8) / RESTARTS),
                    lambda: all(map(system.is_serving, chosen)) and system.is_replicated()):
        raise OSError(f"{server.name} missed its turn")
    began = time.time()
    system.hand_over(when.end)
    machine.signal("server", signal.SIGTERM)
    start_again(machine, system)
    ready = holds_by(when.end, lambda: system.is_serving(server))
    outcome = f"{time.time() - began:.1f} s" if ready else "NOT READY"
    machine.note(f"{server.name} {outcome}")


def _crashes(machine: Machine, system: System, when: Interval) -> None:
    """The source and the target of a move die at once, and come back later."""
    moment = when.at(0.1)
    if machine.is_control:
        system.be_moving_at(moment)
    elif machine.server in _crashed(system):
        if system.has_lost_copies():
            raise OSError("copies were already missing")
        sleep_until(moment)
        machine.signal("server", signal.SIGKILL)
        sleep_until(when.at(0.5))
        start_again(machine, system)


def _drop_between_zones(machine: Machine, system: System, percent: int) -> None:
    """Both ways between the unlucky zone and all other machines."""
    plan = machine.plan
    inside = [address for index, address in enumerate(plan.addresses)
              if plan.zone_of(index) == UNLUCKY_ZONE]
    outside = [address for address in plan.addresses if address not in inside]
    if not plan.router:
        machine.drop_packets(outside if machine.address in inside else inside, percent)
    elif machine.is_control:
        machine.drop_in_router(inside, outside, percent)


def _packet_loss(machine: Machine, system: System, when: Interval) -> None:
    _drop_between_zones(machine, system, LOST_PERCENT)
    sleep_until(when.at(DISTURBED))
    _drop_between_zones(machine, system, 0)


def _zone_loss(machine: Machine, system: System, when: Interval) -> None:
    """Like a loss of power: nobody hears that its connections have ended."""
    try:
        _drop_between_zones(machine, system, 100)
    finally:
        if machine.server in _unlucky(system):
            # The other machines' filters must be in place first.
            time.sleep(0.2)
            machine.signal("server", signal.SIGKILL)


def _zone_return(machine: Machine, system: System, when: Interval) -> None:
    try:
        _drop_between_zones(machine, system, 0)
    finally:
        if machine.server in _unlucky(system) and not machine.pid("server"):
            start_again(machine, system)


@dataclasses.dataclass(frozen=True)
class Event:
    units: int
    play: Callable[[Machine, System, Interval], None]
    # The servers that need not answer meanwhile.
    victims: Callable[[System], list[Server]] = lambda system: []
    rate_share: float = 1
    more_units_if_zoned: int = 0


EVENTS = {
    "steady": Event(2, _only_traffic),
    "viral": Event(2, _only_traffic),
    "regions": Event(3, _only_traffic),
    "move": Event(2, _transfer),
    "drain": Event(2, _transfer),
    "reload": Event(2, _reload),
    # A server goes on for 5 s after its handover if there are gateways, as those days have.
    "restart": Event(4, _restart, _restarted, more_units_if_zoned=2),
    "crashes": Event(3, _crashes, _crashed),
    "packet-loss": Event(2, _packet_loss, _unlucky),
    # Unless the bidders are in zones, the load is the same share of what two zones can do.
    "zone-loss": Event(3, _zone_loss, _unlucky, 2 / 3),
    "zone-return": Event(3, _zone_return, _unlucky, 2 / 3),
}


def traffic_shares(when: Interval, zone: str | None) -> list[tuple[float, float]]:
    """The moments of this event at which that zone's bidders get another multiple of their rate."""
    if zone is None:
        return [(when.start, EVENTS[when.name].rate_share)]
    after_the_loss = 0 if zone == UNLUCKY_ZONE else len(ZONES) / (len(ZONES) - 1)
    return {"zone-loss": [(when.start, after_the_loss)],
            "zone-return": [(when.at(BIDDERS_RETURN), 1.0)]}.get(when.name, [])


def timetable(plan: Plan, start: float) -> list[Interval]:
    table = []
    for name in plan.events.split(",") if plan.events else EVENTS:
        if name not in EVENTS:
            raise SystemExit(f"'{name}' is not one of the events: {', '.join(EVENTS)}")
        units = EVENTS[name].units + plan.zoned * EVENTS[name].more_units_if_zoned
        table.append(Interval(name, start, start + units * plan.unit))
        start = table[-1].end
    return table
