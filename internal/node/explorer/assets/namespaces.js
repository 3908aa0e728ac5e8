// The list of namespaces, and the page of one.

import {blobList} from './blobs.js';
import {h} from './dom.js';
import {count, plural, size, span, sum} from './format.js';
import {getStatus} from './node.js';
import {button, card, factList, heading, listCard, namespaceTag, onPage, PAGE, pager, table} from './parts.js';
import {getJSON} from './requests.js';

/**
 * Nobody keeps a list of unregistered names, so those come from the recent blocks.
 * @param {number} page
 */
export async function namespacesPage(page) {
  const {height} = await getStatus();
  /** @type {Summaries} */
  const {blocks, namespaces = []} = height ? await getJSON(`v1/blocks?to=${height}&totals=true`) : {blocks: []};
  const registry = await /** @type {Promise<Namespaces>} */ (getJSON('v1/namespaces')).catch(() => null); // Only a live node says.
  const volumes = new Map(namespaces.map(volume => [volume.namespace, volume]));
  const shares = new Map(registry?.namespaces.map(({name, share}) => [name, `${share} blobs/s`]));
  const names = [...new Set([...volumes.keys(), ...shares.keys()])];
  const registered = registry ? `${count(shares.size)} registered` : 'The registry is unknown';
  const cut = sum(namespaces, volume => volume.blobs) < sum(blocks, block => block.blobs);
  const active = `${cut ? 'over ' : ''}${count(volumes.size)}`;
  return [
    heading('Namespaces'),
    listCard(`${registered}; ${active} with blobs in the last ${plural(blocks.length, 'block')}`, pager('#/namespaces', page, names.length),
      table(['Name', 'Blobs', 'Size', 'Share'], onPage(names, page).map(name => {
        const {blobs = 0, bytes = 0} = volumes.get(name) ?? {};
        return {href: `#/namespace/${name}`, cells: [namespaceTag(name), count(blobs), size(bytes), shares.get(name) ?? (registry ? 'commons' : '–')]};
      }))),
  ];
}

/**
 * @param {string} namespace
 * @param {number} through the newest block to list, or 0 for the latest
 * @param {string} before the index in that block below which the list begins, if any
 */
export async function namespacePage(namespace, through, before) {
  const {height, earliest_height} = await getStatus();
  const to = through || height, address = `#/namespace/${namespace}`;
  /** @type {Page} */
  const {receipts: found} = await getJSON(`v1/namespaces/${namespace}/blobs/latest?to=${to}&before=${before}`);
  const receipts = found.slice(0, PAGE), last = found.length > PAGE ? receipts[PAGE - 1] : null;
  // Only a live node says, and any has the blobs.
  const status = await /** @type {Promise<NamespaceStatus>} */ (getJSON(`v1/namespaces/${namespace}`)).catch(() => null);
  const position = status?.ordered ? await /** @type {Promise<StreamPosition>} */ (getJSON(`v1/namespaces/${namespace}/position`)).catch(() => null) : null;
  return [
    heading(['Namespace ', namespaceTag(namespace)]),
    position && card('Ordered stream', factList({
      'Epoch': position.epoch ? String(position.epoch) : 'none has been opened',
      'Last record': position.next > 1 ? count(position.next - 1) : 'none',
      'Next number': count(position.next),
    })),
    status && usageCard(status),
    listCard(`${plural(receipts.length, 'blob')} in blocks ${count(last?.height ?? Math.min(earliest_height, to))} to ${count(to)}`,
      through || last ? [button('Newest', through > 0 && address), button('Older →', last ? `${address}/${last.height}/${last.index}` : false)] : [],
      blobList(receipts)),
  ];
}

/** @param {NamespaceStatus} status */
function usageCard({registered, writers, share, usage}) {
  const refusals = Object.entries(usage.refusals).map(([code, times]) => `${count(times)} ${code}`);
  return card(registered ? 'Usage since this node started' : 'Not registered. Usage of the whole commons since this node started', factList({
    'Share': `${share} blobs a second`,
    'Last minute': `${+usage.blobs_per_second.toFixed(2)} blobs a second` +
      (usage.share_used === undefined ? '' : `, ${Math.round(100 * usage.share_used)}% of the share`),
    'Committed': `${plural(usage.blobs, 'blob')}, ${size(usage.bytes)}`,
    'Saved here': plural(usage.saved, 'post') +
      (usage.saved ? `, lately in ${span(1000 * usage.wait_p50_seconds)} (p50) and ${span(1000 * usage.wait_p99_seconds)} (p99)` : ''),
    'Refused here': refusals.join(', ') || 'none',
    'Writers': registered && writers.flatMap(key => [h('code', key), ' ']),
  }));
}
