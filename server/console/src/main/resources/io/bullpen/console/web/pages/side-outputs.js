import { fetchJson } from "../api.js";
import { createChartBlock, drawSamples } from "../charts.js";
import { createBadge, createBlock, createCard, createTable, updateChildren } from "../dom.js";

export function openSideOutputs(_, signal) {
  const chart = createChartBlock();
  const table = createBlock("scroll");

  async function refresh() {
    const [{ samples }, records] = await Promise.all([
      fetchJson("overview", signal),
      fetchJson("side-outputs", signal),
    ]);
    drawSamples(chart, samples, { late: (sample) => sample.lateRate, rejected: (sample) => sample.rejectedRate });
    const rows = records.map((record) => [
      record.table,
      record.partition,
      record.offset,
      createBadge(record.reason, record.reason === "late" ? "warning" : "error"),
      record.detail,
      record.watermark,
      record.value,
    ]);
    updateChildren(
      table,
      createTable(["Table", "Partition", "Offset", "Reason", "Detail", "Watermark", "Value"], rows),
    );
  }

  return {
    elements: [createCard("Late and rejected records per second", chart), createCard("Newest records", table)],
    refresh,
    intervalMillis: 3000,
  };
}
