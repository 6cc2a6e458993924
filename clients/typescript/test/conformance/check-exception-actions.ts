// Two supervisors act on one list, of whom one uses the page. It is run like check-fleet-view.ts.
import assert from "node:assert/strict";
import { join } from "node:path";
import type { Locator } from "playwright-core";
import { Freight, OxbowClient, type ProcedureCall } from "../../src/index.js";
import {
  cluster,
  DESKTOP_WIDTH,
  getNodeUrl,
  injectFaults,
  signIn,
  startBrowser,
} from "./dashboard-driver.js";

const SKU_PREFIX = 'bolt"3';
const CHANGED = "Not done: these exceptions have changed since they were shown.";
const nodeUrl = getNodeUrl("site-002-a");
const commitUrl = cluster.nodes.find((node) => node.leader)!.url;
const freight = new Freight("global");
const skus = [0, 1, 2, 3].map((index) => `${SKU_PREFIX}-${index}`);
const other = new OxbowClient({ nodeUrls: [nodeUrl], bearerToken: cluster.admin_token });

const csns = await createExceptions();
const browser = await startBrowser();
const page = await browser.newPage();
await page.setViewportSize({ width: DESKTOP_WIDTH, height: 800 });
const cards = page.locator(".exception");
const bulkActions = page.locator(".bulk");

await checkSignIn();
await checkSearchWhileNodeIsDown();
await checkUnseenReopening();
await checkUnseenResolution();
await checkUndoOfReopening();
await checkUndoAfterRetry();
await checkRetryWithLostReply();
await checkRepeatedResolutionAndUndo();
await checkRetryAfterAnotherSupervisor();
await checkFailoverToPeer();
await checkPalletThatHasMoved();
await browser.close();
process.exit();

async function checkSignIn(): Promise<void> {
  await page.goto(nodeUrl);
  await page.locator("#token").fill(`“${cluster.admin_token}”`);
  await page.locator("#token").press("Enter");
  await page.getByText("it contains the character U+201C").waitFor();
  await signIn(page);
  await cards.first().waitFor();
}

async function checkSearchWhileNodeIsDown(): Promise<void> {
  await page.route("**/v1/exceptions/**", (route) => route.abort());
  await page.getByLabel("Search").fill(`SKU ${skus[0]}`);
  await page.getByText("The list is not available").waitFor();
  await page.unrouteAll();
  await findButton("Resolve all 1").waitFor();
  assert.equal(await cards.count(), 1);
}

async function checkUnseenReopening(): Promise<void> {
  await other.resolveExceptions({ csns: csns.slice(0, 1) });
  await page.getByLabel("Search").fill(SKU_PREFIX);
  await findButton("Resolve all 3").waitFor();
  await other.reopenExceptions({ csns });
  await clickButton("Resolve all 3", bulkActions, CHANGED);
  assert.deepEqual(await listStates(), ["open", "open", "open", "open"]);
}

/** The page's own change of one card does not make its bulk action fail. */
async function checkUnseenResolution(): Promise<void> {
  await other.resolveExceptions({ csns: csns.slice(3) }, "seen");
  await findButton("Update list").click();
  await findButton("Resolve all 3").waitFor();
  await page.getByLabel("Note").fill("first");
  await clickButton("Resolve", cards.first(), "1 exception resolved");
  await clickButton("Resolve all 3", bulkActions, "2 exceptions resolved");
  assert.deepEqual(await listStates(), ["first", "", "", "seen"]);
  await clickButton("Undo", bulkActions, "Undone.");

  await page.getByLabel("Show").selectOption("resolved");
  await findButton("Reopen all 2").waitFor();
  await other.resolveExceptions({ csns }, "unseen");
  await clickButton("Reopen all 2", bulkActions, CHANGED);
  assert.deepEqual(await listStates(), ["first", "unseen", "unseen", "seen"]);
}

async function checkUndoOfReopening(): Promise<void> {
  const resolutions = (await listEntries()).map((entry) => entry.resolution);
  await findButton("Update list").click();
  await clickButton("Reopen all 4", bulkActions, "4 exceptions reopened");
  await clickButton("Undo", bulkActions, "Undone.");
  assert.deepEqual(
    (await listEntries()).map((entry) => entry.resolution),
    resolutions,
  );
}

async function checkUndoAfterRetry(): Promise<void> {
  await other.reopenExceptions({ csns });
  await page.getByLabel("Show").selectOption("open");
  await findButton("Resolve all 4").waitFor();
  await clickButton("Resolve", cards.first(), "1 exception resolved");
  await other.reopenExceptions({ csns });
  await other.retryException(csns[0]!, "retried");
  await clickButton("Undo", cards.first(), "was not undone");
}

