// The view in which an incident is traced without SQL: a chart, a breakdown by any dimension, and the log lines behind them.

import {writeInvestigation} from './address.js';
import {drawChart} from './chart.js';
import {byId, html, show, showCard} from './dom.js';
import {editSql} from './editor.js';
import {duration, moment, plain, value, withUnitOf} from './format.js';
import {CHARTED, LISTED, SLICE_MILLIS, breakdownSql, chartSql, hasFailures, linesSql, metricOf, metricsOf, spanBefore, stepMillis} from './investigation.js';
import {Panel} from './panel.js';
import {table} from './table.js';

/** @import {Filter, Investigation, Schema, Value} from './investigation.js' */
/** @import {Answer} from './panel.js' */

/** A span ends this long ago, since healthy sites have sealed that much. */
const SEALED_MILLIS = 5_000;
const FIRST_MILLIS = 5 * 60_000;

const [chart, breakdown, lines] = ['trend-chart', 'breakdown', 'lines'].map(id => new Panel(id));

/** @type {Schema} */
let schema;
/** @type {() => number} */
let hubTime;
/** @type {Investigation} */
let chosen;

/**
 * @param {Schema} known
 * @param {() => number} clock
 */
export function prepareRecords(known, clock) {
  [schema, hubTime] = [known, clock];
}

/**
 * A label that was cut for its length would match no record, so it gives no filter.
 *
 * @param {Record<string, string>} labels an alert's
 * @param {Record<string, string>} dimensions by the rule's columns, the dimension that each shows
 * @returns {Filter[]}
 */
export const filtersOf = (labels, dimensions) => Object.entries(dimensions).flatMap(([name, column]) => {
  const text = labels[name.replace(/\W/g, '_')];
  const isUsable = typeof text === 'string' && Object.hasOwn(schema.dimensions, column) && !/…[0-9a-f]{16}$/.test(text);
  return isUsable ? [{column, value: valueOf(column, text)}] : [];
});

/** @type {(column: string, text: string) => Value} */
const valueOf = (column, text) => schema.dimensions[column] === 'integer' ? Number(text) : text;

/** @param {Partial<Investigation>} choices */
export function investigate(choices) {
  // Any other first breakdown could send a flood's keys over the links before anybody has asked for them.
  chosen = {...latest(FIRST_MILLIS), where: '', filters: [], metric: 'records', by: 'site', lines: ''};
  showCard('records');
  choose(choices);
}

const latest = (/** @type {number} */ millis) => spanBefore(hubTime() - SEALED_MILLIS, millis);

/** @param {Partial<Investigation>} choices */
function choose(choices) {
  chosen = {...chosen, ...choices};
  writeInvestigation(chosen);
  drawControls();
  loadGroups(chosen);
  loadLines(chosen);
}

function drawControls() {
  const chip = (/** @type {string} */ text, /** @type {Partial<Investigation>} */ without) =>
    html('button', {class: 'chip', title: 'Remove this filter', click: () => choose(without)}, `${value(text)} ✕`);
  show('filters', chosen.where && chip(chosen.where, {where: ''}), chosen.filters.map(filter =>
    chip(`${filter.column} ${filter.excludes ? '≠' : '='} ${plain(filter.value)}`, {filters: chosen.filters.filter(other => other !== filter)})));
  show('metric', metricsOf(schema).map(({name, label}) => html('option', {value: name}, label)));
  byId('metric').value = metricOf(chosen, schema).name;
  show('dimensions', Object.keys(schema.dimensions).map(by =>
    html('button', {id: `by-${by}`, 'aria-current': by === chosen.by, click: () => choose({by})}, by)));
  show('filter-column', chosen.by);
  byId('filter-value').type = schema.dimensions[chosen.by] === 'integer' ? 'number' : 'text';
  [byId('from').valueAsNumber, byId('to').valueAsNumber] = [chosen.from, chosen.to];
  byId('lines-failing').hidden = !hasFailures(schema);
  ['all', 'failing'].forEach(which => byId(`lines-${which}`).ariaCurrent = String(chosen.lines === which));
}

/** @param {Investigation} mine */
async function loadGroups(mine) {
  const {from, to, by} = mine;
  byId('trend').hidden = true;
  const groups = await breakdown.ask({sql: breakdownSql(mine, schema), from, to});
  if (!groups || mine !== chosen) return;
  drawBreakdown(groups);
  const leaders = groups.rows.slice(0, CHARTED).map(row => row[by]);
  if (leaders.length === 0) return;
  byId('trend').hidden = false;
  show('trend-series');
  show('trend-title', `${metricOf(mine, schema).label} in each ${duration(stepMillis(mine))}, by ${by}`);
  const steps = await chart.ask({sql: chartSql(mine, schema, leaders), from, to});
  if (steps && mine === chosen) drawSteps(steps, leaders);
}

