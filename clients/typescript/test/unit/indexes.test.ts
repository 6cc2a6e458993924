import assert from "node:assert/strict";
import { test } from "node:test";
import { MockSite } from "./mock-site.js";

test("lookUpRecords sends its values as JSON, and follows next past an empty page", async (context) => {
  const site = new MockSite(context);
  site.answerRead = ({ url }) => {
    assert.equal(url.pathname, "/v1/indexes/global/by_sku");
    assert.equal(url.searchParams.get("equals"), '["a&b",9007199254740993,null]');
    return url.searchParams.get("after") === "cursor"
      ? Response.json({ records: [{ key: "pallet/1" }], next: null, csn: 1 })
      : Response.json({ records: [], next: "cursor", csn: 1 });
  };
  const values = ["a&b", 9007199254740993n, null];
  const keys = [];
  for await (const record of site.createClient().lookUpRecords("global", "by_sku", values)) {
    keys.push(record.key);
  }
  assert.deepEqual(keys, ["pallet/1"]);
});
