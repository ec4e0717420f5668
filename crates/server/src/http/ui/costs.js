// The ranking of panels, users, teams and applications, and the page of one panel.

import {
  abbreviateId,
  createElement,
  createFigure,
  createMeter,
  createSentences,
  createTable,
  formatBytes,
  formatCount,
  formatDuration,
  formatQuantity,
  formatShare,
  formatTime,
  getCheckedValue,
  setContent,
} from "./elements.js";

const REFRESH_DELAY_MILLIS = 10_000;
const SHOWN_ROW_COUNT = 100;
const HEADINGS = { panel: "Panel", user: "User", team: "Team", application: "Application" };
const SELECTION_KEY = "shoal.costs";

/** Restores the search and the choices that this tab had before a reload. */
export function restoreCostSelection() {
  const saved = JSON.parse(sessionStorage.getItem(SELECTION_KEY)) ?? {};
  document.getElementById("search").value = saved.search ?? "";
  for (const input of document.querySelectorAll("#costs [type=radio]")) {
    if (saved[input.name] === input.value) input.checked = true;
  }
}

export function createCostPage() {
  const search = document.getElementById("search").value.trim();
  const choices = ["by", "workload_class", "minutes"].map((name) => [name, getCheckedValue(name)]);
  const selection = { ...Object.fromEntries(choices), search, order: getCheckedValue("order") };
  sessionStorage.setItem(SELECTION_KEY, JSON.stringify(selection));
  const parameters = new URLSearchParams([...choices, ["search", search]].filter(([, value]) => value));
  return {
    id: "costs",
    title: "Costs",
    urls: [`v1/costs?${parameters}`],
    getRefreshDelay: () => REFRESH_DELAY_MILLIS,
    draw(ranking) {
      setContent("ranking", createRankingTable(ranking, getCheckedValue("order")));
      setContent("ranking-note", describeRanking(ranking));
    },
  };
}

export function createPanelPage(fingerprint) {
  return {
    id: "panel",
    title: `Panel ${abbreviateId(fingerprint)}`,
    urls: ["panel", "user"].map((by) => `v1/costs?by=${by}&search=${fingerprint}`),
    getRefreshDelay: () => REFRESH_DELAY_MILLIS,
    draw(panels, users) {
      const panel = panels.rows.find((row) => row.name?.startsWith(fingerprint));
      document.getElementById("panel").hidden = !panel;
      if (!panel) throw new Error(`No query with the fingerprint ${fingerprint} has run in the last hour.`);
      const queries = [["Slowest query", panel.slowest_query_id], ["Latest query", panel.latest_query_id]];
      const createLink = ([label, id]) => createElement("a", { href: `#queries/${id}` }, label);
      setContent("panel-figures", ...createPanelFigures(panel));
      setContent("panel-causes", ...createSentences(panel.causes));
      setContent("panel-title", `Panel ${panel.name}`);
      setContent("panel-links", ...queries.filter(([, id]) => id).map(createLink));
      setContent("panel-sql", panel.sql);
      setContent("panel-users", createRankingTable(users, "compute_micros"));
    },
  };
}

function createPanelFigures({ query_count, error_count, compute_micros, read_bytes, store_bytes, ...panel }) {
  const errors = `${formatCount(error_count)} not answered, ${formatCount(panel.running_count)} running`;
  return [
    createFigure("Queries, last hour", formatCount(query_count), errors, error_count > 0 ? "failed" : ""),
    createFigure("p99", formatDuration(panel.p99_micros), `p50 ${formatDuration(panel.p50_micros)}`),
    createFigure("CPU", formatDuration(compute_micros), `${formatMeanCpu({ compute_micros, ...panel })} a query`),
    createFigure("Read", formatBytes(read_bytes), `${formatBytes(store_bytes)} from the store`),
  ];
}

/** A statement that was refused or rejected has no compute time. */
function formatMeanCpu({ compute_micros, accepted_count }) {
  return formatDuration(accepted_count > 0 ? compute_micros / accepted_count : null);
}

function createRankingTable({ by, rows }, orderField) {
  const totalMicros = rows.reduce((sum, row) => sum + row.compute_micros, 0);
  const createShare = ({ compute_micros: micros }) => createMeter(formatShare(micros / totalMicros), micros / totalMicros);
  const createSql = ({ sql }) => sql && createElement("code", { title: sql }, sql);
  const columns = [
    [HEADINGS[by], (row) => createName(by, row.name), by === "panel" ? "" : "fill"],
    ...(by === "panel" ? [["SQL", createSql, "fill"]] : []),
    ["Queries", (row) => formatCount(row.query_count), "number"],
    ["Running", (row) => (row.running_count > 0 ? formatCount(row.running_count) : null), "number"],
    ["Not answered", (row) => (row.error_count > 0 ? formatCount(row.error_count) : null), "number"],
    ["CPU", (row) => formatDuration(row.compute_micros), "number"],
    ["Share of CPU", createShare, "number"],
    ["CPU a query", formatMeanCpu, "number"],
    ["Read", (row) => formatBytes(row.read_bytes), "number"],
    ["From the store", (row) => formatBytes(row.store_bytes), "number"],
    ["p50", (row) => formatDuration(row.p50_micros), "number"],
    ["p99", (row) => formatDuration(row.p99_micros), "number"],
  ];
  const { true: named = [], false: remainder = [] } = Object.groupBy(rows, (row) => row.name !== null);
  named.sort((left, right) => right[orderField] - left[orderField]);
  return createTable(columns, [...named.slice(0, SHOWN_ROW_COUNT), ...remainder], "No such query has run.");
}

function createName(by, name) {
  if (name === null) return createElement("em", {}, "cheaper ones");
  if (by !== "panel") return name || createElement("em", {}, "none");
  return createElement("a", { href: `#panels/${name}` }, createElement("code", {}, abbreviateId(name)));
}

function describeRanking({ start_micros, missing_node_count, rows }) {
  const sentences = [
    `Queries that are running, or have ended since ${formatTime(start_micros)}.`,
    "A panel is all queries with the same SQL apart from literals.",
    rows.length > SHOWN_ROW_COUNT && `Only the first ${SHOWN_ROW_COUNT} rows are shown.`,
    missing_node_count > 0 && `${formatQuantity(missing_node_count, "node")} did not answer.`,
  ];
  return sentences.filter(Boolean).join(" ");
}
