// Operates the example page at a disconnected site: check-example.js DIRECTORY NODE_URLS
// It reads a token from standard input, and prints a line when the site's link should be healed.
import assert from "node:assert/strict";
import { join } from "node:path";
import type { Page } from "playwright-core";
import { launchChromium, startBrowserCheck } from "./chromium.js";

const SKU = "<b>A100</b>";
const BARCODE = "0123456789".repeat(5).slice(0, 46);
const { browser, directory, pageUrl, nodeUrls, token } = await startBrowserCheck();

const page = await browser.newPage();
await connectScanner(page, "no-token");
await waitForText(page, "#error", "The token is malformed");
await connectScanner(page);
// Headless Chromium denies persistence to a page that is not installed.
await waitForText(page, "#warning", "may delete unsent scans");
await pressButton(page, "Receive", "3");
await waitForText(page, "#write-1", "tentative: applied 3 of 3");
await pressButton(page, "Reserve", "5");
await waitForText(page, "#write-2", "tentative: merged only 3 of 5");
await pressButton(page, "Reserve", "1");
await waitForText(page, "#write-3", "tentative: conflict");
await page.getByLabel("SKU").fill("long".repeat(100));
await page.getByRole("button", { name: "Receive" }).click();
await waitForText(page, "#write-4", "refused: ");
await pressButton(page, "Show stock", "1");
await waitForText(page, "#stock", `${SKU}: 0 available (tentative)`);
await checkOutcomesSurviveAnOfflineReload(page);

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
await pressButton(secondTab, "Show stock", "7");
await waitForText(secondTab, "#stock", `${SKU}: 7 available (tentative)`);
const otherDevice = await launchChromium(join(directory, "other-profile"));
otherDevice.setDefaultTimeout(120_000);
const otherScanner = await otherDevice.newPage();
await connectScanner(otherScanner, token, "scanner-2");
await pressButton(otherScanner, "Show stock", "1");
await waitForText(otherScanner, "#stock", `${SKU}: 7 available (tentative)`);
console.log("heal");
await waitForText(secondTab, "#write-5", "committed: applied");
await waitForText(secondTab, "#write-2", "committed: merged only 3 of 5");
await waitForText(secondTab, "#write-3", "rejected: conflict");
for (const target of [secondTab, otherScanner]) {
  await target.locator("#stock", { hasText: /: 7 available$/ }).waitFor();
}
await checkImplausibleQuantity(otherScanner);
await otherDevice.close();
assert.equal(await secondTab.locator("b").count(), 0);
await checkOneWritePerScan(secondTab);
await checkNoticesStay(secondTab);
await checkLateReadIsDropped(secondTab);
await checkVerdictIsNotReplaced(secondTab);
await checkReadIsRepeatedAfterAcknowledgement(secondTab);
await secondTab.getByRole("button", { name: "Sign out" }).click();
await secondTab.getByLabel("Token").waitFor();
assert.equal(await secondTab.getByLabel("Token").inputValue(), "");
await browser.close();
process.exit();

async function checkOutcomesSurviveAnOfflineReload(target: Page): Promise<void> {
  await target.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
  await browser.setOffline(true);
  await target.reload();
  await waitForText(target, "#write-1", "at the site, not yet final");
  await waitForText(target, "#notices #write-2.partial", "only 3 of 5");
  await waitForText(target, "#notices #write-3.rejected", "conflict");
  const [granted, ...others] = await Promise.all(
    [1, 2, 3].map((sequence) =>
      target.locator(`#write-${sequence}`).evaluate((item) => {
        const { color, backgroundColor, borderLeftColor } = getComputedStyle(item);
        return [color, backgroundColor, borderLeftColor].join();
      }),
    ),
  );
  assert.ok(!others.includes(granted!), "neither has the colors of a granted scan");
  await browser.setOffline(false);
}

async function checkImplausibleQuantity(target: Page): Promise<void> {
  await target.getByLabel("SKU").fill("bulk");
  for (const barcode of ["340000000", "00000012"]) {
    await target.getByRole("textbox", { name: "Quantity" }).fill(barcode);
    await target.getByRole("button", { name: "Receive" }).click();
    await waitForText(
      target,
      "dialog",
      `Receive ${Number(barcode).toLocaleString("en")} units of bulk?`,
    );
    await target.screenshot({ path: join(directory, "quantity.png") });
    // The next scan must not confirm it.
    await target.keyboard.type(`${BARCODE}\n`);
    await target.locator("[name=quantity]:invalid:focus").waitFor();
  }
  await target.getByRole("textbox", { name: "Quantity" }).fill("25000");
  await target.getByRole("button", { name: "Receive" }).click();
  await target.getByRole("button", { name: "Confirm" }).click();
  await waitForText(target, "#write-1.committed", "25000 × bulk");
  assert.equal(await target.locator("li").count(), 1);
}

