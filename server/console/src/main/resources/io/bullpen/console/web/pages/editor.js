import { executeSql } from "../api.js";
import { createCatalogPanel } from "../catalog-panel.js";
import { createBlock, createCard, createElement } from "../dom.js";
import { ResultView } from "../result-view.js";
import { createSqlInput, locateCharacter } from "../sql-input.js";

/** Any site can link here, so `initialSql` runs only when the user asks. */
export function openEditor(initialSql, pageSignal) {
  const result = new ResultView();
  const messages = createElement("div", { className: "scroll", role: "log" });
  const interruptionNote = createElement("div", { className: "warning", role: "status" });
  const input = createSqlInput(initialSql, runScript);
  const catalog = createCatalogPanel(input.replaceText);
  let statementCount = 0;
  let statementCountAtLoad;
  let runningScript;
  // `detail` is 2 for the second click of a double click, before which a short script has already ended.
  const runButton = createElement(
    "button",
    { className: "primary", onclick: ({ detail }) => detail > 1 || runScript() },
    "Run",
  );
  const stopButton = createElement(
    "button",
    { disabled: true, onclick: () => runningScript.controller.abort() },
    "Stop",
  );

  async function runScript() {
    const script = { sql: input.getText(), controller: new AbortController() };
    if (script.sql === runningScript?.sql) {
      return;
    }
    runningScript?.controller.abort();
    setRunningScript(script);
    const signal = AbortSignal.any([pageSignal, script.controller.signal]);
    messages.replaceChildren();
    result.startResult([], false);
    try {
      await showMessages(executeSql(script.sql, signal));
    } catch (error) {
      if (!signal.aborted) {
        showError(script.sql, error);
      }
    }
    if (runningScript === script) {
      setRunningScript(undefined);
    }
  }

  function setRunningScript(script) {
    runningScript = script;
    stopButton.disabled = !script;
    interruptionNote.textContent = "";
  }

  async function showMessages(script) {
    let shownColumns;
    let live = false;
    for await (const { columns, rows, notice, tag, subscription, interruption } of script) {
      interruptionNote.textContent = interruption ? `Reconnecting to continue after the last row: ${interruption}` : "";
      live ||= Boolean(subscription);
      if (rows) {
        // A subscription can resume with the columns of a replacement.
        if (shownColumns !== JSON.stringify(columns)) {
          shownColumns = JSON.stringify(columns);
          result.startResult(columns, live);
        }
        result.appendRows(rows);
      } else if (notice) {
        messages.append(createBlock("warning", notice));
      } else if (tag) {
        shownColumns = undefined;
        statementCount++;
        messages.append(createBlock("success", tag));
      }
    }
  }

  function showError(sql, { message, position }) {
    const character = position > 0 && locateCharacter(sql, position - 1);
    messages.append(
      createBlock("error", character ? `Line ${character.line}, column ${character.column}: ` : "", message),
    );
    if (character && sql === input.getText()) {
      input.selectCharacter(character);
    }
  }

  async function refresh() {
    result.renderChanges();
    const count = statementCount;
    if (count !== statementCountAtLoad) {
      await catalog.loadRelations(pageSignal);
      statementCountAtLoad = count;
    }
  }

  const hint = createElement("span", { className: "muted" }, "Ctrl+Enter runs the script.");
  const editor = createCard(
    "SQL",
    input.element,
    createBlock("toolbar", runButton, stopButton, hint),
    messages,
    interruptionNote,
  );
  return {
    elements: [createBlock("editor-layout", createBlock("stack", editor, result.element), catalog.element)],
    refresh,
    intervalMillis: 300,
  };
}
