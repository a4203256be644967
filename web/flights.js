// Moves and repairs in flight, each with its lineage.

import {$, bar, bytes, count, element, range, update} from './show.js';

// Worst first.
const STATES = ['unavailable', 'repairing', 'moving'];

function lineage({owner, backups, filling, donors, lacking_memory: lacking}, down) {
  const noted = (name) => {
    if (down.has(name)) return `${name} (down)`;
    if (lacking.includes(name)) return `${name} (lacks memory)`;
    return filling.includes(name) ? `${name} (filling)` : name;
  };
  const list = (names) => names.map(noted).join(', ');
  const left = donors.length > 0 ? ` ← left by ${list(donors)}` : '';
  return `on ${list([owner, ...backups])}${left}`;
}

function flight({state, kind, subject, amount, progress, note}) {
  const title = element('span', element('b', kind), ` ${subject}`);
  const heading = element('div.row', title, element('small', amount));
  return element(`li.${state}`, heading, bar(progress), element('small', note));
}

function moveFlight(move) {
  return flight({
    state: 'moving',
    kind: 'move',
    subject: `${range(move)} to ${move.to}`,
    amount: `${bytes(move.bytes)} of ${bytes(move.bytes_total)}`,
    progress: move.bytes / move.bytes_total,
    note: [
      `${bytes(move.seconds > 0 ? move.bytes / move.seconds : 0)}/s`,
      `handover ${move.handover_ms.toFixed(1)} ms`,
      `${count(move.priority_keys)} keys fetched early`,
    ].join(' · '),
  });
}

function tabletFlight(tablet, down) {
  const stuck = tablet.state === 'unavailable' || tablet.copies_missing > tablet.filling.length;
  const progress = stuck ? 0 : tablet.progress;
  return flight({
    state: tablet.state,
    kind: tablet.state,
    subject: range(tablet),
    amount: `epoch ${tablet.epoch} · ${Math.floor(100 * progress)}%`,
    progress,
    note: lineage(tablet, down),
  });
}

export function showFlights({servers, tablets}, moves) {
  const down = new Set(servers.filter(({state}) => state === 'down').map(({name}) => name));
  const unsettled = STATES.flatMap((state) => tablets.filter((tablet) => tablet.state === state));
  const rows = [
    ...moves.filter((move) => move.state === 'running').map(moveFlight),
    ...unsettled.map((tablet) => tabletFlight(tablet, down)),
  ];
  $('#flight-count').textContent =
    unsettled.length > 0 ? `${unsettled.length} of ${tablets.length} tablets` : '';
  if (rows.length === 0) rows.push(element('li.quiet', 'Nothing is moving or being repaired.'));
  update($('#flights'), rows);
}
