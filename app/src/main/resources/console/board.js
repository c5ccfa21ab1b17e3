// The board on show: its document, its link, and the questions that keep its panels filled.

import {writeBoardLink} from './address.js';
import {call, untilAnswered} from './api.js';
import {drawAlertBanner, drawBoardControls, listBoards, prepareBoardControls} from './boardcontrols.js';
import {PanelView} from './boardpanel.js';
import {chartNeed, chartsAllGroups, linesNeed, readyMadeBoard, topNeed, totalNeed} from './boardsql.js';
import {byId, reveal, show, showCard} from './dom.js';
import {Feed} from './feed.js';
import {SLICE_MILLIS, withFilter} from './investigation.js';

/** @import {Board, BoardPanel, Need, Time} from './boardsql.js' */
/** @import {Schema} from './investigation.js' */

/**
 * @typedef {object} AlertContext the alert that led to a board
 * @property {string} rule
 * @property {Record<string, string>} group
 * @property {{start: number, end: number}} window
 * @property {{label: string, where: string}[]} counted each way in which the rule counts lines
 * @property {string[]} unfiltered what narrows the alert, and could not become a filter
 */

/**
 * @typedef {object} BoardLink
 * @property {string} name empty for the ready-made board
 * @property {string} [owner] by default, the reader
 * @property {Edits} [edited]
 * @property {AlertContext} [alert]
 */

/** @typedef {Partial<Board> & {added?: BoardPanel[]}} Edits what differs from the saved board. The `added` panels follow its own */
/** @typedef {{link: BoardLink, saved: Board, board: Board}} BoardState */
/** @typedef {{schema: Schema, hubTime: () => number, you: string, role: string, isCustomer: boolean}} Reader */

const REDRAW_MILLIS = 500;

/** @type {Reader} */
let reader;
/** @type {BoardState & {views: PanelView[]} | undefined} */
let shown;
/** @type {BoardState | undefined} what the next change of the open board begins with */
let opened;
/** The panels reach at least to this time. An alert can be newer than what the sites have sealed. */
let reachesTo = 0;
/** @type {Map<string, Feed>} by their SQL and time */
const feeds = new Map();
/** Each change begins with the result of the one before. */
let changing = Promise.resolve();
/** @type {AbortController | undefined} */
let opening;
let redrawing = 0;

/** @param {Reader} known */
export function prepareBoards(known) {
  if (!reader) prepareBoardControls({change, open: openBoard, save, remove, showLines});
  reader = known;
}

const pathOf = (/** @type {BoardLink} */ {name, owner = reader.you}) => `/v1/boards/${encodeURIComponent(name)}?${new URLSearchParams({owner})}`;

/** @type {(board: object) => Promise<Board>} */
const checked = board => call('POST', '/v1/check-board', board);

/** @type {(board: Time) => Time} */
const timeOf = ({span, from, to}) => ({span, from, to});

/** @type {(board: Board, edits: Edits) => Board} a new time takes the place of all of the old one */
const withEdits = (board, {added = [], ...edits}) =>
  ({...board, ...(edits.span ?? edits.from ?? edits.to) !== undefined && timeOf({}), panels: board.panels.concat(added), ...edits});

const differs = (/** @type {unknown} */ a, /** @type {unknown} */ b) => JSON.stringify(a) !== JSON.stringify(b);

/** @type {(saved: Board, board: Board) => Edits} as few as will do, since they go into a link */
function editsOf(saved, board) {
  const {title, filters, panels} = board;
  const added = panels.slice(saved.panels.length);
  return {...differs(timeOf(saved), timeOf(board)) && timeOf(board), ...title !== saved.title && {title}, ...differs(saved.filters, filters) && {filters},
    ...differs([...saved.panels, ...added], panels) ? {panels} : added.length > 0 && {added}};
}

