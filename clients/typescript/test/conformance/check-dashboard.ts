// Clears exceptions on a site's dashboard: check-dashboard.js DIRECTORY NODE_URL
// It reads a token from standard input. The site has 51 exceptions, and 49 afterwards.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { launchChromium } from "./chromium.js";

const [directory = ".", nodeUrl = ""] = process.argv.slice(2);
const browser = await launchChromium(join(directory, "profile"));
browser.setDefaultTimeout(120_000);
browser.on("weberror", (error) => assert.fail(error.error()));

const page = await browser.newPage();
await page.goto(nodeUrl);
await page.locator("#token").fill(readFileSync(0, "utf8"));
await page.locator("#token").press("Enter");
const findButtons = (name: string) => page.getByRole("button", { name, exact: true });

// The second click of a slow double click arrives after the first has committed.
await findButtons("Clear").first().hover();
const box = await findButtons("Clear").first().boundingBox();
assert.ok(box !== null && box.x + box.width <= 400, "the button is within a phone's width");
await page.mouse.click(box.x + 5, box.y + 5);
await findButtons("Cleared").waitFor();
await page.mouse.click(box.x + 5, box.y + 5);
assert.equal(await findButtons("Clear").count(), 49);
await page.getByText("376104250021234569").first().waitFor();
await page.screenshot({ path: join(directory, "exceptions.png") });

await findButtons("Newer").click();
await findButtons("Clear").click();
await findButtons("Hide cleared").click();
await findButtons("Clear").first().waitFor();
assert.equal(await findButtons("Clear").count(), 49);
await browser.close();
process.exit();
