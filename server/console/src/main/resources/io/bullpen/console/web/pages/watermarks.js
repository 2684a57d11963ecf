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
      row.blocking || row.silent ? createBadge(row.blocking ? "blocking" : "silent", "warning") : null,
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
    element: createCard("Watermarks: seconds behind the newest partition (amber is blocking or silent)", chart),
    drawPartitions(partitions) {
      const dataflows = [...Map.groupBy(partitions, (row) => row.dataflow).values()];
      const hasSeveralTables = partitions.some((row) => row.table !== partitions[0].table);
      const formatLabel = (row) => (hasSeveralTables ? `${row.table} ${row.partition}` : row.partition);
      const bars = dataflows.flatMap((rows) => createBars(rows, formatLabel));
      // A partition that several dataflows read has the longest of their bars.
      const barsByLabel = Map.groupBy(bars, (bar) => bar.label);
      drawBars(
        chart,
        [...barsByLabel.values()].map((group) => group.sort((left, right) => right.value - left.value)[0]),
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
    color: row.blocking || row.silent ? "warning" : "accent",
  }));
}
