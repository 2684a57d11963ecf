// ConsoleBrowserTest has paused the producers of partitions 2 and 3.
import assert from "node:assert/strict";
import { runScript, testPage, waitForText } from "./browser.js";

const STALL = "partitions 2, 3 of trades have held the output";

testPage("paused partitions are marked", "watermarks", async (page) => {
  await waitForText(page, "tr:has(.badge:text('blocking')) td:nth-child(3)", /^2$/);
  await waitForText(page, "tr:has(.badge:text('silent')) td:nth-child(3)", /^3$/);
});

testPage("subscription reports that its query has stalled", "sql", async (page) => {
  await runScript(page, "SUBSCRIBE bars");
  await waitForText(page, "[role=status]", `The query bars is stalled: ${STALL}`);
  await page.getByRole("button", { name: "Stop" }).click();
  await page.getByText(STALL).waitFor({ state: "hidden" });
});

testPage("every page fits 390 pixels", "", async (page) => {
  await page.setViewportSize({ width: 390, height: 800 });
  for (const [path, selector, text] of [
    ["overview", ".banner", STALL],
    ["queries", ".badge", "stalled"],
    ["queries/quoted", ".card .banner", STALL],
    ["latency", "td", "watermark"],
    ["watermarks", ".badge", "blocking"],
    ["workers", ".badge", "active"],
    ["late", ".badge", "late"],
    ["sql", "summary", "trades"],
  ]) {
    await page.goto(new URL(`#${path}`, page.url()).href);
    await waitForText(page, selector, text);
    const overflowing = await page
      .locator("html, nav, .banner")
      .evaluateAll((elements) =>
        elements.filter((element) => element.scrollWidth > element.clientWidth).map((element) => element.tagName),
      );
    assert.deepEqual(overflowing, [], path);
  }
});

testPage("suggested statement advances both partitions", "", async (page) => {
  await waitForText(page, ".banner.warning", new RegExp(`${STALL}.*is late and reaches no query`));
  assert.equal(await page.locator(".banner", { hasText: STALL }).count(), 1);
  await page.getByRole("link", { name: "Open in the SQL editor" }).click();
  const [, time] = (await page.getByLabel("SQL").inputValue()).split("'");
  await page.getByRole("button", { name: "Run" }).click();
  await waitForText(page, "[role=log] .success", "ALTER TABLE");
  await page.getByRole("link", { name: "Watermarks" }).click();
  for (const partition of [2, 3]) {
    await waitForText(page, `tr:has(td:nth-child(3):text-is('${partition}'))`, time);
  }
  await page.getByRole("link", { name: "Overview" }).click();
  await waitForText(page, ".banner.warning", STALL);
});
