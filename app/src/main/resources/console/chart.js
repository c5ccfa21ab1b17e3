// One value of a few rows, window by window. Each window has a step of its own and nothing joins them, so where a row
// or a window is not known nothing is drawn: a gap can never be read as a zero, or as a slope between its neighbours.

import {byId, classes, html, pressed, show, svg} from './dom.js';
import {clock, compact, day, isNumber, range, unrounded, value as text} from './format.js';
import {gapsOf, stateOf} from './table.js';

const HEIGHT = 230;
const [LEFT, RIGHT, TOP, BOTTOM] = [56, 28, 8, 30];
const MIN_SLOTS = 8;
const LABEL_WIDTH = 90;
const STRIP_HEIGHT = 4;

/** @param {any} chart its `prefix` begins the ids of its elements. It has `onWindow` for a press on one window, or `onSpan` for a drag over some */
export function drawChart({prefix = '', windows, shownStart, series, keyOf, column, slide, tickText = compact, onWindow, onSpan}) {
  const width = byId(`${prefix}chart`).clientWidth;
  const shown = windows.find(answer => answer.window.start === shownStart);
  const first = windows[0].window.start;
  const slots = Math.max(MIN_SLOTS, (windows.at(-1).window.start - first) / slide + 1);
  const slotWidth = (width - LEFT - RIGHT) / slots;
  const x = start => LEFT + (start - first) / slide * slotWidth;
  const points = windows.flatMap(answer => pointsOf(answer, series, keyOf, column));
  const scale = scaleOf(points.flatMap(point => [point.value, point.low, point.high]).filter(Number.isFinite));
  const labelEvery = Math.ceil(LABEL_WIDTH / slotWidth);
  const labelled = Array.from({length: Math.floor(slots / labelEvery) + 1}, (_, i) => first + i * labelEvery * slide);
  const mayHideRows = answer =>
    (answer.unlisted || answer.mayLackRows) && points.filter(point => point.answer === answer).length < series.length;
  const choosing = onSpan ? dragging(slide, onSpan) : start => pressed(() => onWindow(start));
  const showLegend = answer => show(`${prefix}series`, series.map((key, index) => html('span', {}, html('i', {class: `series-${index}`}), nameOf(key),
    points.filter(point => point.answer === answer && point.index === index).map(point => html('b', {}, ` ${amountOf(point)}`)))),
  answer && html('span', {}, ` at ${clock(answer.window.start)}`));
  const interaction = answer => ({
    id: `${prefix}window-${answer.window.start}`, tabindex: answer === (shown ?? windows.at(-1)) ? 0 : -1, ...choosing(answer.window.start),
    mouseenter: () => showLegend(answer), focus: () => showLegend(answer), mouseleave: () => showLegend(undefined),
  });
  show(`${prefix}gaps`, windows.some(mayHideRows)
    && 'A gap is not a zero: the row may lie beyond the first page of that window, or the sites have yet to name it.');
  showLegend(undefined);
  show(`${prefix}chart`, svg('svg', {width, height: HEIGHT, role: 'group', 'aria-label': `${column} by window`, keydown: moveByArrow},
    scale.ticks.map(tick => gridLine(tickText(tick), scale.y(tick), width)),
    labelled.map(start => svg('text', {x: x(start), y: HEIGHT - 6, 'text-anchor': 'middle'}, slide < 864e5 ? clock(start) : day(start))),
    windows.map(answer => slot(answer, x(answer.window.start), slotWidth, answer === shown, interaction(answer),
      points.filter(point => point.answer === answer).map(point => readout(point, series)))),
    points.map(point => step(point, x(point.answer.window.start) + 1, slotWidth - 2, scale.y))));
}

function dragging(slide, onSpan) {
  let anchor;
  return start => ({
    ...pressed(() => onSpan(start, start + slide)),
    mousedown: () => anchor = start,
    mouseup: () => anchor !== undefined && onSpan(Math.min(anchor, start), Math.max(anchor, start) + slide),
  });
}

/** Tab reaches one window of a chart, and the arrow keys the others. */
function moveByArrow({key, target, currentTarget: chart}) {
  const slots = [...chart.querySelectorAll('.window')];
  slots[slots.indexOf(target) + {ArrowLeft: -1, ArrowRight: 1}[key]]?.focus();
}

const finite = end => Number.isFinite(end) ? end : null;

const amountOf = ({value, low, high}, digits = text) => low < high ? range([finite(low), finite(high)]) : digits(value);

const readout = (point, series) => `\n${nameOf(series[point.index])}: ${amountOf(point, unrounded)}`;

/** A series is known by the JSON of its group columns' values. */
const nameOf = key => text([JSON.parse(key)].flat().join(' ')) || 'all records';

function pointsOf(answer, series, keyOf, column) {
  return answer.rows.flatMap(row => {
    const index = series.indexOf(keyOf(row));
    const [low, high] = Object.hasOwn(row._bounds ?? {}, column) ? row._bounds[column] : [row[column], row[column]];
    return index < 0 || !isNumber(row[column]) ? []
      : [{answer, index, value: Number(row[column]), low: Number(low ?? -Infinity), high: Number(high ?? Infinity)}];
  });
}

/** Round ticks that take in zero and every value. An open end runs to the edge. */
function scaleOf(values) {
  const least = Math.min(0, ...values);
  const span = Math.max(0, ...values) - least || 1;
  const power = 10 ** Math.floor(Math.log10(span / 5));
  const stride = [1, 2, 5, 10].map(factor => factor * power).find(each => span / each <= 5) ?? 10 * power;
  const [from, to] = [Math.floor(least / stride), Math.ceil((least + span) / stride)];
  const share = number => Math.min(1, Math.max(0, (number / stride - from) / (to - from)));
  return {
    ticks: Array.from({length: to - from + 1}, (_, i) => (from + i) * stride),
    y: number => HEIGHT - BOTTOM - share(number) * (HEIGHT - BOTTOM - TOP),
  };
}

const gridLine = (label, y, width) => [
  svg('line', {class: 'grid', x1: LEFT, x2: width - RIGHT, y1: y, y2: y}),
  svg('text', {x: LEFT - 6, y: y + 4, 'text-anchor': 'end'}, label),
];

function slot(answer, x, width, isShown, interaction, readouts) {
  const gaps = gapsOf(answer).map(([reason, names]) => ` · ${reason}: ${names.join(', ')}`);
  const about = [`${clock(answer.window.start)}: ${stateOf(answer)} ${answer.missing.join(', ')}`.trim(), gaps, answer.isCut && ' · the span has only a part of this step'];
  const tone = gaps.length > 0 ? 'missing' : stateOf(answer);
  return [
    svg('rect', {class: classes('window', tone, isShown && 'shown'), x, width, y: TOP, height: HEIGHT - BOTTOM - TOP,
      ...interaction}, svg('title', {}, about, readouts)),
    svg('rect', {class: `strip ${tone}`, x: x + 1, width: Math.max(1, width - 2), y: HEIGHT - BOTTOM + 3, height: STRIP_HEIGHT}),
  ];
}

function step({answer, index, value, low, high}, x, width, y) {
  return svg('g', {class: `series-${index}`},
    low < high && svg('rect', {class: 'band', x, width: Math.max(1, width), y: y(high), height: y(low) - y(high)}),
    svg('line', {class: classes('value', !answer.final && 'unsettled'), x1: x, x2: x + width, y1: y(value), y2: y(value)}));
}
