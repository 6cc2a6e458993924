// Writes that wait in an outbox while their procedure or the records change.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { WriteReply } from "../../src/index.js";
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

const STALE_CALL = { procedure: "receive_lot", args: {} };
const INVALID = { error: createProblem(400, "invalid", "args.origin") };

/** Refuses `STALE_CALL`, and gives `submittedResult` if it is submitted in spite of that. */
function refuseStaleCalls(site: MockSite, submittedResult: (write: SentWrite) => unknown): void {
  site.answerBatch = (writes) =>
    answerWrites(
      writes,
      (write) =>
        write.procedure === STALE_CALL.procedure &&
        (write.on_refusal ? submittedResult(write) : INVALID),
    );
}

function rejectWrite(write: SentWrite) {
  return { ...createReply(write, "rejected"), outcome: "conflict" };
}

/** Returns an outbox with `STALE_CALL` and a valid call, which no node has answered. */
async function queueCallsOffline(site: MockSite): Promise<MemoryStore> {
  site.answerBatch = () => Promise.reject(new TypeError("Failed to fetch"));
  const store = new MemoryStore();
  const { session } = await site.openSession({ store });
  await session.submitWrites([STALE_CALL, CALL]);
  await session.close();
  return store;
}

test("a refused write of an earlier opening gets a verdict, and blocks no other", async (context) => {
  const site = new MockSite(context);
  const store = await queueCallsOffline(site);
  refuseStaleCalls(site, rejectWrite);
  const { session, events, errors } = await site.openSession({ store });
  await session.waitForVerdicts();
  assert.deepEqual([events, errors], [["1 rejected", "2 committed"], []]);
});

test("a refused write that waited for a node gets a verdict", async (context) => {
  const site = new MockSite(context);
  site.answerBatch = () => createRefusal(createProblem(503, "not_ready"));
  const { session, events } = await site.openSession();
  await session.submitWrite(STALE_CALL);
  await waitUntil(() => site.batches.length > 3);
  refuseStaleCalls(site, rejectWrite);
  await session.waitForVerdicts();
  assert.deepEqual(events, ["1 rejected"]);
});

test("a write that is refused at once stays a refusal", async (context) => {
  const site = new MockSite(context);
  refuseStaleCalls(site, rejectWrite);
  const { session, events } = await site.openSession();
  await session.submitWrite({ ...STALE_CALL, version: 2 });
  await session.waitForVerdicts();
  assert.deepEqual(events, ["1 invalid"]);
  assert.deepEqual(
    site.sentWrites.map((sent) => [sent.version, sent.on_refusal]),
    [[2, undefined]],
  );
});

test("a node without on_refusal blocks the write with its own refusal", async (context) => {
  const site = new MockSite(context);
  const store = await queueCallsOffline(site);
  refuseStaleCalls(site, () => ({ error: createProblem(400, "invalid", "on_refusal") }));
  const { session, events, errors } = await site.openSession({ store });
  await waitUntil(() => errors.length > 0);
  assert.deepEqual(events, []);
  assert.equal(session.listPendingWrites()[0]!.blockingProblem?.field, "args.origin");
});

const TOLD = { outcome: "applied", result: { pallet_id: "A" } };
for (const [name, nodeFields, expected] of [
  ["another result", { result: { pallet_id: "B" }, changed: false }, [true, TOLD]],
  ["a rejection", { outcome: "conflict" }, [true, TOLD]],
  [
    "the same result",
    { ...TOLD, changed: true, predicted: { outcome: "conflict" } },
    [false, undefined],
  ],
  ["a withheld result", { result: { withheld: true }, changed: false }, [false, undefined]],
] as const) {
  test(`after a restart, ${name} is compared with the acknowledgement`, async (context) => {
    const site = new MockSite(context);
    site.answerBatch = (writes) =>
      answerWrites(writes, (write) => ({
        ...createReply(write, "tentative"),
        ...TOLD,
        observations: "seen",
      }));
    const store = new MemoryStore();
    const first = await site.openSession({ store });
    await (
      await first.session.submitWrite(CALL)
    ).acknowledgement;
    await first.session.close();
    site.answerBatch = (writes) =>
      answerWrites(writes, (write) => ({ ...createReply(write), ...nodeFields }));
    const verdicts: WriteReply[] = [];
    const { session } = await site.openSession({
      store,
      listener: { onVerdict: (_, verdict) => verdicts.push(verdict) },
    });
    await session.waitForVerdicts();
    assert.deepEqual(
      verdicts.map(({ changed, predicted }) => [changed, predicted]),
      [expected],
    );
  });
}

test("only an old resend has its age", async (context) => {
  const site = new MockSite(context);
  site.answerBatch = (writes) => answerWrites(writes, (write) => createReply(write, "tentative"));
  let nowMillis = Date.now();
  context.mock.method(Date, "now", () => nowMillis);
  const store = new MemoryStore();
  const { session } = await site.openSession({ store });
  await (
    await session.submitWrite(CALL)
  ).acknowledgement;
  await session.close();

  for (const [index, elapsedMillis] of [1000, 7_200_000].entries()) {
    nowMillis += elapsedMillis;
    const reopened = await site.openSession({ store });
    await waitUntil(() => site.sentWrites.length === index + 2);
    await reopened.session.close();
  }

  assert.deepEqual(
    site.sentWrites.map((sent) => sent.resend_age_ms),
    [undefined, undefined, 7_201_000],
  );
});
