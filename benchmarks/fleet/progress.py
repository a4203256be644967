"""How long some tablets take to be copied, beside what bare streams would need."""

import collections
import time
from collections.abc import Iterable

from .report import ends


def holders(tablet: dict) -> set[str]:
    return {tablet["owner"], *tablet["backups"], *tablet["donors"]}


def slots_of(tablet: dict) -> range:
    return range(tablet["slots"][0], tablet["slots"][1] + 1)


class Progress:
    """Follows the tablets of these slots by the coordinator's status, while they fill."""

    def __init__(self, slots: Iterable[int], gone: Iterable[str]) -> None:
        self._began, self._slots, self._gone = time.time(), set(slots), set(gone)
        # By filler and slot, since a tablet may be split on its way.
        self._bytes: dict[tuple[str, int], float] = {}
        self._filled_until: dict[tuple[str, int], float] = {}
        self._last_copies: dict[str, dict[int, float]] = collections.defaultdict(dict)
        self._have_held: dict[int, set[str]] = collections.defaultdict(set)
        self._donors: set[str] = set()
        self._one_copy_until = 0.0

    def note(self, tablets: list[dict]) -> list[dict]:
        """Returns those that it follows."""
        now = time.time() - self._began
        followed = [each for each in tablets if not self._slots.isdisjoint(slots_of(each))]
        for each in (each for each in followed if each["filling"] and not each["queued"]):
            complete = holders(each) - set(each["filling"]) - self._gone
            for slot in slots_of(each):
                size = each["bytes"] / len(slots_of(each))
                self._have_held[slot].update(complete, each["absentees"])
                # A stand-in copies nothing, and a member that comes back only what it missed.
                for name in set(each["filling"]) - set(each["stand_ins"]) - self._have_held[slot]:
                    self._donors |= complete
                    self._bytes[name, slot] = max(self._bytes.get((name, slot), 0), size)
                    self._filled_until[name, slot] = now
                if len(complete) == 1:
                    self._one_copy_until = now
                    self._last_copies[min(complete)][slot] = size
        return followed

    def by_filler(self) -> dict[str, tuple[float, float]]:
        """Its megabytes, and when it had them."""
        fillers: dict[str, tuple[float, float]] = {}
        for (name, slot), size in self._bytes.items():
            megabytes, until = fillers.get(name, (0, 0))
            fillers[name] = megabytes + size / 1e6, max(until, self._filled_until[name, slot])
        return fillers

    def figures(self, stream: float, servers: int) -> dict:
        """A limit is the bytes over one stream for each server at the narrower end."""
        fillers, size = self.by_filler(), sum(self._bytes.values())
        last_copies = max((sum(each.values()) for each in self._last_copies.values()), default=0)
        narrower = max(min(len(self._donors), len(fillers)), 1)
        # With one filler, the slots show whether there was a tail.
        times = ([until for _, until in fillers.values()] if len(fillers) > 1
                 else list(self._filled_until.values()))
        figures = {"took s": time.time() - self._began, "MB": size / 1e6,
                   "limit s": max(size / narrower, last_copies) / stream,
                   "with all servers s": size / servers / stream, "donors": len(self._donors),
                   "fillers": len(fillers), **ends(times or [0.0])}
        if last_copies:
            figures |= {"two copies s": self._one_copy_until, "their limit s": last_copies / stream}
        return figures
