// ConsoleBrowserTest starts the cluster and the producers that these tests expect.
import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { runScript, testPage, waitForText } from "./browser.js";

const MARKUP = "<b>bold</b>";

async function assertMarkupIsText(page, selector) {
  await waitForText(page, selector, MARKUP);
  assert.equal(await page.locator("main b").count(), 0);
}

testPage("overview shows rates and charts", "", async (page) => {
  await waitForText(page, ".tiles .card", /Records per second[1-9]/);
  await waitForText(page, ".tiles .card", /Queries3$/);
  assert.equal(await page.locator(".chart svg").count(), 5);
});

testPage("query list leads to the plan", "queries", async (page) => {
  await page.getByPlaceholder("Filter").fill("average");
  await waitForText(page, "td", "averages");
  assert.equal(await page.locator("tbody tr").count(), 1);
  await page.getByRole("link", { name: "averages" }).click();
  await waitForText(page, ".plan .exchange", /hash\[symbol].*reason: /);
  const operators = await page.locator(".plan strong").allTextContents();
  assert.deepEqual([operators[0], operators.at(-1)], ["Scan", "Output"]);
  await assertMarkupIsText(page, "pre");
});

testPage("queries are sorted by their figures", "queries", async (page) => {
  for (const [title, columnNumber] of [
    ["Rows per second", 6],
    ["State, bytes", 5],
    ["CPU", 4],
  ]) {
    const cells = page.locator(`td:nth-child(${columnNumber})`, { hasText: /[1-9]/ });
    await cells.nth(2).waitFor();
    await page.getByRole("button", { name: title }).click();
    const values = (await cells.allTextContents()).map((text) => Number(text.replaceAll(",", "")));
    assert.deepEqual(
      values,
      values.toSorted((left, right) => right - left),
    );
  }
});

testPage("plan of a join has its inputs side by side", "queries/quoted", async (page) => {
  const scans = page.locator(".operator", { hasText: /^Scan/ });
  const [left, right] = [await scans.first().boundingBox(), await scans.last().boundingBox()];
  assert.ok(left.x + left.width < right.x);
  await waitForText(page, "pre", "Assumptions: costs are estimates");
});

