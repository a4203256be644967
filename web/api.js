// The admin API of the coordinator that served this page; see docs/admin-api.md.

const PATIENCE_MS = 6000;

export class NeedsToken extends Error {}

export class Standby extends Error {
  constructor(activeAddress) {
    super('This coordinator is standing by.');
    this.activeAddress = activeAddress;
  }
}

export const setToken = (token) => sessionStorage.setItem('token', token);

// GETs, or with a body POSTs. A refusal is thrown, with the coordinator's words.
export async function call(path, body) {
  const token = sessionStorage.getItem('token');
  const response = await fetch(`v1/${path}`, {
    method: body ? 'POST' : 'GET',
    body: body && JSON.stringify(body),
    headers: {'Content-Type': 'application/json', ...(token && {Authorization: `Bearer ${token}`})},
    // The active coordinator is another origin, which this page may not ask.
    redirect: 'manual',
    signal: AbortSignal.timeout(PATIENCE_MS),
  }).catch(() => {
    const doubt = body ? ' The change may have been made.' : '';
    throw new Error(`The coordinator does not answer.${doubt}`);
  });
  if (response.type === 'opaqueredirect') throw new Standby(await activeAddress());
  if (response.status === 401) throw new NeedsToken('That is not the token.');
  const answer = await response.json();
  if (!response.ok) throw new Error(answer.error);
  return answer;
}

async function activeAddress() {
  const response = await fetch('readyz', {signal: AbortSignal.timeout(PATIENCE_MS)});
  const readiness = await response.text();
  return readiness.match(/^standing by for \S+ at (\S+)/)?.[1];
}
