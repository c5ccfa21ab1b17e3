// A stream brings only the first page of the rows that a search has found. Any others that an operator has chosen to chart are fetched here.

import {pause} from './api.js';

const RETRY_MILLIS = 1_000;
const LONGEST_SEARCH = 1_000;

export class ChartedRows {
  /** By a window's start and a row's key, the revision for which the row was sought, the row if it was found, and whether it is known to be there or not. */
  #sought = new Map();

  #isFetching = false;

  /**
   * @param {(row: any) => string} keyOf
   * @param {(answer: any, search: string) => Promise<any>} search gives that window's rows with that text
   * @param {() => void} onChange
   */
  constructor(keyOf, search, onChange) {
    this.keyOf = keyOf;
    this.search = search;
    this.onChange = onChange;
  }

  /** Returns the windows with those of the rows that are known, and looks for one more. A hub makes only two searches at a time. */
  addedTo(windows, keys, isSearched) {
    const lacking = windows.filter(answer => isSearched || answer.rows.length < answer.row_count).flatMap(answer =>
      keys.filter(key => !answer.rows.some(row => this.keyOf(row) === key)).map(key => ({answer, key, id: `${answer.window.start} ${key}`})));
    this.#sought = new Map([...this.#sought].filter(([id]) => lacking.some(each => each.id === id)));
    const next = lacking.findLast(({id}) => !this.#sought.has(id)) ?? lacking.find(({id, answer}) => this.#sought.get(id).revision !== answer.revision);
    if (next && !this.#isFetching) this.#fetch(next);
    return windows.map(answer => {
      const found = lacking.filter(each => each.answer === answer).map(({id}) => this.#sought.get(id));
      return {...answer, rows: [...answer.rows, ...found.flatMap(each => each?.rows ?? [])],
        mayLackRows: answer.rows.length < answer.row_count || found.some(each => !each?.isKnown)};
    });
  }

  async #fetch({answer, key, id}) {
    this.#isFetching = true;
    try {
      const [longest = ''] = JSON.parse(key).toSorted((a, b) => b.length - a.length);
      const page = await this.search(answer, longest.slice(0, LONGEST_SEARCH));
      const rows = page.rows.filter(row => this.keyOf(row) === key);
      this.#sought.set(id, {revision: answer.revision, rows, isKnown: rows.length > 0 || page.rows.length === page.row_count});
    } catch {
      await pause(RETRY_MILLIS); // Meanwhile the chart says that its gap is not a zero.
    }
    this.#isFetching = false;
    this.onChange();
  }
}
