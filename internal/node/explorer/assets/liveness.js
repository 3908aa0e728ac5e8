// Each validator's liveness: its past from committed blocks, and its present from the node's sessions.

import {facts, h, update} from './dom.js';
import {count, plural, span, sum} from './format.js';
import {charter, HISTORY, isAtTip, isGoverned, node, now, status} from './node.js';
import {validatorAddress} from './parts.js';

const MANY = 10; // More validators than this get a tile each instead of a row.
const TILE_BLOCKS = 15;
const SILENT_AFTER = 3; // blocks, as in the order of proposers

/** @typedef {ReturnType<typeof records>[number]} ValidatorRecord */

/**
 * conduct says what a block shows of a validator. A certificate needs only a
 * quorum, so being left out of it is no fault: not being heard is.
 * @param {Summary} block
 * @param {string} name
 * @param {number} index
 */
export function conduct(block, name, index) {
  if (block.missed.includes(index)) return 'missed';
  if (block.proposer === name) return 'proposed';
  if (block.signers.includes(index)) return 'signed';
  return block.heard.includes(index) ? 'heard' : 'silent';
}

/** records returns each validator in force, with what the recent blocks and the node say of it. */
export function records() {
  const blocks = node.blocks.filter(isGoverned);
  return charter().validators.map((validator, index) => {
    const present = blocks.map(block => block.heard.includes(index) || block.signers.includes(index));
    return {
      ...validator,
      index,
      conducts: blocks.map(block => conduct(block, validator.name, index)),
      heard: present.filter(Boolean).length,
      silent: present.length > 0 && !present.slice(-SILENT_AFTER).includes(true),
      down: status.down?.includes(validator.name) ?? false,
    };
  });
}

/** @param {ValidatorRecord} record */
export const heardShare = ({heard, conducts}) => (conducts.length ? `${Math.floor(100 * heard / conducts.length)}%` : '–');

/**
 * strip is one gradient for a whole record: an element for each block would be thousands.
 * @param {string[]} conducts
 * @param {number} shown
 */
export function strip(conducts, shown) {
  const padded = [...Array(shown).fill('line'), ...conducts].slice(-shown);
  const filled = shown > TILE_BLOCKS ? 0.76 : 1; // A tile has no room for gaps.
  const stops = padded.map((kind, i) => `var(--${kind}) 0 ${100 * (i + filled) / shown}%, transparent 0 ${100 * (i + 1) / shown}%`);
  return h('span.strip', {'--stripes': `linear-gradient(90deg, ${stops})`});
}

/**
 * @param {Element} list
 * @param {Element} summary
 */
export function drawValidators(list, summary) {
  const validators = records(), many = validators.length > MANY;
  list.classList.toggle('many', many);
  if (list.children.length !== validators.length) list.replaceChildren(...validators.map(() => h('a')));
  for (const record of validators) {
    const {name, index, conducts, heard, silent, down} = record;
    const tile = list.children[index]; // It stays, so that it keeps the focus.
    tile.setAttribute('href', validatorAddress(name));
    tile.setAttribute('title', `${name}: heard in ${heard} of the last ${plural(conducts.length, 'block')}`);
    tile.classList.toggle('down', silent || down);
    update(tile, [h('span.name', name), strip(conducts, many ? TILE_BLOCKS : HISTORY), h('span.share', heardShare(record))]);
  }
  update(summary, describe(validators));
}

/** @param {Peer} peer */
export const presence = ({state, since}) => (state === 'unknown' ? state : `${state} for ${span(Math.max(1000, now() - Date.parse(since)))}`);

/** peers returns what the node says of the validators, unless that may be out of date. */
export const peers = () => (node.state === 'unreachable' ? [] : node.peers?.validators ?? []);

/**
 * drawAbsent lists the validators that are down, with the last that the node knows of each.
 * @param {Element} list
 */
export function drawAbsent(list) {
  update(list, facts(Object.fromEntries(peers().filter(v => v.state === 'down').map(v =>
    [v.name, [presence(v), v.region, v.height && `last at ${count(v.height)}`, v.version].filter(Boolean).join(' · ')]))));
}

function downNow() {
  const {down} = status;
  if (!down || node.state === 'unreachable') return null;
  const source = node.peers?.reported_by;
  return h('b', `${count(down.length)} ${down.length === 1 ? 'is' : 'are'} down now${source ? `, says ${source}` : ''}.`);
}

/** @param {ValidatorRecord[]} validators */
function describe(validators) {
  const last = node.blocks.findLast(isGoverned);
  if (!last) return [downNow() ?? 'Unknown until this node has recent blocks.'];
  const heard = validators.filter(validator => !validator.silent);
  const power = Math.floor(100 * sum(heard, v => v.power) / sum(validators, v => v.power));
  const tally = h('b', `${heard.length} of ${validators.length} heard`);
  if (isAtTip(node.state)) return [tally, `, with ${power}% of the power. A block needs more than two thirds.`];
  const unknown = node.state === 'unreachable' ? 'Who is up now is not known.' : 'This node knows of none that is down now.';
  return [tally, ` as of block ${count(last.height)}. `, downNow() ?? unknown];
}
