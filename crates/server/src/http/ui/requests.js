// Requests to the node that served the page, and the banner for their errors.

import { createElement, setContent } from "./elements.js";

const REQUEST_TIMEOUT_MILLIS = 8000;
const PROBE_TIMEOUT_MILLIS = 2000;
const SUGGESTED_NODE_COUNT = 3;

/** The HTTP addresses to suggest if this node stops answering. */
let otherAddresses = [];

export class UnreachableError extends Error {}

export function setOtherNodes(nodes) {
  otherAddresses = nodes.slice(0, SUGGESTED_NODE_COUNT).map((node) => node.status.http_address);
}

/** A page's own URL may hold credentials, which `fetch` refuses. */
function resolveUrl(path) {
  return new URL(path, location.origin + location.pathname);
}

/** Unlike the requests for a query, this one needs no store. */
function isNodeAnswering() {
  const request = fetch(resolveUrl("ui/logo.svg"), { signal: AbortSignal.timeout(PROBE_TIMEOUT_MILLIS) });
  return request.then((response) => response.ok, () => false);
}

/** `options` are those of `fetch`. The timeout includes the response's body. */
export async function fetchDocument(url, options) {
  const timeout = new AbortController();
  const timer = setTimeout(() => timeout.abort(), REQUEST_TIMEOUT_MILLIS);
  const signal = AbortSignal.any([timeout.signal, options.signal].filter(Boolean));
  let response, body;
  try {
    response = await fetch(resolveUrl(url), { ...options, signal });
    body = await (response.ok ? response.json() : response.json().catch(() => null));
  } catch {
    if (timeout.signal.aborted && url.startsWith("v1/queries/") && (await isNodeAnswering())) {
      throw new Error("The node answers, but the ledger's object store has not, so the query's state is unknown.");
    }
    throw new UnreachableError("This node does not answer, so the figures below are out of date.");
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
