#!/usr/bin/python3
"""ioredis with its defaults. SET k and EXPIRE k are sent together, without awaiting the first, and the owner crashes before it reads
either. ioredis repeats each at a random node, so EXPIRE can run first, and the key never expires. No error is raised.
CONTROL=1 leaves the crash out; SAFE=1 uses multi()."""
# Takes: 6 s
# Needs: NODE_PATH
import json, signal
from rig_users import *

SEND = "c.multi().set(k, 1).expire(k, 999).exec()" if SAFE else "Promise.all([c.set(k, 1), c.expire(k, 999)])"
JS = f"""(async () => {{
const lines = require('readline').createInterface({{ input: process.stdin }})[Symbol.asyncIterator]();
const c = new (require('ioredis').Cluster)([{{ host: '127.0.0.1', port: {PORT} }}]); c.on('error', () => {{}});
const keys = JSON.parse((await lines.next()).value); await Promise.all(keys.map((k) => c.get(k))); console.log('ready');
await lines.next(); const sent = Promise.allSettled(keys.map((k) => {SEND})); setTimeout(() => console.log('sent'), 50);
await lines.next(); const errors = (await sent).filter((r) => r.reason).length;
console.log(JSON.stringify([errors, (await Promise.all(keys.map((k) => c.ttl(k)))).filter((t) => t == -1).length])); process.exit() }})()"""

with DefaultCluster() as cluster:
    first, last = next(t["slots"] for t in cluster.api("status")["tablets"] if t["owner"] == "s3")
    keys = [k for k in (f"k{i}" for i in range(9000)) if first <= slot_of(k) <= last][:200]
    ask = talk_to("node", "-e", JS)
    assert ask(json.dumps(keys)) == "ready"
    if not CONTROL:
        os.kill(cluster.pid("s3"), signal.SIGSTOP)
    assert ask("") == "sent"
    if not CONTROL:
        cluster.kill("s3")
    errors, immortal = json.loads(ask(""))
    verdict(immortal > errors, f"{immortal} of {len(keys)} keys have no expiry; {errors} errors")
