// The front page.

import {blobRow, nameRows} from './blobs.js';
import {drawCharter} from './charter.js';
import {drawThroughput, drawWait} from './charts.js';
import {$, facts, h, showNewestFirst, update} from './dom.js';
import {count, plural, rounded, size, span, sum} from './format.js';
import {drawAbsent, drawValidators} from './liveness.js';
import {histogram} from './metrics.js';
import {blockBytes, blockTime, charter, failedRounds, isAtTip, node, retention, status} from './node.js';
import {colour} from './parts.js';
import {payloadsAmong} from './payloads.js';

const BARGES = 14; // enough to fill the widest river
const CONTAINERS = 24; // on a barge, at most

export function drawOverview() {
  drawFigures();
  drawRiver();
  drawWait($('wait'));
  drawThroughput($('throughput'));
  drawValidators($('validators'), $('quorum'));
  drawCharter($('charter'));
  drawAbsent($('absent'));
  drawNode();
  drawBlobs();
}

function drawFigures() {
  const {blocks, samples} = node;
  const live = isAtTip(node.state); // Otherwise the last rates would pass for current ones.
  const gap = blockTime(), moving = live && gap > 0;
  const rate = (/** @type {'blobs' | 'bytes'} */ field) => 1000 * sum(blocks.slice(1), block => block[field]) / (gap * (blocks.length - 1));
  const wait = live && samples.length > 1 && histogram('post_wait_seconds', samples[0], samples[samples.length - 1]);
  /** @type {(value: string | false | null, note: string | false) => HTMLElement[]} */
  const figure = (value, note) => [h('b', value || '–'), h('small', note)];
  update($('figures'), facts({
    Height: figure(count(status.height), `blobs are kept ${span(retention())}`),
    'Block time': figure(moving && span(gap), moving && `mean of ${plural(blocks.length, 'block')}`),
    Throughput: figure(moving && `${size(rate('bytes'))}/s`, moving && `${rounded(rate('blobs'))} blobs a second`),
    'Post to saved': figure(wait && span(wait.mean), live && (wait ? `mean of ${plural(wait.count, 'post')} here` : 'no post here lately')),
  }));
}

function drawRiver() {
  const convoy = $('convoy');
  const arrived = showNewestFirst(convoy, node.blocks.slice(-BARGES), block => block.hash, barge);
  if (arrived && arrived < convoy.children.length && !matchMedia('(prefers-reduced-motion: reduce)').matches) {
    const timing = arrived === 1 ? {duration: 450, easing: 'cubic-bezier(.3, 0, .2, 1)'} : {duration: 900, easing: 'ease-in-out'};
    convoy.animate({translate: [`${arrived * convoy.children[0].clientWidth}px`, '0']}, timing);
  }
  update($('dock'), h('div.barge.next', h('span.hold'), h('span.hull', count(status.height + 1)), h('small', nextBlock())));
}

function nextBlock() {
  const {round} = status;
  const deciding = failedRounds(round) ? `round ${round}` : 'deciding';
  /** @type {Partial<Record<typeof node.state, string>>} */
  const captions = {live: deciding, filling: deciding, stalled: `stuck in round ${round}`, syncing: 'catching up'};
  return captions[node.state] ?? 'unknown';
}

/** @param {Summary} block */
function barge(block) {
  const late = failedRounds(block.commit_round) > 0;
  const label = `Block ${block.height}, ${plural(block.blobs, 'blob')}`;
  return h(late ? 'a.barge.late' : 'a.barge', {href: `#/block/${block.height}`, 'aria-label': label, title: label},
    hold(block), h('span.hull', count(block.height)),
    h('small', late ? `round ${block.commit_round} · ` : '', block.proposer));
}

/**
 * hold stacks a block's blobs from the deck up, by namespace. On a chain of small blocks a container is a blob,
 * and a smaller blob is a shorter one. Otherwise it is a share of the fullest recent block's bytes.
 * @param {Summary} block
 */
function hold(block) {
  const perBlob = charter().max_blobs <= CONTAINERS;
  const slots = perBlob ? charter().max_blobs : CONTAINERS;
  const slotBytes = (perBlob ? blockBytes() : Math.max(...node.blocks.map(({bytes}) => bytes))) / slots;
  /** @type {(name: string, paint: string, blobs: number, bytes: number) => HTMLElement[]} */
  const containers = (name, paint, blobs, bytes) => {
    const length = perBlob ? blobs : Math.max(Math.min(1, blobs), Math.round(bytes / slotBytes));
    const fill = Math.min(1, Math.max(0.25, bytes / length / slotBytes));
    return Array.from({length}, () => h('i', {'--colour': paint, '--fill': fill, title: `${name}, ${size(bytes)}`}));
  };
  const {largest} = block, columns = Math.max(1, Math.round(Math.sqrt(slots / 1.5)));
  return h('span.hold', {'--columns': columns, '--rows': Math.ceil(slots / columns)}, [
    ...largest.flatMap(({namespace, blobs, bytes}) => containers(namespace, colour(namespace), blobs, bytes)),
    ...containers(plural(block.namespaces - largest.length, 'other namespace'), 'var(--cargo-other)',
      block.blobs - sum(largest, v => v.blobs), block.bytes - sum(largest, v => v.bytes)),
  ].slice(0, slots));
}

function drawNode() {
  const validator = status.role === 'validator';
  const failed = sum(node.blocks, block => failedRounds(block.commit_round));
  const free = node.samples.at(-1)?.values.disk_free_bytes ?? -1;
  update($('node'), facts({
    Role: validator ? `validator, ${status.voting ? 'voting' : 'not voting'}` : `follower${status.upstream ? ` of ${status.upstream}` : ''}`,
    Version: status.version,
    Peers: count(status.peers),
    Round: `${status.round}, proposed by ${status.proposer}`,
    'Failed rounds': `${failed} in ${plural(node.blocks.length, 'block')}`,
    Streams: `${status.streams}, holding ${size(status.stream_bytes)}`,
    Waiting: `${count(status.pending_blobs)} posted here${validator ? `, ${count(status.offers)} offers for its turns` : ''}`,
    'Blocks held': status.height ? `${count(status.earliest_height)} to ${count(status.height)}` : 'none',
    'Disk free': free >= 0 && `${count(Math.floor(free / 2 ** 30))} GiB`,
  }));
}

function drawBlobs() {
  if (matchMedia('(hover: hover)').matches && $('blobs').matches(':not(:empty):hover')) return;
  showNewestFirst($('blobs'), node.receipts, r => `${r.height}/${r.commitment}/${r.index}`, blobRow);
  payloadsAmong(node.receipts).then(payloads => nameRows($('blobs'), payloads));
}
