// Moves and repairs in flight, each with its lineage.

import {$, bar, bytes, count, element, range, update} from './show.js';

// Worst first.
const STATES = ['unavailable', 'repairing', 'moving'];

function lineage(tablet) {
  const members = [tablet.owner, ...tablet.backups]
      .map((name) => tablet.filling.includes(name) ? `${name} (filling)` : name).join(', ');
  return `on ${members}${tablet.donors.length > 0 ? ` ← left by ${tablet.donors.join(', ')}` : ''}`;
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

function tabletFlight(tablet) {
  const progress = tablet.state === 'unavailable' ? 0 : tablet.progress;
  return flight(tablet.state, [tablet.state, range(tablet)],
                `epoch ${tablet.epoch} · ${Math.floor(100 * progress)}%`, progress, lineage(tablet));
}

export function showFlights({tablets}, moves) {
  const unsettled = STATES.flatMap((state) => tablets.filter((tablet) => tablet.state === state));
  const rows = [...moves.filter((move) => move.state === 'running').map(moveFlight), ...unsettled.map(tabletFlight)];
  $('#flight-count').textContent = unsettled.length > 0 ? `${unsettled.length} of ${tablets.length} tablets` : '';
  update($('#flights'), rows.length > 0 ? rows : [element('li.quiet', 'Nothing is moving or being repaired.')]);
}
