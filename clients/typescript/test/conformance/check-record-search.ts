// Finds a pallet that moves from site-001 to site-002, at phone width. It is run like
// check-fleet-view.ts. The cluster's directory has the tokens of ana, ben and site-supervisor.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import type { Page } from "playwright-core";
import { OxbowClient } from "../../src/index.js";
import {
  cluster,
  DESKTOP_WIDTH,
  getNodeUrl,
  injectFaults,
  openDashboard,
  PHONE_WIDTH,
  signIn,
  startBrowser,
  waitForText,
} from "./dashboard-driver.js";

const PALLET_ID = "<b>P?7</b> #%2F";
const LOCATION = "<img src=x onerror=alert(1)>";
const MOVE_COUNT = 25;

const directory = process.argv[2] ?? ".";
const readToken = (name: string) =>
  readFileSync(join(directory, "..", `${name}.token`), "utf8").trim();
const commitUrl = cluster.nodes.find((node) => node.leader)!.url;
const siteUrl = getNodeUrl("site-002-a");
const admin = { url: commitUrl, token: cluster.admin_token };
const ana = { url: getNodeUrl("site-001-a"), token: readToken("ana") };
const ben = { url: siteUrl, token: readToken("ben") };
const shipment = { pallet_id: PALLET_ID, shipment_id: "T7", transit_partition: "global" };

const browser = await startBrowser();
const headquartersPage = await openDashboard(browser, commitUrl, PHONE_WIDTH);
const sitePage = await openDashboard(browser, siteUrl, PHONE_WIDTH);

await checkImportedPallet();
await checkPalletInTransit();
await checkReceivedPallet();
await checkHistoryPages();
await checkOtherKinds();
await checkSiteToken();
await checkCutSite();
await browser.close();
process.exit();

async function sendWrite(
  writer: typeof admin,
  procedure: string,
  args: object,
  expectedStatus = "committed",
) {
  const waitMillis = expectedStatus === "committed" ? 60_000 : 0;
  const response = await fetch(`${writer.url}/v1/writes?wait_ms=${waitMillis}`, {
    method: "POST",
    headers: { Authorization: `Bearer ${writer.token}`, "Content-Type": "application/json" },
    body: JSON.stringify({ procedure, args }),
  });
  assert.match(await response.text(), new RegExp(`"status":"${expectedStatus}"`));
}

/** Repeats the search until the results have `text`, since a node may lack the latest commit. */
async function findText(page: Page, id: string, text: string | RegExp): Promise<void> {
  const deadlineMillis = Date.now() + 120_000;
  do {
    await page.getByLabel("Find a pallet").fill(id);
    await page.getByLabel("Find a pallet").press("Enter");
    await page.locator("#records", { hasNotText: /Reading…|Loading the history…/ }).waitFor();
  } while (
    (await page.locator("#records", { hasText: text }).count()) === 0 &&
    Date.now() < deadlineMillis
  );
  await waitForText([page], "#records", text);
  const panel = page.locator(".panel:has(#records)");
  assert.ok(await panel.evaluate((element) => element.scrollWidth <= element.clientWidth));
}

/** Returns each entry's procedure, principal and site. */
async function readHistory(page: Page): Promise<string[]> {
  const entries = await page.locator(".history li").allInnerTexts();
  return entries.map((text) => text.split(" · ")[0]!.replace(/\s+/g, " "));
}

async function saveScreenshots(page: Page, name: string): Promise<void> {
  for (const width of [DESKTOP_WIDTH, PHONE_WIDTH]) {
    await page.setViewportSize({ width, height: 800 });
    await page.screenshot({ path: join(directory, `${name}-${width}.png`) });
  }
}

async function checkImportedPallet(): Promise<void> {
  const ids = [PALLET_ID, ...Array.from({ length: 999 }, (_, index) => `other-${index}`)];
  const records = Object.fromEntries(
    ids.map((id) => [`pallet/${id}`, { location: "A-1", holder: null }]),
  );
  await sendWrite(admin, "put_records", { partition: "site-001", records });
  await findText(headquartersPage, PALLET_ID, /In site-001.*A-1.*import.*A-1/);
  const client = new OxbowClient({ nodeUrls: [commitUrl], bearerToken: admin.token });
  const history = await client.getHistory("site-001", `pallet/${PALLET_ID}`, { args: "record" });
  assert.ok(JSON.stringify(history).length < 1000, JSON.stringify(history));
}

async function checkPalletInTransit(): Promise<void> {
  await sendWrite(ana, "ship_pallet", {
    ...shipment,
    partition: "site-001",
    to_partition: "site-002",
  });
  for (const page of [headquartersPage, sitePage]) {
    await findText(page, PALLET_ID, /From site-001 to site-002In transit.*ana at site-001/);
    await findText(page, PALLET_ID, /recallNot checked until the handover is complete/);
  }
  await saveScreenshots(sitePage, "in-transit");
}

