// Shows the page that the URL's fragment names, and refreshes it while it is visible.

import { fetchDocument, showError } from "./requests.js";
import { overviewPage } from "./overview.js";
import { createQueryPage } from "./query.js";

const RETRY_DELAY_MILLIS = 3000;

/** Stops the refreshes of the current page. */
let controller = new AbortController();
let redrawPage = () => {};
let shownUrl = null;

/**
 * A page has the `id` of its element, a `title`, the `url` of its data, `draw(data)`, and
 * `getRefreshDelay(data)`, which returns milliseconds, or null if the data is final.
 */
async function showPage() {
  controller.abort();
  const { signal } = (controller = new AbortController());
  const queryId = location.hash.match(/^#queries\/([0-9a-f]{32})$/)?.[1];
  const page = queryId ? createQueryPage(queryId) : overviewPage;
  if (page.url !== shownUrl) {
    for (const main of document.querySelectorAll("main")) main.hidden = true;
    getSelection().removeAllRanges();
    [shownUrl, redrawPage] = [page.url, () => {}];
    document.title = `${page.title} · Shoal`;
  }

  let delay = 0;
  while (delay !== null && !signal.aborted && !document.hidden) {
    try {
      const data = await fetchDocument(page.url, { signal });
      document.getElementById(page.id).hidden = false;
      redrawPage = () => page.draw(data);
      redrawPage();
      showError(null);
      delay = page.getRefreshDelay(data);
    } catch (error) {
      if (!signal.aborted) showError(error);
      delay = RETRY_DELAY_MILLIS;
    }
    await new Promise((resolve) => setTimeout(resolve, delay));
  }
}

addEventListener("hashchange", showPage);
document.addEventListener("visibilitychange", showPage);
addEventListener("resize", () => redrawPage());
addEventListener("change", () => redrawPage());
showPage();
