// The SQL editor. The hub checks the text as it is typed, and says where it is wrong or what it would cost.

import {call, queryPath, untilAnswered} from './api.js';
import {byId, html, show} from './dom.js';
import {bringBackDraft, replaceDraft, restoreDraft} from './draft.js';
import {bytes, counted} from './format.js';

const CHECK_AFTER_MILLIS = 250;
/** A question's span ends this long ago, since healthy sites have sealed that much. */
const SEALED_MILLIS = 10_000;
const SLICE_MILLIS = 5_000;
const NAMES_SHOWN = 3;
const NO_SITE = 'No site matches its conditions on site or region, so it would count nothing. Is a name misspelt?';
/** A slash or a percent sign would break the URL before the hub could say what is wrong. */
const NAME = /^[A-Za-z0-9][\w.-]{0,62}$/;

/** @returns {[name: string, needs: string[], sql: string][]} */
const examples = table => [
  ['top_sections', ['section', 'bytes'], `SELECT section, sum(bytes) AS total\nFROM ${table}\nGROUP BY section\nORDER BY total DESC\nLIMIT 10`],
  ['failing_domains', ['domain', 'status'],
    `SELECT domain, count(*) AS errors\nFROM ${table}\nWHERE status >= 500\nGROUP BY domain\nHAVING errors >= 10\nORDER BY errors DESC`],
  ['p99_by_site', ['latency_us'],
    `SELECT site,\n  percentile_disc(0.99) WITHIN GROUP\n    (ORDER BY latency_us) AS p99\nFROM ${table}\nGROUP BY site`],
  ['records_by_site', [], `SELECT site, count(*) AS records\nFROM ${table}\nGROUP BY site`],
];

const text = () => byId('sql').value;
let checking;
/** The reply of any check but the newest is dropped. */
let newestCheck;
/** An edit gives up a query that the hub has yet to confirm. */
let adding;

export function openEditor({table, dimensions, measures}, {hubTime, onAdded, onLookBack}) {
  const columns = [...Object.keys(dimensions), ...measures];
  const fitting = examples(table).filter(([, needs]) => needs.every(column => columns.includes(column)));
  show('examples', fitting.map(([name]) => html('option', {}, name)));
  byId('examples').onchange = () => {
    const [name, , sql] = fitting[byId('examples').selectedIndex];
    replaceDraft(name, sql);
    onEdit();
  };
  if (restoreDraft()) onEdit();
  else byId('examples').onchange();
  byId('bring-back').onclick = () => {
    bringBackDraft();
    onEdit();
  };
  byId('sql').oninput = onEdit;
  byId('editor').onsubmit = event => {
    event.preventDefault();
    if (!NAME.test(byId('name').value)) return showError(new Error('A name is 1 to 63 letters, digits, “_”, “.” or “-”, and begins with a letter or a digit.'));
    press('add', async sql => onAdded(await add(byId('name').value, {sql, window: byId('window').value, live: byId('live').value,
      ...byId('since').value && {since: byId('since').valueAsNumber}})));
  };
  byId('editor').addEventListener('input', () => adding?.abort());
  byId('look-back').onclick = () => press('look-back', async sql => {
    const to = Math.floor((hubTime() - SEALED_MILLIS) / SLICE_MILLIS) * SLICE_MILLIS;
    onLookBack({sql, to}, await call('POST', '/v1/explain', {sql, to}));
  });
}

/** An addition that has timed out may still take effect, and only asking again tells. */
function add(/** @type {string} */ name, /** @type {object} */ definition) {
  adding = new AbortController();
  return untilAnswered(() => call('PUT', queryPath(name), definition), trouble => showError(new Error(`Not confirmed yet, so it is sent again: ${trouble.message}`)), adding.signal);
}

/**
 * @param {string} name
 * @param {string} sql
 */
export function editSql(name, sql) {
  replaceDraft(name, sql);
  onEdit();
  byId('name').focus();
}

function onEdit() {
  show('sql-marks', `${text()}\n`);
  clearTimeout(checking);
  checking = setTimeout(check, CHECK_AFTER_MILLIS);
}

async function check() {
  const sql = text();
  const mine = newestCheck = Symbol();
  const verdict = await call('POST', '/v1/explain?estimate=false', {sql}).catch(trouble => trouble);
  const isOnlyOnce = verdict.status === 400 && await call('POST', '/v1/explain', {sql, once: true}).then(() => true, () => false);
  if (sql !== text() || mine !== newestCheck) return;
  if (isOnlyOnce) show('verdict', html('span', {class: 'quiet'}, `It can be tried once, but not added as a standing query: ${verdict.message}`));
  else if (verdict instanceof Error) showError(verdict);
  else if (verdict.at_sites.length > 0 && verdict.sites.length === 0) show('verdict', html('span', {class: 'warning'}, NO_SITE));
  else show('verdict', html('span', {class: 'quiet'}, cost(verdict)), (verdict.warnings ?? []).map(warning => html('span', {class: 'warning'}, ` ${warning}`)));
}

async function press(button, action) {
  byId(button).disabled = true;
  await action(text()).then(check, showError);
  byId(button).disabled = false;
}

function cost({sites, shared_with: sharers, view_bytes_per_minute: perMinute}) {
  if (sharers.length === 0) {
    return `Needs a new view at ${counted(sites.length, 'site')}. Its bytes are measured once it runs; LIMIT, HAVING and “bounded” all save some.`;
  }
  const others = sharers.length > NAMES_SHOWN ? ` and ${sharers.length - NAMES_SHOWN} more` : '';
  const names = sharers.slice(0, NAMES_SHOWN).map(name => name === '~look-back' ? 'a one-time question' : name);
  return `Shares the view of ${names.join(', ')}${others}, which costs ${bytes(perMinute ?? 0)} a minute on the links now.`;
}

/** @param {{message: string, line?: number, column?: number}} trouble */
function showError({message, line, column = 1}) {
  // A check that is still to come must not replace the reason why a button failed.
  clearTimeout(checking);
  newestCheck = undefined;
  show('verdict', html('span', {class: 'error'}, message));
  if (line) {
    const at = text().split('\n').slice(0, line - 1).reduce((sum, each) => sum + each.length + 1, column - 1);
    const [word] = text().slice(at).match(/^(\w+|.?)/);
    show('sql-marks', text().slice(0, at), html('mark', {}, word || ' '), `${text().slice(at + word.length)}\n`);
  }
}
