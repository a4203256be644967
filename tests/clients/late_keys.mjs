// Reads the keys at a gateway in the way that docs/clients.md gives for the library, and prints
// their values, with "late" for each that the library gave an error for.
//
// usage: node late_keys.mjs LIBRARY PORT KEY...

const [library, portText, ...keys] = process.argv.slice(2);
const [host, port] = ["127.0.0.1", Number(portText)];
const deadline = ["GIMBAL", "OPTIONS", "read-deadline-ms", "1000"];

const read = {
  async ioredis() {
    const client = new (await import("ioredis")).Redis({ host, port });
    await client.call(...deadline);
    return client.mget(keys);
  },
  async "node-redis"() {
    const client = await (await import("redis")).createClient({ socket: { host, port } }).connect();
    await client.sendCommand(deadline);
    return client.mGet(keys);
  },
  async "valkey-glide"() {
    const glide = await import("@valkey/valkey-glide");
    glide.Logger.init("off");
    const client = await glide.GlideClient.createClient({ addresses: [{ host, port }], requestTimeout: 60000 });
    await client.customCommand(deadline);
    return client.exec(keys.reduce((batch, key) => batch.get(key), new glide.Batch(false)), false);
  },
};

const values = await read[library]();
console.log(JSON.stringify(values.map((value) => (value instanceof Error ? "late" : value))));
process.exit();
