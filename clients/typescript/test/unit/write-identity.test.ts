// Outboxes that are reopened, copied, shared between principals and carried to other sites.
import assert from "node:assert/strict";
import { copyFile, mkdir, mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { FileStore } from "../../src/node/file-store.js";
import {
  CALL,
  MemoryStore,
  MockSite,
  answerWrites,
  createProblem,
  createReply,
  createToken,
  waitUntil,
} from "./mock-site.js";

const FORBIDDEN = { error: createProblem(403, "forbidden") };

test("a copy of an outbox repeats old writes, and gives new ones other ids", async (context) => {
  const site = new MockSite(context);
  site.cutUplink();
  const store = new MemoryStore();
  const { session } = await site.openSession({ store });
  const first = await session.submitWrite(CALL);
  const copy = await site.openSession({ store: store.createCopy() });
  const second = await session.submitWrite(CALL);
  const secondOfCopy = await copy.session.submitWrite(CALL);
  await secondOfCopy.acknowledgement;
  assert.deepEqual(copy.session.getPendingWrites()[0]!.body, first.body);
  assert.equal(secondOfCopy.sequence, 2);
  assert.notEqual(secondOfCopy.body.session, second.body.session);
  site.streamedVerdicts = [createReply(first), createReply(second, "rejected")];
  await waitUntil(() => copy.session.pendingCount < 2);
  assert.deepEqual(copy.events, ["1 committed"]);
});

test("links and requires pass over an opening that wrote nothing", async (context) => {
  const site = new MockSite(context);
  site.cutUplink();
  const store = new MemoryStore();
  for (const calls of [[CALL], [], [{ ...CALL, requires: [1] }]]) {
    const { session } = await site.openSession({ store });
    await (
      await session.submitWrites(calls)
    )[0]?.acknowledgement;
    await session.close();
  }
  const [first, second] = [site.sentWrites[0]!, site.sentWrites.at(-1)!];
  assert.match(first.session, /^s\.[\w-]{16}$/);
  const firstId = { session: first.session, sequence: 1 };
  assert.deepEqual([first.first, second.previous, second.requires], [true, firstId, [firstId]]);
});

test("an outbox forgets old server sessions, but none with a pending write", async (context) => {
  const site = new MockSite(context);
  site.cutUplink();
  const store = new MemoryStore();
  for (let index = 0; index < 150; index++) {
    const { session } = await site.openSession({ store });
    await session.submitWrite(CALL);
    await session.close();
  }
  site.answerBatch = (writes) =>
    answerWrites(writes, (write) => write.sequence > 10 && createReply(write, "tentative"));
  const { session } = await site.openSession({ store });
  await waitUntil(() => session.pendingCount === 140);
  const copy = await site.openSession({ store: store.createCopy() });
  assert.equal(copy.session.pendingCount, 140);
  assert.equal(
    (await copy.client.getWrite("s", 11))?.session,
    session.getPendingWrites()[0]!.session,
  );
  await assert.rejects(copy.client.getWrite("s", 9), /no longer knows/);
});

test("a refused write and its dependent are skipped, also after a restart", async (context) => {
  const site = new MockSite(context);
  site.answerBatch = (writes) =>
    answerWrites(writes, (write) =>
      write.sequence === 2 ? FORBIDDEN : createReply(write, "tentative"),
    );
  const store = new MemoryStore();
  const { session, events } = await site.openSession({ store });
  const writes = await session.submitWrites([CALL, CALL, { ...CALL, requires: [2] }]);
  await waitUntil(() => session.pendingCount === 1);
  assert.deepEqual(events, ["2 forbidden", "3 dependency_rejected"]);
  await session.close();
  const reopened = await site.openSession({ store });
  await (
    await reopened.session.submitWrite(CALL)
  ).acknowledgement;
  const { previous, skip = [] } = site.sentWrites.at(-1)!;
  assert.deepEqual(
    [previous, ...skip],
    writes.map(({ session, sequence }) => ({ session, sequence })),
  );
  assert.deepEqual(reopened.events, []);
});

test("a write is sent only with a token of its principal", async (context) => {
  const site = new MockSite(context);
  site.answerBatch = () => Promise.reject(new TypeError("Failed to fetch"));
  const { session, events } = await site.openSession();
  const first = await session.submitWrite(CALL);
  site.token = createToken("bö");
  const second = await session.submitWrite(CALL);
  site.answerBatch = (writes) => answerWrites(writes);
  await session.waitForVerdicts();
  assert.deepEqual(events, ["1 committed"]);
  assert.deepEqual(
    session.listPendingWrites().map((entry) => entry.principal),
    ["ana"],
  );
  site.token = createToken("ana");
  await first.verdict;
  for (const { body, headers } of site.batches) {
    assert.equal(
      headers.Authorization,
      `Bearer ${createToken(body!.includes(second.session) ? "bö" : "ana")}`,
    );
  }
});

/** Two writes were acknowledged at a cut site. The next site refuses the first. */
async function openBlockedSession(context: TestContext) {
  const site = new MockSite(context);
  site.cutUplink();
  const store = new MemoryStore();
  const { session } = await site.openSession({ store });
  const writes = await session.submitWrites([CALL, CALL]);
  await writes[1]!.acknowledgement;
  await session.close();
  site.answerBatch = (batch) =>
    answerWrites(batch, (write) => write.sequence === 1 && write.procedure !== "noop" && FORBIDDEN);
  const opened = await site.openSession({ store });
  await waitUntil(() => opened.errors.length + opened.events.length > 0);
  assert.deepEqual([opened.errors, opened.events], [["forbidden: forbidden"], []]);
  return { site, store, writes, ...opened };
}

test("a write that another site may hold stays pending, and new writes pass it", async (context) => {
  const { site, store, writes, ...blocked } = await openBlockedSession(context);
  await blocked.session.close();
  const { session, events } = await site.openSession({ store });
  await assert.rejects(session.submitWrite({ ...CALL, requires: [2] }), /failed_precondition/);
  await (
    await session.submitWrite(CALL)
  ).verdict;
  assert.equal(site.sentWrites.find((write) => write.sequence === 3)!.first, true);
  assert.equal(session.listPendingWrites()[0]!.blockingProblem?.code, "forbidden");
  site.streamedVerdicts = [createReply(writes[0]!)];
  await session.waitForVerdicts();
  assert.deepEqual(events, ["3 committed", "1 committed", "2 committed"]);
  assert.deepEqual(store.content.writes, []);
});

test("an abandoned write has an unknown outcome, and its successor skips it", async (context) => {
  const { site, writes, session, events } = await openBlockedSession(context);
  await assert.rejects(session.abandonWrite(2), /not a blocked write/);
  await session.abandonWrite(1);
  await session.waitForVerdicts();
  assert.deepEqual(events, ["1 unknown", "2 committed"]);
  assert.deepEqual(site.sentWrites.at(-1)!.skip, [{ session: writes[0]!.session, sequence: 1 }]);
});

/** Returns a new directory in which the fixture of `release` is the outbox of `name`. */
async function copyFixture(release: string, name: string): Promise<string> {
  const directory = await mkdtemp(join(tmpdir(), "oxbow-"));
  await mkdir(join(directory, `session-${name}`));
  const fixture = new URL(`../../../test/fixtures/${release}-node.outbox`, import.meta.url);
  await copyFile(fixture, join(directory, `session-${name}`, "outbox"));
  return directory;
}

test("an outbox of release 0.2.0 keeps its writes and their ids", async (context) => {
  const directory = await copyFixture("0.2.0", "scanner");
  const site = new MockSite(context);
  site.token = createToken("ana");
  const store = new FileStore(directory);
  const { session, events } = await site.openSession({ store, name: "scanner" });
  context.after(() => rm(directory, { recursive: true }));
  await session.waitForVerdicts();
  assert.deepEqual(events, ["2 committed", "3 committed"]);
  assert.deepEqual(
    site.sentWrites.map((write) => write.session),
    ["scanner.h-2dmFYQbtggKIIk", "scanner.rrRJ__hEKFb6K9Jq"],
  );
});

test("an outbox of release 0.1.0 belongs to the principal that wrote it", async (context) => {
  const directory = await copyFixture("0.1.0", "old-node");
  const site = new MockSite(context);
  const options = { store: new FileStore(directory), name: "old-node" };
  site.token = createToken("bo");
  const other = await site.openSession(options);
  assert.equal(other.session.pendingCount, 0);
  await other.session.close();
  site.token = createToken("ana");
  const { session, events } = await site.openSession(options);
  context.after(() => rm(directory, { recursive: true }));
  await session.waitForVerdicts();
  assert.deepEqual(events.sort(), ["1 committed", "2 invalid", "3 committed", "4 committed"]);
});

test("an outbox of release 0.1.0 without a token opens only for a named principal", async (context) => {
  const site = new MockSite(context);
  const store = new MemoryStore();
  store.content = {
    state: JSON.stringify({ version: 1, finishedSequence: 0, refusals: [], sessionTokens: [] }),
    writes: [[1, JSON.stringify({ session: "s", sequence: 1, ...CALL })]],
  };
  site.token = createToken("bo");
  await assert.rejects(site.openSession({ store }), /legacyOutboxPrincipal/);
  assert.equal(store.commitCount, 0);
  const client = site.createClient({ legacyOutboxPrincipal: "ana" });
  const { session } = await site.openSession({ store, client });
  assert.deepEqual(
    session.listPendingWrites().map((entry) => entry.principal),
    ["ana"],
  );
});

test("closing right after a verdict does not repeat its callback", async (context) => {
  const site = new MockSite(context);
  const store = new MemoryStore();
  const allEvents: string[][] = [];
  for (let index = 0; index < 3; index++) {
    const { session, events } = await site.openSession({ store });
    await (
      await session.submitWrite(CALL)
    ).verdict;
    await session.close();
    allEvents.push(events);
  }
  assert.deepEqual(allEvents, [["1 committed"], ["2 committed"], ["3 committed"]]);
});

test("a write that follows reads carries the token of its submission", async (context) => {
  const site = new MockSite(context);
  const { answerRead } = site;
  site.answerRead = () => Response.json({}, { headers: { "Oxbow-Session-Token": "before" } });
  site.cutUplink();
  const store = new MemoryStore();
  const { client, session } = await site.openSession({ store });
  await client.getRecord("p", "key");
  site.answerRead = answerRead;
  await (
    await session.submitWrite({ ...CALL, writes_follow_reads: true })
  ).acknowledgement;
  await site.openSession({ store: store.createCopy() });
  await waitUntil(() => site.sentWrites.length === 2);
  assert.deepEqual(
    site.sentWrites.map((write) => write.read_token),
    ["before", "before"],
  );
});

for (const [winner, expectedEvent] of [
  ["noop", "2 forbidden"],
  ["receive_stock", "2 committed"],
]) {
  test(`a write that release 0.1.0 began to replace ends as its ${winner} did`, async (context) => {
    const site = new MockSite(context);
    const id = { session: "s", sequence: 2 };
    const store = new MemoryStore();
    const refusals = [[2, { problem: FORBIDDEN.error, certain: false }]];
    store.content = {
      state: JSON.stringify({ version: 1, finishedSequence: 1, refusals, sessionTokens: [] }),
      writes: [[2, JSON.stringify({ ...id, acknowledged_sequence: 1, ...CALL })]],
    };
    const error = createProblem(409, "sequence_reused");
    site.answerBatch = (writes) =>
      answerWrites(writes, (write) => write.procedure !== winner && { error });
    site.streamedVerdicts = [createReply(id)];
    const client = site.createClient({ legacyOutboxPrincipal: "ana" });
    const { session, events } = await site.openSession({ store, client });
    await session.waitForVerdicts();
    assert.deepEqual(events, [expectedEvent]);
    assert.equal(site.sentWrites[0]!.procedure, "receive_stock");
    assert.equal(site.batches[0]!.body!.match(/acknowledged_sequence/g)!.length, 1);
  });
}
