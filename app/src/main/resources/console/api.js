// The hub's HTTP interface. The token lives in this tab's session storage and travels only in a header.

const SILENCE_MILLIS = 10_000; // three missed heartbeats
const PATIENCE_MILLIS = 30_000;
const RETRY_MILLIS = 2_000;

export class Problem extends Error {
  constructor(body) {
    super(body.detail);
    Object.assign(this, body);
  }
}

export const queryPath = name => `/v1/queries/${encodeURIComponent(name)}`;

export const pause = millis => new Promise(resume => setTimeout(resume, millis));

/** @type {(method: string, path: string, body?: any, patienceMillis?: number, signal?: AbortSignal) => Promise<any>} */
export async function call(method, path, body, patienceMillis = PATIENCE_MILLIS, signal = new AbortController().signal) {
  const reply = await request(path, {method, body: JSON.stringify(body), signal: AbortSignal.any([signal, AbortSignal.timeout(patienceMillis)])});
  return reply.status === 204 ? null : parse(await reply.text().catch(noAnswer));
}

/**
 * Repeats requests that are safe to repeat for as long as the hub cannot answer them. A refusal is thrown.
 *
 * @template T
 * @param {() => Promise<T>} task
 * @param {(trouble: Error) => void} onDelay
 * @param {AbortSignal} signal once it is aborted, any failure is thrown
 * @returns {Promise<T>}
 */
export async function untilAnswered(task, onDelay, signal) {
  for (; ;) {
    try {
      return await task();
    } catch (trouble) {
      if (signal.aborted || !(trouble.cause || [429, 503].includes(trouble.status))) throw trouble;
      onDelay(trouble);
      await pause(RETRY_MILLIS);
      if (signal.aborted) throw trouble;
    }
  }
}

/** Hands over each answer of one stream. It ends by throwing. EventSource would do, but cannot send a token. */
export async function stream(path, signal, onAnswer) {
  const silence = new AbortController();
  const reply = await request(path, {signal: AbortSignal.any([signal, silence.signal])});
  const reader = /** @type {ReadableStream} */ (reply.body).pipeThrough(new TextDecoderStream()).getReader();
  for (let unfinished = ''; ;) {
    const timer = setTimeout(() => silence.abort(), SILENCE_MILLIS);
    const {value: text, done} = await reader.read().catch(noAnswer).finally(() => clearTimeout(timer));
    if (done) throw new Error('the stream ended');
    const events = (unfinished + text).split('\n\n');
    unfinished = events.pop() ?? '';
    for (const event of events.filter(each => each.startsWith('event: answer'))) {
      onAnswer(parse(event.slice(event.indexOf('{'))));
    }
    if (events.some(each => each.startsWith('event: deleted'))) throw new Problem({status: 404, detail: 'the query was deleted'});
  }
}

async function request(path, options) {
  const headers = {Authorization: `Bearer ${sessionStorage.token}`, 'Content-Type': 'application/json'};
  const reply = await fetch(path, {...options, headers}).catch(noAnswer);
  if (!reply.ok) throw new Problem(await reply.json());
  return reply;
}

/** The browser's own words for a timeout or a broken connection say nothing to an operator. */
function noAnswer(cause) {
  return Promise.reject(new Error('the hub does not answer', {cause}));
}

/** A day's bytes can pass 2^53, beyond which a plain parse would show an exact sum with wrong digits. */
function parse(text) {
  const keepDigits = (_, cell, context = {source: ''}) => /^-?\d{16,}$/.test(context.source) ? BigInt(context.source) : cell;
  return JSON.parse(text, /[:,[]-?\d{16}/.test(text) ? keepDigits : undefined);
}
