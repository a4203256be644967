#!/usr/bin/python3
"""ruby-redis 4.8 in cluster mode. Its WATCH is taken; the slot moves; a write before its MULTI follows MOVED, and the transaction runs
unwatched at the new owner, over another's write. No connection breaks. CONTROL=1 leaves the move out."""
# Takes: 5 s
# Safe: the proxy
from rig_proxy import PROXY_PORT, Proxy
from rig_users import *

WHERE = f"port: {PROXY_PORT}" if SAFE else f"cluster: ['redis://127.0.0.1:{PORT}']"
RUBY = f"""require 'redis'; $stdout.sync = true; r = Redis.new({WHERE}, reconnect_attempts: 0); $stdin.gets
begin; r.watch('{{k}}a') {{ v = r.get('{{k}}a').to_i; puts v; $stdin.gets; price = r.incr('{{k}}price')
  p r.multi {{ |m| m.set('{{k}}a', v - price) }} }}; rescue => e; p e; end"""

with DefaultCluster() as cluster, Proxy():
    def ask_owner(*words):
        with cluster.connect(cluster.tablet("k")["owner"]) as link:
            return link.call(*words)
    assert ask_owner("MSET", "{k}a", 100, "{k}price", 1) == "+OK"
    ask = talk_to("ruby", "-e", RUBY)
    assert ask("") == "100"
    move_about(cluster, "k", 1)
    assert ask_owner("DECRBY", "{k}a", 50) == ":50"
    result, left = ask(""), ask_owner("GET", "{k}a")
    verdict(left != b"50", f"EXEC gave {result}, and the key, which should have 50, has {left}")
