// ConsoleBrowserTest has paused the producer of partition 2.
import { testPage, waitForText } from "./browser.js";

testPage("first page names the paused partition", "", async (page) => {
  await waitForText(page, ".banner.warning", "partition 2 of trades has held the output");
});

testPage("paused partition is marked as blocking", "watermarks", async (page) => {
  await waitForText(page, "tr:has(.badge) td:nth-child(3)", /^2$/);
});
