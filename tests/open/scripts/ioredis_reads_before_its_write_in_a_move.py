#!/usr/bin/python3
"""With scaleReads, ioredis follows the MOVED of a pipeline's INCR to the primary, and that of the GET behind it to a replica.
So the GET can read the old value. CONTROL=1 moves nothing."""
# Takes: 12 s
# Safe: multi()
# Needs: NODE_PATH
from rig_users import *

PROGRAM = """
const Redis = require("ioredis"), batch = process.env.SAFE === "1" ? "multi" : "pipeline";
const client = new Redis.Cluster([{host: "127.0.0.1", port: +process.argv[1]}], {scaleReads: "slave"});
let running = true, old = 0, all = 0;
process.stdin.once("data", () => (running = false));
client.once("ready", async () => {
  await Promise.all([...Array(20).keys()].map(async task => {
    for (const key = `{t}${task}`; running; all++) {
      const [[failed, count], [unread, read]] = await client[batch]().incr(key).get(key).exec();
      old += !failed && !unread && read < count;
    }
  }));
  process.stdout.write(`${old} ${all}\\n`, () => process.exit());
});
"""
with DefaultCluster() as cluster:
    ask = talk_to("node", "-e", PROGRAM, PORT)
    move_about(cluster, "t", 25)
    old, pipelines = map(int, ask("end").split())
verdict(old > 0, f"in {old} of {pipelines} pipelines, the GET behind an INCR read the value from before it")
