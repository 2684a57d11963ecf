import { createBlock, formatCompact, formatCount } from "./dom.js";

/** The colors of the lines after the first five, which have those of the page. */
const EXTRA_COLORS = ["#ffffff", "#20e3f0", "#c6f24e", "#ff5fd2", "#c4703a", "#4a5cff", "#7d8a5c"];

const MAX_TOOLTIP_LINE_COUNT = 12;

const charts = new Map();
const resizeObserver = new ResizeObserver((entries) => {
  for (const { target } of entries) {
    charts.get(target).resize();
  }
});

export function getColor(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();
}

function createTheme() {
  const textStyle = { color: getColor("muted") };
  const lineStyle = { color: getColor("border") };
  const axis = {
    axisLine: { lineStyle },
    axisTick: { show: false },
    axisLabel: { ...textStyle, hideOverlap: true },
    splitLine: { lineStyle },
  };
  const [rising, falling] = ["success", "error"].map(getColor);
  return {
    color: [...["accent", "success", "secondary", "warning", "error"].map(getColor), ...EXTRA_COLORS],
    legend: {
      textStyle,
      pageTextStyle: textStyle,
      pageIconColor: getColor("text"),
      pageIconInactiveColor: lineStyle.color,
    },
    candlestick: { itemStyle: { color: rising, borderColor: rising, color0: falling, borderColor0: falling } },
    categoryAxis: axis,
    timeAxis: axis,
    valueAxis: axis,
  };
}

export function createChartBlock() {
  return createBlock("chart");
}

/** Draws or updates the chart in `element`, which must be in the document. */
export function drawChart(element, option) {
  if (!charts.has(element)) {
    charts.set(element, globalThis.echarts.init(element, createTheme(), { renderer: "svg" }));
    resizeObserver.observe(element);
  }
  const defaults = {
    animation: false,
    useUTC: true,
    grid: { left: 8, right: 16, top: 30, bottom: 4, containLabel: true },
    legend: {
      type: "scroll",
      show: option.series.length > 1,
      right: 0,
      icon: "roundRect",
      itemHeight: 4,
      itemWidth: 14,
    },
    tooltip: {
      trigger: "axis",
      className: "tooltip",
      formatter: createTooltip,
      confine: true,
      backgroundColor: getColor("border"),
      borderWidth: 0,
      textStyle: { color: getColor("text") },
    },
  };
  charts.get(element).setOption({ ...defaults, ...option }, { replaceMerge: ["series", "xAxis", "yAxis"] });
}

/** Shows the `description` of each data item. The library's own tooltips round values and parse names as markup. */
function createTooltip(items) {
  const lines = items.slice(0, MAX_TOOLTIP_LINE_COUNT).map(({ data }) => createBlock("", data.description));
  return createBlock("", ...lines, items.length > lines.length ? `and ${items.length - lines.length} more` : "");
}

/** Discards the series of the chart in `element`, and which of them the user has hidden. */
export function clearChart(element) {
  charts.get(element)?.dispose();
  charts.delete(element);
  resizeObserver.unobserve(element);
}

/** `gettersByName` has, for each line, the function from a sample to its value. */
export function drawSamples(element, samples, gettersByName) {
  drawChart(element, {
    xAxis: createTimeAxis(),
    yAxis: createCountAxis(),
    series: Object.entries(gettersByName).map(([name, getValue]) => ({
      ...createLineSeries(
        name,
        samples.map((sample) => ({
          value: [sample.epochMillis, getValue(sample)],
          description: `${new Date(sample.epochMillis).toISOString().slice(11, 19)} ${name}: ${formatFigure(getValue(sample))}`,
        })),
      ),
      areaStyle: { opacity: 0.1 },
    })),
  });
}

function formatFigure(value) {
  return value === null ? "unknown" : formatCount(value);
}

/** A bar is `{ label, value, color? }`. */
export function drawBars(element, bars) {
  const data = bars.map(({ label, value, color = "accent" }) => ({
    value,
    description: `${label}: ${formatFigure(value)}`,
    itemStyle: { color: getColor(color) },
  }));
  drawChart(element, {
    xAxis: { type: "category", data: bars.map((bar) => bar.label) },
    yAxis: createCountAxis(),
    series: [{ type: "bar", barMaxWidth: 36, barMinHeight: 3, data }],
  });
}

export function createTimeAxis() {
  return { type: "time", splitNumber: 3, axisLabel: { formatter: " {HH}:{mm}:{ss} " } };
}

function createCountAxis() {
  return { type: "value", splitNumber: 4, axisLabel: { formatter: formatCompact } };
}

export function createLineSeries(name, data) {
  return { type: "line", name, data, showSymbol: data.length === 1 };
}

export function disposeCharts() {
  resizeObserver.disconnect();
  for (const chart of charts.values()) {
    chart.dispose();
  }
  charts.clear();
}
