// A card for each server. In a large cluster the cards shrink to a name and two bars.

import {$, bar, bytes, count, element, load, update} from './show.js';

const DENSE_SERVERS = 15;
const NEARLY_FULL = 0.8;

const byName = (a, b) => a.name.localeCompare(b.name, 'en', {numeric: true});

const row = (label, value) =>
  element('div.row.detail', element('small', label), element('small', value));
const gauge = (kind, label, value, fraction) =>
  element(`div.gauge.${kind}`, row(label, value), bar(fraction));

function drainButton({name, state}) {
  if (state !== 'up' && state !== 'draining') return element('small.state', state);
  const button = element('button', state === 'up' ? 'drain' : 'draining');
  button.dataset.server = name;
  return button;
}

function card(server, busiest) {
  const used = server.memory_used / server.memory_budget;
  // The figure for one that is down is the last that it gave.
  const requests = server.state === 'down' ? 0 : load(server);
  const memory = `${bytes(server.memory_used)} · ${Math.round(100 * used)}%`;
  const made = element(
    `article.${server.state}`,
    element('div.row', element('b', server.name), drainButton(server)),
    gauge('load', 'load', `${count(requests)}/s`, requests / busiest),
    gauge(used > NEARLY_FULL ? 'full' : 'memory', 'memory', memory, used),
    row('slots owned', String(server.slots_owned)),
    row('records', count(server.records)),
    ...(server.limping ? [element('small.alarm', 'limping: much slower than the others')] : []),
    ...server.disk.alarms.map((alarm) => element('small.alarm', alarm)),
  );
  made.title = [server.address, server.zone].filter(Boolean).join(', zone ');
  return made;
}

export function showServers({servers}) {
  const busiest = Math.max(100, ...servers.map(load));
  $('#servers').classList.toggle('dense', servers.length > DENSE_SERVERS);
  update(
    $('#servers'),
    [...servers].sort(byName).map((server) => card(server, busiest)),
  );
}

export function onDrainChosen(choose) {
  $('#servers').addEventListener(
    'click',
    ({target}) => target.dataset.server && choose(target.dataset.server),
  );
}
