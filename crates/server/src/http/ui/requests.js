// Requests to the node that served the page, and the banner for their errors.

import { createElement, setContent } from "./elements.js";

const REQUEST_TIMEOUT_MILLIS = 8000;
const SUGGESTED_NODE_COUNT = 3;

/** The HTTP addresses to suggest if this node stops answering. */
let otherAddresses = [];

export class UnreachableError extends Error {
  isTimeout = false;
}

export function setOtherNodes(nodes) {
  otherAddresses = nodes.slice(0, SUGGESTED_NODE_COUNT).map((node) => node.status.http_address);
}

/** `options` are those of `fetch`. The timeout includes the response's body. */
export async function fetchDocument(url, options) {
  const timeout = new AbortController();
  const timer = setTimeout(() => timeout.abort(), REQUEST_TIMEOUT_MILLIS);
  const signal = AbortSignal.any([timeout.signal, options.signal].filter(Boolean));
  let response, body;
  try {
    // A page's own URL may hold credentials, which `fetch` refuses.
    const base = location.origin + location.pathname;
    response = await fetch(new URL(url, base), { ...options, signal });
    body = await (response.ok ? response.json() : response.json().catch(() => null));
  } catch {
    const error = new UnreachableError("This node does not answer, so the figures below are out of date.");
    throw Object.assign(error, { isTimeout: timeout.signal.aborted });
  } finally {
    clearTimeout(timer);
  }
  if (response.ok) return body;
  throw new Error(body?.error?.message ?? `HTTP status ${response.status}`);
}

/** Null removes the banner. */
export function showError(error) {
  const createLink = (address) =>
    createElement("a", { href: `//${address}/${location.hash}` }, address);
  const advice = [" Any other node serves this page. ", ...otherAddresses.map(createLink)];
  setContent("error", error?.message ?? "", ...(error instanceof UnreachableError ? advice : []));
  document.getElementById("error").hidden = error === null;
}
