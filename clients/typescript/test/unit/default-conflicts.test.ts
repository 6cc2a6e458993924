// The fields with which a call without `on_predicted_conflict` is sent.
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  CALL,
  MemoryStore,
  MockSite,
  answerWrites,
  createProblem,
  createRefusal,
  createReply,
  waitUntil,
  type SentWrite,
} from "./mock-site.js";

function createConflict(write: SentWrite) {
  return { ...createReply(write, "tentative"), outcome: "conflict", observations: "AQ" };
}

function listSentFields(site: MockSite): string[] {
  return site.sentWrites.map((write) => `${write.attempt} ${write.on_predicted_conflict}`);
}

for (const [policy, expected] of [
  [undefined, ["first undefined", "after_conflict undefined"]],
  ["submit", ["first submit", "undefined submit"]],
] as const) {
  test(`with the policy ${policy}, a told conflict is resent as ${expected[1]}`, async (context) => {
    const site = new MockSite(context);
    site.answerBatch = (writes) => answerWrites(writes, createConflict);
    const store = new MemoryStore();
    const { session } = await site.openSession({ store });
    const write = await session.submitWrite({ ...CALL, on_predicted_conflict: policy });
    assert.equal((await write.acknowledgement).outcome, "conflict");
    await session.close();
    await site.openSession({ store });
    await waitUntil(() => site.sentWrites.length === 2);
    assert.deepEqual(listSentFields(site), expected);
  });
}

test("a conflict that a node confirms for a resend binds every later resend", async (context) => {
  const site = new MockSite(context);
  site.answerBatch = (writes) =>
    site.batches.length === 1
      ? Promise.reject(new TypeError("Failed to fetch"))
      : answerWrites(writes, createConflict);
  const store = new MemoryStore();
  const { session } = await site.openSession({ store });
  const write = await session.submitWrite(CALL);
  assert.equal((await write.acknowledgement).outcome, "conflict");
  await session.close();
  const sentCount = site.sentWrites.length;
  await site.openSession({ store });
  await waitUntil(() => site.sentWrites.length > sentCount);
  assert.equal(listSentFields(site).at(-1), "after_conflict undefined");
});

test("a conflict that cannot be stored is listed and deferred", async (context) => {
  const site = new MockSite(context);
  const store = new MemoryStore();
  site.answerBatch = (writes) => {
    store.full = true;
    return answerWrites(writes, createConflict);
  };
  const { session } = await site.openSession({ store });
  const write = await session.submitWrite(CALL);
  const { outcome } = await write.acknowledgement;
  store.full = false;
  assert.equal(outcome, "deferred");
  assert.deepEqual(listSentFields(site), ["first undefined", "undefined list"]);
});

test("a resend names its submitter after an attempt with another token", async (context) => {
  const site = new MockSite(context);
  const useToken = (jti: string) => {
    const claims = Buffer.from(JSON.stringify({ sub: "ana", jti })).toString("base64url");
    site.token = `e30.${claims}.signature`;
  };
  useToken("first");
  const { session } = await site.openSession();
  const verifyingWrite = await session.submitWrite(CALL);
  await verifyingWrite.verdict;
  // The client formats a batch for the token of the previous request.
  const nextTokens = ["second", "first", "first"];
  const submitters: unknown[] = [];
  site.answerBatch = (writes) => {
    submitters.push(writes[0]!.submitted_with);
    const nextToken = nextTokens.shift();
    if (nextToken === undefined) {
      return answerWrites(writes);
    }
    useToken(nextToken);
    return answerWrites(writes, () => ({ error: createProblem(504, "outcome_unknown") }));
  };
  const write = await session.submitWrite(CALL);
  await write.verdict;
  assert.deepEqual(submitters, [undefined, "first", "first", "first"]);
});

test("a write that waited asks for a listing", async (context) => {
  const site = new MockSite(context);
  site.answerBatch = (writes) =>
    site.batches.length <= 3
      ? createRefusal(createProblem(503, "not_ready"))
      : answerWrites(writes, createConflict);
  const { session } = await site.openSession();
  await (
    await session.submitWrite(CALL)
  ).acknowledgement;
  assert.equal(listSentFields(site).at(-1), "first list");
});

for (const fields of [{ outcome: "conflict" }, { observations: "Ag", result: { dock: "D1" } }]) {
  test(`after an unanswered attempt, the node withholds ${Object.keys(fields)}`, async (context) => {
    const site = new MockSite(context);
    site.answerBatch = (writes) =>
      site.batches.length === 1
        ? Promise.reject(new TypeError("Failed to fetch"))
        : answerWrites(writes, (write) => ({
            ...createReply(write, "tentative"),
            ...(site.batches.length === 2 ? fields : { outcome: "deferred" }),
          }));
    const { session } = await site.openSession();
    const { outcome, result } = await (await session.submitWrite(CALL)).acknowledgement;
    assert.deepEqual([outcome, result], ["deferred", undefined]);
    assert.deepEqual(
      site.sentWrites.map((write) => [write.attempt, write.observations]),
      [
        ["first", undefined],
        [undefined, undefined],
        [undefined, undefined],
      ],
    );
  });
}

test("an older node refuses the attempt of one write only", async (context) => {
  const site = new MockSite(context);
  site.answerBatch = (writes) =>
    answerWrites(
      writes,
      (write) => write.attempt && { error: createProblem(400, "invalid", "attempt") },
    );
  const { session } = await site.openSession();
  await (
    await session.submitWrite(CALL)
  ).verdict;
  await (
    await session.submitWrite(CALL)
  ).verdict;
  assert.deepEqual(
    site.sentWrites.map((write) => write.attempt),
    ["first", undefined, undefined],
  );
});

test("an acknowledged write that its site has lost is submitted", async (context) => {
  const site = new MockSite(context);
  site.answerBatch = (writes) =>
    answerWrites(writes, (write) => ({ ...createReply(write, "tentative"), observations: "AQ" }));
  const store = new MemoryStore();
  const { session } = await site.openSession({ store });
  await (
    await session.submitWrite(CALL)
  ).acknowledgement;
  await session.close();
  site.answerBatch = (writes) =>
    answerWrites(writes, (write) =>
      write.on_refusal
        ? createReply(write, "rejected")
        : { error: createProblem(400, "invalid", "args.bay") },
    );
  const { events, errors } = await site.openSession({ store });
  await waitUntil(() => events.length + errors.length > 0);
  assert.deepEqual(events, ["1 rejected"]);
});
