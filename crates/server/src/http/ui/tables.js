// The first page's tables of nodes and queries.

import {
  abbreviateId,
  abbreviateQueryId,
  createBadge,
  createElement,
  createMeter,
  createTable,
  formatBytes,
  formatCount,
  formatDuration,
  formatThreadUse,
  formatTime,
  setContent,
} from "./elements.js";
import { fetchDocument } from "./requests.js";

/** `node` is a member or a departure. */
export function getNodeState(node) {
  if (node.last_seen_micros) return node.has_drained ? "drained" : "departed";
  return node.status?.condition ?? "unreachable";
}

/** `previous` is an earlier overview, or null. */
export function createNodeTable(overview, previous) {
  const earlier = new Map(previous?.nodes.map((node) => [node.node_id, node.status]));
  const formatCpu = ({ node_id, status, last_seen_micros, has_lost_history }) => {
    const loss = has_lost_history ? ", history lost" : "";
    if (last_seen_micros) return createElement("span", { class: "wrapped" }, `last seen ${formatTime(last_seen_micros)}${loss}`);
    if (!status || !earlier.get(node_id)) return null;
    const seconds = (overview.now_micros - previous.now_micros) / 1e6;
    const coreCount = (status.cpu_seconds - earlier.get(node_id).cpu_seconds) / seconds;
    return createMeter(`${coreCount.toFixed(1)} cores`, coreCount / status.thread_count);
  };
  const formatMemory = ({ memory_bytes, memory_limit_bytes }) =>
    createMeter(formatBytes(memory_bytes), memory_bytes / memory_limit_bytes);
  const hasZones = overview.nodes.some((node) => node.zone !== null);
  const columns = [
    ["Node", (node) => createElement("code", { title: node.node_id }, abbreviateId(node.node_id))],
    ["State", (node) => createBadge(getNodeState(node))],
    hasZones
      ? ["Zone", (node) => createElement("span", { title: node.peer_address }, node.zone ?? ""), "name"]
      : ["Peer address", (node) => node.peer_address],
    ["Queries", (node) => node.status?.running_query_count, "number"],
    ["CPU", formatCpu, "number"],
    ["Memory", (node) => node.status && formatMemory(node.status), "number"],
  ];
  const isActive = (node) => getNodeState(node) === "active";
  const { true: active = [], false: impaired = [] } = Object.groupBy(overview.nodes, isActive);
  const { departed = [], drained = [] } = Object.groupBy(overview.departures, getNodeState);
  return createTable(columns, [...impaired, ...departed, ...active, ...drained], "");
}

const QUERY_COLUMNS = [
  ["Query", createQueryLink],
  ["State", (query) => createBadge(query.abandoned_after_micros === null ? query.state : "abandoned")],
  ["User", (query) => query.user, "name"],
  ["SQL", (query) => createElement("code", { title: query.sql }, query.sql), "fill"],
  ["Application", ({ application_name: name }) => createElement("span", { title: name }, name), "name"],
  ["Class", (query) => query.workload_class],
  ["Started", (query) => formatTime(query.started_at_micros), "number"],
  ["Elapsed", (query) => formatDuration(query.elapsed_micros), "number"],
];

const WORK_COLUMNS = [
  ["Compute", (query) => formatDuration(query.compute_micros), "number"],
  ["Tasks", createTaskMeter, "number"],
];

export function createRunningTable(queries, previousQueries, emptyText) {
  const earlier = new Map(previousQueries.map((query) => [query.query_id, query]));
  const columns = [
    ...QUERY_COLUMNS.with(1, ["Waits for", (query) => createBadge(query.waiting_for ?? query.state)]),
    ["CPU", (query) => formatThreadUse(query, earlier.get(query.query_id)), "number"],
    ["Memory", (query) => query.usage && formatBytes(query.usage.memory_bytes), "number"],
    ...WORK_COLUMNS,
  ];
  return createTable(columns, queries, emptyText);
}

const ERROR_COLUMN = [
  "Error",
  (query) => (query.error ? `${query.error.kind}: ${query.error.message}` : describeAbandonment(query)),
  "message",
];

export function createFinishedTable(queries, queryColumns = QUERY_COLUMNS) {
  const columns = [
    ...queryColumns,
    ...WORK_COLUMNS,
    ["Stolen", (query) => query.stolen_task_count || null, "number"],
    ["Copied", (query) => query.copied_task_count || null, "number"],
  ];
  return createTable(columns, queries, "No such query finished in the last hour.");
}

export function createSlowestTable(queries) {
  const hasErrors = queries.some((query) => query.error !== null);
  return createFinishedTable(queries, hasErrors ? QUERY_COLUMNS.toSpliced(3, 0, ERROR_COLUMN) : QUERY_COLUMNS);
}

export function createErrorTable(queries) {
  const columns = QUERY_COLUMNS.toSpliced(3, 0, ERROR_COLUMN);
  return createTable(columns, queries, "No statement got an error in the last hour.");
}

export function describeAbandonment({ abandoned_after_micros: micros }) {
  return micros === null ? "" : `The client disconnected after ${formatDuration(micros)}.`;
}

function createCancelButton(nodeId, statementId) {
  const button = createElement("button", { type: "button", "data-id": statementId }, "Cancel");
  button.onclick = async () => {
    const request = fetchDocument(`v1/nodes/${nodeId}/statements/${statementId}`, { method: "DELETE" });
    setContent("planning-error", await request.then(() => "", (error) => `The cancel failed: ${error.message}`));
  };
  return button;
}

/** Only an accepted query has a page. Any other statement links to its panel. */
function createQueryLink({ query_id, state, driver, fingerprint }) {
  if (state === "planning") return createCancelButton(driver, query_id);
  if (["refused", "rejected", "abandoned"].includes(state)) {
    return createElement("a", { href: `#panels/${fingerprint}` }, "Its panel");
  }
  const label = createElement("code", {}, abbreviateQueryId(query_id));
  return createElement("a", { href: `#queries/${query_id}` }, label);
}

function createTaskMeter({ finished_task_count, task_count }) {
  return createMeter(formatCount(task_count), finished_task_count / task_count);
}
