// Asks the coordinator once a second, and hands the answers to the parts of the page.

import {NeedsToken, Standby, call} from './api.js';
import {askForToken, askToCancel, askToDrain, askToMove} from './dialogs.js';
import {showEvents} from './events.js';
import {onOrderChosen, showFlights} from './flights.js';
import {showHotKeys} from './hot_keys.js';
import {showLatency} from './latency.js';
import {showLateness} from './lateness.js';
import {onDrainChosen, showServers} from './servers.js';
import {$, element, update} from './show.js';
import {onTabletChosen, showStrip} from './strip.js';
import {showSummary, showVerdict} from './summary.js';

const REFRESH_MS = 1000;
// That answer is large, and changes slowly.
const LATENESS_REFRESH_MS = 5000;

let status;
let latenessDueAt = 0;

async function refresh() {
  const [fresh, {moves}, {seconds}, {events}] = await Promise.all(
    ['status', 'moves', 'latency', 'events'].map((path) => call(path)),
  );
  status = fresh;
  showSummary(status, seconds);
  showStrip(status);
  showHotKeys(status);
  showLatency(seconds);
  showFlights(status, moves);
  showServers(status);
  showEvents(events);
  if (performance.now() < latenessDueAt) return;
  showLateness(await call('lateness'));
  latenessDueAt = performance.now() + LATENESS_REFRESH_MS;
}

function explain(trouble) {
  if (trouble instanceof NeedsToken) return ['Sign in to see the cluster.'];
  if (!(trouble instanceof Standby) || !trouble.activeAddress) return [trouble.message];
  const link = element('a', trouble.activeAddress);
  link.href = `//${trouble.activeAddress}/`;
  return [`${trouble.message} The active one is at `, link];
}

// Old figures are dimmed, so that nobody takes them for the present.
function showTrouble(trouble) {
  $('main').classList.toggle('stale', Boolean(trouble));
  $('#move').disabled = Boolean(trouble);
  $('#notice').hidden = !trouble;
  if (!trouble) return;
  showVerdict('', 'Unknown');
  update($('#notice'), [element('span', ...explain(trouble))]);
  if (trouble instanceof NeedsToken) askForToken();
}

$('#move').onclick = () => askToMove(status);
onTabletChosen((tablet) => askToMove(status, tablet.slots));
onOrderChosen((order, id) =>
  order === 'cancel' ? askToCancel(id) : call(`operations/${id}/${order}`, {}).catch(showTrouble));
onDrainChosen((name) => askToDrain(status.servers.find((server) => server.name === name)));

while (true) {
  if (!document.hidden) await refresh().then(() => showTrouble(null), showTrouble);
  await new Promise((resume) => setTimeout(resume, REFRESH_MS));
}
