// The chosen query: follows its stream, keeps its latest windows, and draws them as a chart and a table.

import {call, pause, queryPath, stream} from './api.js';
import {drawChart} from './chart.js';
import {byId, html, show} from './dom.js';
import {bytes, counted, millisOf} from './format.js';
import {drawAnswer, largestFirst} from './table.js';

const WINDOWS = 30;
const ROWS = 1_000;
const SERIES = 5;
const RETRY_MILLIS = 1_000;
const REDRAW_MILLIS = 200;

/** All that is known of the query on show, and what the operator has chosen of it. */
let view;
let redrawing;

export const shownQuery = () => view?.query;

export const costOf = query => Object.values(query.bytes_per_minute).reduce((sum, each) => sum + each, 0);

export async function followQuery(query, now) {
  const mine = begin(query.name, query.sql, query);
  const slide = millisOf(query.slide);
  const earliest = Math.max(query.from, now - now % slide - (WINDOWS - 1) * slide);
  updateCost(query);
  while (mine === view) {
    try {
      mine.keys ??= (await call('POST', '/v1/explain', {sql: query.sql})).group_columns;
      await follow(mine, earliest);
    } catch (trouble) {
      mine.trouble = trouble.status === 404 ? 'this query was removed' : `stale: ${trouble.message}`;
      redraw();
      await pause(RETRY_MILLIS);
    }
  }
}

export function showLookBack(sql, plan, answer) {
  Object.assign(begin('The last minute', sql), {keys: plan.group_columns}).answers.set(answer.window.start, answer);
  show('answer-about', 'asked once of the sites’ cubes');
}

export function updateCost(query) {
  if (query.id === shownQuery()?.id) {
    show('answer-about', `${query.window} windows every ${query.slide} · ${query.owner} · ${bytes(costOf(query))} a minute on the links`,
      query.shared_with > 0 && `, shared with ${counted(query.shared_with, 'other')}`);
  }
}

function begin(name, sql, query) {
  view?.ending.abort();
  view = {query, sql, answers: new Map(), ending: new AbortController(), keyOf: row => JSON.stringify(view.keys.map(key => String(row[key])))};
  show('answer-name', name);
  show('answer-sql', sql);
  show('charted');
  byId('remove').hidden = !query;
  redraw();
  return view;
}

/** After a break, each open window is first fetched `after` what was shown, in case the hub has lost its disk. */
async function follow(mine, earliest) {
  const path = queryPath(mine.query.name);
  const parameters = `id=${mine.query.id}&limit=${ROWS}`; // Without the id, a query that takes over the name would be shown as this one.
  const open = windowsOf(mine).filter(answer => !answer.final);
  for (const {window, revision} of open) {
    keep(mine, await call('GET', `${path}/windows/${window.start}?${parameters}&after=${encodeURIComponent(revision)}`));
  }
  const from = (open[0] ?? windowsOf(mine).at(-1))?.window.start ?? earliest;
  await stream(`${path}/stream?${parameters}&from=${from}`, mine.ending.signal, answer => keep(mine, answer));
}

function keep(mine, answer) {
  if (!mine.answers.get(answer.window.start)?.final) mine.answers.set(answer.window.start, answer);
  if (mine.answers.size > WINDOWS) mine.answers.delete(Math.min(...mine.answers.keys()));
  mine.trouble = undefined;
  redraw();
}

const windowsOf = ({answers}) => [...answers.values()].sort((a, b) => a.window.start - b.window.start);

function choose(choices) {
  Object.assign(view, choices);
  draw();
}

function redraw() {
  redrawing ??= setTimeout(() => {
    redrawing = undefined;
    draw();
  }, REDRAW_MILLIS);
}

function draw() {
  const windows = windowsOf(view);
  // A window that has only just begun has no rows yet, and the one before it says more.
  const shown = view.answers.get(view.pinned) ?? windows.slice(-2).findLast(answer => answer.row_count > 0) ?? windows.at(-1);
  const values = shown?.columns.filter(column => !view.keys.includes(column)) ?? [];
  if (byId('charted').length === 0) show('charted', values.map(column => html('option', {value: column}, column)));
  // Without ORDER BY, rows come by name, and those on the chart would be out of sight.
  const sortedBy = 'sortedBy' in view || /\border\s+by\b(?![^(]*\))/i.test(view.sql) ? view.sortedBy : values[0];
  const series = view.series ?? largestFirst(shown?.rows ?? [], values[0]).slice(0, SERIES).map(view.keyOf);
  const toggle = key => choose({series: series.includes(key) ? series.filter(other => other !== key) : [...series, key].slice(-SERIES)});
  byId('newest').hidden = !view.answers.has(view.pinned);
  byId('history').hidden = !view.query || values.length === 0;
  if (!byId('history').hidden) {
    drawChart({windows, shown, series, keyOf: view.keyOf, column: byId('charted').value, slide: millisOf(view.query.slide),
      onWindow: pinned => choose({pinned})});
  }
  drawAnswer(shown, {...view, sortedBy, series: view.query ? series : [], onRow: toggle,
    onColumn: column => choose({sortedBy: column === sortedBy ? undefined : column})});
}

byId('charted').onchange = draw;
byId('newest').onclick = () => choose({pinned: undefined});
byId('remove').onclick = () => {
  if (confirm(`Remove ${view.query.name} and all its answers, for everyone?`)) {
    call('DELETE', `${queryPath(view.query.name)}?id=${view.query.id}`).catch(trouble => alert(trouble.message));
  }
};
addEventListener('resize', () => view && redraw());
