import { createBlock, createElement } from "./dom.js";

const DRAFT_KEY = "draft";
const PREVIOUS_DRAFTS_KEY = "previousDrafts";

/** A browser may write session storage to disk, so a draft that can hold a credential stays in memory. */
const CREDENTIAL_PATTERN = /password|(create|alter)\s+user|'properties\.|'schema-registry/i;

let draftSql = sessionStorage.getItem(DRAFT_KEY) ?? "";

/** The drafts that links have replaced, oldest first. */
let previousDrafts = JSON.parse(sessionStorage.getItem(PREVIOUS_DRAFTS_KEY) ?? "[]");

/** A text area with line numbers, whose text outlasts a reload of the tab. */
export function createSqlInput(initialSql, onSubmit, onSelectionChange) {
  savePreviousDrafts(
    [...new Set([...previousDrafts, draftSql])].filter((sql) => sql && sql !== (initialSql || draftSql)),
  );
  const lineNumbers = createElement("pre", { className: "muted", ariaHidden: true });
  const input = createElement("textarea", {
    ariaLabel: "SQL",
    rows: 8,
    wrap: "off",
    spellcheck: false,
    placeholder: "Type a statement, or choose an example",
    value: initialSql || draftSql,
    oninput: () => {
      saveDraft(input.value);
      renderLineNumbers();
      onSelectionChange(hasSelection());
    },
    onselectionchange: () => onSelectionChange(hasSelection()),
    onscroll: renderLineNumbers,
    onkeydown: (event) => {
      if (event.key === "Enter" && (event.ctrlKey || event.metaKey) && !event.repeat) {
        onSubmit();
      }
    },
  });

  const hasSelection = () => input.selectionStart < input.selectionEnd;
  const restoreButton = createElement(
    "button",
    { hidden: previousDrafts.length === 0, onclick: restoreDraft },
    "Restore the previous draft",
  );

  function restoreDraft() {
    replaceText(previousDrafts.at(-1));
    savePreviousDrafts(previousDrafts.slice(0, -1));
    restoreButton.hidden = previousDrafts.length === 0;
  }

  function replaceText(sql) {
    input.focus();
    input.select();
    // Unlike an assignment to the value, this command can be undone.
    document.execCommand("insertText", false, sql);
  }

  function renderLineNumbers() {
    lineNumbers.textContent = input.value
      .split("\n")
      .map((_, index) => index + 1)
      .join("\n");
    lineNumbers.style.top = `${-input.scrollTop}px`;
  }

  renderLineNumbers();
  return {
    element: createBlock("sql-input", lineNumbers, input),
    restoreButton,
    /** Returns the whole `text`, and the `sql` to run with its `offset` in that text. */
    getScript() {
      const [start, end] = hasSelection() ? [input.selectionStart, input.selectionEnd] : [0, input.value.length];
      return { text: input.value, sql: input.value.slice(start, end), offset: start };
    },
    replaceText,
    moveCaret({ index, line, column }) {
      const { lineHeight, fontSize } = getComputedStyle(input);
      const characterWidth = 0.6 * Number.parseFloat(fontSize);
      input.focus();
      input.setSelectionRange(index, index);
      input.scrollTo(
        column * characterWidth - input.clientWidth / 2,
        line * Number.parseFloat(lineHeight) - input.clientHeight / 2,
      );
    },
  };
}

function savePreviousDrafts(drafts) {
  previousDrafts = drafts;
  sessionStorage.setItem(PREVIOUS_DRAFTS_KEY, JSON.stringify(drafts.filter((sql) => !CREDENTIAL_PATTERN.test(sql))));
}

function saveDraft(sql) {
  draftSql = sql;
  sessionStorage.setItem(DRAFT_KEY, CREDENTIAL_PATTERN.test(sql) ? "" : sql);
  // The statement of a link would replace the draft at a reload.
  if (location.hash !== "#sql") {
    history.replaceState(null, "", "#sql");
  }
}

/** Returns `index` with its 1-based line and column in `sql`. */
export function locateCharacter(sql, index) {
  const lines = sql.slice(0, index).split("\n");
  return { index, line: lines.length, column: lines.at(-1).length + 1 };
}
