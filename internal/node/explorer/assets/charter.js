// The charter in force, and what is to follow it.

import {h, update} from './dom.js';
import {count, plural, size, span, sum} from './format.js';
import {blockBytes, charter, node, retention} from './node.js';
import {blockLink, button, card, factList, heading, validatorLinks} from './parts.js';
import {getJSON} from './requests.js';

const NAMED = 12, CHANGES = 3; // at most, on the front page

/**
 * drawCharter says in a few lines what is to follow the charter in force, if anything.
 * @param {Element} note
 */
export function drawCharter(note) {
  const {in_force, pending, proposals = []} = node.charters ?? {};
  update(note, [
    in_force?.from_height && in_force.number > 0 && h('p', `Charter ${in_force.number} has governed since block ${count(in_force.from_height)}.`),
    pending && h('p', h('a', {href: '#/charter'}, `Charter ${pending.number}`), ` is pending, and governs from block ${count(pending.from_height ?? 0)}.`),
    ...proposals.map(({id, changes, lacking, waits}) => h('p',
      h('a', {href: '#/charter'}, `Proposal ${id.slice(0, 8)}`),
      ` would ${changes.slice(0, CHANGES).map(change => change.replace(/,? (the )?key .*/, '')).join('; ') || 'change nothing'}`,
      changes.length > CHANGES && `; and ${count(changes.length - CHANGES)} more`,
      '. Yet to approve: ', lacking.length ? validatorLinks(lacking, NAMED, '#/charter') : 'nobody', '.',
      waits && ` Not announced: ${waits}.`)),
  ]);
}

export async function charterPage() {
  /** @type {Charters} */
  const {in_force, pending, proposals, rotations} = await getJSON('v1/charter');
  return [
    heading('Charter', button('JSON', 'v1/charter')),
    pending && card(`Charter ${pending.number} is pending`, factList({
      'Governs from': `block ${count(pending.from_height ?? 0)}`,
      ...terms(pending),
      Joining: validatorLinks(onlyIn(pending, in_force)),
      Leaving: validatorLinks(onlyIn(in_force, pending)),
    })),
    ...proposals.map(proposalCard),
    card(`Charter ${in_force.number} is in force`, factList({
      Since: in_force.number > 0 ? ['block ', blockLink(in_force.from_height ?? 0)] : 'the genesis',
      ...terms(in_force),
      'New keys waiting': validatorLinks(rotations),
      Next: !pending && !proposals.length && 'Nothing is pending or proposed',
    })),
  ];
}

/** @param {Charter} described */
const terms = described => ({
  Validators: count(described.validators.length),
  'A block holds': `${plural(described.max_blobs, 'blob')} and ${size(blockBytes(described))} at most`,
  Retention: span(retention(described)),
  'Protocol version': described.version,
  'Operator’s key': h('code', described.operator),
});

/** @type {(one: Charter, other: Charter) => string[]} */
const onlyIn = (one, other) => one.validators.filter(v => !other.validators.some(({key}) => key === v.key)).map(v => v.name);

/** @param {Proposal} proposal */
function proposalCard({id, changes, approved, lacking, waits}) {
  const {validators} = charter();
  const power = sum(validators, v => (approved.includes(v.name) ? v.power : 0)) / sum(validators, v => v.power);
  return card(`Proposal ${id.slice(0, 8)}`, factList({
    ID: h('code', id),
    'It would': changes.length ? changes.map(change => h('p', change)) : 'change nothing',
    Approvals: [`${count(approved.length)} of ${count(validators.length)}, with ${Math.floor(100 * power)}% of the power`,
      h('progress', {value: power, 'aria-label': 'Power that has approved'})],
    'Yet to approve': validatorLinks(lacking),
    Approved: validatorLinks(approved),
    'Not announced': waits,
  }));
}
