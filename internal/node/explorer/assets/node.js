// What this page knows of its node, and how that is kept fresh.

import {parseDuration} from './format.js';

export const HISTORY = 60; // blocks, and samples of the metrics
const POLL = 1000;
const STATUS_TIMEOUT = 3000; // a frozen node accepts connections and never answers
const CHARTERS_EVERY = 5000;
const READ_TIMEOUT = 35000; // a node may wait for a block before it says "not found"

export const node = {
  state: 'connecting', // or the node's own live, syncing or stalled; or unreachable
  failure: '', // why it is unreachable
  answeredAt: 0,
  genesis: null, // with the validators and limits of the charter in force
  charters: null, // as of a few seconds ago
  status: null,
  peers: null, // as of the last change in who is down; null while nobody is
  blocks: [], // consecutive, oldest first
  samples: [], // of /metrics, oldest first
};

let skew = 0; // of the node's clock against the browser's, if that is enough to notice
let events = null;
let chartersAt = 0;

export const now = () => Date.now() + skew;

// failedRounds leaves out the rounds that validators skip when many of them start together.
export const failedRounds = round => round % node.status.rounds_per_skip;

// get returns a successful response. A refusal is thrown, with its code and the node's own words.
export async function get(path, timeout = READ_TIMEOUT) {
  // Blocks may be cached for weeks, and a test network at this address may have been replaced since.
  const response = await fetch(path, {cache: 'no-store', signal: AbortSignal.timeout(timeout)});
  if (response.ok) return response;
  const problem = await response.json().catch(() => ({}));
  throw Object.assign(new Error(problem.detail ?? `The answer was ${response.status}.`), {code: problem.code});
}

export const getJSON = async (path, timeout) => (await get(path, timeout)).json();

// watch calls changed whenever node may have.
export async function watch(changed) {
  for (;;) {
    if (document.hidden) {
      unfollow(); // A browser has six connections to a node, and each tab would hold one.
    } else {
      await poll(changed).catch(error => {
        Object.assign(node, {state: 'unreachable', failure: error.code ? error.message : ''});
        unfollow();
      });
      changed();
    }
    await new Promise(resolve => setTimeout(resolve, POLL));
  }
}

async function poll(changed) {
  const response = await get('v1/status', STATUS_TIMEOUT);
  const status = await response.json();
  const offset = Date.parse(response.headers.get('Date')) + 500 - Date.now();
  skew = Math.abs(offset) > 2000 ? offset : 0;
  if (!events) await loadGenesis();
  if (!events || Date.now() - chartersAt > CHARTERS_EVERY) await loadCharters().catch(() => {}); // A proxy may hide them.
  let peers = events && String(status.down) === String(node.status?.down) ? node.peers : null;
  if (status.down) peers ??= await getJSON('v1/peers', STATUS_TIMEOUT).catch(() => null); // A proxy may hide it.
  Object.assign(node, {status, peers, state: status.state, answeredAt: now()});
  if (status.state === 'syncing') {
    unfollow(); // It commits thousands of old blocks a second.
    node.blocks = [];
  } else if (!events) {
    follow(Math.max(status.earliest_height, status.height - HISTORY + 1), changed);
  }
  await sample().catch(() => {}); // A proxy may hide /metrics, which only leaves a chart empty.
}

async function loadGenesis() {
  const genesis = await getJSON('v1/genesis', STATUS_TIMEOUT);
  if (genesis.time !== node.genesis?.time) node.blocks = [];
  node.genesis = {...genesis, interval: parseDuration(genesis.block_interval), retention: parseDuration(genesis.retention)};
}

async function loadCharters() {
  chartersAt = Date.now();
  node.charters = await getJSON('v1/charter', STATUS_TIMEOUT);
  const {validators, max_blobs, retention} = node.charters.in_force;
  Object.assign(node.genesis, {validators, max_blobs, retention: parseDuration(retention)});
}

// isGoverned reports whether a block's indexes name the validators that the page knows.
export function isGoverned(block) {
  const charter = node.charters?.in_force ?? {id: node.status.genesis_hash, number: 0}; // Only a live node names it.
  return block.charter ? block.charter.in_force === charter.id : charter.number === 0;
}

function follow(from, changed) {
  events = new EventSource(`v1/events?from=${from}`);
  events.onerror = unfollow; // The next poll knows better than the browser where to resume.
  events.onmessage = message => {
    const block = JSON.parse(message.data);
    if (node.blocks.at(-1)?.height !== block.height - 1) node.blocks = [];
    node.blocks = [...node.blocks.slice(1 - HISTORY), block];
    changed();
  };
}

function unfollow() {
  events?.close();
  events = null;
}

async function sample() {
  const text = await (await get('metrics', STATUS_TIMEOUT)).text();
  const values = new Map([...text.matchAll(/^barge_(\S+) (\S+)$/gm)].map(([, name, value]) => [name, +value]));
  const previous = node.samples.at(-1);
  // Counters that fall mean a restart, and differences across one mean nothing.
  const restarted = previous && values.get('p2p_sent_bytes_total') < previous.values.get('p2p_sent_bytes_total');
  node.samples = [...(restarted ? [] : node.samples.slice(-HISTORY)), {time: now(), values}];
}

// histogram returns {count, mean, p99}, in milliseconds, of what was observed between two samples.
// The p99 is the upper edge of its bucket, so it never flatters.
export function histogram(name, first, last) {
  const grown = series => last.values.get(series) - first.values.get(series);
  const count = grown(`${name}_count`);
  if (!count) return null;
  const buckets = [...last.values.keys()].filter(series => series.startsWith(`${name}_bucket`) && !series.includes('Inf'));
  const bucket = buckets.find(series => grown(series) >= 0.99 * count) ?? buckets.at(-1);
  return {count, mean: 1000 * grown(`${name}_sum`) / count, p99: 1000 * bucket.split('"')[1]};
}
