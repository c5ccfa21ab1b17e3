// Numbers, times and strangers' text, for people.

// Only a fraction is ever rounded. Zeros in place of a whole number's digits would pass for its value.
const digits = roundingMode => new Intl.NumberFormat('en', {
  maximumSignificantDigits: 5, maximumFractionDigits: 2, roundingPriority: 'morePrecision', roundingMode});
const allDigits = new Intl.NumberFormat('en', {maximumSignificantDigits: 21});
const [nearest, down, up] = ['halfEven', 'floor', 'ceil'].map(digits);

const compact = new Intl.NumberFormat('en', {notation: 'compact', maximumSignificantDigits: 4}).format;

export const isNumber = cell => typeof cell === 'number' || typeof cell === 'bigint';

/** A cell as it is, without separators. Lists and structs read as JSON. */
export const plain = cell =>
  typeof cell === 'object' ? JSON.stringify(cell, (_, part) => typeof part === 'bigint' ? String(part) : part) : String(cell);

/** Characters that are invisible, or that reorder their neighbours, are spelled out. */
export function value(cell, rounding = nearest) {
  if (typeof cell === 'string') {
    return cell.replace(/[\p{Cc}\p{Cf}]/gu, found => `\\u${Number(found.codePointAt(0)).toString(16).padStart(4, '0')}`);
  }
  if (!isNumber(cell)) return value(plain(cell));
  if (typeof cell === 'bigint' || Number.isInteger(cell)) return cell.toLocaleString('en');
  // 99.99978 must not pass for 100.
  return rounding.format(cell).includes('.') ? rounding.format(cell) : allDigits.format(cell);
}

export const unrounded = cell => value(cell, allDigits);

/** @type {(ends: any[], format?: Format) => string} rounded outwards, so that what is shown still holds */
export const range = ([low, high], format = (end, mode) => value(end, mode === 'floor' ? down : up)) =>
  `${low === null ? '−∞' : format(low, 'floor')} to ${high === null ? '∞' : format(high, 'ceil')}`;

export const bytes = count =>
  count < 1e3 ? `${count} B` : count < 1e6 ? `${compact(Math.round(count / 100) / 10)} kB` : `${(count / 1e6).toFixed(1)} MB`;

/** @typedef {(amount: number, mode?: 'floor' | 'ceil') => string} Format it rounds to the nearest, or in that direction */

/** @type {Record<string, number>} in each unit of time */
const SECONDS = {ns: 1e-9, us: 1e-6, ms: 1e-3, seconds: 1};
const PREFIXES = ['n', 'µ', 'm', '', 'k', 'M', 'G', 'T', 'P'];

/** A schema declares no units, so a measure has the one that its name ends in, if any. */
export const unitOf = (/** @type {string} */ measure) => /(?:^|_)(bytes)$|_(ns|us|ms|seconds)$/.exec(measure)?.findLast(Boolean) ?? 'count';

/** @type {(amount: number, mode?: 'floor' | 'ceil') => string} whole numbers below a million keep all their digits */
const short = (amount, mode) => amount.toLocaleString('en', {maximumSignificantDigits: 4, roundingMode: mode,
  ...Math.abs(amount) < 1e6 ? {maximumFractionDigits: 0, roundingPriority: 'morePrecision'} : {notation: 'compact'}});

/**
 * @param {string} unit `count`, `share`, `bytes`, or one of time
 * @param {string} suffix
 * @returns {Format} such as 1.5 GB, 250 ms or 0.3%
 */
export const inUnit = (unit, suffix = '') => (cell, mode) => {
  const amount = Number(cell) * (SECONDS[unit] ?? 1);
  if (unit === 'count') return short(amount, mode) + suffix;
  // 99.9998% must not pass for all.
  if (unit === 'share') return `${short(100 * amount, mode ?? (amount > 0.9999 && amount < 1 ? 'floor' : undefined))}%${suffix}`;
  const thousands = amount === 0 ? 0 : Math.floor(Math.log10(Math.abs(amount)) / 3 + 1e-9);
  const power = unit === 'bytes' ? Math.max(0, Math.min(5, thousands)) : Math.max(-3, Math.min(0, thousands));
  return `${short(amount / 1e3 ** power, mode)} ${PREFIXES[power + 3]}${unit === 'bytes' ? 'B' : 's'}${suffix}`;
};

/** A customer reads its own rows of such a query, but is not told its cost and cannot remove it. */
export const isSharedWithReader = (/** @type {any} */ query) => query.view === '' && Boolean(query.shared);

/** @type {(query: any, per?: string) => string} */
export const costOf = (query, per = '/min') =>
  isSharedWithReader(query) ? 'shared with you' : bytes(Object.values(query.bytes_per_minute).reduce((sum, each) => sum + each, 0)) + per;

export const pairs = (/** @type {Record<string, string>} */ texts) => Object.entries(texts).map(([name, text]) => `${name}=${value(text)}`).join('  ');

export function duration(millis) {
  const seconds = Math.round(millis / 1e3);
  return seconds < 120 ? `${seconds} s` : seconds < 7200 ? `${Math.round(seconds / 60)} min`
    : seconds < 172_800 ? `${Math.round(seconds / 3600)} h` : `${Math.round(seconds / 86_400)} days`;
}

export const millisOf = text => parseInt(text) * {ms: 1, s: 1e3, m: 6e4, h: 36e5, d: 864e5}[text.replace(/\d/g, '')];

export const clock = millis => new Date(millis).toISOString().slice(11, 19);

export const day = millis => new Date(millis).toISOString().slice(0, 10);

export const counted = (count, one, many = `${one}s`) => `${value(count)} ${count === 1 ? one : many}`;

/** A time beyond the browser's calendar stays a number. */
export const moment = millis => new Date(Number(millis)).toJSON()?.replace('T', ' ').replace(/(\.000)?Z/, ' UTC') ?? value(millis);

/** Only a span that lies within today goes without its dates. */
export function span({start, end}) {
  const [first, last] = [day(start), day(end)];
  return `${first === last && first === day(Date.now()) ? '' : `${first} `}${clock(start)} to ${first === last ? '' : `${last} `}${clock(end)}`;
}

const NAMES_SHOWN = 6;

export const some = names =>
  names.slice(0, NAMES_SHOWN).join(', ') + (names.length > NAMES_SHOWN ? ` and ${names.length - NAMES_SHOWN} more` : '');

const DEGRADATIONS = {time: 'reports less often', dimensions: 'coarser groups', sketch: 'small groups later'};

/** What a site gives up of a query that its link has no room for. */
export const degradations = words => words.map(word => DEGRADATIONS[word] ?? word).join(', ');
