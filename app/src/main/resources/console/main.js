// Signs in, opens what the address names, and keeps the hub's status and its list of queries up to date.

import {damageOfLink, readAddress, readBoardLink, readInvestigation, writeOverviewLink} from './address.js';
import {markAlertsStale, showAlerts} from './alerts.js';
import {followQuery, showLookBack, showNoSuchQuery, shownQuery, updateQuery} from './answer.js';
import {call, pause, queryPath, untilAnswered} from './api.js';
import {openBoard, prepareBoards} from './board.js';
import {byId, hasSelectedText, html, isPressed, show, showCard} from './dom.js';
import {openEditor} from './editor.js';
import {costOf, counted} from './format.js';
import {boardOfAlert} from './incident.js';
import {schemaOf} from './investigation.js';
import {prepareOverview, refreshCosts, showFinals, showUnjudged} from './overview.js';
import {investigate, prepareRecords} from './records.js';
import {findSites, showSites} from './sites.js';
import {searchFor} from './trace.js';

const STATUS_EVERY_MILLIS = 1_000;
/** A hub gives its status within a second, whatever else it is doing. */
const STATUS_PATIENCE_MILLIS = 4_000;
const QUERIES_EVERY_MILLIS = 5_000;
const QUERIES_LISTED = 100;

/** @type {import('./board.js').Reader} */
let reader;
/** @type {{queries: any[], matching: number}} the hub searches and sorts them, since 10,000 have megabytes */
let listing = {queries: [], matching: 0};
/** The reply of any listing but the newest is dropped. */
let newestListing = Symbol();
/** @type {AbortController | undefined} for the query that is being looked up */
let opening;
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
  for (; ; await pause(everyMillis)) {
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
  hubAhead = status.time - Date.now();
  warn(status.waiting_for ? `This hub is catching up: ${status.waiting_for}`
    : status.peer && !status.peer_reachable ? `Hub ${status.peer} is out of reach` : '');
  show('hub', `hub ${status.hub}`, status.sites && ` · ${counted(status.queries, 'query', 'queries')} on ${counted(status.views, 'view')}`, ' · times are UTC');
  show('sign-out', `Sign out ${status.you}`);
  const isCustomer = !status.sites;
  reader = {schema: isCustomer ? reader?.schema ?? schemaOf(await call('GET', '/v1/schema')) : status, hubTime, you: status.you, role: status.role, isCustomer};
  prepareRecords(reader.schema, hubTime);
  prepareBoards(reader);
  if (byId('main').hidden) begin();
  if (isCustomer) return;
  if (!hasSelectedText('warnings')) show('warnings', status.warnings.map(text => html('p', {}, text)));
  showFinals(status);
  await Promise.all([showSites(status.sites), showAlerts(status, openAlert).then(rules => showUnjudged(rules, status.sites), trouble => {
    markAlertsStale(trouble);
    show('unjudged', html('p', {class: 'error'}, `That is not known: ${trouble.message}`));
  })]);
}

/** A customer's token has a condition, and is shown nothing of the fleet. */
function begin() {
  byId('main').hidden = byId('places').hidden = false;
  byId('sites-card').hidden = reader.isCustomer;
  show('to-overview', reader.isCustomer ? 'Queries' : 'Overview');
  byId('fleet-overview').hidden = reader.isCustomer;
  openEditor(reader.schema, {hubTime, onAdded, onLookBack});
  prepareOverview(name => openQuery(name));
  const damage = damageOfLink();
  if (damage) showCard('overview');
  else openLink();
  show('link-trouble', damage && `That link is damaged: ${damage}. Ask its sender for it again. This is the first screen instead.`);
  byId('link-trouble').hidden = !damage;
  repeat(QUERIES_EVERY_MILLIS, refreshQueries);
}

function openLink() {
  const [board, records, address] = [readBoardLink(), readInvestigation(), readAddress()];
  if (board || (reader.isCustomer && location.hash === '')) openBoard(board ?? {name: ''});
  else if (records) investigate(records);
  else if (address?.question) showLookBack(address.question, undefined, address);
  else if (address) openQuery(String(address.query), address);
  else showCard('overview');
}