/** @param {BoardLink | Promise<BoardLink>} wanted */
export async function openBoard(wanted) {
  leave();
  showCard('board');
  const {signal} = opening = new AbortController();
  const report = (/** @type {Error} */ trouble) => signal.aborted || show('board-trouble', `This board cannot be shown: ${trouble.message}`);
  show('board-title', 'Opening the board…');
  ['board-trouble', 'board-saved', 'panels'].forEach(id => show(id));
  byId('board-controls').hidden = byId('board-alert').hidden = true;
  listBoards(reader.you, undefined);
  try {
    const link = await wanted;
    const [saved, board] = await untilAnswered(async () => {
      const stored = await checked(link.name ? await call('GET', pathOf(link)) : readyMadeBoard(reader.schema, reader.isCustomer ? 'region' : 'site'));
      return [stored, link.edited ? await checked(withEdits(stored, link.edited)) : stored];
    }, report, signal);
    if (signal.aborted) return;
    opened = {link, saved, board};
    reachesTo = link.alert ? Math.ceil(reader.hubTime() / SLICE_MILLIS) * SLICE_MILLIS : 0;
    showBoard(link, saved, board);
  } catch (trouble) {
    if (!signal.aborted) show('board-title', 'No board');
    report(trouble);
  }
}

function leave() {
  opening?.abort();
  shown = opened = undefined;
  update();
}

/**
 * A task is carried out even if its board has been left meanwhile, since it may be a save, or a change that a save is to store.
 *
 * @param {(state: BoardState) => Promise<Partial<BoardState>>} task
 * @param {(trouble: Error, isLeft: boolean) => void} onFailure
 */
function enqueue(task, onFailure) {
  const {signal} = /** @type {AbortController} */ (opening);
  const state = opened;
  return changing = changing.then(async () => {
    if (!state) return;
    const {link, saved, board} = Object.assign(state, await task(state));
    if (!signal.aborted) showBoard(link, saved, board);
  }).catch(trouble => onFailure(trouble, signal.aborted));
}

/** @param {(board: Board) => Partial<Board>} edit */
function change(edit) {
  show('board-saved');
  return enqueue(async ({board}) => ({board: await checked(withEdits(board, edit(board)))}),
    (trouble, isLeft) => isLeft || show('board-trouble', `The board was not changed: ${trouble.message}`));
}

/** @type {(name: string, title: string) => Promise<void>} */
async function save(name, title) {
  const warnOfLoss = (/** @type {Event} */ event) => event.preventDefault();
  addEventListener('beforeunload', warnOfLoss);
  show('board-saved', 'Saving…');
  let outcome = '';
  await enqueue(async state => {
    const {link, board} = state;
    const isSame = name === link.name && (link.owner ?? reader.you) === reader.you;
    // An alert has put its own time, filters and lines in place of the board's.
    const saved = isSame && link.alert ? {...state.saved, title, panels: board.panels.filter(panel => !isOfAlert(panel, link))} : {...board, title};
    if (!await mayStore(name, isSame ? state.saved : undefined)) return {};
    await call('PUT', pathOf({name}), saved);
    outcome = 'Saved';
    return {link: {name, ...isSame && {alert: link.alert}}, saved, board: {...board, title}};
  }, (trouble, isLeft) => (isLeft ? alert : (/** @type {string} */ text) => show('board-trouble', text))(`The board ${name} may not be saved: ${trouble.message}`));
  show('board-saved', outcome);
  removeEventListener('beforeunload', warnOfLoss);
}

/** @type {(name: string, expected: Board | undefined) => Promise<boolean>} it asks before it undoes what was saved or removed elsewhere */
async function mayStore(name, expected) {
  const stored = await call('GET', pathOf({name})).catch(trouble => trouble.status === 404 ? undefined : Promise.reject(trouble));
  if (!expected) return !stored || confirm(`Replace your board ${name}?`);
  if (!stored) return confirm(`The board ${name} has been removed since you opened it. Save it again?`);
  return !differs(await checked(stored), expected) || confirm(`The board ${name} has been changed since you opened it. Undo that change, and save yours?`);
}

/** @type {(panel: BoardPanel, link: BoardLink) => boolean} */
const isOfAlert = (panel, {alert}) => Boolean(alert?.counted.some(({where}) => where === panel.where));

async function remove() {
  if (!shown || !confirm(`Remove the board ${shown.link.name}, for everyone?`)) return;
  await call('DELETE', pathOf(shown.link)).then(() => openBoard({name: ''}), trouble => show('board-trouble', `The board may not be removed: ${trouble.message}`));
}

