// The verdict in the header, and the row of figures.

import {$, bytes, count, element, micros, sum, update} from './show.js';

const COPIES = 3;

const isLive = ({state}) => state !== 'down';

function verdict({healthy, servers, tablets}) {
  const inState = (state) => tablets.filter((tablet) => tablet.state === state).length;
  if (tablets.length === 0) return ['repairing', 'Waiting for gimbal init'];
  if (servers.filter(isLive).length < COPIES) return ['unavailable', 'Too few servers to serve'];
  const lost = inState('unavailable');
  if (lost > 0) return ['unavailable', `${lost} of ${tablets.length} tablets unavailable`];
  if (inState('repairing') > 0) return ['repairing', 'Repairing'];
  if (tablets.some((tablet) => tablet.shares_a_machine)) return ['repairing', 'Copies share a machine'];
  if (inState('moving') > 0) return ['moving', 'Moving'];
  return healthy ? ['ok', 'Healthy'] : ['repairing', 'Waiting to hear from the servers'];
}

export function showVerdict(state, words) {
  Object.assign($('#health'), {className: `pill ${state}`, textContent: words});
  document.title = `${words} · Gimbal`;
}

export function showSummary(status, seconds) {
  showVerdict(...verdict(status));
  $('#about').textContent = [
    `coordinator ${status.coordinator}`,
    `map ${status.map_version}`,
    `balancer ${status.balancer ? 'on' : 'off'}`,
  ].join(' · ');

  const {servers, tablets, repairable_crashes: crashes} = status;
  const live = servers.filter(isLive);
  const missing = sum(tablets, (tablet) => tablet.copies_missing);
  const total = (field) => sum(live, (server) => server[field]);
  const latest = seconds.at(-1);
  const figure = (label, value, state = '') =>
    element(`div.card.${state}`, element('small', label), element('b', value));
  update($('#figures'), [
    figure(
      'Servers up',
      `${live.length} of ${servers.length}`,
      live.length < servers.length ? 'down' : '',
    ),
    figure('Reads a second', count(total('reads_per_second'))),
    figure('Writes a second', count(total('writes_per_second'))),
    figure('p99', latest?.requests ? micros(latest.p99_us) : '–'),
    figure('Records', count(sum(tablets, (tablet) => tablet.records))),
    figure(`Memory, of ${bytes(total('memory_budget'))}`, bytes(total('memory_used'))),
    figure('Copies missing', String(missing), missing > 0 ? 'repairing' : ''),
    figure('Crashes it can repair', String(crashes), crashes === 0 ? 'repairing' : ''),
  ]);
}
