// The first page: latency, outcomes, nodes and queries.

import { createLatencyChart } from "./charts.js";
import {
  abbreviateId,
  abbreviateQueryId,
  countQueries,
  createElement,
  createFigure,
  describeImpairment,
  formatCount,
  formatDuration,
  formatOutcomes,
  formatQuantity,
  formatShare,
  getCheckedValue,
  setContent,
} from "./elements.js";
import { setOtherNodes } from "./requests.js";
import { createCpuChart, createReadChart } from "./resources.js";
import {
  createErrorTable,
  createFinishedTable,
  createNodeTable,
  createRunningTable,
  createSlowestTable,
  getNodeState,
} from "./tables.js";

/** Each refresh sends one request to every node, so a larger cluster is refreshed less often. */
const MIN_REFRESH_DELAY_MILLIS = 2000;
const REFRESH_DELAY_MILLIS_PER_NODE = 20;
/** How long the headline mentions a node that departed without a drain. */
const DEPARTURE_WARNING_MICROS = 600e6;
const LISTED_IMPAIRMENT_COUNT = 5;

/** The last two overviews, between which CPU use is measured. */
let [previous, latest] = [null, null];

export const overviewPage = {
  id: "overview",
  title: "Cluster",
  urls: ["v1/overview"],
  getRefreshDelay: ({ nodes }) =>
    Math.max(MIN_REFRESH_DELAY_MILLIS, REFRESH_DELAY_MILLIS_PER_NODE * nodes.length),
  draw: drawOverview,
};

function drawOverview(overview) {
  if (overview !== latest) [previous, latest] = [latest, overview];
  const workloadClass = getCheckedValue("class");
  const selectPeriods = (name) => overview[name].filter((it) => it.workload_class === workloadClass);
  const [[lastMinute], [lastHour]] = ["last_minute", "last_hour"].map(selectPeriods);
  const objective = workloadClass === "dashboard" ? overview.dashboard_objective_micros : null;
  const version = overview.nodes.find((node) => node.node_id === overview.node_id)?.status?.version;
  const width = document.getElementById("latency").clientWidth;

  setOtherNodes(overview.nodes.filter((node) => node.status && node.node_id !== overview.node_id));
  setContent("serving-node", `Node ${abbreviateId(overview.node_id)} · ${version ?? ""}`);
  drawCapacity(overview.capacity);
  setContent(
    "totals",
    createLatencyFigure(workloadClass, lastMinute, selectPeriods("minutes"), objective),
    createErrorFigure(lastMinute, listRecentCrashes(overview).length > 0),
    ...createClusterFigures(overview),
  );
  setContent("latency", createLatencyChart(overview, selectPeriods("intervals"), objective, width));
  const lossCount = overview.departures.filter((node) => node.has_lost_history).length;
  const loss = `. The latest queries of ${formatQuantity(lossCount, "departed node")} are missing`;
  setContent("last-hour", `Last hour: ${formatOutcomes(lastHour)}${lossCount > 0 ? loss : ""}`);
  setContent("nodes", createNodeTable(overview, previous));
  const impairments = overview.impaired_periods
    .slice(0, LISTED_IMPAIRMENT_COUNT)
    .map((period) => describeImpairment(period, overview.now_micros));
  setContent("impairments", impairments.length > 0 ? `Last hour: ${impairments.join("; ")}.` : "");
  setContent("cpu", createCpuChart(overview, width));
  setContent("reads", createReadChart(overview, width));
  const unlistedCount = sumStatuses(overview.nodes, "running_query_count") - overview.running.length;
  const emptyText = unlistedCount > 0 ? "" : "No query is running.";
  setContent("running", createRunningTable(overview.running, previous?.running ?? [], emptyText));
  const unlisted = formatQuantity(unlistedCount, "running query", "running queries");
  const omission = `Not listed: ${unlisted}, of other users or beyond the oldest.`;
  setContent("unlisted", unlistedCount > 0 ? omission : "");
  const listName = getCheckedValue("finished");
  const createList = { recent: createFinishedTable, errors: createErrorTable, slowest: createSlowestTable }[listName];
  setContent("finished", createList(overview[listName]));
}

