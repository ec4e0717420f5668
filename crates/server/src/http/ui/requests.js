// Requests to the node that served the page, and the banner for their errors.

const REQUEST_TIMEOUT_MILLIS = 8000;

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
    throw new Error("This node does not answer. Any other node serves this page.");
  } finally {
    clearTimeout(timer);
  }
  if (response.ok) return body;
  throw new Error(body?.error?.message ?? `HTTP status ${response.status}`);
}

export function showError(message) {
  const banner = document.getElementById("error");
  banner.textContent = message;
  banner.hidden = message === null;
}