async function checkOneWritePerScan(target: Page): Promise<void> {
  await target.getByLabel("SKU").fill("");
  await target.keyboard.type(`${BARCODE}\n`);
  await waitForText(target, "#stock", `${BARCODE}: 0 available`);
  await target.keyboard.type(`${BARCODE}\n`);
  await target.getByRole("button", { name: "Receive" }).dblclick({ delay: 60 });
  // Two taps on a touch screen are two separate clicks.
  await target.getByRole("button", { name: "Receive" }).click();
  await pressButton(target, "Receive", "2");
  await waitForText(target, "#write-6.committed", `7 × ${BARCODE} committed`);
  await waitForText(target, "#write-7.committed", `2 × ${SKU}`);
  assert.equal(await target.locator("#stock").textContent(), "", "a write clears the stock line");
  await target.setViewportSize({ width: 320, height: 700 });
  assert.equal(await target.evaluate(() => document.documentElement.scrollWidth), 320);
}

async function checkLateReadIsDropped(target: Page): Promise<void> {
  await target.getByLabel("Quantity").fill("1");
  await target.evaluate(() => {
    document.querySelector<HTMLInputElement>("[name=sku]")!.value = "late";
    document.querySelector<HTMLElement>("[value=read]")!.click();
    document.querySelector<HTMLElement>("[value=receive]")!.click();
  });
  await waitForText(target, "[id^=write-].committed", "1 × late committed");
  assert.equal(await target.locator("#stock").textContent(), "", "a write outdates an open read");
}

async function checkReadIsRepeatedAfterAcknowledgement(target: Page): Promise<void> {
  await target.route("**/v1/writes/batch*", (route) => route.abort());
  await target.getByLabel("SKU").fill("unsent");
  await target.getByRole("button", { name: "Receive" }).click();
  await target.getByLabel("SKU").fill("unsent");
  await target.getByRole("button", { name: "Show stock" }).click();
  await waitForText(target, "#stock", "unsent: 0 available (may lack writes");
  await target.unroute("**/v1/writes/batch*");
  await target.locator("#stock", { hasText: /^unsent: 1 available( \(tentative\))?$/ }).waitFor();
}

/** A sign-in lists the pending writes, which may include one whose verdict is already shown. */
async function checkVerdictIsNotReplaced(target: Page): Promise<void> {
  const state = await target.evaluate(async () => {
    const moduleUrl = "/dist/example/write-list.js";
    const { WriteList } = await import(moduleUrl);
    const writes = document.createElement("ul");
    const list = new WriteList(document.body.appendChild(writes), document.createElement("ul"));
    const write = { sequence: 9999, procedure: "receive_stock", args: { sku: "a", quantity: 1 } };
    await list.showReply(write, { status: "committed", outcome: "applied" });
    list.showProgress(write, "saved", "saved on this device");
    writes.remove();
    return writes.firstElementChild!.className;
  });
  assert.equal(state, "committed");
}

async function checkNoticesStay(target: Page): Promise<void> {
  await target.evaluate(() => {
    for (let index = 0; index < 201; index++) {
      document.querySelector<HTMLInputElement>("[name=sku]")!.value = "later";
      document.querySelector<HTMLElement>("[value=receive]")!.click();
    }
  });
  await waitForText(target, "#write-208", "committed");
  const expected = ["write-2 partial", "write-3 rejected", "write-4 rejected"];
  assert.deepEqual(await listNotices(target), expected);
  await target.screenshot({ path: join(directory, "notices.png") });
  await target.reload();
  assert.deepEqual(await listNotices(target), expected);
  await target.locator("#write-3 button").dblclick({ delay: 60 });
  await target.locator("#write-3").waitFor({ state: "detached" });
  await target.reload();
  assert.deepEqual(await listNotices(target), ["write-2 partial", "write-4 rejected"]);
}

/** Waits until the page is connected. */
async function listNotices(target: Page): Promise<string[]> {
  await target.getByLabel("SKU").waitFor();
  return target
    .locator("#notices li")
    .evaluateAll((items) => items.map((item) => `${item.id} ${item.className}`).sort());
}

async function connectScanner(
  target: Page,
  bearerToken = token,
  session = "scanner-1",
): Promise<void> {
  await target.goto(pageUrl);
  await target.getByLabel("Node URLs").fill(nodeUrls);
  await target.getByLabel("Token").fill(bearerToken);
  if (await target.getByLabel("Session").isEditable()) {
    await target.getByLabel("Session").fill(session);
  }
  await target.getByRole("button", { name: "Sign in", exact: true }).click();
}

async function pressButton(target: Page, name: string, quantity: string): Promise<void> {
  await target.getByLabel("SKU").fill(SKU);
  await target.getByLabel("Quantity").fill(quantity);
  await target.getByRole("button", { name }).click();
}

function waitForText(target: Page, selector: string, text: string): Promise<void> {
  return target.locator(selector, { hasText: text }).waitFor();
}
