#!/usr/bin/python3
"""A small ad exchange, with stock redis-py through `gimbal proxy`. It holds auctions until it is interrupted, and then checks its books.

usage: exchange.py [host [port]]

An auction reads the user's features and every campaign's bid. The best bid wins, if the user has not seen that campaign too often
and the campaign is not spending too fast. Both rules are Lua scripts, so any number of bidders can share them.
Nothing here handles a move, a crash or a retry. The proxy does that, and applies each write once.
"""

import random
import signal
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from redis import Redis

USERS, CAMPAIGNS, BIDDERS = 2000, 20, 4
TOPICS = ["cars", "food", "games", "travel"]
# A user sees a campaign at most this often in a day.
FREQUENCY_CAP, DAY_SECONDS = 3, 86_400
# Each campaign's budget is spread evenly over the day.
BUDGET_CENTS = 400 * DAY_SECONDS

gimbal = Redis(sys.argv[1] if len(sys.argv) > 1 else "127.0.0.1", int(sys.argv[2]) if len(sys.argv) > 2 else 6379,
               decode_responses=True)
# Each run has keys of its own, which expire.
RUN = f"exchange:{random.getrandbits(32):08x}"

# Counts an impression, unless that would pass the cap. KEYS: the count. ARGV: the cap, and the seconds that it covers.
count_impression = gimbal.register_script("""
    if tonumber(redis.call('GET', KEYS[1]) or 0) >= tonumber(ARGV[1]) then return 0 end
    redis.call('INCR', KEYS[1])
    redis.call('EXPIRE', KEYS[1], ARGV[2], 'NX')
    return 1""")

# Spends, unless the campaign would then be ahead of an even pace. KEYS: its account. ARGV: the price.
spend = gimbal.register_script("""
    local budget, began, seconds, spent = unpack(redis.call('HMGET', KEYS[1], 'budget', 'began', 'seconds', 'spent'))
    local now = redis.call('TIME')
    local allowed = budget * math.min(1, (now[1] + now[2] / 1e6 - began) / seconds)
    if spent + ARGV[1] > allowed then return 0 end
    redis.call('HINCRBY', KEYS[1], 'spent', ARGV[1])
    return 1""")


def seen_key(user, campaign):
    return f"{RUN}:seen:{user}:{campaign}"


def load():
    """Returns the time at which the campaigns began."""
    began, batch = gimbal.time()[0], gimbal.pipeline(transaction=False)
    for user in range(USERS):
        batch.hset(f"{RUN}:user:{user}", mapping={topic: random.random() for topic in TOPICS})
        batch.expire(f"{RUN}:user:{user}", DAY_SECONDS)
    for campaign in range(CAMPAIGNS):
        batch.set(f"{RUN}:bid:{campaign}", f"{random.choice(TOPICS)} {random.randint(20, 100)}", ex=DAY_SECONDS)
        batch.hset(f"{RUN}:account:{campaign}",
                   mapping={"budget": BUDGET_CENTS, "began": began, "seconds": DAY_SECONDS, "spent": 0})
        batch.expire(f"{RUN}:account:{campaign}", DAY_SECONDS)
    batch.execute()
    return began


def ranked_bids(user):
    """(cents, campaign), the best first. One round trip reads keys from all over the cluster."""
    batch = gimbal.pipeline(transaction=False)
    batch.hgetall(f"{RUN}:user:{user}").mget(f"{RUN}:bid:{campaign}" for campaign in range(CAMPAIGNS))
    interests, bids = batch.execute()
    return sorted(((1 + int(float(interests[topic]) * int(cents)), campaign)
                   for campaign, (topic, cents) in enumerate(map(str.split, bids))), reverse=True)


def bid(stopping):
    """Holds auctions. Returns a count of what happened, and the sales as (user, campaign, cents)."""
    events, sales = Counter(), []
    while not stopping.is_set():
        # A few users come far more often than the rest.
        user = int(USERS * random.random() ** 4)
        events["auctions"] += 1
        for cents, campaign in ranked_bids(user)[:5]:
            # The two keys are in different slots, so the impression is counted first, and given back if it is not paid for.
            if not count_impression([seen_key(user, campaign)], [FREQUENCY_CAP, DAY_SECONDS]):
                events["capped"] += 1
            elif not spend([f"{RUN}:account:{campaign}"], [cents]):
                events["paced"] += 1
                gimbal.decr(seen_key(user, campaign))
            else:
                sales.append((user, campaign, cents))
                break
    return events, sales


def find_mistakes(sales, began):
    """Compares what the bidders were told with what is stored, and with the rules."""
    impressions = Counter((user, campaign) for user, campaign, _ in sales)
    for pair, count in impressions.items():
        if count > FREQUENCY_CAP or count != int(gimbal.get(seen_key(*pair))):
            yield f"user {pair[0]} saw campaign {pair[1]} {count} times, and the store says {gimbal.get(seen_key(*pair))}"
    allowed = BUDGET_CENTS * (gimbal.time()[0] + 1 - began) / DAY_SECONDS
    for campaign in range(CAMPAIGNS):
        sold = sum(cents for _, buyer, cents in sales if buyer == campaign)
        spent = int(gimbal.hget(f"{RUN}:account:{campaign}", "spent"))
        if spent != sold or spent > allowed:
            yield f"campaign {campaign} was sold {sold} cents, was charged {spent}, and was allowed {allowed:.0f}"


def main():
    began, stopping = load(), threading.Event()
    signal.signal(signal.SIGINT, lambda *_: stopping.set())
    print("Holding auctions. Move some tablets or kill a server, and then press Ctrl-C.", flush=True)
    with ThreadPoolExecutor(BIDDERS) as pool:
        bidders = [pool.submit(bid, stopping) for _ in range(BIDDERS)]
        while not any(bidder.done() for bidder in bidders):
            time.sleep(0.1)
        stopping.set()
    events = sum((bidder.result()[0] for bidder in bidders), Counter())
    sales = [sale for bidder in bidders for sale in bidder.result()[1]]
    print(f"{events['auctions']} auctions, {len(sales)} sales, {events['capped']} bids capped, {events['paced']} bids paced")
    mistakes = list(find_mistakes(sales, began))
    print("\n".join(mistakes) or "The books balance, and no cap or budget was exceeded.")
    return 1 if mistakes else 0


if __name__ == "__main__":
    sys.exit(main())
