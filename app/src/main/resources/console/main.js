// Signs in, and keeps the hub's status and its list of queries up to date.

import {readAddress, readInvestigation} from './address.js';
import {markAlertsStale, showAlerts} from './alerts.js';
import {call, pause} from './api.js';
import {byId, hasSelectedText, html, show} from './dom.js';
import {openEditor} from './editor.js';
import {bytes, counted} from './format.js';
import {costOf, followQuery, leaveAnswer, showLookBack, showNoSuchQuery, shownQuery, updateCost} from './answer.js';
import {investigate, prepareRecords} from './records.js';
import {findSites, showSites} from './sites.js';
import {DIGEST} from './trace.js';

const STATUS_EVERY_MILLIS = 1_000;
/** A hub gives its status within a second, whatever else it is doing. */
const STATUS_PATIENCE_MILLIS = 4_000;
const QUERIES_EVERY_MILLIS = 5_000;
/** The list of 10,000 queries has megabytes, so a long one is fetched less often. */
const MILLIS_FOR_EACH_QUERY = 3;
const QUERIES_LISTED = 100;

let queries = [];
let hubAhead = 0;
const hubTime = () => Date.now() + hubAhead;

/** The demo's link carries its token and its controls. Those are taken together, so no link can divert another's token. */
function takeLink() {
  const link = new URLSearchParams(location.hash.slice(1));
  if (link.has('token')) {
    sessionStorage.clear();
    sessionStorage.token = link.get('token');
    if (link.has('demo')) sessionStorage.demo = link.get('demo');
    ['token', 'demo'].forEach(secret => link.delete(secret));
    history.replaceState(null, '', `${location.pathname}#${link}`);
  }
}

function signIn(token, error = '') {
  sessionStorage.clear();
  Object.assign(sessionStorage, {token, error});
  location.reload();
}

async function repeat(everyMillis, task) {
  for (; ; await pause(everyMillis())) {
    await task().catch(trouble => {
      if (trouble.status === 401 || trouble.status === 403) signIn('', 'That is not an operator’s token, or it was revoked.');
    });
  }
}

async function refreshStatus() {
  const status = await call('GET', '/v1/status', undefined, STATUS_PATIENCE_MILLIS).catch(trouble => {
    warn(`What is shown is stale: ${trouble.message}`);
    throw trouble;
  });
  if (!status.sites) return signIn('', 'The console needs a token without a condition.');
  hubAhead = status.time - Date.now();
  prepareRecords(status, hubTime);
  warn(status.waiting_for ? `This hub is catching up: ${status.waiting_for}`
    : status.peer && !status.peer_reachable ? `Hub ${status.peer} is out of reach` : '');
  show('hub', `hub ${status.hub} · ${counted(status.queries, 'query', 'queries')} on ${counted(status.views, 'view')} · times are UTC`);
  if (!hasSelectedText('warnings')) show('warnings', status.warnings.map(text => html('p', {}, text)));
  show('sign-out', `Sign out ${status.you}`);
  if (byId('main').hidden) {
    byId('main').hidden = false;
    openEditor(status, {hubTime, onAdded, onLookBack});
    const linked = readInvestigation();
    if (linked) investigate(linked);
  }
  await Promise.all([showSites(status.sites), showAlerts(status, openAlert).catch(markAlertsStale)]);
}

/**
 * Opens the rule's answer, narrowed to the rows that have the alert's longest group value. The hub's own alerts have
 * no rule, and lead to their site.
 *
 * @param {Record<string, string>} alertLabels
 * @param {number} since
 */
async function openAlert({alertname, ...labels}, since) {
  if (!queries.some(query => query.name === alertname)) await refreshQueries();
  const query = queries.find(known => known.name === alertname);
  if (!query) return findSites(labels.site ?? '');
  const group = Object.entries(labels).filter(([name]) => !Object.hasOwn(query.alert?.labels ?? {}, name));
  select(query, {group: Object.fromEntries(group), since, search: group.map(([, text]) => text.replace(DIGEST, '')).toSorted((a, b) => b.length - a.length)[0]});
}

function warn(text) {
  show('trouble', text);
  byId('trouble').hidden = !text;
}

async function refreshQueries() {
  ({queries} = await call('GET', '/v1/queries'));
  queries.forEach(updateCost);
  if (!byId('answer-sql').textContent && !readInvestigation()) {
    const address = readAddress();
    const first = address ? queries.find(query => query.name === address.query) : queries[0];
    if (first) select(first, address);
    else if (address?.question) showLookBack(address.question, undefined, address);
    else if (address) showNoSuchQuery(address.query);
  }
  listQueries();
}

function listQueries() {
  const matching = queries.filter(query => query.name.toLowerCase().includes(byId('query-filter').value.toLowerCase()));
  if (byId('query-order').value === 'cost') matching.sort((a, b) => costOf(b) - costOf(a));
  show('queries', matching.slice(0, QUERIES_LISTED).map(query => html('button', {id: `query-${query.id}`, 'aria-current': query.id === shownQuery()?.id, click: () => select(query)},
    html('span', {}, query.name), html('span', {class: 'quiet'}, `${bytes(costOf(query))}/min`))),
  matching.length > QUERIES_LISTED && html('p', {class: 'quiet'}, `${counted(matching.length - QUERIES_LISTED, 'more query', 'more queries')}; type to find one.`));
}

function select(query, chosen) {
  followQuery(query, hubTime, chosen);
  listQueries();
}

function onAdded(query) {
  queries = [...queries.filter(known => known.id !== query.id), query];
  select(query);
}

function onLookBack(question, plan) {
  showLookBack(question, plan);
  listQueries();
}

takeLink();
byId('sign-out').onclick = () => signIn('');
byId('all-records').onclick = () => {
  leaveAnswer();
  investigate({});
};
byId('query-filter').oninput = byId('query-order').onchange = listQueries;
byId('sign-in').onsubmit = event => {
  event.preventDefault();
  // Chat programs put quotes around what is pasted, and no header may hold curly ones.
  signIn(byId('token').value.replace(/[^!-~]|["'`]/g, ''));
};
addEventListener('hashchange', () => location.reload());
if (sessionStorage.token) {
  byId('sign-out').hidden = false;
  repeat(() => STATUS_EVERY_MILLIS, refreshStatus);
  repeat(() => QUERIES_EVERY_MILLIS + MILLIS_FOR_EACH_QUERY * queries.length, refreshQueries);
} else {
  byId('sign-in').hidden = false;
  show('sign-in-error', sessionStorage.error);
}
