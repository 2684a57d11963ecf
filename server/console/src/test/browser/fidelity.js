// A page must not show a stale, partial or rounded value as current, complete or exact.
import assert from "node:assert/strict";
import { after, before } from "node:test";
import { runScript, testPage, waitForText } from "./browser.js";

const ROW_COUNT = 10_050;
const TIME = "TIMESTAMP '2027-01-01 00:00:00.123456'";
const SUBSCRIPTION = { sql: "SUBSCRIBE q", position: "0" };
const ONE_ROW = { columns: [{ name: "id", type: "INT" }], rows: [["1"]] };

/** Runs `sql` as another client. */
async function executeScript(sql) {
  const response = await fetch(`${process.env.CONSOLE_URL}/api/sql`, { method: "POST", body: sql });
  assert.doesNotMatch(await response.text(), /"error"/);
  assert.ok(response.ok);
}

before(() => {
  const formatRow = (_, id) =>
    `(${id}, TIMESTAMP '${new Date(id * 1000).toISOString().slice(0, 19).replace("T", " ")}')`;
  return executeScript(`CREATE TABLE points (id INT, point_time TIMESTAMP(6), PRIMARY KEY (id) NOT ENFORCED);
    INSERT INTO points VALUES ${Array.from({ length: ROW_COUNT }, formatRow)}`);
});
after(() => executeScript("DROP TABLE points"));

/** Answers each script with `messages`. The response then ends if `closed` is true, and otherwise stays silent. */
function stubScriptResponse(page, messages, closed = false) {
  const joinMessages = (prefix) => messages.map((message) => `${prefix}${JSON.stringify(message)}\n`).join("");
  return page.evaluate(
    ([textsByPath, closed]) => {
      const originalFetch = fetch;
      globalThis.fetch = async (url, options) => {
        const text = textsByPath[new URL(url).pathname];
        const start = (controller) => {
          controller.enqueue(new TextEncoder().encode(text));
          options.signal.addEventListener("abort", () => controller.error(options.signal.reason));
          if (closed) {
            controller.close();
          }
        };
        return text ? new Response(new ReadableStream({ start })) : originalFetch(url, options);
      };
    },
    [{ "/api/sql": joinMessages(""), "/api/subscribe": joinMessages("data: ") }, closed],
  );
}

async function drawResult(page, sql, display, rowCount) {
  await runScript(page, sql);
  await waitForText(page, "[role=log] .success", new RegExp(`^SELECT ${rowCount}$`));
  await page.getByLabel("Display").selectOption(display);
}

testPage("banner is updated while its text is selected", "sql", async (page) => {
  const problems = [{ description: "first cause" }, { description: "Unchanged" }];
  await page.route("**/api/overview", (route) =>
    route.fulfill({ json: { queryCount: 1, problems, samples: [{ epochMillis: 0, latencyMillis: null }] } }),
  );
  await page.getByRole("link", { name: "Overview" }).click();
  await page.getByText("first cause").selectText();
  problems[0].description = "second cause";
  await waitForText(page, ".banner", "second cause");
  await page.getByText("Unchanged").selectText();
  problems[0].description = "third cause";
  await waitForText(page, ".banner", "third cause");
  assert.equal(await page.evaluate(() => getSelection().toString()), "Unchanged");
});

testPage("editor runs only the selection", "sql", async (page) => {
  const input = page.getByLabel("SQL");
  const scripts = [];
  page.on("request", (request) => request.method() === "POST" && scripts.push(request.postData()));
  await input.fill("SELECT 1;\nSELECT absent;\nSELECT 3");
  await input.evaluate((element) => element.setSelectionRange(10, 24));
  await input.press("Control+Enter");
  await waitForText(page, "[role=log] .error", /^Line 2, column 8: /);
  assert.deepEqual(scripts, ["SELECT absent;"]);
  assert.deepEqual(await input.evaluate((element) => [element.selectionStart, element.selectionEnd]), [10, 24]);
  await waitForText(page, "button", "Run selection");
});

testPage("stopped script is reported as cut short", "sql", async (page) => {
  await stubScriptResponse(page, [{ statementCount: 3 }, { tag: "UPDATE 1" }, ONE_ROW]);
  await runScript(page, "stubbed");
  await waitForText(page, "td", "1");
  await page.getByRole("button", { name: "Stop" }).click();
  await waitForText(page, "[role=log] .warning", "1 of 3 statements confirmed. Later statements may have run.");
  await waitForText(page, ".toolbar", "The result is incomplete");
});

