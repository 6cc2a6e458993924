// Refusals, callbacks and a failing disk.
import assert from "node:assert/strict";
import { test } from "node:test";
import { OutcomeUnknownError, OxbowClient, UnavailableError, parseJson } from "../../src/index.js";
import {
  CALL,
  MemoryStore,
  MockSite,
  answerWrites,
  createProblem,
  createRefusal,
  createReply,
  waitUntil,
} from "./mock-site.js";

test("a write that was accepted before it was refused ends with its verdict", async (context) => {
  const site = new MockSite(context);
  const problems = [createProblem(504, "outcome_unknown")];
  site.answerBatch = (writes) => {
    site.streamedVerdicts = problems.length === 0 ? [createReply(writes[0]!)] : [];
    return answerWrites(writes, () => ({
      error: problems.pop() ?? createProblem(403, "forbidden"),
    }));
  };
  const { session, events } = await site.openSession();
  assert.equal((await (await session.submitWrite(CALL)).verdict).status, "committed");
  assert.deepEqual(
    site.sentWrites.map((write) => `${write.procedure} ${write.on_refusal}`),
    ["receive_stock undefined", "receive_stock undefined", "receive_stock submit"],
  );
  assert.deepEqual(events, ["1 committed"]);
});

test("a write with an unreachable verdict does not block later ones", async (context) => {
  const site = new MockSite(context);
  const error = { ...createProblem(504, "outcome_unknown"), expected_sequence: 2 };
  site.answerBatch = (writes) =>
    Response.json({
      results: writes.map((write) => (write.sequence === 1 ? { error } : createReply(write))),
    });
  const { session, events } = await site.openSession();
  const first = await session.submitWrite(CALL);
  await (
    await session.submitWrite(CALL)
  ).acknowledgement;

  site.answerBatch = (writes) => answerWrites(writes);
  site.streamedVerdicts = [createReply(first)];
  assert.ok(await session.waitForVerdicts());
  assert.deepEqual(events, ["1 committed", "2 committed"]);
});

test("a refusal that is not about a write's content does not discard it", async (context) => {
  const site = new MockSite(context);
  const answers = [
    createRefusal(createProblem(401, "unauthorized")),
    createRefusal(createProblem(400, "invalid", "Oxbow-Session-Token")),
    createRefusal(createProblem(413, "too_large", "headers")),
    Response.json({ results: [{ error: createProblem(400, "invalid", "first") }] }),
  ];
  site.answerBatch = (writes) => answers.shift() ?? answerWrites(writes);
  const client = site.createClient({ nodeUrls: ["http://localhost:1"] });
  const { session, events, errors } = await site.openSession({ client });
  await session.submitWrite(CALL);
  assert.ok(await session.waitForVerdicts());
  assert.deepEqual(errors, [
    "unauthorized: unauthorized",
    "invalid (Oxbow-Session-Token): invalid",
    "too_large (headers): too_large",
    "invalid (first): invalid",
  ]);
  assert.deepEqual(events, ["1 committed"]);
});

test("an invalid write is refused once each node that may hold it has refused it", async (context) => {
  const site = new MockSite(context);
  const error = createProblem(400, "invalid", "args.quantity");
  site.answerBatch = (writes) =>
    site.batches.length <= 3
      ? Promise.reject(new TypeError("Failed to fetch"))
      : answerWrites(writes, () => ({ error }));
  const { session, events } = await site.openSession();
  await session.submitWrite(CALL);
  await session.waitForVerdicts();
  assert.deepEqual(events, ["1 invalid"]);
  assert.equal(site.batches.map((batch) => batch.url.port).join(""), "1231231");
  assert.equal(
    site.sentWrites.findIndex((write) => write.on_refusal),
    6,
  );
});

test("an expired verdict is an unknown outcome, not a refusal", async (context) => {
  const site = new MockSite(context);
  site.answerBatch = (writes) =>
    answerWrites(
      writes,
      (write) => write.sequence === 1 && { error: createProblem(410, "expired") },
    );
  const { session, events } = await site.openSession();
  const [first] = await session.submitWrites([CALL, CALL]);
  await session.waitForVerdicts();
  assert.deepEqual(events, ["1 unknown", "2 committed"]);
  await assert.rejects(first!.verdict, OutcomeUnknownError);
  assert.equal(site.sentWrites.at(-1)!.skip, undefined);
});

