// One answer: what it covers, its rows, and what is known of the rows that it does not list.

import {classes, hasSelectedText, html, moveByArrows, pressed, show} from './dom.js';
import {counted, degradations, inUnit, isNumber, moment, plain, range, some, span, unitOf, unrounded, value} from './format.js';
import {LISTED} from './investigation.js';
import {MAX_OFFSET, PAGE_ROWS, isTime} from './selection.js';

const ROLLUPS = 3;
const MARKS = ['_bounds', '_maybe'];

export const stateOf = answer =>
  answer.final ? 'final' : answer.missing.length > 0 ? 'missing' : answer.exact ? 'open' : 'degraded';

/**
 * Even a final answer can lack records.
 *
 * @returns {[string, string[]][]} each reason why this one may, with the sites that it holds for
 */
export function gapsOf(answer) {
  const marked = test => Object.keys(answer.sites).filter(name => test(answer.sites[name]));
  return Object.entries({
    'lost data': marked(site => site.data_loss),
    'silent producers': marked(site => site.silent_producers),
    'written off': answer.written_off ?? [],
    'column added later': marked(site => Object.values(site.kept_from ?? {}).some(time => time > answer.window.start)),
  }).filter(([, names]) => names.length > 0);
}

/** Whether it has all the records of its span and its sites, so that a row which it lacks does not exist. */
const isWhole = answer => answer.final && gapsOf(answer).length === 0;

export const largestFirst = (rows, column) =>
  rows.toSorted((a, b) => (a[column] ?? -Infinity) < (b[column] ?? -Infinity) ? 1 : a[column] === b[column] ? 0 : -1);

export function drawAnswer(answer, {plan, keys, keyOf, colours, selection, offset = 0, waiting, trouble, hasNoStart = false, onRow, onColumn, onOffset, onRetry}) {
  show('state', answer ? coverage(answer, {hasNoStart}) : waiting, trouble && badge('missing', trouble),
    onRetry && html('button', {id: 'retry', ...pressed(onRetry)}, 'Ask again'));
  show('rollups', answer?.rollups?.length > 0 && rollups(answer, keys));
  show('rest', answer && rest(answer, selection, offset));
  show('pages', answer && pageButtons(answer, offset, onOffset));
  const rowAttributes = (row, place) => ({
    class: classes(row._maybe && 'maybe', colours?.has(keyOf(row)) && `series-${colours.get(keyOf(row))}`),
    ...onRow && {id: `row-${place}`, tabindex: place === 0 ? 0 : -1, 'aria-selected': colours.has(keyOf(row)),
      keydown: pressed(() => onRow(keyOf(row))).keydown, click: () => hasSelectedText('rows') || onRow(keyOf(row))},
  });
  show('rows', answer && table(answer.columns, answer.rows, column => keys.includes(column), {plan, selection, onColumn, rowAttributes, firstRank: offset + 1}));
}

const badge = (tone, text, title = '') => html('span', {class: `badge ${tone}`, title}, text);

/** Names the first few sites, so that hundreds do not push the rows off the screen. Its tooltip has them all. */
const sitesBadge = (tone, label, names, describe = name => name) =>
  names.length > 0 && badge(tone, `${label}: ${some(names)}`, names.map(describe).join(', '));

const REASONS = {unreachable: 'out of reach', timeout: 'timed out', awaited: 'still to come', expired: 'records expired', too_costly: 'too costly'};

const withReason = (site, reason) => typeof reason === 'string' ? `${site} (${REASONS[reason] ?? reason})` : site;