/** @type {(title: string, where: string) => Promise<void>} they take the place of any lines that are not saved with the board */
async function showLines(title, where) {
  const lines = /** @type {BoardPanel} */ ({title, show: 'lines', ...where && {where}});
  const areThose = (/** @type {BoardPanel} */ panel) => panel.show === 'lines' && (panel.where ?? '') === where;
  const own = opened?.saved.panels ?? [];
  await change(({panels}) => {
    const kept = panels.filter(panel => panel.show !== 'lines' || own.some(each => !differs(each, panel)));
    return {panels: kept.some(areThose) ? kept : [...kept, lines]};
  });
  const view = shown?.views.findLast(each => areThose(each.panel));
  if (view) reveal(view.element);
}

/** @type {(link: BoardLink, saved: Board, board: Board) => void} */
function showBoard({name, owner = reader.you, alert}, saved, board) {
  const edited = editsOf(saved, board);
  const link = {name, ...name && {owner}, ...Object.keys(edited).length > 0 && {edited}, alert};
  if (name !== shown?.link.name || saved !== shown.saved) listBoards(reader.you, link);
  shown = {link, saved, board, views: board.panels.map((panel, place) => viewOf(panel, place, alert?.window))};
  writeBoardLink(link);
  show('board-trouble');
  drawBoardControls(board, link, reader);
  drawAlertBanner(alert);
  show('panels', shown.views.map(view => view.element));
  update();
}

/** @type {(panel: BoardPanel, place: number, marked?: {start: number, end: number}) => PanelView} */
function viewOf(panel, place, marked) {
  return new PanelView(`panel-${place}`, panel, {
    schema: reader.schema,
    marked,
    onFilter: filter => change(({filters}) => ({filters: withFilter(filters, filter)})),
    onSpan: (from, to) => change(() => ({from, to})),
    onMove: (steps, tool) => change(({panels}) => ({panels: panels.toSpliced(place, 1).toSpliced(Math.max(0, place + steps), 0, panels[place])}))
      .then(() => byId(`panel-${place + steps}-${tool}`)?.focus()),
    onRemove: () => change(({panels}) => ({panels: panels.toSpliced(place, 1)})),
  });
}

/** Starts the questions that the panels need by now, all at once, and stops the others. Then draws what is new. */
function update() {
  const unneeded = new Set(feeds.keys());
  const time = timeOf(shown?.board ?? {});
  const feedOf = (/** @type {Need} */ need) => {
    const key = JSON.stringify([need.sql, time]);
    unneeded.delete(key);
    const feed = feeds.get(key) ?? new Feed(need, time, reachesTo, reader.hubTime, update);
    feeds.set(key, feed);
    return feed;
  };
  const drawn = shown?.views.map(view => {
    const need = needOf(view.panel, /** @type {Board} */ (shown?.board), feedOf);
    const feed = feedOf(need);
    return view.draw(feed.reading, need, () => feed.askAgain());
  });
  for (const key of unneeded) {
    feeds.get(key)?.stop();
    feeds.delete(key);
  }
  clearTimeout(redrawing);
  if (drawn?.includes(false)) redrawing = setTimeout(update, REDRAW_MILLIS);
}

/** @type {(panel: BoardPanel, board: Board, feedOf: (need: Need) => Feed) => Need} */
function needOf(panel, board, feedOf) {
  const {schema, hubTime} = reader;
  if (panel.show === 'lines') return linesNeed(panel, board, schema);
  if (panel.show === 'total') return totalNeed(panel, board, schema, hubTime());
  if (panel.show === 'chart' && chartsAllGroups(panel)) return chartNeed(panel, board, schema, hubTime());
  const top = topNeed(panel, board, schema);
  const leaders = feedOf(top).reading.answer?.rows.slice(0, panel.limit).map(row => row[String(panel.by)]) ?? [];
  return panel.show === 'chart' && leaders.length > 0 ? chartNeed(panel, board, schema, hubTime(), leaders) : top;
}

byId('board').addEventListener('leave', leave);
