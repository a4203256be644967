// Moves and repairs in flight, each with its lineage.

import {$, bar, bytes, count, element, range, update} from './show.js';

// Worst first.
const STATES = ['unavailable', 'repairing', 'moving'];

function lineage({owner, backups, filling, donors}, down) {
  const noted = (name) => down.has(name) ? `${name} (down)` : filling.includes(name) ? `${name} (filling)` : name;
  const list = (names) => names.map(noted).join(', ');
  return `on ${list([owner, ...backups])}${donors.length > 0 ? ` ← left by ${list(donors)}` : ''}`;
}

function flight(state, title, amount, fraction, note) {
  return element(`li.${state}`,
                 element('div.row', element('span', element('b', title[0]), ` ${title[1]}`), element('small', amount)),
                 bar(fraction), element('small', note));
}

function moveFlight(move) {
  return flight('moving', ['move', `${range(move)} to ${move.to}`],
                `${bytes(move.bytes)} of ${bytes(move.bytes_total)}`, move.bytes / move.bytes_total,
                `${bytes(move.bytes / move.seconds || 0)}/s · handover ${move.handover_ms.toFixed(1)} ms · ` +
                `${count(move.priority_keys)} keys fetched early`);
}

function tabletFlight(tablet, down) {
  const progress = tablet.state === 'unavailable' || tablet.copies_missing > tablet.filling.length ? 0 : tablet.progress;
  return flight(tablet.state, [tablet.state, range(tablet)],
                `epoch ${tablet.epoch} · ${Math.floor(100 * progress)}%`, progress, lineage(tablet, down));
}

export function showFlights({servers, tablets}, moves) {
  const down = new Set(servers.filter(({state}) => state === 'down').map(({name}) => name));
  const unsettled = STATES.flatMap((state) => tablets.filter((tablet) => tablet.state === state));
  const rows = [...moves.filter((move) => move.state === 'running').map(moveFlight),
                ...unsettled.map((tablet) => tabletFlight(tablet, down))];
  $('#flight-count').textContent = unsettled.length > 0 ? `${unsettled.length} of ${tablets.length} tablets` : '';
  update($('#flights'), rows.length > 0 ? rows : [element('li.quiet', 'Nothing is moving or being repaired.')]);
}
