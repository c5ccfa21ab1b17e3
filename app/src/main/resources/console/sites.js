// The sites' tiles. A few keep their places, so that a pointer can rest on one. Among many, those in trouble come first.

import {call} from './api.js';
import {byId, hasSelectedText, html, show} from './dom.js';
import {bytes, counted, degradations, duration, some} from './format.js';

const FAULTS = ['squeeze', 'flood', 'cut'];
const FEW = 12;
const TILES_SHOWN = 60;
/** Each state's colour, with the worst state first. */
const TONES = {refused: 'missing', missing: 'missing', 'silent producers': 'missing', behind: 'degraded', degraded: 'degraded', drained: 'retired', ok: 'ok',
  retired: 'retired'};
const tiles = new Map();

export async function showSites(sites) {
  byId('site-filter').oninput = () => drawTiles(sites);
  if (!hasSelectedText('sites')) drawTiles(sites);
  drawSummary(sites);
  if (sessionStorage.demo) showFaults(await call('GET', `${sessionStorage.demo}/demo/sites`));
}

export function findSites(text) {
  Object.assign(byId('site-filter'), {value: text}).dispatchEvent(new Event('input'));
  byId('sites-card').scrollIntoView({block: 'nearest'});
  byId('site-filter').focus();
}

function drawTiles(sites) {
  const wanted = byId('site-filter').value.trim().toLowerCase();
  const matching = sites.filter(site => [site.site, site.region, wordFor(site)].join(' ').toLowerCase().includes(wanted));
  const rank = site => sites.length > FEW ? Object.keys(TONES).indexOf(stateOf(site)) : 0;
  tiles.forEach(tile => tile.hidden = true);
  matching.toSorted((a, b) => rank(a) - rank(b) || (sites.length > FEW ? (a.owed_since ?? Infinity) - (b.owed_since ?? Infinity) : 0)).slice(0, TILES_SHOWN).forEach(drawTile);
  show('more-sites', matching.length > TILES_SHOWN && `${counted(matching.length - TILES_SHOWN, 'more site')}; type to find one.`);
}

function drawTile(site, place) {
  if (!tiles.has(site.site)) tiles.set(site.site, byId('sites').appendChild(newTile(site.site)));
  const tile = Object.assign(tiles.get(site.site), {className: `site ${TONES[stateOf(site)]}`, hidden: false});
  tile.style.order = place;
  tile.firstChild.replaceChildren(...facts(site));
}

function drawSummary(sites) {
  const named = (state, words = state) => {
    const names = sites.filter(site => stateOf(site) === state).map(site => site.site);
    return names.length > 0 && ` · ${words}: ${some(names)}`;
  };
  const inService = sites.filter(site => stateOf(site) !== 'retired');
  const total = sites.reduce((sum, site) => sum + site.bytes_per_minute, 0);
  const inTrouble = sites.filter(site => TONES[stateOf(site)] === 'missing').length;
  show('trouble-count', inTrouble > 0 && `${counted(inTrouble, 'site')} in trouble`);
  // One costly question makes sound sites send less detail for it, so that is no verdict on their health.
  show('sites-summary', `${inService.filter(site => site.reachable).length} of ${inService.length} reporting · ${bytes(total)} a minute in all`,
    named('refused'), named('missing'), named('silent producers'), named('behind'), named('drained'),
    named('degraded', 'less detail for the costliest queries'));
}

function stateOf(site) {
  if (site.drained_until && !site.refused) return 'drained';
  if (!site.reachable) return site.retired ? 'retired' : site.refused ? 'refused' : 'missing';
  return site.silent_producers > 0 ? 'silent producers' : site.degraded_by.length > 0 ? 'degraded' : site.windows_owed > 0 ? 'behind' : 'ok';
}

export const wordFor = site => stateOf(site) === 'degraded' ? degradations(site.degraded_by) : stateOf(site);

function facts(site) {
  const word = wordFor(site);
  const heard = site.silent_ms === null ? 'never heard' : `${duration(site.silent_ms)} ago`;
  const capacity = site.link_bytes_per_second > 0 ? ` of ${bytes(site.link_bytes_per_second)}` : '';
  return [
    html('div', {title: `${site.site} in ${site.region}: ${site.refused ?? word}`}, html('b', {}, site.site), ' ', html('span', {class: 'word'}, word)),
    html('div', {class: 'quiet', title: `When it was last heard, and what it sends of what it believes its link can carry. By way of hub ${site.route ?? '(none)'}.`},
      `${heard} · ${bytes(Math.round(site.bytes_per_minute / 60))}${capacity}/s`),
    html('div', {class: 'quiet', title: `${counted(site.windows_owed, 'ended window')} waiting for it`}, backlog(site)),
  ];
}

function backlog(site) {
  if (site.windows_owed === 0) return 'owes nothing';
  return site.reachable && site.ms_to_final !== null
    ? `owes ${bytes(site.backlog_bytes)} · final in ${duration(site.ms_to_final)}` : `owes ${counted(site.windows_owed, 'window')}`;
}

function newTile(site) {
  const toggle = async ({target}) => showFaults(await call(target.ariaPressed === 'true' ? 'DELETE' : 'PUT',
    `${sessionStorage.demo}/demo/sites/${site}/${target.value}`));
  return html('div', {'data-site': site}, html('div', {class: 'facts'}),
    sessionStorage.demo && html('div', {}, FAULTS.map(fault => html('button', {value: fault, click: toggle}, fault))));
}

function showFaults(inForce) {
  for (const [site, faults] of Object.entries(inForce)) {
    tiles.get(site)?.querySelectorAll('button').forEach(button => button.ariaPressed = faults.includes(button.value));
  }
}
