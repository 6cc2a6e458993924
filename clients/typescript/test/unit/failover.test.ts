// Slow nodes. `fetch` is replaced by a mock.
import assert from "node:assert/strict";
import { once } from "node:events";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { FailoverTimeout } from "../../src/failover-timeout.js";
import { OxbowClient } from "../../src/index.js";

/** The first node never answers; `signals` collects its attempts. The second answers at once. */
function createClient(context: TestContext, requestTimeoutMillis: number) {
  const signals: AbortSignal[] = [];
  const releases: (() => void)[] = [];
  context.mock.method(globalThis, "fetch", (url: string, { signal }: { signal: AbortSignal }) => {
    if (url.startsWith("http://localhost:2")) {
      return Promise.resolve(Response.json({ next_sequence: 7 }));
    }
    if (!url.endsWith("/health/ready")) {
      signals.push(signal);
    }
    return new Promise((_, reject) => {
      releases.push(() => reject(new Error("the test has ended")));
      signal.addEventListener("abort", () => reject(signal.reason));
    });
  });
  context.after(() => releases.forEach((release) => release()));
  const client = new OxbowClient({
    nodeUrls: ["http://localhost:1", "http://localhost:2"],
    bearerToken: "token",
    failoverTimeoutMillis: 1,
    requestTimeoutMillis,
  });
  return { client, signals };
}

test("two attempts at a slow node stay open after another node answers", async (context) => {
  const { client, signals } = createClient(context, 60_000);
  await Promise.all(["a", "b", "c"].map((session) => client.getSessionState(session)));
  assert.deepEqual(signals.map((signal) => signal.aborted).sort(), [false, false, true]);
});

test("a late attempt ends at the request timeout", async (context) => {
  const { client, signals } = createClient(context, 1000);
  assert.equal((await client.getSessionState("a")).next_sequence, 7);
  const signal = signals[0]!;
  await (signal.aborted || once(signal, "abort"));
  assert.ok(signal.aborted);
});

test("only repeated slow acknowledgements raise the failover timeout, until it decays", () => {
  const timeout = new FailoverTimeout(200);
  timeout.recordLatency(99, 0);
  timeout.recordLatency(900, 0);
  assert.equal(timeout.getTimeoutMillis(0), 200);
  timeout.recordLatency(800, 0);
  timeout.recordLatency(5, 0);
  assert.deepEqual(
    [0, 2000, 60_000].map((nowMillis) => timeout.getTimeoutMillis(nowMillis)),
    [1600, 800, 200],
  );
  timeout.recordLatency(9000, 60_000);
  timeout.recordLatency(9000, 60_000);
  assert.equal(timeout.getTimeoutMillis(60_000), 2000);
  timeout.recordLatency(5, 60_000);
  timeout.recordLatency(5, 60_000);
  assert.equal(timeout.getTimeoutMillis(60_000), 200);
});

test("a link's round trip raises the failover timeout until one answer is fast", () => {
  const timeout = new FailoverTimeout(200);
  timeout.recordRoundTrip(600, 0);
  assert.equal(timeout.getTimeoutMillis(0), 200);
  timeout.recordRoundTrip(650, 1000);
  assert.equal(timeout.getTimeoutMillis(600_000), 1200);
  timeout.recordRoundTrip(5, 600_000);
  timeout.recordRoundTrip(900, 601_000);
  timeout.recordRoundTrip(900, 602_000);
  assert.equal(timeout.getTimeoutMillis(602_000), 200);
  timeout.recordRoundTrip(900, 640_000);
  assert.equal(timeout.getTimeoutMillis(640_000), 1800);
});

test("reads over a slow link go to one node once its round trip is known", async (context) => {
  const urls: string[] = [];
  context.mock.method(globalThis, "fetch", async (url: string) => {
    urls.push(url);
    await setTimeout(300);
    return Response.json({ next_sequence: 7 });
  });
  const nodeUrls = [1, 2, 3].map((port) => `http://localhost:${port}`);
  const client = new OxbowClient({ nodeUrls, bearerToken: "token", failoverTimeoutMillis: 100 });
  for (const session of ["a", "b", "c"]) {
    await client.getSessionState(session);
  }
  assert.equal(urls.filter((url) => url.endsWith("/c")).length, 1);
});
