// Operates the example page through a gap in its network and a change of shift, at a disconnected
// site. It is run like check-example.ts, and reads four lines: the tokens of `ana`, `bo` and an admin,
// and a commit node's URL. The SKU must have eight units.
import assert from "node:assert/strict";
import { join } from "node:path";
import { Freight, OxbowClient } from "../../src/index.js";
import { FileStore } from "../../src/node/file-store.js";
import { startBrowserCheck } from "./chromium.js";

const PARTITION = "region-01";
const SKU = "offline-A100";
const { browser, directory, pageUrl, nodeUrls, token, pageServer } = await startBrowserCheck();
const [firstToken = "", secondToken = "", adminToken = "", commitUrl = ""] = token.split("\n");

const page = await browser.newPage();
await page.setViewportSize({ width: 360, height: 740 });
await page.goto(pageUrl);
await page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
const devtools = await browser.newCDPSession(page);
assert.deepEqual((await devtools.send("Page.getInstallabilityErrors")).installabilityErrors, []);
await takeScreenshot("sign-in");
await signIn(firstToken);
await waitForText("#connection", "Connected · ana");
await pressButton("Reserve", "5");
await waitForText("#write-1", "tentative: applied 5 of 5");
await pressButton("Show stock", "5");
await waitForText("#stock", `${SKU}: 3 available (tentative)`);
await waitForText("#waiting", "1 scan at the site, not yet final");
await takeScreenshot("connected");

pageServer.close();
pageServer.closeAllConnections();
await browser.setOffline(true);
await page.reload();
await waitForText("#connection", "Offline, stock <1 min old · ana");
await waitForText("#write-1", "at the site, not yet final");
await pressButton("Receive", "0");
await page.locator("[name=quantity]:invalid").waitFor();
await page.getByLabel("SKU").fill(" ");
await page.locator("[name=sku]:invalid").waitFor();
await pressButton("Receive", "7");
await pressButton("Show stock", "");
await waitForText("#stock", `${SKU}: 3 available <1 min ago`);
await waitForText("#unsent", "receive_stock 7 in 1 scan");
await waitForText("#waiting", "1 scan on this device");
assert.doesNotMatch(await page.locator("#waiting").innerText(), /your return/);
await takeScreenshot("offline");

await page.getByRole("button", { name: "Sign out" }).click();
await signIn(secondToken);
await waitForText("#connection", "Offline, no stock yet · bo");
await waitForText("#waiting", "1 scan of ana on this device");
await pressButton("Show stock", "1");
await waitForText("#stock", "unknown until this device has connected");
assert.equal(await page.locator("li").count(), 0);
await takeScreenshot("next-worker");
await browser.setOffline(false);
await waitForText("#connection", "Connected · bo");
await waitForText("#waiting", "No scan is waiting");
await waitForText("#stock", `${SKU}: 10 available (tentative)`);

// Headquarters takes six of the eight units from which ana has reserved five.
const headquarters = new OxbowClient({ nodeUrls: [commitUrl], bearerToken: adminToken });
const session = await headquarters.openSession("rival", new FileStore(directory), {
  onVerdict: () => {},
});
const rival = new Freight(PARTITION).reserveStock({ sku: SKU, reservation_id: SKU, quantity: 6 });
assert.equal((await (await session.submitWrite(rival)).verdict).status, "committed");
console.log("heal");
await page.locator("#stock", { hasText: /: 7 available$/ }).waitFor();
assert.equal(await page.locator("li").count(), 0);
await page.getByRole("button", { name: "Sign out" }).click();
await signIn(firstToken);
await waitForText("#notices #write-1", "Result changed First 5 granted, finally 2 granted");
await waitForText("#write-2", "committed");
await waitForText("#connection", "Connected · ana");
await waitForText("#waiting", "No scan is waiting");
await takeScreenshot("changed");
assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
await browser.close();
process.exit();

async function signIn(bearerToken: string): Promise<void> {
  await page.locator("#sign-in:visible").waitFor();
  await page.getByLabel("Node URLs").fill(nodeUrls);
  await page.getByLabel("Token").fill(bearerToken);
  await page.getByLabel("Partition").fill(PARTITION);
  await page.getByRole("button", { name: "Sign in" }).click();
}

async function pressButton(name: string, quantity: string): Promise<void> {
  await page.getByLabel("SKU").fill(SKU);
  await page.getByLabel("Quantity").fill(quantity);
  await page.getByRole("button", { name }).click();
}

function waitForText(selector: string, text: string): Promise<void> {
  return page.locator(selector, { hasText: text }).waitFor();
}

async function takeScreenshot(name: string): Promise<void> {
  await page.screenshot({ path: join(directory, `${name}.png`) });
}