/** An answer that `hasNoStart` reads no records, so only the end of its span means something. A brief coverage only counts the sound sites. */
export function coverage(answer, {hasNoStart = false, isBrief = false} = {}) {
  const sites = Object.entries(answer.sites);
  const marked = mark => sites.filter(([, site]) => site[mark]).map(([name]) => name);
  const late = sites.reduce((sum, [, site]) => sum + (site.late ?? 0), 0);
  const exact = answer.missing.length > 0 ? 'exact for what has come' : 'exact so far';
  return [
    hasNoStart ? html('b', {}, `until ${moment(answer.window.end)}`) : html('b', {title: moment(answer.window.start)}, span(answer.window)),
    answer.final ? badge('final', 'final') : answer.exact ? badge('open', exact) : badge('degraded', 'within bounds'),
    sitesBadge('missing', 'missing', answer.missing.map(name => withReason(name, answer.missing_because?.[name]))),
    gapsOf(answer).map(([reason, names]) => sitesBadge('missing', reason, names)),
    sitesBadge('degraded', 'less detail', marked('degraded_by'), name => `${name} (${degradations(answer.sites[name].degraded_by)})`),
    sitesBadge('retired', 'drained', answer.drained ?? []),
    !hasNoStart && [sites, answer.missing, answer.written_off ?? [], answer.drained ?? []].flat().length === 0
      && badge('missing', 'no site matches', 'The conditions on site or region leave no site. Is a name misspelt?'),
    html('span', {class: 'coverage quiet'}, sitesCovered(answer, isBrief), late > 0 && ` · ${counted(late, 'late record')}`),
  ];
}

/** A missing site stays in `sites` with what it had delivered, which may be nothing. So it does not count as covered. */
function sitesCovered({sites, missing, written_off: writtenOff = [], drained = []}, isBrief) {
  const current = Object.keys(sites).filter(site => !missing.includes(site));
  const complete = current.filter(site => sites[site].complete).length;
  const share = `${current.length} of ${counted(new Set([...current, ...missing, ...writtenOff, ...drained]).size, 'site')}`;
  return isBrief ? share : `${share}${current.length > 0 ? ` (${some(current)})` : ''}, ${complete} complete`;
}

/**
 * Only a whole answer shows that nothing matches, or that nothing else does.
 *
 * @type {(answer: import('./questions.js').Answer, noun: string, rank: string) => Element} a full list is said to have the first by `rank`, if any
 */
export function extentOf(answer, noun, rank) {
  const count = answer.rows.length;
  return isWhole(answer) ? html('p', {class: 'quiet'}, count === 0 ? `No ${noun} matches.` : count >= LISTED && rank && `These are the ${LISTED} ${rank}.`)
    : html('p', {class: 'warning'}, count === 0 && `No ${noun} has come. `, `This answer is incomplete, so other ${noun}s may match.`);
}

/** @type {(answer: import('./questions.js').Answer, measures: string[]) => Element[]} */
export function linesTable(answer, measures) {
  const first = ['ts', 'site'].filter(column => answer.columns.includes(column));
  const columns = [...first, ...answer.columns.filter(column => !first.includes(column) && column !== 'event_ts')];
  const formats = Object.fromEntries(measures.filter(measure => unitOf(measure) !== 'count').map(measure => [measure, inUnit(unitOf(measure))]));
  return [table(columns, answer.rows.map(row => ({...row, ts: moment(row.ts)})), column => !measures.includes(column), {formats}), extentOf(answer, 'line', 'newest')];
}

/** Any long answer that is not exact yet has rollups, so they are no sign of a flood, and the largest is not accused. */
function rollups(answer, keys) {
  const columns = Object.keys(answer.rollups[0]).filter(column => !MARKS.includes(column));
  const isKey = column => keys.includes(column) || !answer.columns.includes(column);
  const name = columns.filter(isKey).map(column => value(answer.rollups[0][column])).join(' ');
  return [
    name && html('p', {}, `These coarser totals, the first ${ROLLUPS} at most, include the groups that the sites have yet to name. The most records are under `,
      html('b', {id: 'largest'}, name), '.'),
    table(columns, answer.rollups.slice(0, ROLLUPS), isKey, {}),
  ];
}

