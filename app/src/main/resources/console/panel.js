// One panel of the view of the records: it asks a one-time question, and shows its SQL, its cost and what the answer covers.

import {call, pause} from './api.js';
import {html, show} from './dom.js';
import {bytes, counted} from './format.js';
import {coverage} from './table.js';

/** @typedef {{sql: string, from: number, to: number}} Question */
/** @typedef {{columns: string[], rows: Record<string, any>[], missing: string[], exact: boolean, final: boolean}} Answer */

const TIMEOUT = '20s';
/** A hub's meters move in steps of 5 s. */
const METERED_AFTER_MILLIS = 5_500;

export class Panel {
  /** The newest question, as JSON. The same is not asked twice, and the reply to an older one is dropped. */
  #asked = '';

  /** @type {Promise<Answer | undefined>} */
  #answer = Promise.resolve(undefined);

  /** @param {string} id that of its content. Its other elements' ids begin with it */
  constructor(id) {
    this.id = id;
  }

  clear() {
    this.#asked = '';
    ['', '-state', '-sql', '-cost'].forEach(part => show(this.id + part));
  }

  /**
   * The result is undefined if the question has failed, or another has replaced it.
   *
   * @param {Question} question
   */
  async ask(question) {
    const key = JSON.stringify(question);
    if (key !== this.#asked) {
      this.clear();
      this.#asked = key;
      this.#answer = this.#fetch(question, () => key === this.#asked);
    }
    const answer = await this.#answer;
    return key === this.#asked ? answer : undefined;
  }

  /**
   * @param {Question} question
   * @param {() => boolean} isWanted
   * @returns {Promise<Answer | undefined>}
   */
  async #fetch(question, isWanted) {
    show(`${this.id}-sql`, question.sql);
    show(`${this.id}-state`, html('span', {class: 'quiet'}, 'Asking the sites…'));
    try {
      const answer = await call('POST', '/v1/sql?limit=1000', {...question, timeout: TIMEOUT});
      if (isWanted()) {
        show(`${this.id}-state`, coverage(answer));
        show(`${this.id}-cost`, 'Measuring its cost…');
        describeCost(question).then(words => isWanted() && show(`${this.id}-cost`, words));
      }
      return answer;
    } catch (trouble) {
      if (isWanted()) {
        this.#asked = '';
        show(`${this.id}-state`, html('span', {class: 'error'}, trouble.message));
      }
      return undefined;
    }
  }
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
