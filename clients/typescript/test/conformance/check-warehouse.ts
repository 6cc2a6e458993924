// Takes indexes, watches, dry runs, handover and exceptions through an outage with conflicts, on
// Node.js and in Chromium. It is run like check-fleet-view.ts, on a cluster with the freight indexes.
import assert from "node:assert/strict";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { startPageServer } from "../../example/page-server.js";
import type * as Oxbow from "../../src/index.js";
import { FileStore } from "../../src/node/file-store.js";
import { cluster, injectFaults, startBrowser } from "./dashboard-driver.js";

interface ScenarioOptions {
  /** The SKU, and the prefix of every id. */
  name: string;
  moduleUrl: string;
  bearerToken: string;
  cutSiteUrls: string[];
  otherSiteUrls: string[];
}

const listUrls = (site: string) =>
  cluster.nodes.filter((node) => node.site === site).map((node) => node.url);
const common = {
  bearerToken: cluster.admin_token,
  cutSiteUrls: listUrls("site-001"),
  otherSiteUrls: listUrls("site-002"),
};

Object.assign(globalThis, { injectFaults });
const store = new FileStore(join(process.argv[2] ?? ".", "outboxes"));
checkObservations(
  "node",
  await runScenario({ ...common, name: "node", moduleUrl: "../../src/index.js" }, store),
);

const { port } = (await startPageServer(0)).address() as AddressInfo;
const browser = await startBrowser();
const page = await browser.newPage();
await page.exposeFunction("injectFaults", injectFaults);
await page.goto(`http://127.0.0.1:${port}/`);
const options = { ...common, name: "page", moduleUrl: "/dist/src/index.js" };
checkObservations("page", await page.evaluate(runScenario, options));
await browser.close();
process.exit();

function checkObservations(name: string, observed: Awaited<ReturnType<typeof runScenario>>): void {
  assert.deepEqual(observed, {
    dryRun: { pallet_id: `${name}-1` },
    predictions: [{ pallet_id: `${name}-1` }, "D1", { quantity: 5 }, { pallet_id: `${name}-3` }],
    freeKeysDuringOutage: [`pallet/${name}-2`],
    watchedHolders: [
      [null, null, null],
      ["ana", null],
      ["ben", null],
    ],
    verdicts: ["pallet_held", "dock_unavailable", "insufficient_stock", { pallet_id: `${name}-3` }],
    receivedPallet: { pallet_id: `${name}-3` },
    receivedAttributes: { carrier: "DHL" },
    hasChange: true,
    exceptions: [
      ["pallet_held", "site-002"],
      ["dock_unavailable", "site-002"],
      ["insufficient_stock", "site-002"],
    ],
    groupCount: 3,
    retryResult: { quantity: 5 },
    changedCounts: [2, 2],
  });
}

