// Clears up after an outage: check-dashboard.js DIRECTORY SITE_URL COMMIT_URL
// It reads an admin token from standard input. The site is disconnected, and has 3,000 exceptions:
// a lost pallet with 2,978 dependent writes, and 21 other lost pallets.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import type { Locator } from "playwright-core";
import { OxbowClient } from "../../src/index.js";
import { launchChromium } from "./chromium.js";

const [directory = ".", siteUrl = "", commitUrl = ""] = process.argv.slice(2);
const token = readFileSync(0, "utf8");
const client = new OxbowClient({ nodeUrls: [siteUrl], bearerToken: token });
const browser = await launchChromium(join(directory, "profile"));
browser.setDefaultTimeout(120_000);
browser.on("weberror", (error) => assert.fail(error.error()));

const page = await browser.newPage();
const cards = page.locator(".exception");
const findButton = (name: string, parent: Locator = page.locator("main")) =>
  parent.getByRole("button", { name, exact: true });
const waitForCounts = (text: string) => page.getByText(text, { exact: true }).waitFor();

async function signIn(url: string): Promise<void> {
  await page.goto(url);
  await page.locator("#token").fill(token);
  await page.locator("#token").press("Enter");
}

async function checkLayout(width: number): Promise<void> {
  await page.setViewportSize({ width, height: 800 });
  await cards.first().getByText("Details").click();
  await cards.first().scrollIntoViewIfNeeded();
  await page.screenshot({ path: join(directory, `exceptions-${width}.png`) });
  for (const element of await cards.first().locator("dd, button").all()) {
    const box = await element.boundingBox();
    assert.ok(box !== null && box.x + box.width <= width, `an element fits ${width} px`);
  }
  const pageWidth = await page.evaluate(() => document.documentElement.scrollWidth);
  assert.ok(pageWidth <= width, `the page has ${pageWidth} px at a width of ${width} px`);
  await cards.first().getByText("Details").click();
}

async function checkDoubleClickAndUndo(): Promise<void> {
  const button = findButton("Resolve", cards.nth(1));
  await button.hover();
  const box = await button.boundingBox();
  assert.ok(box !== null);
  await page.mouse.click(box.x + 5, box.y + 5);
  await waitForCounts("2,999 open · 1 resolved");
  assert.deepEqual(await button.boundingBox(), box);
  await page.mouse.click(box.x + 5, box.y + 5);
  await findButton("Undo", cards.nth(1)).click();
  // A poll may update the counts before the action has its reply.
  await cards.nth(1).getByText("Undone.").waitFor();
  await waitForCounts("3,000 open · 0 resolved");
}

await signIn(siteUrl);
await waitForCounts("3,000 open · 0 resolved");
await page.getByText("Page 1 · 3,000 exceptions in 22 groups").waitFor();
assert.match(await cards.first().innerText(), /Done as requested.*Rejected.*2,978 later writes/s);
for (const width of [1280, 390]) {
  await checkLayout(width);
  await checkDoubleClickAndUndo();
}

// Another supervisor's work changes the counts, and moves no row.
const { groups } = await client.getExceptionGroups();
const csns = groups.slice(1, 3).map((group) => group.first.csn);
const shownText = await cards.allInnerTexts();
assert.equal((await client.resolveExceptions({ csns }, "by phone")).count, 2);
await waitForCounts("2,998 open · 2 resolved");
assert.deepEqual(await cards.allInnerTexts(), shownText);
assert.equal((await client.reopenExceptions({ csns })).count, 2);

// Emptying the last page leads back to the previous one.
await findButton("Newer").click();
await page.getByText("Page 2").waitFor();
await findButton("Resolve", cards.first()).click();
await findButton("Resolve", cards.last()).click();
await waitForCounts("2,998 open · 2 resolved");
await findButton("Update list").click();
await page.getByText("Page 1 · 2,998 exceptions in 20 groups").waitFor();

await findButton("Retry", cards.nth(1)).click();
await cards.nth(1).getByText("rejected again").waitFor();

// A retry shows what it was granted. The replies are replaced, so that the counts stay.
const retryReplies = [
  { status: "tentative", outcome: "merged", result: { quantity: 2 } },
  { status: "committed", outcome: "applied", result: { dock: "D2" } },
];
for (const [index, json] of retryReplies.entries()) {
  await page.route(/\/retry(\?|$)/, (route) => route.fulfill({ json }), { times: 1 });
  const card = cards.nth(index + 2);
  await findButton("Retry", card).click();
  const status = await card.locator(".action-status", { hasText: /^(?!Working)./ }).innerText();
  assert.ok(status.includes(["(quantity 2)", "(dock D2)"][index]!), status);
  assert.equal(status.includes("alternative"), json.outcome === "merged", status);
  assert.equal(status.includes("headquarters"), json.status === "tentative", status);
}

await findButton("Show all").click();
await page.getByText("Page 1 · 2,979 exceptions", { exact: true }).waitFor();
await cards.nth(1).getByText("Details").click();
await cards.nth(1).getByText("376104250021234569").waitFor();
assert.doesNotMatch(await cards.nth(1).innerText(), /[{}"]/);
await page.screenshot({ path: join(directory, "details.png") });

// A search leaves the open group.
await page.getByLabel("Search").fill("pallet/P7");
await page.getByText("Page 1 · 1 exception in 1 group").waitFor();
await page.getByLabel("Search").fill("");
await findButton("Show all").click();
await findButton("All groups").click();

// A resolution at a disconnected site is still there after a reload.
await page.getByLabel("Note").fill("<b>relabelled</b>");
await findButton("Resolve 2,979").click();
await page.getByText("2,979 exceptions resolved here, not yet at headquarters.").waitFor();
await page.reload();
await waitForCounts("19 open · 2,981 resolved");
await page.getByLabel("Show").selectOption("resolved");
await page.getByLabel("Search").fill("RELABELLED");
await waitForCounts("0 open · 2,979 resolved");
await cards.getByText("(not yet at headquarters): <b>relabelled</b>").waitFor();
const resolved = await client.getExceptions({ state: "resolved", limit: 1 });
assert.equal(resolved.exceptions[0]?.resolution?.note, "<b>relabelled</b>");
assert.ok(resolved.has_more);

// Headquarters lists the site's exceptions, and has not heard of those resolutions.
await signIn(commitUrl);
await waitForCounts("3,000 open · 0 resolved");
await page.getByLabel("Search").fill("pallet/P7");
await findButton("Resolve all 1").click();
await page.getByText("1 exception resolved.").waitFor();
await browser.close();
process.exit();
