#!/usr/bin/python3
"""ioredis with disableClientInfo watches a key. The slot moves, another client writes the key, and the EXEC overwrites that.
CONTROL=1 moves nothing."""
# Takes: 2 s
# Needs: NODE_PATH
from rig_users import *

PROGRAM = """
const {Cluster} = require("ioredis");
const client = new Cluster([{host: "127.0.0.1", port: %d}], {redisOptions: {disableClientInfo: true}});
const steps = {
  watch: () => client.watch("k"),
  exec: async () => { await client.get("{k}other"); return client.multi().set("k", "stale").exec(); },
};
require("readline").createInterface({input: process.stdin})
  .on("line", step => steps[step]().then(JSON.stringify, String).then(console.log));
""" % PORT
with DefaultCluster("--no-disk") as c:
    ask = talk_to("node", "-e", PROGRAM)
    watched = ask("watch")
    if not CONTROL:
        gimbal("move", f"{slot_of('k')}-{slot_of('k')}", "--to", next(name for name in c.servers if name != c.tablet("k")["owner"]))
    assert c.ask_owner("SET", "k", "newer") == "+OK"
    reply, value = ask("exec"), c.ask_owner("GET", "k")
    assert reply and not str(value).startswith("-"), value
verdict(watched == '"OK"' and value == b"stale", f"WATCH gave {watched} and EXEC {reply}; the key is {value}")
