// Which page an address names. Each is drawn once, from the node's answers.

import {hashPage, placePage} from './blobs.js';
import {blockPage, blocksPage} from './blocks.js';
import {charterPage} from './charter.js';
import {namespacePage, namespacesPage} from './namespaces.js';
import {node} from './node.js';
import {message} from './parts.js';
import {Refusal} from './requests.js';
import {members, validatorPage, validatorsPage} from './validators.js';

/** @typedef {import('./dom.js').Child[]} View */

/** @type {[RegExp, (...groups: string[]) => View | Promise<View>][]} */
const routes = [
  [/^blocks(?:\/(\d+))?$/, (to = '0') => blocksPage(+to)],
  [/^block\/(\d+)(?:\?page=([1-9]\d*))?$/, (height, page = '1') => blockPage(+height, +page)],
  [/^block\/(\d+)\/(\d+)$/, (height, index) => placePage(+height, +index)],
  [/^hash\/([0-9a-f]{64})$/, hash => {
    const block = node.blocks.find(block => block.hash === hash); // Nodes index blobs by hash, but not blocks.
    return block ? blockPage(block.height, 1) : hashPage(hash);
  }],
  [/^namespaces(?:\?page=([1-9]\d*))?$/, (page = '1') => namespacesPage(+page)],
  [/^namespace\/([a-z0-9-]{1,32})(?:\/(\d+)(?:\/(\d+))?)?$/, (name, height = '0', before = '') => namespacePage(name, +height, before)],
  [/^validators(?:\?page=([1-9]\d*))?$/, (page = '1') => validatorsPage(+page)],
  [/^validator\/([^/]+)(?:\/(\d+))?$/, (name, to = '0') => validatorPage(name, +to)],
  [/^charter$/, charterPage],
];

/**
 * Only the node's own "not_found" is ever shown as one.
 * @type {Record<string, string | undefined>}
 */
const refusals = {not_found: 'Not found', expired: 'Expired', unavailable: 'This node cannot know yet', invalid: 'That cannot be'};

/** @param {string} address */
export async function pageAt(address) {
  try {
    for (const [pattern, page] of routes) {
      const match = address.match(pattern);
      if (match) return await page(...match.slice(1));
    }
  } catch (error) {
    const code = error instanceof Refusal ? error.code : '';
    const aside = address.startsWith('hash/') && code === 'not_found' ? ' A block is found by its hash only while it is recent: use its height.' : '';
    return message(refusals[code] ?? 'No answer', (error instanceof Error ? error.message : '') + aside);
  }
  return message('That cannot be', 'Search for a height, a hash of 64 hex digits, a validator, or a namespace: 1 to 32 of a-z, 0-9 and -.');
}

/**
 * addressOf returns where a search leads.
 * @param {string} text
 */
export function addressOf(text) {
  const query = text.trim().toLowerCase().replace(/^(0x(?=\w{64})|#)|,/g, '').replace(/ *\/ */, '/');
  if (!query) return '';
  if (/^[0-9a-f]{64}$/.test(query)) return `hash/${query}`;
  if (/^\d+(\/\d+)?$/.test(query)) return `block/${query}`;
  const validator = node.answeredAt > 0 && members().find(member => member.name.toLowerCase() === query);
  return validator ? `validator/${validator.name}` : `namespace/${query}`;
}
