// The list of validators, and the page of one.

import {blockList} from './blocks.js';
import {h} from './dom.js';
import {count, plural, rounded, sum} from './format.js';
import {conduct, heardShare, peers, presence, records, strip} from './liveness.js';
import {charter, HISTORY, isGoverned, node} from './node.js';
import {button, card, details, heading, listCard, message, onPage, pager, table, validatorAddress} from './parts.js';

const CONDUCTS = {proposed: 'proposed', signed: 'signed', heard: 'heard', missed: 'missed turn', silent: 'silent'};

/** members returns the validators in force, and then those of a pending charter. */
export const members = () => [...charter().validators, ...node.charters?.pending?.validators ?? []];

/** @param {string} name */
const peerNamed = name => peers().find(peer => peer.name === name);

/** @param {Peer | undefined} peer */
const state = peer => h(peer?.state === 'down' ? 'b.wrong' : 'span', peer ? presence(peer) : 'unknown');

/** @param {number} power */
const powerShare = power => `${rounded(100 * power / sum(charter().validators, v => v.power))}%`;

/** @param {number} page */
export function validatorsPage(page) {
  const validators = records().sort((a, b) => +b.down - +a.down || +b.silent - +a.silent);
  const versions = Map.groupBy(validators, ({name}) => peerNamed(name)?.version ?? 'unknown');
  const down = validators.filter(v => v.down);
  return [
    heading('Validators'),
    details({
      Down: down.length ? `${count(down.length)}, with ${powerShare(sum(down, v => v.power))} of the power. They are listed first.` : 'none that this node knows of',
      Versions: [...versions].map(([version, own]) => h('p', `${count(own.length)} × ${version}`)),
      'Reported by': node.peers?.reported_by,
    }),
    listCard(plural(validators.length, 'validator'), pager('#/validators', page, validators.length),
      table(['Name', 'State', 'Heard', 'Power', 'Region', 'Version'], onPage(validators, page).map(record => {
        const peer = peerNamed(record.name);
        return {
          href: validatorAddress(record.name),
          cells: [record.name, state(peer), heardShare(record), powerShare(record.power), peer?.region ?? '–', peer?.version ?? '–'],
        };
      }))),
  ];
}

/**
 * @param {string} name
 * @param {number} to the newest block to list, or 0 for the latest
 */
export async function validatorPage(name, to) {
  const member = members().find(v => v.name === name), record = records().find(v => v.name === name), peer = peerNamed(name);
  if (!member) return message('Not a validator', `No present or coming validator is called ${name}.`);
  const {pending, proposals = [], rotations = []} = node.charters ?? {};
  const stays = pending?.validators.some(v => v.name === name);
  const times = (/** @type {string} */ kind) => record?.conducts.filter(own => own === kind).length;
  return [
    heading(`Validator ${name}`, button('Namespace of this name', `#/namespace/${name}`)),
    details({
      State: state(peer),
      Version: peer?.version,
      Region: peer?.region,
      'Last at': peer?.height && count(peer.height),
      Power: record && `${count(record.power)}, or ${powerShare(record.power)}`,
      Pending: pending && stays !== Boolean(record) && `${stays ? 'Joins' : 'Leaves'} at block ${count(pending.from_height ?? 0)}`,
      'Yet to approve': proposals.filter(p => p.lacking.includes(name)).flatMap(p => [h('a', {href: '#/charter'}, `Proposal ${p.id.slice(0, 8)}`), ' ']),
      'Network key': h('code', member.key),
      'Voting key': member.voting_key && [h('code', member.voting_key), rotations.includes(name) && ' A new one waits to be announced.'],
      'BLS key': member.bls_key && h('code', member.bls_key),
    }),
    record && card(`Heard in ${record.heard} of the last ${plural(record.conducts.length, 'block')}, proposed ${times('proposed')}, missed ${times('missed')}`,
      strip(record.conducts, HISTORY)),
    record && await blockList(validatorAddress(name), to, ['Its part', 'Blobs'], block => {
      const kind = isGoverned(block) && conduct(block, name, record.index);
      return [kind ? h('span.tag', {'--colour': `var(--${kind})`}, CONDUCTS[kind]) : `charter ${block.charter}`, count(block.blobs)];
    }),
  ];
}
