// Draws one panel of a board from the reading of its question.

import {drawChart} from './chart.js';
import {byId, hasSelectedText, html, isPressed, show} from './dom.js';
import {counted, inUnit, isNumber, plain, range, unrounded, value} from './format.js';
import {coverage, extentOf, linesTable, table} from './table.js';

/** @import {BoardPanel, Need} from './boardsql.js' */
/** @import {AskedStep, Reading} from './feed.js' */
/** @import {Format} from './format.js' */
/** @import {Filter, Schema} from './investigation.js' */
/** @import {Answer, Row} from './questions.js' */

/**
 * @typedef {object} Surroundings what a panel needs of its board
 * @property {Schema} schema
 * @property {{start: number, end: number}} [marked] the window of the alert that led here
 * @property {(filter: Filter) => void} onFilter
 * @property {(from: number, to: number) => void} onSpan
 * @property {(steps: number, tool: string) => void} onMove
 * @property {() => void} onRemove
 */

export class PanelView {
  /** @type {Reading | undefined} */
  #drawn;

  /**
   * @param {string} id its parts' ids begin with it
   * @param {BoardPanel} panel
   * @param {Surroundings} board
   */
  constructor(id, panel, board) {
    this.id = id;
    this.panel = panel;
    this.board = board;
    const tool = (/** @type {string} */ name, /** @type {string} */ sign, /** @type {string} */ words, /** @type {(event: MouseEvent) => unknown} */ click) =>
      html('button', {id: `${id}-${name}`, class: 'tool', title: words, 'aria-label': `${words}: ${panel.title}`, click}, sign);
    this.element = html('article', {id, class: `panel ${panel.show}-panel`},
      html('div', {class: 'title'}, html('h3', {}, value(panel.title)),
        tool('earlier', '←', 'Move it forward', () => board.onMove(-1, 'earlier')), tool('later', '→', 'Move it back', () => board.onMove(1, 'later')),
        tool('remove', '✕', 'Remove this panel', event => event.detail < 2 && board.onRemove())),
      panel.show === 'chart'
        ? [html('div', {id: `${id}-chart`, class: 'chart'}), html('p', {id: `${id}-series`, class: 'legend series'}), html('p', {id: `${id}-gaps`, class: 'quiet'})]
        : html('div', {id: `${id}-body`, class: 'body'}),
      html('div', {id: `${id}-note`, class: 'quiet'}), html('div', {id: `${id}-state`, class: 'state'}));
  }

  /**
   * Returns false if it has to be called again, since the operator is selecting or pressing what it would replace.
   *
   * @param {Reading} reading
   * @param {Need} need
   * @param {() => void} onRetry
   */
  draw(reading, need, onRetry) {
    if (reading === this.#drawn) return true;
    if (hasSelectedText(this.id) || isPressed(this.id)) return false;
    this.#drawn = reading;
    const {answer, steps, trouble} = reading;
    show(`${this.id}-state`, answer ? coverage(answer, {isBrief: true}) : !trouble && html('span', {class: 'quiet'}, 'Asking the sites…'),
      trouble && html('span', {class: 'error'}, `${answer ? 'stale: ' : ''}${trouble}`),
      (trouble || (answer && !answer.final)) && html('button', {id: `${this.id}-retry`, class: 'small', click: onRetry}, 'Ask again'));
    byId(`${this.id}-state`).title = need.sql;
    if (!answer) return true;
    if (steps) this.#drawChart(answer, steps, need.column);
    else if (this.panel.show === 'lines') this.#drawLines(answer);
    else if (this.panel.show === 'total') this.#drawTotal(answer, need.column);
    else if (this.panel.show === 'top') this.#drawTop(answer, need.column);
    else show(`${this.id}-note`, extentOf(answer, 'record', ''));
    return true;
  }

  /** @returns {Format} */
  #format() {
    return inUnit(this.panel.unit, this.panel.per_second ? '/s' : '');
  }

