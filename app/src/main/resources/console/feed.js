// Keeps one question of a board answered, for all the panels that share it.

import {pause} from './api.js';
import {spanOf} from './boardsql.js';
import {SEALED_MILLIS} from './investigation.js';
import {LINES_SECONDS, ask, splitIntoSteps, startsIn, together} from './questions.js';

/** @import {Need, Time} from './boardsql.js' */
/** @import {Answer} from './questions.js' */

/** @typedef {Answer & {asked: Answer, covered: Answer['window']}} AskedStep with the answer that it is from, and the part of it which that covers */
/** @typedef {{answer?: Answer, steps?: AskedStep[], trouble?: string}} Reading with steps, `answer` says what they cover together */

const STEPS_EVERY_MILLIS = 5_000;
const WHOLE_SPAN_EVERY_MILLIS = 15_000;
/** After each question the sites rest for at least the first multiple of the time that it took, and in a long span for up to the second. */
const [LEAST_REST, MOST_REST] = [2, 20];
/** The longer rest ends once this share of the span is new. */
const NEW_SHARE = 1 / 60;
const HIDDEN_MILLIS = 500;

export class Feed {
  /** @type {Reading} */
  reading = {};

  #ending = new AbortController();
  #wake = () => {};

  /**
   * @param {Need} need
   * @param {Time} time
   * @param {number} reachesTo a current span ends no earlier, even if that takes a wait for the sites' seals
   * @param {() => number} hubTime
   * @param {() => void} onChange
   */
  constructor(need, time, reachesTo, hubTime, onChange) {
    this.need = need;
    this.time = time;
    this.reachesTo = reachesTo;
    this.hubTime = hubTime;
    this.onChange = onChange;
    queueMicrotask(() => this.#keepAnswered()); // Its maker must have it before it reports a change.
  }

  stop() {
    this.#ending.abort();
  }

  askAgain() {
    this.#wake();
  }

  async #keepAnswered() {
    while (!this.#ending.signal.aborted) {
      // An alert can be newer than what the sites have sealed, so its lines are worth a short wait for the seal.
      const span = spanOf(this.time, Math.max(this.reachesTo + SEALED_MILLIS, this.hubTime() + (this.need.listsLines ? SEALED_MILLIS : 0)));
      const began = performance.now();
      const hasBegun = span.to > span.from;
      if (!hasBegun) this.#publish({trouble: 'That time has yet to come.'});
      const isWorthRepeating = !hasBegun || await this.#refresh(span);
      const millis = pauseAfter(performance.now() - began, span.to - span.from, Boolean(this.need.step) || !hasBegun);
      await new Promise(resume => {
        this.#wake = () => resume(undefined);
        if (isWorthRepeating) setTimeout(resume, millis);
      });
      while (document.hidden) await pause(HIDDEN_MILLIS);
    }
  }

  /**
   * Returns whether asking again can bring anything new.
   *
   * @param {{from: number, to: number}} span
   */
  async #refresh({from, to}) {
    const {sql, step, listsLines} = this.need;
    const question = {sql, from: step ? Math.max(from, this.#firstOpenStep(from, to, step)) : from, to};
    const keep = (/** @type {Answer} */ answer) => this.#publish(step ? withSteps(answer, this.reading.steps ?? [], step, from) : {answer});
    // A part must not take the place of a better answer.
    const isAllNew = !this.reading.answer || (step && this.reading.steps?.every(known => known.asked.final));
    try {
      keep(await ask(question, {signal: this.#ending.signal, ...isAllNew && {onPart: keep}, ...listsLines && {seconds: LINES_SECONDS}}));
      const {final, missing, missing_because: because} = /** @type {Answer} */ (this.reading.answer);
      return to !== this.time.to || !(final || (missing.length > 0 && missing.every(site => because?.[site] === 'expired')));
    } catch (trouble) {
      this.#publish({...this.reading, trouble: trouble.message});
      return ![400, 410, 422].includes(trouble.status);
    }
  }

  /**
   * A chart asks only for its newest steps. It keeps the final ones, and those that lack only sites which are still out of reach.
   *
   * @type {(from: number, to: number, length: number) => number}
   */
  #firstOpenStep(from, to, length) {
    const steps = this.reading.steps ?? [];
    const isAway = (/** @type {string} */ site) => steps.at(-1)?.missing_because?.[site] === 'unreachable';
    const isSettled = (/** @type {AskedStep} */ {asked, covered, window}) => covered.end === window.end && (asked.final
      || (asked.exact && asked.missing.length > 0 && asked.missing.every(isAway) && Object.entries(asked.sites).every(([name, site]) => site.complete || isAway(name))));
    const starts = startsIn({start: from, end: to}, length);
    return starts.find(start => !steps.some(known => known.window.start === start && isSettled(known))) ?? Number(starts.at(-1));
  }

  /** @param {Reading} reading */
  #publish(reading) {
    if (this.#ending.signal.aborted) return;
    this.reading = reading;
    this.onChange();
  }
}

/**
 * A site that has just been cut off makes one question slow, and that is when a chart must not stand still. So steps rest less.
 *
 * @type {(tookMillis: number, spanMillis: number, isOfSteps: boolean) => number}
 */
function pauseAfter(tookMillis, spanMillis, isOfSteps) {
  const rest = LEAST_REST * tookMillis;
  return Math.max(Math.min(NEW_SHARE * spanMillis, MOST_REST * tookMillis),
    isOfSteps ? Math.max(STEPS_EVERY_MILLIS, Math.min(rest, WHOLE_SPAN_EVERY_MILLIS)) : Math.max(WHOLE_SPAN_EVERY_MILLIS, rest));
}

/** @type {(answer: Answer, before: AskedStep[], length: number, from: number) => Reading} */
function withSteps(answer, before, length, from) {
  const {start, end} = answer.window;
  const steps = [...before.filter(({window}) => window.end > from && window.end <= start), ...splitIntoSteps(answer, '_step', length).map(step =>
    ({...step, asked: answer, covered: {start: Math.max(start, step.window.start), end: Math.min(end, step.window.end)}}))];
  return {steps, answer: {...together([...new Set(steps.map(step => step.asked))]), window: {start: steps[0].covered.start, end}}};
}
