import { fetchView, parseEpochMillis } from "../api.js";
import { createChartBlock, drawBars } from "../charts.js";
import { createBadge, createBlock, createCard, createTable, updateChildren } from "../dom.js";

export function openWatermarks(_, signal) {
  const chart = createWatermarkChart();
  const table = createBlock("scroll");

  async function refresh() {
    const partitions = await fetchView("watermarks", signal);
    chart.drawPartitions(partitions);
    const titles = ["Table", "Dataflow", "Partition", "State", "Watermark", "Unchanged for, ms", "Offset", "Lag"];
    const rows = partitions.map((row) => [
      row.table,
      row.dataflow,
      row.partition,
      row.blocking ? createBadge("blocking", "warning") : null,
      row.watermark ?? "none",
      row.stalled_millis,
      row.offset,
      row.lag,
    ]);
    updateChildren(table, createTable(titles, rows));
  }

  return { elements: [chart.element, createCard("Partitions", table)], refresh };
}

export function createWatermarkChart() {
  const chart = createChartBlock();
  return {
    element: createCard("Watermarks: seconds behind the newest partition (amber is blocking)", chart),
    drawPartitions(partitions) {
      const dataflows = [...Map.groupBy(partitions, (row) => row.dataflow).values()];
      const formatLabel = (row) => (dataflows.length > 1 ? `${row.table} ${row.partition}` : row.partition);
      drawBars(
        chart,
        dataflows.flatMap((rows) => createBars(rows, formatLabel)),
      );
    },
  };
}

function createBars(partitions, formatLabel) {
  const newestMillis = Math.max(
    ...partitions.filter((row) => row.watermark).map((row) => parseEpochMillis(row.watermark)),
  );
  return partitions.map((row) => ({
    label: formatLabel(row),
    value: (row.watermark ? newestMillis - parseEpochMillis(row.watermark) : row.stalled_millis) / 1000,
    color: row.blocking ? "warning" : "accent",
  }));
}
