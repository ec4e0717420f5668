// The latency chart and the task timeline, as SVG.

import {
  abbreviateId,
  createShape,
  formatBytes,
  formatCount,
  formatDuration,
  formatTime,
} from "./elements.js";

const MIN_CHART_MINUTES = 10;
const LANE_HEIGHT = 13;
const STEP_NAMES = { earlier_drivers: "earlier drivers", run: "stage" };

/** `minutes` are in ascending order, and those without a query are absent. `objective` may be null. */
export function createLatencyChart(minutes, currentMinute, width, objective) {
  const [height, left, right, top, bottom] = [250, 66, width - 28, 12, 220];
  const first = Math.min(minutes[0]?.unix_minute ?? Infinity, currentMinute - MIN_CHART_MINUTES);
  const latencies = minutes.map((minute) => minute.p99_micros ?? 0);
  const ticks = listTicks(Math.max(...latencies, objective ?? 0, 1e5), 4);
  const minuteWidth = (right - left) / (currentMinute - first);
  const getX = (unixMinute) => left + (unixMinute - first) * minuteWidth;
  const getY = (micros) => bottom - ((bottom - top) * micros) / ticks.at(-1);
  const chart = createShape("svg", { width, height, role: "img", "aria-label": "Latency chart" });

  for (const tick of ticks) {
    const y = getY(tick);
    chart.append(createShape("line", { class: "grid", x1: left, x2: right, y1: y, y2: y }));
    chart.append(createText(left - 8, y + 4, formatDuration(tick), { "text-anchor": "end" }));
  }
  if (objective !== null) {
    const y = getY(objective);
    chart.append(createShape("line", { class: "objective", x1: left, x2: right, y1: y, y2: y }));
    chart.append(createText(left + 4, y + 13, "objective", {}));
  }
  const labelStep = Math.max(Math.ceil(80 / minuteWidth), 1);
  for (let minute = currentMinute; minute >= first; minute -= labelStep) {
    const label = formatTime(minute * 60e6, "short");
    chart.append(createText(getX(minute), bottom + 19, label, { "text-anchor": "middle" }));
  }
  const measured = minutes.filter((minute) => minute.success_count > 0);
  for (const series of ["p50", "p99"]) {
    const commands = measured.map((minute, index) => {
      const [cx, cy] = [getX(minute.unix_minute), getY(minute[`${series}_micros`])];
      chart.append(createShape("circle", { class: series, cx, cy, r: 3 }));
      const isConsecutive = measured[index - 1]?.unix_minute === minute.unix_minute - 1;
      return `${isConsecutive ? "L" : "M"}${cx} ${cy}`;
    });
    chart.append(createShape("path", { class: series, d: commands.join("") }));
  }
  for (const minute of minutes) {
    const x = getX(minute.unix_minute);
    if (minute.failure_count > 0) {
      chart.append(createShape("circle", { class: "failed", cx: x, cy: bottom, r: 4 }));
    }
    if (minute.refusal_count > 0) {
      chart.append(createShape("circle", { class: "refused", cx: x, cy: bottom - 9, r: 4 }));
    }
    const area = { x: x - minuteWidth / 2, y: top, width: minuteWidth, height: bottom - top };
    chart.append(createBar({ class: "target", ...area }, describeMinute(minute)));
  }
  return chart;
}

function describeMinute(minute) {
  return [
    formatTime(minute.unix_minute * 60e6, "short"),
    `p99 ${formatDuration(minute.p99_micros)}, p50 ${formatDuration(minute.p50_micros)}`,
    `${formatCount(minute.success_count)} succeeded, ${formatCount(minute.failure_count)} failed`,
    `${formatCount(minute.refusal_count)} refused`,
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
    shapes.push(createBar({ class: kind, ...span, y: 27, height: 20 }, text));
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

  const ticks = listTicks(query.elapsed_micros, 8).filter((tick) => tick <= query.elapsed_micros);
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
    `${attempt.task_count} tasks, ${formatBytes(attempt.input_bytes)} of input`,
  ];
  if (attempt.outcome === "won") {
    const rows = formatCount(attempt.output_row_count);
    lines.push(`${formatDuration(attempt.compute_micros)} of compute, ${rows} output rows`);
  }
  return lines.join("\n");
}

/** Returns about `count` round values from zero to at least `maximum`. */
function listTicks(maximum, count) {
  const magnitude = 10 ** Math.floor(Math.log10(maximum / count));
  const step = [1, 2, 5, 10].find((factor) => factor * magnitude * count >= maximum) * magnitude;
  return Array.from({ length: Math.ceil(maximum / step) + 1 }, (_, index) => index * step);
}

function createText(x, y, text, attributes) {
  return createShape("text", { x, y, ...attributes }, text);
}

function createBar(attributes, tooltip) {
  return createShape("rect", { rx: 2, ...attributes }, createShape("title", {}, tooltip));
}