testPage("response that ends early is reported as cut short", "sql", async (page) => {
  await stubScriptResponse(page, [{ statementCount: 3 }, { tag: "UPDATE 1" }], true);
  await runScript(page, "stubbed");
  await waitForText(page, "[role=log]", /was lost.*1 of 3 statements confirmed/);
});

testPage(
  "script that the browser sends again runs once",
  "sql",
  async (page) => {
    await executeScript("CREATE TABLE counters (id INT PRIMARY KEY, total INT); INSERT INTO counters VALUES (1, 0)");
    const sendTwice = async (route) => {
      await route.fetch();
      await route.continue();
    };
    await page.route("**/api/sql", sendTwice, { times: 1 });
    await runScript(page, "UPDATE counters SET total = total + 100");
    await waitForText(page, "button:disabled", "Stop");
    const messages = await page.getByRole("log").textContent();

    await runScript(page, "SELECT total FROM counters");
    assert.equal(await page.locator("td").textContent(), "100");
    assert.match(messages, /Its statements may have run/);
    await executeScript("DROP TABLE counters");
  },
  ["Failed to load resource: the server responded with a status of 409 (Conflict)"],
);

testPage("abandoned script is reported on the next page", "sql", async (page) => {
  for (const leavePage of [() => page.reload(), () => page.getByRole("link", { name: "Workers" }).click()]) {
    await stubScriptResponse(page, [{ statementCount: 3 }, { tag: "UPDATE 1" }]);
    await runScript(page, "stubbed");
    await waitForText(page, "[role=log]", "UPDATE 1");
    await leavePage();
    await page.getByText("UPDATE 1").waitFor({ state: "detached" });
    await waitForText(page, ".banner", "1 of 3 statements confirmed");
  }
});

testPage("result starts with its first row and names omissions", "sql", async (page) => {
  const sql = "SELECT id AS open_x, id AS high_x, id AS low_x, id AS close_x, point_time FROM points ORDER BY 1 DESC";
  await drawResult(page, sql, "Table", ROW_COUNT);
  assert.equal(await page.locator("td").first().textContent(), String(ROW_COUNT - 1));
  await waitForText(page, ".toolbar", "Rows: 10,050. The table shows the first 1,000.");
  await page.getByLabel("Display").selectOption("Candlestick chart");
  await waitForText(page, ".toolbar", /uses the first 10,000.*latest 200 of 10,000 candles/);
});

testPage("tooltip has the text of the row", "sql", async (page) => {
  await drawResult(page, `SELECT ${TIME} AS t, '{a|b} {c}<b>d</b>' AS symbol, 9007199254740993 AS v`, "Line chart", 1);
  await page.locator(".chart").hover();
  await waitForText(page, ".tooltip", "2027-01-01 00:00:00.123456 '{a|b} {c}<b>d</b>' v=9007199254740993");
});

testPage("candles use columns with matching names", "sql", async (page) => {
  const prices = "2 AS open_price, 4 AS high_price, 1 AS low_price, 3 AS close_price";
  await drawResult(page, `SELECT ${TIME} AS t, '{a|b}' AS s, 900 AS open_interest, ${prices}`, "Candlestick chart", 1);
  await waitForText(page, ".toolbar", "Columns: open_price, close_price, low_price, high_price.");
  await waitForText(page, ".chart text", "{a|b}");
  await page.locator(".chart").hover();
  await waitForText(page, ".tooltip", "open_price=2 close_price=3 low_price=1 high_price=4");
});

testPage("distinct keys have distinct series", "sql", async (page) => {
  const symbol = "CASE WHEN id = 0 THEN '' WHEN id = 1 THEN 'NULL' END";
  await drawResult(page, `SELECT ${TIME} AS t, ${symbol} AS symbol, id FROM points WHERE id < 3`, "Line chart", 3);
  for (const name of ["''", "'NULL'", "NULL"]) {
    await page.locator(".chart").getByText(name, { exact: true }).waitFor();
  }
  await drawResult(page, `SELECT id + 700 AS venue, ${TIME} AS t, 1 AS v FROM points WHERE id < 2`, "Line chart", 2);
  await waitForText(page, ".chart text", /^701$/);
  await page.getByLabel("venue", { exact: true }).uncheck();
  await waitForText(page, ".toolbar", "Rows that repeat a time in their series: 1");
});

