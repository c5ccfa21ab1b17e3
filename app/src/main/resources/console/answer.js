// The chosen query: follows its stream, keeps its latest windows, and draws them as a chart and a table.

import {writeAddress} from './address.js';
import {call, pause, queryPath, stream} from './api.js';
import {drawChart} from './chart.js';
import {byId, hasSelectedText, html, show, showCard} from './dom.js';
import {bytes, counted, isNumber, millisOf, moment, plain} from './format.js';
import {filtersOf, investigate} from './records.js';
import {firstSelection, pageParameters, sortedBy} from './selection.js';
import {drawAnswer, largestFirst} from './table.js';

const WINDOWS = 30;
const SERIES = 5;
const RETRY_MILLIS = 1_000;
const REDRAW_MILLIS = 200;
const SEARCH_AFTER_MILLIS = 300;

/** All that is known of the query on show, and what the operator has chosen of it. */
let view;
let redrawing;
let searching;

export const shownQuery = () => byId('answer').hidden ? undefined : view?.query;

export const costOf = query => Object.values(query.bytes_per_minute).reduce((sum, each) => sum + each, 0);

/** @param chosen what the address or an alert has chosen of the selection */
export function followQuery(query, now, chosen = {}) {
  const slide = millisOf(query.slide);
  begin(query.name, query.sql, {query, chosen, earliest: Math.max(query.from, now - now % slide - (WINDOWS - 1) * slide),
    waiting: query.from > now ? `Its first window begins at ${moment(query.from)}.` : 'Waiting for the hub…'});
  updateCost(query);
}

/** @param question the body of `POST /v1/sql` */
export function showLookBack(question, plan) {
  begin('The last minute', question.sql, {question, plan, waiting: 'Asking the sites…'});
  show('answer-about', 'asked once of the sites’ cubes');
}

export function showNoSuchQuery(name) {
  show('answer-name', name);
  show('answer-about', 'There is no query of that name. It may have been removed.');
}

export function updateCost(query) {
  if (query.id === shownQuery()?.id) {
    show('answer-about', `${query.window} windows every ${query.slide} · ${query.owner} · ${bytes(costOf(query))} a minute on the links`,
      query.shared_with > 0 && `, shared with ${counted(query.shared_with, 'other')}`,
      query.alert && ` · each row is an alert${query.alert.for === '0s' ? '' : ` after ${query.alert.for}`}`);
  }
}

/** Ends the stream, for a view that is hidden. */
export function leaveAnswer() {
  view?.ending.abort();
  clearTimeout(searching);
  view &&= {...view};
}

function begin(name, sql, facts) {
  showCard('answer');
  view?.ending.abort();
  clearTimeout(searching);
  view = {sql, ...facts, keyOf: row => JSON.stringify(view.keys.map(key => plain(row[key])))};
  show('answer-name', name);
  show('answer-sql', sql);
  show('charted');
  byId('search').value = view.chosen?.search ?? '';
  load(undefined);
}

/** Rows of one selection must never be shown under the headings of another, so all are dropped and fetched again. */
function load(selection) {
  view.ending?.abort();
  endPause();
  view = {...view, selection, answers: new Map(), offset: 0, page: undefined, isFetching: false, trouble: undefined, ending: new AbortController()};
  byId('rows').scrollTop = 0;
  redraw();
  keepLoaded(view);
}

async function keepLoaded(mine) {
  while (mine === view) {
    try {
      mine.plan ??= await call('POST', '/v1/explain', {sql: mine.sql, once: !mine.query});
      mine.keys = mine.plan.group_columns;
      if (mine !== view) return;
      mine.selection ??= firstSelection(mine.sql, mine.plan, mine.chosen);
      if (mine.query) writeAddress({query: mine.query.name, ...mine.selection});
      return mine.query ? await follow(mine) : keep(mine, await fetchPage(mine, 0));
    } catch (trouble) {
      if (mine === view && !await recoverFrom(trouble, mine)) return;
    }
  }
}

/** Returns whether it is worth trying again. */
async function recoverFrom(trouble, mine) {
  const isRemoved = mine.query && trouble.status === 404 && await call('GET', queryPath(mine.query.name))
    .then(holder => holder.id !== mine.query.id, refusal => refusal.status === 404);
  const tryAgain = mine.query && !isRemoved;
  if (isRemoved) Object.assign(mine, {isRemoved, answers: new Map()});
  mine.trouble = isRemoved ? 'this query was removed' : tryAgain ? `stale: ${trouble.message}` : trouble.message;
  mine.waiting = tryAgain ? mine.waiting : '';
  redraw();
  await pause(RETRY_MILLIS);
  return tryAgain;
}

/** After a break, each open window is first fetched `after` what was shown, in case the hub has lost its disk. */
async function follow(mine) {
  const open = windowsOf(mine).filter(answer => !answer.final);
  for (const answer of open) keep(mine, await fetchPage(mine, 0, answer));
  const from = (open[0] ?? windowsOf(mine).at(-1))?.window.start ?? mine.earliest;
  await stream(`${pathOf(mine, '/stream', 0)}&from=${from}`, mine.ending.signal, answer => keep(mine, answer));
}

/** Without the id, a query that takes over the name would be shown as this one. */
const pathOf = ({query, selection}, below, offset) => `${queryPath(query.name)}${below}?id=${query.id}&${pageParameters(selection, offset)}`;

