import { isNumeric, parseEpochMillis } from "./api.js";
import { createLineSeries, createTimeAxis } from "./charts.js";
import { createElement, createTable } from "./dom.js";

const MAX_SERIES_COUNT = 12;
const MAX_CANDLE_COUNT = 200;

export function createResultTable(columns, rows) {
  return createTable(
    columns.map((column) => column.name),
    rows.map((row) => row.map((cell) => cell ?? createElement("i", { className: "muted" }, "NULL"))),
    (index) => isNumeric(columns[index]),
  );
}

/** Returns a map from the values of the text columns to their `{ epochMillis, row }` points, in time order. */
export function groupPoints(columns, rows) {
  const timeIndex = columns.findIndex((column) => column.type === "TIMESTAMP");
  if (timeIndex < 0) {
    throw new Error("A chart needs a TIMESTAMP column.");
  }
  const points = rows
    .filter((row) => row[timeIndex] !== null)
    .map((row) => ({ epochMillis: parseEpochMillis(row[timeIndex]), row }))
    .sort((left, right) => left.epochMillis - right.epochMillis);
  const isKey = (_, index) => columns[index].type === "VARCHAR" && columns[index].name !== "bullpen_position";
  return Map.groupBy(points, ({ row }) => row.filter(isKey).join(" "));
}

/** Returns a chart of the column at `valueIndex`, with one line per key. */
export function createLineOption(pointsByKey, valueIndex) {
  if (valueIndex < 0) {
    throw new Error("A line chart needs a numeric column.");
  }
  const series = [...pointsByKey.keys()]
    .sort()
    .slice(0, MAX_SERIES_COUNT)
    .map((key) =>
      createLineSeries(
        key,
        pointsByKey.get(key).map(({ epochMillis, row }) => [epochMillis, row[valueIndex]]),
      ),
    );
  return { xAxis: createTimeAxis(), yAxis: { type: "value", scale: true }, series };
}

/** Returns a chart of the first key. */
export function createCandlestickOption(pointsByKey, columns) {
  const indexes = ["open", "close", "low", "high"].map((word) =>
    columns.findIndex((column) => isNumeric(column) && column.name.toLowerCase().split("_").includes(word)),
  );
  if (indexes.includes(-1)) {
    throw new Error("A candlestick chart needs numeric columns with open, high, low and close in their names.");
  }
  const [key] = [...pointsByKey.keys()].sort();
  const points = (pointsByKey.get(key) ?? []).slice(-MAX_CANDLE_COUNT);
  const formatTime = ({ epochMillis }) => new Date(epochMillis).toLocaleTimeString("en-GB", { timeZone: "UTC" });
  const data = points.map(({ row }) => indexes.map((index) => Number.parseFloat(row[index])));
  return {
    xAxis: { type: "category", data: points.map(formatTime) },
    yAxis: { type: "value", scale: true },
    legend: { show: true, right: 0 },
    series: [{ type: "candlestick", name: key, barMaxWidth: 18, data }],
  };
}
