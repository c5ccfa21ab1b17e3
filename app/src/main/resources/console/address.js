// The page's address names what is on show, so that it can be sent to a colleague, reloaded, and gone back to.

/** @typedef {{query: string, sort?: string, descending?: boolean, search?: string}} Address */

/** @returns {Address | undefined} */
export function readAddress() {
  const link = new URLSearchParams(location.hash.slice(1));
  const [query, sort, search] = ['query', 'sort', 'search'].map(name => link.get(name));
  return query === null ? undefined : {query, ...sort !== null && {sort, descending: link.get('order') === 'desc'}, search: search ?? ''};
}

/**
 * Another query is a step that Back undoes. Another order or search of the same one is not.
 *
 * @param {Address} address
 */
export function writeAddress({query, sort, descending, search}) {
  const link = new URLSearchParams({query, ...sort && {sort, order: descending ? 'desc' : 'asc'}, ...search && {search}});
  const isStep = readInvestigation() || (readAddress()?.query ?? query) !== query;
  history[isStep ? 'pushState' : 'replaceState'](null, '', `#${link}`);
}

/** @returns {Partial<import('./investigation.js').Investigation> | undefined} */
export function readInvestigation() {
  try {
    return JSON.parse(new URLSearchParams(location.hash.slice(1)).get('records') ?? '');
  } catch {
    return undefined;
  }
}

/**
 * Each choice is a step that Back undoes.
 *
 * @param {import('./investigation.js').Investigation} chosen
 */
export function writeInvestigation(chosen) {
  const records = JSON.stringify(chosen);
  if (records !== JSON.stringify(readInvestigation())) history.pushState(null, '', `#${new URLSearchParams({records})}`);
}
