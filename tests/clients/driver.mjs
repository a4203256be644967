// Lets a test drive a stock Node client: `node driver.mjs <library> <port> primaries|backups|zone=Z` reads a JSON
// list of [method, arguments...] calls from each line, makes them all at once, and prints their outcomes.

import { createInterface } from "node:readline";

import { connect } from "./libraries.mjs";

const [library, port, fromBackups] = [process.argv[2], Number(process.argv[3]), process.argv[4] === "backups"];
const zone = process.argv[4]?.match(/^zone=(.*)/)?.[1];
const { client, ...composed } = await connect(library, port, { fromBackups, zone });
const call = ([method, ...args]) => (composed[method] ? composed[method](...args) : client[method](...args));
for await (const line of createInterface({ input: process.stdin })) {
  const outcomes = await Promise.allSettled(JSON.parse(line).map(call));
  console.log(JSON.stringify(outcomes.map((o) => (o.status === "fulfilled" ? o.value : { error: String(o.reason) }))));
}
process.exit();
