import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
  args: ["--disable-gpu", "--disable-quic"],
});
after(() => browser.close());

/**
 * Tests the page at `path` of $CONSOLE_URL, and leaves a screenshot in target/screenshots. The browser must log exactly
 * `expectedErrors`. With $CONSOLE_LOGIN, as `user:password`, it logs in, and accepts the cluster's own certificate authority.
 */
export function testPage(name, path, checkPage, expectedErrors = [], baseUrl = process.env.CONSOLE_URL) {
  test(name, async () => {
    const [username, password] = process.env.CONSOLE_LOGIN?.split(":") ?? [];
    const login = username && { httpCredentials: { username, password }, ignoreHTTPSErrors: true };
    const page = await browser.newPage({ viewport: { width: 1280, height: 800 }, ...login });
    const errors = [];
    page.setDefaultTimeout(60_000);
    page.on("pageerror", (error) => errors.push(error.stack));
    page.on("console", (message) => {
      // Tests that stop the coordinator cause network errors, and the page reports them itself.
      if (message.type() === "error" && !/net::ERR_|status of 503/.test(message.text())) {
        errors.push(message.text());
      }
    });
    page.on("request", (request) => request.url().startsWith(baseUrl) || errors.push(`requested ${request.url()}`));
    try {
      await page.goto(`${baseUrl}/#${path}`);
      await checkPage(page);
      assert.equal(await page.locator("#failure").textContent(), "");
      assert.deepEqual([...new Set(errors)], expectedErrors);
    } finally {
      const file = new URL(`../../../target/screenshots/${name.replaceAll(" ", "-")}.png`, import.meta.url);
      await page.screenshot({ path: fileURLToPath(file), fullPage: true });
      await page.close();
    }
  });
}

export async function runScript(page, sql) {
  await page.getByLabel("SQL").fill(sql);
  await page.getByRole("button", { name: "Run" }).click();
}

export function waitForText(page, selector, hasText) {
  return page.locator(selector, { hasText }).first().waitFor();
}
