// The only way in which anything reaches the page: as text nodes and attributes, never as markup.

/** @returns {any} an element that index.html has */
export const byId = id => document.getElementById(id);

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

/** An element that has the keyboard's focus passes it on to the one with its id that replaces it. */
export function show(id, ...children) {
  const focused = document.activeElement?.id;
  byId(id).replaceChildren(...present(children));
  if (focused && document.activeElement?.id !== focused) byId(focused)?.focus({preventScroll: true});
}

/**
 * The card that it takes the place of gets the event `leave`.
 *
 * @param {'overview' | 'board' | 'answer' | 'records'} id the card that is to fill the page
 */
export function showCard(id) {
  const wasHidden = byId(id).hidden;
  for (const card of ['overview', 'board', 'answer', 'records'].filter(other => other !== id && !byId(other).hidden)) {
    byId(card).hidden = true;
    byId(card).dispatchEvent(new Event('leave'));
  }
  byId(id).hidden = false;
  byId('main').dataset.card = id;
  ['overview', 'board'].forEach(card => byId(`to-${card}`).ariaCurrent = String(card === id));
  if (navigator.userActivation?.isActive) byId('link-trouble').hidden = true;
  if (id === 'overview') scrollTo(0, 0);
  else reveal(byId(id), wasHidden);
}

/** Scrolls to an element that begins off the screen or at its foot, as on a phone, and lets the keyboard go on from there. */
export function reveal(/** @type {HTMLElement} */ element, takesFocus = true) {
  const {top} = element.getBoundingClientRect();
  if (top < 0 || top > innerHeight * 2 / 3) element.scrollIntoView();
  element.tabIndex = -1;
  if (takesFocus) element.focus({preventScroll: true});
}

/** A listener for a list of which Tab reaches one element, and those two keys the others. */
export const moveByArrows = (/** @type {string} */ back, /** @type {string} */ forward) => (/** @type {any} */ event) => {
  const neighbour = {[back]: event.target.previousElementSibling, [forward]: event.target.nextElementSibling}[event.key];
  if (!neighbour) return;
  event.preventDefault();
  neighbour.focus();
};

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