/** @type {(name: string) => Promise<any>} it is undefined if there is none. It fails once another query is looked for */
async function findQuery(name) {
  opening?.abort();
  const {signal} = opening = new AbortController();
  return untilAnswered(() => call('GET', queryPath(name), undefined, undefined, signal), () => {}, signal)
    .catch(trouble => [400, 404].includes(trouble.status) ? undefined : Promise.reject(trouble));
}

/** @type {(name: string, chosen?: import('./address.js').Address) => Promise<void>} */
async function openQuery(name, chosen) {
  await findQuery(name).then(query => query ? select(query, chosen) : showNoSuchQuery(name), () => {});
}

/**
 * Opens the board on the alert's group, or the rule's answer with the rows that have the alert's longest group value. The hub's own alerts have
 * no rule, and lead to their site.
 *
 * @type {import('./alerts.js').Opener}
 */
async function openAlert({alertname, ...labels}, since, target) {
  const rule = await findQuery(alertname).catch(() => null);
  if (rule === undefined) findSites(labels.site ?? '');
  if (!rule) return;
  const group = Object.fromEntries(Object.entries(labels).filter(([name]) => !Object.hasOwn(rule.alert?.labels ?? {}, name)));
  if (target === 'board') openBoard(boardOfAlert(rule, group, since, reader));
  else select(rule, {group, since, search: searchFor(group)});
}

function warn(text) {
  show('trouble', text);
  byId('trouble').hidden = !text;
}

async function refreshQueries() {
  if (!byId('board').hidden) return;
  const shown = shownQuery();
  await Promise.all([fetchListing(), !byId('overview').hidden && refreshCosts(), shown && call('GET', queryPath(shown.name)).then(updateQuery)]);
}

async function fetchListing() {
  const mine = newestListing = Symbol();
  const reply = await call('GET', `/v1/queries?${new URLSearchParams({search: byId('query-filter').value.trim(), sort: byId('query-order').value, limit: String(QUERIES_LISTED)})}`);
  if (mine !== newestListing) return;
  listing = reply;
  if (!isPressed('queries')) listQueries();
}

function listQueries() {
  const {queries, matching} = listing;
  show('queries', queries.map(query => html('button', {id: `query-${query.id}`, 'aria-current': query.id === shownQuery()?.id, click: () => select(query)},
    html('span', {}, query.name), html('span', {class: 'quiet'}, costOf(query)))),
  matching > queries.length && html('p', {class: 'quiet'}, `${counted(matching - queries.length, 'more query', 'more queries')}; type to find one.`));
}

function select(query, chosen) {
  opening?.abort();
  followQuery(query, hubTime, chosen);
  listQueries();
}

/** A listing that fails is made again within seconds, and meanwhile the header says that the hub does not answer. */
const refreshNow = () => refreshQueries().catch(() => {});

function onAdded(query) {
  select(query);
  refreshNow();
}

function onLookBack(question, plan) {
  showLookBack(question, plan);
  listQueries();
}

takeLink();
byId('sign-out').onclick = () => signIn('');
byId('all-records').onclick = () => investigate({});
byId('to-board').onclick = () => openBoard({name: ''});
byId('to-overview').onclick = byId('firing-count').onclick = byId('trouble-count').onclick = () => {
  showCard('overview');
  writeOverviewLink();
  refreshNow();
};
byId('query-filter').oninput = byId('query-order').onchange = () => fetchListing().catch(() => {});
byId('sign-in').onsubmit = event => {
  event.preventDefault();
  // Chat programs put quotes around what is pasted, and no header may hold curly ones.
  signIn(byId('token').value.replace(/[^!-~]|["'`]/g, ''));
};
addEventListener('hashchange', () => location.reload());
if (sessionStorage.token) {
  byId('sign-out').hidden = false;
  repeat(STATUS_EVERY_MILLIS, refreshStatus);
} else {
  byId('sign-in').hidden = false;
  show('sign-in-error', sessionStorage.error);
}
