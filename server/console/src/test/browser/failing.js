// These tests kill processes of ConsoleBrowserTest, which starts them again once the coordinator has exited.
import assert from "node:assert/strict";
import { runScript, testPage, waitForText } from "./browser.js";

testPage("overview reports a killed worker", "", async (page) => {
  await waitForText(page, ".figure", "2 of 2");
  process.kill(Number(process.env.WORKER_PID), "SIGKILL");
  await waitForText(page, ".figure.warning", "1 of 2");
  await waitForText(page, ".banner.warning", /worker .* has failed/);
});

testPage("subscription resumes without a gap or a duplicate", "sql", async (page) => {
  await runScript(
    page,
    "ALTER TABLE trades SET ('idle-timeout' = '1 s'); SUBSCRIBE bars WHERE symbol = 'S1' -- one key",
  );
  await waitForText(page, "td", "S1");
  process.kill(Number(process.env.COORDINATOR_PID), "SIGTERM");
  await waitForText(page, "[role=status]", "Reconnecting");
  await page.getByText("Reconnecting").waitFor({ state: "hidden" });
  // The page's own poll has also failed during the restart, and its next one clears the banner.
  await page.locator("#failure").waitFor({ state: "hidden" });
  const times = page.locator("td:nth-child(2)");
  await times.nth(await times.count()).waitFor();
  const received = await times.allTextContents();
  assert.deepEqual(await page.locator("[role=log] div").allTextContents(), ["ALTER TABLE"]);

  await runScript(
    page,
    `SELECT symbol, window_start FROM bars WHERE symbol = 'S1' AND window_start >= '${received[0]}'`,
  );
  await waitForText(page, "[role=log] .success", "SELECT");
  await waitForText(page, "td:last-child", received.at(-1));
  assert.deepEqual(received, (await times.allTextContents()).slice(0, received.length));
});
