// Slow nodes. `fetch` is replaced by a mock.
import assert from "node:assert/strict";
import { once } from "node:events";
import { test, type TestContext } from "node:test";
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
