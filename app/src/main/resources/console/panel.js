// One panel of the view of the records: it asks a one-time question, and shows its SQL, its cost and what the answer covers.

import {call} from './api.js';
import {html, show} from './dom.js';
import {counted} from './format.js';
import {coverage} from './table.js';

/** @typedef {{sql: string, from: number, to: number}} Question */
/** @typedef {{columns: string[], rows: Record<string, any>[], missing: string[], exact: boolean, final: boolean}} Answer */

const TIMEOUT = '20s';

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
      const [plan, answer] = await Promise.all(
        [call('POST', '/v1/explain', question), call('POST', '/v1/sql?limit=1000', {...question, timeout: TIMEOUT})]);
      if (isWanted()) {
        show(`${this.id}-cost`, `Asked once of ${counted(plan.sites.length, 'site')}, and not refreshed. `, plan.warnings.join(' '));
        show(`${this.id}-state`, coverage(answer));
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