  /** @type {(rows: Row[], column: string, span: {start: number, end: number}) => Row[]} */
  #scaled(rows, column, {start, end}) {
    const rate = (/** @type {any} */ amount) => isNumber(amount) ? Number(amount) / ((end - start) / 1e3) : amount;
    return !this.panel.per_second ? rows : rows.map(row =>
      ({...row, [column]: rate(row[column]), ...row._bounds?.[column] && {_bounds: {...row._bounds, [column]: row._bounds[column].map(rate)}}}));
  }

  /** @type {(answer: Answer, steps: AskedStep[], column: string) => void} */
  #drawChart(answer, steps, column) {
    const {by, limit} = this.panel;
    const keyOf = (/** @type {Row} */ row) => JSON.stringify(by ? [plain(row[by])] : []);
    const windows = steps.map(step => ({...step, rows: this.#scaled(step.rows, column, step.covered)}));
    const groups = Map.groupBy(windows.flatMap(step => step.rows), keyOf);
    const sums = [...groups].map(([key, rows]) => ({key, sum: rows.reduce((sum, row) => sum + Number(row[column]), 0)}));
    const series = sums.toSorted((a, b) => b.sum - a.sum).slice(0, limit).map(({key}) => key).toSorted();
    drawChart({prefix: `${this.id}-`, windows, series, keyOf, column, slide: steps[0].window.end - steps[0].window.start, format: this.#format(),
      marked: this.board.marked, resting: windows.findLast(step => step.rows.length > 0), onSpan: this.board.onSpan,
      ...by && {onSeries: key => this.board.onFilter({column: by, value: groups.get(key)?.[0][by]})}});
    show(`${this.id}-note`, groups.size === 0 ? extentOf({...answer, rows: []}, 'record', '') : groups.size > limit && `The ${limit} highest of ${counted(groups.size, String(by))}.`);
  }

  /** @param {Answer} answer */
  #drawLines(answer) {
    const [lines, extent] = linesTable(answer, this.board.schema.measures);
    show(`${this.id}-body`, lines);
    show(`${this.id}-note`, extent);
  }

  /** @type {(answer: Answer, column: string) => void} */
  #drawTotal(answer, column) {
    const [row] = this.#scaled(answer.rows, column, answer.window);
    const bounds = row?._bounds?.[column];
    const isKnown = isNumber(row?.[column]) && Object.keys(answer.sites).some(site => !answer.missing.includes(site) || row[column] > 0);
    show(`${this.id}-body`, bounds ? html('b', {class: 'figure bounded', title: range(bounds)}, range(bounds, this.#format()))
      : html('b', {class: 'figure', title: isKnown ? unrounded(row[column]) : ''}, isKnown ? this.#format()(row[column]) : '–'));
  }

  /** @type {(answer: Answer, column: string) => void} */
  #drawTop(answer, column) {
    const {by = '', limit, unit, per_second: isRate} = this.panel;
    const rows = this.#scaled(answer.rows.slice(0, limit), column, answer.window);
    const filter = (/** @type {Row} */ row, /** @type {boolean} */ excludes) => html('button', {
      id: `${this.id}-${excludes ? 'without' : 'only'}-${rows.indexOf(row)}`, class: excludes ? 'without' : 'only',
      click: () => this.board.onFilter({column: by, value: row[by], ...excludes && {excludes}})}, excludes ? 'Leave out' : 'Only this');
    const isCount = !answer.columns.includes('_records');
    const listing = table(answer.columns, rows, name => name === by, {
      headings: {[column]: isCount ? 'records' : unit === 'count' ? 'value' : ['bytes', 'share'].includes(unit) ? unit : 'time', _records: 'records'},
      formats: unit === 'count' && !isRate ? {} : {[column]: this.#format()},
      rowAttributes: row => ({class: row._maybe ? 'maybe' : ''}), actions: row => [filter(row, false), filter(row, true)]});
    const most = Math.max(...rows.map(row => Number(row[column])));
    rows.forEach((row, place) => listing.tBodies[0].rows[place].style.setProperty('--bar', `${100 * Number(row[column]) / most || 0}%`));
    show(`${this.id}-body`, rows.length > 0 && listing);
    const [unnamed] = this.#scaled([{_bounds: answer.unlisted}], column, answer.window);
    const bounds = unnamed._bounds?.[column];
    show(`${this.id}-note`, !bounds ? extentOf({...answer, rows}, 'record', '')
      : html('p', {class: 'warning'}, `The sites have yet to name other groups, each with ${range(bounds, this.#format())} in the records that have come.`));
  }
}
