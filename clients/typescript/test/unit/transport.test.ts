// Slow links, proxies, and nodes that disagree about a token.
import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { CALL, MockSite, answerWrites, createProblem, createRefusal } from "./mock-site.js";

test("a batch that times out is sent again in smaller ones", async (context) => {
  const site = new MockSite(context);
  site.answerBatch = (writes, { body, signal }) =>
    body!.length < 5000
      ? answerWrites(writes)
      : once(signal, "abort").then(() => Promise.reject(signal.reason));
  const client = site.createClient({ requestTimeoutMillis: 200 });
  const { session, events } = await site.openSession({ client });
  await session.submitWrites(Array(55).fill(CALL));
  await session.waitForVerdicts();
  assert.equal(events.length, 55);
});

test("a link of 256 kbit/s carries each write once", async (context) => {
  const site = new MockSite(context);
  const bytesPerMillisecond = 256 / 8;
  // The clock advances only while a batch is on the link, so a slow machine causes no hedge.
  let nowMillis = 0;
  context.mock.method(performance, "now", () => nowMillis);
  site.answerBatch = async (writes, { body }) => {
    nowMillis += body!.length / bytesPerMillisecond;
    // Lets the client's timers see how long the transfer has taken.
    await setTimeout(body!.length / bytesPerMillisecond);
    return answerWrites(writes);
  };
  const client = site.createClient({ failoverTimeoutMillis: 200 });
  const { session } = await site.openSession({ client });
  await session.submitWrites(Array(1000).fill(CALL));
  await session.waitForVerdicts();
  assert.equal(site.sentWrites.length, 1000);
});

test("a response that keeps arriving is neither hedged nor timed out", async (context) => {
  const site = new MockSite(context);
  let nowMillis = 0;
  let requestCount = 0;
  context.mock.method(performance, "now", () => nowMillis);
  site.answerRead = () => {
    requestCount++;
    const chunks = [...'{"value":"abcdefghijklmnopqrstuvwxyz"}'];
    const pull = async (controller: ReadableStreamDefaultController) => {
      await setTimeout(5);
      nowMillis += 50;
      chunks.length > 0 ? controller.enqueue(Buffer.from(chunks.shift()!)) : controller.close();
    };
    return new Response(new ReadableStream({ pull }), {
      headers: { "Content-Type": "application/json" },
    });
  };
  const client = site.createClient({ failoverTimeoutMillis: 20, requestTimeoutMillis: 200 });
  assert.equal((await client.getRecord("p", "key"))?.value, "abcdefghijklmnopqrstuvwxyz");
  assert.equal(requestCount, 1);
});

test("a token is refused only if every node refuses it", async (context) => {
  const site = new MockSite(context);
  const client = site.createClient();
  const createUnauthorized = () => createRefusal(createProblem(401, "unauthorized"));
  const answers = [
    createUnauthorized(),
    new Response("<html>", { status: 404 }),
    Response.json({ value: 1 }),
  ];
  site.answerRead = () => answers.shift() ?? createUnauthorized();
  assert.equal((await client.getRecord("p", "key"))?.value, 1);
  await assert.rejects(client.getRecord("p", "key"), /unauthorized/);
});

test("a proxy's 413 refuses only the write that is too large alone", async (context) => {
  const site = new MockSite(context);
  site.answerBatch = (writes, { body }) =>
    body!.length > 1000 ? new Response("<html>", { status: 413 }) : answerWrites(writes);
  const { session, events } = await site.openSession();
  await session.submitWrites([
    { ...CALL, args: { sku: "x".repeat(1000) } },
    ...Array(30).fill(CALL),
  ]);
  await session.waitForVerdicts();
  assert.equal(events[0], "1 too_large");
  assert.equal(events.filter((event) => event.endsWith("committed")).length, 30);
});

test("a silent scan is hedged only once its node stops answering probes", async (context) => {
  const site = new MockSite(context);
  const requests: string[] = [];
  let nowMillis = 0;
  context.mock.method(performance, "now", () => nowMillis);
  const clock = setInterval(() => (nowMillis += 5), 5);
  context.after(() => clearInterval(clock));
  site.answerRead = ({ url }) =>
    (requests.push(url.port + url.pathname) <= 5 && url.pathname === "/health/ready") ||
    url.port === "2"
      ? Response.json({ records: [] })
      : new Promise(() => {});
  const client = site.createClient({ failoverTimeoutMillis: 20, requestTimeoutMillis: 200 });
  await client.scanPage("p", { view: "latest" });
  assert.deepEqual(requests, [
    "1/v1/records/p",
    ...Array(5).fill("1/health/ready"),
    "2/v1/records/p",
  ]);
});
