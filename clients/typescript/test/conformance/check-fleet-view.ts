// Takes the fleet view through faults, at a desktop's and a phone's width: check-fleet-view.js DIRECTORY
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import {
  cluster,
  DESKTOP_WIDTH,
  getNodeUrl,
  injectFaults,
  openDashboard,
  PHONE_WIDTH,
  startBrowser,
  waitForText,
} from "./dashboard-driver.js";

const BATCH_COUNT = 12;
const BATCH_SIZE = 1000;
const HEALTHY = "All members and all sites are healthy.";

const packageFile = new URL("../../../package.json", import.meta.url);
const { version } = JSON.parse(readFileSync(packageFile, "utf8")) as { version: string };
const members = cluster.nodes.filter((node) => node.site === "hq");
const leader = members.find((node) => node.leader)!.name;
const [first, second, third] = members.filter((node) => !node.leader).map((node) => node.name);

const browser = await startBrowser();
// The desktop's own node is the one that fails.
const desktop = await openDashboard(browser, getNodeUrl(leader), DESKTOP_WIDTH);
const pages = [desktop, await openDashboard(browser, getNodeUrl(third!), PHONE_WIDTH)];
const sitePages = [
  await openDashboard(browser, getNodeUrl("site-001-a"), DESKTOP_WIDTH),
  await openDashboard(browser, getNodeUrl("site-001-a"), PHONE_WIDTH),
];

await checkHealthyFleet();
await checkUpgradeProgress();
await checkWitnessFaults();
await checkSmallBacklog();
await checkSiteFaults();
await checkMemberFaults();
await checkSlowHeal();
await waitForText(pages, "#problems", HEALTHY);
await checkLossOfAllMembers();
await browser.close();
process.exit();

/** The members' real replies are changed to those of a fleet that is not finalized. */
async function checkUpgradeProgress(): Promise<void> {
  let oldSiteName: string | undefined = "site-001";
  await browser.route(/\/v1\/status$/, async (route) => {
    if (route.request().method() !== "GET") return route.continue();
    const response = await route.fetch();
    const json = await response.json();
    if (json.details.upgrade !== undefined) json.details.upgrade.feature_version -= 1;
    for (const site of json.details.sites ?? []) {
      if (site.name === oldSiteName) site.nodes[0].feature_version -= 1;
    }
    await route.fulfill({ response, json });
  });
  await waitForText(pages, "#problems", /Upgrade: 1 of \d+ sites have yet .*: site-001\./);
  oldSiteName = undefined;
  await waitForText(pages, "#problems", "Run oxbow admin upgrade finalize.");
  await browser.unrouteAll({ behavior: "wait" });
  await waitForText(pages, "#problems", HEALTHY);
}

async function checkHealthyFleet(): Promise<void> {
  await waitForText(pages, "#problems", HEALTHY);
  await waitForTile("Quorum margin", "25 of 5");
  await waitForMember(leader, `Leader${version}`);
  await waitForSite("site-001", `a · ${version}b · ${version}c · ${version}`);
  await waitForText(sitePages, ".badge", `site-001-b · ready · ${version}`);
  const link = desktop.locator("#sites [title=site-001-b]");
  assert.equal(await link.getAttribute("href"), getNodeUrl("site-001-b"));
}

async function checkWitnessFaults(): Promise<void> {
  await waitForTile("Loss of headquarters", "Protected3 of 3");
  const witnessPage = await openDashboard(browser, getNodeUrl("witness-1"), PHONE_WIDTH);
  await waitForText([witnessPage], ".tile", `Leader${leader}`);
  await witnessPage.close();
  await injectFaults("cut witness-2");
  await waitForText(pages, "#witnesses tr", "witness-2Unreachable");
  await waitForText(pages, "#problems", "Witnesses that do not count: witness-2.");
  await injectFaults("cut witness-3");
  await waitForTile("Loss of headquarters", "Waiting1 of 3");
  await waitForText(pages, "#problems", "No verdicts: the commit group waits for two witnesses.");
  const valueOverflow = await pages[1]!
    .locator(".tile", { hasText: "Loss of headquarters" })
    .locator("strong")
    .evaluate((value) => {
      value.textContent = "Unprotected";
      return value.scrollWidth - value.clientWidth;
    });
  assert.equal(valueOverflow, 0, "the longest state fits its tile at a phone's width");
  await injectFaults("cut witness-1");
  await waitForTile("Loss of headquarters", "Waiting0 of 3");
  await injectFaults("heal witness-1", "heal witness-2", "heal witness-3");
  await waitForText(pages, "#problems", HEALTHY);
}

/** The statuses are changed, since a real backlog stays in this state for a few seconds only. */
async function checkSmallBacklog(): Promise<void> {
  const backlog = {
    lane: "live",
    tentative_count: 140,
    backlog_age_ms: 6000,
    verdict_wait_ms: 6000,
  };
  await desktop.route("**/v1/status", async (route) => {
    const response = await route.fetch();
    const json = await response.json();
    Object.assign(json.details.sites[0] ?? {}, backlog);
    await route.fulfill({ response, json });
  });
  await waitForText([desktop], "#problems .warning", "Has a backlog: site-001.");
  assert.ok(!(await desktop.innerText("#problems")).includes(HEALTHY));
  await desktop.unrouteAll({ behavior: "wait" });
}

