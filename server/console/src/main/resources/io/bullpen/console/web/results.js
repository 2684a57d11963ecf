import { isNumeric, parseEpochMillis } from "./api.js";
import { createLineSeries, createTimeAxis } from "./charts.js";
import { createElement, createTable, formatCount } from "./dom.js";

const MAX_SERIES_COUNT = 12;
const MAX_CANDLE_COUNT = 200;
const MILLIS_PER_DAY = 86_400_000;

/** In the order in which the chart library expects the values. */
const CANDLE_WORDS = ["open", "close", "low", "high"];

export function createResultTable(columns, rows) {
  return createTable(
    columns.map((column) => column.name),
    rows.map((row) => row.map((cell) => cell ?? createElement("i", { className: "muted" }, "NULL"))),
    (index) => isNumeric(columns[index]),
  );
}

/** Returns true if the column at `index` identifies a series, unless the user chooses otherwise. */
export function isDefaultKey(columns, index) {
  const { name, type } = columns[index];
  if (type === "INT" || type === "BIGINT") {
    const [timeIndex, lastNumericIndex] = [findTimeIndex(columns), columns.findLastIndex(isNumeric)];
    return /(^|_)(id|key)$/i.test(name) ? index < lastNumericIndex : index < timeIndex && timeIndex < lastNumericIndex;
  }
  return type === "VARCHAR" || (type === "DATE" && index !== findTimeIndex(columns));
}

/** Returns true if the column at `index` is a number like `trade_id`, which differs in every row, although their times differ too. */
export function identifiesRows(columns, rows, index) {
  const countValues = (columnIndex) => new Set(rows.map((row) => row[columnIndex])).size;
  return (
    isNumeric(columns[index]) &&
    rows.length > 2 &&
    countValues(index) === rows.length &&
    2 * countValues(findTimeIndex(columns)) > rows.length
  );
}

/** Returns a function from a time to its label, which has the date unless all `times` lie within 24 hours. */
function createTimeFormatter(columns, times) {
  const spansDays = Math.max(...times) - Math.min(...times) >= MILLIS_PER_DAY;
  const [start, end] = columns[findTimeIndex(columns)].type === "DATE" ? [0, 10] : spansDays ? [0, 16] : [11, 19];
  return (epochMillis) => new Date(epochMillis).toISOString().slice(start, end).replace("T", " ");
}

export function findTimeIndex(columns) {
  const types = columns.map((column) => column.type);
  return types.indexOf(types.includes("TIMESTAMP") ? "TIMESTAMP" : "DATE");
}

