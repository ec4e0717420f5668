// The page of one query.

import { createTimeline } from "./charts.js";
import {
  abbreviateId,
  abbreviateQueryId,
  createBadge,
  createElement,
  createFigure,
  createSentences,
  createTable,
  describeImpairment,
  formatBytes,
  formatCount,
  formatDuration,
  formatQuantity,
  formatThreadUse,
  formatTime,
  setContent,
} from "./elements.js";
import { UnreachableError, fetchDocument } from "./requests.js";
import { describeAbandonment } from "./tables.js";
import { getMeaning } from "./terms.js";

const REFRESH_DELAY_MILLIS = 2000;

/** The last cancel that was not confirmed: its query's ID and a message. */
let failedCancel = null;

export function createQueryPage(queryId) {
  /** The last two reports, between which CPU use is measured. */
  let [previous, latest] = [null, null];
  return {
    id: "query",
    title: `Query ${abbreviateQueryId(queryId)}`,
    urls: [`v1/queries/${queryId}/profile`],
    getRefreshDelay: ({ query }) => (query.state === "running" ? REFRESH_DELAY_MILLIS : null),
    draw(report) {
      if (report !== latest) [previous, latest] = [latest, report];
      drawReport(report, previous?.query);
    },
  };
}

function drawReport(report, earlierQuery) {
  const { query, stages, attempts, attempt_count, profile_error } = report;
  const origin = [
    query.user,
    query.application_name,
    `${query.workload_class} class`,
    formatTime(query.started_at_micros),
    `driver ${abbreviateId(query.driver)}`,
    ...query.tables,
  ];
  const figures = [createElapsedFigure(query, report.is_elapsed_estimated)];
  if (query.usage) figures.push(...createUsageFigures(query, earlierQuery));
  if (!profile_error) figures.push(...createTaskFigures(query, stages));
  setContent("query-figures", ...figures);
  setContent("query-title", `Query ${query.query_id} `, createBadge(query.state));
  const panelLink = createElement("a", { href: `#panels/${query.fingerprint}` }, "Its panel");
  setContent("query-origin", `${origin.filter(Boolean).join(" · ")} · `, panelLink);
  const impairments = report.impaired_periods.map((period) => `Its driver ${describeImpairment(period)}.`);
  const causes = [describeAbandonment(query), ...report.causes, ...impairments];
  setContent("query-causes", ...createSentences(causes.filter(Boolean)));
  const button = document.getElementById("cancel");
  button.hidden = query.state !== "running";
  button.onclick = () => cancelQuery(query.query_id);
  const hasFailedCancel = failedCancel?.queryId === query.query_id && query.state !== "cancelled";
  setContent("cancel-error", hasFailedCancel ? failedCancel.message : "");
  setContent("query-sql", query.sql);
  setContent("query-error", query.error ? `${query.error.kind}: ${query.error.message}` : "");
  setContent("profile-error", profile_error?.message ?? "");
  for (const section of document.querySelectorAll(".profile")) section.hidden = profile_error !== null;
  if (profile_error) return;
  const omission = `${formatCount(attempts.length)} of ${formatCount(attempt_count)} attempts`;
  setContent("timeline-note", attempts.length < attempt_count ? omission : "");
  setContent("timeline", createTimeline(report, document.getElementById("timeline").clientWidth));
  setContent("stages", createStageTable(stages), createPlans(stages));
}

async function cancelQuery(queryId) {
  try {
    await fetchDocument(`v1/queries/${queryId}`, { method: "DELETE" });
    failedCancel = null;
  } catch (error) {
    const reason = error instanceof UnreachableError ? "this node did not answer" : error.message;
    failedCancel = { queryId, message: `The cancel failed: ${reason}` };
  }
  if (location.hash.endsWith(queryId)) setContent("cancel-error", failedCancel?.message ?? "");
}

function createElapsedFigure({ elapsed_micros, row_count, takeover_count }, isEstimated) {
  const result = row_count === null ? "no result" : formatQuantity(row_count, "row");
  const takeovers = takeover_count > 0 ? `, ${formatQuantity(takeover_count, "takeover")}` : "";
  const duration = formatDuration(elapsed_micros) + (isEstimated ? " ± 1 s" : "");
  return createFigure(isEstimated ? "Elapsed, estimated" : "Elapsed", duration, result + takeovers);
}

function createUsageFigures(query, earlierQuery) {
  const { memory_bytes, spill_bytes } = query.usage;
  const storage = `${formatBytes(memory_bytes)} of memory, ${formatBytes(spill_bytes)} spilled`;
  return [
    createFigure("Waits for", query.waiting_for, getMeaning(query.waiting_for)),
    createFigure("Uses now", formatThreadUse(query, earlierQuery), storage),
  ];
}

function createTaskFigures(query, stages) {
  const wonCopyCount = stages.reduce((sum, stage) => sum + stage.won_copy_count, 0);
  const wonCopies = formatQuantity(wonCopyCount, "copy", "copies");
  return [
    createFigure(
      "Compute",
      formatDuration(query.compute_micros),
      `${formatBytes(query.input_bytes)} of input`,
    ),
    createFigure(
      "Finished tasks",
      `${formatCount(query.finished_task_count)} of ${formatCount(query.task_count)}`,
      `on ${formatQuantity(query.node_count, "node")}`,
    ),
    createFigure("Stolen tasks", formatCount(query.stolen_task_count), "taken by idle nodes"),
    createFigure("Copied tasks", formatCount(query.copied_task_count), `${wonCopies} won`),
  ];
}

function createStageTable(stages) {
  // Quantiles are p50, p90, p99 and the maximum.
  const formatRange = (field, formatValue) => (stage) => {
    const values = stage.quantiles?.[field];
    return values && `${formatValue(values[0])} / ${formatValue(values[3])}`;
  };
  const columns = [
    ["Stage", (stage) => stages.indexOf(stage)],
    ["Tasks", (stage) => formatCount(stage.task_count), "number"],
    ["Batches", (stage) => formatCount(stage.batch_count), "number"],
    ["Batch time, p50 / max", formatRange("batch_micros", formatDuration), "number"],
    ["Task time, p50 / max", formatRange("task_compute_micros", formatDuration), "number"],
    ["Task size, p50 / max", formatRange("task_input_bytes", formatBytes), "number"],
    ["Row groups read", ({ reads }) => `${formatCount(reads.read_row_group_count)} of ${formatCount(reads.row_group_count)}`, "number"],
    ["Memory / disk / store", ({ reads }) => [reads.memory_bytes, reads.disk_bytes, reads.store_bytes].map((it) => formatBytes(it)).join(" / "), "number"],
    ["Output rows", (stage) => formatCount(stage.output_row_count), "number"],
    ["Output size", (stage) => formatBytes(stage.output_bytes), "number"],
    ["Hot keys", (stage) => stage.hot_key_count, "number"],
    ["Spilled", (stage) => formatBytes(stage.spilled_bytes), "number"],
  ];
  return createElement("div", { class: "scroll" }, createTable(columns, stages, "No stage ran."));
}

function createPlans(stages) {
  const text = stages.map((stage, index) => `Stage ${index}\n${stage.plan}`).join("\n");
  const summary = createElement("summary", {}, "Plan");
  const details = createElement("details", {}, summary, createElement("pre", {}, text));
  details.open = document.querySelector("#stages details")?.open;
  return details;
}
