import { fetchView, parseEpochMillis } from "../api.js";
import { createChartBlock, drawBars } from "../charts.js";
import { createBadge, createBlock, createCard, createTable, updateChildren } from "../dom.js";

/** The lowest watermark of a dataflow delays its output noticeably once it is this far behind. */
const MIN_BLOCKING_MILLIS = 2000;

export function openWatermarks(_, signal) {
  const chart = createWatermarkChart();
  const table = createBlock("scroll");

  async function refresh() {
    const partitions = await fetchView("watermarks", signal);
    chart.drawPartitions(partitions);
    const titles = ["Table", "Dataflow", "Partition", "State", "Watermark", "Unchanged for, ms", "Offset", "Lag"];
    const rows = measureDelays(partitions).map((row) => [
      row.table,
      row.dataflow,
      row.partition,
      row.state && createBadge(row.state, "warning"),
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
    element: createCard(
      "Watermarks: seconds behind the newest partition, or without an advance (amber is blocking or silent)",
      chart,
    ),
    drawPartitions(partitions) {
      const hasSeveralTables = partitions.some((row) => row.table !== partitions[0].table);
      const formatLabel = (row) => (hasSeveralTables ? `${row.table} ${row.partition}` : row.partition);
      const bars = measureDelays(partitions).map((row) => ({
        label: formatLabel(row),
        value: row.delayMillis / 1000,
        color: row.state ? "warning" : "accent",
      }));
      // A partition that several dataflows read has the longest of their bars.
      const barsByLabel = Map.groupBy(bars, (bar) => bar.label);
      drawBars(
        chart,
        [...barsByLabel.values()].map((group) => group.sort((left, right) => right.value - left.value)[0]),
      );
    },
  };
}

/** Adds `delayMillis` and `state`. If all partitions of a dataflow stop together, none is behind another. */
function measureDelays(partitions) {
  return [...Map.groupBy(partitions, (row) => row.dataflow).values()].flatMap((rows) => {
    const newestMillis = Math.max(...rows.filter((row) => row.watermark).map((row) => parseEpochMillis(row.watermark)));
    return rows.map((row) => {
      const delayMillis = Math.max(
        row.watermark ? newestMillis - parseEpochMillis(row.watermark) : 0,
        row.stalled_millis >= MIN_BLOCKING_MILLIS ? row.stalled_millis : 0,
      );
      const isBlocking = row.blocking && delayMillis >= MIN_BLOCKING_MILLIS;
      return { ...row, delayMillis, state: isBlocking ? "blocking" : row.silent ? "silent" : null };
    });
  });
}
