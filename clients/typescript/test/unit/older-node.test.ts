// Writes at nodes of a release that lacks one of their fields, or their procedure.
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
} from "./mock-site.js";

function refuseField(field: string) {
  return { error: createProblem(400, "invalid", field) };
}

async function acknowledgeWrites(site: MockSite, writeCount: number): Promise<MemoryStore> {
  site.answerBatch = (writes) =>
    answerWrites(writes, (write) => ({ ...createReply(write, "tentative"), observations: "seen" }));
  const store = new MemoryStore();
  const { session } = await site.openSession({ store });
  await (await session.submitWrites(Array(writeCount).fill(CALL))).at(-1)!.acknowledgement;
  await session.close();
  return store;
}

test("old resends are repeated without their age", async (context) => {
  const site = new MockSite(context);
  const store = await acknowledgeWrites(site, 3);
  const laterMillis = Date.now() + 7_200_000;
  context.mock.method(Date, "now", () => laterMillis);
  site.answerBatch = (writes) =>
    answerWrites(writes, (write) => write.resend_age_ms && refuseField("resend_age_ms"));
  const { events, errors } = await site.openSession({ store });
  await waitUntil(() => events.length === 3 || errors.length > 0);
  assert.deepEqual([events, errors], [["1 committed", "2 committed", "3 committed"], []]);
});

for (const field of ["observations", "field_of_a_later_release", "min_copies"]) {
  test(`a refusal of ${field} blocks an acknowledged write, and no new one`, async (context) => {
    const site = new MockSite(context);
    const store = await acknowledgeWrites(site, 1);
    site.answerBatch = (writes) =>
      answerWrites(writes, (write) => write.sequence === 1 && refuseField(field));
    const { session, events, errors } = await site.openSession({ store });
    await waitUntil(() => errors.length + events.length > 0);
    assert.equal(session.listPendingWrites()[0]?.blockingProblem?.field, field);
    await (
      await session.submitWrite(CALL)
    ).verdict;
    assert.deepEqual(events, ["2 committed"]);
  });
}

test("a write that precedes the refusal of a resumed one goes ahead", async (context) => {
  const site = new MockSite(context);
  const store = await acknowledgeWrites(site, 1);
  site.answerBatch = (writes) =>
    answerWrites(writes, (write) => write.sequence === 1 && refuseField("observations"));
  const { session, events } = await site.openSession({ store });
  await (
    await session.submitWrite(CALL)
  ).verdict;
  assert.deepEqual(events, ["2 committed"]);
});

test("a queued call of a new procedure waits for the upgrade", async (context) => {
  const site = new MockSite(context);
  site.answerBatch = () => createRefusal(createProblem(503, "not_ready"));
  const { session, events, errors } = await site.openSession();
  await session.submitWrite(CALL);
  await waitUntil(() => site.batches.length > 3);
  site.answerBatch = (writes) =>
    answerWrites(writes, (write) =>
      write.on_refusal
        ? refuseField("on_refusal")
        : { error: createProblem(400, "unknown_procedure", "procedure") },
    );
  await waitUntil(() => errors.length + events.length > 0);
  assert.equal(session.listPendingWrites()[0]?.blockingProblem?.code, "unknown_procedure");
});

test("an unanswered write behind a blocked one asks for the listing of its rejection", async (context) => {
  const site = new MockSite(context);
  const store = await acknowledgeWrites(site, 1);
  site.answerBatch = () => Promise.reject(new TypeError("Failed to fetch"));
  const { session } = await site.openSession({ store });
  const unanswered = await session.submitWrite(CALL);
  await session.close();
  const rejection = { ...createReply(unanswered, "rejected"), outcome: "conflict" };
  const policies: unknown[] = [];
  site.answerBatch = (writes) => {
    if (writes[0]!.sequence === 1) {
      return answerWrites(writes, () => refuseField("observations"));
    }
    policies.push(writes[0]!.on_predicted_conflict);
    return answerWrites(writes, () => rejection);
  };
  site.streamedVerdicts = [createReply(site.sentWrites[0]!), rejection];
  const { events } = await site.openSession({ store });
  await waitUntil(() => events.length === 2);
  assert.deepEqual([events, policies], [["1 committed", "2 rejected"], ["list"]]);
});
