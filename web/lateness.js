// Hours of late reads: a row for each server, a column for each minute, and the spells in words.

import {$, clock, count, element, micros, update} from './show.js';

const MINUTE_MS = 60_000;
const MINUTES_MIN = 30;
const SPELLS_SHOWN_MAX = 50;

// The goal is one late auction in a thousand.
function levelOf(share) {
  if (share >= 0.01) return 'unavailable';
  return share >= 0.001 ? 'repairing' : 'moving';
}

function row(server, minutes, first, span) {
  const track = element('div.track');
  minutes.forEach((at, i) => {
    const late = server.late[i] + server.given_up[i];
    if (late === 0 || at < first) return;
    const mark = element(`i.${levelOf(late / server.reads[i])}`);
    mark.style.left = `${(100 * (at - first)) / span}%`;
    mark.style.width = `${(100 * MINUTE_MS) / span}%`;
    mark.title =
      `${server.name} at ${clock(at)}: ${count(server.late[i])} of ${count(server.reads[i])} reads ` +
      `late, p99 ${micros(server.p99_us[i])}; its gateway gave up on ${count(server.given_up[i])}`;
    track.append(mark);
  });
  const p99 = server.reads.at(-1) ? `p99 ${micros(server.p99_us.at(-1))}` : 'idle';
  return element('li', element('b', server.name), track, element('small', p99));
}

export function showLateness({minutes, servers, spells}) {
  if (minutes.length === 0) return;
  const end = minutes.at(-1) + MINUTE_MS;
  const first = Math.min(minutes[0], end - MINUTES_MIN * MINUTE_MS);
  update($('#lateness'), servers.map((server) => row(server, minutes, first, end - first)));
  update($('#lateness-axis'), [first, (first + end) / 2, end].map((at) => element('span', clock(at))));
  update(
    $('#spells'),
    spells
      .slice(-SPELLS_SHOWN_MAX)
      .reverse()
      .map(({at_ms, text}) => element('li', element('time', clock(at_ms)), element('span', text))),
  );
}
