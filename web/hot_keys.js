// The keys that get the most requests. The card is hidden while there are none.

import {$, bar, count, element, load, update} from './show.js';

function item(key, hottest) {
  const rates = `${count(key.reads_per_second)} reads/s · ${count(key.writes_per_second)} writes/s`;
  return element(
    'li',
    element('div.row', element('b', key.key), element('small', rates)),
    bar(load(key) / hottest),
    element(
      'div.row',
      element('small.quiet', `slot ${key.slot}, owned by ${key.owner}`),
      key.owner_saturated && element('small.alarm', 'its shard is saturated'),
    ),
  );
}

export function showHotKeys({hot_keys: keys}) {
  $('#hot-keys-card').hidden = keys.length === 0;
  const hottest = Math.max(...keys.map(load));
  update($('#hot-keys'), keys.map((key) => item(key, hottest)));
}
