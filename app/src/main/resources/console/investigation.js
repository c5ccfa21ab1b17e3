// What an operator has chosen in the view of the records, and the SQL that asks for it. Nothing here touches the page.

import {plain, unitOf} from './format.js';

/** @typedef {string | number | null} Value */
/** @typedef {{column: string, value: Value, excludes?: boolean} | {sql: string}} Filter */
/** @typedef {{table: string, dimensions: Record<string, 'text' | 'integer'>, measures: string[]}} Schema as `/v1/status` gives it */
/** @typedef {{name: string, label: string, sql: string, unit: string, addsUp?: boolean}} Metric */

/**
 * @typedef {object} Investigation
 * @property {number} from
 * @property {number} to
 * @property {string} where a condition in SQL, such as that of the rule whose alert led here, or ''
 * @property {Filter[]} filters
 * @property {string[]} unfiltered what narrowed the answer that led here, and could not become a filter
 * @property {string} metric a {@link Metric}'s name
 * @property {string} by the dimension of the breakdown
 * @property {string[]} counted the conditions by which the query that led here counts some of these records, as a rule counts failures
 * @property {'' | 'all' | 'failing' | number} lines which log lines are listed. A number is a place in `counted`
 */

export const SLICE_MILLIS = 5_000;
/** A span ends this long ago, since healthy sites have sealed that much. */
export const SEALED_MILLIS = 5_000;
export const LISTED = 100;
export const CHARTED = 5;

const MOST_STEPS = 60;
const STEP_SECONDS = [5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10800, 21600, 43200, 86400];
const FAILING = 'status >= 500';

/** Names are always quoted, since a column may be called like a keyword. */
export const named = (/** @type {string} */ name) => `"${name.replaceAll('"', '""')}"`;

export const literal = (/** @type {string | number} */ value) => typeof value === 'string' ? `'${value.replaceAll("'", "''")}'` : Number(value);

/** @param {Filter} filter */
export function conditionOf(filter) {
  if ('sql' in filter) return `(${filter.sql})`;
  const {column, value, excludes} = filter;
  if (value === null) return `${named(column)} IS ${excludes ? 'NOT ' : ''}NULL`;
  // By itself, <> would leave out the records without a value as well.
  return excludes ? `(${named(column)} <> ${literal(value)} OR ${named(column)} IS NULL)` : `${named(column)} = ${literal(value)}`;
}

/**
 * No record has two values in one column, so a new value takes the place of all that was chosen for its column.
 *
 * @type {(filters: Filter[], added: Filter) => Filter[]}
 */
export const withFilter = (filters, added) =>
  [...filters.filter(other => 'sql' in added || 'sql' in other || other.column !== added.column || (added.excludes && other.value !== added.value)), added];

export const filterText = (/** @type {Filter} */ filter) => 'sql' in filter ? filter.sql : `${filter.column} ${filter.excludes ? '≠' : '='} ${plain(filter.value)}`;

/** @type {(schema: Schema, column: string, text: string) => Value} */
export const typedValue = (schema, column, text) => schema.dimensions[column] === 'integer' && /^\s*-?\d{1,15}\s*$/.test(text) ? Number(text) : text.trim();

/**
 * A token with a condition gets no columns in the status, so they are taken from `/v1/schema`.
 *
 * @param {{table: string, dimensions: {name: string, type: 'text' | 'integer', levels?: {name: string}[]}[], measures: (string | {name: string})[]}} declared
 * @returns {Schema}
 */
export const schemaOf = ({table, dimensions, measures}) => ({table, measures: measures.map(measure => typeof measure === 'string' ? measure : measure.name),
  dimensions: Object.fromEntries([...dimensions.flatMap(({name, type, levels = []}) => [[name, type], ...levels.map(level => [level.name, type])]),
    ['site', 'text'], ['region', 'text']])});

