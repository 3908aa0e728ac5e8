// The frame around every view: which view is shown, the search box, and the node's state.

import {$, h} from './dom.js';
import {count, span} from './format.js';
import {node, now, watch} from './node.js';
import {drawOverview} from './overview.js';
import {pageAt} from './pages.js';

let shown = null; // the address of the view on screen
let scheduled = false;

function schedule() {
  if (scheduled) return;
  scheduled = true;
  requestAnimationFrame(() => {
    scheduled = false;
    drawState();
    if (node.status) drawView();
  });
}

function drawView() {
  const address = location.hash.replace(/^#\/?/, '');
  $('overview').hidden = address !== '';
  $('page').hidden = address === '';
  if (address === '') drawOverview();
  else if (address !== shown) loadPage(address);
  shown = address;
}

async function loadPage(address) {
  scrollTo(0, 0);
  $('page').replaceChildren(h('p.card.empty', 'Asking the node…'));
  const content = await pageAt(address);
  if (address === shown) $('page').replaceChildren(...content);
}

function drawState() {
  const {state, status, genesis} = node;
  document.body.dataset.state = state;
  if ($('state').textContent !== state) $('state').textContent = state;
  if (status) {
    $('chain').textContent = genesis.chain_id;
    $('name').textContent = status.name;
    document.title = `${status.name} is ${state} · Barge`;
  }
  const notice = notices[state]?.(status);
  $('notice').hidden = !notice;
  $('notice').replaceChildren(...notice ?? []);
}

const sentence = text => (text ? `${text[0].toUpperCase()}${text.slice(1)}. ` : '');

const some = names => names.slice(0, 12).join(', ') + (names.length > 12 ? ` and ${count(names.length - 12)} more` : '');

const notices = {
  live: status => status.reason && [h('p', sentence(status.reason))],
  stalled: status => [
    h('b', status.height ? `This node has seen no new block since ${count(status.height)}, sealed ${span(now() - Date.parse(status.time))} ago` : 'This node has seen no block yet'),
    h('p', sentence(status.reason), 'Other nodes may be further on.'),
    ...status.down ? [h('p', h('b', 'Down: '), some(status.down))] : [],
  ],
  syncing: ({height, reason, sync}) => [
    h('b', sync?.target > height ? `This node is catching up: block ${count(height)} of ${count(sync.target)}` : 'This node is catching up'),
    h('p', sentence(reason), sync?.remaining_seconds > 0 && `${count(Math.round(sync.blocks_per_second))} blocks a second, about ${span(1000 * sync.remaining_seconds)} left.`),
    ...sync?.target > height ? [h('progress', {value: height, max: sync.target, 'aria-label': 'Blocks fetched'})] : [],
  ],
  unreachable: status => [
    h('b', 'This node does not answer'),
    h('p', node.failure, status ? ` What you see is from ${span(now() - node.answeredAt)} ago.` : '', ' This page keeps trying.'),
  ],
};

$('search').addEventListener('submit', event => {
  event.preventDefault();
  const query = event.target.query.value.trim().toLowerCase().replace(/^(0x(?=\w{64})|#)|,/g, '');
  const kind = /^[0-9a-f]{64}$/.test(query) ? 'hash' : /^\d+(\/\d+)?$/.test(query) ? 'block' : 'namespace';
  location.hash = query ? `#/${kind}/${query}` : '#/';
  shown = null; // Asking again may get another answer.
  event.target.reset();
  schedule();
});

addEventListener('hashchange', schedule);
addEventListener('resize', schedule);
watch(schedule);