async function checkRetryWithLostReply(): Promise<void> {
  const statuses: number[] = [];
  await page.route("**/retry?*", async (route) => {
    // A browser may send the request twice by itself.
    statuses.push((await route.fetch()).status(), (await route.fetch()).status());
    await route.abort();
  });
  await clickButton("Retry", cards.nth(1), "The outcome is unknown");
  assert.deepEqual(statuses, [201, 201]);
  await page.unrouteAll();
  await clickButton("Retry", cards.nth(1), "Done as requested (quantity 1).");
  assert.deepEqual(await listStates(), ["retried", "", "open", "open"]);
}

async function checkRepeatedResolutionAndUndo(): Promise<void> {
  await page.route(/\/(resolve|reopen)\?/, async (route) => {
    await route.fetch();
    await route.fulfill({ response: await route.fetch() });
  });
  await clickButton("Resolve", cards.nth(2), "1 exception resolved");
  await clickButton("Undo", cards.nth(2), "Undone.");
  await page.unrouteAll();
  assert.deepEqual(await listStates(), ["retried", "", "open", "open"]);
}

async function checkRetryAfterAnotherSupervisor(): Promise<void> {
  await other.retryException(csns[2]!, "by phone");
  await clickButton("Retry", cards.nth(2), "Nothing was sent again. Retried by");
}

async function checkFailoverToPeer(): Promise<void> {
  const notice = page.getByText(/^site-002-a is not available, so this page shows site-002-[bc]/);
  await injectFaults("pause site-002-a");
  await notice.waitFor();
  await clickButton("Resolve", cards.nth(3), "1 exception resolved");
  await page.screenshot({ path: join(process.argv[2]!, "failover.png"), fullPage: true });
  await injectFaults("resume site-002-a");
  await notice.waitFor({ state: "detached" });
}

async function checkPalletThatHasMoved(): Promise<void> {
  const pallet_id = "actions-moved";
  const createMove = (from: string, to: string) => freight.movePallet({ pallet_id, from, to });
  await sendCalls(nodeUrl, [freight.createPallet({ pallet_id, location: "A" })], 60_000);
  await injectFaults("cut site-002");
  await sendCalls(nodeUrl, [createMove("A", "X")], 0);
  await sendCalls(commitUrl, [createMove("A", "B")], 60_000);
  await injectFaults("heal site-002");
  await sendCalls(nodeUrl, [{ procedure: "noop", args: {} }], 60_000);
  await sendCalls(commitUrl, [createMove("B", "C")], 60_000);
  await page.getByLabel("Search").fill(pallet_id);
  const text = await cards.filter({ hasText: pallet_id }).innerText();
  assert.match(text, /was at B, not at A.*may have moved since/s);
  await page.screenshot({ path: join(process.argv[2]!, "moved.png"), fullPage: true });
}

/** Returns the CSNs of one lost reservation for each SKU, whose stock has arrived since. */
async function createExceptions(): Promise<number[]> {
  const receive = (sku: string) => freight.receiveStock({ sku, quantity: 1 });
  const reserve = (holder: string) => (sku: string, index: number) =>
    freight.reserveStock({ sku, quantity: 1, reservation_id: `actions-${holder}-${index}` });
  await sendCalls(nodeUrl, skus.map(receive), 60_000);
  await injectFaults("cut site-002");
  await sendCalls(nodeUrl, skus.map(reserve("loser")), 0);
  await sendCalls(commitUrl, skus.map(reserve("winner")), 60_000);
  await injectFaults("heal site-002");
  await sendCalls(nodeUrl, skus.map(receive), 60_000);
  const entries = await listEntries();
  assert.equal(entries.length, skus.length);
  return entries.map((entry) => entry.csn);
}

async function sendCalls(url: string, calls: ProcedureCall[], waitMillis: number): Promise<void> {
  for (const call of calls) {
    const response = await fetch(`${url}/v1/writes?wait_ms=${waitMillis}`, {
      method: "POST",
      headers: {
        Authorization: `Bearer ${cluster.admin_token}`,
        "Content-Type": "application/json",
      },
      body: JSON.stringify(call),
    });
    assert.match(await response.text(), /"outcome":"applied"/);
  }
}

async function listEntries() {
  return (await other.getExceptions({ search: SKU_PREFIX, state: "all" })).exceptions;
}

/** Returns each entry's note, or "open". */
async function listStates(): Promise<string[]> {
  return (await listEntries()).map((entry) => entry.resolution?.note ?? "open");
}

function findButton(name: string, parent: Locator = page.locator("main")): Locator {
  return parent.getByRole("button", { name, exact: true });
}

async function clickButton(name: string, parent: Locator, expectedStatus: string): Promise<void> {
  await findButton(name, parent).click();
  const status = parent.locator(".action-status", { hasNotText: "Working…" });
  assert.ok((await status.innerText()).includes(expectedStatus), await status.innerText());
}
