// Answers that a real cluster cannot be made to give on demand. `fetch` is replaced by a mock.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import {
  Freight,
  OxbowClient,
  UnavailableError,
  type OutboxStore,
  type SessionListener,
  type WriteBody,
} from "../../src/index.js";

const CALL = new Freight("p").receiveStock({ sku: "a", quantity: 1 });

function createProblem(status: number, code: string, field?: string) {
  return { status, code, field, detail: code, retry_safe: status >= 500 };
}

function createRefusal(problem: { status: number }): Response {
  const headers = { "Content-Type": "application/problem+json" };
  return new Response(JSON.stringify(problem), { status: problem.status, headers });
}

function createVerdict(sequence: number) {
  return { session: "s", sequence, status: "committed", outcome: "applied", csn: sequence };
}

function commitWrites(writes: WriteBody[]): Response {
  return Response.json({ results: writes.map((write) => createVerdict(write.sequence)) });
}

/** `answerBatch` answers the batches in turn. Streams deliver `streamText`, and then end. */
async function openSession(
  context: TestContext,
  answerBatch: (writes: WriteBody[], batchIndex: number) => Response,
  { streamText = "", listener = {} as Partial<SessionListener> } = {},
) {
  const sentWrites: string[] = [];
  const events: string[] = [];
  const disk = { full: false, finishedSequence: 0 };
  let batchIndex = 0;
  context.mock.method(globalThis, "fetch", async (url: string, { body }: { body?: string }) => {
    if (body === undefined) {
      return url.endsWith("/sessions/s")
        ? Response.json({ next_sequence: 1 })
        : new Response(streamText);
    }
    const { writes } = JSON.parse(body) as { writes: WriteBody[] };
    sentWrites.push(...writes.map((write) => `${write.sequence} ${write.procedure}`));
    return answerBatch(writes, batchIndex++);
  });
  const store: OutboxStore = {
    openOutbox: async () => ({
      initialState: undefined,
      initialWrites: [],
      commitChange: async (change) => {
        assert.ok(!disk.full, "the disk is full");
        disk.finishedSequence = change.finishedSequence;
      },
      close: async () => {},
    }),
  };
  const client = new OxbowClient({ nodeUrls: ["http://localhost:1"], bearerToken: "token" });
  const session = await client.openSession("s", store, {
    onVerdict: (write, verdict) => events.push(`${write.sequence} ${verdict.status}`),
    onRefusal: (write, problem) => events.push(`${write.sequence} ${problem.code}`),
    onError: (error) => events.push(error.message),
    ...listener,
  });
  context.after(() => session.close());
  return { session, sentWrites, events, disk };
}

test("a write that was accepted before it was refused ends with its verdict", async (context) => {
  const errors = [createProblem(504, "outcome_unknown"), createProblem(403, "forbidden")];
  const { session, sentWrites, events } = await openSession(
    context,
    (_, index) =>
      Response.json({
        results: [{ error: errors[index] ?? createProblem(409, "sequence_reused") }],
      }),
    {
      streamText: `event: verdict\ndata: ${JSON.stringify(createVerdict(1))}\n\n`,
      listener: { onError: () => {} },
    },
  );
  assert.equal((await (await session.submitWrite(CALL)).verdict).status, "committed");
  assert.deepEqual(sentWrites, ["1 receive_stock", "1 receive_stock", "1 noop"]);
  assert.deepEqual(events, ["1 committed"]);
});

test("a refused credential, session token or header size does not discard writes", async (context) => {
  const problems = [
    createProblem(401, "unauthorized"),
    createProblem(400, "invalid", "Oxbow-Session-Token"),
    createProblem(413, "too_large", "headers"),
  ];
  const { session, events } = await openSession(context, (writes, index) =>
    problems[index] ? createRefusal(problems[index]) : commitWrites(writes),
  );
  await session.submitWrite(CALL);
  assert.ok(await session.waitForVerdicts());
  assert.deepEqual(events, [
    "unauthorized: unauthorized",
    "invalid (Oxbow-Session-Token): invalid",
    "too_large (headers): too_large",
    "1 committed",
  ]);
});

test("a write that the outbox cannot store is not sent and takes no sequence", async (context) => {
  const { session, sentWrites, disk } = await openSession(context, commitWrites);
  disk.full = true;
  await assert.rejects(session.submitWrite({ procedure: "unsaved", args: {} }), /disk is full/);
  disk.full = false;
  await Promise.all([session.submitWrite(CALL), session.submitWrite(CALL)]);
  await session.waitForVerdicts();
  assert.deepEqual(sentWrites, ["1 receive_stock", "2 receive_stock"]);
});

test("a write stays in the outbox until onVerdict completes", async (context) => {
  const listener = { onVerdict: () => new Promise(() => {}) };
  const { session, disk } = await openSession(context, commitWrites, { listener });
  await (
    await session.submitWrite(CALL)
  ).acknowledgement;
  const second = await session.submitWrite(CALL);
  await second.acknowledgement;
  assert.equal(await session.waitForVerdicts(20), false);
  await session.close();
  await assert.rejects(second.verdict, UnavailableError);
  await assert.rejects(session.submitWrite(CALL), /session s is closed/);
  assert.equal(disk.finishedSequence, 0);
});

test("unsafe options are refused", () => {
  const createClient = (url: string, failoverTimeoutMillis?: number) => () =>
    new OxbowClient({ nodeUrls: [url], bearerToken: "token", failoverTimeoutMillis });
  assert.throws(createClient("http://node.invalid:7400"), /would expose the token/);
  assert.throws(createClient("localhost:7400"), /is not https/);
  assert.throws(createClient("http://localhost:1", 0), /failoverTimeoutMillis is 0/);
});
