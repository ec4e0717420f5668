// The latency chart and the task timeline, as SVG.

import {
  OUTCOMES,
  abbreviateId,
  countQueries,
  createShape,
  formatBytes,
  formatDuration,
  formatOutcomes,
  formatQuantity,
  formatTime,
} from "./elements.js";
import { getMeaning } from "./terms.js";

const MINUTE_MICROS = 60e6;
const MIN_CHART_MICROS = 5 * MINUTE_MICROS;
const LANE_HEIGHT = 13;
const MIN_TICK_DISTANCE = 60;
const STEP_NAMES = { earlier_drivers: "earlier drivers", run: "stage" };

/** Returns the horizontal axis that all charts of the first page share. */
export function createTimeAxis({ now_micros, interval_micros, intervals, resources }, left, right) {
  const starts = [intervals, resources].map((series) => series[0]?.start_micros ?? Infinity);
  const start = Math.min(...starts, now_micros - MIN_CHART_MICROS);
  const scale = (right - left) / (now_micros + interval_micros - start);
  const getX = (unixMicros) => left + scale * (unixMicros - start);
  const createLabels = (y) => {
    const [labels, step] = [[], Math.max(Math.ceil(80 / scale / MINUTE_MICROS), 1) * MINUTE_MICROS];
    for (let time = now_micros - (now_micros % MINUTE_MICROS); time >= start; time -= step) {
      labels.push(createText(getX(time), y, formatTime(time, "short"), { "text-anchor": "middle" }));
    }
    return labels;
  };
  return { start, intervalWidth: scale * interval_micros, getX, createLabels };
}

/**
 * Draws latency above the number of queries by outcome. `intervals` are in ascending order, and those
 * without a query are absent. `objective` may be null.
 */
export function createLatencyChart(overview, intervals, objective, width) {
  const { interval_micros, departures } = overview;
  const [height, left, right, top, bottom, barTop, barBottom] = [250, 66, width - 24, 12, 160, 178, 222];
  const { start, intervalWidth, getX, createLabels } = createTimeAxis(overview, left, right);
  const latencies = intervals.map((interval) => interval.p99_micros ?? 0);
  const ticks = listTicks(Math.max(...latencies, objective ?? 0, 1e5), 4);
  const maxCount = Math.max(...intervals.map(countQueries), 1);
  const getY = (micros) => bottom - ((bottom - top) * micros) / ticks.at(-1);
  const chart = createShape("svg", { width, height, role: "img", "aria-label": "Latency chart" });
  const addLevel = (y, lineClass, label) => {
    chart.append(createShape("line", { class: lineClass, x1: left, x2: right, y1: y, y2: y }));
    chart.append(createText(left - 8, y + 4, label, { "text-anchor": "end" }));
  };

  for (const tick of ticks) addLevel(getY(tick), "grid", formatDuration(tick));
  addLevel(barTop, "grid", maxCount);
  addLevel(barBottom, "grid", "queries");
  if (objective !== null) {
    addLevel(getY(objective), "objective", "");
    chart.append(createText(left + 4, getY(objective) + 13, "objective", {}));
  }
  chart.append(...createLabels(barBottom + 17));
  const measured = intervals.filter((interval) => interval.p99_micros !== null);
  for (const series of ["p50", "p99"]) {
    const commands = measured.map(({ start_micros, [`${series}_micros`]: micros }, index) => {
      const point = `${getX(start_micros) + intervalWidth / 2} ${getY(micros)}`;
      const isConsecutive = measured[index - 1]?.start_micros === start_micros - interval_micros;
      // A line of length zero is drawn as a dot.
      return isConsecutive ? `L${point}` : `M${point}h0`;
    });
    chart.append(createShape("path", { class: series, d: commands.join("") }));
  }
  for (const interval of intervals) {
    const x = getX(interval.start_micros);
    let y = barBottom;
    for (const [name, field] of OUTCOMES.filter(([, field]) => interval[field] > 0)) {
      // One failure among thousands is still visible.
      const height = Math.max(((barBottom - barTop) * interval[field]) / maxCount, 2);
      y -= height;
      chart.append(createShape("rect", { class: name, x, y, width: 0.85 * intervalWidth, height }));
    }
    const area = { x, y: top, width: intervalWidth, height: barBottom - top };
    chart.append(createBar({ class: "target", ...area }, describeInterval(interval)));
  }
  for (const { node_id, last_seen_micros, has_drained } of departures) {
    if (last_seen_micros < start) continue;
    const state = has_drained ? "drained" : "departed";
    const area = { x: getX(last_seen_micros) - 1, y: top, width: 2, height: barBottom - top };
    const tooltip = `Node ${abbreviateId(node_id)} ${state} at ${formatTime(last_seen_micros)}`;
    chart.append(createBar({ class: state, ...area }, tooltip));
  }
  return chart;
}

function describeInterval(interval) {
  return [
    formatTime(interval.start_micros),
    `p99 ${formatDuration(interval.p99_micros)}, p50 ${formatDuration(interval.p50_micros)}`,
    formatOutcomes(interval),
  ].join("\n");
}

