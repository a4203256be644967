// The coordinator's decisions, newest first, with its reasons.

import {$, clock, element, update} from './show.js';

const SHOWN_MAX = 200;

let known = [];

function row({kind, at_ms, text}) {
  const time = element('time', clock(at_ms));
  return element(`li.${kind}`, time, element('b', kind), element('span', text));
}

export function showEvents(events) {
  known = events;
  const kind = $('#kind').value;
  const shown = events
    .filter((event) => !kind || event.kind === kind)
    .slice(-SHOWN_MAX)
    .reverse();
  update($('#events'), shown.map(row));
}

$('#kind').addEventListener('change', () => showEvents(known));
