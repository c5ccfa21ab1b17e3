// A series has one colour in every chart and table of this tab. Only two that have the same and then meet in one chart are told apart anew.

/** So many `--series-N` has console.css. */
const COLOURS = 12;
const REMEMBERED = 200;

/** @type {Map<string, number>} by a series' key, with the one that was drawn last at the end */
const known = new Map(JSON.parse(sessionStorage.colours ?? '[]'));

/**
 * @param {string[]} keys those that are drawn together
 * @returns {number[]} a different colour for each
 */
export function coloursOf(keys) {
  const colours = keys.map(key => known.get(key)).map((colour, place, all) => all.indexOf(colour) === place ? colour : undefined);
  // In the order of their names, so that a colleague who opens the same link is likely to get the same colours.
  for (const key of keys.toSorted()) {
    const colour = colours[keys.indexOf(key)] ??= longestUnused(colours);
    known.delete(key);
    known.set(key, colour);
  }
  [...known.keys()].slice(0, -REMEMBERED).forEach(key => known.delete(key));
  sessionStorage.colours = JSON.stringify([...known]);
  return colours.map(Number);
}

/** @param {(number | undefined)[]} taken */
function longestUnused(taken) {
  const used = [...known.values()];
  const free = Array.from({length: COLOURS}, (_, colour) => colour).filter(colour => !taken.includes(colour));
  return free.toSorted((a, b) => used.lastIndexOf(a) - used.lastIndexOf(b))[0];
}
