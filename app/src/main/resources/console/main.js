// Signs in, and keeps the hub's status and its list of queries up to date.

import {showAlerts} from './alerts.js';
import {call, pause} from './api.js';
import {byId, html, show} from './dom.js';
import {openEditor} from './editor.js';
import {bytes, counted} from './format.js';
import {costOf, followQuery, showLookBack, shownQuery, updateCost} from './answer.js';
import {showSites} from './sites.js';

const STATUS_EVERY_MILLIS = 1_000;
const QUERIES_EVERY_MILLIS = 5_000;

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
    history.replaceState(null, '', location.pathname);
  }
  return link.get('query');
}

function signIn(token, error = '') {
  sessionStorage.clear();
  Object.assign(sessionStorage, {token, error});
  location.reload();
}

async function repeat(everyMillis, task) {
  for (; ; await pause(everyMillis)) {
    await task().catch(trouble => {
      if (trouble.status === 401 || trouble.status === 403) signIn('', 'That is not an operator’s token, or it was revoked.');
    });
  }
}

async function refreshStatus() {
  const status = await call('GET', '/v1/status').catch(trouble => {
    warn('The hub does not answer. What is shown is stale.');
    throw trouble;
  });
  hubAhead = status.time - Date.now();
  warn(status.waiting_for ? `This hub is catching up: ${status.waiting_for}`
    : status.peer && !status.peer_reachable ? `Hub ${status.peer} is out of reach` : '');
  show('hub', `hub ${status.hub} · ${counted(status.queries, 'query', 'queries')} on ${counted(status.views, 'view')} · times are UTC`);
  show('sign-out', `Sign out ${status.you}`);
  if (document.querySelector('main').hidden) {
    document.querySelector('main').hidden = byId('sign-out').hidden = false;
    openEditor(status, {hubTime, onAdded, onLookBack});
  }
  await Promise.all([showSites(status.sites), showAlerts(status, openAlert)]);
}

/** Opens the rule's answer, narrowed to the rows that have the alert's most telling group value. */
async function openAlert({alertname, ...labels}) {
  if (!queries.some(query => query.name === alertname)) await refreshQueries();
  const query = queries.find(known => known.name === alertname);
  if (!query) return;
  const group = Object.entries(labels).filter(([name]) => !Object.hasOwn(query.alert?.labels ?? {}, name));
  // A long value was cut, and ends in a digest.
  select(query, group.map(([, text]) => text.replace(/…[0-9a-f]{16}$/, '')).toSorted((a, b) => b.length - a.length)[0]);
}

function warn(text) {
  show('trouble', text);
  byId('trouble').hidden = !text;
}

async function refreshQueries(wanted) {
  ({queries} = await call('GET', '/v1/queries'));
  queries.forEach(updateCost);
  const first = queries.find(query => query.name === wanted) ?? queries[0];
  if (first && !byId('answer-sql').textContent) select(first);
  listQueries();
}

function listQueries() {
  const matching = queries.filter(query => query.name.includes(byId('query-filter').value));
  show('queries', matching.map(query => html('button', {'aria-current': query.id === shownQuery()?.id, click: () => select(query)},
    html('span', {}, query.name), html('span', {class: 'quiet'}, `${bytes(costOf(query))}/min`))));
}

function select(query, search) {
  history.replaceState(null, '', `#query=${encodeURIComponent(query.name)}`);
  followQuery(query, hubTime(), search);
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

const wanted = takeLink();
byId('sign-out').onclick = () => signIn('');
byId('query-filter').oninput = listQueries;
byId('sign-in').onsubmit = event => {
  event.preventDefault();
  signIn(byId('token').value.trim());
};
addEventListener('hashchange', () => location.reload());
if (sessionStorage.token) {
  repeat(STATUS_EVERY_MILLIS, refreshStatus);
  repeat(QUERIES_EVERY_MILLIS, () => refreshQueries(wanted));
} else {
  byId('sign-in').hidden = false;
  show('sign-in-error', sessionStorage.error);
}
