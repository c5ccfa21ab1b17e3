// The forms above a board's panels: which board it is, its time and filters, and adding to it and saving it.

import {call} from './api.js';
import {panelOf, spanOf} from './boardsql.js';
import {byId, html, show} from './dom.js';
import {clock, day, duration, millisOf, moment, pairs, span, value} from './format.js';
import {filterText, metricsOf, typedValue, widened, withFilter} from './investigation.js';

/** @import {AlertContext, BoardLink, Reader} from './board.js' */
/** @import {Board, BoardPanel} from './boardsql.js' */

/**
 * @typedef {object} BoardActions
 * @property {(edit: (board: Board) => Partial<Board>) => unknown} change
 * @property {(link: BoardLink) => unknown} open
 * @property {(name: string, title: string) => unknown} save
 * @property {() => unknown} remove
 * @property {(title: string, where: string) => unknown} showLines
 */

/** As the hub writes them, or a span would be listed twice. */
const SPANS = ['5m', '10m', '30m', '1h', '6h', '24h', '7d', '30d'];

/** @type {BoardActions} */
let actions;
/** @type {Reader} */
let reader;
/** The reply of any listing but the newest is dropped. */
let newestListing = Symbol();

/** @param {BoardActions} given */
export function prepareBoardControls(given) {
  actions = given;
  const {change} = actions;
  onSubmit('board-times', () => change(() => ({from: byId('board-from').valueAsNumber, to: byId('board-to').valueAsNumber})));
  onSubmit('board-filter', addFilter);
  onSubmit('board-adding', addPanel);
  onSubmit('board-saving', () => actions.save(byId('board-name').value.trim(), byId('board-new-title').value.trim()));
  byId('board-list').onchange = () => actions.open(JSON.parse(byId('board-list').value));
  byId('board-span').onchange = () => {
    const chosen = byId('board-span').value;
    change(() => ({span: chosen}));
  };
  byId('board-pin').onclick = () => change(board => spanOf(board, reader.hubTime()));
  byId('board-zoom-out').onclick = () => change(board => board.span ? {span: SPANS.find(each => millisOf(each) > millisOf(board.span)) ?? board.span}
    : widened(spanOf(board, reader.hubTime()), reader.hubTime()));
  byId('board-lines').onclick = () => actions.showLines('Log lines', '');
  byId('board-remove').onclick = actions.remove;
  byId('board-edit').onclick = () => {
    byId('board-edit').ariaExpanded = String(byId('board').classList.toggle('editing'));
  };
}

/** @type {(id: string, action: () => unknown) => void} */
function onSubmit(id, action) {
  byId(id).onsubmit = (/** @type {Event} */ event) => {
    event.preventDefault();
    action();
  };
}

function addFilter() {
  const column = byId('board-column').value;
  const filter = {column, value: typedValue(reader.schema, column, byId('board-value').value), excludes: byId('board-test').value === '≠'};
  actions.change(({filters}) => ({filters: withFilter(filters, filter)}));
  byId('board-value').value = '';
}

function addPanel() {
  const [kind, by] = [byId('new-show').value, byId('new-by').value];
  const panel = panelOf(kind, metricsOf(reader.schema)[byId('new-metric').selectedIndex], kind !== 'total' && by ? by : undefined);
  actions.change(({panels}) => ({panels: [...panels, /** @type {BoardPanel} */ (panel)]}));
}

/** @type {(you: string, chosen: BoardLink | undefined) => Promise<void>} */
export async function listBoards(you, chosen) {
  const mine = newestListing = Symbol();
  /** @type {{boards: BoardLink[]}} */
  const {boards} = await call('GET', '/v1/boards').catch(() => ({boards: chosen?.name ? [chosen] : []}));
  if (mine !== newestListing) return;
  const valueOf = (/** @type {BoardLink} */ {name, owner}) => JSON.stringify({name, owner});
  show('board-list', html('option', {value: '', hidden: ''}, 'Boards…'), html('option', {value: valueOf({name: ''})}, 'Ready-made'),
    boards.map(board => html('option', {value: valueOf(board)}, board.owner === you ? board.name : `${board.name} (${board.owner})`)));
  byId('board-list').value = chosen ? valueOf(chosen) : '';
}

/** @type {(board: Board, link: BoardLink, known: Reader) => void} */
export function drawBoardControls(board, link, known) {
  reader = known;
  byId('board-controls').hidden = false;
  show('board-title', value(board.title || link.name));
  show('board-edited', link.name && link.edited && 'changed, and not saved');
  drawTime(board);
  show('board-filters', board.filters.map((filter, place) => html('button', {class: 'chip', id: `board-filter-${place}`, title: 'Remove this filter',
    click: () => actions.change(({filters}) => ({filters: filters.filter(other => filterText(other) !== filterText(filter))}))}, `${value(filterText(filter))} ✕`)));
  const dimensions = Object.keys(reader.schema.dimensions);
  setChoices('board-column', dimensions.map(name => [name, name]));
  setChoices('new-by', [...dimensions.map(name => [name, `by ${name}`]), ['', 'of all records']]);
  setChoices('new-metric', metricsOf(reader.schema).map(({name, label}) => [name, label]));
  // What is being typed there outlasts a change of the board.
  for (const [id, text] of [['board-name', link.name], ['board-new-title', board.title]]) {
    if (byId(id).defaultValue !== text) byId(id).value = byId(id).defaultValue = text;
  }
  byId('board-saving').hidden = reader.role === 'read';
  byId('board-remove').hidden = !link.name || (link.owner !== reader.you && reader.role !== 'admin');
}

/** @param {Board} board */
function drawTime(board) {
  const {from, to} = spanOf(board, reader.hubTime());
  const isPinned = board.to !== undefined;
  const spans = [...new Set([...SPANS, board.span ?? SPANS[0]])].toSorted((a, b) => millisOf(a) - millisOf(b));
  show('board-span', !board.span && html('option', {value: ''}, isPinned ? 'Pinned' : `Since ${day(from) === day(to) ? clock(from) : moment(from)}`),
    spans.map(each => html('option', {value: each}, `The last ${duration(millisOf(each))}`)));
  byId('board-span').value = board.span ?? '';
  byId('board-times').hidden = !isPinned;
  byId('board-pin').hidden = isPinned;
  [byId('board-from').valueAsNumber, byId('board-to').valueAsNumber] = [from, board.to ?? to];
}

/** @type {(id: string, choices: string[][]) => void} what is chosen stays so */
function setChoices(id, choices) {
  const chosen = byId(id).selectedIndex;
  show(id, choices.map(([key, label]) => html('option', {value: key}, label)));
  byId(id).selectedIndex = Math.max(0, chosen);
}

/** @param {AlertContext} [alert] */
export function drawAlertBanner(alert) {
  byId('board-alert').hidden = !alert;
  if (!alert) return;
  const {rule, group, window, counted, unfiltered} = alert;
  show('board-alert', html('span', {}, 'From the alert ', html('b', {}, value(rule)), ` ${pairs(group)}, in its window of ${span(window)}`),
    counted.map(({label, where}, place) => html('button', {id: `alert-lines-${place}`, class: 'primary',
      click: () => actions.showLines(`Lines that ${rule} counts`, where)}, counted.length > 1 ? `Lines with ${value(label)}` : 'The lines that it counts')),
    html('button', {id: 'alert-window', click: () => actions.change(() => ({from: window.start, to: window.end}))}, 'Only that window'),
    unfiltered.length > 0 && html('p', {class: 'warning'}, `These may be more records than the alert had. No filter stands for ${value(unfiltered.join(', or for '))}.`));
}
