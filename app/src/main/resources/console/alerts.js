// The hub's alerts, the firing ones first. Each leads to its board, and to its rule's answer.

import {call} from './api.js';
import {byId, hasSelectedText, html, isPressed, pressed, show} from './dom.js';
import {counted, duration, pairs, some, value} from './format.js';

/** @typedef {{labels: Record<string, string>, annotations: Record<string, string>, state: 'firing' | 'pending' | 'undecided', since: number}} Alert */
/** @typedef {{name: string, firing: number, pending: number, undecided: number, more: number, waiting_for?: string[]}} Counts */
/** @typedef {{url: string, failure: string | null}} Alertmanager */
/** @typedef {(labels: Record<string, string>, since: number, target: 'board' | 'rule') => void} Opener */

const SHOWN = 100;
const PATIENCE_MILLIS = 4_000;
const TONES = {firing: 'missing', pending: 'degraded', undecided: 'retired'};
const MEANINGS = {
  firing: 'It has fired, and stays until a complete window is without its row.',
  pending: 'Its row is surely true, but not yet for as long as the rule asks.',
  undecided: 'Its row may be true. The sites have yet to send enough to tell.',
};

/**
 * @param {{time: number, alertmanagers: Alertmanager[]}} status
 * @param {Opener} onOpen
 * @returns {Promise<Counts[]>} for each rule that has an alert or waits for a site
 */
export async function showAlerts({time, alertmanagers}, onOpen) {
  /** @type {{alerts: Alert[], rules: Counts[], more: number}} */
  const {alerts, rules, more} = await call('GET', `/v1/alerts?limit=${SHOWN}`, undefined, PATIENCE_MILLIS);
  byId('alerts-stale').hidden = true;
  const total = (/** @type {Alert['state']} */ state) => rules.reduce((sum, rule) => sum + rule[state], 0);
  const failing = alertmanagers.filter(receiver => receiver.failure);
  const waiting = rules.filter(rule => rule.waiting_for);
  byId('alerts-card').hidden = rules.length === 0 && failing.length === 0;
  show('alerts-summary', `${value(total('firing'))} firing, ${value(total('pending'))} pending, ${value(total('undecided'))} undecided`,
    total('firing') + total('pending') + total('undecided') > SHOWN && ` · the first ${SHOWN} are shown`,
    more > 0 && ` · ${counted(more, 'more row is', 'more rows are')} true beyond the rules’ caps`,
    waiting.length > 0 && ` · ${counted(waiting.length, 'rule waits', 'rules wait')} for ${some([...new Set(waiting.flatMap(rule => rule.waiting_for))])}`,
    alertmanagers.length === 0 && ' · nobody is paged, since the topology names no Alertmanager');
  show('alerts-trouble', failing.map(({url, failure}) => html('p', {}, `The Alertmanager at ${url} does not take this hub’s alerts: ${failure}`)));
  show('firing-count', total('firing') > 0 && `${value(total('firing'))} firing`);
  if (!hasSelectedText('alerts') && !isPressed('alerts')) {
    show('alerts', html('table', {}, html('tbody', {}, alerts.map((alert, place) => row(alert, place, time, onOpen)))));
  }
  return rules;
}

/** @param {Error} trouble why the list could not be fetched */
export function markAlertsStale(trouble) {
  show('alerts-stale', `stale: ${trouble.message}`);
  byId('alerts-card').hidden = byId('alerts-stale').hidden = false;
}

/**
 * @param {Alert} alert
 * @param {number} place
 * @param {number} time
 * @param {Opener} onOpen
 */
function row({labels, annotations, state, since}, place, time, onOpen) {
  const {alertname, ...others} = labels;
  return html('tr', {},
    html('td', {title: MEANINGS[state]}, html('span', {class: `badge ${TONES[state]}`}, state)),
    html('td', {}, html('button', {id: `alert-${place}`, class: 'link to-board', ...pressed(() => onOpen(labels, since, 'board'))}, alertname)),
    cell(pairs(others)), cell(annotations.description ?? pairs(annotations)), cell(`for ${duration(Math.max(0, time - since))}`),
    html('td', {class: 'actions'}, !alertname.startsWith('Skycube')
      && html('button', {id: `alert-${place}-rule`, class: 'to-rule', ...pressed(() => onOpen(labels, since, 'rule'))}, 'Its rule')));
}

const cell = (/** @type {string} */ text) => html('td', {title: text}, text);
