// The first page: latency, nodes and queries.

import { createLatencyChart } from "./charts.js";
import {
  abbreviateId,
  createBadge,
  createElement,
  createFigure,
  createMeter,
  createTable,
  formatBytes,
  formatCount,
  formatDuration,
  formatTime,
  setContent,
} from "./elements.js";

/** Each refresh sends one request to every node, so a larger cluster is refreshed less often. */
const MIN_REFRESH_DELAY_MILLIS = 2000;
const REFRESH_DELAY_MILLIS_PER_NODE = 20;

/** The last two overviews, between which CPU use is measured. */
let [previous, latest] = [null, null];

const DEPARTURE_RETENTION_MICROS = 600e6;

/** The nodes that this page saw leave the cluster, each with its `departed_at_micros`. */
let departedNodes = [];

export const overviewPage = {
  id: "overview",
  title: "Cluster",
  url: "v1/overview",
  getRefreshDelay: ({ nodes }) =>
    Math.max(MIN_REFRESH_DELAY_MILLIS, REFRESH_DELAY_MILLIS_PER_NODE * nodes.length),
  draw: drawOverview,
};

function recordOverview(overview) {
  [previous, latest] = [latest, overview];
  const { nodes, now_micros } = overview;
  const memberIds = new Set(nodes.map((node) => node.node_id));
  departedNodes = [...departedNodes, ...(previous?.nodes ?? [])]
    .filter((node) => !memberIds.has(node.node_id))
    .map((node) => ({ departed_at_micros: now_micros, ...node, status: null }))
    .filter((node) => now_micros - node.departed_at_micros < DEPARTURE_RETENTION_MICROS);
}

function drawOverview(overview) {
  if (overview !== latest) recordOverview(overview);
  const workloadClass = getSelection("class");
  const minutes = overview.minutes.filter((minute) => minute.workload_class === workloadClass);
  const currentMinute = Math.floor(overview.now_micros / 60e6);
  const version = overview.nodes.find((node) => node.node_id === overview.node_id)?.status?.version;
  const chartWidth = document.getElementById("latency").clientWidth;

  setContent("serving-node", `Node ${abbreviateId(overview.node_id)} · ${version ?? ""}`);
  setContent("totals", ...createTotals(overview, minutes, currentMinute, workloadClass));
  const objective = getObjective(overview, workloadClass);
  setContent("latency", createLatencyChart(minutes, currentMinute, chartWidth, objective));
  setContent("nodes", createNodeTable(overview));
  setContent("running", createQueryTable(overview.running, "No query is running."));
  const finished = overview[getSelection("finished")];
  setContent("finished", createQueryTable(finished, "No such query finished in the last hour."));
}

function getSelection(name) {
  return document.querySelector(`input[name=${name}]:checked`).value;
}

function getNodeState(node) {
  if (node.departed_at_micros) return "departed";
  return node.status?.condition ?? "unreachable";
}

/** Returns the latency objective in microseconds, or null if the class has none. */
function getObjective(overview, workloadClass) {
  return workloadClass === "dashboard" ? overview.dashboard_objective_micros : null;
}

