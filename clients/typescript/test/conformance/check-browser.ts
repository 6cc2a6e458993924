// Checks the use of a browser's resources at a disconnected site. It is run like check-example.ts.
import assert from "node:assert/strict";
import type { Request } from "playwright-core";
import type * as Oxbow from "../../src/index.js";
import { startBrowserCheck } from "./chromium.js";

const TAB_COUNT = 2;
const SESSIONS_PER_TAB = 4;
const { browser, pageUrl, nodeUrls, token } = await startBrowserCheck();

const openStreams = new Set<Request>();
let maxStreamCount = 0;
browser.on("request", (request) => {
  if (request.headers().accept === "text/event-stream") {
    maxStreamCount = Math.max(maxStreamCount, openStreams.add(request).size);
  }
});
browser.on("requestfailed", (request) => openStreams.delete(request));

const tabs = [];
for (let tabIndex = 0; tabIndex < TAB_COUNT; tabIndex++) {
  const page = await browser.newPage();
  await page.goto(pageUrl);
  const names = Array.from({ length: SESSIONS_PER_TAB }, (_, index) => `${tabIndex}-${index}`);
  const options = {
    nodeUrls: nodeUrls.split(","),
    bearerToken: token,
    failoverTimeoutMillis: 5000,
  };
  tabs.push(await page.evaluateHandle(openPendingSessions, { names, options }));
}
assert.equal(maxStreamCount, 2);
const persistencePage = await browser.newPage();
await persistencePage.goto(pageUrl);
for (const isGranted of [true, false]) {
  const options = { nodeUrls: nodeUrls.split(","), bearerToken: token };
  const observed = await persistencePage.evaluate(observePersistence, { isGranted, options });
  assert.deepEqual(observed, isGranted ? ["persist"] : ["persist", "PersistenceDeniedError"]);
}
console.log("heal");
for (const tab of tabs) {
  const verdicts = await tab.evaluate((waitForVerdicts) => waitForVerdicts());
  assert.deepEqual(verdicts, Array(3 * SESSIONS_PER_TAB).fill("committed"));
}
await browser.close();
process.exit();

/** Runs in the page. Returns the store's requests for persistence and the session's errors. */
async function observePersistence({
  isGranted,
  options,
}: {
  isGranted: boolean;
  options: Oxbow.ClientOptions;
}) {
  const moduleUrl = "/dist/src/index.js";
  const { IndexedDbStore, OxbowClient }: typeof Oxbow = await import(moduleUrl);
  const observed: string[] = [];
  navigator.storage.persisted = async () => false;
  navigator.storage.persist = async () => {
    observed.push("persist");
    return isGranted;
  };
  const session = await new OxbowClient(options).openSession("persistence", new IndexedDbStore(), {
    onVerdict: () => {},
    onError: (error) => observed.push(error.name),
  });
  // The session starts its callbacks in a timer.
  await new Promise((resolve) => setTimeout(resolve, 100));
  await session.close();
  return observed;
}

/** Runs in the page. Each outbox loses its connection, and then its database, between three writes. */
async function openPendingSessions({
  names,
  options,
}: {
  names: string[];
  options: Oxbow.ClientOptions;
}) {
  const moduleUrl = "/dist/src/index.js";
  const { Freight, IndexedDbStore, OxbowClient }: typeof Oxbow = await import(moduleUrl);
  const client = new OxbowClient(options);
  const call = new Freight("site-001").receiveStock({ sku: "browser", quantity: 1 });
  const openDatabase = indexedDB.open.bind(indexedDB);
  let lastOpening!: IDBOpenDBRequest;
  indexedDB.open = (name, version) => {
    const opening = openDatabase(name, version);
    return name.endsWith("#signing") ? opening : (lastOpening = opening);
  };
  const verdicts: string[] = [];
  const openSession = (name: string) =>
    client.openSession(name, new IndexedDbStore(), {
      onVerdict: (_, verdict) => verdicts.push(verdict.status),
    });
  const sessions: Oxbow.Session[] = [];
  for (const name of names) {
    const session = await openSession(name);
    await session.submitWrite(call);
    lastOpening.result.close();
    await session.submitWrite(call);
    lastOpening.result.close();
    indexedDB.deleteDatabase(lastOpening.result.name);
    await session.submitWrite(call);
    await session.close();
    const reopened = await openSession(name);
    await reopened.getPendingWrites()[2]!.acknowledgement;
    sessions.push(reopened);
  }
  return () =>
    Promise.all(sessions.map((session) => session.waitForVerdicts())).then(() => verdicts);
}
