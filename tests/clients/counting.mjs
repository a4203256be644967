// Counts up on eight keys at once with node-redis's defaults, until its input ends. Any error or
// wrong count ends it. It then prints how many requests it has made.
import assert from "node:assert";
import { createClient } from "redis";

const client = await createClient({ url: `redis://127.0.0.1:${process.argv[2]}` }).connect();
let goesOn = true;
process.stdin.on("end", () => (goesOn = false)).resume();
console.log("counting");

async function count(key) {
  let done = 0;
  while (goesOn) assert.equal(await client.incr(key), ++done);
  return done;
}

const counts = await Promise.all([...Array(8).keys()].map((i) => count(`count:${i}`)));
console.log(counts.reduce((sum, one) => sum + one));
client.destroy();
