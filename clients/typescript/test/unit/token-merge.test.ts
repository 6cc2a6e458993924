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
  type MockRequest,
} from "./mock-site.js";

const TOKEN_HEADER = "Oxbow-Session-Token";

test("the tokens of many outboxes are merged in parts, and none is dropped", async (context) => {
  const site = new MockSite(context);
  /** For each issued token, the sessions whose writes it covers. */
  const sessionsByToken = new Map<string, Set<string>>();
  const headers: string[] = [];
  function addToken(response: Response, request: MockRequest, written: string[] = []): Response {
    const header = request.headers[TOKEN_HEADER] ?? "";
    const covered = header.split(",").flatMap((token) => [...(sessionsByToken.get(token) ?? [])]);
    const token = String(headers.push(header)).padEnd(300, "x");
    sessionsByToken.set(token, new Set([...covered, ...written]));
    response.headers.set(TOKEN_HEADER, token);
    return response;
  }
  site.answerRead = (request) => addToken(Response.json({ pending: [] }), request);
  site.answerBatch = (writes, request) =>
    addToken(answerWrites(writes), request, [writes[0]!.session]);
  const stores = Array.from({ length: 70 }, () => new MemoryStore());
  for (const store of stores) {
    const { session } = await site.openSession({ store });
    await (
      await session.submitWrite(CALL)
    ).verdict;
    await session.close();
  }

  const client = site.createClient();
  const opened = await Promise.all(stores.map((store) => site.openSession({ store, client })));
  await Promise.all(opened.map(async ({ session }) => (await session.submitWrite(CALL)).verdict));
  await client.getSessionState("other");

  assert.ok(headers.every((header) => header.length < 8000));
  assert.equal([...sessionsByToken.values()].at(-1)!.size, 2 * stores.length);
});

test("acknowledged writes are resent although no node merges the tokens", async (context) => {
  const site = new MockSite(context);
  const acknowledge = (write: Parameters<typeof createReply>[0]) => ({
    ...createReply(write, "tentative"),
    observations: "observed",
  });
  site.answerBatch = (writes) => {
    const response = answerWrites(writes, acknowledge);
    response.headers.set(TOKEN_HEADER, `token-${writes[0]!.session}`);
    return response;
  };
  const stores = Array.from({ length: 70 }, () => new MemoryStore());
  for (const store of stores) {
    const { session } = await site.openSession({ store });
    await (
      await session.submitWrite(CALL)
    ).acknowledgement;
    await session.close();
  }
  const store = stores.pop()!;
  const unavailable = () => createRefusal(createProblem(503, "not_ready"));
  const { answerBatch } = site;
  site.answerBatch = unavailable;
  const offline = await site.openSession({ store });
  await offline.session.submitWrite(CALL);
  await offline.session.close();

  site.answerBatch = answerBatch;
  let isMergeRefused = true;
  site.answerRead = (request) => {
    const header = request.headers[TOKEN_HEADER] ?? "";
    return isMergeRefused && header.split(",").length > 40
      ? createRefusal(createProblem(400, "invalid", TOKEN_HEADER))
      : Response.json({ pending: [] }, { headers: { [TOKEN_HEADER]: `merged` } });
  };
  const client = site.createClient();
  site.answerBatch = unavailable;
  await Promise.all(stores.map((each) => site.openSession({ store: each, client })));
  site.answerBatch = answerBatch;
  const { session } = await site.openSession({ store, client });
  const [resent, queued] = session.getPendingWrites();

  await resent!.acknowledgement;
  assert.equal(session.listPendingWrites()[1]!.acknowledged, false);
  isMergeRefused = false;
  await queued!.acknowledgement;
});
