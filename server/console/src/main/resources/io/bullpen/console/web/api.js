/** A paused or unreachable coordinator neither answers a request nor refuses it. */
export const ANSWER_TIMEOUT_SECONDS = 3;

const RESUME_DELAY_MILLIS = 500;
const TOKEN_HEADER = "Bullpen-Script-Token";

/** The coordinator is unreachable or does not lead, so the same request may succeed later. */
class ConnectionError extends Error {}

function throwConnectionError(cause) {
  throw cause?.name === "AbortError" ? cause : new ConnectionError("the connection to the coordinator was lost");
}

async function sendRequest(path, options) {
  const response = await fetch(`${location.origin}/api/${path}`, options).catch(throwConnectionError);
  if (!response.ok) {
    const message = await response.text();
    // Without the token, this may be the response to a repetition of a request that has run.
    const mayBeRepeated = options.headers?.[TOKEN_HEADER] && !response.headers.has(TOKEN_HEADER);
    throw Object.assign(response.status === 503 ? new ConnectionError(message) : new Error(message), {
      isAnswer: !mayBeRepeated && (response.status < 500 || response.status === 503),
    });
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

/** Returns headers with which the coordinator accepts one request, however often the browser sends it. */
async function fetchTokenHeaders(signal) {
  const response = await sendRequest("script-token", { signal });
  return { [TOKEN_HEADER]: await response.text().catch(throwConnectionError) };
}

/** Yields the messages of a response, and throws its error. `parseLine` returns the JSON of a line, or "" if it has none. */
async function* readMessages(response, parseLine) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  const readChunk = () => reader.read().catch(throwConnectionError);
  let incompleteLine = "";
  let pendingStatementCount;
  try {
    for (let chunk = await readChunk(); !chunk.done; chunk = await readChunk()) {
      const lines = (incompleteLine + chunk.value).split("\n");
      incompleteLine = lines.pop();
      for (const json of lines.map(parseLine)) {
        const message = json ? JSON.parse(json) : { keepalive: true };
        if (message.error) {
          throw Object.assign(new Error(message.error), { position: message.position, isAnswer: true });
        }
        pendingStatementCount = message.statementCount ?? pendingStatementCount - (message.tag ? 1 : 0);
        yield message;
      }
    }
  } finally {
    reader.cancel().catch(() => {});
  }
  // A coordinator that shuts down can end the response normally.
  if (pendingStatementCount !== 0) {
    throwConnectionError();
  }
}

/** Yields the server-sent events of a subscription from `position`. Unlike an EventSource, a fetch shows keepalives and refusals. */
async function* followSubscription({ sql, position }, signal) {
  const parseEvent = (line) => (line.startsWith("data: ") ? line.slice("data: ".length) : "");
  while (true) {
    try {
      const headers = { "Last-Event-ID": position };
      const response = await sendRequest("subscribe", { method: "POST", headers, body: sql, signal });
      for await (const message of readMessages(response, parseEvent)) {
        position = message.rows?.at(-1)?.at(-1) ?? position;
        yield message;
      }
      throwConnectionError();
    } catch (error) {
      if (!(error instanceof ConnectionError)) {
        // The error's position refers to `sql`, and not to the user's script.
        throw Object.assign(new Error(error.message), { isAnswer: true });
      }
      yield { interruption: error.message };
      await new Promise((resolve) => setTimeout(resolve, RESUME_DELAY_MILLIS));
    }
  }
}

/**
 * Yields the messages of a script as they arrive, and throws its error. A subscription that loses its connection yields
 * `{ interruption }` and continues after its last row. No other statement is repeated. An error has
 * `isAnswer` if the coordinator reported it, so that no later statement has run.
 */
export async function* executeSql(script, signal) {
  const headers = await fetchTokenHeaders(signal);
  const response = await sendRequest("sql", { method: "POST", headers, body: script, signal });
  let subscription;
  for await (const message of readMessages(response, (line) => line)) {
    yield message;
    subscription = message.subscription;
    if (subscription) {
      break;
    }
  }
  if (subscription) {
    yield* followSubscription(subscription, signal);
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
