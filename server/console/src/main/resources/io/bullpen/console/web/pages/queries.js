import { executeSql, fetchJson, fetchView, quoteIdentifier } from "../api.js";
import {
  createBlock,
  createCard,
  createEditorLink,
  createElement,
  createFilter,
  createStateBadge,
  createTable,
  updateChildren,
} from "../dom.js";
import { createPlanDiagram } from "../plan.js";
import { createLatencyDetails } from "./latency.js";

const TITLES_BY_COLUMN = {
  name: "Name",
  state: "Status",
  owner: "Owner",
  estimated_cpu_percent: "CPU share, % (estimate)",
  state_bytes: "State, bytes",
  rows_per_second: "Rows per second",
  latency_millis: "Latency, ms",
  error_rows: "Errors",
  dataflow: "Dataflow",
  copies: "Copies",
};

const compareText = new Intl.Collator("en", { numeric: true }).compare;

/** Below this utilization, pauses and timer noise outweigh the work of the queries. */
const MIN_RANKED_BUSY_PERCENT = 10;

// These outlast a visit to the page of one query.
let filterText = "";
let order = { column: "name", descending: false };

export function openQueries(name, signal) {
  return name ? openQuery(name, signal) : openQueryList(signal);
}

function openQueryList(signal) {
  const table = createBlock("scroll");
  const filter = createFilter("Filter by name, status or owner", renderRows);
  const shareNote = createBlock("muted");
  let queries = [];
  filter.element.value = filterText;

  function renderRows() {
    filterText = filter.element.value;
    table.replaceChildren(createSortedTable());
  }

  function createSortedTable() {
    const matches = queries.filter((query) => filter.matchesText(`${query.name} ${query.state} ${query.owner}`));
    return createQueryTable(Object.keys(TITLES_BY_COLUMN).map(createSortButton), matches.sort(compareQueries));
  }

  function createSortButton(column) {
    const selected = column === order.column;
    const onclick = () => {
      order = { column, descending: selected ? !order.descending : typeof queries[0]?.[column] !== "string" };
      renderRows();
      document.getElementById(`sort-${column}`).focus();
    };
    const arrow = order.descending ? " ↓" : " ↑";
    return createElement(
      "button",
      { className: "sort", id: `sort-${column}`, onclick },
      TITLES_BY_COLUMN[column],
      selected ? arrow : "",
    );
  }

  async function refresh() {
    const [newQueries, workers] = await Promise.all([fetchView("queries", signal), fetchView("workers", signal)]);
    queries = newQueries;
    updateChildren(shareNote, describeShares(workers));
    updateChildren(table, createSortedTable());
  }

  return { elements: [createCard("Queries", createBlock("toolbar", filter.element, shareNote), table)], refresh };
}

function describeShares(workers) {
  const busyPercent = Math.max(0, ...workers.map((worker) => worker.busy_percent));
  const caveat = busyPercent < MIN_RANKED_BUSY_PERCENT ? " At this load, their order is mostly noise." : "";
  return `CPU shares add up to 100% of the workers' busy time; the busiest worker is ${busyPercent}% busy.${caveat}`;
}

/** A figure that is not measured yet is last in both directions. */
function compareQueries(leftQuery, rightQuery) {
  const [left, right] = [leftQuery[order.column], rightQuery[order.column]];
  if (left === null || right === null) {
    return (left === null) - (right === null);
  }
  return (typeof left === "string" ? compareText(left, right) : left - right) * (order.descending ? -1 : 1);
}

function openQuery(name, signal) {
  const status = createBlock("scroll");
  const details = createElement("div");
  const latency = createElement("div");
  const definition = createElement("pre");
  const plan = createElement("div");
  const link = createEditorLink(`SUBSCRIBE ${quoteIdentifier(name)}`, "Subscribe in the SQL editor");

  async function refresh() {
    const [queries, latencies, { sql }, messages] = await Promise.all([
      fetchView("queries", signal),
      fetchView("latency", signal),
      fetchJson(`query?${new URLSearchParams({ name })}`, signal),
      Array.fromAsync(executeSql(`EXPLAIN QUERY ${quoteIdentifier(name)}`, signal)),
    ]);
    const matches = queries.filter((query) => query.name === name);
    updateChildren(status, createQueryTable(Object.values(TITLES_BY_COLUMN), matches));
    updateChildren(details, ...matches.flatMap(createDetails));
    updateChildren(latency, ...latencies.filter((row) => row.name === name).flatMap(createLatencyDetails));
    updateChildren(definition, sql);
    updateChildren(plan, ...createPlanDiagram(messages.flatMap((message) => message.rows ?? []).flat()));
  }

  return {
    elements: [
      createCard("Query", status, details),
      createCard("Latency", latency),
      createCard("Definition", definition, createBlock("toolbar", link)),
      createCard("Plan", plan),
    ],
    refresh,
    intervalMillis: 5000,
  };
}

function createDetails({ rows, topic, committed_time, detail }) {
  const progress = `${rows.toLocaleString("en")} rows in ${topic}${committed_time ? `, committed up to ${committed_time}` : ""}`;
  return [createElement("p", { className: "muted" }, progress), detail ? createBlock("banner warning", detail) : ""];
}

function createQueryTable(titles, queries) {
  const rows = queries.map((query) => {
    const href = `#queries/${encodeURIComponent(query.name)}`;
    const detailLink = query.detail ? createElement("a", { href, title: query.detail }, " detail") : "";
    const cells = {
      ...query,
      name: createElement("a", { href }, query.name),
      state: createElement("span", {}, createStateBadge(query.state), detailLink),
    };
    return Object.keys(TITLES_BY_COLUMN).map((column) => cells[column]);
  });
  return createTable(titles, rows);
}