test("a write that the outbox cannot store is not sent and takes no sequence", async (context) => {
  const site = new MockSite(context);
  const store = new MemoryStore();
  const { session } = await site.openSession({ store });
  store.full = true;
  await assert.rejects(session.submitWrite({ procedure: "unsaved", args: {} }), /disk is full/);
  store.full = false;
  await Promise.all([session.submitWrite(CALL), session.submitWrite(CALL)]);
  await session.waitForVerdicts();
  assert.deepEqual(
    site.sentWrites.map((write) => `${write.sequence} ${write.procedure}`),
    ["1 receive_stock", "2 receive_stock"],
  );
});

test("a write costs one sync before its acknowledgement", async (context) => {
  const site = new MockSite(context);
  site.cutUplink();
  const store = new MemoryStore();
  const { client, session } = await site.openSession({ store });
  // A token's first verification costs a sync of its own.
  await client.getSessionState("other");
  store.commitCount = 0;
  await (
    await session.submitWrite(CALL)
  ).acknowledgement;
  await (
    await session.submitWrite(CALL)
  ).acknowledgement;
  assert.equal(store.commitCount, 2);
});

test("a write stays in the outbox until onVerdict completes", async (context) => {
  const store = new MemoryStore();
  const listener = { onVerdict: () => new Promise(() => {}) };
  const { session } = await new MockSite(context).openSession({ store, listener });
  await (
    await session.submitWrite(CALL)
  ).acknowledgement;
  const second = await session.submitWrite(CALL);
  await second.acknowledgement;
  assert.equal(await session.waitForVerdicts(20), false);
  await session.close();
  await assert.rejects(second.verdict, UnavailableError);
  await assert.rejects(session.submitWrite(CALL), /session s is closed/);
  assert.equal(store.content.writes.length, 2);
});

for (const method of ["onVerdict", "onRefusal"] as const) {
  test(`an exception of ${method} reaches onError, and the call is repeated`, async (context) => {
    const site = new MockSite(context);
    const error = createProblem(403, "forbidden");
    site.answerBatch = (writes) => answerWrites(writes, () => method === "onRefusal" && { error });
    const calls: number[] = [];
    const callback = ({ sequence }: { sequence: number }) =>
      assert.ok(calls.push(sequence) > 2, "the database is down");
    const { session, errors } = await site.openSession({ listener: { [method]: callback } });
    await session.submitWrites([CALL, CALL]);
    await session.waitForVerdicts();
    assert.deepEqual(calls, [1, 1, 1, 2]);
    assert.deepEqual(errors, ["the database is down", "the database is down"]);
  });
}

test("a pending write keeps the text of its numbers across a restart", async (context) => {
  const site = new MockSite(context);
  site.cutUplink();
  const store = new MemoryStore();
  const text = '{"values":[20.00,12345678901234567.89,5.1E+2,-0,1e400,9223372036854775807]}';
  const { session } = await site.openSession({ store });
  await (
    await session.submitWrite({ procedure: "put", args: parseJson<object>(text) })
  ).acknowledgement;
  await session.close();
  await site.openSession({ store });
  await waitUntil(() => site.batches.length === 2);
  assert.ok(site.batches[0]!.body!.includes(text));
  const [first, second] = site.batches.map(({ body }) =>
    body!.slice(body!.indexOf('"first":true')),
  );
  assert.equal(second, first);
});

test("a token from beyond a restore's fork point fails the reads that carried it", async (context) => {
  const site = new MockSite(context);
  const client = site.createClient();
  const createRecord = (token: string) =>
    Response.json({ value: token }, { headers: { "Oxbow-Session-Token": token } });
  site.answerRead = () => createRecord("old");
  await client.getRecord("p", "key");
  site.answerRead = ({ url, headers }) =>
    headers["Oxbow-Session-Token"]!.includes("old") && !url.searchParams.has("drop_read_guarantees")
      ? createRefusal(createProblem(410, "history_forked", "Oxbow-Session-Token"))
      : createRecord("new");
  await Promise.all(
    ["a", "b"].map((key) => assert.rejects(client.getRecord("p", key), /history_forked/)),
  );
  assert.equal((await client.getRecord("p", "key"))?.value, "new");
});

test("unsafe options are refused", async (context) => {
  const createClient = (url: string, failoverTimeoutMillis?: number) => () =>
    new OxbowClient({ nodeUrls: [url], bearerToken: "token", failoverTimeoutMillis });
  assert.throws(createClient("http://node.invalid:7400"), /would expose the token/);
  assert.throws(createClient("localhost:7400"), /is not https/);
  assert.throws(createClient("http://localhost:1", 0), /failoverTimeoutMillis is 0/);
  await assert.rejects(new MockSite(context).openSession({ name: "ü".repeat(65) }), /128 bytes/);
});
