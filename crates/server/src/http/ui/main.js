// Shows the page that the URL's fragment names, and refreshes it while it is visible.

import { overviewPage } from "./overview.js";
import { createQueryPage } from "./query.js";

const RETRY_DELAY_MILLIS = 3000;

/** Stops the refreshes of the current page. */
let controller = new AbortController();
let redrawPage = () => {};

/**
 * A page has the `id` of its element, the `url` of its data, `draw(data)`, and
 * `getRefreshDelay(data)`, which returns milliseconds, or null if the data is final.
 */
async function showPage() {
  controller.abort();
  const { signal } = (controller = new AbortController());
  const queryId = location.hash.match(/^#queries\/([0-9a-f]{32})$/)?.[1];
  const page = queryId ? createQueryPage(queryId) : overviewPage;
  for (const main of document.querySelectorAll("main")) main.hidden ||= main.id !== page.id;

  let delay = 0;
  while (delay !== null && !signal.aborted && !document.hidden) {
    try {
      const data = await fetchDocument(page.url, signal);
      document.getElementById(page.id).hidden = false;
      redrawPage = () => page.draw(data);
      redrawPage();
      showError(null);
      delay = page.getRefreshDelay(data);
    } catch (error) {
      if (!signal.aborted) showError(error.message);
      delay = RETRY_DELAY_MILLIS;
    }
    await new Promise((resolve) => setTimeout(resolve, delay));
  }
}

async function fetchDocument(url, signal) {
  // A page's own URL may hold credentials, which `fetch` refuses.
  const response = await fetch(new URL(url, location.origin + location.pathname), { signal }).catch(
    () => Promise.reject(new Error("This node does not answer. Any other node serves this page.")),
  );
  if (response.ok) return response.json();
  const body = await response.json().catch(() => null);
  throw new Error(body?.error?.message ?? `HTTP status ${response.status}`);
}

function showError(message) {
  const banner = document.getElementById("error");
  banner.textContent = message;
  banner.hidden = message === null;
}

addEventListener("hashchange", showPage);
document.addEventListener("visibilitychange", showPage);
addEventListener("resize", () => redrawPage());
addEventListener("change", () => redrawPage());
showPage();
