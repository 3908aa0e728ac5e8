// The front page.

import {drawThroughput, drawWait} from './charts.js';
import {$, facts, h, showNewestFirst} from './dom.js';
import {count, plural, size, span, sum} from './format.js';
import {failedRounds, histogram, node} from './node.js';
import {MAX_BLOB, blobRow, colour, nameRows, receiptsOf} from './parts.js';
import {payloadsAmong} from './payloads.js';
import {drawAbsent, drawCharter, drawValidators} from './validators.js';

const BARGES = 14; // enough to fill the widest river
const LATEST_BLOBS = 10;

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

const height = () => Math.max(node.status.height, node.blocks.at(-1)?.height ?? 0);

function drawFigures() {
  const {blocks, samples} = node;
  const live = node.state === 'live'; // Otherwise the last rates would pass for current ones.
  const elapsed = live && blocks.length > 1 && Date.parse(blocks.at(-1).time) - Date.parse(blocks[0].time);
  const blobs = blocks.slice(1).flatMap(block => block.blobs);
  const wait = live && samples.length > 1 && histogram('post_wait_seconds', samples[0], samples.at(-1));
  const figure = (value, note) => [h('b', value || '–'), h('small', note)];
  $('figures').replaceChildren(...facts({
    Height: figure(count(height()), `blobs are kept ${span(node.genesis.retention)}`),
    'Block time': figure(elapsed && span(elapsed / (blocks.length - 1)), elapsed && `mean of ${plural(blocks.length, 'block')}`),
    Throughput: figure(elapsed && `${size(1000 * sum(blobs, blob => blob.size) / elapsed)}/s`, elapsed && `${(1000 * blobs.length / elapsed).toFixed(1)} blobs a second`),
    'Post to saved': figure(wait && span(wait.mean), live && (wait ? `mean of ${plural(wait.count, 'post')} here` : 'no post here lately')),
  }));
}

function drawRiver() {
  const convoy = $('convoy');
  const arrived = showNewestFirst(convoy, node.blocks.slice(-BARGES), block => block.hash, barge);
  if (arrived === 1 && !matchMedia('(prefers-reduced-motion: reduce)').matches) {
    const easing = 'cubic-bezier(.3, 0, .2, 1)';
    convoy.animate({translate: [`${convoy.firstChild.offsetWidth}px`, '0']}, {duration: Math.min(450, node.genesis.interval), easing});
  }
  $('dock').replaceChildren(h('div.barge.next', hold([]), h('span.hull', count(height() + 1)), h('small', nextBlock())));
}

function nextBlock() {
  const round = failedRounds(node.status.round);
  const current = node.status.height === height(); // The status may be a second older than the blocks.
  const captions = {live: current && round ? `round ${node.status.round}` : 'deciding', stalled: `stuck in round ${node.status.round}`, syncing: 'catching up'};
  return captions[node.state] ?? 'unknown';
}

function barge(block) {
  const late = failedRounds(block.certificate.round) > 0;
  return h(late ? 'a.barge.late' : 'a.barge', {href: `#/block/${block.height}`, 'aria-label': `Block ${block.height}, ${plural(block.blobs.length, 'blob')}`},
    hold(block.blobs), h('span.hull', count(block.height)),
    h('small', late ? `round ${block.certificate.round} · ` : '', block.proposer));
}

// hold stacks a block's blobs from the deck up. A smaller blob is a shorter container.
function hold(blobs) {
  const slots = node.genesis.max_blobs;
  const columns = Math.max(1, Math.round(Math.sqrt(slots / 1.5)));
  return h('span.hold', {'--columns': columns, '--rows': Math.ceil(slots / columns)}, blobs.map(blob =>
    h('i', {'--colour': colour(blob.namespace), '--fill': Math.max(0.25, blob.size / MAX_BLOB), title: `${blob.namespace}, ${size(blob.size)}`})));
}

function drawNode() {
  const {status, samples} = node;
  const validator = status.role === 'validator';
  const failed = sum(node.blocks, block => failedRounds(block.certificate.round));
  const free = samples.at(-1)?.values.get('disk_free_bytes');
  $('node').replaceChildren(...facts({
    Role: validator ? `validator, ${status.voting ? 'voting' : 'not voting'}` : `follower${status.upstream ? ` of ${status.upstream}` : ''}`,
    Version: status.version,
    Peers: count(status.peers),
    Round: `${status.round}, proposed by ${status.proposer}`,
    'Failed rounds': `${failed} in ${plural(node.blocks.length, 'block')}`,
    Streams: `${status.streams}, holding ${size(status.stream_bytes)}`,
    Waiting: `${count(status.pending_blobs)} posted here${validator ? `, ${count(status.offers)} offers for its turns` : ''}`,
    'Blocks held': status.height ? `${count(status.earliest_height)} to ${count(height())}` : 'none',
    'Disk free': free >= 0 && `${count(Math.floor(free / 2 ** 30))} GiB`,
  }));
}

function drawBlobs() {
  if (matchMedia('(hover: hover)').matches && $('blobs').matches(':not(:empty):hover')) return;
  const receipts = node.blocks.flatMap(receiptsOf).slice(-LATEST_BLOBS);
  showNewestFirst($('blobs'), receipts, r => `${r.height}/${r.commitment}/${r.index}`, blobRow);
  payloadsAmong(receipts).then(payloads => nameRows($('blobs'), payloads));
}
