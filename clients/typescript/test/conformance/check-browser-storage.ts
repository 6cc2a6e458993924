// Checks what a local copy leaves of a browser's quota, and of its own records. It is run like
// check-example.ts.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { readFile, readdir } from "node:fs/promises";
import { join } from "node:path";
import { Freight, OxbowClient } from "../../src/index.js";
import type * as Oxbow from "../../src/index.js";
import { FileStore } from "../../src/node/file-store.js";
import { launchChromium, startBrowserCheck } from "./chromium.js";

const SCAN_COUNT = 500;
const { browser, directory, pageUrl, nodeUrls, token } = await startBrowserCheck();
const options = { nodeUrls: nodeUrls.split(","), bearerToken: token };

const marker = randomUUID();
const writer = await new OxbowClient({ ...options, failoverTimeoutMillis: 60_000 }).openSession(
  "storage",
  new FileStore(directory),
  { onVerdict: () => {} },
);
await (
  await writer.submitWrite(
    new Freight("site-001").receiveStock({ sku: `erased-${marker}`, quantity: 1 }),
  )
).acknowledgement;
const page = await browser.newPage();
await page.goto(pageUrl);
const offlineOptions = { ...options, nodeUrls: [new URL(pageUrl).origin] };
assert.equal(await page.evaluate(useCopy, [options, "refresh"] as const), true);
await page.reload();
assert.equal(await page.evaluate(useCopy, [offlineOptions, "read"] as const), true);

// A copy that has lost its key is empty, and is fetched again.
await page.evaluate(async () =>
  (await navigator.storage.getDirectory()).removeEntry("oxbow-copy-keys", { recursive: true }),
);
await assert.rejects(
  page.evaluate(useCopy, [offlineOptions, "read"] as const),
  /no node has served/,
);
assert.equal(await page.evaluate(useCopy, [options, "refresh"] as const), true);
assert.equal(await page.evaluate(useCopy, [offlineOptions, "read"] as const), true);

const key = Buffer.from(await page.evaluate(readCopyKey));
assert.notDeepEqual(await listProfileFilesWith(key), []);
await page.evaluate(useCopy, [options, "erase"] as const);
await browser.close();
assert.deepEqual(await listProfileFilesWith(marker), []);
assert.deepEqual(await listProfileFilesWith(key), []);

const fullBrowser = await launchChromium(join(directory, "full-profile"));
const fullPage = await fullBrowser.newPage();
await fullPage.goto(pageUrl);
const devtools = await fullBrowser.newCDPSession(fullPage);
await devtools.send("Storage.overrideQuotaForOrigin", {
  origin: new URL(pageUrl).origin,
  quotaSize: 4 << 20,
});
await fullPage.evaluate(fillQuotaAndScan, SCAN_COUNT);
await fullBrowser.close();
process.exit();

async function listProfileFilesWith(value: string | Buffer): Promise<string[]> {
  const profile = join(directory, "profile");
  const found: string[] = [];
  for (const entry of await readdir(profile, { recursive: true })) {
    if ((await readFile(join(profile, entry)).catch(() => undefined))?.includes(value)) {
      found.push(entry);
    }
  }
  return found;
}

/** Runs in the page. Returns whether the copy had a record. */
async function useCopy([clientOptions, action]: readonly [
  Oxbow.ClientOptions,
  "read" | "refresh" | "erase",
]): Promise<boolean> {
  const moduleUrl = "/dist/src/index.js";
  const { IndexedDbStore, OxbowClient }: typeof Oxbow = await import(moduleUrl);
  const session = await new OxbowClient(clientOptions).openSession("erase", new IndexedDbStore(), {
    onVerdict: () => {},
    onError: () => {},
  });
  try {
    const copy = await session.openCopy("site-001", { prefix: "stock/erased-" });
    if (action === "refresh") {
      do {
        await copy.waitForRefresh();
      } while (!(await copy.scanRecords()).record);
    }
    const { record } = await copy.scanRecords();
    await (action === "erase" ? copy.erase() : copy.close());
    return Boolean(record);
  } finally {
    await session.close();
  }
}

/** Runs in the page. */
async function readCopyKey(): Promise<number[]> {
  const root = await navigator.storage.getDirectory();
  const { value } = await (await root.getDirectoryHandle("oxbow-copy-keys")).values().next();
  const file = await (value as FileSystemFileHandle).getFile();
  return [...new Uint8Array(await file.arrayBuffer())];
}

/** Runs in the page. It stores changes as a copy does until one fails, and then as an outbox does. */
async function fillQuotaAndScan(scanCount: number): Promise<void> {
  const moduleUrl = "/dist/src/index.js";
  const { IndexedDbStore }: typeof Oxbow = await import(moduleUrl);
  const copy = await new IndexedDbStore().openOutbox("copy");
  const outbox = await new IndexedDbStore().openOutbox("outbox");
  const createChange = (key: number, uuidCount: number): Oxbow.OutboxChange => ({
    state: "{}",
    addedWrites: [[key, Array.from({ length: uuidCount }, () => crypto.randomUUID()).join("")]],
    finishedSequence: 0,
  });
  let failure: unknown;
  for (let key = 1; key < 2000 && !failure; key++) {
    failure = await copy
      .commitChange({ ...createChange(key, 600), reservedBytes: 1 << 20 })
      .catch((error: unknown) => error);
  }
  if ((failure as Error | undefined)?.name !== "QuotaExceededError") {
    throw new Error(`the copy ended with ${failure}, expected QuotaExceededError`);
  }
  for (let key = 1; key <= scanCount; key++) {
    await outbox.commitChange(createChange(key, 10));
  }
}