function createTotals(overview, minutes, currentMinute, workloadClass) {
  const { nodes } = overview;
  const complete = minutes.find((minute) => minute.unix_minute === currentMinute - 1);
  const minute = complete ?? minutes.find((minute) => minute.unix_minute === currentMinute);
  const period = complete ? "last minute" : "this minute";
  const worst = Math.max(...minutes.map((minute) => minute.p99_micros ?? 0), 0) || null;
  const failureCount = minute?.failure_count ?? 0;
  const refusalCount = minute?.refusal_count ?? 0;
  const objective = getObjective(overview, workloadClass);
  const isAboveObjective = objective !== null && minute?.p99_micros > objective;
  const warning = isAboveObjective ? `above the objective of ${formatDuration(objective)}; ` : "";
  const sumStatuses = (field) => nodes.reduce((sum, node) => sum + (node.status?.[field] ?? 0), 0);
  const { active = [], ...others } = Object.groupBy(nodes, getNodeState);
  const faults = Object.entries(others).map(([state, group]) => `${group.length} ${state}`);
  if (departedNodes.length > 0) faults.push(`${departedNodes.length} departed`);
  return [
    createFigure(
      `p99 of ${workloadClass}s, ${period}`,
      formatDuration(minute?.p99_micros),
      `${warning}${formatDuration(worst)} in the hour's worst minute`,
      isAboveObjective ? "slow" : "",
    ),
    createFigure(
      `Queries of ${workloadClass}s, ${period}`,
      formatCount((minute?.success_count ?? 0) + failureCount + refusalCount),
      `${formatCount(failureCount)} failed, ${formatCount(refusalCount)} refused`,
      failureCount + refusalCount > 0 ? "failed" : "",
    ),
    createFigure(
      "Running queries",
      formatCount(sumStatuses("running_query_count")),
      `on ${formatCount(sumStatuses("thread_count"))} threads`,
    ),
    createFigure(
      "Active nodes",
      `${active.length} of ${nodes.length}`,
      faults.join(", ") || "none is slow",
      faults.length > 0 ? "slow" : "",
    ),
  ];
}

function createNodeTable(overview) {
  const earlier = new Map(previous?.nodes.map((node) => [node.node_id, node.status]));
  const formatCpu = ({ node_id, status }) => {
    if (!status || !earlier.get(node_id)) return null;
    const seconds = (overview.now_micros - previous.now_micros) / 1e6;
    const coreCount = (status.cpu_seconds - earlier.get(node_id).cpu_seconds) / seconds;
    return createMeter(`${coreCount.toFixed(1)} cores`, coreCount / status.thread_count);
  };
  const formatState = (node) => {
    const time = node.departed_at_micros ? ` by ${formatTime(node.departed_at_micros)}` : "";
    return createElement("span", {}, createBadge(getNodeState(node)), time);
  };
  const formatMemory = ({ memory_bytes, memory_limit_bytes }) =>
    createMeter(formatBytes(memory_bytes), memory_bytes / memory_limit_bytes);
  const columns = [
    ["Node", (node) => createElement("code", { title: node.node_id }, abbreviateId(node.node_id))],
    ["State", formatState],
    ["Peer address", (node) => node.peer_address],
    ["Queries", (node) => node.status?.running_query_count, "number"],
    ["CPU", formatCpu, "number"],
    ["Memory", (node) => node.status && formatMemory(node.status), "number"],
  ];
  const isActive = (node) => getNodeState(node) === "active";
  const nodes = overview.nodes.toSorted((left, right) => isActive(left) - isActive(right));
  return createTable(columns, [...departedNodes, ...nodes], "");
}

function createQueryTable(queries, emptyText) {
  const createLink = ({ query_id }) => {
    const label = createElement("code", {}, abbreviateId(query_id));
    return createElement("a", { href: `#queries/${query_id}` }, label);
  };
  const formatTasks = ({ finished_task_count, task_count }) =>
    createMeter(formatCount(task_count), finished_task_count / task_count);
  const columns = [
    ["Query", createLink],
    ["State", (query) => createBadge(query.state)],
    ["User", (query) => query.user, "name"],
    ["Class", (query) => query.workload_class],
    ["SQL", (query) => createElement("code", { title: query.sql }, query.sql), "fill"],
    ["Started", (query) => formatTime(query.started_at_micros), "number"],
    ["Elapsed", (query) => formatDuration(query.elapsed_micros), "number"],
    ["Tasks", formatTasks, "number"],
    ["Stolen", (query) => query.stolen_task_count || null, "number"],
    ["Copied", (query) => query.copied_task_count || null, "number"],
  ];
  return createTable(columns, queries, emptyText);
}
