import { ANSWER_TIMEOUT_SECONDS, executeSql, fetchJson, fetchView } from "../api.js";
import { createCatalogPanel } from "../catalog-panel.js";
import { createBlock, createCard, createElement } from "../dom.js";
import { ResultView } from "../result-view.js";
import { clearAbandonmentNote, ScriptProgress } from "../script-progress.js";
import { createSqlInput, locateCharacter } from "../sql-input.js";

const RENDER_INTERVAL_MILLIS = 300;

/** Server-sent events have a keepalive this often, and a script's response more often than the timeout needs. */
const EVENT_KEEPALIVE_SECONDS = 5;

/** Any site can link here, so `initialSql` runs only when the user asks. */
export function openEditor(initialSql, pageSignal) {
  const result = new ResultView();
  const messages = createElement("div", { className: "scroll", role: "log" });
  const interruptionNote = createElement("div", { className: "warning", role: "status" });
  const queryStateNote = createElement("div", { className: "warning", role: "status" });
  const input = createSqlInput(initialSql, runScript, (hasSelection) => {
    runButton.textContent = hasSelection ? "Run selection" : "Run";
  });
  const catalog = createCatalogPanel(input.replaceText);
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
    const script = {
      ...input.getScript(),
      controller: new AbortController(),
      lastAnswerMillis: performance.now(),
    };
    if (script.sql === runningScript?.sql) {
      return;
    }
    messages.replaceChildren();
    showWarning(runningScript?.progress.describeInterruption("The previous script was cut short"));
    runningScript?.controller.abort();
    script.progress = new ScriptProgress();
    setRunningScript(script);
    const signal = AbortSignal.any([pageSignal, script.controller.signal]);
    result.clearResult();
    const error = await showMessages(script, signal).catch((failure) => failure);
    if (runningScript !== script || pageSignal.aborted) {
      return;
    }
    if (error && !signal.aborted) {
      showError(script, error);
      result.reportFailure();
    }
    if (error && (signal.aborted || !error.isAnswer)) {
      showWarning(script.progress.describeInterruption("The script was cut short"));
    }
    clearAbandonmentNote();
    result.endResult(false);
    setRunningScript(undefined);
  }

  function showWarning(text) {
    if (text) {
      messages.append(createBlock("warning", text));
      messages.scrollTop = messages.scrollHeight;
    }
  }

  function setRunningScript(script) {
    runningScript = script;
    stopButton.disabled = !script;
    interruptionNote.textContent = "";
    queryStateNote.textContent = "";
  }

  async function showMessages(script, signal) {
    let shownColumns;
    const origin = { statementNumber: 1, statementCount: undefined, earlierResultCount: 0 };
    for await (const message of executeSql(script.sql, signal)) {
      const { columns, rows, notice, tag, subscription, interruption, statementCount } = message;
      script.progress.recordMessage(message);
      if (!interruption) {
        script.lastAnswerMillis = performance.now();
      }
      interruptionNote.textContent = interruption ? `Reconnecting to continue after the last row: ${interruption}` : "";
      origin.statementCount ??= statementCount;
      script.isLive ||= Boolean(subscription);
      script.subscribedQuery ??= subscription?.query;
      if (rows) {
        // A subscription can resume with the columns of a replacement.
        if (shownColumns !== JSON.stringify(columns)) {
          shownColumns = JSON.stringify(columns);
          result.startResult(columns, script.isLive, describeOrigin(origin));
        }
        result.appendRows(rows);
      } else if (notice) {
        showWarning(notice);
      } else if (statementCount === 0) {
        showWarning("There is no statement to run.");
      } else if (tag) {
        origin.statementNumber++;
        origin.earlierResultCount += shownColumns ? 1 : 0;
        shownColumns = undefined;
        result.endResult(true);
        messages.append(createBlock("success", tag));
      }
    }
  }

  function showError({ sql, text, offset }, { message, position }) {
    const character = position > 0 && locateCharacter(text, offset + position - 1);
    messages.append(
      createBlock("error", character ? `Line ${character.line}, column ${character.column}: ` : "", message),
    );
    messages.scrollTop = messages.scrollHeight;
    // A selection must stay, or the next run would include the statements around it.
    if (character && sql === text && text === input.getScript().sql) {
      input.moveCaret(character);
    }
  }

  async function refresh() {
    await catalog.loadRelations(pageSignal);
    // The coordinator sends keepalives while a script runs.
    const timeoutSeconds = ANSWER_TIMEOUT_SECONDS + (runningScript?.isLive ? EVENT_KEEPALIVE_SECONDS : 0);
    if (runningScript && performance.now() - runningScript.lastAnswerMillis > timeoutSeconds * 1000) {
      throw new Error("the coordinator does not answer on the connection of the running script");
    }
    // The keepalives continue while a subscription waits for Kafka.
    const [outage] = runningScript ? await fetchJson("log-outages", pageSignal) : [];
    if (outage) {
      throw new Error(outage);
    }
    if (runningScript?.subscribedQuery) {
      await showQueryState(runningScript);
    }
  }

  async function showQueryState(script) {
    // A standby sends rows, but only the leader knows the state of their query.
    const text = await fetchView("queries", pageSignal).then(
      (queries) => describeState(queries.find(({ name }) => name === script.subscribedQuery)),
      (error) => `The state of the query is unknown: ${error.message}`,
    );
    // An assignment of the same text would clear the user's selection.
    if (script === runningScript && text !== queryStateNote.textContent) {
      queryStateNote.textContent = text;
    }
  }

  const renderTimer = setInterval(() => document.hidden || result.renderChanges(), RENDER_INTERVAL_MILLIS);
  pageSignal.addEventListener("abort", () => clearInterval(renderTimer));

  const hint = createElement(
    "span",
    { className: "muted" },
    "Ctrl+Enter runs the selected text, or else the whole script.",
  );
  const editor = createCard(
    "SQL",
    input.element,
    createBlock("toolbar", runButton, stopButton, input.restoreButton, hint),
    messages,
    interruptionNote,
    queryStateNote,
  );
  return {
    elements: [createBlock("editor-layout", createBlock("stack", editor, result.element), catalog.element)],
    refresh,
  };
}

function describeState(query) {
  return query && query.state !== "running" ? `The query ${query.name} is ${query.state}: ${query.detail}` : "";
}

function describeOrigin({ statementNumber, statementCount, earlierResultCount }) {
  const omission =
    earlierResultCount > 0
      ? ` Earlier results are not shown: ${earlierResultCount}; select a statement to run it alone.`
      : "";
  return statementCount > 1 ? `From statement ${statementNumber} of ${statementCount}.${omission}` : "";
}
