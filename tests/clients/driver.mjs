// Lets a test drive a stock Node client: `node driver.mjs <library> <port>` reads a JSON list of
// [method, arguments...] calls from each line, makes them all at once, and prints their outcomes.

import { createInterface } from "node:readline";

const [library, port] = [process.argv[2], Number(process.argv[3])];
const host = "127.0.0.1";

// With default settings, but for GLIDE's 250 ms timeout, which is shorter than a failover.
// Each lists the keys as docs/clients.md advises.
const connect = {
  async ioredis() {
    const client = new (await import("ioredis")).Cluster([{ host, port }]);
    client.on("error", () => {});
    return {
      client,
      swap: async (key, value) => (await client.multi().get(key).set(key, value).exec())[0][1],
      keys: async () => (await Promise.all(client.nodes("master").map((node) => node.scanStream().toArray()))).flat(2),
    };
  },
  async "node-redis"() {
    const client = (await import("redis")).createCluster({ rootNodes: [{ socket: { host, port } }] });
    await client.on("error", () => {}).connect();
    const keysOf = async (node) => {
      const keys = [];
      for await (const some of (await client.nodeClient(node)).scanIterator()) keys.push(...some);
      return keys;
    };
    return {
      client,
      swap: async (key, value) => (await client.multi().get(key).set(key, value).exec())[0],
      keys: async () => (await Promise.all([...client.nodeByAddress.values()].map(keysOf))).flat(),
    };
  },
  async "valkey-glide"() {
    const glide = await import("@valkey/valkey-glide");
    glide.Logger.init("off");
    const client = await glide.GlideClusterClient.createClient({ addresses: [{ host, port }], requestTimeout: 60000 });
    const keysOf = async ([, address]) => {
      const [found, route] = [[], { type: "routeByAddress", host: address }];
      let cursor = "0", some;
      do {
        [cursor, some] = await client.customCommand(["SCAN", cursor], { route });
        found.push(...some);
      } while (cursor !== "0");
      return found;
    };
    const keys = async () => {
      const nodes = await client.customCommand(["CLUSTER", "NODES"], { route: "randomNode" });
      return (await Promise.all([...nodes.matchAll(/ (\S+)@/g)].map(keysOf))).flat();
    };
    return {
      client,
      swap: async (key, value) => (await client.exec(new glide.ClusterBatch(true).get(key).set(key, value), true))[0],
      keys,
    };
  },
};

const { client, ...composed } = await connect[library]();
const call = ([method, ...args]) => (composed[method] ? composed[method](...args) : client[method](...args));
for await (const line of createInterface({ input: process.stdin })) {
  const outcomes = await Promise.allSettled(JSON.parse(line).map(call));
  console.log(JSON.stringify(outcomes.map((o) => (o.status === "fulfilled" ? o.value : { error: String(o.reason) }))));
}
process.exit();
