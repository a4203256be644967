#!/usr/bin/python3
"""Servers send ioredis to the proxy for WATCH. When that is restarted with SIGTERM, ioredis reconnects silently and
sends the transaction with no watch, which overwrites an acknowledged write."""
# Takes: 3 s
# Needs: NODE_PATH
from rig_users import *


def start_proxy():
    proxy = subprocess.Popen([GIMBAL, "proxy", "--servers", f"127.0.0.1:{PORT}", "--port", str(PORT + 300)],
                             stderr=subprocess.DEVNULL)
    time.sleep(1)
    return proxy


with DefaultCluster() as cluster:
    cluster.ask_owner("SET", "budget:42", 100)
    proxy = start_proxy()
    try:
        ask = talk_to("node", "watcher.cjs", PORT + 300)
        if (read := ask("watch")) != "100":
            verdict(False, f"refused: {read}")
        cluster.ask_owner("DECRBY", "budget:42", 70)
        if not CONTROL:
            proxy.terminate()
            proxy.wait()
            proxy = start_proxy()
        outcome = ask("spend")
        verdict(outcome == "applied", f"after another client spent 70 of 100, EXEC for 60 more was {outcome}; "
                                      f"{int(cluster.ask_owner('GET', 'budget:42'))} is left")
    finally:
        proxy.kill()
