import { fetchJson, fetchView } from "../api.js";
import { createChartBlock, drawSamples } from "../charts.js";
import { createBlock, createCard, createEditorLink, createElement, formatCompact, updateChildren } from "../dom.js";
import { createWatermarkChart } from "./watermarks.js";
import { createBalanceChart } from "./workers.js";

export function openOverview(_, signal) {
  const banners = createBlock("stack");
  const tiles = createBlock("tiles");
  const [rates, latency, lag] = Array.from({ length: 3 }, createChartBlock);
  const watermarkChart = createWatermarkChart();
  const balanceChart = createBalanceChart();

  async function refresh() {
    const [overview, partitions, tasks, workers] = await Promise.all([
      fetchJson("overview", signal),
      fetchView("watermarks", signal),
      fetchView("tasks", signal),
      fetchView("workers", signal),
    ]);
    const { samples } = overview;
    updateChildren(banners, ...createBanners(overview));
    updateChildren(tiles, ...createTiles(overview), createWorkerTile(workers));
    drawSamples(rates, samples, { records: (sample) => sample.acceptedRate, results: (sample) => sample.outputRate });
    drawSamples(latency, samples, { seconds: getLatencySeconds });
    drawSamples(lag, samples, { records: (sample) => sample.lagRecords });
    watermarkChart.drawPartitions(partitions);
    balanceChart.drawTasks(tasks);
  }

  return {
    elements: [
      banners,
      tiles,
      createBlock(
        "columns",
        createCard("Rate per second", rates),
        createCard("Latency: age of the committed event time, seconds", latency),
        createCard("Lag: unread records", lag),
      ),
      createBlock("columns", watermarkChart.element, balanceChart.element),
    ],
    refresh,
  };
}

function getLatencySeconds({ latencyMillis }) {
  return latencyMillis === null ? null : latencyMillis / 1000;
}

function createBanners({ problems, queryCount }) {
  if (problems.length > 0) {
    return problems.map(({ description, remedy }) =>
      createBlock("banner warning", description, ...(remedy ? createRemedy(remedy) : [])),
    );
  }
  return queryCount > 0
    ? [createBlock("banner success", "All queries are running.")]
    : [createBlock("banner muted", "There is no query that you can read. Run CREATE QUERY on the SQL page.")];
}

function createRemedy(sql) {
  return [":", createElement("pre", {}, sql), createEditorLink(sql, "Open in the SQL editor")];
}

function createWorkerTile(workers) {
  const running = workers.filter((worker) => worker.state !== "failed");
  const roles = [...Map.groupBy(running, (worker) => worker.role)].map(
    ([role, members]) => `${members.length} ${role}`,
  );
  return createCard(
    "Workers",
    createBlock(
      running.length < workers.length ? "figure warning" : "figure",
      `${running.length} of ${workers.length}`,
    ),
    createBlock("muted", roles.join(", ")),
  );
}

function createTiles({ samples, queryCount }) {
  const sample = samples.at(-1) ?? { latencyMillis: null };
  const values = {
    "Records per second": sample.acceptedRate,
    "Results per second": sample.outputRate,
    "Latency, seconds": getLatencySeconds(sample),
    "Late per second": sample.lateRate,
    Queries: queryCount,
  };
  return Object.entries(values).map(([title, value = null]) =>
    createCard(title, createBlock("figure", value === null ? "–" : formatCompact(value))),
  );
}
