// Everything that changes the cluster is confirmed here first.

import {call, setToken} from './api.js';
import {$, bytes, element, sum, width} from './show.js';

// Stays open, with the reason, if `act` is refused.
function ask(dialog, act) {
  const form = dialog.querySelector('form');
  const confirm = form.querySelector('[type=submit]');
  const error = form.querySelector('.error');
  error.textContent = '';
  form.onsubmit = async (event) => {
    event.preventDefault();
    confirm.disabled = true;
    try {
      await act(form.elements);
      dialog.close();
    } catch (refusal) {
      error.textContent = refusal.message;
    }
    confirm.disabled = false;
  };
  dialog.showModal();
}

for (const cancel of document.querySelectorAll('dialog [type=button]')) {
  cancel.onclick = () => cancel.closest('dialog').close();
}

function moveEffect(tablets, [first, last], to) {
  const overlap = ({slots}) => Math.min(slots[1], last) - Math.max(slots[0], first) + 1;
  const leaving = tablets.filter((tablet) => overlap(tablet) > 0 && tablet.owner !== to);
  if (!to || leaving.length === 0) return '';
  const size = sum(leaving, (tablet) => (tablet.bytes * overlap(tablet)) / width(tablet));
  const owners = [...new Set(leaving.map((tablet) => tablet.owner))].join(', ');
  const amount = `${sum(leaving, overlap)} slots, about ${bytes(size)}`;
  return `${amount}, pass from ${owners} to ${to}. They are served throughout.`;
}

export function askToMove({servers, tablets}, slots = ['', '']) {
  const form = $('#move-dialog form');
  const {first, last, to} = form.elements;
  form.reset();
  [first.value, last.value] = slots;
  const targets = servers.filter(({state}) => state === 'up');
  to.replaceChildren(element('option'), ...targets.map(({name}) => element('option', name)));
  const chosen = () => [first.valueAsNumber, last.valueAsNumber];
  form.oninput = form.onchange = () => {
    form.querySelector('.effect').textContent = moveEffect(tablets, chosen(), to.value);
  };
  form.oninput();
  ask($('#move-dialog'), ({new_backups, way}) =>
    call('moves', {
      slots: chosen(),
      to: to.value,
      new_backups: new_backups.checked,
      way: way.value,
    }),
  );
}

export function askToDrain({name, state, copies, memory_used}) {
  const cancel = state === 'draining';
  $('#drain-dialog h2').textContent = cancel ? `Stop draining ${name}?` : `Drain ${name}?`;
  const held = `${copies} copies of tablets`;
  $('#drain-dialog .effect').textContent = cancel
    ? `It keeps its ${held}, and may be given more.`
    : `Its ${held} (${bytes(memory_used)}) move to other servers, and it is given no new ones.`;
  ask($('#drain-dialog'), () => call('drain', {server: name, cancel}));
}

export function askToCancel(id) {
  $('#cancel-dialog h2').textContent = `Cancel move ${id}?`;
  ask($('#cancel-dialog'), () => call(`moves/${id}/cancel`, {}));
}

export function askForToken() {
  if ($('#token-dialog').open) return;
  ask($('#token-dialog'), ({token}) => {
    setToken(token.value.trim());
    return call('active');
  });
}
