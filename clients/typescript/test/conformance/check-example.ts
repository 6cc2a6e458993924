// Operates the example page at a disconnected site: check-example.js DIRECTORY NODE_URLS
// It reads a token from standard input, and prints a line when the site's link should be healed.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import type { Page } from "playwright-core";
import { startPageServer } from "../../example/page-server.js";
import { launchChromium } from "./chromium.js";

const SKU = "<b>A100</b>";
const [directory = ".", nodeUrls = ""] = process.argv.slice(2);
const token = readFileSync(0, "utf8");
const { port } = (await startPageServer(0)).address() as AddressInfo;
const browser = await launchChromium(join(directory, "profile"));
browser.setDefaultTimeout(120_000);
browser.on("weberror", (error) => assert.fail(error.error()));

const page = await browser.newPage();
await connectScanner(page);
await pressButton(page, "Receive", "3");
await waitForText(page, "#write-1", 'tentative: applied {"quantity":3}');
await pressButton(page, "Reserve", "5");
await waitForText(page, "#write-2", 'tentative: merged {"quantity":3}');
await pressButton(page, "Reserve", "1");
await waitForText(page, "#write-3", "tentative: conflict");
await pressButton(page, "Receive", "0");
await waitForText(page, "#write-4", "refused: ");
await pressButton(page, "Show stock", "1");
await waitForText(page, "#stock", `${SKU}: 0 available (tentative)`);

const secondTab = await browser.newPage();
await connectScanner(secondTab);
await waitForText(secondTab, "#error", "is open in another tab");
await page.close();
await connectScanner(secondTab);
await waitForText(secondTab, "#write-2", "tentative: merged");

await browser.setOffline(true);
await pressButton(secondTab, "Receive", "7");
await waitForText(secondTab, "#write-5", "saved on this device");
await secondTab.screenshot({ path: join(directory, "outage.png"), fullPage: true });
await browser.setOffline(false);
console.log("heal");
await waitForText(secondTab, "#write-5", "committed: applied");
await waitForText(secondTab, "#write-2", 'committed: merged {"quantity":3}');
await waitForText(secondTab, "#write-3", "rejected: conflict");
assert.equal(await secondTab.locator("b").count(), 0);
await browser.close();
process.exit();

async function connectScanner(target: Page): Promise<void> {
  await target.goto(`http://127.0.0.1:${port}/`);
  await target.getByLabel("Node URLs").fill(nodeUrls);
  await target.getByLabel("Token").fill(token);
  await target.getByRole("button", { name: "Connect" }).click();
}

async function pressButton(target: Page, name: string, quantity: string): Promise<void> {
  await target.getByLabel("SKU").fill(SKU);
  await target.getByLabel("Quantity").fill(quantity);
  await target.getByRole("button", { name }).click();
}

function waitForText(target: Page, selector: string, text: string): Promise<void> {
  return target.locator(selector, { hasText: text }).waitFor();
}
