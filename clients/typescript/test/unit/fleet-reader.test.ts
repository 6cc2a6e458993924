import assert from "node:assert/strict";
import { test } from "node:test";
import { RefusedError } from "../../src/index.js";
import { MockSite } from "./mock-site.js";

function createExpired(): Response {
  return new Response(
    JSON.stringify({ status: 410, code: "expired", detail: "no view", retry_safe: false }),
    {
      status: 410,
      headers: { "Content-Type": "application/problem+json" },
    },
  );
}

test("a later page is requested from each node until one has the view", async (context) => {
  const site = new MockSite(context);
  const origins = new Set<string>();
  site.answerRead = ({ url }) => {
    assert.equal(url.pathname, "/v1/indexes/*/by_lot");
    assert.deepEqual(
      ["equals", "from", "to"].map((name) => url.searchParams.get(name)),
      ['["A"]', '"L1"', null],
    );
    if (!url.searchParams.has("after")) {
      return Response.json({ records: [{ partition: "a" }], next: "cursor", csn: 1 });
    }
    return origins.add(url.origin).size === 1
      ? createExpired()
      : Response.json({ records: [{ partition: "b" }], next: null, csn: 1 });
  };
  const reader = site.createClient().getFleetReader();
  const partitions = [];
  for await (const record of reader.readRecords({ index: "by_lot", values: ["A"], from: "L1" })) {
    partitions.push(record.partition);
  }
  assert.deepEqual(partitions, ["a", "b"]);
});

test("a view that no node has is refused as expired, after one request to each", async (context) => {
  const site = new MockSite(context);
  const origins: string[] = [];
  site.answerRead = ({ url }) => {
    origins.push(url.origin);
    return createExpired();
  };
  await assert.rejects(
    site.createClient().getFleetReader().readPage({ prefix: "" }, { after: "cursor" }),
    (error) => error instanceof RefusedError && error.problem.code === "expired",
  );
  assert.deepEqual(origins, [...new Set(origins)]);
});

test("changes that one member has truncated are requested from the others", async (context) => {
  const site = new MockSite(context);
  const origins = new Set<string>();
  site.answerRead = ({ url }) =>
    origins.add(url.origin).size === 1
      ? createExpired()
      : Response.json({ from_csn: 1, to_csn: 2, csn: 2, changes: [] });
  assert.equal((await site.createClient().getFleetReader().getChanges({ after: 1 })).to_csn, 2);
});
