#!/usr/bin/python3
"""ruby-redis 4.8 in cluster mode cannot send UNWATCH, so a watch that leads to no transaction stays. Its reads are then relayed and never
redirected, also after the server has been drained, and one fails when that is stopped. CONTROL=1 leaves the watch out."""
# Takes: 12 s
from rig_users import *

WATCH = "" if CONTROL else "r.watch('k') { r.get('k') }"
RUBY = f"""require 'redis'; $stdout.sync = true; r = Redis.new(cluster: ['redis://127.0.0.1:{PORT}']); r.set('k', 1); {WATCH}
while $stdin.gets; begin; puts r.get('k'); rescue => e; p e.class; end; end"""

with DefaultCluster("--no-disk") as cluster:
    owner, ask = cluster.tablet("k")["owner"], talk_to("ruby", "-e", RUBY)
    assert ask("") == "1"
    gimbal("drain", owner)
    assert [ask("") for _ in range(3)] == ["1"] * 3
    os.kill(cluster.pid(owner), 15)
    while cluster.pid(owner):
        time.sleep(0.05)
    reads = [ask("") for _ in range(3)]
    verdict(reads != ["1"] * 3, f"after the drained server stopped, three reads gave {reads}")
