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
