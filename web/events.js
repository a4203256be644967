// The coordinator's decisions, newest first, with its reasons.

import {$, clock, element, update} from './show.js';

const SHOWN_MAX = 200;

let known = [];

export function showEvents(events) {
  known = events;
  const kind = $('#kind').value;
  const shown = events.filter((event) => !kind || event.kind === kind).slice(-SHOWN_MAX).reverse();
  update($('#events'), shown.map((event) => element(
      `li.${event.kind}`, element('time', clock(event.at_ms)), element('b', event.kind), element('span', event.text))));
}

$('#kind').addEventListener('change', () => showEvents(known));
