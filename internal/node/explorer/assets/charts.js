// Two charts over time. They end at the present, so a stall shows as a growing blank.

import {svg} from './dom.js';
import {count, size, span, sum} from './format.js';
import {HISTORY, histogram, node, now} from './node.js';
import {MAX_BLOB} from './parts.js';

const LEFT = 58, RIGHT = 6, TOP = 8, BOTTOM = 22;
const SMOOTHING = 5; // samples

export function drawWait(chart) {
  const period = HISTORY * 1000;
  const samples = node.samples.filter(sample => sample.time > now() - period);
  const series = name => samples.slice(1).map((sample, i) =>
    ({time: sample.time, ...histogram(name, samples[Math.max(0, i + 1 - SMOOTHING)], sample)}));
  const posts = series('post_wait_seconds'), seals = series('seal_to_commit_seconds');
  const highest = Math.max(node.genesis.interval, ...posts.map(p => p.p99 ?? 0), ...seals.map(p => p.mean ?? 0));
  const plot = frame(chart, period, roundUp(highest), span);
  chart.append(line(plot, seals, 'mean', 'seal'), line(plot, posts, 'p99', 'p99'), line(plot, posts, 'mean', 'mean'));
  if (!posts.some(point => point.count)) {
    chart.append(svg('text.hint', {x: plot.x(now() - period / 2), y: chart.clientHeight / 3}, 'Posts to this node appear here'));
  }
}

export function drawThroughput(chart) {
  const {interval, max_blobs} = node.genesis;
  const period = HISTORY * interval;
  const plot = frame(chart, period, max_blobs * MAX_BLOB, size);
  const width = Math.max(1, 0.7 * (plot.x(interval) - plot.x(0)));
  for (const block of node.blocks) {
    const bytes = sum(block.blobs, blob => blob.size);
    const x = plot.x(Math.min(now(), Date.parse(block.time))) - width;
    const height = Math.max(1.5, plot.y(0) - plot.y(bytes)); // An empty block is not a missing one.
    if (x >= LEFT) {
      chart.append(svg('rect.bar', {x, y: plot.y(0) - height, width, height, rx: 1.5}, svg('title', `Block ${count(block.height)}: ${size(bytes)}`)));
    }
  }
}

// frame empties a chart, draws its axes, and returns its scales.
function frame(chart, period, top, label) {
  const {clientWidth: width, clientHeight: height} = chart;
  const end = now();
  const x = time => width - RIGHT - (end - time) / period * (width - LEFT - RIGHT);
  const y = value => height - BOTTOM - value / top * (height - TOP - BOTTOM);
  chart.replaceChildren(
    ...[0, top / 2, top].flatMap(value => [
      svg('line.rule', {x1: LEFT, x2: width - RIGHT, y1: y(value), y2: y(value)}),
      svg('text', {x: LEFT - 8, y: y(value) + 4, 'text-anchor': 'end'}, value ? label(value) : '0'),
    ]),
    ...[[period, 'start'], [period / 2, 'middle'], [0, 'end']].map(([age, anchor]) =>
      svg('text', {x: x(end - age), y: height - 4, 'text-anchor': anchor}, age ? `${span(age)} ago` : 'now')));
  return {x, y};
}

// line breaks where there was nothing to measure, or nobody measuring.
function line(plot, points, field, style) {
  const steps = points.map((point, i) => {
    if (point[field] === undefined) return '';
    const joined = points[i - 1]?.[field] !== undefined && point.time - points[i - 1].time < 3000;
    return `${joined ? 'L' : 'M'}${plot.x(point.time)} ${plot.y(point[field])}h0`;
  });
  return svg(`path.line.${style}`, {d: steps.join('')});
}

function roundUp(value) {
  const decade = 10 ** Math.floor(Math.log10(value));
  return decade * [1, 2, 3, 4, 6, 10].find(step => step * decade >= value);
}
