#!/usr/bin/python3
"""With the settings that docs/clients.md gives for reading from backups, and no move or fault, a pipeline's GET does not see the SET
before it: redis-py 4.3.4 and 7.4, and GLIDE. CONTROL=1 reads from primaries."""
# Takes: 6 s
# Safe: a client that reads from primaries
# Needs: NEW_PYTHON NODE_PATH
from rig_users import *

PYTHON = f"""import redis
c = redis.RedisCluster('127.0.0.1', {PORT}, read_from_replicas={not (CONTROL or SAFE)}, reinitialize_steps=1)
print(sum(c.pipeline().set('k', i).get('k').execute()[1] != b'%d' % i for i in range(300)))"""
GLIDE = f"""(async () => {{ const g = require('@valkey/valkey-glide'); g.Logger.init('off');
const c = await g.GlideClusterClient.createClient({{ addresses: [{{ host: '127.0.0.1', port: {PORT} }}], requestTimeout: 3000,
  readFrom: '{"primary" if CONTROL or SAFE else "preferReplica"}' }});
let n = 0; for (let i = 0; i < 300; i++) n += (await c.exec(new g.ClusterBatch(false).set('k', '' + i).get('k'), true))[1] != '' + i;
console.log('' + n); process.exit() }})()"""
with DefaultCluster():
    old = {name: int(subprocess.run(command, check=True, capture_output=True, text=True).stdout) for name, command in {
        "redis-py 4.3.4": ["/usr/bin/python3", "-c", PYTHON], "redis-py 7.4": [os.environ["NEW_PYTHON"], "-c", PYTHON],
        "GLIDE": ["node", "-e", GLIDE]}.items()}
verdict(any(old.values()), f"of 300 pipelines of SET and GET, those that read an older value: {old}")
