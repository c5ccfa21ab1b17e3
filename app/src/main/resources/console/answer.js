// The chosen query: follows its stream, keeps its latest windows, and draws them as a chart and a table.

import {noteChartEnd, writeAddress} from './address.js';
import {WINDOWS, drawAnswerChart} from './answerchart.js';
import {call, pause, queryPath, stream} from './api.js';
import {ChartedRows} from './charted.js';
import {coloursOf} from './colours.js';
import {byId, hasSelectedText, isPressed, show, showCard} from './dom.js';
import {costOf, counted, isSharedWithReader, millisOf, moment, plain} from './format.js';
import {mayLimitTime} from './investigation.js';
import {investigateAnswer} from './records.js';
import {PAGE_ROWS, firstSelection, pageParameters, sortedBy} from './selection.js';
import {SERIES} from './series.js';
import {drawAnswer} from './table.js';
import {isRowOfAlert, windowAt} from './trace.js';

const LAST_MINUTE_MILLIS = 60_000;
const NO_BEGINNING = 'It is not clear where the span begins. Add a lower limit on ts itself to WHERE, as in ts >= now() - INTERVAL 5 MINUTE';
const RETRY_MILLIS = 1_000;
const REDRAW_MILLIS = 200;
const SEARCH_AFTER_MILLIS = 300;

/** All that is known of the query on show, and what the operator has chosen of it. */
let view;
let redrawing;
let searching;

export const shownQuery = () => byId('answer').hidden ? undefined : view?.query;

/** So many sliding windows have begun after the one that ends next. */
const overlapsOf = query => query ? millisOf(query.window) / millisOf(query.slide) - 1 : 0;

/** @param chosen what the address or an alert has chosen of it */
export function followQuery(query, hubTime, chosen = {}) {
  const [slide, now] = [millisOf(query.slide), hubTime()];
  begin(query.name, query.sql, {query, hubTime, chosen, earliest: Math.max(query.from, now - now % slide - (WINDOWS + overlapsOf(query) - 1) * slide),
    waiting: query.from > now ? `Its first window begins at ${moment(query.from)}.` : 'Waiting for the hub…'});
  updateQuery(query);
}

/** @param question the body of `POST /v1/sql`. Without `from`, it is about the time that its SQL sets, or its last minute if it sets none */
export function showLookBack(question, plan, chosen = {}) {
  begin('Asked once', question.sql, {question, plan, chosen, waiting: 'Asking the sites…'});
  show('answer-about', 'Of the records, it counts only those of the span below. A lower limit on ts in WHERE sets where that begins.',
    ' Stored answers are limited by window_start in WHERE.');
}

export function showNoSuchQuery(name) {
  leaveAnswer();
  view = undefined;
  ['answer-sql', 'state', 'rollups', 'rest', 'pages', 'rows'].forEach(id => show(id));
  ['history', 'search', 'trace', 'remove', 'newest'].forEach(id => byId(id).hidden = true);
  showCard('answer');
  show('answer-name', name);
  show('answer-about', 'There is no query of that name. It may have been removed.');
}

/** A query that has got a new definition is shown anew. */
export function updateQuery(query) {
  if (query.id !== shownQuery()?.id) return;
  if (['sql', 'window', 'slide'].some(part => query[part] !== view.query[part])) {
    followQuery(query, view.hubTime, {pinned: view.pinned, until: view.until});
  } else {
    show('answer-about', `${query.window} windows every ${query.slide} · ${query.owner}`,
      isSharedWithReader(query) ? ' · your own rows of a shared query' : ` · ${costOf(query, ' a minute on the links')}`,
      query.shared_with > 0 && `, shared with ${counted(query.shared_with, 'other')}`,
      query.alert && ` · each row is an alert${query.alert.for === '0s' ? '' : ` after ${query.alert.for}`}`);
  }
}

/** Ends the stream, for a view that is hidden. */
function leaveAnswer() {
  view?.ending.abort();
  clearTimeout(searching);
  view &&= {...view};
}

