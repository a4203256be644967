// Connects a stock Node client.

const host = "127.0.0.1";

const sum = (numbers) => numbers.reduce((a, b) => a + b);

// With default settings, but for GLIDE's 250 ms timeout, which is shorter than a failover.
// Each lists, counts and deletes all keys in the way that it would on Redis.
const libraries = {
  async ioredis(port, { fromBackups, more }) {
    const client = new (await import("ioredis")).Cluster([{ host, port }], { ...(fromBackups && { scaleReads: "slave" }), ...more });
    client.on("error", () => {});
    const onPrimaries = (call) => Promise.all(client.nodes("master").map(call));
    return {
      client,
      swap: async (key, value) => (await client.multi().get(key).set(key, value).exec())[0][1],
      pipeline: async (...keys) => (await client.pipeline(keys.map((key) => ["get", key])).exec()).map((reply) => reply[1]),
      ownerOf: (slot) => new Promise((resolve) => client.refreshSlotsCache(() => resolve(client.slots[slot][0]))),
      keys: async () => (await onPrimaries((node) => node.scanStream().toArray())).flat(2),
      count: async () => sum(await onPrimaries((node) => node.dbsize())),
      flush: () => onPrimaries((node) => node.flushall()),
    };
  },
  "ioredis-nameless": (port) => libraries.ioredis(port, { more: { redisOptions: { disableClientInfo: true } } }),
  // Not in cluster mode, for a proxy. It gives up with its connection, so that a broken one shows.
  async "ioredis-plain"(port) {
    const client = new (await import("ioredis")).Redis({ host, port, retryStrategy: null });
    client.on("error", () => {});
    return { client, swap: async (key, value) => (await client.multi().get(key).set(key, value).exec())[0][1] };
  },
  async "node-redis"(port, { fromBackups }) {
    const options = { rootNodes: [{ socket: { host, port } }], useReplicas: fromBackups };
    const client = (await import("redis")).createCluster(options);
    await client.on("error", () => {}).connect();
    const onPrimaries = (call) => Promise.all(client.masters.map(async (node) => call(await client.nodeClient(node))));
    const keysOf = async (node) => {
      const keys = [];
      for await (const some of node.scanIterator()) keys.push(...some);
      return keys;
    };
    return {
      client,
      swap: async (key, value) => (await client.multi().get(key).set(key, value).exec())[0],
      keys: async () => (await onPrimaries(keysOf)).flat(),
      count: async () => sum(await onPrimaries((node) => node.dbSize())),
      flush: () => onPrimaries((node) => node.flushAll()),
    };
  },
  async "valkey-glide"(port, { fromBackups, zone }) {
    const glide = await import("@valkey/valkey-glide");
    glide.Logger.init("off");
    const client = await glide.GlideClusterClient.createClient({
      addresses: [{ host, port }],
      requestTimeout: 60000,
      readFrom: fromBackups ? "preferReplica" : "primary",
      ...(zone && { readFrom: "AZAffinityReplicasAndPrimary", clientAz: zone }),
    });
    const keys = async () => {
      const found = [];
      for (let cursor = new glide.ClusterScanCursor(), some; !cursor.isFinished(); found.push(...some)) {
        [cursor, some] = await client.scan(cursor);
      }
      return found;
    };
    return {
      client,
      swap: async (key, value) => (await client.exec(new glide.ClusterBatch(true).get(key).set(key, value), true))[0],
      keys,
      count: () => client.dbsize(),
      flush: () => client.flushall(),
    };
  },
};

export const connect = (library, port, options = {}) => libraries[library](port, options);