testPage("the phases of the latency add up to its total", "latency", async (page) => {
  await waitForText(page, "tr", /^total[1-9]/);
  const texts = await page.locator("table").first().locator("td.number").allTextContents();
  const [total, ...phases] = texts.map((text) => Number(text.replaceAll(",", ""))).reverse();
  assert.equal(phases.length, 5);
  assert.equal(
    phases.reduce((sum, millis) => sum + millis),
    total,
  );
  await waitForText(page, "tr", /^Slowest broker.+:\d+ \(\d+ ms/);
});

testPage("workers are listed", "workers", async (page) => {
  await waitForText(page, "tbody .badge", "active");
  await waitForText(page, ".chart text", "#");
});

testPage("late and rejected records are text", "late", async (page) => {
  await waitForText(page, ".badge", "late");
  await waitForText(page, ".badge", "invalid-record");
  await assertMarkupIsText(page, "td");
});

testPage("newest record of all side outputs comes first", "late", async (page) => {
  await page.locator("tbody tr").nth(2).waitFor();
  assert.equal(await page.locator("th").last().textContent(), "Written");
  const times = await page.locator("td:last-child").allTextContents();
  assert.deepEqual(times, times.toSorted().reverse());
});

testPage("late Avro record is decoded and found by the filter", "late", async (page) => {
  await waitForText(page, "td", "trades");
  await page.getByLabel("Filter").fill("symbol=stale");
  await waitForText(page, "td", "symbol=STALE");
  assert.equal(await page.locator("tbody tr").count(), 1);
  assert.match(await page.locator("td:nth-child(5)").textContent(), /^2\d,\d{3}$/);
});

testPage("editor lists columns and examples that run", "sql", async (page) => {
  await page.locator("summary", { hasText: "trades" }).click();
  await waitForText(page, "details[open] div", "price DOUBLE");
  for (const [name, expectedColumn] of [
    ["Preview a stream", "quote_time"],
    ["Create a query", "record_count"],
    ["Watch live results", "trade_time"],
    ["Find expensive queries", "estimated_cpu_percent"],
  ]) {
    await page.getByRole("button", { name }).click();
    await page.getByRole("button", { name: "Run" }).click();
    await waitForText(page, "th", expectedColumn);
  }
  await waitForText(page, "summary", "records_per_second");
  await runScript(page, "DROP QUERY records_per_second");
  await waitForText(page, ".success", "DROP QUERY");
});

testPage("editor scrolls to the line of an error", "sql", async (page) => {
  await runScript(page, `SELECT\n  symbol,\n  prize,\n${"  price,\n".repeat(16)}price FROM trades LIMIT 1`);
  await waitForText(page, "[role=log] .error", /^Line 3, column 3: .*prize/);
  assert.deepEqual(await page.getByLabel("SQL").evaluate((input) => [input.scrollTop, input.selectionStart]), [0, 19]);
});

testPage("editor runs a double click once and keeps drafts without passwords", "sql/SHOW%20TABLES", async (page) => {
  const sql = "CREATE QUERY clicked AS SELECT symbol FROM trades";
  let scriptCount = 0;
  page.on("request", (request) => {
    scriptCount += request.method() === "POST";
  });
  await page.getByLabel("SQL").fill(sql);
  await page.getByRole("button", { name: "Run" }).dblclick();
  await waitForText(page, "[role=log]", /^(query "clicked" is expected to need [^"]*)?CREATE QUERY$/);
  assert.equal(scriptCount, 1);
  await page.reload();
  assert.equal(await page.getByLabel("SQL").inputValue(), sql);
  await runScript(page, "DROP QUERY clicked");
  await waitForText(page, ".success", "DROP QUERY");

  await page.getByLabel("SQL").fill("CREATE USER ann PASSWORD 'secret'");
  await page.reload();
  assert.equal(await page.getByLabel("SQL").inputValue(), "");
});

testPage("live table follows new rows until the user scrolls up", "sql", async (page) => {
  await runScript(page, "SUBSCRIBE averages");
  await page.locator("tbody tr").nth(50).waitFor();
  const table = page.locator(".scroll:has(table)");
  assert.ok(await table.evaluate((element) => element.scrollTop > element.scrollHeight - element.clientHeight - 2));
  assert.ok(await table.evaluate((element) => element.getBoundingClientRect().bottom + scrollY <= innerHeight));
  await table.evaluate((element) => element.scrollTo(0, 0));
  await waitForText(page, ".toolbar", "Scroll to the end");
});

testPage("editor shows values and errors as text", "sql", async (page) => {
  await runScript(page, `SELECT '${MARKUP}' AS "${MARKUP}"`);
  await assertMarkupIsText(page, "td");
  await runScript(page, `SUBSCRIBE "${MARKUP}"`);
  await assertMarkupIsText(page, "[role=log] .error");
});

testPage("subscription is drawn as lines", "sql", async (page) => {
  await runScript(page, "SUBSCRIBE averages");
  await waitForText(page, "td", "S0");
  await page.getByLabel("Display").selectOption("Candlestick chart");
  await waitForText(page, ".toolbar", "needs numeric columns with open, high, low and close");
  await page.getByLabel("Display").selectOption("Line chart");
  await waitForText(page, ".chart text", "S3");
  const lines = page.locator(".chart path[stroke-width='2'][fill='none']");
  await lines.nth(10).waitFor({ state: "attached" });
  assert.equal(new Set(await lines.evaluateAll((paths) => paths.map((path) => path.getAttribute("stroke")))).size, 11);
  await page.getByRole("button", { name: "Stop" }).click();
  await waitForText(page, "button:disabled", "Stop");
});

testPage("subscription is drawn as candlesticks", "sql", async (page) => {
  await runScript(page, "SUBSCRIBE bars WHERE symbol = 'S1' FROM EARLIEST");
  await waitForText(page, "td", "S1");
  const rows = page.locator("tbody tr");
  await rows.nth(await rows.count()).waitFor();
  await page.getByLabel("Display").selectOption("Candlestick chart");
  await waitForText(page, ".chart text", /^\d\d:\d\d:\d\d$/);
  await page.locator(".chart").hover();
  await waitForText(page, ".tooltip", /high_price=\d/);
});

testPage("overview reports a coordinator that does not answer", "", async (page) => {
  await waitForText(page, ".tiles .card", /Queries3$/);
  const resumed = new EventEmitter();
  const resumption = once(resumed, "resume");
  await page.route("**/api/**", (route) => resumption.then(() => route.continue()));
  await waitForText(page, "#failure", "the coordinator has not answered since");
  assert.equal(await page.locator(".banner.success:visible").count(), 0);
  resumed.emit("resume");
  await page.locator("#failure").waitFor({ state: "hidden" });
  await page.unrouteAll({ behavior: "wait" });
});
