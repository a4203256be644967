#!/usr/bin/python3
"""A small ad exchange, with stock redis-py through `gimbal proxy`.

usage: exchange.py [host [port]]

It holds auctions until it is interrupted, and then checks its books. A visit puts the user in a
segment, which expires by itself. The best bid for one of the user's segments wins, unless the user
has seen that campaign too often, or its budget cannot pay. Both rules are Lua scripts, so any
number of bidders can share them.

Nothing here handles a move, a crash or a retry. The proxy does that, and applies each write once.
"""

import argparse
import random
import signal
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from redis import Redis  # type: ignore[import]

USERS, CAMPAIGNS, BIDDERS = 2000, 20, 4
SEGMENTS = ["cars", "food", "games", "travel"]
SEGMENT_SECONDS, DAY_SECONDS = 2, 86_400
# A user sees a campaign at most this often in a day.
FREQUENCY_CAP = 3

# Counts an impression, unless that would pass the cap. The user's counts are the fields of one
# hash, and each expires a day after its first impression. ARGV: the campaign, the cap, the seconds.
COUNT_IMPRESSION = """
    if tonumber(redis.call('HGET', KEYS[1], ARGV[1]) or 0) >= tonumber(ARGV[2]) then return 0 end
    redis.call('HINCRBY', KEYS[1], ARGV[1], 1)
    redis.call('HEXPIRE', KEYS[1], ARGV[3], 'NX', 'FIELDS', 1, ARGV[1])
    return 1"""

# Pays, unless the budget would fall below zero, and adds the user to the campaign's reach.
# KEYS: the budget and the reach, which share a slot. ARGV: the price and the user.
PAY = """
    if tonumber(redis.call('GET', KEYS[1])) < tonumber(ARGV[1]) then return 0 end
    redis.call('DECRBY', KEYS[1], ARGV[1])
    redis.call('PFADD', KEYS[2], ARGV[2])
    redis.call('EXPIRE', KEYS[2], redis.call('TTL', KEYS[1]), 'NX')
    return 1"""


class Sale(NamedTuple):
    user: int
    campaign: int
    cents: int


class Exchange:
    def __init__(self, gimbal: Redis) -> None:
        self.gimbal = gimbal
        self.count_impression = gimbal.register_script(COUNT_IMPRESSION)
        self.pay = gimbal.register_script(PAY)
        # Each run has keys of its own, which expire.
        self.run = f"exchange:{random.getrandbits(32):08x}"
        # In cents. The small ones run out within seconds.
        self.budgets = [500 * 2**campaign for campaign in range(CAMPAIGNS)]
        for campaign, budget in enumerate(self.budgets):
            offer = f"{SEGMENTS[campaign % len(SEGMENTS)]} {100 - 4 * campaign}"
            gimbal.set(self.campaign_key(campaign, "bid"), offer, ex=DAY_SECONDS)
            gimbal.set(self.campaign_key(campaign, "budget"), budget, ex=DAY_SECONDS)

    def user_key(self, user: int, part: str) -> str:
        return f"{self.run}:{{user:{user}}}:{part}"

    def campaign_key(self, campaign: int, part: str) -> str:
        return f"{self.run}:{{campaign:{campaign}}}:{part}"

    def visit(self, user: int) -> list[tuple[int, int]]:
        """Returns the bids for the user as (cents, campaign), the best first, in one round trip."""
        profile, batch = self.user_key(user, "segments"), self.gimbal.pipeline(transaction=False)
        batch.execute_command(
            "HSETEX", profile, "EX", SEGMENT_SECONDS, "FIELDS", 1, random.choice(SEGMENTS), 1
        )
        batch.hkeys(profile)
        batch.mget([self.campaign_key(campaign, "bid") for campaign in range(CAMPAIGNS)])
        _, segments, offers = batch.execute()
        bids = [
            (int(cents), campaign)
            for campaign, (segment, cents) in enumerate(map(str.split, offers))
            if segment in segments
        ]
        return sorted(bids, reverse=True)

    def hold_auctions(self, stopping: threading.Event) -> tuple[Counter[str], list[Sale]]:
        events: Counter[str] = Counter()
        sales = []
        while not stopping.is_set():
            # A few users come far more often than the rest.
            user = int(USERS * random.random() ** 4)
            seen = self.user_key(user, "seen")
            events["auctions"] += 1
            for cents, campaign in self.visit(user)[:5]:
                account = [self.campaign_key(campaign, part) for part in ("budget", "reach")]
                # The user and the campaign are in different slots. So the impression is counted
                # first, and given back if it is not paid for.
                if not self.count_impression([seen], [campaign, FREQUENCY_CAP, DAY_SECONDS]):
                    events["capped"] += 1
                elif not self.pay(account, [cents, user]):
                    events["unpaid"] += 1
                    self.gimbal.hincrby(seen, str(campaign), -1)
                else:
                    sales.append(Sale(user, campaign, cents))
                    break
        return events, sales

    def find_mistakes(self, sales: list[Sale]) -> Iterator[str]:
        """Compares what the bidders were told with what is stored, and with the rules."""
        for (user, campaign), count in Counter(sale[:2] for sale in sales).items():
            stored = int(self.gimbal.hget(self.user_key(user, "seen"), str(campaign)) or 0)
            if count > FREQUENCY_CAP or count != stored:
                yield f"user {user} saw campaign {campaign} {count} times; the store has {stored}"
        for campaign, budget in enumerate(self.budgets):
            own = [sale for sale in sales if sale.campaign == campaign]
            sold, users = sum(sale.cents for sale in own), len({sale.user for sale in own})
            left = int(self.gimbal.get(self.campaign_key(campaign, "budget")) or 0)
            reach = self.gimbal.pfcount(self.campaign_key(campaign, "reach"))
            if left < 0 or budget - left != sold:
                yield f"campaign {campaign} bought for {sold} cents, and has {left} of {budget}"
            if abs(reach - users) > 2 + users / 20:
                yield f"campaign {campaign} reached {users} users; the store has {reach}"


def main() -> int:
    parser = argparse.ArgumentParser(description="Holds auctions through a Gimbal proxy.")
    parser.add_argument("host", nargs="?", default="127.0.0.1")
    parser.add_argument("port", nargs="?", type=int, default=6379)
    address = parser.parse_args()
    exchange = Exchange(Redis(address.host, address.port, decode_responses=True))
    stopping = threading.Event()
    signal.signal(signal.SIGINT, lambda *_: stopping.set())
    print("Holding auctions. Move some slots or kill a server, and then press Ctrl-C.", flush=True)
    with ThreadPoolExecutor(BIDDERS) as pool:
        bidders = [pool.submit(exchange.hold_auctions, stopping) for _ in range(BIDDERS)]
        while not any(bidder.done() for bidder in bidders):
            time.sleep(0.1)
        stopping.set()
    events: Counter[str] = sum((bidder.result()[0] for bidder in bidders), Counter())
    sales = [sale for bidder in bidders for sale in bidder.result()[1]]
    print(
        f"{events['auctions']} auctions, {len(sales)} sales, {events['capped']} bids capped, "
        f"{events['unpaid']} bids beyond their budget"
    )
    mistakes = list(exchange.find_mistakes(sales))
    print("\n".join(mistakes) or "The books balance, and no cap or budget was exceeded.")
    return 1 if mistakes else 0


if __name__ == "__main__":
    sys.exit(main())
