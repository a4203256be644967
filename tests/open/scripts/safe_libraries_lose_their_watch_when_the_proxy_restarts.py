#!/usr/bin/python3
"""ruby-redis 4.8 with its defaults, and plain redis-py with health_check_interval, lose their WATCH when the proxy crashes and is
started again. Their EXEC overwrites another's write. CONTROL=1 leaves the crash out."""
# Takes: 8 s
# Needs: NEW_PYTHON
# Safe: reconnect_attempts: 0
from rig_proxy import *
from rig_users import SAFE, talk_to

RUBY = f"""require 'redis'; $stdout.sync = true; r = Redis.new(port: {PROXY_PORT}{", reconnect_attempts: 0" * SAFE}); $stdin.gets
begin; r.watch('k') {{ v = r.get('k').to_i; puts v; $stdin.gets; p r.multi {{ |m| m.set('k', v - 1) }} }}; rescue => e; p e; end"""
PYTHON = f"""import redis
p = redis.Redis(port={PROXY_PORT}, health_check_interval={0 if SAFE else 1}).pipeline(); input()
try: p.watch('k'); v = int(p.get('k')); print(v, flush=True); input(); p.multi(); p.set('k', v - 1); print(p.execute(), flush=True)
except redis.WatchError: print('WatchError', flush=True)"""

left = {}
with Cluster("--no-disk", servers=3), contextlib.ExitStack() as stack:
    proxy = stack.enter_context(Proxy())
    for name, command in {"ruby-redis": ["ruby", "-e", RUBY], "redis-py": [os.environ["NEW_PYTHON"], "-c", PYTHON]}.items():
        assert proxy.ask("SET", "k", 100) == "+OK"
        ask = talk_to(*command)
        assert ask("") == "100"
        if not CONTROL:
            proxy.process.kill()
            proxy.process.wait()
            proxy = stack.enter_context(Proxy())
        assert proxy.ask("DECRBY", "k", 50) == ":50"
        time.sleep(1.5)
        left[name] = ask(""), proxy.ask("GET", "k")
        assert isinstance(left[name][1], bytes), left
verdict(any(value != b"50" for _, value in left.values()), f"EXEC's result and the key, which should have 50: {left}")
