// The operations in flight, and the lineage of their tablets.

import {$, bar, bytes, count, element, range, update} from './show.js';

// Worst first.
const STATES = ['unavailable', 'repairing', 'moving'];
// So many moves that have ended stay in the list, for their figures.
const ENDED_MOVES_SHOWN = 3;
// Operations with any other cause restore copies, and take no orders.
const MOVING_CAUSES = ['move', 'drain', 'balancer'];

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

function buttons({id, cause, phase}) {
  if (!MOVING_CAUSES.includes(cause)) return [];
  return [['pausing', 'paused'].includes(phase) ? 'resume' : 'pause', 'cancel'].map((order) => {
    const button = element('button', order);
    Object.assign(button.dataset, {id, order});
    return button;
  });
}

function moveNotes(move) {
  return [
    `${move.way}: ${move.why}`,
    [
      latencies(move),
      `${bytes(move.copy_seconds > 0 ? move.bytes / move.copy_seconds : 0)}/s`,
      `handover ${move.handover_ms.toFixed(1)} ms`,
      `${count(move.priority_keys)} keys fetched early`,
    ].join(' · '),
  ];
}

function operationFlight(operation) {
  const {id, cause, phase, state, waves, waves_done: done} = operation;
  const running = phase !== 'ended';
  const copied = `${bytes(operation.bytes)} of ${bytes(operation.bytes_total)} `;
  const stage = `operation ${id} · ${phase}` + (waves > 1 ? ` · ${done} of ${waves} waves` : '');
  return flight({
    state: !running ? 'ok' : MOVING_CAUSES.includes(cause) ? 'moving' : 'repairing',
    kind: running ? cause : state,
    subject: operation.slots ? `${range(operation)} to ${operation.to}` : operation.reason,
    amount: running ? [copied, ...buttons(operation)] : [copied],
    progress: state === 'done' ? 1 : operation.bytes / Math.max(1, operation.bytes_total),
    notes: [stage, ...(cause === 'move' ? moveNotes(operation) : [])],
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

export function showFlights({servers, tablets, operations}, moves) {
  const down = new Set(servers.filter(({state}) => state === 'down').map(({name}) => name));
  const unsettled = STATES.flatMap((state) => tablets.filter((tablet) => tablet.state === state));
  const rows = [
    ...operations.map(operationFlight),
    ...unsettled.filter(({queued}) => !queued).map((tablet) => tabletFlight(tablet, down)),
  ];
  $('#flight-count').textContent =
    unsettled.length > 0 ? `${unsettled.length} of ${tablets.length} tablets` : '';
  if (rows.length === 0) rows.push(element('li.quiet', 'Nothing is moving or being repaired.'));
  const ended = moves.filter((move) => move.state !== 'running').slice(-ENDED_MOVES_SHOWN);
  update($('#flights'), [...rows, ...ended.reverse().map(operationFlight)]);
}

export function onOrderChosen(act) {
  $('#flights').onclick = ({target: {dataset: {id, order}}}) => order && act(order, id);
}