/** Returns the ID of the one listed query that the pages abbreviate as `prefix`. */
export function expandQueryId({ running, recent, errors, slowest }, prefix) {
  const ids = [running, recent, errors, slowest].flat().map((query) => query.query_id);
  const abbreviated = ids.filter((id) => abbreviateQueryId(id) === prefix);
  const matches = [...new Set(abbreviated.length > 0 ? abbreviated : ids.filter((id) => id.startsWith(prefix)))];
  if (matches.length === 1) return matches[0];
  if (matches.length > 1) throw new Error(`Several IDs begin with ${prefix}: ${matches.join(", ")}`);
  throw new Error(`No listed query's ID begins with ${prefix}. Use the full ID, from system.queries.`);
}

function drawCapacity({ bottleneck, lost_zones, summary }) {
  const hasCostlyQueries = ["cpu", "cache", "queries", "store", "metadata"].includes(bottleneck);
  const link = createElement("a", { href: "#costs" }, "Find the costly panels");
  const hint = ["errors", "quota"].includes(bottleneck) ? "See Errors, under Finished queries." : "";
  setContent("capacity", `${summary} `, hasCostlyQueries ? link : hint);
  const isLimited = bottleneck !== null || lost_zones.length > 0;
  document.getElementById("capacity").classList.toggle("limited", isLimited);
}

function createLatencyFigure(workloadClass, lastMinute, minutes, objective) {
  const worst = Math.max(...minutes.map((minute) => minute.p99_micros ?? 0), 0) || null;
  const isAboveObjective = objective !== null && lastMinute?.p99_micros > objective;
  const warning = isAboveObjective ? `above the objective of ${formatDuration(objective)}; ` : "";
  return createFigure(
    `p99 of ${workloadClass}s, last minute`,
    formatDuration(lastMinute?.p99_micros),
    `${warning}${formatDuration(worst)} in the hour's worst minute`,
    isAboveObjective ? "slow" : "",
  );
}

function createErrorFigure(lastMinute, hasRecentCrash) {
  const errorCount = countQueries(lastMinute) - (lastMinute?.success_count ?? 0);
  const takeoverCount = hasRecentCrash ? (lastMinute?.takeover_count ?? 0) : 0;
  const warning = `; ${takeoverCount} succeeded after a takeover, so their clients may have got an error`;
  return createFigure(
    "Not answered, last minute",
    lastMinute ? formatShare(errorCount / countQueries(lastMinute)) : "–",
    formatOutcomes(lastMinute) + (takeoverCount > 0 ? warning : ""),
    errorCount + takeoverCount > 0 ? "failed" : "",
  );
}

function sumStatuses(nodes, field) {
  return nodes.reduce((sum, node) => sum + (node.status?.[field] ?? 0), 0);
}

function listRecentCrashes({ departures, now_micros }) {
  return departures.filter(
    (node) => !node.has_drained && now_micros - node.last_seen_micros < DEPARTURE_WARNING_MICROS,
  );
}

function createClusterFigures(overview) {
  const { nodes, running, dashboard_objective_micros: objective } = overview;
  const members = [...nodes, ...listRecentCrashes(overview)];
  const { active = [], ...others } = Object.groupBy(members, getNodeState);
  const faults = Object.entries(others).map(([state, group]) => `${group.length} ${state}`);
  const oldest = running.find((query) => query.workload_class === "dashboard");
  const isLate = oldest?.elapsed_micros > objective;
  const warning = isLate ? `; a dashboard has waited ${formatDuration(oldest.elapsed_micros)}` : "";
  return [
    createFigure(
      "Running queries",
      formatCount(sumStatuses(nodes, "running_query_count")),
      `on ${formatQuantity(sumStatuses(nodes, "thread_count"), "thread")}${warning}`,
      isLate ? "slow" : "",
    ),
    createFigure(
      "Active nodes",
      `${active.length} of ${nodes.length}`,
      faults.join(", ") || "none is slow",
      faults.length > 0 ? "slow" : "",
    ),
  ];
}
