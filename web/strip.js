// The slot map, as a strip of tablets coloured by requests per slot.

import {$, bytes, count, element, load, range, update, width} from './show.js';

const strip = $('#strip');
const LABEL_PIXELS_PER_LETTER = 9;
const DENSE_TABLETS = 200;

let tablets = [];
const tabletAt = (event) => tablets[[...strip.children].indexOf(event.target)];

const heatColour = (heat) => `hsl(${222 - 34 * heat} ${45 + 45 * heat}% ${17 + 38 * heat}%)`;

function describe(tablet) {
  return `Slots ${range(tablet)} · ${tablet.state} · owner ${tablet.owner}, backups ${tablet.backups.join(' and ')} · ` +
      `epoch ${tablet.epoch} · ${count(load(tablet))} requests a second · ${count(tablet.records)} records, ${bytes(tablet.bytes)}`;
}

export function showStrip(status) {
  tablets = status.tablets;
  const density = (tablet) => load(tablet) / width(tablet);
  // The floor keeps an idle cluster's stray requests from looking hot.
  const hottest = Math.max(0.1, ...tablets.map(density));
  const pixelsPerSlot = strip.clientWidth / 16384;
  strip.classList.toggle('dense', tablets.length > DENSE_TABLETS);
  update(strip, tablets.map((tablet) => {
    const fits = width(tablet) * pixelsPerSlot > LABEL_PIXELS_PER_LETTER * tablet.owner.length;
    const block = element(`div.${tablet.state}`, fits && tablet.owner);
    block.style.flexGrow = width(tablet);
    block.style.backgroundColor = heatColour(Math.sqrt(density(tablet) / hottest));
    return block;
  }));
}

export function onTabletChosen(choose) {
  strip.addEventListener('click', (event) => tabletAt(event) && choose(tabletAt(event)));
}

strip.addEventListener('mouseover', (event) => {
  if (tabletAt(event)) $('#tablet').textContent = describe(tabletAt(event));
});
strip.addEventListener('mouseleave', () => $('#tablet').replaceChildren());