function begin(name, sql, facts) {
  showCard('answer');
  view?.ending.abort();
  clearTimeout(searching);
  const {column, series, past, pinned, group, since, until, page} = facts.chosen;
  view = {sql, ...facts, column, series, past, pinned, group, since, until, linkedPage: page, leaders: [], keyOf: row => JSON.stringify(view.keys.map(key => plain(row[key])))};
  show('answer-name', name);
  show('answer-sql', sql);
  show('charted');
  byId('trace').hidden = true; // The next drawing shows it, once this query's plan is known.
  byId('search').value = view.chosen.search ?? '';
  load(undefined);
}

/** Rows of one selection must never be shown under the headings of another, so all are dropped and fetched again. */
function load(selection) {
  view.ending?.abort();
  endPause();
  const mine = view = {...view, selection, answers: new Map(), paging: undefined, trouble: undefined, ending: new AbortController()};
  mine.charted = new ChartedRows(mine.keyOf, (answer, search) => fetchWindow({...mine, selection: {search}}, answer), redraw);
  byId('rows').scrollTop = 0;
  redraw();
  keepLoaded(view);
}

async function keepLoaded(mine) {
  while (mine === view) {
    try {
      mine.plan ??= await (mine.query ? call('POST', `/v1/explain?${new URLSearchParams({query: mine.query.name, id: mine.query.id})}`)
        : call('POST', '/v1/explain', {sql: mine.sql, once: true, to: mine.question.to}));
      mine.keys = mine.plan.group_columns;
      if (mine !== view) return;
      mine.selection ??= firstSelection(mine.sql, mine.plan, mine.chosen);
      remember();
      return mine.query ? await (mine.until ? fetchPast : follow)(mine) : keep(mine, await askOnce(mine));
    } catch (trouble) {
      if (mine === view && !await recoverFrom(trouble, mine)) return;
    }
  }
}

function remember() {
  if (view.selection) writeAddress({...view, ...view.selection, query: view.query?.name, page: view.paging ? view.paging.offset / PAGE_ROWS + 1 : view.linkedPage});
}

/** The hub refuses a question without `from` unless its SQL says where it begins. Any other fault is found again by the second request. */
async function askOnce(mine) {
  const ask = () => call('POST', `/v1/sql?${pageParameters(mine.selection, 0)}`, mine.question);
  return ask().catch(trouble => {
    if (trouble.status !== 400 || mine.question.from !== undefined) throw trouble;
    if (mayLimitTime(mine.sql)) throw trouble.message.includes('needs a beginning') ? new Error(NO_BEGINNING) : trouble;
    mine.question = {...mine.question, from: mine.question.to - LAST_MINUTE_MILLIS};
    return ask();
  });
}

/** Returns whether it is worth trying again. */
async function recoverFrom(trouble, mine) {
  const isRemoved = mine.query && trouble.status === 404 && await call('GET', queryPath(mine.query.name))
    .then(holder => holder.id !== mine.query.id, refusal => refusal.status === 404);
  const tryAgain = mine.query && !isRemoved;
  if (isRemoved) Object.assign(mine, {isRemoved, answers: new Map(), paging: undefined});
  mine.trouble = isRemoved ? 'this query was removed' : tryAgain ? `stale: ${trouble.message}` : trouble.message;
  mine.waiting = tryAgain ? mine.waiting : '';
  redraw();
  await pause(RETRY_MILLIS);
  return tryAgain;
}

/** After a break, each open window is first fetched `after` what was shown, in case the hub has lost its disk. */
async function follow(mine) {
  const open = windowsOf(mine).filter(answer => !answer.final);
  for (const answer of open) keep(mine, await fetchWindow(mine, answer));
  const from = Math.max(mine.earliest, (open[0] ?? windowsOf(mine).findLast(answer => answer.window.start !== mine.pinned))?.window.start ?? 0);
  if (mine.pinned && !mine.answers.has(mine.pinned)) await fetchOld(mine, mine.pinned);
  const oldest = mine.answers.get(mine.pinned)?.final === false ? Math.min(from, mine.pinned) : from;
  await stream(`${pathOf(mine, '/stream')}&${pageParameters(mine.selection, 0)}&from=${oldest}`, mine.ending.signal, answer => keep(mine, answer));
}

