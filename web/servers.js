// A card for each server. In a large cluster the cards shrink to a name and two bars.

import {$, bar, bytes, count, element, load, update} from './show.js';

const DENSE_SERVERS = 15;
const NEARLY_FULL = 0.8;

const byName = (a, b) => a.name.localeCompare(b.name, 'en', {numeric: true});

function gauge(kind, label, value, fraction) {
  return element(`div.gauge.${kind}`,
                 element('div.row', element('small', label), element('small', value)), bar(fraction));
}

function drainButton({name, state}) {
  if (state !== 'up' && state !== 'draining') return element('small.state', state);
  const button = element('button', state === 'up' ? 'drain' : 'draining');
  button.dataset.server = name;
  return button;
}

function card(server, busiest) {
  const used = server.memory_used / server.memory_budget;
  const rate = `${count(load(server))}/s`;
  const memory = `${bytes(server.memory_used)} · ${Math.round(100 * used)}%`;
  const holds = `${server.slots_owned} slots · ${count(server.records)} records`;
  const made = element(`article.${server.state}`,
      element('div.row', element('b', server.name), drainButton(server)),
      gauge('load', 'load', rate, load(server) / busiest),
      gauge(used > NEARLY_FULL ? 'full' : 'memory', 'memory', memory, used),
      element('small.detail', holds),
      ...server.disk.alarms.map((alarm) => element('small.alarm', alarm)));
  made.title = [server.address, server.zone].filter(Boolean).join(', zone ');
  return made;
}

export function showServers({servers}) {
  const busiest = Math.max(100, ...servers.map(load));
  $('#servers').classList.toggle('dense', servers.length > DENSE_SERVERS);
  update($('#servers'), [...servers].sort(byName).map((server) => card(server, busiest)));
}

export function onDrainChosen(choose) {
  $('#servers').addEventListener('click', ({target}) => target.dataset.server && choose(target.dataset.server));
}
