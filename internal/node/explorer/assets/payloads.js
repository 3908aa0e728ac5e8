// Which blobs are the pieces or the manifest of a payload.
//
// A block marks a manifest, and only that says which blobs are its pieces. Older manifests have no mark.

import {get, getJSON} from './node.js';

const TAG = 16 + 1; // bytes
const MARKED = ['barge/3/manifest\0', 'barge/4/manifest\0'];
const MASKS = new Map([['barge/1/manifest\0', 0], ['barge/2/manifest\0', 32]]); // bytes, by an older manifest's tag
const PIECE = 8 + 32; // bytes in one: a height and a commitment
const MOST_PIECES = 64;
const READ = 16; // at most so many blobs for one question, since anybody can post some of a manifest's size
const REMEMBERED = 256; // blobs that were read
const ASK_AGAIN = 5000; // milliseconds after a refusal

const answers = new Map(); // promises of a payload or of null, by a blob's commitment

// piecesOffset is where the list of pieces begins: after the tag, the namespace with its length, a size, a block's hash and a mask.
const piecesOffset = (namespace, mask) => TAG + 1 + namespace.length + 4 + 32 + mask;

function mayBeManifest({namespace, size, manifest}) {
  return manifest || [...MASKS.values()].some(mask => {
    const pieces = (size - piecesOffset(namespace, mask)) / PIECE;
    return Number.isInteger(pieces) && pieces >= 1 && pieces <= MOST_PIECES;
  });
}

// payloadsAmong returns the payloads whose manifests are among some receipts, each as its receipt with its pieces.
export async function payloadsAmong(receipts) {
  const payloads = [];
  for (const receipt of receipts.filter(mayBeManifest).slice(0, READ)) payloads.push(await payloadOf(receipt));
  return payloads.filter(Boolean);
}

// payloadsFrom returns the first payloads of a namespace whose manifests are at a height or after it.
export async function payloadsFrom(namespace, height) {
  const page = await getJSON(`v1/namespaces/${namespace}/blobs?from=${height}`).catch(() => ({receipts: []}));
  return payloadsAmong(page.receipts);
}

// payloadOf returns the payload whose manifest a blob is, or null. A copy in another namespace, or without its mark, does not count.
export async function payloadOf(receipt) {
  const payload = mayBeManifest(receipt) && await payloadAt(receipt.commitment);
  const own = payload?.manifest_receipt;
  return own?.namespace === receipt.namespace && own.manifest === receipt.manifest ? payload : null;
}

// payloadAt returns the payload that has a commitment, or null.
export function payloadAt(commitment) {
  if (!answers.has(commitment)) {
    if (answers.size === REMEMBERED) answers.delete(answers.keys().next().value);
    answers.set(commitment, readPayload(commitment).catch(() => {
      setTimeout(() => answers.delete(commitment), ASK_AGAIN);
      return null;
    }));
  }
  return answers.get(commitment);
}

// Anybody can post bytes that look like a manifest, so the node is left to say whether it is true.
async function readPayload(commitment) {
  const bytes = new Uint8Array(await (await get(`v1/blobs/${commitment}`)).arrayBuffer());
  const tag = new TextDecoder().decode(bytes.subarray(0, TAG));
  return MARKED.includes(tag) || MASKS.has(tag) ? getJSON(`v1/payloads/${commitment}/receipt?copy=any&pieces=true`) : null;
}

// roleOf returns a payload that a blob belongs to, with the blob's number among its pieces, which is 0 for the manifest.
export function roleOf({namespace, height, commitment}, payloads) {
  for (const payload of payloads.filter(payload => payload.namespace === namespace)) {
    const piece = 1 + payload.pieces.findIndex(piece => piece.height === height && piece.commitment === commitment);
    if (piece || payload.commitment === commitment) return {payload, piece};
  }
  return null;
}
