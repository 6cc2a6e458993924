// Requests with the real `fetch`, to a server on loopback.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { NodePool } from "../../src/node-pool.js";

setFlagsFromString("--expose-gc");
const collectGarbage: () => void = runInNewContext("gc");

async function sendRequest(context: TestContext, listener: RequestListener, signal: AbortSignal) {
  const server = createServer(listener).listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const nodeUrl = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const pool = new NodePool({ nodeUrls: [nodeUrl], bearerToken: "token" });
  return pool.sendRequest(0, { target: "/first" }, {}, signal);
}

test("an abort ends a stream after a garbage collection", { timeout: 10_000 }, async (context) => {
  const stream = new AbortController();
  const response = await sendRequest(context, (_, reply) => reply.write(":\n"), stream.signal);
  const text = response.text();
  for (let count = 0; count < 3; count++) {
    await setTimeout(10);
    collectGarbage();
  }
  stream.abort();
  await assert.rejects(text, { name: "AbortError" });
});

test("a redirect fails the attempt and is not followed", async (context) => {
  const targets: unknown[] = [];
  const redirect: RequestListener = (request, reply) => {
    targets.push(request.url);
    reply.writeHead(307, { Location: "/second" }).end();
  };
  await assert.rejects(sendRequest(context, redirect, new AbortController().signal), TypeError);
  assert.deepEqual(targets, ["/first"]);
});
