// What the application is told while an earlier attempt may have been accepted.
import assert from "node:assert/strict";
import { test } from "node:test";
import { MAX_WRITE_BYTES } from "../../src/protocol.js";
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

const BINDING_CALL = { ...CALL, on_predicted_conflict: "reject" } as const;

function dropReply(): Promise<Response> {
  return Promise.reject(new TypeError("Failed to fetch"));
}

function predictConflicts(writes: SentWrite[]): Response {
  const reason = { code: "taken", message: "taken" };
  return answerWrites(writes, (write) => ({
    ...createReply(write, "tentative"),
    outcome: "conflict",
    reason,
  }));
}

for (const [cause, scope, error] of [
  ["another site at the same URL", "site-002:1", createProblem(403, "forbidden")],
  ["another catalog", "site-001:2", createProblem(400, "invalid", "procedure")],
  ["a partition from records", "site-001:1", createProblem(403, "forbidden", "records")],
] as const) {
  test(`a refusal by ${cause} does not answer for an earlier attempt`, async (context) => {
    const site = new MockSite(context);
    site.answerBatch = () => {
      site.validationScope = scope;
      site.answerBatch = (writes) => answerWrites(writes, () => ({ error }));
      return dropReply();
    };
    const { session, events, errors } = await site.openSession();
    const write = await session.submitWrite(CALL);
    await waitUntil(() => errors.length + events.length > 0);
    assert.deepEqual(events, []);
    site.streamedVerdicts = [createReply(write)];
    await session.waitForVerdicts();
    assert.deepEqual(events, ["1 committed"]);
  });
}

test("a refusal in the same scope answers for an earlier attempt", async (context) => {
  const site = new MockSite(context);
  site.answerBatch = () => {
    const error = createProblem(403, "forbidden");
    site.answerBatch = (writes) => answerWrites(writes, () => ({ error }));
    return dropReply();
  };
  const { session, events } = await site.openSession();
  await session.submitWrite(CALL);
  await session.waitForVerdicts();
  assert.deepEqual(events, ["1 forbidden"]);
});

/** Loses the first batch's reply. A proxy of the site with `scope` then refuses every batch's size. */
function refuseSizeAfterLostReply(site: MockSite, scope: string): void {
  site.answerBatch = () => {
    site.validationScope = scope;
    site.maxBodyLength = 0;
    return dropReply();
  };
}

for (const scope of ["site-001:1", "site-002:1"]) {
  test(`a size refusal in scope ${scope} does not answer for an earlier attempt`, async (context) => {
    const site = new MockSite(context);
    refuseSizeAfterLostReply(site, scope);
    const { session, events, errors } = await site.openSession();
    const write = await session.submitWrite(CALL);
    await waitUntil(() => errors.length + events.length > 0);
    assert.deepEqual(events, []);
    site.streamedVerdicts = [createReply(write)];
    await session.waitForVerdicts();
    assert.deepEqual(events, ["1 committed"]);
  });
}

test("a write above the protocol's size is refused without an attempt", async (context) => {
  const site = new MockSite(context);
  const { session, events } = await site.openSession();
  const args = { text: "€".repeat(Math.ceil(MAX_WRITE_BYTES / 3)) };
  await session.submitWrites([{ procedure: "p", args }, CALL]);
  await session.waitForVerdicts();
  assert.deepEqual(events, ["1 too_large", "2 committed"]);
  assert.deepEqual(
    site.sentWrites.map((sent) => sent.sequence),
    [2],
  );
});

test("a call with an effect is not refused after an unanswered attempt", async (context) => {
  const site = new MockSite(context);
  site.answerBatch = () => {
    site.answerBatch = () => createRefusal(createProblem(409, "failed_precondition"));
    return dropReply();
  };
  const client = site.createClient();
  await assert.rejects(client.resolveExceptions({ csns: [1], digest: "1" }), {
    name: "UnavailableError",
  });
  await assert.rejects(client.resolveExceptions({ csns: [1], digest: "1" }), {
    name: "RefusedError",
  });
});

test("a repetition that changes no exception has an unknown outcome", async (context) => {
  const site = new MockSite(context);
  site.answerBatch = () => {
    site.answerBatch = () => Response.json({ count: 0, changed: [] });
    return dropReply();
  };
  const client = site.createClient();
  await assert.rejects(client.reopenExceptions({ csns: [1], digest: "1" }), {
    name: "UnavailableError",
  });
  assert.equal((await client.reopenExceptions({ csns: [1], digest: "1" })).count, 0);
});

test("a resolution without a digest is not repeated after a lost reply", async (context) => {
  const site = new MockSite(context);
  site.answerBatch = dropReply;
  const resolution = site.createClient().resolveExceptions({ csns: [1] });
  await assert.rejects(resolution, { name: "UnavailableError" });
  assert.equal(site.batches.length, 1);
});

test("the retry of an exception is not repeated after a lost reply", async (context) => {
  const site = new MockSite(context);
  site.answerBatch = dropReply;
  await assert.rejects(site.createClient().retryException(1), { name: "UnavailableError" });
  assert.equal(site.batches.length, 1);
});

test("the conflict of the only copy is binding, and every resend says so", async (context) => {
  const site = new MockSite(context);
  site.answerBatch = predictConflicts;
  const store = new MemoryStore();
  const { session } = await site.openSession({ store });
  const write = await session.submitWrite(BINDING_CALL);
  assert.equal((await write.acknowledgement).outcome, "conflict");
  await site.openSession({ store: store.createCopy() });
  await waitUntil(() => site.sentWrites.length === 2);
  assert.deepEqual(
    site.sentWrites.map((sent) => sent.attempt),
    ["first", "after_conflict"],
  );
});

test("a resend from a reopened outbox has the first observations", async (context) => {
  const site = new MockSite(context);
  site.answerBatch = (writes) =>
    answerWrites(writes, (write) => ({
      ...createReply(write, "tentative"),
      observations: `seen {${site.sentWrites.length}}`,
    }));
  let store = new MemoryStore();
  const { session } = await site.openSession({ store });
  await (
    await session.submitWrite(CALL)
  ).acknowledgement;
  for (const sentCount of [2, 3]) {
    store = store.createCopy();
    await site.openSession({ store });
    await waitUntil(() => site.sentWrites.length === sentCount);
  }
  assert.deepEqual(
    site.sentWrites.map((sent) => sent.observations),
    [undefined, "seen {1}", "seen {1}"],
  );
});

test("a conflict is deferred after an unanswered attempt", async (context) => {
  const site = new MockSite(context);
  site.answerBatch = () => {
    site.answerBatch = predictConflicts;
    return dropReply();
  };
  const { session } = await site.openSession();
  const { outcome, reason } = await (await session.submitWrite(BINDING_CALL)).acknowledgement;
  assert.deepEqual([outcome, reason], ["deferred", undefined]);
  assert.deepEqual(
    site.sentWrites.map((sent) => sent.attempt),
    ["first", undefined, undefined],
  );
});

test("a conflict that the outbox cannot record is deferred", async (context) => {
  const site = new MockSite(context);
  const store = new MemoryStore();
  site.answerBatch = (writes) => {
    store.full = true;
    return predictConflicts(writes);
  };
  const { session } = await site.openSession({ store });
  const { outcome } = await (await session.submitWrite(BINDING_CALL)).acknowledgement;
  store.full = false;
  assert.equal(outcome, "deferred");
});
