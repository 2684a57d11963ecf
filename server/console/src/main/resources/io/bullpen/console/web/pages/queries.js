import { executeSql, fetchJson, fetchView, quoteIdentifier } from "../api.js";
import { createBlock, createCard, createElement, createStateBadge, createTable, updateChildren } from "../dom.js";
import { createPlanDiagram } from "../plan.js";

export function openQueries(name, signal) {
  return name ? openQuery(name, signal) : openQueryList(signal);
}

function openQueryList(signal) {
  const table = createBlock("scroll");
  const filter = createElement("input", {
    type: "search",
    placeholder: "Filter by name or state",
    oninput: renderRows,
  });
  let queries = [];

  function renderRows() {
    updateChildren(
      table,
      createQueryTable(queries.filter((query) => `${query.name} ${query.state}`.includes(filter.value))),
    );
  }

  async function refresh() {
    queries = await fetchView("queries", signal);
    renderRows();
  }

  return { elements: [createCard("Queries", createBlock("toolbar", filter), table)], refresh };
}

function openQuery(name, signal) {
  const status = createBlock("scroll");
  const definition = createElement("pre");
  const plan = createElement("div");
  const subscription = `SUBSCRIBE ${quoteIdentifier(name)}`;
  const link = createElement("a", { href: `#sql/${encodeURIComponent(subscription)}` }, "Subscribe in the SQL editor");

  async function refresh() {
    const [queries, { sql }, messages] = await Promise.all([
      fetchView("queries", signal),
      fetchJson(`query?${new URLSearchParams({ name })}`, signal),
      Array.fromAsync(executeSql(`EXPLAIN QUERY ${quoteIdentifier(name)}`, signal)),
    ]);
    updateChildren(status, createQueryTable(queries.filter((query) => query.name === name)));
    updateChildren(definition, sql);
    updateChildren(plan, ...createPlanDiagram(messages.flatMap((message) => message.rows ?? []).flat()));
  }

  return {
    elements: [
      createCard("Query", status),
      createCard("Definition", definition, createBlock("toolbar", link)),
      createCard("Plan", plan),
    ],
    refresh,
    intervalMillis: 5000,
  };
}

function createQueryTable(queries) {
  return createTable(
    ["Name", "State", "Partitioning", "Topic", "Committed up to", "Rows", "Detail"],
    queries.map((query) => [
      createElement("a", { href: `#queries/${encodeURIComponent(query.name)}` }, query.name),
      createStateBadge(query.state),
      query.strategy,
      query.topic,
      query.committed_time,
      query.rows,
      query.detail,
    ]),
  );
}
