// The charts of CPU and of reads, with one row for each zone.

import { createBar, createText, createTimeAxis } from "./charts.js";
import { createElement, createShape, formatBytes, formatQuantity, formatShare, formatTime } from "./elements.js";

const [PLOT_HEIGHT, LEFT_MARGIN, RIGHT_MARGIN, CAPTION_MARGIN] = [54, 66, 24, 16];
/** The height of a caption's line, and the width of the longest caption. */
const [LINE_HEIGHT, CAPTION_WIDTH] = [14, 540];

export function createCpuChart(overview, width) {
  return createZoneChart(overview, width, {
    label: "CPU chart",
    bars: { used: "used_core_count" },
    lines: { threads: "thread_count", demand: "demand_thread_count" },
    formatValue: formatCores,
    describeInterval: (it) =>
      `${formatCores(it.used_core_count)} of ${formatQuantity(Math.round(it.thread_count), "thread")} in use ` +
      `(${formatShare(it.used_core_count / it.thread_count)}), demand ${formatCores(it.demand_thread_count)}`,
  });
}

export function createReadChart(overview, width) {
  return createZoneChart(overview, width, {
    label: "Read chart",
    bars: { "memory-tier": "memory_read_rate", "disk-tier": "disk_read_rate", "store-tier": "store_read_rate" },
    lines: { reloaded: "reload_rate" },
    formatValue: (bytesPerSecond) => formatBytes(Math.round(bytesPerSecond)),
    describeInterval: (it) =>
      `cache ${formatBytes(it.cached_bytes)} of ${formatBytes(it.cache_capacity_bytes)}, ` +
      `${formatRate(it.store_read_rate)} from the store, ${formatRate(it.reload_rate)} loaded again`,
  });
}

/** `bars` are stacked. They and `lines` map the class of a series to its field in an interval. */
function createZoneChart(overview, width, { label, bars, lines, formatValue, describeInterval }) {
  const { resources, interval_micros } = overview;
  if (resources.length === 0) return createElement("p", { class: "empty" }, "No node has been sampled yet.");
  const zones = [...Map.groupBy(resources, (interval) => interval.zone ?? "")].sort(([a], [b]) => (a < b ? -1 : 1));
  const { getX, intervalWidth, createLabels } = createTimeAxis(overview, LEFT_MARGIN, width - RIGHT_MARGIN);
  const sumBars = (interval) => Object.values(bars).reduce((sum, field) => sum + interval[field], 0);
  const getHighest = (interval) => Math.max(sumBars(interval), ...Object.values(lines).map((it) => interval[it]));
  const maximum = Math.max(...resources.map(getHighest), 1);
  const captionWidth = width - 2 * CAPTION_MARGIN;
  const captionHeight = LINE_HEIGHT * Math.ceil(CAPTION_WIDTH / captionWidth);
  const rowHeight = captionHeight + 10 + PLOT_HEIGHT;
  const height = zones.length * rowHeight;
  const chart = createShape("svg", { width, height: height + 26, role: "img", "aria-label": label });

  zones.forEach(([zone, intervals], index) => {
    const [top, bottom] = [(index + 1) * rowHeight - PLOT_HEIGHT, (index + 1) * rowHeight];
    const getY = (value) => bottom - ((bottom - top) * value) / maximum;
    const latest = intervals.at(-1);
    const isLive = overview.nodes.some((node) => node.status && (node.zone ?? "") === zone);
    const name = createElement("span", { class: "title" }, `${zone || (zones.length > 1 ? "No zone" : "All nodes")}: `);
    const state = isLive ? describeInterval(latest) : `no node answers, last sampled at ${formatTime(latest.start_micros)}`;
    const area = { x: CAPTION_MARGIN, y: top - captionHeight - 4, width: captionWidth, height: captionHeight };
    chart.append(createShape("foreignObject", area, createElement("p", { class: "caption" }, name, state)));
    for (const y of [top, bottom]) {
      chart.append(createShape("line", { class: "grid", x1: LEFT_MARGIN, x2: width - RIGHT_MARGIN, y1: y, y2: y }));
    }
    chart.append(createText(LEFT_MARGIN - 4, top + 10, formatValue(maximum), { "text-anchor": "end" }));
    for (const interval of intervals) {
      const x = getX(interval.start_micros);
      let total = 0;
      for (const [series, field] of Object.entries(bars).filter(([, field]) => interval[field] > 0)) {
        total += interval[field];
        const box = { x, y: getY(total), width: 0.85 * intervalWidth, height: bottom - getY(interval[field]) };
        chart.append(createShape("rect", { class: series, ...box }));
      }
      const tooltip = `${formatTime(interval.start_micros)}\n${describeInterval(interval)}`;
      chart.append(createBar({ class: "target", x, y: top, width: intervalWidth, height: bottom - top }, tooltip));
    }
    for (const [series, field] of Object.entries(lines)) {
      const measured = intervals.filter((interval) => interval[field] > maximum / 200);
      const commands = measured.map(({ start_micros, [field]: value }, index) => {
        const isConsecutive = measured[index - 1]?.start_micros === start_micros - interval_micros;
        return `${isConsecutive ? "L" : "M"}${getX(start_micros)} ${getY(value)}h${intervalWidth}`;
      });
      chart.append(createShape("path", { class: series, d: commands.join("") }));
    }
  });
  chart.append(...createLabels(height + 17));
  return chart;
}

function formatCores(coreCount) {
  return coreCount.toFixed(1);
}

function formatRate(bytesPerSecond) {
  return `${formatBytes(Math.round(bytesPerSecond))}/s`;
}