/** @param {Answer} answer */
function drawBreakdown({columns, rows}) {
  const filter = (/** @type {Value} */ cell, /** @type {boolean} */ excludes) => html('button',
    {class: excludes ? 'without' : 'only', click: () => choose({filters: [...chosen.filters, {column: chosen.by, value: cell, ...excludes && {excludes}}]})},
    excludes ? 'Leave out' : 'Only this');
  show('breakdown', rows.length === 0 ? html('p', {}, 'No record matches.') : table(columns, rows, column => column === chosen.by, {
    firstRank: 1,
    rowAttributes: row => ({class: `${row._maybe ? 'maybe' : ''} series-${rows.indexOf(row)}`}),
    actions: row => [filter(row[chosen.by], false), filter(row[chosen.by], true)],
  }), rows.length >= LISTED && html('p', {class: 'quiet'}, `These are the ${LISTED} largest.`));
}

/**
 * @param {Answer} answer
 * @param {Value[]} leaders
 */
function drawSteps(answer, leaders) {
  const slide = stepMillis(chosen);
  const first = Math.floor(chosen.from / slide) * slide;
  const windows = Array.from({length: Math.ceil((chosen.to - first) / slide)}, (_, place) => {
    const start = first + place * slide;
    const rows = answer.rows.filter(row => row._step === start);
    // A step that the span cuts is drawn as unsettled, since it lacks records.
    return {...answer, rows, row_count: rows.length, window: {start, end: start + slide}, final: answer.final && start >= chosen.from && start + slide <= chosen.to};
  });
  const keyOf = (/** @type {Record<string, Value>} */ row) => JSON.stringify([plain(row[chosen.by])]);
  const {name, measure = ''} = metricOf(chosen, schema);
  drawChart({prefix: 'trend-', windows, slide, keyOf, series: leaders.map(cell => keyOf({[chosen.by]: cell})), column: name,
    tickText: withUnitOf(measure), onSpan: (/** @type {number} */ from, /** @type {number} */ to) => choose({from, to})});
}

/** @param {Investigation} mine */
async function loadLines(mine) {
  if (!mine.lines) return lines.clear();
  const answer = await lines.ask({sql: linesSql(mine, schema), from: mine.from, to: mine.to});
  if (!answer) return;
  const columns = ['ts', ...answer.columns.filter(column => column !== 'ts' && column !== 'event_ts')];
  const rows = answer.rows.map(row => ({...row, ts: moment(row.ts)}));
  show('lines', table(columns, rows, column => !schema.measures.includes(column), {}),
    html('p', {class: 'quiet'}, rows.length === 0 ? 'No line matches.' : rows.length >= LISTED && `These are the ${LISTED} newest.`));
}

function chooseTypedSpan() {
  const from = Math.floor(byId('from').valueAsNumber / SLICE_MILLIS) * SLICE_MILLIS;
  const to = Math.ceil(byId('to').valueAsNumber / SLICE_MILLIS) * SLICE_MILLIS;
  choose({from, to});
}

function zoomOut() {
  const length = chosen.to - chosen.from;
  choose(spanBefore(Math.min(hubTime() - SEALED_MILLIS, chosen.to + length), 3 * length));
}

byId('span').onsubmit = (/** @type {Event} */ event) => {
  event.preventDefault();
  chooseTypedSpan();
};
byId('typed-filter').onsubmit = (/** @type {Event} */ event) => {
  event.preventDefault();
  choose({filters: [...chosen.filters, {column: chosen.by, value: valueOf(chosen.by, byId('filter-value').value)}]});
  byId('filter-value').value = '';
};
byId('latest').onchange = () => {
  choose(latest(60_000 * Number(byId('latest').value)));
  byId('latest').value = '';
};
byId('zoom-out').onclick = zoomOut;
byId('metric').onchange = () => choose({metric: byId('metric').value});
byId('lines-all').onclick = () => choose({lines: chosen.lines === 'all' ? '' : 'all'});
byId('lines-failing').onclick = () => choose({lines: chosen.lines === 'failing' ? '' : 'failing'});
byId('keep').onclick = () => editSql(`${metricOf(chosen, schema).name}_by_${chosen.by}`, breakdownSql(chosen, schema));
