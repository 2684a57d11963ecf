import { disposeCharts } from "./charts.js";
import { createElement } from "./dom.js";
import { openEditor } from "./pages/editor.js";
import { openOverview } from "./pages/overview.js";
import { openQueries } from "./pages/queries.js";
import { openSideOutputs } from "./pages/side-outputs.js";
import { openWatermarks } from "./pages/watermarks.js";
import { openWorkers } from "./pages/workers.js";

/**
 * `open(argument, signal)` returns `{ elements, refresh?, intervalMillis? }` for the URL `#page/argument`. The signal
 * aborts when the user leaves the page.
 */
const PAGES = [
  { path: "overview", title: "Overview", open: openOverview },
  { path: "queries", title: "Queries", open: openQueries },
  { path: "watermarks", title: "Watermarks", open: openWatermarks },
  { path: "workers", title: "Workers", open: openWorkers },
  { path: "late", title: "Late records", open: openSideOutputs },
  { path: "sql", title: "SQL", open: openEditor },
];

/** A paused or unreachable coordinator neither answers a request nor refuses it. */
const ANSWER_TIMEOUT_SECONDS = 3;

let pageController = new AbortController();

function showPage() {
  pageController.abort();
  pageController = new AbortController();
  disposeCharts();
  showFailure("");

  const [path, argument = ""] = location.hash.slice(1).split("/");
  const current = PAGES.find((page) => page.path === path) ?? PAGES[0];
  const links = PAGES.map((page) =>
    createElement("a", { href: `#${page.path}`, ariaCurrent: page === current ? "page" : null }, page.title),
  );
  const view = current.open(decodeURIComponent(argument), pageController.signal);
  document.querySelector("nav").replaceChildren(...links);
  document.querySelector("main").replaceChildren(...view.elements);
  refreshUntilAborted(view, pageController.signal);
}

async function refreshUntilAborted({ refresh, intervalMillis = 1000 }, signal) {
  while (refresh && !signal.aborted) {
    if (!document.hidden) {
      const requestTime = new Date().toISOString().slice(11, 19);
      const timeout = setTimeout(
        () => signal.aborted || showFailure(`the coordinator has not answered since ${requestTime}`),
        ANSWER_TIMEOUT_SECONDS * 1000,
      );
      try {
        await refresh();
        showFailure("");
      } catch (error) {
        showFailure(signal.aborted ? "" : error.message);
      } finally {
        clearTimeout(timeout);
      }
    }
    await new Promise((resolve) => setTimeout(resolve, intervalMillis));
  }
}

function showFailure(cause) {
  const textContent = cause && `This page is not up to date: ${cause}`;
  Object.assign(document.querySelector("#failure"), { textContent, hidden: !cause });
}

addEventListener("hashchange", showPage);
showPage();
