import assert from "node:assert/strict";
import { test } from "node:test";
import { RefusedError } from "../../src/index.js";
import { MockSite, createProblem, createRefusal } from "./mock-site.js";

test("getLog sends its cursor and filter, and reports a fork", async (context) => {
  const site = new MockSite(context);
  const after = 2 ** 45 + 1;
  site.answerRead = ({ url }) => {
    assert.equal(url.search, `?after=${after}&wait_ms=50&principal=a%26b`);
    return Response.json({ writes: [], from_csn: after, next: after + 1, csn: after + 1 });
  };
  const client = site.createClient();
  assert.equal((await client.getLog({ after, waitMillis: 50, principal: "a&b" })).next, after + 1);

  site.answerRead = () => createRefusal(createProblem(410, "history_forked"));
  await assert.rejects(client.getLog({ after: 9 }), RefusedError);
});

test("getHistory escapes the key and sends its cursor", async (context) => {
  const site = new MockSite(context);
  site.answerRead = ({ url }) => {
    assert.equal(url.pathname + url.search, "/v1/history/global/a%3Fb?before=9");
    return Response.json({ writes: [], log_start_csn: 3 });
  };
  const page = await site.createClient().getHistory("global", "a?b", { before: 9 });
  assert.equal(page.log_start_csn, 3);
});
