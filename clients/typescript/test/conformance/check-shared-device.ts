// Operates the example page on a device that two workers and several tabs share, at a disconnected
// site. It is run like check-offline-example.ts, with the same four lines of input. Each further
// line is a token of `ana` that the site refuses.
import assert from "node:assert/strict";
import type { Page } from "playwright-core";
import { OxbowClient } from "../../src/index.js";
import { startBrowserCheck } from "./chromium.js";

const { browser, pageUrl, nodeUrls, token } = await startBrowserCheck();
const [firstToken = "", secondToken = "", adminToken = "", commitUrl = "", ...refusedTokens] =
  token.split("\n");

let page = await openPage();
await signIn(page, firstToken);
await waitForText(page, "#connection", "Connected · ana");
await page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
await checkRejectionsStandOut();
await checkOtherTabsAreSignedOut();
await checkRefusedTokensDoNotSignIn();
await checkTruncatedTokenShowsNothing();
await checkDeviceHasOneOutbox();
await checkDeliveredScansAreListed();
await browser.close();
process.exit();

async function checkRejectionsStandOut(): Promise<void> {
  for (let sequence = 1; sequence <= 4; sequence++) {
    await scan(page, "Reserve", "shared-absent", "1");
    await page.locator(`#notices #write-${sequence}.rejected`).waitFor();
  }
  const box = (await page.locator("#write-4").boundingBox())!;
  assert.ok(box.y + box.height <= page.viewportSize()!.height + 1, "the last rejection is in view");
  await browser.setOffline(true);
  await page.reload();
  await waitForText(page, "#notices #write-4.rejected", "conflict");
  await browser.setOffline(false);
}

async function checkOtherTabsAreSignedOut(): Promise<void> {
  const refusedTab = await openPage();
  await signIn(refusedTab, firstToken);
  await waitForText(refusedTab, "#error", "Use that tab");
  assert.equal(await refusedTab.getByLabel("Token").inputValue(), "");
  // A window that a page opens gets a copy of its session storage, as a duplicated tab does.
  const [duplicate] = await Promise.all([
    page.waitForEvent("popup"),
    page.evaluate(() => void open("/icon.svg")),
  ]);
  await duplicate.waitForLoadState();
  assert.equal(await duplicate.evaluate(() => sessionStorage.getItem("token")), firstToken);
  await signOut(page);
  for (const tab of [refusedTab, duplicate]) {
    await tab.goto(pageUrl);
    await tab.locator("#sign-in:visible").waitFor();
    assert.equal(await tab.evaluate(() => sessionStorage.getItem("token")), null);
    assert.equal(await tab.getByLabel("Token").inputValue(), "");
    await tab.close();
  }
}

async function checkRefusedTokensDoNotSignIn(): Promise<void> {
  const [expiredToken = "", otherSiteToken = ""] = refusedTokens;
  for (const [refusedToken, reason] of [
    [expiredToken, "the token expired"],
    [otherSiteToken, "is not valid"],
  ] as const) {
    await signIn(page, refusedToken);
    await waitForText(page, "#error", reason);
    await page.locator("#sign-in:visible").waitFor();
    assert.equal(await page.locator("li:visible").count(), 0, "the worker's notices are hidden");
  }
}

async function checkTruncatedTokenShowsNothing(): Promise<void> {
  const truncatedToken = firstToken.slice(0, -20);
  await signIn(page, truncatedToken);
  await waitForText(page, "#error", "this fleet did not sign it");
  await page.locator("#sign-in:visible").waitFor();

  await browser.setOffline(true);
  await signIn(page, truncatedToken);
  await scan(page, "Receive", "shared-forged", "99");
  await waitForText(page, "#write-5", "saved on this device");
  await scan(page, "Show stock", "shared-absent", "1");
  await waitForText(page, "#stock", "unknown until this device has connected");
  assert.equal(await page.locator("li").count(), 1, "the worker's notices are hidden");
  await browser.setOffline(false);
  await waitForText(page, "#error", "Sign in again");

  await signIn(page, firstToken);
  await waitForText(page, "#write-5.blocked", "no node has verified");
  await scan(page, "Receive", "shared-forged", "1");
  await waitForText(page, "#write-6", "tentative: applied");
  await scan(page, "Show stock", "shared-forged", "1");
  await waitForText(page, "#stock", "shared-forged: 1 available");
  await page.locator("#write-5 button").click();
  await page.locator("#write-5.blocked").waitFor({ state: "detached" });
}

async function checkDeviceHasOneOutbox(): Promise<void> {
  await browser.setOffline(true);
  await scan(page, "Receive", "shared-queued", "2");
  await waitForText(page, "#write-7", "saved on this device");
  const secondTab = await openPage();
  assert.equal(await secondTab.getByLabel("Session").isEditable(), false);
  await secondTab.close();
  await page.close();
  await browser.setOffline(false);
  page = await openPage();
  await signIn(page, firstToken);
  await waitForText(page, "#write-7", "tentative: applied");
}

async function checkDeliveredScansAreListed(): Promise<void> {
  await waitForText(page, "#connection", "Connected · ana");
  await browser.setOffline(true);
  await scan(page, "Reserve", "shared-queued", "5");
  await scan(page, "Reserve", "shared-none", "1");
  await waitForText(page, "#waiting", "2 scans on this device");
  assert.doesNotMatch(await page.locator("#waiting").innerText(), /your return/);
  await signOut(page);
  await browser.setOffline(false);
  await signIn(page, secondToken);
  await waitForText(page, "#waiting", "No scan is waiting");
  console.log("heal");
  const supervisor = new OxbowClient({ nodeUrls: [commitUrl], bearerToken: adminToken });
  const deadlineMillis = performance.now() + 60_000;
  let listed: string[] = [];
  while (listed.length < 2 && performance.now() < deadlineMillis) {
    await page.waitForTimeout(200);
    const { exceptions } = await supervisor.getExceptions({ site: "site-001" });
    listed = exceptions.flatMap(
      ({ args }) => /shared-(queued|none)/.exec(JSON.stringify(args))?.[0] ?? [],
    );
  }
  assert.deepEqual(listed, ["shared-queued", "shared-none"], "the partial grant and the rejection");
}

async function openPage(): Promise<Page> {
  const target = await browser.newPage();
  await target.goto(pageUrl);
  return target;
}

async function signIn(target: Page, bearerToken: string): Promise<void> {
  await target.getByLabel("Node URLs").fill(nodeUrls);
  await target.getByLabel("Token").fill(bearerToken);
  await target.getByRole("button", { name: "Sign in" }).click();
}

async function signOut(target: Page): Promise<void> {
  await target.getByRole("button", { name: "Sign out" }).click();
  await target.locator("#sign-in:visible").waitFor();
}

async function scan(target: Page, action: string, sku: string, quantity: string): Promise<void> {
  await target.getByLabel("SKU").fill(sku);
  await target.getByLabel("Quantity").fill(quantity);
  await target.getByRole("button", { name: action }).click();
}

function waitForText(target: Page, selector: string, text: string): Promise<void> {
  return target.locator(selector, { hasText: text }).waitFor();
}
