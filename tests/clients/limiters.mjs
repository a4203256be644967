// Lets a test drive a stock rate limiter or lock: `node limiters.mjs <library> <port> cluster|proxy` reads a JSON list of
// [method, key] calls from each line, makes them all at once, and prints their outcomes. `take` says whether it was allowed.

import { createInterface } from "node:readline";
import { Cluster, Redis } from "ioredis";
import { createClient, createCluster } from "redis";

const [library, port, isCluster] = [process.argv[2], Number(process.argv[3]), process.argv[4] === "cluster"];
const [host, limit, hour] = ["127.0.0.1", 10, 3600];

const ioredis = () => (isCluster ? new Cluster([{ host, port }]) : new Redis({ host, port })).on("error", () => {});

// Each is set up as its own documentation shows.
const connect = {
  async "rate-limiter-flexible"() {
    const { RateLimiterRedis } = await import("rate-limiter-flexible");
    const limiter = new RateLimiterRedis({ storeClient: ioredis(), points: limit, duration: hour });
    const refused = (reason) => (reason instanceof Error ? Promise.reject(reason) : false);
    return { take: (key) => limiter.consume(key).then(() => true, refused), reset: (key) => limiter.delete(key) };
  },
  async "rate-limit-redis"() {
    const { RedisStore } = await import("rate-limit-redis");
    const socket = { host, port };
    const client = isCluster ? createCluster({ rootNodes: [{ socket }] }) : createClient({ socket });
    await client.on("error", () => {}).connect();
    const store = new RedisStore(
      isCluster
        ? { sendCommandCluster: ({ key, isReadOnly, command }) => client.sendCommand(key, isReadOnly, command) }
        : { sendCommand: (...command) => client.sendCommand(command) },
    );
    await store.init({ windowMs: 1000 * hour });
    return { take: async (key) => (await store.increment(key)).totalHits <= limit, reset: (key) => store.resetKey(key) };
  },
  async "redis-semaphore"() {
    const { Semaphore } = await import("redis-semaphore");
    const [client, held] = [ioredis(), new Map()];
    const options = { lockTimeout: 1000 * hour, acquireAttemptsLimit: 1, retryInterval: 0, refreshInterval: 0 };
    const take = async (key) => {
      const semaphore = new Semaphore(client, key, limit, options);
      const isTaken = await semaphore.tryAcquire();
      if (isTaken) held.set(key, semaphore);
      return isTaken;
    };
    return { take, reset: (key) => held.get(key).release() };
  },
  async redlock() {
    const Redlock = (await import("redlock")).default;
    const [redlock, held] = [new Redlock([ioredis()], { retryCount: 0 }), new Map()];
    const take = async (key) => {
      const lock = await redlock.lock(key, 1000 * hour).catch(() => null);
      if (lock) held.set(key, lock);
      return lock !== null;
    };
    return { take, reset: async (key) => (await held.get(key).extend(1000 * hour)).unlock() };
  },
};

const methods = await connect[library]();
for await (const line of createInterface({ input: process.stdin })) {
  const outcomes = await Promise.allSettled(JSON.parse(line).map(([method, key]) => methods[method](key)));
  console.log(JSON.stringify(outcomes.map((o) => (o.status === "fulfilled" ? o.value : { error: String(o.reason) }))));
}
process.exit();
