#!/usr/bin/python3
"""The C++ client takes a proxy's map, with its tag, and then believes no reply, since a proxy refuses GIMBAL CLUSTER. So `restore`,
`import` and a second proxy fail through a proxy, as they did not in 0.2.0. The control names a server."""
# Takes: 21 s
from concurrent.futures import ThreadPoolExecutor
from rig_proxy import PROXY_PORT, Proxy
from rig_tools import *

with Local("--no-disk", servers=3) as cluster, Proxy() as proxy, Redis() as redis:
    at = f"127.0.0.1:{PORT if CONTROL else PROXY_PORT}"
    proxy.ask("SET", "saved", 1), redis.call("SET", "imported", 1)
    must("backup", f"{cluster.dir}/backup", *SERVERS)
    proxy.ask("DEL", "saved")
    with ThreadPoolExecutor() as pool:
        tools = list(pool.map(lambda words: run(*words, "--servers", at),
                              [["restore", f"{cluster.dir}/backup"], ["import", "--redis", redis.address]]))
    with Proxy(port=PORT + 380, seeds=at) as outer:
        reply = outer.ask("INCR", "count")
    stored = proxy.ask("MGET", "saved", "imported", "count")
verdict(any(code for code, _ in tools) or reply != ":1", f"restore and import: {tools}; INCR: {reply}; stored: {stored}")
