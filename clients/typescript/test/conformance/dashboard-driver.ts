// Shared by the fleet view's checks. They read the JSON of `oxbow cluster status` from standard
// input. Each line that they print is a fault for the test to inject, which it confirms by a line.
import assert from "node:assert/strict";
import { join } from "node:path";
import { createInterface } from "node:readline";
import type { BrowserContext, Page } from "playwright-core";
import { launchChromium } from "./chromium.js";

export const DESKTOP_WIDTH = 1280;
export const PHONE_WIDTH = 390;

interface ClusterStatus {
  nodes: { name: string; site: string; url: string; leader: boolean }[];
  admin_token: string;
  dashboard_url: string;
  ca_certificate?: string;
}

const inputLines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();

export const cluster = JSON.parse((await inputLines.next()).value) as ClusterStatus;

export function getNodeUrl(name: string): string {
  return cluster.nodes.find((node) => node.name === name)!.url;
}

export async function injectFaults(...faults: string[]): Promise<void> {
  for (const fault of faults) {
    console.log(fault);
    await inputLines.next();
  }
}

export async function startBrowser(extraArguments: string[] = []): Promise<BrowserContext> {
  const browser = await launchChromium(join(process.argv[2] ?? ".", "profile"), extraArguments);
  browser.setDefaultTimeout(120_000);
  browser.on("weberror", (error) => assert.fail(error.error()));
  return browser;
}

export async function openDashboard(
  browser: BrowserContext,
  url: string,
  width: number,
  token?: string,
) {
  const page = await browser.newPage();
  await page.setViewportSize({ width, height: 800 });
  await page.goto(url);
  await signIn(page, token);
  return page;
}

export async function signIn(page: Page, token = cluster.admin_token): Promise<void> {
  await page.getByText("oxbow admin issue-token").waitFor();
  await page.locator("#token").fill(token);
  await page.locator("#token").press("Enter");
}

/** Waits until an element of each page has the text, and checks that it fits the page's width. */
export async function waitForText(pages: Page[], selector: string, text: string | RegExp) {
  for (const page of pages) {
    const element = page.locator(selector, { hasText: text }).first();
    await element.waitFor().catch(async (error: Error) => {
      assert.fail(`${error.message}\n${await page.innerText("body")}`);
    });
    const overflowingTexts = await page.evaluate(() =>
      [...document.querySelectorAll("html, .stacked .panel, #sites")]
        .filter((container) => container.scrollWidth > container.clientWidth)
        .map((container) => container.textContent),
    );
    assert.deepEqual(overflowingTexts, []);
  }
}
