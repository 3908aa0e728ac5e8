// The frame around every view: which view is shown, the search box, and the node's state.

import {$, h, update} from './dom.js';
import {count, size, span} from './format.js';
import {genesis, node, now, since, status, watch} from './node.js';
import {drawOverview} from './overview.js';
import {addressOf, pageAt} from './pages.js';
import {validatorLinks} from './parts.js';

const NAMED = 48; // validators that are down, at most. It takes 40 to stall 120.

/** @type {string | null} the address of the view on screen */
let shown = null;
let scheduled = false;

function schedule() {
  if (scheduled) return;
  scheduled = true;
  requestAnimationFrame(() => {
    scheduled = false;
    drawState();
    if (node.answeredAt) drawView();
  });
}

function drawView() {
  const address = location.hash.replace(/^#\/?/, '');
  $('overview').hidden = address !== '';
  $('page').hidden = address === '';
  for (const link of $('sections').querySelectorAll('a')) {
    link.ariaCurrent = sectionOf(link.hash.slice(2)) === sectionOf(address) ? 'page' : null;
  }
  if (address === '') drawOverview();
  else if (address !== shown) loadPage(address);
  shown = address;
}

/**
 * sectionOf is the same for a list and its items, such as "blocks" and "block/7".
 * @param {string} address
 */
const sectionOf = address => address.replace(/s?([/?].*)?$/, '');

/** @param {string} address */
async function loadPage(address) {
  // A list that turns its page stays where it is, so that its buttons stay under the pointer.
  if (!document.activeElement?.closest('.pager')) {
    scrollTo(0, 0);
    update($('page'), h('p.card.empty', 'Asking the node…'));
  }
  const content = h('div', await pageAt(address));
  if (address === shown) $('page').replaceChildren(...content.childNodes);
}

function drawState() {
  const {state} = node;
  document.body.dataset.state = state;
  update($('state'), state);
  if (node.answeredAt) {
    update($('chain'), genesis.chain_id);
    update($('name'), status.name);
    update($('version'), `Barge ${status.version}.`);
    document.title = `${status.name} is ${state} · Barge`;
  }
  const notice = notices[state]();
  $('notice').hidden = !notice;
  update($('notice'), notice);
}

const sentence = (text = '') => text && `${text[0].toUpperCase()}${text.slice(1)}. `;

/** @type {Record<typeof node.state, () => import('./dom.js').Content>} */
const notices = {
  connecting: () => null,
  live: () => {
    const refusal = status.cannot_commit ?? status.no_room;
    if (refusal) return [h('b', 'This node saves no posts now'), h('p', sentence(refusal), status.reason !== refusal && sentence(status.reason))];
    return status.reason && h('p', sentence(status.reason));
  },
  filling: () => {
    const {height, earliest_height, filling: {whole_from = 0, blocks_left = 0, bytes_left = 0, headers_left = 0, remaining_seconds = 0} = {}} = status;
    if (blocks_left + headers_left === 0 && status.reason) {
      return [h('b', 'This node is at the tip, and does not have its whole window'), h('p', sentence(status.cannot_commit ?? status.no_room ?? status.reason))];
    }
    const left = blocks_left > 0 ? `${count(blocks_left)} blocks (${size(bytes_left)})` : `${count(headers_left)} older headers`;
    return [
      h('b', `This node has joined at the tip, and is filling: it holds every block from ${count(Math.max(whole_from, earliest_height))}`),
      h('p', sentence(status.cannot_commit ?? status.no_room), `${left} are left`, remaining_seconds > 0 && `, for about ${span(1000 * remaining_seconds)}`, '.'),
      blocks_left > 0 && h('progress', {value: height - whole_from, max: height - whole_from + blocks_left, 'aria-label': 'Blocks held'}),
    ];
  },
  stalled: () => [
    h('b', status.height ? `This node has seen no new block since ${count(status.height)}, sealed ${since(status.time)} ago` : 'This node has seen no block yet'),
    h('p', sentence(status.reason), 'Other nodes may be further on.'),
    status.down && h('p', h('b', 'Down: '), validatorLinks(status.down, NAMED, '#/validators')),
  ],
  syncing: () => {
    const {height, reason, sync: {target = 0, blocks_per_second = 0, remaining_seconds = 0} = {}} = status;
    return [
      h('b', target > height ? `This node is catching up: block ${count(height)} of ${count(target)}` : 'This node is catching up'),
      h('p', sentence(reason), remaining_seconds > 0 && `${count(Math.round(blocks_per_second))} blocks a second, about ${span(1000 * remaining_seconds)} left.`),
      target > height && h('progress', {value: height, max: target, 'aria-label': 'Blocks fetched'}),
    ];
  },
  unreachable: () => [
    h('b', 'This node does not answer'),
    h('p', node.failure, node.answeredAt > 0 && ` What you see is from ${span(now() - node.answeredAt)} ago.`, ' This page keeps trying.'),
  ],
};

$('search').addEventListener('submit', event => {
  event.preventDefault();
  const input = /** @type {HTMLInputElement} */ ($('query'));
  location.hash = `#/${addressOf(input.value)}`;
  shown = null; // Asking again may get another answer.
  input.value = '';
  schedule();
});

addEventListener('hashchange', schedule);
addEventListener('resize', schedule);
watch(schedule);