async function checkReceivedPallet(): Promise<void> {
  await sendWrite(ben, "receive_pallet", {
    ...shipment,
    partition: "site-002",
    location: LOCATION,
  });
  await findText(headquartersPage, PALLET_ID, /In site-002.*Left site-001 for site-002/);
  assert.deepEqual(await readHistory(headquartersPage), [
    "receive pallet ben at site-002",
    "ship pallet ana at site-001",
    "import admin at hq",
  ]);
  assert.equal(await headquartersPage.locator("#records h3").innerText(), `Pallet ${PALLET_ID}`);
  assert.equal(await headquartersPage.locator(".record dd").first().innerText(), LOCATION);
  assert.equal(await headquartersPage.locator("#records :is(b, img)").count(), 0);
  await saveScreenshots(headquartersPage, "received");

  // site-002 may not read the partition site-001.
  await findText(sitePage, PALLET_ID, "In site-002");
  assert.deepEqual(await readHistory(sitePage), ["receive pallet ben at site-002"]);
  assert.match(await sitePage.innerText("#records"), /history in other partitions are not shown/);
}

/** The older partition's writes must not appear before the newer partition's second page. */
async function checkHistoryPages(): Promise<void> {
  for (let index = 0; index < MOVE_COUNT; index++) {
    const from = index === 0 ? LOCATION : `B-${index - 1}`;
    await sendWrite(ben, "move_pallet", {
      partition: "site-002",
      pallet_id: PALLET_ID,
      from,
      to: `B-${index}`,
    });
  }
  await findText(headquartersPage, PALLET_ID, `B-${MOVE_COUNT - 1}`);
  assert.deepEqual(
    await readHistory(headquartersPage),
    Array(20).fill("move pallet ben at site-002"),
  );
  await headquartersPage.getByRole("button", { name: "Earlier changes" }).click();
  await waitForText([headquartersPage], ".history li", "import");
  assert.equal((await readHistory(headquartersPage)).length, MOVE_COUNT + 3);
}

async function checkOtherKinds(): Promise<void> {
  const page = headquartersPage;
  const stock = { partition: "site-002", sku: "found-sku" };
  await sendWrite(ana, "receive_stock", { ...stock, partition: "site-001", quantity: 5 });
  await sendWrite(ben, "receive_stock", { ...stock, quantity: 9 });
  await sendWrite(ben, "reserve_stock", { ...stock, reservation_id: "SO-found", quantity: 2 });
  const slot = { dock: "D-found", start: "2031-03-01T08:00:00Z", end: "2031-03-01T09:00:00Z" };
  await sendWrite(ben, "book_dock", { partition: "site-002", booking_id: "SO-found", ...slot });

  await findText(
    page,
    "SO-found",
    /Booking SO-found.*2031-03-01 08:00:00 UTC.*Reservation SO-found/,
  );
  assert.deepEqual(await readHistory(page), [
    "book dock ben at site-002",
    "reserve stock ben at site-002",
  ]);
  await saveScreenshots(page, "holdings");

  await findText(page, "found-sku", "12 available in these 2 partitions");
  await page.locator(".record", { hasText: "In site-001" }).getByRole("button").click();
  await waitForText([page], ".history li", "ana at site-001");
  await saveScreenshots(page, "sku");

  await sendWrite(ben, "pick_stock", { partition: "site-002", reservation_id: "SO-found" });
  await sendWrite(ben, "cancel_booking", { partition: "site-002", booking_id: "SO-found" });
  await findText(page, "SO-found", "No pallet, SKU, booking or reservation");
  await page.getByText("History of a picked").click();
  await page.getByLabel("Kind").selectOption("Reservation");
  await page.getByLabel("Partition", { exact: true }).fill("site-002");
  await page.getByRole("button", { name: "Show history" }).click();
  await waitForText([page], ".history li", /pick stock.*ben at site-002/);
  await saveScreenshots(page, "deleted");
}

async function checkSiteToken(): Promise<void> {
  const page = await openDashboard(browser, siteUrl, PHONE_WIDTH, readToken("site-supervisor"));
  await findText(page, PALLET_ID, /In site-002.*This token cannot show who changed it/);
  assert.deepEqual(await readHistory(page), []);
  await findText(page, "found-sku", "In site-002");
  assert.doesNotMatch(await page.innerText("#records"), /site-001/);
}

async function checkWaitWithFastBrowserClock(): Promise<void> {
  const page = await browser.newPage();
  await page.addInitScript(() => {
    const readClock = Date.now;
    Date.now = () => readClock() + 10 * 3_600_000;
  });
  await page.goto(siteUrl);
  await signIn(page);
  await waitForText([page], ".tile", /^Oldest pending write(< )?\d+ (s|min)$/);
  await page.close();
}

async function checkCutSite(): Promise<void> {
  await injectFaults("cut site-002");
  const move = {
    partition: "site-002",
    pallet_id: PALLET_ID,
    from: `B-${MOVE_COUNT - 1}`,
    to: "C-1",
  };
  await sendWrite(ben, "move_pallet", move, "tentative");
  await findText(
    sitePage,
    PALLET_ID,
    /Headquarters cannot be reached.*Not yet at headquarters.*C-1.*The history is kept at headquarters/,
  );
  await saveScreenshots(sitePage, "cut");
  await findText(headquartersPage, PALLET_ID, /disconnected site has not uploaded are missing/);
  await waitForText([headquartersPage], ".history", /reverse commit order.*compare the times/);
  await checkWaitWithFastBrowserClock();
  await injectFaults("heal site-002");
  await findText(sitePage, PALLET_ID, /^In the partitions.*move pallet.*C-1/);
}
