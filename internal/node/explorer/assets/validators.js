// Each validator's liveness: its past from committed blocks, and its present from the node's sessions.

import {facts, h} from './dom.js';
import {count, plural, span, sum} from './format.js';
import {HISTORY, isGoverned, node, now} from './node.js';

const MANY = 10; // More validators than this get a tile each instead of a row.
const TILE_BLOCKS = 15;
const SILENT_AFTER = 3; // blocks, as in the order of proposers

// conduct says what a block shows of a validator. A certificate needs only a
// quorum, so being left out of it is no fault: not being heard is.
export function conduct(block, validator, index) {
  if (block.missed.includes(index)) return 'missed';
  if (block.proposer === validator.name) return 'proposed';
  if (block.certificate.signers.includes(index)) return 'signed';
  return block.heard.includes(index) ? 'heard' : 'silent';
}

export function drawValidators(list, summary) {
  const many = node.genesis.validators.length > MANY;
  const shown = many ? TILE_BLOCKS : HISTORY;
  const blocks = node.blocks.filter(isGoverned);
  const validators = node.genesis.validators.map((validator, index) => {
    const record = blocks.map(block => conduct(block, validator, index));
    const present = blocks.map(block => block.heard.includes(index) || block.certificate.signers.includes(index));
    const silent = present.length > 0 && !present.slice(-SILENT_AFTER).includes(true);
    return {...validator, record, present, silent, down: node.status.down?.includes(validator.name)};
  });
  list.classList.toggle('many', many);
  list.replaceChildren(...validators.map(validator => tile(validator, shown)));
  summary.replaceChildren(...describe(validators));
}

// drawCharter says what is to follow the charter in force, if anything.
export function drawCharter(line) {
  const {in_force, pending, proposals} = node.charters ?? {proposals: []};
  const sentences = [
    in_force?.number && `Charter ${in_force.number} has governed since block ${count(in_force.from_height)}.`,
    pending && `Charter ${pending.number} is pending, and governs from block ${count(pending.from_height)}.`,
    ...proposals.map(p => `Proposal ${p.id.slice(0, 8)} would ${p.changes.map(c => c.replace(/,? (the )?key .*/, '')).join('; ') || 'change nothing'}. Yet to approve: ${p.lacking.join(', ') || 'nobody'}.` +
      (p.waits ? ` Not announced: ${p.waits}.` : '')),
  ].filter(Boolean);
  line.hidden = !sentences.length;
  line.textContent = sentences.join(' ');
}

function tile({name, record, present, silent, down}, shown) {
  const heard = present.filter(Boolean).length;
  const title = `${name}: heard in ${heard} of the last ${plural(present.length, 'block')}`;
  return h(silent || down ? 'li.down' : 'li', {title},
    h('span.name', name),
    h('span.strip', {'--stripes': stripes(record.slice(-shown), shown), '--blocks': shown}),
    h('span.share', present.length ? `${Math.floor(100 * heard / present.length)}%` : '–'));
}

// stripes is one gradient for a whole record: an element for each block would be thousands.
function stripes(record, shown) {
  const padded = [...Array(shown - record.length).fill('line'), ...record];
  return `linear-gradient(90deg, ${padded.map((kind, i) => `var(--${kind}) 0 ${100 * (i + 1) / shown}%`)})`;
}

// drawAbsent lists the validators that are down, with the last that the node knows of each.
export function drawAbsent(list) {
  const down = node.state === 'unreachable' ? [] : node.peers?.validators.filter(v => v.state === 'down') ?? [];
  list.replaceChildren(...facts(Object.fromEntries(down.map(v => [v.name, [
    `down for ${span(Math.max(1000, now() - Date.parse(v.since)))}`, v.region, v.height && `last at ${count(v.height)}`, v.version,
  ].filter(Boolean).join(' · ')]))));
}

function downNow() {
  const {down} = node.status;
  if (!down || node.state === 'unreachable') return null;
  const source = node.peers?.reported_by;
  return h('b', `${count(down.length)} ${down.length === 1 ? 'is' : 'are'} down now${source ? `, says ${source}` : ''}.`);
}

function describe(validators) {
  if (!node.blocks.length) return [downNow() ?? 'Unknown until this node has recent blocks.'];
  const heard = validators.filter(validator => !validator.silent);
  const power = Math.floor(100 * sum(heard, v => v.power) / sum(validators, v => v.power));
  const tally = h('b', `${heard.length} of ${validators.length} heard`);
  if (node.state !== 'live') return [tally, ` as of block ${count(node.blocks.at(-1).height)}. `, downNow() ?? (node.state === 'unreachable' ? 'Who is up now is not known.' : 'This node knows of none that is down now.')];
  return [tally, `, with ${power}% of the power. A block needs more than two thirds.`];
}
