// Hands steps to uPlot, which draws them with their axes and follows the pointer. Where a step is not known nothing is drawn,
// so a gap can never be read as a zero, or as a slope between its neighbours.

import {clock, day} from './format.js';
import uPlot from './uPlot.js';

/** @typedef {{value: number, low: number, high: number, isSettled: boolean}} Step an end without a limit is infinite */

/**
 * @typedef {object} Drawing
 * @property {number[]} starts of the steps, in order
 * @property {number} length of each step
 * @property {[number, number]} span the times at the plot's two edges
 * @property {{colour: number, steps: (Step | undefined)[]}[]} lines each has a place for every start
 * @property {(amount: number) => string} tickText
 * @property {(time: number | undefined) => void} onHover
 * @property {(from: number, to: number) => void} [onDrag]
 */

const DAY_MILLIS = 864e5;
const LEAST_DRAG_PIXELS = 6;
/** Below this, the ticks are less than a minute apart, and their labels are longer. */
const MILLIS_A_PIXEL_WITH_SECONDS = 700;
const BAND_OPACITY = '40';
const GRID = {stroke: '#8884', width: 1};
const FONT = '11px system-ui, sans-serif';

/** What uPlot draws for each line, in the order of its series. */
const PARTS = /** @type {((step: Step) => number | false)[]} */ ([
  step => step.isSettled && step.value,
  step => !step.isSettled && step.value,
  step => step.low < step.high && step.high,
  step => step.low < step.high && step.low,
]);

export class Plot {
  /** @type {uPlot | undefined} */
  chart;

  /** @type {Drawing} */
  #drawing = /** @type {any} */ (undefined);

  /** A chart is made anew only when this changes, so that new values disturb no pointer. */
  #shape = '';

  /** @type {[number, number]} */
  #values = [0, 1];

  #listening = new AbortController();
  #sizes = new ResizeObserver(() => this.element.clientWidth > 0 && this.chart?.setSize(this.#size()));

  /** @param {HTMLElement} element the plot fills it */
  constructor(element) {
    this.element = element;
    this.#sizes.observe(element);
    matchMedia('(prefers-color-scheme: dark)').addEventListener('change', () => this.chart?.redraw(false, true), {signal: this.#listening.signal});
  }

  /**
   * @param {Drawing} drawing
   * @returns {HTMLElement} the area within the axes
   */
  draw(drawing) {
    this.#drawing = drawing;
    this.#values = rangeOf(drawing.lines.flatMap(line => line.steps.flatMap(step => step ? [step.value, step.low, step.high] : [])));
    const data = dataOf(drawing, this.#values);
    const shape = JSON.stringify([drawing.lines.map(line => line.colour), Boolean(drawing.onDrag)]);
    if (this.chart?.root.isConnected && shape === this.#shape) {
      this.chart.setData(data);
    } else {
      this.chart?.destroy();
      this.chart = new uPlot(this.#options(), data, this.element);
      this.#shape = shape;
    }
    return this.chart.over;
  }

  destroy() {
    this.#listening.abort();
    this.#sizes.disconnect();
    this.chart?.destroy();
  }

  #size() {
    return {width: this.element.clientWidth, height: this.element.clientHeight};
  }

  /** @returns {uPlot.Options} */
  #options() {
    const {lines, onDrag} = this.#drawing;
    const axis = {stroke: () => getComputedStyle(this.element).color, font: FONT, ticks: {show: false}};
    const paints = lines.map(line => getComputedStyle(this.element).getPropertyValue(`--series-${line.colour}`));
    return {
      ...this.#size(),
      ms: 1,
      tzDate: time => uPlot.tzDate(new Date(time), 'Etc/UTC'),
      padding: [8, 26, 0, 0],
      legend: {show: false},
      scales: {x: {range: () => this.#drawing.span}, y: {range: () => this.#values}},
      axes: [
        {...axis, grid: {show: false}, size: 26, gap: 10, space: (_chart, _axis, from, to, width) => (to - from) / width < MILLIS_A_PIXEL_WITH_SECONDS ? 75 : 44,
          values: (_, times, _axis, _space, stride) => times.map(time => timeText(time, stride))},
        {...axis, grid: GRID, size: 62, space: 32, values: (_, ticks) => ticks.map(tick => this.#drawing.tickText(tick))},
      ],
      series: [{}, ...paints.flatMap(stroke => [{stroke, width: 2}, {stroke, width: 2, dash: [4, 3]}, {stroke, width: 0}, {stroke, width: 0}])
        .map(series => ({...series, points: {show: false}}))],
      bands: paints.map((paint, place) => ({series: [PARTS.length * place + 3, PARTS.length * place + 4], fill: paint + BAND_OPACITY})),
      cursor: {y: false, points: {show: false}, drag: {x: Boolean(onDrag), setScale: false, dist: LEAST_DRAG_PIXELS, click: () => {}},
        sync: {key: 'time', filters: {pub: type => type === 'mousemove' || type === 'mouseleave'}},
        // By default uPlot ignores the pointer while it is over an element that lies on the plot.
        bind: {mousedown: passOn, mouseup: passOn, mousemove: passOn, dblclick: () => null}},
      hooks: {setCursor: [chart => this.#hovered(chart)], setSelect: [chart => this.#dragged(chart)]},
    };
  }

  /** @param {uPlot} chart */
  #hovered(chart) {
    const {left = -1} = chart.cursor;
    this.#drawing.onHover(left < 0 ? undefined : chart.posToVal(left, 'x'));
  }

  /** @param {uPlot} chart */
  #dragged(chart) {
    const {left, width} = chart.select;
    chart.setSelect({left: 0, top: 0, width: 0, height: 0}, false);
    if (width > 0) this.#drawing.onDrag?.(chart.posToVal(left, 'x'), chart.posToVal(left + width, 'x'));
  }
}

/** @type {uPlot.Cursor.MouseListenerFactory} */
const passOn = (_chart, _target, handler) => handler;

/** @type {(time: number, stride: number) => string} */
const timeText = (time, stride) => stride >= DAY_MILLIS || time % DAY_MILLIS === 0 ? day(time).slice(stride < 28 * DAY_MILLIS ? 5 : 0)
  : clock(time).slice(0, stride < 60_000 ? 8 : 5);

/**
 * It takes in zero and every amount that is finite.
 *
 * @param {number[]} amounts
 * @returns {[number, number]}
 */
function rangeOf(amounts) {
  const [least, most] = [Math.min, Math.max].map(pick => amounts.filter(Number.isFinite).reduce((a, b) => pick(a, b), 0));
  const [from, to] = least === most ? [0, 1] : uPlot.rangeNum(least, most, 0.1, true);
  return [Number(from), Number(to)];
}

/**
 * A step has a point at each end, and a null follows one that the next does not touch. An end without a limit runs to the edge.
 *
 * @type {(drawing: Drawing, values: [number, number]) => uPlot.AlignedData}
 */
function dataOf({starts, length, lines}, [least, most]) {
  const points = starts.flatMap((start, place) => [{time: start, place}, {time: start + length * 0.999, place},
    ...starts[place + 1] > start + length ? [{time: start + length, place: -1}] : []]);
  return [points.map(point => point.time), ...lines.flatMap(({steps}) => PARTS.map(part => points.map(({place}) => {
    const amount = steps[place] ? part(steps[place]) : false;
    return typeof amount === 'number' ? Math.max(least, Math.min(most, amount)) : null;
  })))];
}