async function checkSiteFaults(): Promise<void> {
  await injectFaults("cut site-002", "kill site-001-c");
  await waitForSite("site-001", "Node down.*c · down");
  await injectFaults("kill site-001-b");
  await writeBacklog();
  await waitForText(pages, "#problems .bad", "On one node: site-001.");
  await waitForText(pages, ".site-map .bad", "001");
  await waitForText(sitePages, ".notice.bad", "on one disk only");
  await waitForSite("site-002", "Disconnected.*Unknown");
  await waitForTile("Backlog", "Unknownunknown at 1 of 2 sites");
}

async function checkMemberFaults(): Promise<void> {
  const secondsBefore = await readCutSeconds();
  await injectFaults(`pause ${leader}`);
  await waitForMember(leader, "No answer");
  await waitForTile("Quorum margin", "14 of 5");
  for (const page of pages) {
    assert.equal(await page.locator("#members .badge", { hasText: /^Leader$/ }).count(), 1);
  }
  assert.ok((await readCutSeconds()) > secondsBefore, "the new leader knows when the cut began");

  await injectFaults(`kill ${leader}`, `cut ${first}`);
  await waitForMember(first!, "Cut off from the group");
  await waitForTile("Quorum margin", "03 of 5");
  await waitForText(pages, "#problems .bad", "One more failure stops all verdicts");

  await injectFaults(`cut ${second}`, `restart ${leader}`);
  await waitForTile("Quorum margin", "No quorum");
  await waitForMember(leader, "Waiting for a fourth member");
  await waitForText(
    pages,
    "#problems .bad",
    "No quorum: 5 of 5 members answer, and 3 must reach each other",
  );
  await waitForTile("Quorum margin", "No quorum5 of 5 members answer");
  await waitForTile("Sites connected", "0 of 2");
  await waitForText(sitePages, ".tile", "Commit groupUnavailable");
  await waitForText(sitePages, ".notice", "the commit group has no quorum");

  await injectFaults(`heal ${first},${second}`, "restart site-001-b", "restart site-001-c");
  await waitForTile("Quorum margin", "25 of 5");
}

async function checkSlowHeal(): Promise<void> {
  await injectFaults("throttle site-002 256kbit", "heal site-002 --cut-only");
  // Both durations are known, and the backlog has fallen from 12,000 to less than 10,000.
  await waitForSite("site-002", "Draining backlog.* ago[1-9],\\d{3}\\d+ (s|min)\\d+ (s|min)");
  await waitForTile("Drains in", "\\d+ (s|min)");
  await waitForText(pages, ".chart", /Backlog.*Peak: 1\d,\d{3}/);
  await waitForText(pages, ".chart", /Slowest site: \d+ (s|min)/);
  await desktop.locator(".chart:last-child path.series-0[d*=L]").waitFor({ state: "attached" });
  await injectFaults("heal site-002");
}

async function checkLossOfAllMembers(): Promise<void> {
  await browser.setOffline(true);
  await waitForText(pages, "#error", "What is shown is out of date");
  await waitForText(pages, "#view.stale", "Commit group");
}

/** The random arguments do not compress, so the upload needs about 15 s at 256 kbit/s. */
async function writeBacklog(): Promise<void> {
  for (let batchIndex = 0; batchIndex < BATCH_COUNT; batchIndex++) {
    const writes = Array.from({ length: BATCH_SIZE }, (_, index) => ({
      session: "fleet-view",
      sequence: batchIndex * BATCH_SIZE + index + 1,
      procedure: "receive_stock",
      args: { partition: "site-002", sku: randomBytes(40).toString("hex"), quantity: 1 },
    }));
    const response = await fetch(`${getNodeUrl("site-002-a")}/v1/writes/batch`, {
      method: "POST",
      headers: {
        Authorization: `Bearer ${cluster.admin_token}`,
        "Content-Type": "application/json",
      },
      body: JSON.stringify({ writes }),
    });
    const body = await response.text();
    assert.ok(response.ok && !body.includes('"error"'), body.slice(0, 500));
  }
}

async function readCutSeconds(): Promise<number> {
  const selector = "#sites tr:has-text('site-002') [abbr='Last report']";
  const text = await desktop.innerText(selector);
  const [, count, unit] = /^(\d+) (s|min) ago \(/.exec(text) ?? assert.fail(text);
  return Number(count) * (unit === "min" ? 60 : 1);
}

function waitForTile(label: string, pattern: string): Promise<void> {
  return waitForText(pages, ".tile", new RegExp(`^${label}${pattern}`));
}

function waitForMember(name: string, pattern: string): Promise<void> {
  return waitForText(pages, "#members tr", new RegExp(`^${name}${pattern}`));
}

function waitForSite(name: string, pattern: string): Promise<void> {
  return waitForText(pages, "#sites tr", new RegExp(`^${name}.*${pattern}`));
}
