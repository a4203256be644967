"""Compares the three copies of every slot, once the clients have stopped."""

import concurrent.futures
import time
from typing import Any, Callable, Iterator

import client

SLOTS, TRIES = 16384, 5


def compare(server: str, ask: Callable[..., Any] = client.ask) -> Iterator[tuple[str, str]]:
    """By that server's map, each slot must have three complete and equal copies on three hosts.

    Keys may be expiring, and tablets merging, so the slots that fail are asked about again.
    """

    def digests_of(tablet: list[Any]) -> list[Any]:
        first, last, _, members, *_ = tablet
        addresses = (f"{host}:{port}" for host, port, *_ in members)
        return [ask(at, "GIMBAL", "DIGEST", first, last, timeout=5) for at in addresses]

    left = dict.fromkeys(range(SLOTS), ("rig", "is in no map"))
    for attempt in range(TRIES):
        time.sleep(0.3 * bool(attempt))
        tablets = (ask(server, "GIMBAL", "MAP", timeout=2) or [0, []])[1]
        tablets = [t for t in tablets if any(n in left for n in range(t[0], t[1] + 1))]
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            answers = list(pool.map(digests_of, tablets))
        for (first, last, _, members, *_), digests in zip(tablets, answers):
            for n in (n for n in range(first, last + 1) if n in left):
                mine = [d[n - first] if d else None for d in digests]
                if len(mine) != 3 or None in mine or len(set(mine)) > 1:
                    left[n] = "copies", f"has the digests {mine} at {members}"
                elif len({host for host, *_ in members}) < 3:
                    left[n] = "shared-machine", f"is on fewer than three machines: {members}"
                else:
                    del left[n]
        if not left:
            return
    for kind in sorted({kind for kind, _ in left.values()}):
        slots = [n for n in left if left[n][0] == kind]
        yield kind, f"{len(slots)} slots fail; slot {slots[0]} {left[slots[0]][1]}"
