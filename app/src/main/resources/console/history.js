// A standing query's chart over a long span, from the answers that the hub has stored. That costs no link anything.

import {call} from './api.js';
import {counted, duration, millisOf, some} from './format.js';
import {literal, named, stepMillis} from './investigation.js';
import {splitIntoSteps} from './questions.js';
import {isTime, typeOf} from './selection.js';
import {gapsOf} from './table.js';

/** @import {Answer, Row} from './questions.js' */
/** @import {Plan} from './selection.js' */

/** @typedef {{from: number, to: number, statistic: string}} Past a span, and how the windows of one step are drawn as one value */
/** @typedef {{query: {name: string, slide: string, from: number}, plan: Plan, past: Past, series: string[], column: string}} Wanted */
/** @typedef {{windows: Answer[], step: number, note: string}} History it has no windows while it is fetched, or if that has failed */

const MOST_STEPS = 180;
const PATIENCE_MILLIS = 70_000;
/** @type {Record<string, string>} */
export const STATISTICS = {avg: 'the mean of the windows', max: 'the highest window', min: 'the lowest window'};
/** A query's own column of such a name gets `_1` in the table. */
const TAKEN = ['window_start', 'window_end', 'final', 'maybe', 'missing_sites'];

/** @type {{key: string, history: History, ending: AbortController} | undefined} */
let newest;

/** @type {(wanted: Wanted, onFetched: () => void) => History} */
export function historyOf(wanted, onFetched) {
  const {query, past} = wanted;
  const step = Math.max(millisOf(query.slide), stepMillis(past, MOST_STEPS));
  const span = {start: Math.max(query.from, past.from), end: past.to};
  const sql = sqlOf(wanted, step);
  const key = JSON.stringify([sql, span]);
  if (key !== newest?.key) {
    newest?.ending.abort();
    const mine = newest = {key, history: {windows: /** @type {Answer[]} */ ([]), step, note: 'Reading the stored answers…'}, ending: new AbortController()};
    read(sql, span, mine.ending.signal).then(answer => ({windows: stepsOf(answer, wanted, step), note: noteOn(answer, wanted, step)}),
      trouble => ({windows: [], note: `The stored answers cannot be read: ${trouble.message}`})).then(result => {
      mine.history = {...result, step};
      onFetched();
    });
  }
  return newest.history;
}

/** @type {(sql: string, span: {start: number, end: number}, signal: AbortSignal) => Promise<Answer>} */
async function read(sql, {start, end}, signal) {
  const ask = (/** @type {object} */ span) => call('POST', '/v1/sql?limit=10000', {sql, timeout: '60s', ...span}, PATIENCE_MILLIS, signal);
  if (start >= end) throw new Error('the query has no window in that span');
  // If the oldest windows have expired, a question without a beginning starts at the first that is kept.
  return ask({from: start, to: end}).catch(trouble => trouble.status === 410 ? ask({to: end}) : Promise.reject(trouble));
}

/** @type {(wanted: Wanted, step: number) => string} each statistic rises with each of its values, so that of the bounds is its bound */
function sqlOf({query, plan, past: {statistic}, series, column}, step) {
  const stored = (/** @type {string} */ name, suffix = '') => named(`${name}${TAKEN.includes(name) ? '_1' : ''}${suffix}`);
  const keys = plan.group_columns;
  const equals = (/** @type {string} */ text, /** @type {number} */ place) => {
    const [name, type] = [stored(keys[place]), typeOf(plan, keys[place])];
    if (text === 'null') return type === 'VARCHAR' ? `(${name} IS NULL OR ${name} = 'null')` : `${name} IS NULL`;
    return `${name} = ${isTime(plan, keys[place]) ? `epoch_ms(${Number(text)})` : type !== 'VARCHAR' && /^-?\d+$/.test(text) ? text : literal(text)}`;
  };
  const bound = (/** @type {string} */ end) => `CASE WHEN count(${stored(column, end)}) >= count(${stored(column)}) THEN ${statistic}(${stored(column, end)}) END AS ${end}`;
  const isCharted = series.map(key => `(${JSON.parse(key).map(equals).join(' AND ') || 'true'})`).toSorted().join(' OR ') || 'false';
  return `SELECT ${step === millisOf(query.slide) ? 'window_start' : `time_bucket(INTERVAL ${step / 1e3} SECOND, window_start)`} AS _step, `
    + `${keys.map((name, place) => `${stored(name)} AS _key${place}, `).join('')}${statistic}(${stored(column)}) AS _value, ${bound('_low')}, ${bound('_high')}, `
    + `bool_and(final) AS _final, max(missing_sites) AS _missing\nFROM answers.${named(query.name)}\nWHERE ${isCharted}\nGROUP BY ALL`;
}

/** @type {(answer: Answer, wanted: Wanted, step: number) => Answer[]} the table says of each row whether it is final, and how many sites it lacks */
function stepsOf(answer, {plan, past, column, query}, step) {
  const asRowOfQuery = (/** @type {Row} */ row) => ({...Object.fromEntries(plan.group_columns.map((name, place) => [name, row[`_key${place}`]])),
    [column]: row._value, ...!row._final && {_bounds: {[column]: [row._low, row._high]}}});
  const window = {start: Math.max(query.from, past.from), end: past.to};
  return splitIntoSteps({...answer, window}, '_step', step).map(each => {
    const missing = Math.max(0, ...each.rows.map(row => row._missing));
    return {...each, sites: {}, written_off: [], drained: undefined, isCut: false, rows: each.rows.map(asRowOfQuery),
      missing: missing > 0 ? [counted(missing, 'site')] : [], final: each.rows.length > 0 ? each.rows.every(row => row._final) : answer.final,
      exact: each.rows.every(row => row._final || row._low === row._high)};
  });
}

/** @type {(answer: Answer, wanted: Wanted, step: number) => string} */
function noteOn(answer, {query, past}, step) {
  const gaps = gapsOf(answer).map(([reason, names]) => `${reason}: ${some(names)}`);
  return [step === millisOf(query.slide) ? 'Each step is one window. Click it for its rows.'
    : `Each step is ${STATISTICS[past.statistic]} in ${duration(step)}, of those that have the row. Click or drag to zoom.`,
  gaps.length > 0 ? `Some of these windows may lack records (${gaps.join('; ')}).` : ''].join(' ');
}