/** A link's chart ends where its sender's did. Its windows are fetched, the newest first, until each is final or cannot be had. */
async function fetchPast(mine) {
  const chartStarts = Array.from({length: WINDOWS}, (_, back) => mine.until - back * millisOf(mine.query.slide));
  const wanted = new Set([mine.pinned ?? mine.until, ...chartStarts.filter(start => start >= mine.query.from)]);
  for (; mine === view && wanted.size > 0; await pause(RETRY_MILLIS)) {
    for (const start of wanted) {
      if (mine !== view || !await fetchOld(mine, start) || mine.answers.get(start).final) wanted.delete(start);
    }
  }
}

/** An address may name a window that is older than those of the chart, or has expired. Returns whether the hub has it. */
async function fetchOld(mine, start) {
  try {
    keep(mine, await call('GET', `${pathOf(mine, `/windows/${Number(start)}`)}&${pageParameters(mine.selection, 0)}`));
    return true;
  } catch (trouble) {
    if (![400, 404, 410].includes(trouble.status)) throw trouble;
    mine.waiting = `That window cannot be shown: ${trouble.message}`;
    redraw();
    return false;
  }
}

/** Without the id, a query that takes over the name would be shown as this one. */
const pathOf = ({query}, below) => `${queryPath(query.name)}${below}?id=${query.id}`;

const fetchRows = (mine, {window}, parameters) => mine.query
  ? call('GET', `${pathOf(mine, `/windows/${window.start}`)}&${parameters}`) : call('POST', `/v1/sql?${parameters}`, mine.question);

/** The rows are of that answer's revision, or of a newer one. */
const fetchWindow = (mine, answer, offset = 0) =>
  fetchRows(mine, answer, pageParameters(mine.selection, offset) + (mine.query ? `&after=${encodeURIComponent(answer.revision)}` : ''));

function keep(mine, answer) {
  if (!mine.answers.get(answer.window.start)?.final) mine.answers.set(answer.window.start, answer);
  const older = [...mine.answers.keys()].filter(start => start !== mine.pinned);
  if (older.length > WINDOWS + overlapsOf(mine.query)) mine.answers.delete(Math.min(...older));
  mine.trouble = undefined;
  redraw();
}

/**
 * Later pages follow the first one's cursor, so that all are of one revision and each row comes once. If the hub has let go of that
 * revision, the page is taken from a newer one, and says so. A link's page has no cursor that leads to it.
 */
async function turnPage(mine, shown, offset) {
  const known = mine.linkedPage > 2 ? [] : [...mine.paging?.cursors ?? [], shown.cursor];
  const cursors = Array.from({length: offset / PAGE_ROWS}, (_, page) => known[page]);
  /** @type {{offset: number, cursors: string[], answer?: any, trouble?: string}} */
  const paging = {offset, cursors, trouble: mine.paging?.trouble};
  byId('rows').scrollTop = 0;
  choose({linkedPage: undefined, paging: offset > 0 ? paging : undefined, pinned: mine.query && shown.window.start});
  while (mine === view && mine.paging === paging && !paging.answer) {
    try {
      const byOffset = () => {
        if (!shown.final) paging.trouble = 'revised since the first page, so pages may repeat or skip rows';
        return fetchWindow(mine, shown, offset);
      };
      paging.answer = await (!cursors.at(-1) ? byOffset() : fetchRows(mine, shown, new URLSearchParams({limit: String(PAGE_ROWS), cursor: cursors.at(-1)}))
        .catch(trouble => trouble.status === 410 ? byOffset() : Promise.reject(trouble)));
      mine.trouble = undefined;
    } catch (trouble) {
      mine.trouble = `stale: ${trouble.message}`;
      await pause(RETRY_MILLIS);
    }
    redraw();
  }
}

const windowsOf = ({answers}) => [...answers.values()].sort((a, b) => a.window.start - b.window.start);

/** They go up to the window that ends next. Those that overlap it have only a part of its records. */
function windowsToDraw(mine) {
  const all = windowsOf(mine);
  const next = all.findIndex(answer => answer.window.end > all.at(-1).window.start);
  return next < 0 || mine.until ? all : all.slice(0, next + 1);
}

