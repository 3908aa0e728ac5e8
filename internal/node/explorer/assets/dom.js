// Building elements. Text only ever becomes a text node, never markup.

/** @typedef {Node | string | number | false | null | undefined} Child */
/** @typedef {Child | Child[]} Content */
/** @typedef {Record<string, string | number>} Attributes */

/** @param {string} id of an element of index.html */
export const $ = id => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * h('a.hash', {href}, 'text') makes an element. Attributes that begin with -- set a CSS variable.
 * @param {string} selector
 * @param {(Content | Attributes)[]} content
 */
export function h(selector, ...content) {
  const [tag, ...classes] = selector.split('.');
  return fill(document.createElement(tag), classes, content);
}

/**
 * @param {string} selector
 * @param {(Content | Attributes)[]} content
 */
export function svg(selector, ...content) {
  const [tag, ...classes] = selector.split('.');
  return fill(document.createElementNS('http://www.w3.org/2000/svg', tag), classes, content);
}

/**
 * @param {Content | Attributes} item
 * @returns {item is Attributes}
 */
const isAttributes = item => item?.constructor === Object;

/**
 * @template {HTMLElement | SVGElement} E
 * @param {E} element
 * @param {string[]} classes
 * @param {(Content | Attributes)[]} content
 */
function fill(element, classes, content) {
  element.classList.add(...classes);
  for (const item of content.flat()) {
    if (isAttributes(item)) {
      for (const [name, value] of Object.entries(item)) {
        if (name.startsWith('--')) element.style.setProperty(name, String(value));
        else element.setAttribute(name, String(value));
      }
    } else if (item || item === 0) {
      element.append(typeof item === 'number' ? String(item) : item);
    }
  }
  return element;
}

/**
 * update gives an element new children. It keeps those that have not changed, and with them any focus, selection or click under way.
 * @param {Element} parent
 * @param {Content} content
 */
export function update(parent, content) {
  const old = [...parent.childNodes], wanted = [...h('div', content).childNodes];
  for (const [i, child] of wanted.entries()) {
    if (i >= old.length) parent.append(child);
    else if (!old[i].isEqualNode(child)) old[i].replaceWith(child);
  }
  for (const child of old.slice(wanted.length)) child.remove();
}

/**
 * facts turns {label: value} into the children of a dl, and leaves out what has no value.
 * @param {Record<string, Content>} values
 */
export function facts(values) {
  return Object.entries(values)
    .filter(([, value]) => (Array.isArray(value) ? value.length : value || value === 0))
    .map(([label, value]) => h('div', h('dt', label), h('dd', value)));
}

/**
 * showNewestFirst keeps the elements of items that are still listed, so that
 * they keep their focus and animate only once. It returns how many are new.
 * @template T
 * @param {Element} parent
 * @param {T[]} items oldest first
 * @param {(item: T) => string} keyOf
 * @param {(item: T) => HTMLElement} make
 */
export function showNewestFirst(parent, items, keyOf, make) {
  const wanted = new Map(items.map(item => [keyOf(item), item]));
  for (const child of [...parent.children]) {
    if (!wanted.delete(child.getAttribute('data-key') ?? '')) child.remove();
  }
  for (const [key, item] of wanted) {
    const element = make(item);
    element.dataset.key = key;
    parent.prepend(element);
  }
  return wanted.size;
}
