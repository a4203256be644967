#!/usr/bin/python3
"""A slot is moved and sent back about once a second, while ioredis chases it with pipelines of 20,000 SETs. A server that has redirected
the start of one gets the slot back, and runs the rest. All get OK, and the key keeps an earlier value. CONTROL=1 sends 1,000 at a time."""
# Takes: 45 s
# Needs: NODE_PATH
import re
from rig import *
from rig_users import *

COUNT = 1000 if CONTROL else 20_000
PROGRAM = """
const cluster = new (require('ioredis').Cluster)([{host: '127.0.0.1', port: %d}]), count = %d;
(async () => {
  for (;;) {
    await Promise.all(Array.from({length: count}, (_, i) => cluster.set('{a}balance', i + 1)));
    const left = await cluster.get('{a}balance');
    if (left != count) { console.log(left); process.exit(); }
  }
})()""" % (PORT, COUNT)

with DefaultCluster("--no-disk", servers=6) as cluster:
    with cluster.connect(cluster.tablet("a")["owner"]) as link:
        assert all(link.call("SET", f"{{a}}{i}", "v" * 500_000) == "+OK" for i in range(30))
    client = subprocess.Popen(["node", "-e", PROGRAM], stdout=subprocess.PIPE, text=True)
    cancels, end = 0, time.time() + 40
    while time.time() < end and client.poll() is None:
        time.sleep(0.4)
        tablet = cluster.tablet("a")
        target = next(s for s in cluster.servers if s not in [tablet["owner"], *tablet["backups"]])
        said = gimbal("move", slot_of("a"), "--to", target, "--ownership-first", "--max-rate", "1M", "--no-wait")
        gimbal("cancel", re.search(r"cancel (\d+)", said)[1])
        cancels += 1
    client.kill()
    left = client.stdout.read().strip()
verdict(left != "", f"in {cancels} cancels, SETs of 1 to {COUNT} that all got OK left {left or COUNT}")