function choose(choices) {
  Object.assign(view, choices);
  remember();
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
  if (!view || byId('answer').hidden || !byId('paused').hidden) return;
  if (isPressed('rows') || isPressed('chart')) return redraw();
  const windows = windowsToDraw(view);
  // A window that has only just begun has no rows yet, and the one before it says more.
  const shown = view.pinned ? view.answers.get(view.pinned) : windows.slice(-2).findLast(answer => answer.row_count > 0) ?? windows.at(-1);
  if (shown && view.linkedPage > 1) turnPage(view, shown, (view.linkedPage - 1) * PAGE_ROWS);
  const series = drawAnswerChart(view, windows, shown, {redraw, choose, onOldWindow});
  const toggle = key => choose({series: series.includes(key) ? series.filter(other => other !== key) : [...series, key].slice(-SERIES)});
  if (view.query && !view.until && windows.length > 0) noteChartEnd(view.query.name, windows.at(-1).window.start);
  byId('newest').hidden = !view.pinned && !view.until;
  byId('search').hidden = Boolean(view.isRemoved);
  byId('trace').hidden = !view.plan?.at_sites.length;
  byId('remove').hidden = !view.query || view.isRemoved || isSharedWithReader(view.query);
  const page = view.paging ? view.paging.answer : shown;
  const colours = coloursOf(series);
  drawAnswer(page, {...view, colours: new Map(series.map((key, place) => [key, colours[place]])), onRow: view.query && toggle,
    offset: view.paging?.offset, trouble: view.trouble ?? view.paging?.trouble,
    hasNoStart: view.plan?.at_sites.length === 0 && view.question && view.question.from === undefined,
    waiting: shown ? 'Fetching that page…' : view.waiting,
    onRetry: view.question && (shown ? !shown.final : view.trouble) && askAgain,
    onColumn: column => select(sortedBy(view.selection, column, view.keys.includes(column))),
    onOffset: offset => turnPage(view, page, offset)});
}

function askAgain() {
  view.waiting = 'Asking the sites…';
  load(view.selection);
}

/** The stream has not brought that window, so it is fetched. */
function onOldWindow(pinned) {
  Object.assign(view, {pinned, waiting: 'Fetching that window…'});
  load(view.selection);
}

/**
 * The time behind what is on show: the chosen window, or a link's whole chart. Otherwise it begins with the newest window that
 * has the alert's row, or any row without an alert.
 */
function timeOnShow({query, plan, answers, past, pinned, until, group, since, hubTime}) {
  if (!query) return windowsOf(view)[0]?.window;
  const [length, slide] = [millisOf(query.window), millisOf(query.slide)];
  if (answers.has(pinned)) return answers.get(pinned).window;
  if (past) return {start: past.from, end: past.to};
  if (until) return {start: Math.max(query.from, until - (WINDOWS - 1) * slide), end: until + length};
  const newest = windowsToDraw(view).findLast(answer => answer.rows.some(row => !group || (!row._maybe && isRowOfAlert(row, plan, group))));
  return {start: newest?.window.start ?? windowAt(query, group && since ? since : hubTime()).start};
}

byId('trace').onclick = () => {
  const answer = view.query ? view.answers.get(view.pinned) : windowsOf(view)[0];
  const rows = (answer ? [answer] : windowsOf(view)).flatMap(each => each.rows);
  investigateAnswer(view.plan, {group: view.group, search: view.selection?.search ?? '', rows}, timeOnShow(view));
};
byId('answer').addEventListener('leave', leaveAnswer);
byId('charted').onchange = () => choose({column: byId('charted').value});
byId('newest').onclick = () => view.until ? followQuery(view.query, view.hubTime, {...view, ...view.selection, pinned: undefined, until: undefined})
  : choose({pinned: undefined, paging: undefined});
byId('search').oninput = () => {
  clearTimeout(searching);
  const search = byId('search').value.trim();
  Object.assign(view, {chosen: {...view.chosen, search}, group: undefined});
  searching = setTimeout(() => select(view.selection && {...view.selection, search}), SEARCH_AFTER_MILLIS);
};
byId('remove').onclick = () => {
  if (confirm(`Remove ${view.query.name} and all its answers, for everyone?`)) {
    call('DELETE', `${queryPath(view.query.name)}?id=${view.query.id}`).catch(trouble => alert(trouble.message));
  }
};
document.addEventListener('selectionchange', () => view && hasSelectedText('answer') === byId('paused').hidden && redraw());
