import { ANSWER_TIMEOUT_SECONDS } from "./api.js";
import { disposeCharts } from "./charts.js";
import { createBlock, createElement } from "./dom.js";
import { openEditor } from "./pages/editor.js";
import { openLatency } from "./pages/latency.js";
import { openOverview } from "./pages/overview.js";
import { openQueries } from "./pages/queries.js";
import { openSideOutputs } from "./pages/side-outputs.js";
import { openWatermarks } from "./pages/watermarks.js";
import { openWorkers } from "./pages/workers.js";
import { takeAbandonmentNote } from "./script-progress.js";

/**
 * `open(argument, signal)` returns `{ elements, refresh?, intervalMillis? }` for the URL `#page/argument`. The signal
 * aborts when the user leaves the page.
 */
const PAGES = [
  { path: "overview", title: "Overview", open: openOverview },
  { path: "queries", title: "Queries", open: openQueries },
  { path: "latency", title: "Latency", open: openLatency },
  { path: "watermarks", title: "Watermarks", open: openWatermarks },
  { path: "workers", title: "Workers", open: openWorkers },
  { path: "late", title: "Late records", open: openSideOutputs },
  { path: "sql", title: "SQL", open: openEditor },
];

let pageController = new AbortController();

function showPage() {
  pageController.abort();
  pageController = new AbortController();
  disposeCharts();
  showFailure("");

  const [path, ...argumentParts] = location.hash.slice(1).split("/");
  const current = PAGES.find((page) => page.path === path) ?? PAGES[0];
  const links = PAGES.map((page) =>
    createElement("a", { href: `#${page.path}`, ariaCurrent: page === current ? "page" : null }, page.title),
  );
  const note = takeAbandonmentNote();
  const view = current.open(decodeArgument(argumentParts.join("/")), pageController.signal);
  document.querySelector("nav").replaceChildren(...links);
  document
    .querySelector("main")
    .replaceChildren(...(note ? [createBlock("banner warning", note)] : []), ...view.elements);
  refreshUntilAborted(view, pageController.signal);
}

/** Unlike `decodeURIComponent`, this keeps a percent sign that starts no escape sequence. */
function decodeArgument(text) {
  return new URLSearchParams(`argument=${text.replace(/[+&]/g, encodeURIComponent)}`).get("argument");
}

async function refreshUntilAborted({ refresh, intervalMillis = 1000 }, signal) {
  while (refresh && !signal.aborted) {
    if (!document.hidden) {
      const requestTime = new Date().toISOString().slice(11, 19);
      const timeout = setTimeout(
        () => signal.aborted || showFailure(`the coordinator has not answered since ${requestTime}`),
        ANSWER_TIMEOUT_SECONDS * 1000,
      );
      const cause = await refresh().then(
        () => "",
        (error) => error.message,
      );
      clearTimeout(timeout);
      if (!signal.aborted) {
        showFailure(cause);
      }
    }
    await waitForNextRefresh(intervalMillis);
  }
}

/** A hidden tab is not refreshed, so it must not wait for the interval once it is visible. */
function waitForNextRefresh(intervalMillis) {
  const { promise, resolve } = Promise.withResolvers();
  setTimeout(resolve, intervalMillis);
  document.addEventListener("visibilitychange", resolve);
  return promise.then(() => document.removeEventListener("visibilitychange", resolve));
}

function showFailure(cause) {
  const textContent = cause && `This page is not up to date: ${cause}`;
  Object.assign(document.querySelector("#failure"), { textContent, hidden: !cause });
}

addEventListener("hashchange", showPage);
showPage();
