// Pieces that several views share.

import {h} from './dom.js';
import {count, size, span} from './format.js';
import {node, now} from './node.js';
import {roleOf} from './payloads.js';

export const MAX_BLOB = 131072;
const COLOURS = 10; // --cargo-0 and on

// colour is the same for a namespace on every node and every visit.
export function colour(namespace) {
  const hash = [...namespace].reduce((hash, letter) => (hash * 33 + letter.charCodeAt(0)) % 65521, 0);
  return `var(--cargo-${hash % COLOURS})`;
}

export const namespaceTag = namespace => h('span.tag', {'--colour': colour(namespace)}, namespace);
export const blockLink = height => h('a', {href: `#/block/${height}`}, count(height));

// receiptsOf describes a block's blobs as the API's receipts do.
export function receiptsOf(block) {
  const expires_at = new Date(Date.parse(block.doubt?.date ?? block.time) + node.genesis.retention).toISOString();
  return block.blobs.map(blob => ({...blob, height: block.height, expires_at}));
}

// lifetime never says "expired": expires_at is a lower bound, and only the node knows the rest.
export function lifetime(receipt) {
  const left = Date.parse(receipt.expires_at) - now();
  return left > 0 ? `kept ${span(left)} more` : 'past its promised time';
}

// A row keeps its receipt for nameRows.
export const blobRow = receipt => Object.assign(h('a.row', {href: `#/block/${receipt.height}/${receipt.index}`},
  h('span.place', count(receipt.height), h('small', ` / ${receipt.index}`)),
  namespaceTag(receipt.namespace),
  h('span.content', h('span.role'), h('code', receipt.commitment)),
  h('span.size', size(receipt.size))), {receipt});

// nameRows says in each row of a list which of some payloads its blob belongs to, if any.
export function nameRows(list, payloads) {
  for (const row of list.children) {
    const {payload, piece} = roleOf(row.receipt, payloads) ?? {};
    if (!payload) continue;
    const name = payload.commitment.slice(0, 8);
    row.querySelector('.role').textContent = piece ? `piece ${piece}/${payload.pieces.length} of ${name}` : `payload of ${size(payload.size)}`;
  }
}
