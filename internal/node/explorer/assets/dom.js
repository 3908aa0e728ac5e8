// Building elements. Text only ever becomes a text node, never markup.

export const $ = id => document.getElementById(id);

// h('a.hash', {href}, 'text') makes an element. Attributes that begin with -- set a CSS variable.
export function h(selector, ...content) {
  const [tag, ...classes] = selector.split('.');
  return fill(document.createElement(tag), classes, content);
}

export function svg(selector, ...content) {
  const [tag, ...classes] = selector.split('.');
  return fill(document.createElementNS('http://www.w3.org/2000/svg', tag), classes, content);
}

function fill(element, classes, content) {
  element.classList.add(...classes);
  if (content[0]?.constructor === Object) {
    for (const [name, value] of Object.entries(content.shift())) {
      if (name.startsWith('--')) element.style.setProperty(name, value);
      else element.setAttribute(name, value);
    }
  }
  element.append(...content.flat().filter(child => child || child === 0));
  return element;
}

// facts turns {label: value} into the children of a dl, and leaves out what has no value.
export function facts(values) {
  return Object.entries(values)
    .filter(([, value]) => value || value === 0)
    .map(([label, value]) => h('div', h('dt', label), h('dd', value)));
}

// showNewestFirst keeps the elements of items that are still listed, so that
// they keep their focus and animate only once. It returns how many are new.
export function showNewestFirst(parent, items, keyOf, make) {
  const wanted = new Map(items.map(item => [keyOf(item), item]));
  for (const child of [...parent.children]) {
    if (!wanted.delete(child.dataset.key)) child.remove();
  }
  for (const [key, item] of wanted) {
    parent.prepend(make(item));
    parent.firstChild.dataset.key = key;
  }
  return wanted.size;
}
