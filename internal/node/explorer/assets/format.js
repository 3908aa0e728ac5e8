// Numbers and times, for people.

export const count = n => n.toLocaleString('en');
export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? '' : 's'}`;
export const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);
export const hex = bytes => Array.from(bytes, byte => byte.toString(16).padStart(2, '0'));
export const instant = ms => new Date(ms).toISOString().slice(0, 19).replace('T', ' ') + ' UTC';

export function size(bytes) {
  const [unit, scale] = [['MiB', 1 << 20], ['KiB', 1 << 10]].find(([, scale]) => bytes >= scale) ?? [];
  return unit ? `${rounded(bytes / scale)} ${unit}` : `${Math.round(bytes)} B`;
}

export function span(ms) {
  const units = [['days', 864e5, 2], ['hours', 36e5, 2], ['min', 6e4, 2], ['s', 1e3, 0.95]];
  const [unit, scale] = units.find(([, scale, least]) => ms >= least * scale) ?? [];
  return unit ? `${rounded(ms / scale)} ${unit}` : `${Math.round(ms)} ms`;
}

const rounded = n => (n < 10 ? +n.toFixed(1) : Math.round(n));

// parseDuration reads Go's "432h0m0s" as milliseconds.
export function parseDuration(text) {
  const scales = {h: 36e5, m: 6e4, s: 1e3, ms: 1};
  return sum([...text.matchAll(/([\d.]+)(ms|h|m|s)/g)], ([, n, unit]) => n * scales[unit]);
}
