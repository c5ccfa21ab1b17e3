// One panel of the view of the records: it asks a one-time question, and shows its SQL, its cost and what the answer covers.

import {call, pause} from './api.js';
import {html, show} from './dom.js';
import {bytes, counted} from './format.js';
import {ask} from './questions.js';
import {coverage} from './table.js';

/** @import {Answer, Question} from './questions.js' */

/** A hub's meters move in steps of 5 s. */
const METERED_AFTER_MILLIS = 5_500;

export class Panel {
  /**
   * The newest request. The reply to an older one is dropped. Its `key` is its question as JSON, for as long as asking that again
   * could bring nothing new: while it is under way, and once its answer is final.
   *
   * @type {{key?: string, ending: AbortController, answer?: Promise<Answer | undefined>} | undefined}
   */
  #request;

  /**
   * @param {string} id that of its content. Its other elements' ids begin with it
   * @param {() => void} onRetry
   */
  constructor(id, onRetry) {
    this.id = id;
    this.onRetry = onRetry;
  }

  clear() {
    this.#request?.ending.abort();
    this.#request = undefined;
    ['', '-state', '-sql', '-cost'].forEach(part => show(this.id + part));
  }

  /**
   * The result is undefined if the question has failed, or another has replaced it.
   *
   * @param {Question} question
   * @param {{basis?: Answer, seconds?: number, onPart?: (answer: Answer) => void}} options `basis` is the answer whose rows the question was made from
   */
  async ask(question, {basis, ...asking} = {}) {
    const key = JSON.stringify(question);
    if (key !== this.#request?.key) {
      this.clear();
      this.#request = {key, ending: new AbortController()};
      this.#request.answer = this.#fetch(question, this.#request.ending.signal, asking);
    }
    const mine = this.#request;
    const own = await mine.answer;
    if (!own?.final) mine.key = undefined;
    if (!own || mine !== this.#request) return undefined;
    const answer = basis ? withAbsencesOf(basis, own) : own;
    show(`${this.id}-state`, coverage(answer), !answer.final && this.#retryButton());
    return answer;
  }

  /**
   * @param {Question} question
   * @param {AbortSignal} signal
   * @param {{seconds?: number, onPart?: (answer: Answer) => void}} asking
   * @returns {Promise<Answer | undefined>}
   */
  async #fetch(question, signal, {seconds, onPart}) {
    const mine = this.#request;
    const showIfWanted = (/** @type {string} */ part, /** @type {any[]} */ ...children) => mine === this.#request && show(this.id + part, children);
    showIfWanted('-sql', question.sql);
    showIfWanted('-state', html('span', {class: 'quiet'}, 'Asking the sites…'));
    try {
      const answer = await ask(question, {signal, seconds, onPart: onPart && (part => {
        showIfWanted('-state', coverage(part));
        onPart(part);
      })});
      showIfWanted('-cost', 'Measuring its cost…');
      describeCost(question).then(words => showIfWanted('-cost', words));
      return answer;
    } catch (trouble) {
      showIfWanted('-state', html('span', {class: 'error'}, trouble.message), this.#retryButton());
      return undefined;
    }
  }

  #retryButton() {
    return html('button', {id: `${this.id}-retry`, click: this.onRetry}, 'Ask again');
  }
}

/**
 * A question for the groups of another answer rules out the sites that gave that answer no rows, so the hub does not name them.
 *
 * @type {(basis: Answer, answer: Answer) => Answer}
 */
function withAbsencesOf(basis, answer) {
  const missing = [...new Set([...answer.missing, ...basis.missing.filter(site => !Object.hasOwn(answer.sites, site))])];
  return {...answer, missing, final: answer.final && basis.final, sites: {...basis.sites, ...answer.sites},
    missing_because: {...basis.missing_because, ...answer.missing_because},
    written_off: [...new Set([...answer.written_off ?? [], ...basis.written_off ?? []])]};
}

/** @param {Question} question one that has just been answered */
async function describeCost(question) {
  await pause(METERED_AFTER_MILLIS);
  return call('POST', '/v1/explain', question).then(({sites, warnings, view_bytes_per_minute: cost}) => [
    `Asked once of ${counted(sites.length, 'site')}, and not refreshed.`,
    `Its totals took ${bytes(cost ?? 0)} on all links in that minute, with those of any query that shares them.`,
    ...warnings,
  ].join(' '), trouble => `Its cost is not known: ${trouble.message}`);
}
