// The pages of a block, a blob, a payload and a namespace. Each is drawn once, from the node's answers.

import {facts, h} from './dom.js';
import {count, hex, instant, plural, size, span, sum} from './format.js';
import {get, getJSON, isGoverned, node, now} from './node.js';
import {MAX_BLOB, blobRow, blockLink, colour, lifetime, nameRows, namespaceTag, receiptsOf} from './parts.js';
import {payloadAt, payloadOf, payloadsFrom, roleOf} from './payloads.js';
import {conduct} from './validators.js';

const LISTED = 25; // at least so many of a namespace's blobs on a page
const PREVIEWED = 512; // bytes

const routes = [
  [/^block\/(\d+)$/, blockPage],
  [/^block\/(\d+)\/(\d+)$/, placePage],
  [/^hash\/([0-9a-f]{64})$/, hashPage],
  [/^namespace\/([a-z0-9-]{1,32})(?:\/(\d+))?$/, namespacePage],
];

// Only the node's own "not_found" is ever shown as one.
const refusals = {not_found: 'Not found', expired: 'Expired', unavailable: 'This node cannot know yet', invalid: 'That cannot be'};

export async function pageAt(address) {
  const [pattern, page] = routes.find(([pattern]) => pattern.test(address)) ?? [];
  if (!page) return message('That cannot be', 'Search for a height, a hash of 64 hex digits, or a namespace: 1 to 32 of a-z, 0-9 and -.');
  try {
    return await page(...address.match(pattern).slice(1));
  } catch (error) {
    const aside = page === hashPage && error.code === 'not_found' ? ' A block is found by its hash only while it is recent: use its height.' : '';
    return message(refusals[error.code] ?? 'No answer', error.message + aside);
  }
}

const message = (title, text) => [h('section.card.empty', h('h1', title), h('p', text), h('a.button', {href: '#/'}, 'Back to the chain'))];
const heading = (title, ...actions) => h('header.heading', h('h1', title), h('nav', actions));
const card = (title, ...content) => h('section.card', h('header', h('h2', title)), ...content);
const details = values => h('section.card', h('dl.facts.long', facts(values)));

// blobList is shown at once. Its rows get their payloads' names as those are found.
function blobList(receipts) {
  const list = h('div.rows', receipts.map(blobRow));
  (async () => {
    for (const [namespace, own] of Map.groupBy(receipts, receipt => receipt.namespace)) {
      nameRows(list, await payloadsFrom(namespace, Math.min(...own.map(receipt => receipt.height))));
    }
  })();
  return list;
}

async function blockPage(height) {
  const block = await getJSON(`v1/blocks/${height}`);
  const time = Date.parse(block.time);
  const {signers, round} = block.certificate;
  return [
    heading(`Block ${count(block.height)}`,
      block.height > 1 && h('a.button', {href: `#/block/${block.height - 1}`}, '← Previous'),
      h('a.button', {href: `#/block/${block.height + 1}`}, 'Next →'),
      h('a.button', {href: `v1/blocks/${block.height}`}, 'JSON')),
    details({
      Hash: h('code', block.hash),
      Parent: h('code', block.parent_hash),
      Sealed: `${instant(time)}, ${span(Math.max(0, now() - time))} ago`,
      Proposer: `${block.proposer}, in round ${block.round}`,
      Certificate: `${isGoverned(block) ? `${signers.length} of ${plural(node.genesis.validators.length, 'validator')}` : plural(signers.length, 'validator')}, in round ${round}`,
    }),
    card(`${plural(block.blobs.length, 'blob')}, ${size(sum(block.blobs, blob => blob.size))}`, blobList(receiptsOf(block))),
    card('Validators', h('dl.facts.long', facts(roll(block)))),
  ];
}

function roll(block) {
  if (!isGoverned(block)) return {Charter: 'Another than the one in force', 'In the certificate': block.certificate.signers.map(i => `#${i}`).join(', ')};
  const names = kind => node.genesis.validators.filter((v, i) => conduct(block, v, i) === kind).map(v => v.name).join(', ');
  const signers = block.certificate.signers.map(i => node.genesis.validators[i].name).join(', ');
  return {'In the certificate': signers, 'Also heard': names('heard'), 'Missed a turn': names('missed'), Silent: names('silent')};
}

async function placePage(height, index) {
  const block = await getJSON(`v1/blocks/${height}`);
  const receipt = receiptsOf(block)[index];
  return receipt ? blobPage(receipt) : message('Not found', `Block ${count(block.height)} has ${plural(block.blobs.length, 'blob')}, counted from 0.`);
}

// Nodes index blobs by hash, but not blocks.
async function hashPage(hash) {
  const block = node.blocks.find(block => block.hash === hash);
  if (block) return blockPage(block.height);
  const recent = node.blocks.flatMap(receiptsOf).findLast(receipt => receipt.commitment === hash);
  const receipt = recent ?? await getJSON(`v1/blobs/${hash}/receipt`);
  const payload = await payloadAt(hash); // The newest blob may be somebody's copy of its manifest.
  return payload ? payloadPage(payload) : blobPage(receipt);
}

