"""Why an auction was late, from what its client saw and what the servers' threads did meanwhile.

journal/a-bad-day.md lists the causes. Samples are 4 ms apart, so one auction's cause may be wrong;
the shares of many are what counts.
"""

import collections
import dataclasses
import re
from collections.abc import Iterable

from .cpu_watch import SAMPLE_SECONDS, CpuWatch
from .events import DISTURBED, UNLUCKY_ZONE, Interval
from .plan import Plan

# Something explains a wait if it took this share of it.
EXPLAINING_SHARE = 0.4
# A thread that ran or queued for this share of the time had no time to spare.
SATURATED_SHARE = 0.9
DETOURS = {"left": "silent", "redirected": "redirected", "retried": "retried"}


@dataclasses.dataclass(frozen=True)
class LateAuction:
    """A line of `gimbal bench --late`, and where it came from."""

    due: float
    waited_us: int
    own_us: int
    server: str
    detour: str
    trouble: str
    zone: str | None
    # How many it stands for.
    weight: float

    @property
    def end(self) -> float:
        return self.due + self.waited_us / 1e6


class Causes:
    def __init__(self, plan: Plan, watch: CpuWatch) -> None:
        self._watch, self._gateway_port = watch, str(plan.gateway_port)
        self._zones = {server.host: server.zone for server in plan.servers}

    def _strain(self, host: str, role: str, late: LateAuction) -> str | None:
        """What kept that server's threads from working."""
        enough = EXPLAINING_SHARE * late.waited_us / 1e6
        uses = self._watch.uses(host, role, late.due, late.end)
        if not uses:
            return "down"
        if self._watch.stolen_seconds(late.due, late.end, host) >= enough:
            return "stolen"
        if any(use.queued >= enough for use in uses):
            return "awaited a CPU"
        if any(use.ran + use.queued >= SATURATED_SHARE * use.span for use in uses):
            return "busy"
        return None

    def _is_stalled(self, host: str, role: str, late: LateAuction) -> bool:
        """It was paused, or blocked in the kernel. One sample's stop may be only a late tick."""
        stop = self._watch.longest_stop(host, role, late.due, late.end)
        return stop >= max(EXPLAINING_SHARE * late.waited_us / 1e6, 1.5 * SAMPLE_SECONDS)

    def _of_the_network(self, when: Interval, host: str, late: LateAuction) -> str | None:
        if (late.zone == UNLUCKY_ZONE) == (self._zones[host] == UNLUCKY_ZONE):
            return None
        if when.name == "packet-loss" and late.due < when.at(DISTURBED):
            return "lost packets"
        return "server down" if when.name == "zone-loss" else None

    def of(self, when: Interval, late: LateAuction) -> str:
        if late.own_us >= EXPLAINING_SHARE * late.waited_us:
            return "generator"
        host, _, port = late.server.rpartition(":")
        if port == self._gateway_port:
            role = "gateway" if self._watch.has_gateway_threads(host) else "server"
            if strain := self._strain(host, role, late):
                return f"gateway {strain}"
            if self._is_stalled(host, role, late):
                return "gateway stalled"
            if late.detour != "none":
                return f"gateway {'silent' if late.detour == 'left' else 'hung up'}"
            # Only its error can say which server it waited for.
            host = next(iter(re.findall(r"([\d.]+):\d+", late.trouble)), "")
        if host in self._zones:
            # First, since a server that is always busy would seem to explain any wait.
            if cause := self._of_the_network(when, host, late):
                return cause
            if strain := self._strain(host, "server", late):
                return f"server {strain}"
            if self._is_stalled(host, "server", late):
                return "server stalled"
        if late.detour in DETOURS:
            return DETOURS[late.detour]
        others = {self._strain(other, "server", late) for other in self._watch.hosts}
        return next((f"a peer {strain}" for strain in ("stolen", "awaited a CPU", "busy")
                     if strain in others), "held")

    def count(self, when: Interval, auctions: Iterable[LateAuction]) -> dict[str, dict]:
        """By cause, commonest first: how many, and the middle one's seconds into the event."""
        by_cause = collections.defaultdict(list)
        for late in sorted(auctions, key=lambda late: late.due):
            if when.start <= late.due < when.end:
                by_cause[self.of(when, late)].append(late)
        counted = {cause: {"auctions": sum(late.weight for late in some),
                           "at": some[len(some) // 2].due - when.start}
                   for cause, some in by_cause.items()}
        return dict(sorted(counted.items(), key=lambda item: -item[1]["auctions"]))
