import { createBlock, createElement } from "./dom.js";

/** Converts the lines of EXPLAIN to its summary and a diagram in which rows flow downward from the scans. */
export function createPlanDiagram(lines) {
  const start = lines.findIndex((line) => line.startsWith("Output "));
  const following = lines.findIndex((line, index) => index > start && !line.startsWith(" "));
  const end = following < 0 ? lines.length : following;

  // The operators from the output to the current line. Each level is indented by two more spaces.
  const path = [];
  for (const line of lines.slice(start, end)) {
    const text = line.trimStart();
    if (text.startsWith("|")) {
      path.at(-1).notes.push(text.slice(1).trim());
    } else {
      const operator = { text, notes: [], inputs: [] };
      path.splice((line.length - text.length) / 2);
      path.at(-1)?.inputs.push(operator);
      path.push(operator);
    }
  }
  return [
    createElement("pre", {}, lines.toSpliced(start, end - start).join("\n")),
    createBlock("plan", createBranch(path[0])),
  ];
}

function createBranch({ text, notes, inputs }) {
  const [name] = text.split(" ");
  return createBlock(
    "branch",
    createBlock("inputs", ...inputs.map(createBranch)),
    createBlock(
      name === "Exchange" ? "operator exchange" : "operator",
      createElement("strong", {}, name),
      createElement("code", {}, text.slice(name.length)),
      ...notes.map((note) => createBlock("muted", note)),
    ),
  );
}