/** Draws the critical path, and below it each stage's attempts by node. */
export function createTimeline({ query, critical_path, attempts }, width) {
  const [left, right] = [110, width - 24];
  const getX = (micros) => left + ((right - left) * micros) / query.elapsed_micros;
  const getSpan = ({ start_micros, end_micros }) => ({
    x: getX(start_micros),
    width: Math.max(getX(end_micros) - getX(start_micros) - 1, 1.5),
  });
  const shapes = [createText(16, 41, "Critical path", { class: "title" })];

  for (const step of critical_path) {
    const name = STEP_NAMES[step.kind] ?? step.kind;
    const label = step.kind === "run" ? `${name} ${step.attempt.stage}` : name;
    const text = `${label} ${formatDuration(step.end_micros - step.start_micros)}`;
    const span = getSpan(step);
    const kind = step.kind === "run" ? step.attempt.kind : step.kind;
    const tooltip = `${text}\n${getMeaning(step.kind)}`;
    shapes.push(createBar({ class: kind, ...span, y: 27, height: 20 }, tooltip));
    const fitting = [text, label].find((candidate) => 6.5 * candidate.length + 10 < span.width);
    const textClass = ["wait", "unfinished"].includes(step.kind) ? "" : "inside";
    if (fitting) shapes.push(createText(span.x + 6, 41, fitting, { class: textClass }));
  }

  const critical = new Set(critical_path.map((step) => JSON.stringify(step.attempt)));
  let y = 56;
  for (const [stage, stageAttempts] of groupInOrder(attempts, "stage")) {
    shapes.push(createShape("line", { class: "grid", x1: 0, x2: width, y1: y, y2: y }));
    shapes.push(createText(16, y + 17, `Stage ${stage}`, { class: "title" }));
    y += 24;
    for (const [node, nodeAttempts] of groupInOrder(stageAttempts, "node")) {
      shapes.push(createText(24, y + 10, abbreviateId(node), { class: "node" }));
      const lanes = assignLanes(nodeAttempts);
      nodeAttempts.forEach((attempt, index) => {
        const emphasis = critical.has(JSON.stringify(attempt)) ? "critical" : "";
        const box = { ...getSpan(attempt), y: y + lanes[index] * LANE_HEIGHT, height: 11 };
        const classes = `attempt ${attempt.kind} ${attempt.outcome} ${emphasis}`;
        shapes.push(createBar({ class: classes, ...box }, describeAttempt(attempt)));
      });
      y += (Math.max(...lanes) + 1) * LANE_HEIGHT + 4;
    }
    y += 4;
  }

  const tickCount = Math.min(Math.max(Math.floor((right - left) / MIN_TICK_DISTANCE), 1), 8);
  const ticks = listTicks(query.elapsed_micros, tickCount).filter((tick) => tick <= query.elapsed_micros);
  const axis = ticks.flatMap((tick) => [
    createShape("line", { class: "grid", x1: getX(tick), x2: getX(tick), y1: 20, y2: y }),
    createText(getX(tick), 13, formatDuration(tick), { "text-anchor": "middle" }),
  ]);
  const attributes = { width, height: y + 8, role: "img", "aria-label": "Task timeline" };
  return createShape("svg", attributes, ...axis, ...shapes);
}

function groupInOrder(attempts, field) {
  const groups = [...Map.groupBy(attempts, (attempt) => attempt[field])];
  return groups.sort(([left], [right]) => (left < right ? -1 : 1));
}

/** Returns for each of `attempts`, in order of their starts, the first lane that is free. */
function assignLanes(attempts) {
  const laneEnds = [];
  return attempts.map(({ start_micros, end_micros }) => {
    const free = laneEnds.findIndex((end) => end <= start_micros);
    const lane = free < 0 ? laneEnds.length : free;
    laneEnds[lane] = end_micros;
    return lane;
  });
}

function describeAttempt(attempt) {
  const duration = formatDuration(attempt.end_micros - attempt.start_micros);
  const lines = [
    `${attempt.kind} by ${attempt.node}: ${attempt.outcome} after ${duration}`,
    `${formatQuantity(attempt.task_count, "task")}, ${formatBytes(attempt.input_bytes)} of input`,
  ];
  if (attempt.outcome === "won") {
    const rows = formatQuantity(attempt.output_row_count, "output row");
    const { start_micros, end_micros, input_micros, compute_micros, reads } = attempt;
    const restMicros = Math.max(end_micros - start_micros - input_micros - compute_micros, 0);
    lines.push(
      `${formatDuration(input_micros)} reading input, with ${formatBytes(reads.store_bytes)} from the store`,
      `${formatDuration(restMicros)} queued for a thread, in later reads and in transit`,
      `${formatDuration(compute_micros)} of compute, ${rows}`,
    );
  }
  return lines.join("\n");
}

/** Returns about `count` round values from zero to at least `maximum`. */
export function listTicks(maximum, count) {
  const magnitude = 10 ** Math.floor(Math.log10(maximum / count));
  const step = [1, 2, 5, 10].find((factor) => factor * magnitude * count >= maximum) * magnitude;
  return Array.from({ length: Math.ceil(maximum / step) + 1 }, (_, index) => index * step);
}

export function createText(x, y, text, attributes) {
  return createShape("text", { x, y, ...attributes }, text);
}

export function createBar(attributes, tooltip) {
  return createShape("rect", { rx: 2, ...attributes }, createShape("title", {}, tooltip));
}
