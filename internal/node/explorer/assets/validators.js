// Each validator's liveness, read from committed blocks alone.

import {h} from './dom.js';
import {count, plural, sum} from './format.js';
import {HISTORY, node} from './node.js';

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
  const validators = node.genesis.validators.map((validator, index) => {
    const record = node.blocks.map(block => conduct(block, validator, index));
    const present = node.blocks.map(block => block.heard.includes(index) || block.certificate.signers.includes(index));
    return {...validator, record, present, silent: present.length > 0 && !present.slice(-SILENT_AFTER).includes(true)};
  });
  list.classList.toggle('many', many);
  list.replaceChildren(...validators.map(validator => tile(validator, shown)));
  summary.replaceChildren(...describe(validators));
}

function tile({name, record, present, silent}, shown) {
  const heard = present.filter(Boolean).length;
  const title = `${name}: heard in ${heard} of the last ${plural(present.length, 'block')}`;
  return h(silent ? 'li.down' : 'li', {title},
    h('span.name', name),
    h('span.strip', {'--stripes': stripes(record.slice(-shown), shown), '--blocks': shown}),
    h('span.share', present.length ? `${Math.floor(100 * heard / present.length)}%` : '–'));
}

// stripes is one gradient for a whole record: an element for each block would be thousands.
function stripes(record, shown) {
  const padded = [...Array(shown - record.length).fill('line'), ...record];
  return `linear-gradient(90deg, ${padded.map((kind, i) => `var(--${kind}) 0 ${100 * (i + 1) / shown}%`)})`;
}

function describe(validators) {
  if (!node.blocks.length) return ['Unknown until this node has recent blocks.'];
  const heard = validators.filter(validator => !validator.silent);
  const power = Math.floor(100 * sum(heard, v => v.power) / sum(validators, v => v.power));
  const tally = h('b', `${heard.length} of ${validators.length} heard`);
  if (node.state !== 'live') return [tally, ` as of block ${count(node.blocks.at(-1).height)}. Who is up now is not known.`];
  return [tally, `, with ${power}% of the power. A block needs more than two thirds.`];
}
