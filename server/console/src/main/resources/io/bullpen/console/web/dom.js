/** String children become text nodes. The console never parses text as HTML. */
export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function createBlock(className, ...children) {
  return createElement("div", { className }, ...children);
}

export function createCard(title, ...children) {
  return createElement("section", { className: "card" }, createElement("h2", {}, title), ...children);
}

export function createBadge(text, severity) {
  return createElement("span", { className: `badge ${severity}` }, text);
}

export function createStateBadge(state) {
  const severities = { running: "success", active: "success", failing: "error", failed: "error", suspended: "error" };
  return createBadge(state, severities[state] ?? "warning");
}

/** The link only fills the editor. */
export function createEditorLink(sql, text) {
  return createElement("a", { href: `#sql/${encodeURIComponent(sql)}` }, text);
}

/** Returns a search field, whose `matchesText` is true for a text that has each of its words. */
export function createFilter(placeholder, oninput) {
  const element = createElement("input", { type: "search", ariaLabel: "Filter", placeholder, oninput });
  const listWords = () => element.value.toLowerCase().split(" ");
  const matchesText = (text) => listWords().every((word) => text.toLowerCase().includes(word));
  return { element, listWords, matchesText };
}

/** A title or a cell is a node, a string, a number or null. */
export function createTable(
  titles,
  rows,
  isRightAligned = (index) => rows.some((row) => typeof row[index] === "number"),
) {
  const classNames = titles.map((_, index) => (isRightAligned(index) ? "number" : ""));
  const createRow = (tag, cells) =>
    createElement(
      "tr",
      {},
      ...cells.map((cell, index) => createElement(tag, { className: classNames[index] }, formatCell(cell))),
    );
  return createElement(
    "table",
    {},
    createElement("thead", {}, createRow("th", titles)),
    createElement("tbody", {}, ...rows.map((row) => createRow("td", row))),
  );
}

function formatCell(cell) {
  return typeof cell === "number" ? cell.toLocaleString("en", { maximumFractionDigits: 6 }) : (cell ?? "");
}

/**
 * Replaces only the nodes that differ, so a selection, a click or the focus in the others survives. A node that stays
 * keeps its event handlers.
 */
export function updateChildren(container, ...children) {
  const oldNodes = [...container.childNodes];
  for (const [index, child] of children.entries()) {
    const node = child instanceof Node ? child : new Text(child);
    const oldNode = oldNodes[index];
    if (!oldNode) {
      container.append(node);
    } else if (!oldNode.cloneNode().isEqualNode(node.cloneNode())) {
      oldNode.replaceWith(node);
    } else if (!oldNode.isEqualNode(node)) {
      updateChildren(oldNode, ...node.childNodes);
    }
  }
  for (const oldNode of oldNodes.slice(children.length)) {
    oldNode.remove();
  }
}

export const formatCount = new Intl.NumberFormat("en").format;

export const formatCompact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