/** Different values have different texts, also when several are joined. */
function formatKeyCell(text) {
  if (text === null) {
    return "NULL";
  }
  return /^(NULL)?$|[\s,']/.test(text) ? `'${text.replaceAll("'", "''")}'` : text;
}

/** Returns a map from the values at `keyIndexes` to their `{ time, epochMillis, row }` points, in time order. */
export function groupPoints(columns, rows, keyIndexes) {
  const timeIndex = findTimeIndex(columns);
  if (timeIndex < 0) {
    throw new Error("A chart needs a TIMESTAMP column.");
  }
  const points = rows
    .filter((row) => row[timeIndex] !== null)
    .map((row) => ({ time: row[timeIndex], epochMillis: parseEpochMillis(row[timeIndex]), row }))
    .sort((left, right) => (left.time > right.time) - (left.time < right.time));
  return Map.groupBy(points, ({ row }) => keyIndexes.map((index) => formatKeyCell(row[index])).join(", "));
}

function describePoint(key, { time, row }, columns, valueIndexes) {
  const values = valueIndexes.map((index) => `${columns[index].name}=${row[index] ?? "NULL"}`);
  return [time, key, ...values].filter(Boolean).join(values.length > 1 ? "\n" : " ");
}

/** Returns notes on the points of the drawn `keys` that a reader of the chart cannot see or tell apart. */
function listPointNotes(pointsByKey, keys, valueIndexes) {
  const countPoints = (predicate) => keys.flatMap((key) => pointsByKey.get(key).filter(predicate)).length;
  const repeatedCount = countPoints(({ time }, index, points) => time === points[index - 1]?.time);
  const nonFiniteCount = countPoints(({ row }) =>
    valueIndexes.some((index) => !Number.isFinite(Number.parseFloat(row[index]))),
  );
  const hasLines = [...pointsByKey.values()].some((points) => points.length > 1);
  return [
    keys.length < pointsByKey.size &&
      `The chart shows ${keys.length} of ${pointsByKey.size} keys; ${hasLines ? "choose keys with WHERE" : "each has one row, so clear a key column"}.`,
    repeatedCount > 0 &&
      `Rows that repeat a time in their series: ${formatCount(repeatedCount)}; check the key columns.`,
    nonFiniteCount > 0 && `Rows without a finite value are omitted: ${formatCount(nonFiniteCount)}.`,
  ];
}

/** Returns a chart of the column at `valueIndex`, with one line per key, and `notes` on what it shows. */
export function createLineOption(pointsByKey, columns, valueIndex) {
  if (valueIndex === undefined) {
    throw new Error("A line chart needs a numeric column.");
  }
  const keys = [...pointsByKey.keys()].sort().slice(0, MAX_SERIES_COUNT);
  const series = keys.map((key) =>
    createLineSeries(
      key,
      pointsByKey.get(key).map((point) => ({
        value: [point.epochMillis, parseFiniteNumber(point.row[valueIndex])],
        description: describePoint(key, point, columns, [valueIndex]),
      })),
    ),
  );
  const notes = listPointNotes(pointsByKey, keys, [valueIndex]);
  const times = series.flatMap(({ data }) => data.map(({ value }) => value[0]));
  const formatTime = createTimeFormatter(columns, times);
  const minInterval = columns[findTimeIndex(columns)].type === "DATE" ? MILLIS_PER_DAY : undefined;
  const xAxis = { ...createTimeAxis(), minInterval, axisLabel: { formatter: (time) => ` ${formatTime(time)} ` } };
  return { xAxis, yAxis: { type: "value", scale: true }, series, notes };
}

function parseFiniteNumber(text) {
  const value = Number.parseFloat(text);
  return Number.isFinite(value) ? value : Number.NaN;
}

/** Prefers four names that differ only in the words of CANDLE_WORDS. Otherwise each word must be in exactly one name. */
function findCandleIndexes(columns) {
  const candidates = CANDLE_WORDS.map((word) =>
    columns.flatMap((column, index) => {
      const parts = column.name.toLowerCase().split("_");
      return isNumeric(column) && parts.includes(word)
        ? [{ index, pattern: parts.with(parts.indexOf(word), "*").join("_") }]
        : [];
    }),
  );
  for (const { pattern } of candidates[0]) {
    const matches = candidates.map((group) => group.find((candidate) => candidate.pattern === pattern));
    if (matches.every(Boolean)) {
      return matches.map(({ index }) => index);
    }
  }
  if (candidates.some((group) => group.length !== 1)) {
    throw new Error(
      "A candlestick chart needs numeric columns with open, high, low and close in their names, one for each word.",
    );
  }
  return candidates.map(([{ index }]) => index);
}

/** Returns a chart of the first key, and `notes` on what it shows. */
export function createCandlestickOption(pointsByKey, columns) {
  const indexes = findCandleIndexes(columns);
  const keys = [...pointsByKey.keys()].sort().slice(0, 1);
  const [key] = keys;
  const allPoints = pointsByKey.get(key) ?? [];
  const points = allPoints.slice(-MAX_CANDLE_COUNT);
  const times = points.map((point) => point.epochMillis);
  const data = points.map((point) => ({
    value: indexes.map((index) => parseFiniteNumber(point.row[index])),
    description: describePoint(key, point, columns, indexes),
  }));
  return {
    xAxis: { type: "category", data: times.map(createTimeFormatter(columns, times)) },
    yAxis: { type: "value", scale: true },
    legend: { show: true, right: 0 },
    series: [{ type: "candlestick", name: key, barMaxWidth: 18, data }],
    notes: [
      `Columns: ${indexes.map((index) => columns[index].name).join(", ")}.`,
      points.length < allPoints.length &&
        `The chart shows the latest ${points.length} of ${formatCount(allPoints.length)} candles.`,
      ...listPointNotes(pointsByKey, keys, indexes),
    ],
  };
}

/** Names the column of the time axis, and counts the rows in which it is NULL. */
export function describeTimeColumn(columns, rows) {
  const timeIndex = findTimeIndex(columns);
  const nullCount = rows.filter((row) => row[timeIndex] === null).length;
  const omission = nullCount > 0 ? ` Rows without a time are omitted: ${formatCount(nullCount)}.` : "";
  return `Time: ${columns[timeIndex].name}.${omission}`;
}
