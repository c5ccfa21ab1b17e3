// The view in which an incident is traced without SQL: a chart, a breakdown by any dimension, and the log lines behind them.

import {writeInvestigation} from './address.js';
import {drawChart} from './chart.js';
import {byId, html, show, showCard} from './dom.js';
import {editSql} from './editor.js';
import {duration, moment, plain, value, withUnitOf} from './format.js';
import {CHARTED, LISTED, SLICE_MILLIS, breakdownSql, chartSql, hasFailures, linesSql, metricOf, metricsOf, spanBefore, stepMillis, withOnly} from './investigation.js';
import {Panel} from './panel.js';
import {isWhole, table} from './table.js';
import {recordsBehind} from './trace.js';

/** @import {Filter, Investigation, Schema, Value} from './investigation.js' */
/** @import {Answer} from './panel.js' */

/** A span ends this long ago, since healthy sites have sealed that much. */
const SEALED_MILLIS = 5_000;
const FIRST_MILLIS = 5 * 60_000;

const [chart, breakdown, lines] = ['trend-chart', 'breakdown', 'lines'].map(id => new Panel(id, () => choose({})));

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
 * @param {import('./selection.js').Plan} plan
 * @param {Parameters<typeof recordsBehind>[2]} narrowing
 * @param {{start: number, end?: number}} [time] without an end, it goes on to the newest records, and is at least the usual first span
 */
export function investigateAnswer(plan, narrowing, time) {
  const usual = latest(FIRST_MILLIS);
  const span = time?.end ? {from: time.start, to: time.end} : {from: Math.min(usual.from, time?.start ?? usual.from), to: usual.to};
  investigate({...recordsBehind(plan, schema, narrowing), ...span});
}

/** @type {(column: string, text: string) => Value} */
const valueOf = (column, text) => schema.dimensions[column] === 'integer' ? Number(text) : text;

/** @param {Partial<Investigation>} choices */
export function investigate(choices) {
  // Any other first breakdown could send a flood's keys over the links before anybody has asked for them.
  chosen = {...latest(FIRST_MILLIS), where: '', filters: [], unfiltered: [], counted: [], metric: 'records', by: 'site', lines: ''};
  showCard('records');
  choose({...chosen, ...choices});
}

const latest = (/** @type {number} */ millis) => spanBefore(hubTime() - SEALED_MILLIS, millis);

/** @param {Partial<Investigation>} choices */
function choose(choices) {
  const span = choices.from === undefined ? typedSpan() : {from: choices.from, to: choices.to ?? chosen.to};
  chosen = {...chosen, ...choices, ...span};
  if (span) [byId('from').valueAsNumber, byId('to').valueAsNumber] = [span.from, span.to];
  writeInvestigation(chosen);
  drawControls();
  loadGroups(chosen);
  loadLines(chosen);
}

function drawControls() {
  const chip = (/** @type {string} */ text, /** @type {Partial<Investigation>} */ without) =>
    html('button', {class: 'chip', title: 'Remove this filter', click: () => choose(without)}, `${value(text)} ✕`);
  show('filters', chosen.where && chip(chosen.where, {where: ''}), chosen.filters.map(filter =>
    chip('sql' in filter ? filter.sql : `${filter.column} ${filter.excludes ? '≠' : '='} ${plain(filter.value)}`,
      {filters: chosen.filters.filter(other => other !== filter)})));
  show('unfiltered', chosen.unfiltered.length > 0 && `These may be more records than the answer had. No filter stands for ${value(chosen.unfiltered.join(', or for '))}.`);
  show('metric', metricsOf(schema).map(({name, label}) => html('option', {value: name}, label)));
  byId('metric').value = metricOf(chosen, schema).name;
  show('dimensions', Object.keys(schema.dimensions).map(by =>
    html('button', {id: `by-${by}`, 'aria-current': by === chosen.by, click: () => choose({by})}, by)));
  show('filter-column', chosen.by);
  byId('filter-value').type = schema.dimensions[chosen.by] === 'integer' ? 'number' : 'text';
  show('lines-counted', chosen.counted.map((condition, place) => html('button', {id: `lines-counted-${place}`, title: 'The lines that the query counts',
    'aria-current': chosen.lines === place, click: () => toggleLines(place)}, `Counted: ${value(condition)}`)));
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
  show('trend-title', `${metricOf(mine, schema).label} in each ${duration(stepMillis(mine))}, by ${by}`, groups.rows.length > CHARTED && `: the ${CHARTED} largest`);
  const steps = await chart.ask({sql: chartSql(mine, schema, leaders), from, to}, groups);
  if (steps && mine === chosen) drawSteps(steps, leaders);
}

