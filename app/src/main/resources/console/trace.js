// Turns a query, and the alert or search that narrows its rows, into filters on the records. Nothing here touches the page.

import {millisOf, plain} from './format.js';
import {literal, named} from './investigation.js';
import {isTime, typeOf} from './selection.js';

/** @import {Filter, Investigation, Schema} from './investigation.js' */
/** @import {Plan} from './selection.js' */

/** How an alert's label ends if its value was cut for its length. */
const DIGEST = /…[0-9a-f]{16}$/;

/** A text by which the hub finds an alert's row: its longest group value. */
export const searchFor = (/** @type {Record<string, string>} */ group) =>
  Object.values(group).map(text => text.replace(DIGEST, '')).toSorted((a, b) => b.length - a.length).at(0);

/** @type {(query: {window: string, slide: string}, time: number) => {start: number, end: number}} the window that ends next after that time */
export function windowAt(query, time) {
  const end = Math.ceil(time / millisOf(query.slide)) * millisOf(query.slide);
  return {start: end - millisOf(query.window), end};
}

/**
 * Whatever cannot become a filter is named in `unfiltered`, since the records on show are then more than those behind the rows.
 *
 * @param {Plan} plan
 * @param {Schema} schema
 * @param {{group?: Record<string, string>, search: string, rows: Record<string, any>[]}} narrowing an alert's labels, or a search and its rows
 * @returns {Pick<Investigation, 'where' | 'counted' | 'filters' | 'unfiltered'>}
 */
export function recordsBehind(plan, schema, {group, search, rows}) {
  /** @type {[string, Filter | undefined][]} */
  const wanted = group ? plan.group_columns.map(name => [`the alert’s ${name}`, labelFilter(plan, schema, name, labelOf(group, name))])
    : search ? [[`the search for “${search}”`, searchFilter(plan, search, rows)]] : [];
  return {
    where: plan.where ?? '',
    counted: plan.aggregate_conditions,
    filters: wanted.flatMap(([, filter]) => filter ?? []),
    unfiltered: [...plan.where_is_whole ? [] : ['some of the query’s conditions'], ...wanted.flatMap(([words, filter]) => filter ? [] : words)],
  };
}

/** @type {(labels: Record<string, string>, column: string) => string | undefined} */
const labelOf = (labels, column) => labels[column.replace(/\W/gu, '_')];

/** @type {(row: Record<string, any>, plan: Plan, labels: Record<string, string>) => boolean} */
export const isRowOfAlert = (row, plan, labels) => plan.group_columns.every(name => plain(row[name]) === labelOf(labels, name));

/** @type {(plan: Plan, name: string) => string | undefined} */
const sqlOf = ({dimensions, group_expressions: expressions}, name) =>
  Object.hasOwn(dimensions, name) ? named(dimensions[name]) : Object.hasOwn(expressions, name) ? expressions[name] : undefined;

/** @type {(plan: Plan, schema: Schema, name: string, text: string | undefined) => Filter | undefined} */
function labelFilter(plan, schema, name, text) {
  const [sql, column, type] = [sqlOf(plan, name), plan.dimensions[name], typeOf(plan, name)];
  if (!sql || typeof text !== 'string' || isTime(plan, name) || /\[|^STRUCT|^MAP/.test(type)) return undefined;
  // A label does not tell a null from that word.
  if (text === 'null') return {sql: type === 'VARCHAR' ? `${sql} IS NULL OR ${sql} = 'null'` : `${sql} IS NULL`};
  if (DIGEST.test(text)) return {sql: `starts_with(${sql}, ${literal(text.replace(DIGEST, ''))})`};
  if (!Object.hasOwn(schema.dimensions, column)) return {sql: `${sql} = ${literal(text)}`};
  return {column, value: schema.dimensions[column] === 'integer' ? Number(text) : text};
}

/**
 * The hub searches all columns. Only where it has found each row by its group is that a condition on the records.
 *
 * @type {(plan: Plan, search: string, rows: Record<string, any>[]) => Filter | undefined}
 */
function searchFilter(plan, search, rows) {
  const sought = search.toLowerCase();
  const keys = plan.group_columns.filter(name => sqlOf(plan, name));
  const texts = keys.filter(name => typeOf(plan, name) === 'VARCHAR');
  const integers = keys.filter(name => /INT(EGER)?$/.test(typeOf(plan, name)) && /^-?\d{1,18}$/.test(sought));
  const isFoundByGroup = (/** @type {Record<string, any>} */ row) =>
    texts.some(name => row[name]?.toLowerCase().includes(sought)) || integers.some(name => plain(row[name]) === sought);
  const conditions = [...texts.map(name => `contains(lower(${sqlOf(plan, name)}), ${literal(sought)})`), ...integers.map(name => `${sqlOf(plan, name)} = ${sought}`)];
  return conditions.length > 0 && rows.every(isFoundByGroup) ? {sql: conditions.join(' OR ')} : undefined;
}
