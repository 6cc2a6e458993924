import assert from "node:assert/strict";
import { test } from "node:test";
import { CALL, MemoryStore, MockSite, answerWrites, type MockRequest } from "./mock-site.js";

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
