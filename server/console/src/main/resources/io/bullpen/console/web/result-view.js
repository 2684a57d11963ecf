import { isNumeric } from "./api.js";
import { drawChart } from "./charts.js";
import { createBlock, createCard, createElement, updateChildren } from "./dom.js";
import { createCandlestickOption, createLineOption, createResultTable, groupPoints } from "./results.js";

const MAX_ROW_COUNT = 10_000;
const MAX_TABLE_ROW_COUNT = 500;
const SCROLL_TOLERANCE_PIXELS = 20;

/** The newest rows of the last statement that had any, as a table or a chart. */
export class ResultView {
  #columns = [];
  #rows = [];
  #totalRowCount = 0;
  #changed = false;
  #live = false;
  #mode = this.#createSelect("Display", "Table", "Line chart", "Candlestick chart");
  #valueColumn = Object.assign(this.#createSelect("Value column"), { hidden: true });
  #summary = createElement("span", { className: "muted" });
  #table = createElement("div", {
    className: "scroll",
    onscrollend: () => {
      this.#changed ||= this.#live;
    },
  });
  #chart = createElement("div", { className: "chart tall", hidden: true });
  element = createCard(
    "Results",
    createBlock("toolbar", this.#mode, this.#valueColumn, this.#summary),
    this.#table,
    this.#chart,
  );

  startResult(columns, live) {
    this.#live = live;
    this.#columns = columns;
    this.#rows = [];
    this.#totalRowCount = 0;
    this.#changed = true;
    this.#table.replaceChildren();
    this.#valueColumn.replaceChildren(...columns.filter(isNumeric).map(({ name }) => new Option(name, name)));
  }

  appendRows(rows) {
    this.#rows = this.#rows.concat(rows).slice(-MAX_ROW_COUNT);
    this.#totalRowCount += rows.length;
    this.#changed = true;
  }

  renderChanges() {
    if (!this.#changed) {
      return;
    }
    this.#changed = false;
    this.#table.hidden = this.#mode.value !== "Table";
    this.#chart.hidden = !this.#table.hidden || this.#columns.length === 0;
    this.#valueColumn.hidden = this.#mode.value !== "Line chart";
    const note = this.#chart.hidden ? this.#renderTable() : this.#renderChart();
    this.#summary.textContent = `Rows: ${this.#totalRowCount.toLocaleString("en")}. ${note}`;
  }

  #renderTable() {
    const { scrollHeight, scrollTop, clientHeight } = this.#table;
    if (this.#live && scrollHeight - scrollTop - clientHeight > SCROLL_TOLERANCE_PIXELS) {
      return "Scroll to the end to follow new rows.";
    }
    updateChildren(this.#table, createResultTable(this.#columns, this.#rows.slice(-MAX_TABLE_ROW_COUNT)));
    if (this.#live) {
      this.#table.scrollTop = this.#table.scrollHeight;
    }
    return this.#totalRowCount > MAX_TABLE_ROW_COUNT ? `The table shows the last ${MAX_TABLE_ROW_COUNT}.` : "";
  }

  #renderChart() {
    try {
      const pointsByKey = groupPoints(this.#columns, this.#rows);
      const valueIndex = this.#columns.findIndex((column) => column.name === this.#valueColumn.value);
      const option =
        this.#mode.value === "Line chart"
          ? createLineOption(pointsByKey, valueIndex)
          : createCandlestickOption(pointsByKey, this.#columns);
      drawChart(this.#chart, option);
      return option.series.length < pointsByKey.size
        ? `The chart shows ${option.series.length} of ${pointsByKey.size} keys; choose keys with WHERE.`
        : "";
    } catch (error) {
      this.#chart.hidden = true;
      return error.message;
    }
  }

  #createSelect(ariaLabel, ...values) {
    const onchange = () => {
      this.#changed = true;
      this.renderChanges();
    };
    return createElement("select", { ariaLabel, onchange }, ...values.map((value) => new Option(value)));
  }
}
