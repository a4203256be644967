// Small helpers for building elements and writing figures.

export const $ = (selector) => document.querySelector(selector);

// element('b.quiet', 'text', child, ...). Strings become text, never markup.
export function element(tagAndClasses, ...children) {
  const [tag, ...classes] = tagAndClasses.split('.');
  const made = document.createElement(tag);
  made.className = classes.join(' ');
  made.append(...children.filter(Boolean));
  return made;
}

function updateNode(old, fresh) {
  if (old.isEqualNode(fresh)) return;
  const differsOnlyInside = fresh.hasChildNodes() && old.cloneNode().isEqualNode(fresh.cloneNode());
  if (differsOnlyInside) update(old, [...fresh.childNodes]);
  else old.replaceWith(fresh);
}

// Changes only what differs, so that a refresh does not take away focus, or a button in mid-click.
export function update(parent, children) {
  children.forEach((fresh, index) => {
    const old = parent.childNodes[index];
    if (old) updateNode(old, fresh);
    else parent.append(fresh);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

export function bar(fraction) {
  const filled = element('div');
  filled.style.width = `${(100 * Math.min(fraction || 0, 1)).toFixed(1)}%`;
  return element('div.bar', filled);
}

export const sum = (items, valueOf) => items.reduce((total, item) => total + valueOf(item), 0);
export const load = (item) => item.reads_per_second + item.writes_per_second;
export const width = ({slots}) => slots[1] - slots[0] + 1;

function scaled(value, step, units) {
  let unit = 0;
  for (; value >= 999.5 && unit < units.length - 1; ++unit) value /= step;
  return `${unit === 0 ? Math.round(value) : Number(value.toPrecision(3))}${units[unit]}`;
}

export const count = (n) => scaled(n, 1000, ['', 'k', 'M', 'B']);
export const bytes = (n) => scaled(n, 1024, [' B', ' KiB', ' MiB', ' GiB', ' TiB']);
export const micros = (n) => scaled(n, 1000, [' µs', ' ms', ' s']);
export const range = ({slots}) => `${slots[0]}–${slots[1]}`;
export const clock = (ms) => new Date(ms).toLocaleTimeString('en-GB');