const fetchPage = (mine, offset, shown) => mine.query
  ? call('GET', `${pathOf(mine, `/windows/${shown.window.start}`, offset)}&after=${encodeURIComponent(shown.revision)}`)
  : call('POST', `/v1/sql?${pageParameters(mine.selection, offset)}`, mine.question);

function keep(mine, answer) {
  if (!mine.answers.get(answer.window.start)?.final) mine.answers.set(answer.window.start, answer);
  const older = [...mine.answers.keys()].filter(start => start !== mine.pinned);
  if (older.length > WINDOWS) mine.answers.delete(Math.min(...older));
  mine.trouble = undefined;
  redraw();
}

/** A later page comes with its own coverage, which is shown with it. It is fetched again when its window is revised. */
function laterPage(mine, shown) {
  const {offset} = mine;
  const wanted = `${shown.window.start} ${offset} ${shown.revision}`;
  if (mine.page?.wanted !== wanted && !mine.isFetching) {
    mine.isFetching = true;
    fetchPage(mine, offset, shown).then(answer => Object.assign(mine, {page: {wanted, offset, answer}, trouble: undefined}), trouble => {
      mine.trouble = `stale: ${trouble.message}`;
      return pause(RETRY_MILLIS);
    }).finally(() => {
      mine.isFetching = false;
      redraw();
    });
  }
  return mine.page?.offset === offset && mine.page.answer.window.start === shown.window.start ? mine.page.answer : undefined;
}

const windowsOf = ({answers}) => [...answers.values()].sort((a, b) => a.window.start - b.window.start);

function choose(choices) {
  Object.assign(view, choices);
  endPause();
  redraw();
}

const endPause = () => hasSelectedText('answer') && getSelection()?.removeAllRanges();

function select(selection) {
  view.waiting = 'The hub is sorting and searching all rows…';
  load(selection);
}

function redraw() {
  redrawing ??= setTimeout(() => {
    redrawing = undefined;
    draw();
  }, REDRAW_MILLIS);
}

function draw() {
  byId('paused').hidden = !hasSelectedText('answer');
  if (byId('answer').hidden || !byId('paused').hidden) return;
  const windows = windowsOf(view);
  // A window that has only just begun has no rows yet, and the one before it says more.
  const shown = view.answers.get(view.pinned) ?? windows.slice(-2).findLast(answer => answer.row_count > 0) ?? windows.at(-1);
  const values = shown?.columns.filter(column => !view.keys.includes(column) && shown.rows.every(row => row[column] === null || isNumber(row[column]))) ?? [];
  if (byId('charted').length === 0) show('charted', values.map(column => html('option', {value: column}, column)));
  const series = view.series ?? leadingSeries(shown?.rows.length > 0 ? shown : windows.findLast(answer => answer.rows.length > 0), values);
  const toggle = key => choose({series: series.includes(key) ? series.filter(other => other !== key) : [...series, key].slice(-SERIES)});
  byId('newest').hidden = !view.answers.has(view.pinned);
  byId('history').hidden = !view.query || values.length === 0;
  byId('search').hidden = Boolean(view.isRemoved);
  byId('trace').hidden = !view.plan;
  byId('remove').hidden = !view.query || view.isRemoved;
  if (!byId('history').hidden) {
    drawChart({windows: windows.slice(-WINDOWS), shown, series, keyOf: view.keyOf, column: byId('charted').value, slide: millisOf(view.query.slide),
      onWindow: pinned => choose({pinned, offset: 0})});
  }
  drawAnswer(shown && view.offset > 0 ? laterPage(view, shown) : shown, {...view, series: view.query ? series : [], onRow: toggle,
    waiting: shown ? 'Fetching that page…' : view.waiting,
    onColumn: column => select(sortedBy(view.selection, column, view.keys.includes(column))),
    onOffset: offset => {
      byId('rows').scrollTop = 0;
      choose({offset, pinned: view.query && shown.window.start});
    }});
}

/** The chart shows the first rows of the table, or in the query's own order those with the largest first value. */
function leadingSeries(answer, values) {
  const rows = answer?.rows ?? [];
  return (view.selection?.sort ? rows : largestFirst(rows, values[0])).slice(0, SERIES).map(view.keyOf);
}

byId('trace').onclick = () => {
  const pinned = view.answers.get(view.pinned)?.window;
  leaveAnswer();
  investigate({where: view.plan.where ?? '', filters: filtersOf(view.chosen?.group ?? {}, view.plan.dimensions), ...pinned && {from: pinned.start, to: pinned.end}});
};
byId('charted').onchange = draw;
byId('newest').onclick = () => choose({pinned: undefined, offset: 0});
byId('search').oninput = () => {
  clearTimeout(searching);
  const search = byId('search').value;
  view.chosen = {...view.chosen, search, group: undefined};
  searching = setTimeout(() => select(view.selection && {...view.selection, search}), SEARCH_AFTER_MILLIS);
};
byId('remove').onclick = () => {
  if (confirm(`Remove ${view.query.name} and all its answers, for everyone?`)) {
    call('DELETE', `${queryPath(view.query.name)}?id=${view.query.id}`).catch(trouble => alert(trouble.message));
  }
};
document.addEventListener('selectionchange', () => view && hasSelectedText('answer') === byId('paused').hidden && redraw());
addEventListener('resize', () => view && redraw());
