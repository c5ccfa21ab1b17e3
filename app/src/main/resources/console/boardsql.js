// A board's document, and the questions that its panels need. Panels that can share a question get the same text. Nothing here touches the page.

import {millisOf} from './format.js';
import {LISTED, SEALED_MILLIS, SLICE_MILLIS, conditionOf, metricsOf, named, recordsOf, spanBefore, stepMillis} from './investigation.js';

/** @import {Filter, Metric, Schema, Value} from './investigation.js' */

/** @typedef {{span?: string, from?: number, to?: number}} Time the last `span`, or `from` until now, or pinned from `from` to `to` */
/** @typedef {Time & {title: string, filters: Filter[], panels: BoardPanel[]}} Board as the hub gives it after its check */

/**
 * @typedef {object} BoardPanel a panel of lines has only a title and perhaps `where`, and no other has that
 * @property {string} title
 * @property {'chart' | 'total' | 'top' | 'lines'} show
 * @property {string} value an aggregate in SQL
 * @property {string} unit
 * @property {boolean} per_second
 * @property {string} [by]
 * @property {number} limit
 * @property {string} [where]
 */

/** @typedef {{sql: string, column: string, step?: number, listsLines?: boolean}} Need a question, and its column that has the panel's value */

const COUNT = 'count(*)';
/** Older spans may be read from the long-term roll-up, which has no percentiles. Those then get a question apart, which can fail alone. */
const PERCENTILES_APART_MILLIS = 3_600_000;
/** A span that grows may have this many steps, since all are asked for again when their length changes. */
const GROWING_STEPS = 120;
const PERCENTILE = /percentile|quantile|median/i;

/** @type {(time: Time, now: number) => {from: number, to: number}} it ends no later than what healthy sites have sealed */
export function spanOf({span, from = 0, to = Infinity}, now) {
  return span ? spanBefore(now - SEALED_MILLIS, millisOf(span)) : {from, to: Math.min(to, Math.floor((now - SEALED_MILLIS) / SLICE_MILLIS) * SLICE_MILLIS)};
}

/** A chart by any other dimension is drawn for the leaders of a top list, so that a flood of other keys costs the links nothing. */
export const chartsAllGroups = (/** @type {BoardPanel} */ {by}) => by === undefined || by === 'site' || by === 'region';

/** @type {(panel: BoardPanel, board: Board, schema: Schema) => Need} */
export function linesNeed({where}, {filters}, schema) {
  return {sql: `SELECT *\n${recordsOf(filters, schema, ...where ? [`(${where})`] : [])}\nORDER BY ts DESC\nLIMIT ${LISTED}`, column: '', listsLines: true};
}

/** @type {(panel: BoardPanel, board: Board, schema: Schema) => Need} a share or a percentile comes with the count that it rests on */
export function topNeed(panel, {filters, panels}, schema) {
  const limit = Math.max(...panels.filter(other => other.by === panel.by && other.value === panel.value).map(other => other.limit));
  return {column: '_value', sql: `SELECT ${named(String(panel.by))}, (${panel.value}) AS _value${panel.value === COUNT ? '' : `, ${COUNT} AS _records`}\n`
    + `${recordsOf(filters, schema)}\nGROUP BY 1\nORDER BY 2 DESC\nLIMIT ${limit}`};
}

/** @type {(panel: BoardPanel, board: Board, schema: Schema, now: number) => Need} */
export function totalNeed(panel, board, schema, now) {
  const {list, column} = sharedValues(panel, board, now);
  return {sql: `SELECT ${list}\n${recordsOf(board.filters, schema)}`, column};
}

/** @type {(panel: BoardPanel, board: Board, schema: Schema, now: number, groups?: Value[]) => Need} without `groups`, it is of all */
export function chartNeed(panel, board, schema, now, groups) {
  const {by} = panel;
  const step = board.span ? stepMillis({from: 0, to: millisOf(board.span)})
    : stepMillis({from: Number(board.from), to: board.to ?? now}, board.to === undefined ? GROWING_STEPS : undefined);
  const {list, column} = sharedValues(panel, groups ? {...board, panels: [panel]} : board, now);
  const isCharted = groups && by ? [`(${groups.map(value => conditionOf({column: by, value})).toSorted().join(' OR ')})`] : [];
  return {column, step, sql: `SELECT time_bucket(INTERVAL ${step / 1e3} SECOND, ts) AS _step, ${by ? `${named(by)}, ` : ''}${list}\n`
    + `${recordsOf(board.filters, schema, ...isCharted)}\nGROUP BY 1${by ? ', 2' : ''}`};
}

/** @type {(panel: BoardPanel, board: Board, now: number) => {list: string, column: string}} */
function sharedValues(panel, board, now) {
  const isOld = (board.span ? millisOf(board.span) : now - Number(board.from)) > PERCENTILES_APART_MILLIS;
  const sharers = board.panels.filter(other => other.show === panel.show && other.by === panel.by
    && (!isOld || PERCENTILE.test(other.value) === PERCENTILE.test(panel.value)));
  const values = [...new Set(sharers.map(other => other.value))].toSorted();
  return {list: values.map((value, place) => `(${value}) AS _value${place}`).join(', '), column: `_value${values.indexOf(panel.value)}`};
}

/** @type {(show: string, metric: Metric, by?: string) => object} a panel as it is written, whose chart shows what adds up as a rate */
export function panelOf(show, {label, sql, unit, addsUp}, by) {
  return {title: `${label}${by ? ` by ${by}` : ''}`, show, value: sql, unit, per_second: show === 'chart' && Boolean(addsUp), by};
}

/**
 * The board for an incident, with as much of it as the schema has columns for.
 *
 * @param {Schema} schema
 * @param {string} place the dimension of its charts
 */
export function readyMadeBoard(schema, place) {
  const metrics = metricsOf(schema);
  const records = metrics[0];
  const failures = metrics.find(metric => metric.name === 'failure_share');
  const volume = metrics.find(metric => metric.addsUp && metric.unit === 'bytes');
  const p99 = metrics.find(metric => metric.name.startsWith('p99_') && !['count', 'bytes'].includes(metric.unit));
  const texts = Object.keys(schema.dimensions).filter(name => schema.dimensions[name] === 'text' && name !== 'site' && name !== 'region');
  const ranked = [...new Set([...['domain', 'path'].filter(name => texts.includes(name)), ...texts])].slice(0, 2);
  const titled = (/** @type {string} */ title, /** @type {string} */ show, /** @type {Metric | undefined} */ metric, /** @type {string} */ by = '') =>
    metric ? [{...panelOf(show, metric, by || undefined), title}] : [];
  return {title: 'Traffic, errors and latency', span: '5m', panels: [
    ...titled('Requests', 'total', records), ...titled('Error rate', 'total', failures), ...titled('Volume', 'total', volume),
    ...titled(`Traffic by ${place}`, 'chart', records, place), ...titled(`Error rate by ${place}`, 'chart', failures, place),
    ...titled(`p99 latency by ${place}`, 'chart', p99, place),
    ...ranked.flatMap(by => titled(`Top ${by}${by.endsWith('s') ? '' : 's'}`, 'top', records, by)),
  ]};
}