testPage("a date is a key unless it is the only time", "sql", async (page) => {
  const expiry = "CASE WHEN id = 0 THEN DATE '2027-03-19' ELSE DATE '2027-06-18' END AS expiry";
  await drawResult(page, `SELECT ${expiry}, ${TIME} AS t, 1 AS v FROM points WHERE id < 2`, "Line chart", 2);
  await page.getByLabel("expiry", { exact: true }).uncheck();
  await waitForText(page, ".toolbar", "Rows that repeat a time in their series: 1");
  await drawResult(page, `SELECT ${expiry}, 1 AS v FROM points WHERE id < 3`, "Line chart", 3);
  await waitForText(page, ".toolbar", "Rows that repeat a time in their series: 1");
  assert.equal(await page.getByLabel("expiry", { exact: true }).count(), 0);
});

testPage("hidden series is shown in the next result", "sql", async (page) => {
  const sql = "SELECT point_time, CASE WHEN id < 2 THEN 'first' ELSE 'second' END AS s, id FROM points WHERE id <";
  await drawResult(page, `${sql} 4`, "Line chart", 4);
  await page.locator(".chart text", { hasText: "first" }).click({ force: true });
  await runScript(page, `${sql} 2`);
  await waitForText(page, ".toolbar", "Rows: 2.");
  await page.locator(".chart path[stroke-width='2'][fill='none']").waitFor({ state: "attached" });
});

testPage("silent subscription is reported as stale", "sql", async (page) => {
  await stubScriptResponse(page, [{ statementCount: 1 }, { subscription: SUBSCRIPTION }, ONE_ROW]);
  await runScript(page, "stubbed");
  await waitForText(page, "#failure", "does not answer on the connection");
  await page.getByRole("button", { name: "Stop" }).click();
  await waitForText(page, ".toolbar", "The subscription has stopped");
  await page.locator("#failure").waitFor({ state: "hidden" });
});

testPage("subscription is reported as stale while Kafka is silent", "sql", async (page) => {
  await page.route("**/api/log-outages", (route) => route.fulfill({ json: ["Kafka has not answered"] }));
  await stubScriptResponse(page, [{ statementCount: 1 }, { subscription: SUBSCRIPTION }, ONE_ROW]);
  await runScript(page, "stubbed");
  await waitForText(page, "#failure", "Kafka has not answered");
  await page.route("**/api/log-outages", (route) => route.fulfill({ json: [] }));
  await page.locator("#failure").waitFor({ state: "hidden" });
});

testPage("filter matches whole values and kinds of records", "sql", async (page) => {
  const record = {
    table: "latest",
    offset: 0,
    writeEpochMillis: 0,
    detail: "",
    fields: [],
    rawValue: "",
    watermark: "",
  };
  const json = [1, 10, 11].map((partition) => ({ ...record, partition, reason: partition < 11 ? "late" : "invalid" }));
  await page.route("**/api/side-outputs", (route) => route.fulfill({ json }));
  await page.getByRole("link", { name: "Late records" }).click();
  await waitForText(page, "td", "latest");
  for (const [filter, expected] of [
    ["partition=1", ["1"]],
    ["rejected", ["11"]],
    ["late", ["1", "10"]],
  ]) {
    await page.getByLabel("Filter").fill(filter);
    assert.deepEqual(await page.locator("td:nth-child(2)").allTextContents(), expected);
  }
});

testPage("panel follows changes of other clients", "sql", async (page) => {
  await page.locator("summary", { hasText: "points" }).click();
  await executeScript("CREATE TABLE added (id INT, PRIMARY KEY (id) NOT ENFORCED)");
  await waitForText(page, "summary", "added");
  await waitForText(page, "details[open]", "point_time");
  await executeScript("DROP TABLE added");
});

testPage("reused or unknown name has a line and column", "sql", async (page) => {
  await runScript(page, "SELECT 1;\n  CREATE TABLE points (id INT, PRIMARY KEY (id) NOT ENFORCED)");
  await waitForText(page, "[role=log] .error", /^Line 2, column 3: .*points/);
  await runScript(page, "SELECT 1;\n\nDROP QUERY absent");
  await waitForText(page, "[role=log] .error", /^Line 3, column 1: .*absent/);
});

