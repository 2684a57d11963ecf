// ConsoleBrowserTest starts the cluster and the producers that these tests expect.
import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { testPage, waitForText } from "./browser.js";

const MARKUP = "<b>bold</b>";

async function runScript(page, sql) {
  await page.getByLabel("SQL").fill(sql);
  await page.getByRole("button", { name: "Run" }).click();
}

async function assertMarkupIsText(page, selector) {
  await waitForText(page, selector, MARKUP);
  assert.equal(await page.locator("main b").count(), 0);
}

testPage("overview shows rates and charts", "", async (page) => {
  await waitForText(page, ".tiles .card", /Records per second[1-9]/);
  await waitForText(page, ".tiles .card", /Queries2$/);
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

testPage("workers are listed", "workers", async (page) => {
  await waitForText(page, "tbody .badge", "active");
  await waitForText(page, ".chart text", "#0");
});

testPage("late and rejected records are text", "late", async (page) => {
  await waitForText(page, ".badge", "late");
  await waitForText(page, ".badge", "invalid-record");
  await assertMarkupIsText(page, "td");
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
  await waitForText(page, ".chart text", "highest");
});

testPage("overview reports a coordinator that does not answer", "", async (page) => {
  await waitForText(page, ".tiles .card", /Queries2$/);
  const resumed = new EventEmitter();
  const resumption = once(resumed, "resume");
  await page.route("**/api/**", (route) => resumption.then(() => route.continue()));
  await waitForText(page, "#failure", "the coordinator has not answered since");
  assert.equal(await page.locator(".banner.success:visible").count(), 0);
  resumed.emit("resume");
  await page.locator("#failure").waitFor({ state: "hidden" });
  await page.unrouteAll({ behavior: "wait" });
});
