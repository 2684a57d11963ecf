// ConsoleFailoverTest logs in as an analyst who may read only the query granted, and restarts the leader once it has exited.
import assert from "node:assert/strict";
import { runScript, testPage, waitForText } from "./browser.js";

testPage("analyst sees only what is granted", "sql", async (page) => {
  await waitForText(page, "summary", "granted");
  assert.deepEqual(await page.locator("summary").allTextContents(), ["granted query"]);
  await runScript(page, "SUBSCRIBE withheld");
  await waitForText(page, "[role=log] .error", "permission denied");
  for (const [link, selector, text] of [
    ["Queries", "td", "granted"],
    ["Watermarks", "th", "Partition"],
    ["Workers", ".badge", "active"],
    ["Late records", "th", "Reason"],
    ["Overview", ".tiles .card", /Queries1$/],
  ]) {
    await page.getByRole("link", { name: link }).click();
    await waitForText(page, selector, text);
    assert.doesNotMatch(await page.locator("main").textContent(), /withheld|feed/);
  }
});

testPage("subscription continues on the former leader", "sql", async (page) => {
  const events = page.waitForResponse("**/api/subscribe");
  await runScript(page, "SUBSCRIBE granted");
  assert.match(await (await events).headerValue("Content-Type"), /^text\/event-stream/);
  const numbers = page.locator("td:first-child");
  await numbers.first().waitFor();
  process.kill(Number(process.env.COORDINATOR_PID), "SIGKILL");
  await waitForText(page, "[role=status]", "Reconnecting");
  await waitForText(
    page,
    "[role=status]",
    /state of the query is unknown: this coordinator is a standby; use the leader/,
  );
  await page.getByText("Reconnecting").waitFor({ state: "hidden" });
  await page.locator("#failure").waitFor({ state: "hidden" });
  await numbers.nth(await numbers.count()).waitFor();
  const received = (await numbers.allTextContents()).map(Number);
  assert.deepEqual(
    received,
    received.map((_, index) => received[0] + index),
  );
});

testPage(
  "new leader serves the same rights",
  "queries",
  async (page) => {
    await waitForText(page, ".badge", "running");
    assert.deepEqual(await page.locator("td:first-child").allTextContents(), ["granted"]);
  },
  [],
  process.env.STANDBY_URL,
);
