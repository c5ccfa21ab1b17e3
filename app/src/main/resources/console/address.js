// The page's address names what is on show, so that it can be sent to a colleague, reloaded, and gone back to.

/** @import {BoardLink} from './board.js' */
/** @import {Investigation} from './investigation.js' */

/**
 * @typedef {object} Address
 * @property {string} [query] a standing query's name
 * @property {{sql: string, from?: number, to: number}} [question] a one-time question in its place
 * @property {string} [sort]
 * @property {boolean} [descending]
 * @property {string} [search]
 * @property {number} [page] from 1
 * @property {string} [column] the one that is charted
 * @property {string[]} [series] the keys of the rows that are charted
 * @property {import('./history.js').Past} [past] the chart's span, if it is not the newest windows
 * @property {number} [pinned] the start of the window on show
 * @property {Record<string, string>} [group] the labels of the alert that led here
 * @property {number} [since] when that alert began
 * @property {number} [until] the start of the chart's last window
 */

/** @typedef {(part: any) => boolean} Test */

/** @type {Test} */
const isText = part => typeof part === 'string';
/** @type {Test} */
const isMillis = part => Number.isSafeInteger(part) && part >= 0 && part < 1e15;
/** @type {Test} */
const isObject = part => typeof part === 'object' && part !== null && !Array.isArray(part);
/** @type {Test} */
const isLabels = part => isObject(part) && Object.values(part).every(isText);
/** @type {(test: Test) => Test} */
const listOf = test => part => Array.isArray(part) && part.every(test);
/** @type {(required: Record<string, Test>, optional?: Record<string, Test>) => Test} */
const shaped = (required, optional = {}) => part => isObject(part) && Object.entries(required).every(([name, test]) => test(part[name]))
  && Object.entries(optional).every(([name, test]) => part[name] === undefined || test(part[name]));
/** @type {Test} */
const isFilter = part => shaped({sql: isText})(part) || shaped({column: isText, value: cell => cell === null || isText(cell) || Number.isFinite(cell)})(part);

const TEXT_PARTS = ['v', 'end', 'query', 'sort', 'order', 'search', 'column', 'board', 'owner'];

/** @type {Record<string, [expected: string, test: Test]>} the hub checks the rest of a board */
const JSON_PARTS = {
  question: ['SQL with its span', shaped({sql: isText, to: isMillis}, {from: isMillis})],
  series: ['a list of rows’ keys', part => listOf(key => isText(key) && listOf(isText)(parsed(key)))(part) && part.length <= 8],
  window: ['a time', isMillis],
  since: ['a time', isMillis],
  until: ['a time', isMillis],
  page: ['a page’s number', part => Number.isInteger(part) && part >= 1 && part <= 101],
  group: ['an alert’s labels', isLabels],
  past: ['a span', part => shaped({from: isMillis, to: isMillis, statistic: word => ['avg', 'max', 'min'].includes(word)})(part) && part.from < part.to],
  records: ['choices among the records', shaped({}, {from: isMillis, to: isMillis, where: isText, filters: listOf(isFilter), unfiltered: listOf(isText),
    counted: listOf(isText), metric: isText, by: isText, lines: which => ['', 'all', 'failing'].includes(which) || Number.isInteger(which)})],
  edited: ['changes of a board', isObject],
  alert: ['an alert', shaped({rule: isText, group: isLabels, window: shaped({start: isMillis, end: isMillis}),
    counted: listOf(shaped({label: isText, where: isText})), unfiltered: listOf(isText)})],
};

const addressParts = () => new URLSearchParams(location.hash.slice(1));

/** @returns {any} undefined for what is not JSON */
function parsed(/** @type {string} */ text) {
  try {
    return JSON.parse(text);
  } catch {
    return undefined;
  }
}

const jsonPart = (/** @type {string} */ name) => parsed(addressParts().get(name) ?? '');
const textPart = (/** @type {string} */ name) => addressParts().get(name) ?? undefined;

