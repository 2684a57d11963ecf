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
  let records = [];

  function renderRows() {
    const rows = records
      .filter((record) => filter.matchesText(formatRecord(record)))
      .map((record) => [
        record.table,
        record.partition,
        record.offset,
        createBadge(record.reason, record.reason === "late" ? "warning" : "error"),
        record.latenessMillis,
        createBlock("wrapped", record.rawValue ?? "", ...record.fields.flatMap(createField)),
        createBlock("wrapped", record.detail, record.reason === "late" ? ` ${record.watermark}` : ""),
      ]);
    updateChildren(
      table,
      createTable(["Table", "Partition", "Offset", "Reason", "Late by, ms", "Record", "Detail"], rows),
    );
  }

  async function refresh() {
    const [{ samples }, newestRecords] = await Promise.all([
      fetchJson("overview", signal),
      fetchJson("side-outputs", signal),
    ]);
    drawSamples(chart, samples, { late: (sample) => sample.lateRate, rejected: (sample) => sample.rejectedRate });
    records = newestRecords;
    renderRows();
  }

  return {
    elements: [
      createCard("Late and rejected records per second", chart),
      createCard("Newest records", createBlock("toolbar", filter.element), table),
    ],
    refresh,
    intervalMillis: 3000,
  };
}

function createField({ column, text }) {
  return [createElement("span", { className: "muted" }, `${column}=`), `${text} `];
}

function formatRecord({ table, partition, reason, detail, rawValue, fields }) {
  return [
    table,
    `partition=${partition}`,
    reason,
    detail,
    rawValue,
    ...fields.map(({ column, text }) => `${column}=${text}`),
  ].join(" ");
}