async function blobPage(receipt) {
  const payload = await payloadOf(receipt);
  if (payload) return payloadPage(payload);
  const path = `v1/blobs/${receipt.commitment}`;
  const bytes = new Uint8Array(await (await get(path)).arrayBuffer());
  const role = roleOf(receipt, await payloadsFrom(receipt.namespace, receipt.height));
  return [
    heading(`Blob ${count(receipt.height)} / ${receipt.index}`, download(path, receipt)),
    details({
      Commitment: h('code', receipt.commitment),
      'Part of': role && [`piece ${role.piece} of ${role.payload.pieces.length} of the payload `,
        h('a', {href: `#/hash/${role.payload.commitment}`}, h('code', role.payload.commitment))],
      ...whereabouts(receipt),
      Checked: await check(bytes, receipt.commitment),
    }),
    card(bytes.length > PREVIEWED ? `The first ${PREVIEWED} bytes` : 'Content', preview(bytes.subarray(0, PREVIEWED))),
  ];
}

const payloadPage = payload => [
  heading(`Payload of ${size(payload.size)}`,
    h('a.button', {href: `v1/blobs/${payload.commitment}`, download: `${payload.commitment}.manifest`}, 'Manifest'),
    download(`v1/payloads/${payload.commitment}`, payload)),
  details({Commitment: h('code', payload.commitment), ...whereabouts(payload)}),
  card(plural(payload.pieces.length, 'piece'), h('div.rows', payload.pieces.map((piece, i) => h('a.row', {href: `#/hash/${piece.commitment}`},
    h('span.place', count(piece.height)),
    h('span.tag', {'--colour': colour(payload.namespace)}, `piece ${i + 1}`),
    h('code', piece.commitment),
    h('span.size', size(Math.min(MAX_BLOB, payload.size - i * MAX_BLOB))))))),
];

const download = (path, {commitment}) => h('a.button.primary', {href: path, download: `${commitment}.bin`}, 'Download');

// whereabouts gives the facts that the receipts of a blob and of a payload share.
function whereabouts(receipt) {
  const expiry = Date.parse(receipt.expires_at);
  return {
    Namespace: h('a', {href: `#/namespace/${receipt.namespace}`}, namespaceTag(receipt.namespace)),
    Block: blockLink(receipt.height),
    Size: plural(receipt.size, 'byte'),
    Expires: [`not before ${instant(expiry)}: ${lifetime(receipt)}`,
      h('progress', {value: Math.max(0, expiry - now()), max: node.genesis.retention, 'aria-label': 'Time left'})],
  };
}

async function check(bytes, commitment) {
  if (!crypto.subtle) return 'no: browsers offer SHA-256 only over HTTPS';
  const digest = hex(new Uint8Array(await crypto.subtle.digest('SHA-256', bytes))).join('');
  return digest === commitment ? 'the bytes match the commitment, by this browser’s SHA-256' : h('b.wrong', 'The bytes do not match the commitment.');
}

function preview(bytes) {
  const text = new TextDecoder().decode(bytes, {stream: true}); // The cut may fall inside a letter.
  return h('pre', /[\0-\b\x0e-\x1f\ufffd]/.test(text) ? hex(bytes).join(' ') : text);
}

async function namespacePage(namespace, through) {
  const {height, earliest_height} = await getJSON('v1/status');
  const to = through ? +through : height;
  const {receipts, from} = await listBackwards(namespace, earliest_height, to);
  const status = await getJSON(`v1/namespaces/${namespace}`).catch(() => null); // Only a live node says, and any has the blobs.
  return [
    heading(['Namespace ', namespaceTag(namespace)],
      through && h('a.button', {href: `#/namespace/${namespace}`}, 'Newest'),
      from > earliest_height && h('a.button', {href: `#/namespace/${namespace}/${from - 1}`}, 'Older →')),
    ...(status ? [usageCard(status)] : []),
    card(`${plural(receipts.length, 'blob')} in blocks ${count(from)} to ${count(to)}`, blobList(receipts)),
  ];
}

function usageCard({registered, writers, share, usage}) {
  const refusals = Object.entries(usage.refusals).map(([code, times]) => `${count(times)} ${code}`);
  return card(registered ? 'Usage since this node started' : 'Not registered. Usage of the whole commons since this node started',
    h('dl.facts.long', facts({
      'Share': `${share} blobs a second`,
      'Last minute': `${+usage.blobs_per_second.toFixed(2)} blobs a second` +
        ('share_used' in usage ? `, ${Math.round(100 * usage.share_used)}% of the share` : ''),
      'Committed': `${plural(usage.blobs, 'blob')}, ${size(usage.bytes)}`,
      'Saved here': plural(usage.saved, 'post') +
        (usage.saved ? `, lately in ${span(1000 * usage.wait_p50_seconds)} (p50) and ${span(1000 * usage.wait_p99_seconds)} (p99)` : ''),
      'Refused here': refusals.join(', ') || 'none',
      'Writers': registered && writers.flatMap(key => [h('code', key), ' ']),
    })));
}

// listBackwards finds the newest blobs, though the API lists forwards. Its stride
// grows over empty stretches, and shrinks when a stretch holds more than a page.
async function listBackwards(namespace, earliest, to) {
  let receipts = [], from = to + 1;
  for (let stride = 16; from > earliest && receipts.length < LISTED;) {
    const start = Math.max(earliest, from - stride);
    // The window's edge moves as we ask, so the node is left to say where it is.
    const page = await getJSON(`v1/namespaces/${namespace}/blobs?from=${start > earliest ? start : ''}&to=${from - 1}`);
    if (page.next) {
      stride = Math.ceil((from - start) / 8);
    } else {
      receipts = receipts.concat(page.receipts.reverse());
      [from, stride] = [start, stride * 2];
    }
  }
  if (receipts.length > LISTED) from = receipts[LISTED - 1].height;
  return {receipts: receipts.filter(receipt => receipt.height >= from), from};
}
