import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { chromium, type BrowserContext } from "playwright-core";
import { startPageServer } from "../../example/page-server.js";

/** Starts the headless browser that `OXBOW_CHROMIUM` names, with its profile in `directory`. */
export function launchChromium(
  directory: string,
  extraArguments: string[] = [],
): Promise<BrowserContext> {
  return chromium.launchPersistentContext(directory, {
    executablePath: process.env.OXBOW_CHROMIUM,
    args: [
      "--disable-gpu",
      "--disable-quic",
      "--disable-background-networking",
      "--disable-component-update",
      "--disable-sync",
      ...extraArguments,
    ],
    viewport: { width: 400, height: 700 },
  });
}

/** Reads a check's arguments (DIRECTORY NODE_URLS) and its token, and starts its browser. */
export async function startBrowserCheck() {
  const [directory = ".", nodeUrls = ""] = process.argv.slice(2);
  const token = readFileSync(0, "utf8");
  const pageServer = await startPageServer(0);
  const { port } = pageServer.address() as AddressInfo;
  const browser = await launchChromium(join(directory, "profile"));
  browser.setDefaultTimeout(120_000);
  browser.on("weberror", (error) => assert.fail(error.error()));
  return { browser, directory, pageUrl: `http://127.0.0.1:${port}/`, nodeUrls, token, pageServer };
}
