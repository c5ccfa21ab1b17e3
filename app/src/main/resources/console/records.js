// The view in which an incident is traced without SQL: a chart, a breakdown by any dimension, and the log lines behind them.

import {writeInvestigation} from './address.js';
import {openBoard} from './board.js';
import {panelOf} from './boardsql.js';
import {drawChart} from './chart.js';
import {coloursOf} from './colours.js';
import {byId, classes, html, show, showCard} from './dom.js';
import {editSql} from './editor.js';
import {duration, inUnit, plain, value} from './format.js';
import {CHARTED, SEALED_MILLIS, SLICE_MILLIS, breakdownSql, chartSql, filterText, filtersOf, hasFailures, linesSql, metricOf, metricsOf, spanBefore,
  stepMillis, typedValue, widened, withFilter} from './investigation.js';
import {Panel} from './panel.js';
import {LINES_SECONDS, splitIntoSteps} from './questions.js';
import {extentOf, linesTable, table} from './table.js';
import {recordsBehind} from './trace.js';

/** @import {BoardPanel} from './boardsql.js' */
/** @import {Investigation, Schema, Value} from './investigation.js' */
/** @import {Answer} from './questions.js' */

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
    chip(filterText(filter), {filters: chosen.filters.filter(other => other !== filter)})));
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
  const steps = await chart.ask({sql: chartSql(mine, schema, leaders), from, to}, {basis: groups});
  if (steps && mine === chosen) drawSteps(steps, leaders);
}

/** @param {Answer} answer */
function drawBreakdown(answer) {
  const {columns, rows} = answer;
  const {name, unit} = metricOf(chosen, schema);
  const colours = coloursOf(rows.slice(0, CHARTED).map(row => keyOf(row[chosen.by])));
  const filter = (/** @type {Value} */ cell, /** @type {boolean} */ excludes) => html('button',
    {class: excludes ? 'without' : 'only', click: () => choose({filters: [...chosen.filters, {column: chosen.by, value: cell, ...excludes && {excludes}}]})},
    excludes ? 'Leave out' : 'Only this');
  show('breakdown', rows.length > 0 && table(columns, rows, column => column === chosen.by, {
    firstRank: 1,
    formats: unit === 'count' ? {} : {[name]: inUnit(unit)},
    rowAttributes: (row, place) => ({class: classes(row._maybe && 'maybe', place < CHARTED && `series-${colours[place]}`)}),
    actions: row => [filter(row[chosen.by], false), filter(row[chosen.by], true)],
  }), extentOf(answer, 'record', 'largest'));
}

/** @type {(cell: Value) => string} */
const keyOf = cell => JSON.stringify([plain(cell)]);

/**
 * @param {Answer} answer
 * @param {Value[]} leaders
 */
function drawSteps(answer, leaders) {
  const slide = stepMillis(chosen);
  const {name, unit} = metricOf(chosen, schema);
  drawChart({prefix: 'trend-', windows: splitIntoSteps(answer, '_step', slide), slide, keyOf: row => keyOf(row[chosen.by]), series: leaders.map(keyOf),
    column: name, format: inUnit(unit), onSpan: (from, to) => choose({from, to})});
}

/** @param {Investigation} mine */
async function loadLines(mine) {
  if (mine.lines === '') return lines.clear();
  const draw = (/** @type {Answer | undefined} */ answer) => answer && show('lines', linesTable(answer, schema.measures));
  draw(await lines.ask({sql: linesSql(mine, schema), from: mine.from, to: mine.to}, {seconds: LINES_SECONDS, onPart: draw}));
}

function openAsBoard() {
  const metric = metricOf(chosen, schema);
  const panels = /** @type {BoardPanel[]} */ (['chart', 'top'].map(kind => panelOf(kind, metric, chosen.by)));
  openBoard({name: '', edited: {title: `${metric.label} by ${chosen.by}`, from: chosen.from, to: chosen.to, filters: filtersOf(chosen), panels}});
}

/** It is undefined while a time is half typed. */
function typedSpan() {
  const from = Math.floor(byId('from').valueAsNumber / SLICE_MILLIS) * SLICE_MILLIS;
  const to = Math.ceil(byId('to').valueAsNumber / SLICE_MILLIS) * SLICE_MILLIS;
  return Number.isFinite(from + to) ? {from, to} : undefined;
}

const toggleLines = (/** @type {Investigation['lines']} */ which) => choose({lines: chosen.lines === which ? '' : which});

byId('span').onsubmit = (/** @type {Event} */ event) => {
  event.preventDefault();
  choose({});
};
byId('typed-filter').onsubmit = (/** @type {Event} */ event) => {
  event.preventDefault();
  choose({filters: withFilter(chosen.filters, {column: chosen.by, value: typedValue(schema, chosen.by, byId('filter-value').value)})});
  byId('filter-value').value = '';
};
byId('latest').onchange = () => {
  choose(latest(60_000 * Number(byId('latest').value)));
  byId('latest').value = '';
};
byId('zoom-out').onclick = () => choose(widened(chosen, hubTime()));
byId('as-board').onclick = openAsBoard;
byId('records').addEventListener('leave', () => [chart, breakdown, lines].forEach(panel => panel.clear()));
byId('metric').onchange = () => choose({metric: byId('metric').value});
byId('lines-all').onclick = () => toggleLines('all');
byId('lines-failing').onclick = () => toggleLines('failing');
byId('keep').onclick = () => editSql(`${metricOf(chosen, schema).name}_by_${chosen.by}`, breakdownSql(chosen, schema));
