#!/usr/bin/python3
"""One of three zones loses power. redis-py, with a timeout of 2 s, gets no write through for longer than that. CONTROL=1 uses the proxy."""
# Takes: 20 s
# Needs: TUN
import redis
from rig_network import *

with Site(servers=9) as site:
    site.proxy()
    # redis-py 4.3 does not outlive the owner of slot 0, which is another bug.
    seed = site.status()["tablets"][0]["owner"]
    lost = min(set("abc") - {site.zone(seed)})
    client = redis.Redis(port=6379) if CONTROL else redis.RedisCluster(
        site.ip(seed), 7000, password=PASSWORD, ssl=True, ssl_ca_certs=f"{site.dir}/ca.pem", socket_timeout=2, socket_connect_timeout=2)

    def write_all():
        with contextlib.suppress(redis.RedisError, redis.exceptions.RedisClusterException):
            return all(client.set(f"k{i}", "v") for i in range(30))

    assert write_all()
    site.power_off(*(name for name in site.servers if site.zone(name) == lost))
    began = time.monotonic()
    until(write_all, 10)
    took = time.monotonic() - began
verdict(took > 2, f"writes stopped for {took:.1f} s")
