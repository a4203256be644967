#!/usr/bin/python3
"""ioredis repeats each command of a pipeline that got TRYAGAIN by itself, at a random node. So the EXPIRE overtakes its SET, both
succeed, and the key never expires, although the server stopped the pipeline. The control's max-rate is never reached."""
# Takes: 11 s
# Needs: NODE_PATH
from rig_access import *

PROGRAM = """
const Redis = require("ioredis"), [, port, ca, password] = process.argv;
const client = new Redis.Cluster([{host: "127.0.0.1", port: +port}],
  {redisOptions: {username: "ads", password, tls: {ca: require("fs").readFileSync(ca)}}});
client.once("ready", async () => {
  const written = [];
  const write = async i => {
    const results = await client.pipeline().set(`{a}${i}`, 1).expire(`{a}${i}`, 1000).exec();
    if (results.every(([error]) => !error)) written.push(`{a}${i}`);
  };
  for (let round = 0; round < 100; round++) await Promise.all([...Array(10).keys()].map(i => write(10 * round + i)));
  process.stdout.write(JSON.stringify(written), () => process.exit());
});
"""
with Cluster("--secure", servers=3) as cluster:
    set_users(cluster, f"ads read-write max-rate={1000000 if CONTROL else 200}")
    node = subprocess.run(["node", "-e", PROGRAM, str(PORT), f"{cluster.dir}/secrets/certificate.pem", PASSWORD],
                          stdout=subprocess.PIPE, timeout=90)
    if node.returncode or not (written := json.loads(node.stdout)):
        give_up("nothing was written")
    link = log_in(cluster, owners_port(cluster, "{a}"), "default")
    lasting = sum(link.call("TTL", key) == ":-1" for key in written)
verdict(lasting > 0, f"SET and EXPIRE both ended with no error for {len(written)} keys, of which {lasting} have no expiry")
