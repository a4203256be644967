"""redis-py through the proxy. A WATCH gets TRYAGAIN in a slow failover, so redis-py watches nothing and sends no UNWATCH.
Later, on the healthy cluster, a plain MULTI/EXEC on another key of that slot takes that pooled connection, and gets nil."""
from pathlib import Path

import redis
from rig_proxy import *

LATER_KEY = os.environ.get("LATER_KEY", "{budget}visits")
private_network()
with Cluster() as c, Proxy() as proxy:
    client = redis.Redis(port=proxy.port)
    client.set("budget", 100)
    paused = [] if CONTROL else [c.pid(c.tablet("budget")["owner"]), c.pid("c1")]
    for pid in paused:
        os.kill(pid, signal.SIGSTOP)
    # A thread may go on serving for a moment after the signal has been sent.
    wait_for("the pause", lambda: all("T (stopped)" in status.read_text()
                                      for pid in paused for status in Path(f"/proc/{pid}/task").glob("*/status")))
    try:
        with client.pipeline() as pipe:
            first = pipe.watch("budget")
    except redis.ResponseError as error:
        first = str(error)[:11]
    for pid in paused:
        os.kill(pid, signal.SIGCONT)
    assert CONTROL or first is not True, "the WATCH got no error"
    time.sleep(2)
    wait_for("health", lambda: c.api("status")["healthy"])
    try:
        later = client.pipeline().incr(LATER_KEY).execute()
    except redis.WatchError as error:
        later = repr(error)
verdict(later != [1], f"WATCH got {first}; a later MULTI, INCR {LATER_KEY}, EXEC with no WATCH got {later}")
