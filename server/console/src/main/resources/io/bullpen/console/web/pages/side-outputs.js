import { fetchJson } from "../api.js";
import { createChartBlock, drawSamples } from "../charts.js";
import {
  createBadge,
  createBlock,
  createCard,
  createElement,
  createFilter,
  createTable,
  updateChildren,
} from "../dom.js";

export function openSideOutputs(_, signal) {
  const chart = createChartBlock();
  const table = createBlock("scroll");
  const filter = createFilter("Filter by table, reason or column=value", renderRows);
  const limitNote = createBlock("muted", "Only the last 200 offsets of each side output are listed and searched.");
  const pauseCheckbox = createElement("input", { type: "checkbox" });
  const pauseNote = createElement("span", { className: "warning" });
  let records = [];

  function renderRows() {
    const rows = records
      .filter((record) => filter.listWords().every((word) => matchesWord(record, word)))
      .map((record) => [
        record.table,
        record.partition,
        record.offset,
        createBadge(record.reason, record.reason === "late" ? "warning" : "error"),
        record.latenessMillis,
        createBlock("wrapped", record.rawValue ?? "", ...record.fields.flatMap(createField)),
        createBlock("wrapped", record.detail, record.reason === "late" ? ` ${record.watermark}` : ""),
        new Date(record.writeEpochMillis).toISOString().slice(0, 23).replace("T", " "),
      ]);
    updateChildren(
      table,
      createTable(["Table", "Partition", "Offset", "Reason", "Late by, ms", "Record", "Detail", "Written"], rows),
    );
  }

  async function refresh() {
    const [{ samples }, newestRecords] = await Promise.all([
      fetchJson("overview", signal),
      fetchJson("side-outputs", signal),
    ]);
    drawSamples(chart, samples, { late: (sample) => sample.lateRate, rejected: (sample) => sample.rejectedRate });
    // An update moves the records down, so a selection would then have the text of another record.
    const selection = getSelection();
    const isPaused = pauseCheckbox.checked || (!selection.isCollapsed && selection.containsNode(table, true));
    updateChildren(pauseNote, isPaused ? "The list is paused; newer records are not shown." : "");
    if (!isPaused) {
      records = newestRecords;
      renderRows();
    }
  }

  return {
    elements: [
      createCard("Late and rejected records per second", chart),
      createCard(
        "Newest records",
        createBlock(
          "toolbar",
          filter.element,
          createElement("label", {}, pauseCheckbox, " Pause"),
          pauseNote,
          limitNote,
        ),
        table,
      ),
    ],
    refresh,
    intervalMillis: 3000,
  };
}

function createField({ column, text }) {
  return [createElement("span", { className: "muted" }, `${column}=`), `${text} `];
}

/** `word` is in lower case. */
function matchesWord({ table, partition, offset, reason, detail, rawValue, fields }, word) {
  if (word === "late" || word === "rejected") {
    return (word === "late") === (reason === "late");
  }
  const terms = [
    ...Object.entries({ table, partition, offset, reason }),
    ...fields.map(({ column, text }) => [column, text]),
  ].map(([name, value]) => `${name}=${value}`.toLowerCase());
  // A word has no spaces, so it can name only the first word of a value, such as the date of a timestamp.
  return /.=./.test(word)
    ? terms.some((term) => `${term} `.startsWith(`${word} `))
    : [...terms, detail, rawValue].join(" ").toLowerCase().includes(word);
}
