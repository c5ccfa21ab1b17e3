// One value of a few rows, window by window. Over the plot lies an element for each window, which marks what the window lacks,
// has its exact values as text, and takes the keyboard.

import {coloursOf} from './colours.js';
import {byId, classes, html, moveByArrows, pressed, show} from './dom.js';
import {clock, day, inUnit, isNumber, range, some, unrounded, value as text} from './format.js';
import {Plot} from './plot.js';
import {gapsOf, stateOf} from './table.js';

/** @import {Format} from './format.js' */
/** @import {Step} from './plot.js' */
/** @import {Answer, Row} from './questions.js' */

/**
 * @typedef {object} Chart
 * @property {string} [prefix] begins the ids of its elements `chart`, `series` and `gaps`
 * @property {Answer[]} windows the oldest first
 * @property {number} slide the width of each
 * @property {string[]} series the keys of the rows to draw
 * @property {(row: Row) => string} keyOf
 * @property {string} column
 * @property {Format} [format]
 * @property {{start: number, end: number}} [marked] the windows that begin in it are outlined
 * @property {Answer} [resting] the window whose values the legend has while the pointer is elsewhere
 * @property {(start: number) => void} [onWindow] for a press on one window
 * @property {(from: number, to: number) => void} [onSpan] for a drag over some, or without `onWindow` for Enter or a double click on one
 * @property {(key: string) => void} [onSeries] for a press on a name in the legend
 */

const MIN_SLOTS = 8;
const DAY_MILLIS = 864e5;

/** @type {Map<HTMLElement, Plot>} */
const plots = new Map();

/** @returns {Plot} */
export function plotIn(/** @type {HTMLElement} */ element) {
  for (const [former, plot] of plots) {
    if (!former.isConnected && plots.delete(former)) plot.destroy();
  }
  const plot = plots.get(element) ?? new Plot(element);
  plots.set(element, plot);
  return plot;
}

/** @param {Chart} chart */
export function drawChart(chart) {
  const {prefix = '', windows, series, column, slide, format = inUnit('count'), onSpan} = chart;
  const starts = windows.map(answer => answer.window.start);
  const span = /** @type {[number, number]} */ ([starts[0], Math.max(starts[0] + MIN_SLOTS * slide, Number(starts.at(-1)) + slide)]);
  const steps = windows.map(answer => stepsOf(answer, chart));
  const colours = coloursOf(series);
  const placeAt = (/** @type {number} */ time) => starts.findLastIndex(start => start <= time);
  const showLegend = (/** @type {number} */ place) => drawLegend(chart, colours, place < 0 && chart.resting ? windows.indexOf(chart.resting) : place, steps);
  const focused = document.activeElement?.id;
  const area = plotIn(byId(`${prefix}chart`)).draw({starts, length: slide, span, tickText: format,
    lines: colours.map((colour, line) => ({colour, steps: steps.map(ofWindow => ofWindow[line])})),
    onHover: time => showLegend(time === undefined ? windows.findIndex(answer => idOf(chart, answer) === document.activeElement?.id) : placeAt(time)),
    onDrag: onSpan && ((from, to) => onSpan(starts[Math.max(0, placeAt(from))], starts[Math.max(0, placeAt(to))] + slide))});
  const entry = windows.find(answer => isMarked(chart, answer)) ?? windows.at(-1);
  // Drawing the legend again would remove the name that Tab is about to reach.
  const blur = (/** @type {any} */ event) => byId(`${prefix}series`).contains(event.relatedTarget) || showLegend(-1);
  showLegend(-1);
  area.querySelector('.windows')?.remove();
  area.append(html('div', {class: 'windows', role: 'group', 'aria-label': `${column} by window`, keydown: moveByArrows('ArrowLeft', 'ArrowRight')},
    windows.map((answer, place) => slot(chart, answer, steps[place], span, {tabindex: answer === entry ? 0 : -1, focus: () => showLegend(place), blur}))));
  if (focused && document.activeElement?.id !== focused) byId(focused)?.focus({preventScroll: true});
  show(`${prefix}gaps`, windows.some((answer, place) => (answer.unlisted || answer.mayLackRows) && steps[place].includes(undefined))
    && 'A gap is not a zero: the row may lie beyond the first page of that window, or the sites have yet to name it.');
}

