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

async function* readMessages(sql, headers, signal) {
  const response = await sendRequest("sql", { method: "POST", headers, body: sql, signal });
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  const readChunk = () => reader.read().catch(throwConnectionError);
  let incompleteLine = "";
  let pendingStatementCount;
  for (let chunk = await readChunk(); !chunk.done; chunk = await readChunk()) {
    const lines = (incompleteLine + chunk.value).split("\n");
    incompleteLine = lines.pop();
    for (const line of lines) {
      const message = line ? JSON.parse(line) : { keepalive: true };
      if (message.error) {
        throw Object.assign(new Error(message.error), { position: message.position, isAnswer: true });
      }
      pendingStatementCount = message.statementCount ?? pendingStatementCount - (message.tag ? 1 : 0);
      yield message;
    }
  }
  // A coordinator that shuts down can end the response normally.
  if (pendingStatementCount !== 0) {
    throwConnectionError();
  }
}

/**
 * Yields the messages of a script as they arrive, and throws its error. A subscription that loses its connection yields
 * `{ interruption }` and continues after its last row. No other statement is repeated. An error has
 * `isAnswer` if the coordinator reported it, so that no later statement has run.
 */
export async function* executeSql(script, signal) {
  let subscription;
  while (true) {
    // The line break ends a comment in the filter.
    const sql = subscription ? `${subscription.sql}\nFROM '${subscription.position}'` : script;
    try {
      const headers = subscription ? {} : await fetchTokenHeaders(signal);
      for await (const message of readMessages(sql, headers, signal)) {
        subscription = message.subscription ?? subscription;
        if (subscription && message.rows?.length > 0) {
          subscription.position = message.rows.at(-1).at(-1);
        }
        yield message;
      }
      return subscription && throwConnectionError();
    } catch (error) {
      if (!subscription || !(error instanceof ConnectionError)) {
        throw sql === script ? error : new Error(error.message);
      }
      yield { interruption: error.message };
      await new Promise((resolve) => setTimeout(resolve, RESUME_DELAY_MILLIS));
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
