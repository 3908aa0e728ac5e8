// Pieces that several views share.

/** @import {Content} from './dom.js' */
import {facts, h} from './dom.js';
import {count} from './format.js';

export const PAGE = 25; // rows
const COLOURS = 10; // --cargo-0 and on

/**
 * colour is the same for a namespace on every node and every visit.
 * @param {string} namespace
 */
export function colour(namespace) {
  const hash = [...namespace].reduce((hash, letter) => (hash * 33 + letter.charCodeAt(0)) % 65521, 0);
  return `var(--cargo-${hash % COLOURS})`;
}

/** @param {string} namespace */
export const namespaceTag = namespace => h('span.tag', {'--colour': colour(namespace)}, namespace);

/** @param {number} height */
export const blockLink = height => h('a', {href: `#/block/${height}`}, count(height));

/** @param {string} name */
export const validatorAddress = name => `#/validator/${name}`;

/**
 * validatorLinks lists names. Past a limit, one link leads to the page that has them all.
 * @param {string[]} names
 */
export const validatorLinks = (names, most = Infinity, all = '') => [
  ...names.slice(0, most).flatMap((name, i) => [i > 0 && ', ', h('a', {href: validatorAddress(name)}, name)]),
  ...names.length > most ? [' and ', h('a', {href: all}, `${count(names.length - most)} more`)] : [],
];

/**
 * A button without an address is shown, and does nothing.
 * @type {(label: string, href: string | false) => HTMLElement}
 */
export const button = (label, href) => h('a.button', href ? {href} : {'aria-disabled': 'true'}, label);

/** @type {(title: string, text: string) => HTMLElement[]} */
export const message = (title, text) => [h('section.card.empty', h('h1', title), h('p', text), button('Back to the chain', '#/'))];

/** @type {(title: Content, ...actions: Content[]) => HTMLElement} */
export const heading = (title, ...actions) => h('header.heading', h('h1', title), h('nav', ...actions));

/** @type {(title: Content, ...content: Content[]) => HTMLElement} */
export const card = (title, ...content) => h('section.card', h('header', h('h2', title)), ...content);

/** @param {Record<string, Content>} values */
export const factList = values => h('dl.facts.long', facts(values));

/** @param {Record<string, Content>} values */
export const details = values => h('section.card', factList(values));

/**
 * table has a link for each row. A phone shows only the first three columns.
 * @param {string[]} titles
 * @param {{href: string, cells: Content[]}[]} rows
 */
export const table = (titles, rows) => h('div.table', {'--columns': titles.length - 1},
  h('div.titles', titles.map(title => h('span', title))),
  rows.map(({href, cells}) => h('a', {href}, cells.map(cell => h('span', cell)))));

/** @type {(title: Content, buttons: HTMLElement[], list: Content) => HTMLElement} */
export const listCard = (title, buttons, list) => h('section.card', h('header', h('h2', title), h('nav.pager', buttons)), list);

/**
 * pager leads through a list of known length.
 * @param {string} address of the list
 * @param {number} page from 1
 * @param {number} total rows
 */
export function pager(address, page, total) {
  const pages = Math.max(1, Math.ceil(total / PAGE));
  /** @type {(label: string, title: string, n: number) => HTMLElement} */
  const to = (label, title, n) => Object.assign(button(label, n >= 1 && n <= pages && n !== page && `${address}?page=${n}`), {title, ariaLabel: title});
  if (pages === 1 && page === 1) return [];
  return [
    to('«', 'First page', 1), to('‹', 'Previous page', page - 1),
    h('span.note', `Page ${count(page)} of ${count(pages)}`),
    to('›', 'Next page', page + 1), to('»', 'Last page', pages),
  ];
}

/** @type {<T>(items: T[], page: number) => T[]} */
export const onPage = (items, page) => items.slice((page - 1) * PAGE, page * PAGE);
