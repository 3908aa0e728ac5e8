// The list of blocks, and the page of one.

import {blobList} from './blobs.js';
import {h} from './dom.js';
import {count, instant, plural, size} from './format.js';
import {conduct} from './liveness.js';
import {charter, failedRounds, getStatus, isGoverned, since} from './node.js';
import {button, card, details, factList, heading, listCard, namespaceTag, PAGE, pager, table, validatorLinks} from './parts.js';
import {getBlocks, getReceipts} from './requests.js';

/** @param {number} to the newest block to list, or 0 for the latest */
export const blocksPage = async to => [
  heading('Blocks'),
  await blockList('#/blocks', to, ['Blobs', 'Size', 'Namespaces'], block => [count(block.blobs), size(block.bytes), count(block.namespaces)]),
];

/**
 * blockList is a page of blocks, newest first, with some columns of the caller's.
 * @param {string} address of the list
 * @param {number} to the newest block to list, or 0 for the latest
 * @param {string[]} titles
 * @param {(block: Summary) => import('./dom.js').Content[]} cells
 */
export async function blockList(address, to, titles, cells) {
  const {height, earliest_height} = await getStatus();
  const last = to || height;
  if (!last) return card('This node has no block yet');
  const {blocks} = await getBlocks(last - PAGE + 1, last);
  const first = blocks[0].height;
  return listCard(`Blocks ${count(first)} to ${count(last)}`, [
    button('← Newer', to > 0 && (last + PAGE < height ? `${address}/${last + PAGE}` : address)),
    button('Older →', first > earliest_height && `${address}/${first - 1}`),
  ], table(['Height', ...titles, 'Proposer', 'Failed rounds', 'Sealed'], blocks.toReversed().map(block => ({
    href: `#/block/${block.height}`,
    cells: [count(block.height), ...cells(block), block.proposer, failedRounds(block.commit_round), `${since(block.time)} ago`],
  }))));
}

/**
 * @param {number} height
 * @param {number} page of its blobs
 */
export async function blockPage(height, page) {
  const {receipts} = await getReceipts(height, (page - 1) * PAGE);
  const [block] = (await getBlocks(height, height)).blocks;
  const others = block.namespaces - block.largest.length;
  return [
    heading(`Block ${count(height)}`,
      button('← Previous', height > 1 && `#/block/${height - 1}`),
      button('Next →', `#/block/${height + 1}`),
      button('JSON', `v1/blocks/${height}?stale=true`)),
    details({
      Hash: h('code', block.hash),
      Parent: h('code', block.parent_hash),
      Sealed: `${instant(Date.parse(block.time))}, ${since(block.time)} ago`,
      Proposer: [...validatorLinks([block.proposer]), `, in round ${block.round}`],
      Certificate: certificate(block),
      Namespaces: block.blobs > 0 && h('span.spaced',
        block.largest.map(({namespace, bytes}) => h('a', {href: `#/namespace/${namespace}/${height}`}, namespaceTag(namespace), h('small', ` ${size(bytes)}`))),
        others > 0 && `and ${count(others)} more`),
    }),
    listCard(`${plural(block.blobs, 'blob')}, ${size(block.bytes)}`, pager(`#/block/${height}`, page, block.blobs), blobList(receipts.slice(0, PAGE))),
    card('Validators', factList(roll(block))),
  ];
}

/** @param {Summary} block */
function certificate(block) {
  const signers = block.signers.length;
  if (!signers) return 'This node has lost it';
  return `${isGoverned(block) ? `${signers} of ${plural(charter().validators.length, 'validator')}` : plural(signers, 'validator')}, in round ${block.commit_round}`;
}

/**
 * @param {Summary} block
 * @returns {Record<string, import('./dom.js').Content>}
 */
function roll(block) {
  if (!isGoverned(block)) return {Charter: `Number ${block.charter}, whose names this page lacks`, 'In the certificate': block.signers.map(i => `#${i}`).join(', ')};
  const names = charter().validators.map(v => v.name);
  const all = (/** @type {string} */ kind) => validatorLinks(names.filter((name, i) => conduct(block, name, i) === kind));
  return {'In the certificate': validatorLinks(block.signers.map(i => names[i])), 'Also heard': all('heard'), 'Missed a turn': all('missed'), Silent: all('silent')};
}