/** @type {(chart: Chart, answer: Answer) => string} */
const idOf = ({prefix = ''}, answer) => `${prefix}window-${answer.window.start}`;

/** @type {(chart: Chart, answer: Answer) => boolean} */
const isMarked = ({marked}, {window}) => Boolean(marked && window.start >= marked.start && window.start < marked.end);

/** @type {(answer: Answer, chart: Chart) => (Step | undefined)[]} one for each series */
function stepsOf(answer, {series, keyOf, column}) {
  const rows = new Map(answer.rows.map(row => [keyOf(row), row]));
  return series.map(key => {
    const row = rows.get(key);
    if (!row || !isNumber(row[column])) return undefined;
    const [low, high] = Object.hasOwn(row._bounds ?? {}, column) ? row._bounds[column] : [row[column], row[column]];
    return {value: Number(row[column]), low: Number(low ?? -Infinity), high: Number(high ?? Infinity), isSettled: answer.final};
  });
}

/** @type {(chart: Chart, colours: number[], place: number, steps: (Step | undefined)[][]) => void} the values are those of that window, if any */
function drawLegend(chart, colours, place, steps) {
  const {prefix = '', series, windows, format, onSeries} = chart;
  show(`${prefix}series`, series.map((key, line) => {
    const step = steps[place]?.[line];
    const choosing = onSeries && {id: `${prefix}series-${line}`, role: 'button', tabindex: 0, title: 'Only this', ...pressed(() => onSeries(key))};
    return html('span', {...choosing}, html('i', {class: `series-${colours[line]}`}), nameOf(key),
      place >= 0 && html('b', {}, ` ${step ? amountOf(step, format) : '–'}`));
  }), place >= 0 && html('span', {}, ` at ${timeOf(chart, windows[place])}`));
}

/** @type {(chart: Chart, answer: Answer) => string} */
const timeOf = ({windows}, {window: {start}}) =>
  `${Number(windows.at(-1)?.window.start) - windows[0].window.start >= DAY_MILLIS ? `${day(start)} ` : ''}${clock(start)}`;

const finite = (/** @type {number} */ end) => Number.isFinite(end) ? end : null;

/** @type {(step: Step, format?: Format) => string} */
const amountOf = ({value, low, high}, format) => low < high ? range([finite(low), finite(high)], format) : (format ?? text)(value);

/** @type {(step: Step, format?: Format) => string} with all its digits, and then in its unit */
function readoutOf(step, format) {
  const exact = step.low < step.high ? amountOf(step) : unrounded(step.value);
  return format && amountOf(step, format) !== exact ? `${exact} (${amountOf(step, format)})` : exact;
}

/** A series is known by the JSON of its group columns' values. */
const nameOf = (/** @type {string} */ key) => text([JSON.parse(key)].flat().join(' ')) || 'all records';

/** @type {(chart: Chart, answer: Answer, steps: (Step | undefined)[], span: [number, number], attributes: object) => HTMLElement} */
function slot(chart, answer, steps, [first, last], attributes) {
  const {series, slide, format, onWindow, onSpan} = chart;
  const {start} = answer.window;
  const gaps = gapsOf(answer);
  const about = [`${timeOf(chart, answer)}: ${stateOf(answer)} ${some(answer.missing)}`.trim(),
    ...[...gaps, ...answer.drained ? [['drained', answer.drained]] : []].map(([reason, names]) => ` · ${reason}: ${some(names)}`),
    answer.isCut ? ' · the span has only a part of this step' : '',
    ...steps.map((step, line) => step ? `\n${nameOf(series[line])}: ${readoutOf(step, format)}` : '')].join('');
  const zoom = () => onSpan?.(start, start + slide);
  const element = html('div', {id: idOf(chart, answer), role: 'button', title: about, ...attributes,
    class: classes('window', gaps.length > 0 ? 'missing' : stateOf(answer), isMarked(chart, answer) && 'shown'),
    ...onWindow && !onSpan ? pressed(() => onWindow(start))
      : {keydown: pressed(onWindow ? () => onWindow(start) : zoom).keydown, ...onWindow ? {click: () => onWindow(start)} : {dblclick: zoom}}},
  html('span', {class: 'unseen'}, about));
  Object.assign(element.style, {left: `${100 * (start - first) / (last - first)}%`, width: `${100 * slide / (last - first)}%`});
  return element;
}
