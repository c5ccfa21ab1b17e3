// The only way in which anything reaches the page: as text nodes and attributes, never as markup.

/** @returns {any} an element that index.html has */
export const byId = id => document.getElementById(id);

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

/** An element that has the keyboard's focus passes it on to the one with its id that replaces it. */
export function show(id, ...children) {
  const focused = document.activeElement?.id;
  byId(id).replaceChildren(...present(children));
  if (focused && document.activeElement?.id !== focused) byId(focused)?.focus({preventScroll: true});
}

/** @param {'answer' | 'records'} id the card that is to fill the page */
export function showCard(id) {
  ['answer', 'records'].forEach(card => byId(card).hidden = card !== id);
}

/** Listeners for an element that is redrawn often. A redraw between press and release would swallow a click. */
export const pressed = action => ({
  mousedown: action,
  keydown: event => {
    if (event.key === 'Enter' || event.key === ' ') {
      event.preventDefault();
      action();
    }
  },
});

/** A redraw would take the selection away before it could be copied. */
export const hasSelectedText = (/** @type {string} */ id) => getSelection()?.type === 'Range' && byId(id).contains(getSelection()?.anchorNode);

/** A redraw would also swallow the click or the drag that a press has begun. */
export const isPressed = (/** @type {string} */ id) => byId(id).matches(':active');

export const classes = (...names) => names.filter(Boolean).join(' ');

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === 'function') element.addEventListener(name, value);
    else element.setAttribute(name, value);
  }
  element.append(...present(children));
  return element;
}

const present = children => children.flat(Infinity).filter(Boolean);
