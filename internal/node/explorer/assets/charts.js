// Two charts over time. They end at the present, so a stall shows as a growing blank.

import {svg} from './dom.js';
import {count, size, span} from './format.js';
import {histogram} from './metrics.js';
import {blockBytes, blockTime, HISTORY, interval, MAX_BLOB, node, now} from './node.js';

const LEFT = 58, RIGHT = 6, TOP = 8, BOTTOM = 22;
const SMOOTHING = 5; // samples

/** @param {Element} chart */
export function drawWait(chart) {
  const period = HISTORY * 1000;
  const samples = node.samples.filter(sample => sample.time > now() - period);
  const series = (/** @type {string} */ name) => samples.slice(1).map((sample, i) =>
    ({time: sample.time, ...histogram(name, samples[Math.max(0, i + 1 - SMOOTHING)], sample)}));
  const posts = series('post_wait_seconds'), seals = series('seal_to_commit_seconds');
  const highest = Math.max(interval(), ...posts.map(p => p.p99 ?? 0), ...seals.map(p => p.mean ?? 0));
  const plot = frame(chart, period, roundUp(highest), span);
  chart.append(line(plot, seals, 'mean', 'seal'), line(plot, posts, 'p99', 'p99'), line(plot, posts, 'mean', 'mean'));
  if (!posts.some(point => point.count)) {
    chart.append(svg('text.hint', {x: plot.x(now() - period / 2), y: chart.clientHeight / 3}, 'Posts to this node appear here'));
  }
}

/** @param {Element} chart */
export function drawThroughput(chart) {
  const gap = Math.min(blockTime() || Infinity, interval());
  const fullest = Math.max(MAX_BLOB, ...node.blocks.map(block => block.bytes));
  const top = Math.max(fullest, Math.min(blockBytes(), 2 ** Math.ceil(Math.log2(fullest))));
  const plot = frame(chart, 2000 * Math.ceil(HISTORY * gap / 2000), top, size);
  const width = Math.max(1, 0.7 * (plot.x(gap) - plot.x(0)));
  for (const {height: number, time, bytes} of node.blocks) {
    const x = plot.x(Math.min(now(), Date.parse(time))) - width;
    const height = Math.max(1.5, plot.y(0) - plot.y(bytes)); // An empty block is not a missing one.
    if (x >= LEFT) {
      chart.append(svg('rect.bar', {x, y: plot.y(0) - height, width, height, rx: 1.5}, svg('title', `Block ${count(number)}: ${size(bytes)}`)));
    }
  }
}

/**
 * frame empties a chart, draws its axes, and returns its scales.
 * @param {Element} chart
 * @param {number} period
 * @param {number} top
 * @param {(value: number) => string} label
 */
function frame(chart, period, top, label) {
  const {clientWidth: width, clientHeight: height} = chart;
  const end = now();
  const x = (/** @type {number} */ time) => width - RIGHT - (end - time) / period * (width - LEFT - RIGHT);
  const y = (/** @type {number} */ value) => height - BOTTOM - value / top * (height - TOP - BOTTOM);
  chart.replaceChildren(
    ...[0, top / 2, top].flatMap(value => [
      svg('line.rule', {x1: LEFT, x2: width - RIGHT, y1: y(value), y2: y(value)}),
      svg('text', {x: LEFT - 8, y: y(value) + 4, 'text-anchor': 'end'}, value ? label(value) : '0'),
    ]),
    ...Object.entries({start: period, middle: period / 2, end: 0}).map(([anchor, age]) =>
      svg('text', {x: x(end - age), y: height - 4, 'text-anchor': anchor}, age ? `${span(age)} ago` : 'now')));
  return {x, y};
}

/**
 * line breaks where there was nothing to measure, or nobody measuring.
 * @param {ReturnType<typeof frame>} plot
 * @param {{time: number, mean?: number, p99?: number}[]} points
 * @param {'mean' | 'p99'} field
 * @param {string} style
 */
function line(plot, points, field, style) {
  const steps = points.map((point, i) => {
    if (point[field] === undefined) return '';
    const joined = points[i - 1]?.[field] !== undefined && point.time - points[i - 1].time < 3000;
    return `${joined ? 'L' : 'M'}${plot.x(point.time)} ${plot.y(point[field])}h0`;
  });
  return svg(`path.line.${style}`, {d: steps.join('')});
}

/** @param {number} value */
function roundUp(value) {
  const decade = 10 ** Math.floor(Math.log10(value));
  return decade * ([1, 2, 3, 4, 6].find(step => step * decade >= value) ?? 10);
}