testPage("link keeps its text and the previous draft", "sql", async (page) => {
  const input = page.getByLabel("SQL");
  const restoreButton = page.getByRole("button", { name: "Restore" });
  await input.fill("SELECT 'draft'");
  await page.goto(new URL("#sql/SELECT 5 % 2 + 4 / 2", page.url()).href);
  await restoreButton.waitFor();
  assert.equal(await input.inputValue(), "SELECT 5 % 2 + 4 / 2");
  await input.fill("SELECT 'edited'");
  await page.reload();
  await restoreButton.click();
  assert.equal(await input.inputValue(), "SELECT 'draft'");
});

testPage("result names its statement", "sql", async (page) => {
  await runScript(page, "SELECT 1; SELECT 2; SELECT absent");
  await waitForText(page, ".toolbar .warning", "A later statement has failed, and these are not its rows.");
  await waitForText(page, ".toolbar", "From statement 2 of 3. Earlier results are not shown: 1");
});

testPage("row ID is no key and a date axis has dates", "sql", async (page) => {
  await drawResult(
    page,
    "SELECT id AS trade_id, id % 7 AS price, point_time FROM points WHERE id < 50",
    "Line chart",
    50,
  );
  await page.locator(".chart path[stroke-width='2'][fill='none']").waitFor({ state: "attached" });
  assert.equal(await page.getByLabel("trade_id").isChecked(), false);
  await page.getByLabel("trade_id").check();
  await waitForText(page, ".toolbar", "each has one row, so clear a key column");
  await drawResult(
    page,
    "SELECT DATE '2027-03-19' AS d, 1 AS v UNION ALL SELECT DATE '2027-03-25', 2",
    "Line chart",
    2,
  );
  await waitForText(page, ".chart text", "2027-03-2");
});

testPage("selected or paused records stay", "sql", async (page) => {
  const record = {
    table: "t",
    partition: 0,
    writeEpochMillis: 0,
    reason: "late",
    detail: "",
    fields: [],
    watermark: "",
  };
  let offset = 1000;
  await page.route("**/api/side-outputs", (route) =>
    route.fulfill({ json: [{ ...record, offset, rawValue: `trade ${offset++}` }] }),
  );
  await page.getByRole("link", { name: "Late records" }).click();
  await page.getByText("trade 1000").selectText();
  await waitForText(page, ".toolbar", "The list is paused");
  assert.equal(await page.evaluate(() => getSelection().toString()), "trade 1000");
  await page.evaluate(() => getSelection().empty());
  await page.getByText("The list is paused").waitFor({ state: "hidden" });
  await page.getByLabel("Pause").check();
  await waitForText(page, ".toolbar", "The list is paused");
});

testPage("stalled table has a bar beside a healthy one", "sql", async (page) => {
  const names = ["table", "dataflow", "partition", "watermark", "stalled_millis", "blocking", "silent"];
  const types = ["VARCHAR", "INT", "INT", "TIMESTAMP", "BIGINT", "BOOLEAN", "BOOLEAN"];
  const rows = [
    ["stopped", "1", "0", "2027-01-01 00:00:00", "100000", "t", "t"],
    ["healthy", "2", "0", "2027-01-01 00:01:40", "10", "t", "f"],
  ];
  const json = { columns: names.map((name, index) => ({ name, type: types[index] })), rows };
  await page.route("**/api/views/watermarks", (route) => route.fulfill({ json }));
  await page.getByRole("link", { name: "Watermarks" }).click();
  await waitForText(page, ".chart text", /^90$/);
  assert.deepEqual(await page.locator("td:nth-child(4)").allTextContents(), ["blocking", ""]);
});

testPage("panel and query list keep their filters", "sql", async (page) => {
  await page.getByLabel("Filter").fill("point");
  await waitForText(page, "summary:visible", "points");
  assert.equal(await page.locator("summary:visible").count(), 1);
  await page.getByRole("link", { name: "Queries" }).click();
  await page.getByPlaceholder("status or owner").fill("bars");
  await page.getByRole("link", { name: "bars" }).click();
  await waitForText(page, "h2", "Definition");
  await page.goBack();
  assert.equal(await page.getByLabel("Filter").inputValue(), "bars");
});
