// Builds elements and formats values. A string becomes a text node, and is never parsed as markup.

import { getMeaning } from "./terms.js";

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(shape, attributes, children);
}

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** By ID, the latest children of the elements whose update is deferred. */
const deferredContents = new Map();
/** A click is lost if its element is replaced or moved between the press and the release. */
let isControlPressed = false;

function applyDeferredContents() {
  for (const [id, children] of [...deferredContents]) setContent(id, ...children);
}

document.addEventListener("selectionchange", applyDeferredContents);
document.addEventListener("pointerdown", ({ target }) => (isControlPressed = !!target.closest("a, button")));
for (const type of ["pointerup", "pointercancel", "contextmenu", "dragend"]) {
  document.addEventListener(type, () => {
    isControlPressed = false;
    // The click follows this event.
    setTimeout(applyDeferredContents);
  });
}

/** Keeps the focus on the equivalent control, and defers a change while the content is in use. */
export function setContent(id, ...children) {
  const [element, selection] = [document.getElementById(id), getSelection()];
  const isSelected = !selection.isCollapsed && element.contains(selection.anchorNode);
  const text = children.map((child) => child.textContent ?? child).join("");
  const isPaused = isSelected && text !== element.textContent;
  const isDeferred = isSelected || isControlPressed;
  if (isDeferred) deferredContents.set(id, children);
  else deferredContents.delete(id);
  element.classList.toggle("paused", isPaused);
  document.getElementById("paused").hidden = !document.querySelector(".paused");
  if (isDeferred) return;
  const focused = element.querySelector(":focus");
  element.replaceChildren(...children);
  if (!focused) return;
  const controls = [...element.querySelectorAll(focused.tagName)];
  controls.find((control) => control.isEqualNode(focused))?.focus({ preventScroll: true });
}

/** Each of `columns` is a heading, a function from a row to its cell, and an optional class. */
export function createTable(columns, rows, emptyText) {
  if (rows.length === 0) return createElement("p", { class: "empty" }, emptyText);
  const createRow = (tag, getContent) => {
    const createCell = (column) =>
      createElement(tag, { class: column[2] ?? "" }, getContent(column));
    return createElement("tr", {}, ...columns.map(createCell));
  };
  const body = rows.map((row) => createRow("td", ([, formatCell]) => formatCell(row) ?? ""));
  const head = createElement("thead", {}, createRow("th", ([heading]) => heading));
  return createElement("table", {}, head, createElement("tbody", {}, ...body));
}

export function createFigure(label, value, note, noteClass = "") {
  return createElement(
    "div",
    {},
    createElement("dt", {}, label),
    createElement("dd", { class: "value" }, value),
    createElement("dd", { class: `note ${noteClass}` }, note),
  );
}

export function createSentences(sentences) {
  return sentences.map((sentence) => createElement("p", {}, sentence));
}

export function getCheckedValue(name) {
  return document.querySelector(`input[name=${name}]:checked`).value;
}

export function createBadge(state) {
  return createElement("span", { class: `badge ${state}`, title: getMeaning(state) }, state);
}

export function createMeter(label, fraction) {
  const bar = createElement("span", {});
  bar.style.width = `${100 * Math.min(fraction || 0, 1)}%`;
  return createElement("span", {}, label, createElement("span", { class: "meter" }, bar));
}

export function abbreviateId(id) {
  return id.slice(0, 8);
}

/** The queries that share a manifest differ only in their index, which is bits 31 to 34 of the ID. */
export function abbreviateQueryId(id) {
  const index = (BigInt(`0x${id}`) >> 31n) & 15n;
  return index > 0n ? `${abbreviateId(id)}.${index}` : abbreviateId(id);
}

export function formatCount(count) {
  return count.toLocaleString("en-US");
}

export function formatQuantity(count, noun, pluralNoun = `${noun}s`) {
  return `${formatCount(count)} ${count === 1 ? noun : pluralNoun}`;
}

/** Returns the threads that `query` has occupied on average since its `earlier` state, if any. */
export function formatThreadUse(query, earlier) {
  const getIncrease = (field) => Math.max(query[field] - (earlier?.[field] ?? 0), 0);
  return `${(getIncrease("compute_micros") / (getIncrease("elapsed_micros") || 1)).toFixed(1)} cores`;
}

/** The name of each outcome, and the field of a period's summary that counts it. */
export const OUTCOMES = [
  ["succeeded", "success_count"],
  ["failed", "failure_count"],
  ["refused", "refusal_count"],
  ["cancelled", "cancellation_count"],
  ["abandoned", "abandonment_count"],
];

export function formatOutcomes(period) {
  return OUTCOMES.map(([name, field]) => `${formatCount(period?.[field] ?? 0)}\u00a0${name}`).join(", ");
}

export function countQueries(period) {
  return OUTCOMES.reduce((sum, [, field]) => sum + (period?.[field] ?? 0), 0);
}

export function formatShare(fraction) {
  return (fraction || 0).toLocaleString("en-US", { style: "percent", maximumSignificantDigits: 2 });
}

export function describeImpairment({ node_id, impairment, start_micros, end_micros }, nowMicros = Infinity) {
  const [start, end] = [start_micros, Math.min(end_micros, nowMicros)].map((micros) => formatTime(micros));
  return `${abbreviateId(node_id)} was ${impairment} between ${start} and ${end}`;
}

export function formatDuration(micros) {
  if (micros == null) return "–";
  if (micros < 999_500) return `${formatSignificant(micros / 1e3)} ms`;
  if (micros < 600e6) return `${formatSignificant(micros / 1e6)} s`;
  return `${formatSignificant(micros / 60e6)} min`;
}

export function formatBytes(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const index = Math.floor(Math.log2(Math.max(byteCount, 1)) / 10);
  return `${formatSignificant(byteCount / 1024 ** index)} ${units[index]}`;
}

export function formatTime(unixMicros, timeStyle = "medium") {
  return new Date(unixMicros / 1e3).toLocaleTimeString("en-GB", { timeStyle });
}

function formatSignificant(value) {
  return String(Number(value.toPrecision(3)));
}
