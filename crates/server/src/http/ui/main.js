// Shows the page that the URL's fragment names, and refreshes it while it is visible.

import { createCostPage, createPanelPage, restoreCostSelection } from "./costs.js";
import { enableDetails } from "./details.js";
import { fetchDocument, showError } from "./requests.js";
import { expandQueryId, overviewPage } from "./overview.js";
import { createQueryPage } from "./query.js";

const RETRY_DELAY_MILLIS = 3000;
const SEARCH_DELAY_MILLIS = 300;
const QUERY_ID_LENGTH = 32;

/** Stops the refreshes of the current page. */
let controller = new AbortController();
let redrawPage = () => {};
let shownFragment = null;
let searchTimer;

/**
 * A page has the `id` of its element, a `title`, the `urls` of its documents, `draw(...documents)`, and
 * `getRefreshDelay(...documents)`, which returns milliseconds, or null if they are final.
 */
function selectPage() {
  const [, name, id] = location.hash.match(/^#(costs|panels|queries)(?:\/([0-9a-f]{4,32}(?:\.\d+)?))?$/) ?? [];
  if (name === "costs") return createCostPage();
  if (name === "panels" && id) return createPanelPage(id);
  if (name !== "queries" || !id) return overviewPage;
  if (id.length === QUERY_ID_LENGTH) return createQueryPage(id);
  const draw = (overview) => location.replace(`#queries/${expandQueryId(overview, id)}`);
  return { ...overviewPage, id: null, title: `Query ${id}`, draw };
}

async function showPage() {
  controller.abort();
  const { signal } = (controller = new AbortController());
  const page = selectPage();
  if (location.hash !== shownFragment) {
    for (const main of document.querySelectorAll("main")) main.hidden = true;
    getSelection().removeAllRanges();
    [shownFragment, redrawPage] = [location.hash, () => {}];
    document.title = `${page.title} · Shoal`;
  }

  let delay = 0;
  while (delay !== null && !signal.aborted && !document.hidden) {
    try {
      const documents = await Promise.all(page.urls.map((url) => fetchDocument(url, { signal })));
      if (page.id) document.getElementById(page.id).hidden = false;
      redrawPage = () => page.draw(...documents);
      redrawPage();
      showError(null);
      delay = page.getRefreshDelay(...documents);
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
document.getElementById("overview").addEventListener("change", () => redrawPage());
document.getElementById("costs").addEventListener("input", ({ target }) => {
  clearTimeout(searchTimer);
  searchTimer = setTimeout(showPage, target.type === "search" ? SEARCH_DELAY_MILLIS : 0);
});
document.querySelectorAll(".chart").forEach(enableDetails);
restoreCostSelection();
showPage();
