import { isNumeric } from "./api.js";
import { clearChart, drawChart } from "./charts.js";
import { createBlock, createCard, createElement, formatCount, updateChildren } from "./dom.js";
import {
  createCandlestickOption,
  createLineOption,
  createResultTable,
  describeTimeColumn,
  findTimeIndex,
  groupPoints,
  identifiesRows,
  isDefaultKey,
} from "./results.js";

const MAX_ROW_COUNT = 10_000;
const MAX_TABLE_ROW_COUNT = 500;
const MAX_FINITE_TABLE_ROW_COUNT = 1000;
const SCROLL_TOLERANCE_PIXELS = 20;
const MIN_LIVE_TABLE_PIXELS = 160;
const BOTTOM_MARGIN_PIXELS = 32;

/** The last result of a script, as a table or a chart: the last rows of a subscription, or else the first rows. */
export class ResultView {
  #columns = [];
  #rows = [];
  #totalRowCount = 0;
  #changed = false;
  #live = false;
  /** One of "running", "complete" and "incomplete". */
  #state = "complete";
  #origin = "";
  #precedesFailure = false;
  #keyIndexes = new Set();
  /** The default keys that the user has not confirmed, and that the rows may still show to be row IDs. */
  #assumedKeyIndexes = new Set();
  #numericIndexes = [];
  #keyColumns = createElement("span", { hidden: true });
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
    createBlock("toolbar", this.#mode, this.#valueColumn, this.#keyColumns, this.#summary),
    this.#table,
    this.#chart,
  );

  clearResult() {
    this.startResult([], false);
    this.endResult(true);
  }

  startResult(columns, live, origin = "") {
    this.#origin = origin;
    this.#precedesFailure = false;
    this.#table.style.maxHeight = "";
    this.#state = "running";
    this.#live = live;
    this.#columns = columns;
    this.#rows = [];
    this.#totalRowCount = 0;
    this.#changed = true;
    this.#table.replaceChildren();
    clearChart(this.#chart);
    const timeIndex = findTimeIndex(columns);
    const indexes = [...columns.keys()].filter(
      (index) =>
        index !== timeIndex && columns[index].type !== "TIMESTAMP" && columns[index].name !== "bullpen_position",
    );
    this.#keyIndexes = new Set(indexes.filter((index) => isDefaultKey(columns, index)));
    this.#assumedKeyIndexes = new Set(this.#keyIndexes);
    this.#keyColumns.replaceChildren("Key columns:", ...indexes.map((index) => this.#createKeyCheckbox(index)));
    this.#numericIndexes = indexes.filter((index) => isNumeric(columns[index]));
    this.#valueColumn.replaceChildren(...this.#numericIndexes.map((index) => new Option(columns[index].name)));
    this.#valueColumn.selectedIndex = this.#numericIndexes.findIndex((index) => !this.#keyIndexes.has(index));
  }

  /** Has no effect on a result that has already ended. */
  endResult(complete) {
    if (this.#state === "running") {
      this.#state = complete ? "complete" : "incomplete";
      this.#changed = true;
      this.renderChanges();
    }
  }

  /** Marks a complete result as that of a statement before the failed one. */
  reportFailure() {
    this.#precedesFailure = this.#state === "complete" && this.#columns.length > 0;
    this.#changed = true;
    this.renderChanges();
  }

  appendRows(rows) {
    this.#rows = this.#limitRows(this.#rows.concat(rows), MAX_ROW_COUNT);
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
    this.#keyColumns.hidden = this.#chart.hidden;
    const notes = this.#chart.hidden ? [this.#renderTable()] : this.#renderChart();
    this.#summary.className = this.#state === "incomplete" || this.#precedesFailure ? "warning" : "muted";
    this.#summary.textContent = [
      `Rows: ${formatCount(this.#totalRowCount)}.`,
      this.#describeState(),
      ...notes,
      this.#origin,
    ]
      .filter(Boolean)
      .join(" ");
  }

  #describeState() {
    if (this.#precedesFailure) {
      return "A later statement has failed, and these are not its rows.";
    }
    if (this.#live) {
      return this.#state === "running" ? "" : "The subscription has stopped; later rows are missing.";
    }
    return {
      running: "The statement is still running.",
      incomplete: "The result is incomplete, because the statement did not finish.",
    }[this.#state];
  }

  #limitRows(rows, maxCount) {
    return this.#live ? rows.slice(-maxCount) : rows.slice(0, maxCount);
  }

  #describeLimit(subject, rowCount) {
    return rowCount < this.#totalRowCount
      ? `${subject} the ${this.#live ? "last" : "first"} ${formatCount(rowCount)}.`
      : "";
  }

  #renderTable() {
    const { scrollHeight, scrollTop, clientHeight } = this.#table;
    if (this.#live && scrollHeight - scrollTop - clientHeight > SCROLL_TOLERANCE_PIXELS) {
      return "Scroll to the end to follow new rows.";
    }
    const rows = this.#limitRows(this.#rows, this.#live ? MAX_TABLE_ROW_COUNT : MAX_FINITE_TABLE_ROW_COUNT);
    updateChildren(this.#table, createResultTable(this.#columns, rows));
    if (this.#live) {
      const freePixels = innerHeight - (this.#table.getBoundingClientRect().top + scrollY) - BOTTOM_MARGIN_PIXELS;
      this.#table.style.maxHeight = `${Math.max(MIN_LIVE_TABLE_PIXELS, freePixels)}px`;
      this.#table.scrollTop = this.#table.scrollHeight;
    }
    return this.#describeLimit("The table shows", rows.length);
  }

  #renderChart() {
    try {
      for (const index of this.#assumedKeyIndexes) {
        if (identifiesRows(this.#columns, this.#rows, index)) {
          this.#toggleKey(index);
          this.#keyColumns.querySelector(`input[value="${index}"]`).checked = false;
        }
      }
      const keyIndexes = [...this.#columns.keys()].filter((index) => this.#keyIndexes.has(index));
      const pointsByKey = groupPoints(this.#columns, this.#rows, keyIndexes);
      const { notes, ...option } =
        this.#mode.value === "Line chart"
          ? createLineOption(pointsByKey, this.#columns, this.#numericIndexes[this.#valueColumn.selectedIndex])
          : createCandlestickOption(pointsByKey, this.#columns);
      drawChart(this.#chart, option);
      return [
        this.#describeLimit("The chart uses", this.#rows.length),
        describeTimeColumn(this.#columns, this.#rows),
        ...notes,
      ];
    } catch (error) {
      this.#chart.hidden = true;
      return [error.message];
    }
  }

  #redrawResult() {
    clearChart(this.#chart);
    this.#changed = true;
    this.renderChanges();
  }

  #toggleKey(index) {
    this.#assumedKeyIndexes.delete(index);
    if (!this.#keyIndexes.delete(index)) {
      this.#keyIndexes.add(index);
    }
  }

  #createKeyCheckbox(index) {
    const onchange = () => {
      this.#toggleKey(index);
      this.#redrawResult();
    };
    const checkbox = createElement("input", {
      type: "checkbox",
      value: index,
      checked: this.#keyIndexes.has(index),
      onchange,
    });
    return createElement("label", {}, " ", checkbox, this.#columns[index].name);
  }

  #createSelect(ariaLabel, ...values) {
    const onchange = () => this.#redrawResult();
    return createElement("select", { ariaLabel, onchange }, ...values.map((value) => new Option(value)));
  }
}
