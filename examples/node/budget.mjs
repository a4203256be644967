// Spends from a campaign's budget with a conditional write, using stock ioredis.
//
// usage: npm install && node budget.mjs [host [port]]

import { randomBytes } from "node:crypto";
import { Cluster } from "ioredis";

const [host = "127.0.0.1", port = 7000] = process.argv.slice(2);
const gimbal = new Cluster([{ host, port: Number(port) }]);

// ioredis resends a command when a connection breaks. ONCE makes that harmless, and the
// time in the name keeps it so however late the repeat arrives.
const clientId = randomBytes(8).readBigUInt64BE().toString();
let sequence = 0;

// Takes `cents` from the budget if that much is left, and says whether it was. ioredis cannot find
// the key in a command that it does not know, so it follows a redirect to the right node.
async function spend(campaign, cents) {
  for (;;) {
    const [left, version] = await gimbal.call("GETV", campaign);
    if (Number(left) < cents) return false;
    const name = `${++sequence}@${Date.now()}`;
    try {
      await gimbal.call("SETV", campaign, left - cents, "IFVERSION", version, "ONCE", clientId, name);
      return true;
    } catch (error) {
      if (!error.message.startsWith("CONFLICT")) throw error;
      // Someone else spent first; read again.
    }
  }
}

await gimbal.set("budget:42", 100);
for (let i = 0; i < 3; i++) console.log((await spend("budget:42", 40)) ? "spent 40" : "refused");
console.log("left:", await gimbal.get("budget:42"));
gimbal.disconnect();