/** `unlisted` bounds only the rows that are on no page, and must not be read as a bound on the other pages. */
function rest({rows, row_count: count, unlisted}, {sort = '', descending = false, search = ''} = {}, offset) {
  const all = `${counted(count, 'row')}${search ? ` with “${value(search)}”` : ''}`;
  const order = sort ? `, all sorted by ${sort}, ${descending ? 'descending' : 'ascending'}` : '';
  const bounds = Object.entries(unlisted ?? {}).map(([column, ends]) => `${column} ${range(ends)}`);
  return [
    rows.length === count ? `${all}${count > 1 ? order : ''}.`
      : rows.length === 0 ? `This page lies beyond the ${all}.` : `Rows ${value(offset + 1)} to ${value(offset + rows.length)} of ${all}${order}.`,
    unlisted && ` Beyond these ${value(count)} there may be groups that are on no page yet${bounds.length > 0 ? `, each with ${bounds.join(', ')}` : ''}.`,
  ];
}

function pageButtons({row_count: count}, offset, onOffset) {
  const button = (id, label, to) =>
    html('button', {id, ...(to < 0 || (to > offset && to >= count) || to > MAX_OFFSET) && {disabled: ''}, ...pressed(() => onOffset(to))}, label);
  return (offset > 0 || count > PAGE_ROWS) && [button('previous', 'Previous', offset - PAGE_ROWS), button('next', 'Next', offset + PAGE_ROWS)];
}

const timeText = (cell, bounds) => bounds ? bounds.map(end => end === null ? 'any time' : moment(end)).join(' to ') : isNumber(cell) ? moment(cell) : value(cell);

/**
 * @typedef {object} TableOptions
 * @property {import('./selection.js').Plan} [plan] it says which columns are times
 * @property {import('./selection.js').Selection} [selection]
 * @property {(column: string) => void} [onColumn]
 * @property {Record<string, string>} [headings] in place of those columns' names
 * @property {Record<string, import('./format.js').Format>} [formats] for the columns that have a unit
 * @property {(row: any, place: number) => object} [rowAttributes]
 * @property {(row: any) => Element[]} [actions] the buttons at the end of each row
 * @property {number} [firstRank] of the first row; without it, the table has no ranks
 */

export function table(columns, rows, isKey, /** @type {TableOptions} */ options) {
  const {plan, selection, onColumn, actions, headings = {}, formats = {}, rowAttributes = () => ({}), firstRank = 0} = options;
  const heading = column => {
    const order = selection && column === selection.sort && (selection.descending ? 'descending' : 'ascending');
    return html('th', {class: classes(!isKey(column) && 'number'), 'data-column': column, ...order && {'aria-sort': order},
      ...onColumn && {id: `sort-${columns.indexOf(column)}`, tabindex: 0, ...pressed(() => onColumn(column))}},
    Object.hasOwn(headings, column) ? headings[column] : column, order && (order === 'descending' ? ' ↓' : ' ↑'));
  };
  const cell = (row, column) => {
    const bounds = Object.hasOwn(row._bounds ?? {}, column) && row._bounds[column];
    const format = Object.hasOwn(formats, column) ? formats[column] : undefined;
    const [text, title = text] = isTime(plan, column) ? [timeText(row[column], bounds)] : bounds ? [range(bounds, format), range(bounds)]
      : isKey(column) ? [value(plain(row[column]))] : [(isNumber(row[column]) && format || value)(row[column]), unrounded(row[column])];
    return html('td', {class: classes(!isKey(column) && 'number', bounds && 'bounded'), title}, text);
  };
  return html('table', {class: classes(firstRank && 'ranked')}, html('thead', {}, html('tr', {}, columns.map(heading), actions && html('th', {}))),
    html('tbody', {keydown: moveByArrows('ArrowUp', 'ArrowDown')}, rows.map((row, place) =>
      html('tr', {...rowAttributes(row, place), ...firstRank > 0 && {'data-rank': value(firstRank + place)}}, columns.map(column => cell(row, column)),
        actions && html('td', {class: 'actions'}, actions(row))))));
}
