import { fetchJson, quoteIdentifier } from "./api.js";
import { createBlock, createCard, createElement, createFilter } from "./dom.js";

const CREATE_STREAM_SQL = `CREATE TABLE trades (
  symbol VARCHAR, price DECIMAL(18, 4), trade_time TIMESTAMP(6),
  WATERMARK FOR trade_time AS trade_time - INTERVAL '0.2' SECOND
) WITH ('topic' = 'trades', 'format' = 'json')  -- an existing Kafka topic`;

const EXPENSIVE_QUERIES_SQL = `SELECT name, owner, estimated_cpu_percent, state_bytes, rows_per_second
FROM bullpen_queries
ORDER BY estimated_cpu_percent DESC NULLS LAST LIMIT 10`;

/** Lists the relations with their columns, and examples that use them. `onChoose` receives the SQL of an example. */
export function createCatalogPanel(onChoose) {
  const examples = createBlock("toolbar");
  const list = createBlock("scroll relations");
  const createButton = (title, sql) => createElement("button", { onclick: () => onChoose(sql) }, title);
  const filter = createFilter("Filter by name or kind", applyFilter);
  let shownJson;

  function applyFilter() {
    for (const details of list.querySelectorAll("details")) {
      details.hidden = !filter.matchesText(details.firstChild.textContent);
    }
  }

  function createDetails({ name, kind, columns }) {
    const id = `relation-${name}`;
    return createElement(
      "details",
      { id, open: document.getElementById(id)?.open },
      createElement("summary", {}, ...createLabel(name, kind)),
      ...columns.map((column) => createBlock("", ...createLabel(column.name, column.type))),
      createButton("Select rows", formatPreview(name)),
    );
  }

  return {
    element: createBlock(
      "stack",
      createCard("Examples", examples),
      createCard("Tables, views and queries", createBlock("toolbar", filter.element), list),
    ),
    async loadRelations(signal) {
      const relations = await fetchJson("relations", signal);
      const json = JSON.stringify(relations);
      if (json === shownJson) {
        return;
      }
      shownJson = json;
      const details = relations.map(createDetails);
      examples.replaceChildren(...listExamples(relations).map(([title, sql]) => createButton(title, sql)));
      list.replaceChildren(...(details.length > 0 ? details : ["There is no table that you can read."]));
      applyFilter();
    },
  };
}

function createLabel(name, note) {
  return [name, " ", createElement("span", { className: "muted" }, note)];
}

function listExamples(relations) {
  const [stream, query] = ["stream", "query"].map((kind) => relations.find((relation) => relation.kind === kind));
  return [
    stream ? ["Preview a stream", formatPreview(stream.name)] : ["Create a stream", CREATE_STREAM_SQL],
    stream && ["Create a query", formatCountingQuery(stream)],
    query && ["Watch live results", `SUBSCRIBE ${quoteIdentifier(query.name)}`],
    query && ["Find expensive queries", EXPENSIVE_QUERIES_SQL],
  ].filter(Boolean);
}

function formatPreview(name) {
  return `SELECT * FROM ${quoteIdentifier(name)} LIMIT 10`;
}

function formatCountingQuery({ name, timeColumn }) {
  return `CREATE QUERY IF NOT EXISTS records_per_second AS
SELECT window_start, COUNT(*) AS record_count
FROM TUMBLE(TABLE ${quoteIdentifier(name)}, DESCRIPTOR(${quoteIdentifier(timeColumn)}), INTERVAL '1' SECOND)
GROUP BY window_start, window_end;
SUBSCRIBE records_per_second`;
}
