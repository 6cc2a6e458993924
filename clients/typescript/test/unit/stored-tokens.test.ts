// What a kill of the application keeps of a principal's reads, and which token gets its outcomes.
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  CALL,
  MemoryStore,
  MockSite,
  createProblem,
  createRefusal,
  waitUntil,
} from "./mock-site.js";

const TOKEN_HEADER = "Oxbow-Session-Token";

test("the token of a read is stored before the read returns", async (context) => {
  const site = new MockSite(context);
  site.answerRead = ({ headers }) =>
    Response.json({ value: headers[TOKEN_HEADER] }, { headers: { [TOKEN_HEADER]: "seen" } });
  const store = new MemoryStore();
  await (await site.openSession({ store })).client.getRecord("p", "key");
  const { client } = await site.openSession({ store: store.createCopy() });
  assert.equal((await client.getRecord("p", "key"))?.value, "seen");
});

test("a fork that a copy has met is reported once after a kill", async (context) => {
  const site = new MockSite(context);
  site.answerRead = ({ url }) =>
    url.pathname.startsWith("/v1/copy")
      ? createRefusal(createProblem(409, "history_forked", TOKEN_HEADER))
      : Response.json({});
  const stored = new MemoryStore();
  const store = {
    openOutbox: (name: string) => (name === "s" ? stored : new MemoryStore()).openOutbox(),
  };
  const { session } = await site.openSession({ store });
  let hasFailed = false;
  const copy = await session.openCopy("p", { onError: () => (hasFailed = true) });
  await waitUntil(() => hasFailed);
  const afterKill = stored.createCopy();
  await copy.close();

  const { client } = await site.openSession({ store: afterKill });
  await assert.rejects(client.getRecord("p", "key"), /history_forked/);
  await (await site.openSession({ store: afterKill.createCopy() })).client.getRecord("p", "key");
});

test("a source that fails after a sign-out gives nobody's token", async (context) => {
  const site = new MockSite(context);
  let isFailing = false;
  const client = site.createClient({
    bearerToken: () => (isFailing ? Promise.reject(new Error("no user")) : site.token),
  });
  const { session } = await site.openSession({ client });
  isFailing = true;
  await session.submitWrite(CALL);
  await session.signOut();
  await assert.rejects(session.submitWrite(CALL), /sub claim/);
});

test("the age of an unanswered write includes device sleep", async (context) => {
  const site = new MockSite(context);
  site.answerBatch = () => Promise.reject(new TypeError("Failed to fetch"));
  const { session, errors } = await site.openSession({
    client: site.createClient({ requestTimeoutMillis: 50 }),
  });
  await session.submitWrite(CALL);
  const laterMillis = Date.now() + 2 ** 32;
  context.mock.method(Date, "now", () => laterMillis);
  await waitUntil(() => errors.length > 1 && site.sentWrites.length > 1);
  assert.ok(Number(site.sentWrites.at(-1)!.resend_age_ms) >= 2 ** 32);
});
