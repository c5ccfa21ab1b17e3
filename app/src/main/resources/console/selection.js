// Which rows of an answer are on show. The hub sorts, searches and pages over all of them; this page never does.

/**
 * @typedef {object} Selection
 * @property {string} sort a column, or '' for the query's own order
 * @property {boolean} descending
 * @property {string} search
 */

/**
 * @typedef {object} Plan what `POST /v1/explain` says of a query
 * @property {string[]} columns
 * @property {string[]} column_types
 * @property {string[]} group_columns
 * @property {object[]} at_sites
 * @property {string | null} where
 * @property {boolean} where_is_whole
 * @property {string[]} aggregate_conditions
 * @property {Record<string, string>} dimensions
 * @property {Record<string, string>} group_expressions
 */

/** @type {(plan: Plan | undefined, column: string) => string} */
export const typeOf = (plan, column) => plan?.column_types[plan.columns.indexOf(column)] ?? '';

/** @type {(plan: Plan | undefined, column: string) => boolean} */
export const isTime = (plan, column) => /^(DATE|TIMESTAMP[\w ]*)$/.test(typeOf(plan, column));

export const PAGE_ROWS = 1_000;

/** The hub skips no more rows than this. A search or the opposite order reaches the rest. */
export const MAX_OFFSET = 100_000;

/**
 * Without ORDER BY, rows would come by name, so the first value puts the largest first.
 *
 * @param {string} sql
 * @param {Plan} plan
 * @param {Partial<Selection>} [chosen] what an address asks for instead
 * @returns {Selection}
 */
export function firstSelection(sql, plan, {sort: column = '', descending = false, search = ''} = {}) {
  if (plan.columns.includes(column)) return {sort: column, descending, search};
  const isOrdered = /\border\s+by\b(?![^(]*\))/i.test(sql);
  const sort = isOrdered ? '' : plan.columns.find(each => !plan.group_columns.includes(each)) ?? '';
  return {sort, descending: sort !== '', search};
}

/**
 * A heading's first click sorts values from the largest and names from A. The next turns the order round.
 *
 * @param {Selection} selection
 * @param {string} column
 * @param {boolean} isKey
 * @returns {Selection}
 */
export const sortedBy = (selection, column, isKey) =>
  ({...selection, sort: column, descending: column === selection.sort ? !selection.descending : !isKey});

/**
 * @param {Selection} selection
 * @param {number} offset
 */
export function pageParameters({sort, descending, search}, offset) {
  return new URLSearchParams({
    limit: String(PAGE_ROWS),
    ...offset > 0 && {offset: String(offset)},
    ...sort && {sort, order: descending ? 'desc' : 'asc'},
    ...search && {search},
  }).toString();
}
