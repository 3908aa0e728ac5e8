// Lists of blobs, and the pages of a blob and a payload.

import {h} from './dom.js';
import {count, hex, instant, plural, size, span, sum} from './format.js';
import {MAX_BLOB, node, now, retention} from './node.js';
import {blockLink, card, colour, details, heading, message, namespaceTag} from './parts.js';
import {payloadAt, payloadOf, payloadsAmong, payloadsAround, roleOf} from './payloads.js';
import {get, getJSON, getReceipts} from './requests.js';

const PREVIEWED = 512; // bytes
const SEARCHED = 3; // namespaces of a list whose later blocks are searched for manifests, at a page of receipts each

/** @type {WeakMap<Element, Receipt>} by the element that names a row's role */
const unnamed = new WeakMap();

/** @param {Receipt} receipt */
export function blobRow(receipt) {
  const role = h('span.role');
  if (receipt.epoch) role.textContent = receipt.number ? `record ${count(receipt.number)}` : `opening of epoch ${receipt.epoch}`;
  else unnamed.set(role, receipt);
  return h('a.row', {href: `#/block/${receipt.height}/${receipt.index}`},
    h('span.place', count(receipt.height), h('small', ` / ${receipt.index}`)),
    namespaceTag(receipt.namespace),
    h('span.content', role, h('code', receipt.commitment)),
    h('span.size', size(receipt.size)));
}

/**
 * nameRows says in each row of a list which of some payloads its blob belongs to, if any.
 * @param {Element} list
 * @param {ProvenPayload[]} payloads
 */
export function nameRows(list, payloads) {
  for (const label of list.querySelectorAll('.role')) {
    const receipt = unnamed.get(label);
    const role = receipt && roleOf(receipt, payloads);
    if (!role) continue;
    const {payload, piece} = role;
    label.textContent = piece ? `piece ${piece}/${payload.pieces.length} of ${payload.commitment.slice(0, 8)}` : `payload of ${size(payload.size)}`;
    unnamed.delete(label);
  }
}

/**
 * blobList is shown at once. Its rows get their payloads' names as those are found.
 * @param {Receipt[]} receipts
 */
export function blobList(receipts) {
  const list = h('div.rows', receipts.map(blobRow));
  const bytes = (/** @type {Receipt[]} */ own) => sum(own, receipt => receipt.size);
  const largest = [...Map.groupBy(receipts, receipt => receipt.namespace).values()]
    .filter(own => bytes(own) >= MAX_BLOB).sort((a, b) => bytes(b) - bytes(a)).slice(0, SEARCHED);
  (async () => {
    nameRows(list, await payloadsAmong(receipts));
    for (const own of largest) {
      const heights = own.map(receipt => receipt.height);
      nameRows(list, await payloadsAround(own[0].namespace, Math.min(...heights), Math.max(...heights)));
    }
  })();
  return list;
}

/**
 * @param {number} height
 * @param {number} index
 */
export async function placePage(height, index) {
  const {receipts, blobs} = await getReceipts(height, index);
  return receipts.length ? blobPage(receipts[0]) : message('Not found', `Block ${count(height)} has ${plural(blobs, 'blob')}, counted from 0.`);
}

/** @param {string} hash */
export async function hashPage(hash) {
  /** @type {Receipt} */
  const receipt = node.receipts.findLast(receipt => receipt.commitment === hash) ?? await getJSON(`v1/blobs/${hash}/receipt`);
  const payload = await payloadAt(hash); // The newest blob may be somebody's copy of its manifest.
  return payload ? payloadPage(payload) : blobPage(receipt);
}

/** @param {Receipt} receipt */
async function blobPage(receipt) {
  const payload = await payloadOf(receipt);
  if (payload) return payloadPage(payload);
  const path = `v1/blobs/${receipt.commitment}`;
  const bytes = new Uint8Array(await (await get(path)).arrayBuffer());
  const role = roleOf(receipt, await payloadsAround(receipt.namespace, receipt.height, receipt.height));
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

/** @param {ProvenPayload} payload */
const payloadPage = payload => [
  heading(`Payload of ${size(payload.size)}`,
    h('a.button', {href: `v1/blobs/${payload.commitment}`, download: `${payload.commitment}.manifest`}, 'Manifest'),
    download(`v1/payloads/${payload.commitment}`, payload)),
  details({Commitment: h('code', payload.commitment), ...whereabouts(payload)}),
  card(plural(payload.pieces.length, 'piece'), h('div.rows', payload.pieces.map((piece, i) => h('a.row', {href: `#/hash/${piece.commitment}`},
    h('span.place', count(piece.height)),
    h('span.tag', {'--colour': colour(payload.namespace)}, `piece ${i + 1}`),
    h('code', piece.commitment),
    h('span.size', size(piece.size)))))),
];

/** @type {(path: string, receipt: Saved) => HTMLElement} */
const download = (path, {commitment}) => h('a.button.primary', {href: path, download: `${commitment}.bin`}, 'Download');

/**
 * whereabouts never says "expired": expires_at is a lower bound, and only the node knows the rest.
 * @param {Saved} receipt
 */
function whereabouts(receipt) {
  const expiry = Date.parse(receipt.expires_at), left = Math.max(0, expiry - now());
  return {
    Namespace: h('a', {href: `#/namespace/${receipt.namespace}`}, namespaceTag(receipt.namespace)),
    Block: blockLink(receipt.height),
    Size: plural(receipt.size, 'byte'),
    Expires: [`not before ${instant(expiry)}: ${left ? `kept ${span(left)} more` : 'past its promised time'}`,
      h('progress', {value: left, max: retention(), 'aria-label': 'Time left'})],
  };
}

/**
 * @param {BufferSource} bytes
 * @param {string} commitment
 */
async function check(bytes, commitment) {
  if (!crypto.subtle) return 'no: browsers offer SHA-256 only over HTTPS';
  const digest = hex(new Uint8Array(await crypto.subtle.digest('SHA-256', bytes))).join('');
  return digest === commitment ? 'the bytes match the commitment, by this browser’s SHA-256' : h('b.wrong', 'The bytes do not match the commitment.');
}

/** @param {Uint8Array} bytes */
function preview(bytes) {
  const text = new TextDecoder().decode(bytes, {stream: true}); // The cut may fall inside a letter.
  return h('pre', /[^\P{Cc}\s]|\ufffd/u.test(text) ? hex(bytes).join(' ') : text);
}