/** Refers to nothing outside itself, so that a page can run it. */
async function runScenario(options: ScenarioOptions, outboxStore?: Oxbow.OutboxStore) {
  const { name, bearerToken } = options;
  const { Freight, IndexedDbStore, OxbowClient }: typeof Oxbow = await import(options.moduleUrl);
  const faults = globalThis as unknown as { injectFaults: typeof injectFaults };
  const timeouts = { failoverTimeoutMillis: 5000, requestTimeoutMillis: 60_000 };
  const client = new OxbowClient({ nodeUrls: options.cutSiteUrls, bearerToken, ...timeouts });
  const other = new OxbowClient({ nodeUrls: options.otherSiteUrls, bearerToken, ...timeouts });
  const store = outboxStore ?? new IndexedDbStore();
  const ana = await client.openSession(`${name}-ana`, store, { onVerdict: () => {} });
  const ben = await other.openSession(`${name}-ben`, store, { onVerdict: () => {} });
  const commitCalls = async (session: Oxbow.Session, ...calls: Oxbow.ProcedureCall[]) =>
    (await session.submitWrites(calls)).at(-1)!.verdict;
  const shared = new Freight("global");
  const otherSite = new Freight("site-002");
  const sku = name;

  const { csn: startCsn = 0 } = await commitCalls(ana, shared.receiveStock({ sku, quantity: 5 }));
  await commitCalls(
    ana,
    ...[1, 2, 3].map((number) =>
      shared.createPallet({
        pallet_id: `${name}-${number}`,
        location: "yard",
        sku,
        received_at: new Date(number),
      }),
    ),
    shared.setAttributes({ key: `pallet/${name}-3`, attributes: { carrier: "DHL" } }),
  );
  const abortion = new AbortController();
  const watch = client.watchRecords<Oxbow.Pallet>("global", {
    prefix: `pallet/${name}-`,
    signal: abortion.signal,
  });
  const watchedHolders: (string | null)[][] = [];
  const watchUntil = async (isReached: (holders: (string | null)[]) => boolean) => {
    let holders;
    do {
      const update = (await watch.next()).value as Oxbow.WatchUpdate<Oxbow.Pallet>;
      holders = [...update.records.values()]
        .sort((left, right) => left.key.localeCompare(right.key))
        .map((record) => record.value.holder);
    } while (!isReached(holders));
    watchedHolders.push(holders);
  };
  await watchUntil(() => true);

  await faults.injectFaults("cut site-001");
  const year = name === "node" ? 2040 : 2041;
  const createClaims = (holder: string): Oxbow.ProcedureCall[] => [
    shared.reserveOldestPallet({ sku, holder }),
    shared.bookNextSlot({
      booking_id: `${name}-${holder}`,
      earliest_start: `${year}-01-01T08:00:00Z`,
      latest_end: `${year}-01-01T12:00:00Z`,
      minutes: 60,
      docks: ["D1", "D2"],
    }),
    shared.reserveStock({ sku, reservation_id: `${name}-${holder}`, quantity: 5 }),
  ];
  const shipment = { pallet_id: `${name}-3`, shipment_id: name, transit_partition: "global" };
  const dryRun = (await client.dryRunWrite(createClaims("ana")[0]!)).result;
  const writes = await ana.submitWrites([
    ...createClaims("ana"),
    shared.shipPallet({ ...shipment, to_partition: "site-002" }),
  ]);
  const summarizeReply = (reply: Oxbow.WriteReply<unknown>) =>
    reply.reason?.code ?? (reply.result as { dock?: string }).dock ?? reply.result;
  const predictions = (await Promise.all(writes.map((write) => write.acknowledgement))).map(
    summarizeReply,
  );
  const freeKeysDuringOutage: string[] = [];
  for await (const record of client.lookUpRecords("global", "pallets_by_sku", [sku, true])) {
    freeKeysDuringOutage.push(record.key);
  }
  await watchUntil((holders) => holders.length === 2);
  await commitCalls(
    ben,
    ...createClaims("ben"),
    otherSite.receivePallet({ ...shipment, location: "bay" }),
  );

  await faults.injectFaults("heal site-001");
  const verdicts = (await Promise.all(writes.map((write) => write.verdict))).map(summarizeReply);
  await watchUntil((holders) => holders[0] === "ben");
  abortion.abort();
  // The other site may lack the shipment's commit, and would then answer with a binding conflict.
  await other.getRecord("global", `pallet/${name}-1`, "latest");
  const received = await commitCalls(ben, otherSite.reserveOldestPallet({ sku, holder: "ben" }));
  const pallet = await other.getRecord<Oxbow.Attributed>("site-002", `pallet/${name}-3`);
  const { changes } = await client.getChanges("global", { after: startCsn });

  // A response waits only briefly for the commit group's search of its write log.
  const filter = { search: name, after: startCsn };
  let { exceptions } = await client.getExceptions(filter);
  for (let count = 0; count < 20 && exceptions.some((e) => !e.explanation.winning_site); count++) {
    ({ exceptions } = await client.getExceptions(filter));
  }
  const groupCount = (await client.getExceptionGroups(filter)).groups.length;
  await commitCalls(ana, shared.receiveStock({ sku, quantity: 5 }));
  const retry = await client.retryException(exceptions.at(-1)!.csn, "restocked");
  const csns = exceptions.map((exception) => exception.csn);
  const resolved = await client.resolveExceptions({ csns }, "told the picker");
  const reopened = await client.reopenExceptions({ csns });
  await Promise.all([ana.close(), ben.close()]);
  return {
    dryRun,
    predictions,
    freeKeysDuringOutage,
    watchedHolders,
    verdicts,
    receivedPallet: received.result,
    receivedAttributes: pallet?.value.attributes,
    hasChange: changes.some((change) => change.key === `pallet/${name}-1`),
    exceptions: exceptions.map(({ code, explanation }) => [code, explanation.winning_site]),
    groupCount,
    retryResult: retry.result,
    changedCounts: [resolved.count, reopened.count],
  };
}
