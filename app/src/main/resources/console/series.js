// Which rows a chart shows until the operator chooses some, and in which unit. Nothing here touches the page, or depends on how charts are drawn.

import {unitOf} from './format.js';
import {largestFirst} from './table.js';

export const SERIES = 5;

/**
 * They are the first rows of the window that lacks the fewest sites, and then those of the others. So a row keeps its line
 * when its sites go missing.
 *
 * @param {any[]} windows the oldest first
 * @param {(row: any) => string} keyOf
 * @param {string} [column] the largest values of it come first. Without it, the rows are in order already
 * @returns {string[]} their keys
 */
export function leadingKeys(windows, keyOf, column) {
  const keys = new Set();
  for (const {rows} of windows.toReversed().toSorted((a, b) => a.missing.length - b.missing.length)) {
    if (keys.size < SERIES) (column ? largestFirst(rows, column) : rows).slice(0, SERIES).forEach(row => keys.add(keyOf(row)));
  }
  return [...keys].slice(0, SERIES);
}

/**
 * A column has a unit if its name ends in one, or if it is a sum, mean, extreme or percentile of one measure and nothing else.
 *
 * @type {(sql: string, column: string) => string}
 */
export function unitOfColumn(sql, column) {
  const aggregate = /(?:\bselect|,)\s*(?:(?:sum|avg|min|max|median|quantile_\w+)\(\s*"?(\w+)"?\s*(?:,\s*[\d.]+\s*)?\)|percentile_\w+\([\d.\s]+\)\s*within\s+group\s*\(\s*order\s+by\s+"?(\w+)"?\s*\))\s+as\s+"?(\w+)/gi;
  // Above a subquery, a name may stand for anything.
  const found = sql.match(/\bselect\b/gi)?.length === 1 ? [...sql.matchAll(aggregate)].find(each => each[3] === column) : undefined;
  return unitOf(found?.[1] ?? found?.[2] ?? (column.includes('_') ? column : ''));
}
