// One answer: what it covers, its rows, and what is known of the rows that it does not list.

import {classes, html, show} from './dom.js';
import {clock, counted, day, range, value} from './format.js';

const ROLLUPS = 3;
const MARKS = ['_bounds', '_maybe'];

export const stateOf = answer =>
  answer.final ? 'final' : answer.missing.length > 0 ? 'missing' : answer.exact ? 'open' : 'degraded';

export const largestFirst = (rows, column) =>
  rows.toSorted((a, b) => (a[column] ?? -Infinity) < (b[column] ?? -Infinity) ? 1 : a[column] === b[column] ? 0 : -1);

export function drawAnswer(answer, {keys, keyOf, series, sortedBy, trouble, onRow, onColumn}) {
  show('state', answer ? coverage(answer) : 'Waiting for the first window.', trouble && badge('missing', trouble));
  show('rollups', answer?.rollups?.length > 0 && rollups(answer, keys));
  show('rest', answer && rest(answer, sortedBy));
  const rowAttributes = row => ({
    class: classes(row._maybe && 'maybe', series.includes(keyOf(row)) && `series-${series.indexOf(keyOf(row))}`),
    mousedown: () => onRow(keyOf(row)), // a redraw between press and release would swallow a click
  });
  show('rows', answer && table(answer.columns, sortedBy ? largestFirst(answer.rows, sortedBy) : answer.rows,
    column => keys.includes(column), {sortedBy, onColumn, rowAttributes}));
}

const badge = (tone, text) => html('span', {class: `badge ${tone}`}, text);

function coverage(answer) {
  const {start, end} = answer.window;
  const sites = Object.entries(answer.sites);
  const degraded = sites.filter(([, site]) => site.degraded_by).map(([name, site]) => `${name} (${site.degraded_by.join(', ')})`);
  const late = sites.reduce((sum, [, site]) => sum + (site.late ?? 0), 0);
  return [
    html('b', {title: day(start)}, `${clock(start)} to ${clock(end)}`),
    answer.final ? badge('final', 'final') : answer.exact ? badge('open', 'exact so far') : badge('degraded', 'within bounds'),
    answer.missing.length > 0 && badge('missing', `missing: ${answer.missing.join(', ')}`),
    ...Object.keys(answer.sites).filter(site => answer.sites[site].data_loss).map(site => badge('missing', `lost data: ${site}`)),
    answer.written_off && badge('retired', `written off: ${answer.written_off.join(', ')}`),
    degraded.length > 0 && badge('degraded', `withholding: ${degraded.join(', ')}`),
    html('span', {class: 'quiet'}, `${counted(sites.length, 'site')} covered, ${sites.filter(([, site]) => site.complete).length} complete`,
      late > 0 && ` · ${counted(late, 'late record')}`),
  ];
}

/** Rollups come with the most records first, and a flood's new keys gather under its victim. */
function rollups(answer, keys) {
  const columns = Object.keys(answer.rollups[0]).filter(column => !MARKS.includes(column));
  const isKey = column => keys.includes(column) || !answer.columns.includes(column);
  const name = columns.filter(isKey).map(column => value(answer.rollups[0][column])).join(' ');
  return [
    name && html('p', {}, `These totals, the first ${ROLLUPS} at most, include the groups that are not listed. The largest is `,
      html('b', {id: 'victim'}, name), ': in a flood of new keys, the likely victim.'),
    table(columns, answer.rollups.slice(0, ROLLUPS), isKey, {}),
  ];
}

function rest(answer, sortedBy) {
  const bounds = Object.entries(answer.unlisted ?? {}).map(([column, ends]) => `${column} ${range(ends)}`);
  return [
    answer.rows.length < answer.row_count
      ? `Only the first ${value(answer.rows.length)} of ${counted(answer.row_count, 'row')}${sortedBy ? ', sorted here' : ''}. ORDER BY chooses which.`
      : `${counted(answer.row_count, 'row')}.`,
    answer.unlisted && ` There may be more${bounds.length > 0 ? `, each with ${bounds.join(', ')}` : ''}.`,
  ];
}

function table(columns, rows, isKey, {sortedBy, onColumn = () => {}, rowAttributes = () => ({})}) {
  const head = columns.map(column => html('th', {class: classes(!isKey(column) && 'number'), mousedown: () => onColumn(column)},
    column, column === sortedBy && ' ↓'));
  const cell = (row, column) => {
    const bounds = Object.hasOwn(row._bounds ?? {}, column) && row._bounds[column];
    const text = bounds ? range(bounds) : isKey(column) ? value(String(row[column])) : value(row[column]);
    return html('td', {class: classes(!isKey(column) && 'number', bounds && 'bounded'), title: text}, text);
  };
  return html('table', {}, html('thead', {}, html('tr', {}, head)),
    html('tbody', {}, rows.map(row => html('tr', rowAttributes(row), columns.map(column => cell(row, column))))));
}
