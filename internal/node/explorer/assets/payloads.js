// Which blobs are the pieces or the manifest of a payload.
//
// A block marks a manifest, and only that says which blobs are its pieces. Older manifests have no mark.

import {get, getJSON} from './requests.js';

const TAG = 16 + 1; // bytes
const MARKED = ['barge/3/manifest\0', 'barge/4/manifest\0'];
const MASKS = new Map([['barge/1/manifest\0', 0], ['barge/2/manifest\0', 32]]); // bytes, by an older manifest's tag
const PIECE = 8 + 32; // bytes in one: a height and a commitment
const MOST_PIECES = 64;
const READ = 16; // at most so many blobs for one question, since anybody can post some of a manifest's size
const REMEMBERED = 64; // blobs that were read
const ASK_AGAIN = 5000; // milliseconds after a refusal

/** @type {Map<string, Promise<ProvenPayload | null>>} by a blob's commitment */
const answers = new Map();

/**
 * piecesOffset is where the list of pieces begins: after the tag, the namespace with its length, a size, a block's hash and a mask.
 * @type {(namespace: string, mask: number) => number}
 */
const piecesOffset = (namespace, mask) => TAG + 1 + namespace.length + 4 + 32 + mask;

/** @param {Receipt} receipt */
function mayBeManifest({namespace, size, manifest}) {
  return manifest || [...MASKS.values()].some(mask => {
    const pieces = (size - piecesOffset(namespace, mask)) / PIECE;
    return Number.isInteger(pieces) && pieces >= 1 && pieces <= MOST_PIECES;
  });
}

/**
 * payloadsAmong returns the payloads whose manifests are among some receipts, each as its receipt with its pieces.
 * It stops at the first whose pieces are all above a height.
 * @param {Receipt[]} receipts
 */
export async function payloadsAmong(receipts, through = Infinity) {
  const payloads = [];
  for (const receipt of receipts.filter(mayBeManifest).slice(0, READ)) {
    const payload = await payloadOf(receipt);
    if (payload) payloads.push(payload);
    if (payload?.pieces.every(piece => piece.height > through)) break;
  }
  return payloads;
}

/**
 * payloadsAround returns the payloads of a namespace that may have a piece or their manifest in a range of heights.
 * @param {string} namespace
 * @param {number} from
 * @param {number} through
 */
export async function payloadsAround(namespace, from, through) {
  /** @type {Promise<Page>} */
  const page = getJSON(`v1/namespaces/${namespace}/blobs?from=${from}`);
  return page.then(({receipts}) => payloadsAmong(receipts, through), () => []);
}

/**
 * payloadOf returns the payload whose manifest a blob is, or null. A copy in another namespace, or without its mark, does not count.
 * @param {Receipt} receipt
 */
export async function payloadOf(receipt) {
  const payload = mayBeManifest(receipt) ? await payloadAt(receipt.commitment) : null;
  const own = payload?.manifest_receipt;
  return own?.namespace === receipt.namespace && own.manifest === receipt.manifest ? payload : null;
}

/**
 * payloadAt returns the payload that has a commitment, or null.
 * @param {string} commitment
 */
export function payloadAt(commitment) {
  const answer = answers.get(commitment) ?? readPayload(commitment).catch(() => {
    setTimeout(() => answers.delete(commitment), ASK_AGAIN);
    return null;
  });
  answers.set(commitment, answer);
  const [oldest] = answers.keys();
  if (answers.size > REMEMBERED) answers.delete(oldest);
  return answer;
}

/**
 * Anybody can post bytes that look like a manifest, so the node is left to say whether it is true.
 * @param {string} commitment
 * @returns {Promise<ProvenPayload | null>}
 */
async function readPayload(commitment) {
  const bytes = new Uint8Array(await (await get(`v1/blobs/${commitment}`)).arrayBuffer());
  const tag = new TextDecoder().decode(bytes.subarray(0, TAG));
  return MARKED.includes(tag) || MASKS.has(tag) ? getJSON(`v1/payloads/${commitment}/receipt?copy=any&pieces=true`) : null;
}

/**
 * roleOf returns a payload that a blob belongs to, with the blob's number among its pieces, which is 0 for the manifest.
 * @param {Receipt} receipt
 * @param {ProvenPayload[]} payloads
 */
export function roleOf({namespace, height, commitment}, payloads) {
  for (const payload of payloads.filter(payload => payload.namespace === namespace)) {
    const piece = 1 + payload.pieces.findIndex(piece => piece.height === height && piece.commitment === commitment);
    if (piece || payload.commitment === commitment) return {payload, piece};
  }
  return null;
}
