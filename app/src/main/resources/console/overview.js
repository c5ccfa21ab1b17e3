// What the first screen says below the sites and the alerts: what finals wait for, which rules cannot be judged, and what costs most.

import {call} from './api.js';
import {byId, hasSelectedText, html, isPressed, pressed, show} from './dom.js';
import {costOf, counted, duration, some, value} from './format.js';
import {wordFor} from './sites.js';

/** @import {Counts} from './alerts.js' */

/** @typedef {{site: string, owed_since: number | null, windows_owed: number, reachable: boolean, ms_to_final: number | null}} Site */
/** @typedef {{name: string, owner: string, state: string, shared_with: number, alert?: object}} Query */
/** @typedef {{queries: Query[], matching: number}} Listing */

const LISTED = 8;
const COSTLIEST = 10;

/** @type {(name: string) => void} */
let openQuery;
/** @type {Listing} */
let suspended = {queries: [], matching: 0};

/** @param {(name: string) => void} onQuery */
export function prepareOverview(onQuery) {
  openQuery = onQuery;
}

/** @type {(id: string, rows: any[][], total: number, otherwise: string) => void} */
function showRows(id, rows, total, otherwise) {
  if (hasSelectedText(id) || isPressed(id)) return;
  show(id, total === 0 ? html('p', {class: 'quiet'}, otherwise) : html('table', {}, html('tbody', {}, rows.map(cells => html('tr', {}, cells)))),
    total > rows.length && html('p', {class: 'quiet'}, `And ${value(total - rows.length)} more.`));
}

/** @type {(id: string, name: string) => Element} */
const linkTo = (id, name) => html('td', {}, html('button', {id, class: 'link', ...pressed(() => openQuery(name))}, name));

/** @param {{time: number, sites: Site[]}} status */
export function showFinals({time, sites}) {
  const owing = sites.filter(site => site.owed_since !== null).toSorted((a, b) => Number(a.owed_since) - Number(b.owed_since));
  showRows('finals', owing.slice(0, LISTED).map(site => [
    html('td', {}, html('b', {}, site.site)),
    html('td', {class: 'error'}, `for ${duration(Math.max(0, time - Number(site.owed_since)))}`),
    html('td', {class: 'why'}, `${wordFor(site)} · ${counted(site.windows_owed, 'window')}`,
      site.reachable && site.ms_to_final !== null && ` · expected in ${duration(site.ms_to_final)}`),
  ]), owing.length, 'No site owes a window.');
}

/** @type {(rules: Counts[], sites: Site[]) => void} */
export function showUnjudged(rules, sites) {
  const states = new Map(sites.map(site => [site.site, wordFor(site)]));
  const described = (/** @type {string} */ site) => `${site} (${states.get(site) ?? 'not in the fleet'})`;
  const away = sites.filter(site => ['missing', 'refused'].includes(wordFor(site))).map(site => site.site);
  const reasons = [
    ...suspended.queries.filter(query => query.alert).map(query => [query.name, value(query.state)]),
    ...rules.filter(rule => rule.waiting_for || rule.undecided > 0).map(rule => [rule.name, [
      rule.waiting_for && `waits for ${some(rule.waiting_for.map(described))}`,
      rule.undecided > 0 && `the bounds are too wide to judge ${counted(rule.undecided, 'row')}`].filter(Boolean).join(' · ')]),
  ];
  showRows('unjudged', reasons.slice(0, LISTED).map(([name, why], place) => [linkTo(`unjudged-${place}`, name), html('td', {class: 'why'}, why)]),
    reasons.length, away.length > 0 ? `No rule waits, but none sees the newest records of ${some(away)}.` : 'Every rule can be judged.');
}

export async function refreshCosts() {
  /** @type {Listing[]} */
  const [costliest, stopped] = await Promise.all([`sort=cost&limit=${COSTLIEST}`, 'state=suspended&limit=100'].map(choice => call('GET', `/v1/queries?${choice}`)));
  suspended = stopped;
  showRows('costliest', costliest.queries.map((query, place) => [linkTo(`costliest-${place}`, query.name),
    html('td', {class: 'why'}, query.owner, query.shared_with > 0 && ` · shared with ${counted(query.shared_with, 'other')}`),
    html('td', {class: 'number'}, costOf(query))]), costliest.queries.length, 'There is no query yet.');
  byId('suspended-part').hidden = stopped.matching === 0;
  showRows('suspended', stopped.queries.slice(0, LISTED).map((query, place) => [linkTo(`suspended-${place}`, query.name), html('td', {class: 'why'}, value(query.state))]),
    stopped.matching, '');
}
