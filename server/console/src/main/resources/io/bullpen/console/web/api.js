async function sendRequest(path, options) {
  const response = await fetch(`${location.origin}/api/${path}`, options);
  if (!response.ok) {
    throw new Error(await response.text());
  }
  return response;
}

export async function fetchJson(path, signal) {
  return (await sendRequest(path, { signal })).json();
}

/** Returns the rows of `SHOW name` as objects. */
export async function fetchView(name, signal) {
  const { columns, rows } = await fetchJson(`views/${name}`, signal);
  return rows.map((row) =>
    Object.fromEntries(columns.map((column, index) => [column.name, parseCell(row[index], column)])),
  );
}

function parseCell(text, column) {
  if (text !== null && isNumeric(column)) {
    return Number(text);
  }
  return column.type === "BOOLEAN" ? text === "t" : text;
}

/** Yields the messages of a script as they arrive, and throws its error. */
export async function* executeSql(sql, signal) {
  const response = await sendRequest("sql", { method: "POST", body: sql, signal });
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let incompleteLine = "";
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const lines = (incompleteLine + chunk.value).split("\n");
    incompleteLine = lines.pop();
    for (const line of lines.filter(Boolean)) {
      const message = JSON.parse(line);
      if (message.error) {
        throw Object.assign(new Error(message.error), { position: message.position });
      }
      yield message;
    }
  }
}

export function isNumeric(column) {
  return ["INT", "BIGINT", "DOUBLE", "DECIMAL"].includes(column.type);
}

export function parseEpochMillis(timestamp) {
  return Date.parse(`${timestamp.replace(" ", "T")}Z`);
}

export function quoteIdentifier(name) {
  return `"${name.replaceAll('"', '""')}"`;
}
