// What this page knows of its node, and how that is kept fresh.
//
// It asks once a second, and only for summaries, so its work does not grow with the size of the blocks.

import {parseDuration, span} from './format.js';
import {readMetrics, restartedBetween} from './metrics.js';
import {get, getBlocks, getJSON, getReceipts, Refusal} from './requests.js';

export const HISTORY = 60; // blocks, and samples of the metrics
export const MAX_BLOB = 131072;
const LATEST_BLOBS = 10;
const POLL = 1000;
const TIMEOUT = 3000; // a frozen node accepts connections and never answers
const MEMBERS_EVERY = 5000;

export const node = {
  /** @type {Status['state'] | 'connecting' | 'unreachable'} */
  state: 'connecting',
  failure: '', // why it is unreachable
  answeredAt: 0,
  /** @type {Charters | null} as of a few seconds ago */
  charters: null,
  /** @type {Peers | null} as of a few seconds ago, or of the last change in who is down */
  peers: null,
  /** @type {Summary[]} consecutive, oldest first */
  blocks: [],
  /** @type {Receipt[]} of the last blobs in those blocks, oldest first */
  receipts: [],
  /** @type {import('./metrics.js').Sample[]} oldest first */
  samples: [],
};

// These two are set once node.answeredAt is, and no view is drawn before.
/** @type {Status} */
export let status;
/** @type {Genesis} */
export let genesis;

let skew = 0; // of the node's clock against the browser's, if that is enough to notice
let membersAt = 0;

export const now = () => Date.now() + skew;

/** @param {string} time */
export const since = time => span(Math.max(0, now() - Date.parse(time)));

/**
 * charter is the one in force. Only a live node names that. Until it has, this is the first,
 * unless the node lists other validators: then it has those, and a number that no block matches.
 * @returns {Charter}
 */
export function charter() {
  if (node.charters) return node.charters.in_force;
  const {validators} = node.peers ?? genesis;
  const roster = (/** @type {Member[]} */ members) => String(members.map(v => [v.key, v.power]));
  return roster(validators) === roster(genesis.validators) ? {...genesis, number: 0} : {...genesis, validators, number: NaN};
}

export const interval = () => parseDuration(genesis.block_interval);
export const retention = (terms = charter()) => parseDuration(terms.retention);
export const blockBytes = (terms = charter()) => terms.block_bytes ?? terms.max_blobs * MAX_BLOB;

/**
 * isGoverned reports whether a block's indexes name the validators that the page knows.
 * @param {Summary} block
 */
export const isGoverned = block => block.charter === charter().number;

/**
 * failedRounds leaves out the rounds that validators skip when many of them start together.
 * @param {number} round
 */
export const failedRounds = round => round % status.rounds_per_skip;

/** blockTime is the mean gap between the recent blocks, or 0 if there are too few. */
export function blockTime() {
  const {blocks} = node, gaps = blocks.length - 1;
  return gaps > 0 ? Math.max(0, Date.parse(blocks[gaps].time) - Date.parse(blocks[0].time)) / gaps : 0;
}

/**
 * watch calls changed whenever node may have.
 * @param {() => void} changed
 */
export async function watch(changed) {
  for (;;) {
    const due = new Promise(resolve => setTimeout(resolve, POLL));
    if (!document.hidden) {
      await poll().catch(error => {
        node.state = 'unreachable';
        node.failure = error instanceof Refusal && error.code ? error.message : '';
        membersAt = 0;
      });
      changed();
    }
    await due;
  }
}

async function poll() {
  const next = await getStatus();
  if (next.genesis_hash !== status?.genesis_hash) {
    genesis = await getJSON('v1/genesis', TIMEOUT);
    Object.assign(node, {charters: null, peers: null, blocks: [], receipts: []});
    membersAt = 0;
  }
  const membersDue = Date.now() - membersAt > MEMBERS_EVERY;
  if (membersDue) membersAt = Date.now();
  // A proxy may hide any of these, which only leaves a part of the page empty.
  await Promise.allSettled([
    (membersDue || !isAtTip(node.state)) && isAtTip(next.state) && loadCharters(),
    (membersDue || String(next.down) !== String(status.down)) && loadPeers(),
    loadBlocks(next),
    sample(),
  ]);
  status = next;
  node.state = status.state;
  node.answeredAt = now();
}

/** @returns {Promise<Status>} */
export async function getStatus() {
  const response = await get('v1/status', TIMEOUT);
  const offset = Date.parse(response.headers.get('Date') ?? '') + 500 - Date.now();
  skew = Math.abs(offset) > 2000 ? offset : 0;
  return response.json();
}

async function loadCharters() {
  node.charters = await getJSON('v1/charter', TIMEOUT);
}

async function loadPeers() {
  node.peers = await /** @type {Promise<Peers>} */ (getJSON('v1/peers', TIMEOUT)).catch(() => null);
}

/** @param {Status} tip */
async function loadBlocks({state, height, earliest_height, hash}) {
  const last = node.blocks.at(-1);
  if (state === 'syncing' || !height) { // It commits thousands of old blocks a second.
    Object.assign(node, {blocks: [], receipts: []});
  } else if (last?.hash !== hash) {
    const {blocks} = await getBlocks(last && last.height < height ? last.height + 1 : earliest_height, height, TIMEOUT);
    const receipts = await lastReceipts(blocks);
    const kept = blocks[0].parent_hash === last?.hash ? node : {blocks: [], receipts: []};
    node.blocks = [...kept.blocks, ...blocks].slice(-HISTORY);
    node.receipts = [...kept.receipts, ...receipts].slice(-LATEST_BLOBS).filter(receipt => receipt.height >= node.blocks[0].height);
  }
}

/** @param {Summary[]} blocks */
async function lastReceipts(blocks) {
  /** @type {Receipt[]} */
  const receipts = [];
  for (const {height, blobs} of blocks.toReversed()) {
    const wanted = Math.min(blobs, LATEST_BLOBS - receipts.length);
    if (wanted > 0) receipts.unshift(...(await getReceipts(height, blobs - wanted, TIMEOUT)).receipts);
  }
  return receipts;
}

async function sample() {
  const next = {values: await readMetrics(TIMEOUT), time: now()};
  const previous = node.samples.at(-1);
  node.samples = [...(previous && restartedBetween(previous, next) ? [] : node.samples.slice(-HISTORY)), next];
}

/** Whether a node commits blocks as they are decided. @param {string} state */
export const isAtTip = state => state === 'live' || state === 'filling';