/**
 * The console writes `v` first and `end` last, since a link that was cut short can otherwise be a sound link to something else.
 *
 * @returns {string | undefined} what is wrong with the address. If anything is, none of it may be read
 */
export function damageOfLink() {
  if (addressParts().has('v') && textPart('end') !== '1') return 'its end is missing, so it was probably cut short on its way';
  for (const name of addressParts().keys()) {
    if (!Object.hasOwn(JSON_PARTS, name) && !TEXT_PARTS.includes(name)) return `the console knows no part called “${name}”`;
    if (Object.hasOwn(JSON_PARTS, name) && !JSON_PARTS[name][1](jsonPart(name))) return `its part “${name}” should be ${JSON_PARTS[name][0]}`;
  }
  return undefined;
}

/** @type {(parts: Record<string, any>) => string} a part that is undefined is left out */
function linkOf(parts) {
  const present = Object.entries(parts).filter(([, part]) => part !== undefined);
  return `#${new URLSearchParams([['v', '2'], ...present.map(([name, part]) => [name, TEXT_PARTS.includes(name) ? part : JSON.stringify(part)]), ['end', '1']])}`;
}

/** @type {(link: string) => void} each change is a step that Back undoes */
function stepTo(link) {
  if (link !== location.hash) history.pushState(null, '', link);
}

/** @returns {Address | undefined} */
export function readAddress() {
  const [query, sort, order, search, column] = ['query', 'sort', 'order', 'search', 'column'].map(textPart);
  const [question, series, pinned, group, since, until, page, past] = ['question', 'series', 'window', 'group', 'since', 'until', 'page', 'past'].map(jsonPart);
  return query === undefined && !question ? undefined
    : {query, question, sort, descending: order === 'desc', search, page, column, series, past, pinned, group, since, until: history.state?.isFollowing ? undefined : until};
}

/**
 * Another query or question is a step that Back undoes, and so is another span. Another look at the same one is not.
 *
 * @param {Address} address
 */
export function writeAddress({query, question, sort, descending, search, page, column, series, past, pinned, group, since, until}) {
  const before = readAddress();
  const isStep = !before || readInvestigation() || before.query !== query || before.question?.sql !== question?.sql || before.past?.from !== past?.from;
  history[isStep ? 'pushState' : 'replaceState'](null, '', linkOf({query, ...sort && {sort, order: descending ? 'desc' : 'asc'}, search: search || undefined,
    page, column, question, series, past, window: pinned || undefined, group, since, until}));
}

/**
 * A link to a chart that follows the newest window must show what its sender saw. So the address names the chart's end, and only this
 * tab's history knows that it follows on, also after a reload or Back.
 *
 * @param {string} query
 * @param {number} until
 */
export function noteChartEnd(query, until) {
  const link = addressParts();
  if (link.get('query') !== query || link.get('until') === String(until)) return;
  link.set('until', String(until));
  link.delete('end');
  history.replaceState({isFollowing: true}, '', `#${link}&end=1`);
}

/** @returns {Partial<Investigation> | undefined} */
export const readInvestigation = () => jsonPart('records');

/** @param {Investigation} chosen */
export function writeInvestigation(chosen) {
  if (JSON.stringify(chosen) !== JSON.stringify(readInvestigation())) stepTo(linkOf({records: chosen}));
}

/** @returns {BoardLink | undefined} */
export const readBoardLink = () => addressParts().has('board')
  ? {name: String(textPart('board')), owner: textPart('owner'), edited: jsonPart('edited'), alert: jsonPart('alert')} : undefined;

/** @param {BoardLink} link */
export function writeBoardLink({name, owner, edited, alert}) {
  const link = linkOf({board: name, owner, edited, alert});
  // A link that was typed in a shorter form is no step of its own, or Back would lead to the same board for ever.
  if (!addressParts().has('v') && (addressParts().has('board') || location.hash === '')) history.replaceState(null, '', link);
  else stepTo(link);
}

export const writeOverviewLink = () => stepTo(linkOf({}));
