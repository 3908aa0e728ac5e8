// The node's own measurements, from /metrics.

import {get} from './requests.js';

/** @typedef {{time: number, values: Record<string, number>}} Sample */

// All of /metrics grows with the registry, to hundreds of kilobytes.
const WANTED = ['post_wait_seconds', 'seal_to_commit_seconds', 'disk_free_bytes', 'p2p_sent_bytes_total'];

/** @param {number} timeout */
export async function readMetrics(timeout) {
  const query = new URLSearchParams(WANTED.map(name => ['name[]', `barge_${name}`]));
  const text = await (await get(`metrics?${query}`, timeout)).text();
  return Object.fromEntries([...text.matchAll(/^barge_(\S+) (\S+)$/gm)].map(([, name, value]) => [name, +value]));
}

/**
 * Counters that fall mean a restart, and differences across one mean nothing.
 * @type {(first: Sample, last: Sample) => boolean}
 */
export const restartedBetween = (first, last) => last.values.p2p_sent_bytes_total < first.values.p2p_sent_bytes_total;

/**
 * histogram describes, in milliseconds, what was observed between two samples.
 * The p99 is the upper edge of its bucket, so it never flatters.
 * @param {string} name
 * @param {Sample} first
 * @param {Sample} last
 */
export function histogram(name, first, last) {
  const grown = (/** @type {string} */ series) => last.values[series] - first.values[series];
  const count = grown(`${name}_count`);
  if (!count) return null;
  const buckets = Object.keys(last.values).filter(series => series.startsWith(`${name}_bucket`) && !series.includes('Inf'));
  const bucket = buckets.find(series => grown(series) >= 0.99 * count) ?? buckets[buckets.length - 1];
  return {count, mean: 1000 * grown(`${name}_sum`) / count, p99: 1000 * +bucket.split('"')[1]};
}
