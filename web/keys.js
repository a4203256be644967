// The keys that get the most requests, estimated from a sample.

import {$, bar, count, element, update} from './show.js';

export function showHotKeys({tablets}, keys) {
  const row = ({key, slot, requests_per_second: rate}) => {
    const tablet = tablets.find(({slots}) => slots[0] <= slot && slot <= slots[1]);
    return element(
      'li',
      element('div.row', element('code', key), element('b', `${count(rate)}/s`)),
      bar(rate / keys[0].requests_per_second),
      element('small', `slot ${slot}${tablet ? `, owned by ${tablet.owner}` : ''}`),
    );
  };
  update($('#keys'), keys.length ? keys.map(row) : [element('li.quiet', 'No key stands out.')]);
}
