// One bidder's auctions through a stock library: `node auctions.mjs <library> <port> <keys> <auctions a second>`.
// Each line of input ends a period, and is answered with its latencies in ms, counted from when each auction was due.

import { createInterface } from "node:readline";

import { connect } from "../tests/clients/libraries.mjs";

const [library, ...numbers] = process.argv.slice(2);
const [port, keys, rate] = numbers.map(Number);
const { client } = await connect(library, port);

let period = { latencies: [], wrong: 0, errors: 0 };
function lookUp() {
  const number = Math.floor(Math.random() * keys);
  const check = (value) => (period.wrong += value !== String(number).padEnd(200, "v"));
  return client.get(`user:${number}`).then(check, () => period.errors++);
}

let next = performance.now();
setInterval(() => {
  for (; next <= performance.now(); next -= (Math.log(1 - Math.random()) * 1000) / rate) {
    const due = next;
    Promise.all(Array.from({ length: 40 }, lookUp)).then(() => period.latencies.push(performance.now() - due));
  }
}, 1);

for await (const _ of createInterface({ input: process.stdin })) {
  console.log(JSON.stringify(period));
  period = { latencies: [], wrong: 0, errors: 0 };
}
process.exit();
