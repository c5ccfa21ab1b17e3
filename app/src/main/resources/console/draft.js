// Keeps what is typed into the editor in this tab's session storage, so that it outlasts a reload and Back.

import {byId} from './dom.js';

const FIELDS = ['sql', 'name', 'window', 'live', 'since'];

/** `isTyped` says whether the SQL is the operator's own. `replaced` has the typed queries that others have taken the place of. */
const draft = JSON.parse(sessionStorage.draft ?? '{"isTyped": false, "replaced": []}');

function save() {
  draft.fields = Object.fromEntries(FIELDS.map(id => [id, byId(id).value]));
  sessionStorage.draft = JSON.stringify(draft);
  byId('bring-back').hidden = draft.replaced.length === 0;
}

function fill(fields) {
  Object.entries(fields).forEach(([id, text]) => byId(id).value = text);
  save();
}

/** Returns whether there was one. */
export function restoreDraft() {
  if (draft.fields) fill(draft.fields);
  return Boolean(draft.fields);
}

export function replaceDraft(name, sql) {
  if (draft.isTyped) draft.replaced.push({name: byId('name').value, sql: byId('sql').value});
  draft.isTyped = false;
  fill({name, sql});
}

/** What has been typed since goes to the back of the queue. */
export function bringBackDraft() {
  if (draft.isTyped) draft.replaced.unshift({name: byId('name').value, sql: byId('sql').value});
  draft.isTyped = true;
  fill(draft.replaced.pop());
}

byId('editor').addEventListener('input', ({target}) => {
  draft.isTyped ||= target.id === 'sql';
  save();
});
