// Moves and repairs in flight, each with its lineage.

import {$, bar, bytes, count, element, range, update} from './show.js';

// Worst first.
const STATES = ['unavailable', 'repairing', 'moving'];
// So many moves that have ended stay in the list, for their figures.
const ENDED_MOVES_SHOWN = 3;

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

function flight({state, kind, subject, amount, progress, notes}) {
  const title = element('span', element('b', kind), ` ${subject}`);
  const heading = element('div.row', title, element('small', ...amount));
  const lines = notes.map((note) => element('div', element('small', note)));
  return element(`li.${state}`, heading, bar(progress), ...lines);
}

function latencies({p99_us}) {
  const known = Object.entries(p99_us).filter(([, us]) => us > 0);
  const figures = known.map(([period, us]) => `${(us / 1000).toFixed(2)} ms ${period}`);
  return figures.length > 0 ? `p99 ${figures.join(', ')}` : 'no requests';
}

function cancelButton(move) {
  const button = element('button', 'cancel');
  button.dataset.move = move.id;
  return button;
}

function moveFlight(move) {
  const running = move.state === 'running';
  const copied = `${bytes(move.bytes)} of ${bytes(move.bytes_total)} `;
  return flight({
    state: running ? 'moving' : 'ok',
    kind: running ? 'move' : move.state,
    subject: `${range(move)} to ${move.to}`,
    amount: running ? [copied, cancelButton(move)] : [copied],
    progress: move.state === 'done' ? 1 : move.bytes / move.bytes_total,
    notes: [
      `${move.way}: ${move.why}`,
      [
        latencies(move),
        `${bytes(move.copy_seconds > 0 ? move.bytes / move.copy_seconds : 0)}/s`,
        `handover ${move.handover_ms.toFixed(1)} ms`,
        `${count(move.priority_keys)} keys fetched early`,
      ].join(' · '),
    ],
  });
}

function tabletFlight(tablet, down) {
  const stuck = tablet.state === 'unavailable' || tablet.copies_missing > tablet.filling.length;
  const progress = stuck ? 0 : tablet.progress;
  return flight({
    state: tablet.state,
    kind: tablet.state,
    subject: range(tablet),
    amount: [`epoch ${tablet.epoch} · ${Math.floor(100 * progress)}%`],
    progress,
    notes: [lineage(tablet, down)],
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
  const ended = moves.filter((move) => move.state !== 'running').slice(-ENDED_MOVES_SHOWN);
  update($('#flights'), [...rows, ...ended.reverse().map(moveFlight)]);
}

export function onCancelChosen(act) {
  $('#flights').onclick = ({target}) => target.dataset.move && act(target.dataset.move);
}