/** A condition on time, or a use of the clock, which the last minute may not stand in for. */
const LIMITS_TIME = /\b(where|on|having|qualify|when|count_?if)\b((?!\b(group|order)\s+by\b)[^])*\b(event_)?ts\b|\b(now|today)\s*\(|current_(date|time)|localtime/i;

export const mayLimitTime = (/** @type {string} */ sql) => LIMITS_TIME.test(sql.replace(/'[^']*'|--.*|\/\*[^]*?\*\//g, ' '));

export const hasFailures = (/** @type {Schema} */ schema) => schema.dimensions.status === 'integer';

/**
 * @param {Schema} schema
 * @returns {Metric[]}
 */
export const metricsOf = schema => [
  {name: 'records', label: 'Records', sql: 'count(*)', unit: 'count', addsUp: true},
  ...hasFailures(schema) ? [
    {name: 'failures', label: 'Failures (status 500 and up)', sql: `count(*) FILTER (WHERE ${FAILING})`, unit: 'count', addsUp: true},
    {name: 'failure_share', label: 'Share of failures', sql: `count(*) FILTER (WHERE ${FAILING}) / count(*)`, unit: 'share'},
  ] : [],
  ...schema.measures.flatMap(measure => [
    {name: `total_${measure}`, label: `Total ${measure}`, sql: `sum(${named(measure)})`, unit: unitOf(measure), addsUp: true},
    {name: `mean_${measure}`, label: `Mean ${measure}`, sql: `avg(${named(measure)})`, unit: unitOf(measure)},
    {name: `p99_${measure}`, label: `99th percentile of ${measure}`, sql: `percentile_disc(0.99) WITHIN GROUP (ORDER BY ${named(measure)})`, unit: unitOf(measure)},
  ]),
];

/**
 * There is room for a part of one more step, which {@link spanBefore} adds.
 *
 * @param {{from: number, to: number}} span
 */
export const stepMillis = ({from, to}, mostSteps = MOST_STEPS) =>
  1e3 * (STEP_SECONDS.find(seconds => (to - from) / seconds < (mostSteps + 1) * 1e3) ?? 86400 * Math.ceil((to - from) / 864e5 / 400));

/**
 * The span begins with a whole step, which old totals can answer. It ends with the newest records, even if that cuts its last step.
 *
 * @param {number} to
 * @param {number} millis
 */
export function spanBefore(to, millis) {
  const step = stepMillis({from: to - millis, to});
  const end = Math.floor(to / SLICE_MILLIS) * SLICE_MILLIS;
  return {from: Math.floor((end - millis) / step) * step, to: end};
}

/**
 * Three times as long, around the same time or up to the newest records.
 *
 * @type {(span: {from: number, to: number}, now: number) => {from: number, to: number}}
 */
export const widened = ({from, to}, now) => spanBefore(Math.max(to, Math.min(now - SEALED_MILLIS, 2 * to - from)), 3 * (to - from));

/** @type {(chosen: Investigation) => Filter[]} */
export const filtersOf = ({where, filters}) => [...where ? [{sql: where}] : [], ...filters];

/**
 * @param {Filter[]} filters
 * @param {Schema} schema
 * @param {string[]} more further conditions
 */
export function recordsOf(filters, schema, ...more) {
  const conditions = [...filters.map(conditionOf), ...more];
  return `FROM ${named(schema.table)}${conditions.length > 0 ? `\nWHERE ${conditions.join(' AND ')}` : ''}`;
}

/** @type {(chosen: Investigation, schema: Schema) => Metric} */
export const metricOf = (chosen, schema) => metricsOf(schema).find(metric => metric.name === chosen.metric) ?? metricsOf(schema)[0];

/** @type {(chosen: Investigation, schema: Schema) => string} */
export function breakdownSql(chosen, schema) {
  const {name, sql} = metricOf(chosen, schema);
  // A share says little without the number of records that it rests on.
  const count = name === 'failure_share' ? ', count(*) AS records' : '';
  return `SELECT ${named(chosen.by)}, ${sql} AS ${named(name)}${count}\n${recordsOf(filtersOf(chosen), schema)}\nGROUP BY 1\nORDER BY 2 DESC\nLIMIT ${LISTED}`;
}

/**
 * Only the charted groups are asked for, so a flood of other keys costs the links nothing.
 *
 * @type {(chosen: Investigation, schema: Schema, groups: Value[]) => string}
 */
export function chartSql(chosen, schema, groups) {
  const {name, sql} = metricOf(chosen, schema);
  const isCharted = `(${groups.map(value => conditionOf({column: chosen.by, value})).join(' OR ')})`;
  const step = `time_bucket(INTERVAL ${stepMillis(chosen) / 1e3} SECOND, ts)`;
  return `SELECT ${step} AS _step, ${named(chosen.by)}, ${sql} AS ${named(name)}\n${recordsOf(filtersOf(chosen), schema, isCharted)}\nGROUP BY 1, 2`;
}

/** @type {(chosen: Investigation, schema: Schema) => string} */
export function linesSql(chosen, schema) {
  const condition = typeof chosen.lines === 'number' ? [`(${chosen.counted[chosen.lines]})`] : chosen.lines === 'failing' ? [FAILING] : [];
  return `SELECT *\n${recordsOf(filtersOf(chosen), schema, ...condition)}\nORDER BY ts DESC\nLIMIT ${LISTED}`;
}
