import { fetchView } from "../api.js";
import { createBlock, createCard, createElement, createTable, formatCompact, updateChildren } from "../dom.js";

const PHASES = ["source", "watermark", "compute", "exchange", "commit"];

export function openLatency(_, signal) {
  const cards = createBlock("stack");

  async function refresh() {
    const queriesByDataflow = Map.groupBy(await fetchView("latency", signal), (query) => query.dataflow);
    const children = [...queriesByDataflow].map(([dataflow, [first, ...others]]) =>
      createCard(
        `Dataflow ${dataflow}: ${first.name}${others.length > 0 ? ` and ${others.length} more` : ""}`,
        ...createLatencyDetails(first),
      ),
    );
    updateChildren(cards, ...(children.length > 0 ? children : [createBlock("banner muted", "No query runs.")]));
  }

  return { elements: [cards], refresh };
}

/** Shows one row of SHOW LATENCY. */
export function createLatencyDetails(row) {
  const phases = PHASES.map((phase) => {
    const millis = row[`${phase}_millis`];
    const bar = createElement("meter", { ariaLabel: phase });
    bar.setAttribute("value", millis / Math.max(1, row.total_millis));
    return [phase, millis, bar];
  });
  const limits = {
    "Records per second": formatRate(row.records_per_second),
    "Highest rate (estimate)": formatRate(row.max_records_per_second),
    "Slowest worker": row.slowest_worker,
    "Slowest broker": row.slowest_broker && `${row.slowest_broker} (${row.broker_millis} ms)`,
    "Slowest partition": row.slowest_partition,
    "Costliest query": row.costliest_query,
  };
  const tables = [
    createTable(["Phase", "Mean of the last 5 s, ms", "Share"], [...phases, ["total", row.total_millis, null]]),
    createTable(
      ["Limit", "Value"],
      Object.entries(limits).map(([title, value]) => [title, value ?? "–"]),
    ),
  ];
  return [createBlock("columns", ...tables.map((table) => createBlock("scroll", table)))];
}

function formatRate(rate) {
  return rate === null ? null : formatCompact(rate);
}
