// The page's address names what is on show, so that it can be sent to a colleague, reloaded, and gone back to.

/**
 * @typedef {object} Address
 * @property {string} [query] a standing query's name
 * @property {{sql: string, from?: number, to: number}} [question] a one-time question in its place
 * @property {string} [sort]
 * @property {boolean} [descending]
 * @property {string} [search]
 * @property {string} [column] the one that is charted
 * @property {string[]} [series] the keys of the rows that are charted
 * @property {number} [pinned] the start of the window on show
 * @property {Record<string, string>} [group] the labels of the alert that led here
 * @property {number} [since] when that alert began
 * @property {number} [until] the start of the chart's last window
 */

const addressParts = () => new URLSearchParams(location.hash.slice(1));

/** A part that is absent, or was broken on its way, is undefined. */
function jsonPart(/** @type {string} */ name) {
  try {
    return JSON.parse(addressParts().get(name) ?? '');
  } catch {
    return undefined;
  }
}

/** @returns {Address | undefined} */
export function readAddress() {
  const [query, sort, order, search, column] = ['query', 'sort', 'order', 'search', 'column'].map(name => addressParts().get(name) ?? undefined);
  const [question, series, pinned, group, since, chartEnd] = ['question', 'series', 'window', 'group', 'since', 'until'].map(jsonPart);
  const until = Number.isSafeInteger(chartEnd) && !history.state?.isFollowing ? chartEnd : undefined;
  return query === undefined && !question ? undefined : {query, question, sort, descending: order === 'desc', search, column, series, pinned, group, since, until};
}

/**
 * Another query or question is a step that Back undoes. Another look at the same one is not.
 *
 * @param {Address} address
 */
export function writeAddress({query, question, sort, descending, search, column, series, pinned, group, since, until}) {
  const link = new URLSearchParams({...query && {query}, ...sort && {sort, order: descending ? 'desc' : 'asc'}, ...search && {search}, ...column && {column}});
  Object.entries({question, series, window: pinned, group, since, until}).forEach(([name, part]) => part && link.set(name, JSON.stringify(part)));
  const before = readAddress();
  const isStep = readInvestigation() || (before && (before.query !== query || before.question?.sql !== question?.sql));
  history[isStep ? 'pushState' : 'replaceState'](null, '', `#${link}`);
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
  history.replaceState({isFollowing: true}, '', `#${link}`);
}

/** @returns {Partial<import('./investigation.js').Investigation> | undefined} */
export const readInvestigation = () => jsonPart('records');

/**
 * Each choice is a step that Back undoes.
 *
 * @param {import('./investigation.js').Investigation} chosen
 */
export function writeInvestigation(chosen) {
  const records = JSON.stringify(chosen);
  if (records !== JSON.stringify(readInvestigation())) history.pushState(null, '', `#${new URLSearchParams({records})}`);
}
