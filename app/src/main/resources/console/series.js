// Which rows a chart shows until the operator chooses some. Nothing here touches the page, or depends on how charts are drawn.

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
 * A key's place decides its colour, so those that were charted before keep theirs.
 *
 * @type {(keys: string[], before: string[]) => string[]}
 */
export function inFormerPlaces(keys, before) {
  const added = keys.filter(key => !before.includes(key));
  return [...before.flatMap(key => keys.includes(key) ? key : added.shift() ?? []), ...added];
}
