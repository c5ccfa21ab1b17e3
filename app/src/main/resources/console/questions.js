// One-time questions to the sites. An answer waits for its slowest site, so meanwhile this looks at what the others have sent.

import {call, pause} from './api.js';

/** @typedef {Record<string, any>} Row */
/** @typedef {{sql: string, from: number, to: number}} Question */

/**
 * @typedef {object} Answer as the hub gives it, or the part of one that lies in a step of time
 * @property {{start: number, end: number}} window
 * @property {string[]} columns
 * @property {Row[]} rows
 * @property {number} row_count
 * @property {Record<string, any>} sites
 * @property {string[]} missing
 * @property {Record<string, string>} [missing_because]
 * @property {string[]} [written_off]
 * @property {string[]} [drained]
 * @property {object | null} [unlisted]
 * @property {boolean} exact
 * @property {boolean} final
 * @property {boolean} [mayLackRows] whether the hub has rows of it that are not here
 * @property {boolean} [isCut] whether the span that was asked for has only a part of this step
 */

/** Log lines matter most from the site that is in trouble, which is the slowest to send them. */
export const LINES_SECONDS = 60;

/** A browser opens six connections to a hub, and one must stay free for its status. */
const AT_ONCE = 5;
const MOST_ROWS = 100_000;
const LOOK_SECONDS = 1;
/** Healthy sites have answered by then, even with the rounds that a percentile takes. */
const FIRST_LOOK_MILLIS = 2_500;
const LONGEST_LOOK_GAP_MILLIS = 6_000;
/** For the hub's own SQL and the reply's way. */
const SLACK_SECONDS = 15;

let underWay = 0;
/** @type {((turn?: unknown) => void)[]} */
const waiting = [];
/** The looks take turns, for the same reason. */
let looking = Promise.resolve();

/**
 * @param {Question} question
 * @param {{signal: AbortSignal, seconds?: number, onPart?: (answer: Answer) => void}} options `seconds` is how long sites are waited for
 * @returns {Promise<Answer>}
 */
export async function ask(question, {signal, seconds = 20, onPart}) {
  if (++underWay > AT_ONCE) await new Promise(resume => waiting.push(resume));
  const answered = new AbortController();
  if (onPart) lookMeanwhile(question, AbortSignal.any([signal, answered.signal]), onPart);
  try {
    return await post(question, seconds, signal);
  } finally {
    answered.abort();
    underWay--;
    waiting.shift()?.();
  }
}

/** @type {(question: Question, seconds: number, signal: AbortSignal) => Promise<Answer>} */
const post = (question, seconds, signal) =>
  call('POST', `/v1/sql?limit=${MOST_ROWS}`, {...question, timeout: `${seconds}s`}, 1e3 * (seconds + SLACK_SECONDS), signal);

/**
 * A hub shares what it has among like questions that are under way together, so a look has no site read or send anything again.
 *
 * @type {(question: Question, signal: AbortSignal, onPart: (answer: Answer) => void) => Promise<void>}
 */
async function lookMeanwhile(question, signal, onPart) {
  for (let gap = FIRST_LOOK_MILLIS; !signal.aborted; gap = Math.min(LONGEST_LOOK_GAP_MILLIS, 1.5 * gap)) {
    await pause(gap);
    await (looking = looking.then(async () => {
      const part = await post(question, LOOK_SECONDS, signal).catch(() => undefined); // The question itself says what is wrong.
      if (!part || signal.aborted) return;
      const reasons = Object.entries(part.missing_because ?? {}).map(([site, reason]) => [site, reason === 'timeout' ? 'awaited' : reason]);
      onPart({...part, missing_because: Object.fromEntries(reasons)});
    }));
  }
}

/**
 * Splits an answer whose rows have a time. A step that its span cuts lacks records, and so is not final.
 *
 * @param {Answer} answer
 * @param {string} column the one with the start of each row's step
 * @param {number} length of a step
 * @param {number[]} [starts] by default, those of all steps that the span touches
 * @returns {Answer[]}
 */
export function splitIntoSteps(answer, column, length, starts = startsIn(answer.window, length)) {
  const rowsByStart = Map.groupBy(answer.rows, row => row[column]);
  return starts.map(start => {
    const rows = rowsByStart.get(start) ?? [];
    const window = {start, end: start + length};
    const isCut = start < answer.window.start || window.end > answer.window.end;
    return {...answer, rows, row_count: rows.length, window, isCut, final: answer.final && !isCut, mayLackRows: answer.rows.length < answer.row_count};
  });
}

/** @type {(answers: Answer[]) => Answer} the last of them, which also lacks whatever any of the others does */
export function together(answers) {
  const union = (/** @type {'missing' | 'written_off' | 'drained'} */ list) => [...new Set(answers.flatMap(answer => answer[list] ?? []))];
  /** @type {Answer['sites']} */
  const sites = {};
  answers.flatMap(answer => Object.entries(answer.sites)).forEach(([name, site]) => sites[name] = {...sites[name], ...site, late: undefined});
  return {...answers[answers.length - 1], sites, missing: union('missing'), written_off: union('written_off'), drained: union('drained'),
    missing_because: Object.assign({}, ...answers.map(answer => answer.missing_because)),
    final: answers.every(answer => answer.final), exact: answers.every(answer => answer.exact)};
}

/** @type {(span: {start: number, end: number}, length: number) => number[]} */
export function startsIn({start, end}, length) {
  const first = Math.floor(start / length) * length;
  return Array.from({length: Math.ceil((end - first) / length)}, (_, place) => first + place * length);
}
