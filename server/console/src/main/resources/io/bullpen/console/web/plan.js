import { createBlock, createElement } from "./dom.js";

/** Converts the lines of EXPLAIN to its summary and a diagram in which rows flow downward from the scan. */
export function createPlanDiagram(lines) {
  const start = lines.findIndex((line) => line.startsWith("Output "));
  const following = lines.findIndex((line, index) => index > start && !line.startsWith(" "));
  const end = following < 0 ? lines.length : following;

  const operators = [];
  for (const line of lines.slice(start, end).map((text) => text.trim())) {
    if (line.startsWith("|")) {
      operators.at(-1).append(createBlock("muted", line.slice(1).trim()));
    } else {
      operators.push(createOperator(line));
    }
  }
  return [
    createElement("pre", {}, lines.toSpliced(start, end - start).join("\n")),
    createElement("ol", { className: "plan" }, ...operators.reverse()),
  ];
}

function createOperator(line) {
  const [name] = line.split(" ");
  return createElement(
    "li",
    { className: name === "Exchange" ? "exchange" : "" },
    createElement("strong", {}, name),
    createElement("code", {}, line.slice(name.length)),
  );
}
