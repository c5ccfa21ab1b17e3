// The chart above an answer's rows: of a standing query's newest windows, of its stored history, or of a question whose rows have a time.

import {drawChart} from './chart.js';
import {byId, html, show} from './dom.js';
import {inUnit, isNumber, millisOf, plain} from './format.js';
import {STATISTICS, historyOf} from './history.js';
import {SLICE_MILLIS, spanBefore} from './investigation.js';
import {splitIntoSteps} from './questions.js';
import {isTime} from './selection.js';
import {SERIES, leadingKeys, unitOfColumn} from './series.js';

/** @import {Chart} from './chart.js' */
/** @import {Answer, Row} from './questions.js' */

/** @typedef {{redraw: () => void, choose: (choices: object) => void, onOldWindow: (start: number) => void}} Actions */
/** @typedef {Omit<Chart, 'column'> & {note?: string}} Part of a chart */

export const WINDOWS = 30;

/**
 * @param {any} view what answer.js knows of the query on show
 * @param {Answer[]} windows
 * @param {Answer | undefined} shown the one whose rows are listed
 * @param {Actions} actions
 * @returns {string[]} the keys of the standing query's rows that are charted
 */
export function drawAnswerChart(view, windows, shown, actions) {
  const values = shown?.columns.filter(column =>
    !view.keys.includes(column) && !isTime(view.plan, column) && shown.rows.every(row => row[column] === null || isNumber(row[column]))) ?? [];
  if (byId('charted').length === 0) show('charted', values.map(column => html('option', {value: column, ...column === view.column && {selected: ''}}, column)));
  const column = byId('charted').value;
  const leading = leadingKeys(view.pinned && shown?.rows.length ? [shown] : windows, view.keyOf, view.selection?.sort ? undefined : values[0]);
  // A long span is not read again whenever the newest window has other leaders. And those that stay keep their places in the legend.
  if (!view.past || view.leaders.length === 0) view.leaders = [...new Set([...view.leaders.filter(key => leading.includes(key)), ...leading])];
  const series = view.query ? view.series ?? view.leaders : [];
  const part = !shown || values.length === 0 ? undefined : !view.query ? ofQuestion(view, shown, column)
    : view.past ? ofHistory(view, series, column, actions) : ofNewest(view, windows, shown, series, actions);
  byId('history').hidden = !part;
  drawControls(view, actions);
  show('history-note', part?.note);
  byId('chart').style.visibility = byId('series').style.visibility = part?.windows.length ? '' : 'hidden';
  const unit = unitOfColumn(view.sql, column);
  if (part?.windows.length) drawChart({...part, column, ...unit !== 'count' && {format: inUnit(unit)}});
  return series;
}

/** @type {(view: any, actions: Actions) => void} */
function drawControls({query, past, hubTime}, {choose}) {
  byId('reach').hidden = !query;
  byId('statistic').hidden = !past;
  if (byId('statistic').length === 0) show('statistic', Object.entries(STATISTICS).map(([value, words]) => html('option', {value}, words)));
  const reach = !past ? '' : [...byId('reach').options].find(({value}) => Math.abs((past.to - past.from) / millisOf(value) - 1) < 0.05)?.value ?? 'chosen';
  for (const [id, value] of [['reach', reach], ['statistic', past?.statistic ?? 'avg']]) {
    if (byId(id).dataset.drawn !== value) byId(id).value = byId(id).dataset.drawn = value;
  }
  byId('statistic').onchange = () => choose({past: {...past, statistic: byId('statistic').value}});
  byId('reach').onchange = () =>
    choose({past: byId('reach').value ? {...spanBefore(hubTime(), millisOf(byId('reach').value)), statistic: byId('statistic').value} : undefined});
}

/** @type {(view: any, windows: Answer[], shown: Answer, series: string[], actions: Actions) => Part} */
function ofNewest(view, windows, {window: {start}}, series, {choose}) {
  const slide = millisOf(view.query.slide);
  const latest = windows.filter(answer => answer.window.start > Number(windows.at(-1)?.window.start) - WINDOWS * slide);
  return {windows: view.charted.addedTo(latest, view.series ?? [], Boolean(view.selection.search)), slide, series, keyOf: view.keyOf,
    marked: {start, end: start + 1}, onWindow: pinned => choose({pinned, paging: undefined})};
}

/** @type {(view: any, series: string[], column: string, actions: Actions) => Part} */
function ofHistory({query, plan, past, pinned, keyOf, hubTime}, series, column, {redraw, choose, onOldWindow}) {
  const {windows, step, note} = historyOf({query, plan, past, series, column}, redraw);
  const onSpan = (/** @type {number} */ from, /** @type {number} */ to) =>
    choose({past: {...past, from, to: Math.min(to, Math.ceil(hubTime() / SLICE_MILLIS) * SLICE_MILLIS)}, series});
  return {windows, slide: step, series, keyOf, note, onSpan, ...pinned && {marked: {start: pinned, end: pinned + 1}},
    onWindow: start => step === millisOf(query.slide) ? onOldWindow(start) : onSpan(start, start + step)};
}

/** @type {(view: any, answer: Answer, column: string) => Part | undefined} it has none unless its rows are grouped by a time */
function ofQuestion({plan, keys}, answer, column) {
  const time = keys.find((/** @type {string} */ key) => isTime(plan, key));
  const starts = [...new Set(answer.rows.map(row => row[time]))].filter(Number.isSafeInteger).toSorted((a, b) => a - b);
  if (starts.length < 2) return undefined;
  const slide = Math.min(...starts.slice(1).map((start, place) => start - starts[place]));
  const keyOf = (/** @type {Row} */ row) => JSON.stringify(keys.filter((/** @type {string} */ key) => key !== time).map((/** @type {string} */ key) => plain(row[key])));
  // The span of a question that reads only stored answers says nothing of its steps.
  const windows = splitIntoSteps(plan.at_sites.length > 0 ? answer : {...answer, window: {start: -Infinity, end: Infinity}}, time, slide, starts);
  const series = [...new Set(answer.rows.toSorted((a, b) => Number(b[column]) - Number(a[column])).map(keyOf))];
  return {windows, slide, keyOf, series: series.slice(0, SERIES), note: series.length > SERIES ? `The ${SERIES} highest of ${series.length} series.` : ''};
}
