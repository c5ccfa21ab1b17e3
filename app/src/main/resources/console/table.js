// One answer: what it covers, its rows, and what is known of the rows that it does not list.

import {classes, hasSelectedText, html, pressed, show} from './dom.js';
import {counted, degradations, isNumber, moment, plain, range, some, span, unrounded, value} from './format.js';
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
export const isWhole = answer => answer.final && gapsOf(answer).length === 0;

export const largestFirst = (rows, column) =>
  rows.toSorted((a, b) => (a[column] ?? -Infinity) < (b[column] ?? -Infinity) ? 1 : a[column] === b[column] ? 0 : -1);

export function drawAnswer(answer, {plan, keys, keyOf, series, selection, offset = 0, waiting, trouble, hasNoStart = false, onRow, onColumn, onOffset}) {
  show('state', answer ? coverage(answer, hasNoStart) : waiting, trouble && badge('missing', trouble));
  show('rollups', answer?.rollups?.length > 0 && rollups(answer, keys));
  show('rest', answer && rest(answer, selection, offset));
  show('pages', answer && pageButtons(answer, offset, onOffset));
  const rowAttributes = row => ({
    class: classes(row._maybe && 'maybe', series.includes(keyOf(row)) && `series-${series.indexOf(keyOf(row))}`),
    click: () => hasSelectedText('rows') || onRow(keyOf(row)),
  });
  show('rows', answer && table(answer.columns, answer.rows, column => keys.includes(column), {plan, selection, onColumn, rowAttributes, firstRank: offset + 1}));
}

const badge = (tone, text, title = '') => html('span', {class: `badge ${tone}`, title}, text);

/** Names the first few sites, so that hundreds do not push the rows off the screen. Its tooltip has them all. */
const sitesBadge = (tone, label, names, describe = name => name) =>
  names.length > 0 && badge(tone, `${label}: ${some(names)}`, names.map(describe).join(', '));

const REASONS = {unreachable: 'out of reach', timeout: 'timed out', expired: 'records expired', too_costly: 'too costly'};

const withReason = (site, reason) => typeof reason === 'string' ? `${site} (${REASONS[reason] ?? reason})` : site;

/** @param hasNoStart whether the answer reads no records, so that only the end of its span means something */
export function coverage(answer, hasNoStart = false) {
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
    html('span', {id: 'coverage', class: 'quiet'}, sitesCovered(answer), late > 0 && ` · ${counted(late, 'late record')}`),
  ];
}

/** A missing site stays in `sites` with what it had delivered, which may be nothing. So it does not count as covered. */
function sitesCovered({sites, missing, written_off: writtenOff = []}) {
  const current = Object.keys(sites).filter(site => !missing.includes(site));
  const complete = current.filter(site => sites[site].complete).length;
  return `${current.length} of ${counted(new Set([...current, ...missing, ...writtenOff]).size, 'site')}${current.length > 0 ? ` (${some(current)})` : ''}, ${complete} complete`;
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
 * @property {(row: any) => object} [rowAttributes]
 * @property {(row: any) => Element[]} [actions] the buttons at the end of each row
 * @property {number} [firstRank] of the first row; without it, the table has no ranks
 */

export function table(columns, rows, isKey, /** @type {TableOptions} */ {plan, selection, onColumn, actions, rowAttributes = () => ({}), firstRank = 0}) {
  const heading = column => {
    const order = selection && column === selection.sort && (selection.descending ? 'descending' : 'ascending');
    return html('th', {class: classes(!isKey(column) && 'number'), 'data-column': column, ...order && {'aria-sort': order},
      ...onColumn && {id: `sort-${columns.indexOf(column)}`, tabindex: 0, ...pressed(() => onColumn(column))}},
    column, order && (order === 'descending' ? ' ↓' : ' ↑'));
  };
  const cell = (row, column) => {
    const bounds = Object.hasOwn(row._bounds ?? {}, column) && row._bounds[column];
    const [text, title = text] = isTime(plan, column) ? [timeText(row[column], bounds)]
      : bounds ? [range(bounds)] : isKey(column) ? [value(plain(row[column]))] : [value(row[column]), unrounded(row[column])];
    return html('td', {class: classes(!isKey(column) && 'number', bounds && 'bounded'), title}, text);
  };
  return html('table', {class: classes(firstRank && 'ranked')}, html('thead', {}, html('tr', {}, columns.map(heading), actions && html('th', {}))),
    html('tbody', {}, rows.map((row, place) =>
      html('tr', {...rowAttributes(row), ...firstRank > 0 && {'data-rank': value(firstRank + place)}}, columns.map(column => cell(row, column)),
        actions && html('td', {class: 'actions'}, actions(row))))));
}
