// The slot map, as a strip of tablets coloured by requests per slot.

import {$, bytes, count, element, load, range, sum, update, width} from './show.js';

const strip = $('#strip');
const SLOTS = 16384;
const LABEL_PIXELS_PER_LETTER = 9;
const DENSE_TABLETS = 200;

let tablets = [];
const tabletAt = (event) => tablets[[...strip.children].indexOf(event.target)];

// Against the mean, not the hottest: one hot key would leave all the rest equally dark.
function heatColour(timesTheMean) {
  const heat = Math.min(Math.max(0.3 + Math.log2(timesTheMean) / 5, 0), 1);
  return `hsl(${225 - 45 * heat} ${40 + 55 * heat}% ${15 + 35 * heat}%)`;
}

function describe(tablet) {
  return [
    `Slots ${range(tablet)}`,
    tablet.state,
    `owner ${tablet.owner}, backups ${tablet.backups.join(' and ')}`,
    `epoch ${tablet.epoch}`,
    `${count(load(tablet))} requests a second`,
    `${count(tablet.records)} records, ${bytes(tablet.bytes)}`,
  ].join(' · ');
}

export function showStrip(status) {
  tablets = status.tablets;
  // The floor keeps an idle cluster's stray requests from looking hot.
  const meanDensity = Math.max(sum(tablets, load), 100) / SLOTS;
  const pixelsPerSlot = strip.clientWidth / SLOTS;
  strip.classList.toggle('dense', tablets.length > DENSE_TABLETS);
  strip.style.setProperty('--tablets', tablets.length);
  update(
    strip,
    tablets.map((tablet) => {
      const fits = width(tablet) * pixelsPerSlot > LABEL_PIXELS_PER_LETTER * tablet.owner.length;
      const block = element(`div.${tablet.state}`, fits && tablet.owner);
      block.style.flexGrow = width(tablet);
      block.style.backgroundColor = heatColour(load(tablet) / width(tablet) / meanDensity);
      return block;
    }),
  );
}

export function onTabletChosen(choose) {
  strip.addEventListener('click', (event) => tabletAt(event) && choose(tabletAt(event)));
}

strip.addEventListener('mouseover', (event) => {
  if (tabletAt(event)) $('#tablet').textContent = describe(tabletAt(event));
});
strip.addEventListener('mouseleave', () => $('#tablet').replaceChildren());
