import assert from "node:assert/strict";
import { test } from "node:test";
import { MockSite } from "./mock-site.js";

function createRecord(key: string, value: number): object {
  return { key, value, version: 1, tentative: false, csn: 1 };
}

test("watchRecords yields only current copies, and turns a reset into its difference", async (context) => {
  const pages = [
    { reset: true, records: [createRecord("a", 1), createRecord("b", 1)], current: false },
    { records: [createRecord("c", 1)] },
    { records: [createRecord("a", 1)], deleted: ["unknown"] },
    { reset: true, records: [createRecord("a", 1)], current: false },
    { records: [createRecord("c", 2)] },
  ];
  const site = new MockSite(context);
  site.answerRead = ({ url }) => {
    assert.equal(url.pathname, "/v1/watch/global");
    assert.equal(url.searchParams.get("prefix"), "a&b");
    const index = Number(url.searchParams.get("after"));
    const defaults = { reset: false, deleted: [], current: true, next: `${index + 1}`, csn: 1 };
    return Response.json({ ...defaults, ...pages[index] });
  };
  const updates = [];
  for await (const update of site.createClient().watchRecords("global", { prefix: "a&b" })) {
    updates.push([update.changed.map(({ key }) => key), update.deleted, update.records.size]);
    if (updates.length === 2) {
      break;
    }
  }
  assert.deepEqual(updates, [
    [["a", "b", "c"], [], 3],
    [["c"], ["b"], 2],
  ]);
});

test("watchRecords throws a refusal that a retry cannot cure", async (context) => {
  const site = new MockSite(context);
  site.answerRead = () =>
    Response.json(
      { status: 403, code: "forbidden", detail: "no right", retry_safe: false },
      { status: 403, headers: { "Content-Type": "application/problem+json" } },
    );
  await assert.rejects(site.createClient().watchRecords("site-002").next(), /forbidden/);
});

test("getChanges sends its cursor and its wait", async (context) => {
  const site = new MockSite(context);
  site.answerRead = ({ url }) => {
    assert.equal(url.pathname + url.search, "/v1/changes?partition=global&after=7&wait_ms=50");
    return Response.json({ from_csn: 7, to_csn: 9, changes: [] });
  };
  const page = await site.createClient().getChanges("global", { after: 7, waitMillis: 50 });
  assert.equal(page.to_csn, 9);
});

test("dryRunWrite posts the call without a write id", async (context) => {
  const call = { procedure: "receive_stock", args: { partition: "global", sku: "A", quantity: 1 } };
  const client = new MockSite(context).createClient();
  context.mock.method(globalThis, "fetch", async (url: string, { body }: RequestInit) => {
    assert.equal(new URL(url).pathname, "/v1/writes/dry-run");
    assert.deepEqual(JSON.parse(body as string), call);
    return Response.json({ outcome: "applied", changes: [], csn: 1 });
  });
  assert.equal((await client.dryRunWrite(call)).outcome, "applied");
});
