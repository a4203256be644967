#!/usr/bin/env python3
"""Under auctions at half load from a stock client, p99 in a default move exceeds 1.5 times its steady value.

This is a small version of `./dev bench move`. The servers are not pinned, so the figures mean little on a busy machine; the ratios of the
periods with no move, which it prints too, show the noise. With CONTROL=1 nothing moves.
"""
from rig_known import *

BENCH = f"{GIMBAL} bench --servers 127.0.0.1:{PORT} --keys 1000000 --auction 40 --json"
with Cluster("--no-disk", "--memory", "1G") as c:
    saturation = json.loads(sh(f"{BENCH} --load --duration 2"))["phases"]
    rate = max(phase["served_per_second"] for phase in saturation.values()) / 2
    tablet = c.api("status")["tablets"][0]
    slots = "{}-{}".format(*tablet["slots"])
    moves = [f"{GIMBAL} move {slots} --to {name} --at 127.0.0.1:{PORT + 400}" for name in (outsider(c, tablet), tablet["owner"])]
    events = " ".join(f"--event '{'sleep 0.5' if os.environ.get('CONTROL') else move}'" for move in moves)
    summary = json.loads(sh(f"{BENCH} --rate {rate} --moving {slots} {events} --repeat 3 --before 1 --after 0.5"))


def ratios(phase):
    found = (event["phases"][phase]["ratios"]["auctions"]["p99"] for event in summary["events"])
    return [float("inf") if ratio is None else round(ratio, 2) for ratio in found]


verdict(max(ratios("during")) > 1.5, f"at {rate:.0f} keys/s, the auctions' p99 over its value before was {ratios('during')} in moves, "
                                     f"and {ratios('control')} with none")