/** @param {Answer} answer */
function drawBreakdown(answer) {
  const {columns, rows} = answer;
  const filter = (/** @type {Value} */ cell, /** @type {boolean} */ excludes) => html('button',
    {class: excludes ? 'without' : 'only', click: () => choose({filters: [...chosen.filters, {column: chosen.by, value: cell, ...excludes && {excludes}}]})},
    excludes ? 'Leave out' : 'Only this');
  show('breakdown', rows.length > 0 && table(columns, rows, column => column === chosen.by, {
    firstRank: 1,
    rowAttributes: row => ({class: `${row._maybe ? 'maybe' : ''} series-${rows.indexOf(row)}`}),
    actions: row => [filter(row[chosen.by], false), filter(row[chosen.by], true)],
  }), extentOf(answer, 'record', 'largest'));
}

/**
 * Only a whole answer shows that nothing matches, or that nothing else does.
 *
 * @type {(answer: Answer, noun: string, rank: string) => Element}
 */
function extentOf(answer, noun, rank) {
  const count = answer.rows.length;
  return isWhole(answer) ? html('p', {class: 'quiet'}, count === 0 ? `No ${noun} matches.` : count >= LISTED && `These are the ${LISTED} ${rank}.`)
    : html('p', {class: 'warning'}, count === 0 && `No ${noun} has come. `, `This answer is incomplete, so other ${noun}s may match.`);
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
    const isCut = start < chosen.from || start + slide > chosen.to;
    return {...answer, rows, row_count: rows.length, window: {start, end: start + slide}, isCut, final: answer.final && !isCut};
  });
  const keyOf = (/** @type {Record<string, Value>} */ row) => JSON.stringify([plain(row[chosen.by])]);
  const {name, measure = ''} = metricOf(chosen, schema);
  drawChart({prefix: 'trend-', windows, slide, keyOf, series: leaders.map(cell => keyOf({[chosen.by]: cell})), column: name,
    tickText: withUnitOf(measure), onSpan: (/** @type {number} */ from, /** @type {number} */ to) => choose({from, to})});
}

/** @param {Investigation} mine */
async function loadLines(mine) {
  if (mine.lines === '') return lines.clear();
  const answer = await lines.ask({sql: linesSql(mine, schema), from: mine.from, to: mine.to});
  if (!answer) return;
  const columns = ['ts', ...answer.columns.filter(column => column !== 'ts' && column !== 'event_ts')];
  const rows = answer.rows.map(row => ({...row, ts: moment(row.ts)}));
  show('lines', table(columns, rows, column => !schema.measures.includes(column), {}),
    extentOf(answer, 'line', 'newest'));
}

/** It is undefined while a time is half typed. */
function typedSpan() {
  const from = Math.floor(byId('from').valueAsNumber / SLICE_MILLIS) * SLICE_MILLIS;
  const to = Math.ceil(byId('to').valueAsNumber / SLICE_MILLIS) * SLICE_MILLIS;
  return Number.isFinite(from + to) ? {from, to} : undefined;
}

const toggleLines = (/** @type {Investigation['lines']} */ which) => choose({lines: chosen.lines === which ? '' : which});

function zoomOut() {
  const length = chosen.to - chosen.from;
  choose(spanBefore(Math.max(chosen.to, Math.min(hubTime() - SEALED_MILLIS, chosen.to + length)), 3 * length));
}

byId('span').onsubmit = (/** @type {Event} */ event) => {
  event.preventDefault();
  choose({});
};
byId('typed-filter').onsubmit = (/** @type {Event} */ event) => {
  event.preventDefault();
  choose({filters: withOnly(chosen.filters, chosen.by, valueOf(chosen.by, byId('filter-value').value.trim()))});
  byId('filter-value').value = '';
};
byId('latest').onchange = () => {
  choose(latest(60_000 * Number(byId('latest').value)));
  byId('latest').value = '';
};
byId('zoom-out').onclick = zoomOut;
byId('metric').onchange = () => choose({metric: byId('metric').value});
byId('lines-all').onclick = () => toggleLines('all');
byId('lines-failing').onclick = () => toggleLines('failing');
byId('keep').onclick = () => editSql(`${metricOf(chosen, schema).name}_by_${chosen.by}`, breakdownSql(chosen, schema));
