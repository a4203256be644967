// A bidder that uses Gimbal's gateways, with ioredis as for a single Redis.
//
// usage: npm install && node bidder.mjs HOST:PORT[,HOST:PORT...]
//
// Each auction looks up 40 of the keys profile:0 to profile:9999, and goes on with those that come
// in time. One in ten is won, and adds a cent to spent:node exactly once. Ctrl-C ends it.

import { randomBytes, randomInt } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { Redis, ReplyError } from "ioredis";

// One connection, which turns to the next gateway when its own fails or falls silent.
class Gateways {
  constructor(addresses, timeoutMs, greeting) {
    Object.assign(this, { addresses, timeoutMs, greeting, next: randomInt(addresses.length) });
  }

  // Sends the command at most once.
  async call(...words) {
    try {
      if (!this.client) {
        const address = this.addresses[this.next++ % this.addresses.length];
        this.client = new Redis(`redis://${address}`, {
          commandTimeout: this.timeoutMs,
          enableReadyCheck: false,
          retryStrategy: null,
        }).on("error", () => {}); // The commands that fail say the same.
        await this.client.call(...this.greeting);
      }
      return await this.client.call(...words);
    } catch (error) {
      if (!(error instanceof ReplyError)) this.close();
      throw error;
    }
  }

  close() {
    this.client?.disconnect();
    this.client = undefined;
  }
}

const addresses = process.argv[2].split(",");
// Replies come in order, so a write that waits for a failover must not be ahead of an auction.
const reads = new Gateways(addresses, 20, ["GIMBAL", "OPTIONS", "read-deadline-ms", 8]);
const writes = new Gateways(addresses, 2000, ["PING"]);
const clientId = randomBytes(8).readBigUInt64BE().toString();
let sequence = 0;

// The keys that came in time, with their values. Null is for one that does not exist.
async function lookUp(keys) {
  const values = await reads.call("MGET", ...keys).catch(() => []);
  return values.map((value, i) => [keys[i], value]).filter(([, value]) => !(value instanceof Error));
}

// Every attempt has the same name, so one that was applied unheard is not applied again.
async function charge(key, cents) {
  const born = Date.now();
  const name = `${++sequence}@${born}`;
  for (;;) {
    try {
      return await writes.call("ONCE", clientId, name, 0, "INCRBY", key, cents);
    } catch (error) {
      if (Date.now() - born > 50_000) throw error; // The cluster remembers a name for 60 s.
      await sleep(10);
    }
  }
}

let stopped = false;
process.on("SIGINT", () => (stopped = true));
let [auctions, complete, absent, won] = [0, 0, 0, 0];
for (; !stopped; await sleep(5)) {
  const profiles = await lookUp(Array.from({ length: 40 }, () => `profile:${randomInt(10_000)}`));
  auctions++;
  if (profiles.length === 40) complete++;
  absent += profiles.filter(([, value]) => value === null).length;
  if (auctions % 10 === 0) {
    await charge("spent:node", 1);
    console.log(`${auctions} auctions, ${complete} complete, ${absent} absent keys, ${++won} won`);
  }
}
reads.close();
writes.close();
