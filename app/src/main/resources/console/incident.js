// Finds the board for an alert: on its group, and on the newest window that has its row.

import {call, queryPath} from './api.js';
import {millisOf} from './format.js';
import {SEALED_MILLIS, spanBefore} from './investigation.js';
import {isRowOfAlert, recordsBehind, searchFor, windowAt} from './trace.js';

/** @import {BoardLink, Reader} from './board.js' */
/** @import {Schema} from './investigation.js' */
/** @import {Answer} from './questions.js' */
/** @import {Plan} from './selection.js' */

/** @typedef {{name: string, id: string, owner: string, window: string, slide: string, alert: {annotations?: Record<string, string>}}} Rule */

/** The open window, and those that may have ended without becoming complete. */
const WINDOWS_SOUGHT = 3;
/** A short window is shown with what came before it. */
const LEAST_MILLIS = 5 * 60_000;

/**
 * The board stays current while the alert's row is in the newest windows. Otherwise the alert is only held, and its board is
 * pinned to the window in which it began.
 *
 * @type {(rule: Rule, group: Record<string, string>, since: number, reader: Reader) => Promise<BoardLink>}
 */
export async function boardOfAlert(rule, group, since, {schema, hubTime}) {
  /** @type {Plan} */
  const plan = await call('POST', `/v1/explain?${new URLSearchParams({query: rule.name, id: rule.id})}`);
  const newest = await newestWindowOf(rule, plan, group, hubTime());
  const window = newest ?? windowAt(rule, since);
  const {where, filters, counted, unfiltered} = recordsBehind(plan, schema, {group, search: '', rows: []});
  const end = newest ? hubTime() - SEALED_MILLIS : window.end;
  const inWindow = `ts >= epoch_ms(${window.start}) AND ts < epoch_ms(${window.end})`;
  const linesOf = (/** @type {string} */ label) => ({label, where: [where, label, inWindow].filter(Boolean).map(each => `(${each})`).join(' AND ')});
  return {
    name: rule.alert.annotations?.board ?? '',
    owner: rule.owner,
    edited: {from: Math.min(window.start, spanBefore(end, LEAST_MILLIS).from), ...!newest && {to: window.end},
      filters: [...choosingTraffic(where, schema).map(sql => ({sql})), ...filters]},
    alert: {rule: rule.name, group, window, unfiltered, counted: (counted.length > 0 ? counted : ['']).map(linesOf)},
  };
}

/** @type {(rule: Rule, plan: Plan, group: Record<string, string>, now: number) => Promise<Answer['window'] | undefined>} */
async function newestWindowOf(rule, plan, group, now) {
  const search = searchFor(group);
  /** @type {(Answer | undefined)[]} */
  const answers = await Promise.all(Array.from({length: WINDOWS_SOUGHT}, (_, back) => windowAt(rule, now - back * millisOf(rule.slide))).map(({start}) =>
    call('GET', `${queryPath(rule.name)}/windows/${start}?${new URLSearchParams({id: rule.id, heading: 'short', ...search && {search}})}`).catch(() => undefined)));
  return answers.find(answer => answer?.rows.some(row => !row._maybe && isRowOfAlert(row, plan, group)))?.window;
}

/**
 * The terms of a rule's WHERE that say whose traffic it is about. One on the status or a measure picks the failures among that traffic,
 * and as a board's filter it would make every error rate 100%.
 *
 * @type {(where: string, schema: Schema) => string[]}
 */
function choosingTraffic(where, schema) {
  const bare = where.replace(/'[^']*'/g, text => ' '.repeat(text.length));
  const depthAt = (/** @type {number} */ place) => bare.slice(0, place).split(/[([]|\bcase\b/i).length - bare.slice(0, place).split(/[)\]]|\bend\b/i).length;
  const outermost = (/** @type {RegExp} */ word) => [...bare.matchAll(word)].filter(found => depthAt(found.index) === 0);
  const isOneTerm = outermost(/\bor\b/gi).length > 0 || /--|\/\*/.test(bare);
  const ands = isOneTerm ? [] : outermost(/\b(and|between)\b/gi)
    .filter(([word], place, all) => /and/i.test(word) && !/between/i.test(all[place - 1]?.[0] ?? '')).map(found => found.index);
  const isOutcome = (/** @type {string} */ term) => term.toLowerCase().split(/\W+/).some(word => /^status(_class)?$/.test(word) || schema.measures.includes(word));
  return [0, ...ands.map(place => place + 'and'.length)].flatMap((start, place) =>
    isOutcome(bare.slice(start, ands[place])) ? [] : where.slice(start, ands[place]).trim() || []);
}
