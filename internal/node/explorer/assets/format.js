// Numbers and times, for people.

/** @param {number} n */
export const count = n => n.toLocaleString('en');

/** @type {(n: number, noun: string) => string} */
export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? '' : 's'}`;

/** @type {<T>(items: T[], value: (item: T) => number) => number} */
export const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);

/** @param {Uint8Array} bytes */
export const hex = bytes => Array.from(bytes, byte => byte.toString(16).padStart(2, '0'));

/** @param {number} ms */
export const instant = ms => `${new Date(ms).toISOString().slice(0, 19).replace('T', ' ')} UTC`;

/** @param {number} bytes */
export function size(bytes) {
  /** @type {[string, number][]} */
  const units = [['TiB', 2 ** 40], ['GiB', 2 ** 30], ['MiB', 2 ** 20], ['KiB', 2 ** 10]];
  const unit = units.find(([, scale]) => bytes >= scale);
  return unit ? `${rounded(bytes / unit[1])} ${unit[0]}` : `${Math.round(bytes)} B`;
}

/** @param {number} ms */
export function span(ms) {
  /** @type {[string, number, number][]} */
  const units = [['days', 864e5, 2], ['hours', 36e5, 2], ['min', 6e4, 2], ['s', 1e3, 0.95]];
  const unit = units.find(([, scale, least]) => ms >= least * scale);
  return unit ? `${rounded(ms / unit[1])} ${unit[0]}` : `${Math.round(ms)} ms`;
}

/** @param {number} n */
export const rounded = n => count(n < 10 ? +n.toFixed(1) : Math.round(n));

/**
 * parseDuration reads Go's "432h0m0s" as milliseconds.
 * @param {string} text
 */
export function parseDuration(text) {
  /** @type {Record<string, number>} */
  const scales = {h: 36e5, m: 6e4, s: 1e3, ms: 1};
  return sum([...text.matchAll(/([\d.]+)(ms|h|m|s)/g)], ([, n, unit]) => +n * scales[unit]);
}
