import { executeSql, isNumeric } from "../api.js";
import { drawChart } from "../charts.js";
import { createBlock, createCard, createElement, updateChildren } from "../dom.js";
import { createCandlestickOption, createLineOption, createResultTable, groupPoints } from "../results.js";

const MAX_ROW_COUNT = 10_000;
const MAX_TABLE_ROW_COUNT = 500;

/** Kept in memory only, because a statement can contain a password. */
let draftSql = "";

/** The newest rows of the last statement that had any, as a table or a chart. */
class ResultView {
  #columns = [];
  #rows = [];
  #totalRowCount = 0;
  #changed = false;
  #mode = this.#createSelect("Display", "Table", "Line chart", "Candlestick chart");
  #valueColumn = Object.assign(this.#createSelect("Value column"), { hidden: true });
  #summary = createElement("span", { className: "muted" });
  #table = createBlock("scroll");
  #chart = createElement("div", { className: "chart tall", hidden: true });
  element = createCard(
    "Results",
    createBlock("toolbar", this.#mode, this.#valueColumn, this.#summary),
    this.#table,
    this.#chart,
  );

  startResult(columns) {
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
    updateChildren(this.#table, createResultTable(this.#columns, this.#rows.slice(-MAX_TABLE_ROW_COUNT)));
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

/** Any site can link here, so `initialSql` runs only when the user asks. */
export function openEditor(initialSql, pageSignal) {
  const result = new ResultView();
  const messages = createElement("div", { className: "scroll", role: "log" });
  let scriptController = new AbortController();
  const editor = createElement("textarea", {
    ariaLabel: "SQL",
    rows: 6,
    spellcheck: false,
    placeholder: "SHOW QUERIES",
    value: initialSql || draftSql,
    oninput: () => {
      draftSql = editor.value;
    },
    onkeydown: (event) => {
      if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
        runScript();
      }
    },
  });
  const runButton = createElement("button", { className: "primary", onclick: runScript }, "Run");
  const stopButton = createElement("button", { disabled: true, onclick: () => scriptController.abort() }, "Stop");

  async function runScript() {
    scriptController.abort();
    const controller = new AbortController();
    scriptController = controller;
    const signal = AbortSignal.any([pageSignal, controller.signal]);
    messages.replaceChildren();
    result.startResult([]);
    stopButton.disabled = false;
    try {
      await showMessages(executeSql(editor.value, signal));
    } catch (error) {
      if (!signal.aborted) {
        showError(error);
      }
    }
    stopButton.disabled ||= scriptController === controller;
  }

  async function showMessages(script) {
    let resultStarted = false;
    for await (const { columns, rows, notice, tag } of script) {
      if (rows) {
        if (!resultStarted) {
          result.startResult(columns);
        }
        resultStarted = true;
        result.appendRows(rows);
      } else if (notice) {
        messages.append(createBlock("warning", notice));
      } else {
        resultStarted = false;
        messages.append(createBlock("success", tag));
      }
    }
  }

  function showError({ message, position }) {
    messages.append(createBlock("error", message));
    if (position > 0) {
      editor.focus();
      editor.setSelectionRange(position - 1, position);
    }
  }

  const hint = createElement(
    "span",
    { className: "muted" },
    "Ctrl+Enter runs the script. SUBSCRIBE name shows a query's results live.",
  );
  return {
    elements: [
      createCard("SQL", editor, createBlock("toolbar", runButton, stopButton, hint), messages),
      result.element,
    ],
    refresh: () => result.renderChanges(),
    intervalMillis: 300,
  };
}
