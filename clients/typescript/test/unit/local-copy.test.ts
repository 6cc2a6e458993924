import assert from "node:assert/strict";
import { mkdtemp, readFile, readdir, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { CopyState } from "../../src/copy-state.js";
import type { CopyReply } from "../../src/index.js";
import { FileStore } from "../../src/node/file-store.js";
import {
  CALL,
  MemoryStore,
  MockSite,
  answerWrites,
  createProblem,
  createRefusal,
  createReply,
  createToken,
  waitUntil,
} from "./mock-site.js";

type Entry = CopyReply["entries"][number];

test("a copy shows only current states, through resets, full disks and restarts", async () => {
  let seed = 1;
  const draw = (bound: number) => (seed = (seed * 48271) % 0x7fffffff) % bound;
  const store = new MemoryStore();
  let state = new CopyState(await store.openOutbox());
  let shown = new Map<string, Entry>();
  let staged = new Map<string, Entry>();
  for (let step = 1; step <= 1500; step++) {
    const page: CopyReply = {
      reset: (["all", "tentative", "tentative"] as const)[draw(30)] ?? "none",
      entries: Array.from({ length: draw(50) === 0 ? 300 : draw(4) }, () => ({
        key: `k${draw(400)}`,
        committed: draw(3) ? { value: "x".repeat(draw(2000)), version: step } : undefined,
        tentative: [{ deleted: true }, { deleted: false, value: step }][draw(5)],
      })),
      current: draw(2) === 0,
      next: String(step),
      csn: step,
    };
    if (page.reset === "all") {
      staged.clear();
    } else if (page.reset === "tentative") {
      staged.forEach((entry, key) => staged.set(key, { ...entry, tentative: undefined }));
    }
    page.entries.forEach((entry) => staged.set(entry.key, entry));
    store.full = draw(20) === 0;
    const isApplied = await state.applyPage(page, "ana", 0).then(
      () => true,
      (error: Error) => (assert.match(error.message, /disk is full/), false),
    );
    shown = page.current && isApplied ? new Map(staged) : shown;
    if (draw(40) === 0) {
      state = new CopyState(await store.openOutbox());
      staged = new Map(shown);
    }
    const expected = [...shown.values()]
      .filter(({ committed, tentative }) => committed ?? tentative)
      .sort((first, second) => (first.key < second.key ? -1 : 1))
      .map(({ key, committed, tentative }) => [key, committed?.version ?? 0, tentative?.deleted]);
    const actual = Array.from(state.entries.scanEntries("k"), ([key, , version, tentative]) => [
      key,
      version,
      tentative === undefined ? undefined : tentative === null,
    ]);
    assert.equal(JSON.stringify(actual), JSON.stringify(expected), `step ${step}`);
  }
});

test("the age includes the time for which a page was under way", async (context) => {
  const { directory, site } = await createDevice(context);
  let nowMillis = 0;
  context.mock.method(Date, "now", () => nowMillis);
  site.answerRead = () => {
    nowMillis += 60_000;
    return Response.json({ reset: "all", entries: [], current: true, next: "1", csn: 1 });
  };
  const { session } = await site.openSession({ store: new FileStore(directory) });
  const copy = await session.openCopy("p");
  await copy.waitForRefresh();

  assert.ok((await copy.getRecord("a")).ageMillis >= 60_000);
  await session.close();
});

test("a copy leaves the notice of a gap to the application's next read", async (context) => {
  const { directory, site } = await createDevice(context);
  let isForked = true;
  site.answerRead = ({ url }) => {
    isForked &&= !url.searchParams.has("drop_read_guarantees");
    return isForked
      ? createRefusal(createProblem(409, "history_forked", "Oxbow-Session-Token"))
      : Response.json({ reset: "all", entries: [], current: true, next: "1", csn: 1 });
  };
  const { client, session } = await site.openSession({ store: new FileStore(directory) });
  await (await session.openCopy("p")).waitForRefresh();

  await assert.rejects(client.getRecord("p", "a"), /history_forked/);
  await client.getRecord("p", "a");
  await session.close();
});

test("a file store keeps nothing of a copy that would take the outbox's space", async (context) => {
  const { directory } = await createDevice(context);
  const stored = await new FileStore(directory).openOutbox("copy");
  for (const erasesHistory of [true, undefined] as const) {
    const change = { state: "", finishedSequence: 0, reservedBytes: 2 ** 52, erasesHistory };
    await assert.rejects(
      stored.commitChange({ ...change, addedWrites: [[1, "large"]] }),
      /must leave/,
    );
  }
  await stored.close();
  assert.doesNotMatch(await readAllFiles(directory), /large|\0/);
});

test("signOut leaves no private key in the store, and erase no record", async (context) => {
  const { directory, site } = await createDevice(context);
  site.answerRead = () =>
    Response.json({
      reset: "all",
      entries: [{ key: "a", committed: { value: "confidential", version: 1 } }],
      current: true,
      next: "1",
      csn: 1,
    });
  const { session } = await site.openSession({ store: new FileStore(directory) });
  const copy = await session.openCopy("p");
  await copy.waitForRefresh();
  while (!(await session.hasCertifiedKey())) {
    await setTimeout(5);
  }
  await session.submitWrite(CALL);
  assert.match(
    await readAllFiles(directory),
    /privateKey[^]*confidential|confidential[^]*privateKey/,
  );

  await session.signOut();
  await copy.erase();

  await session.close();
  assert.match(await readAllFiles(directory), /signature/);
  assert.doesNotMatch(await readAllFiles(directory), /privateKey|confidential/);
});

test("a batch on a single disk is delivered again", async (context) => {
  const { directory, site } = await createDevice(context);
  const durabilities = ["single_disk", "replicated"];
  const answerOthers = site.answerBatch;
  site.answerBatch = (writes, request) =>
    request.url.pathname === "/v1/writes/signed"
      ? Response.json({ accepted_count: 1, durability: durabilities.shift() })
      : answerOthers(writes, request);
  const { session } = await site.openSession({ store: new FileStore(directory) });
  while (!(await session.hasCertifiedKey())) {
    await setTimeout(5);
  }
  await session.submitWrite(CALL);
  site.token = createToken("bo");

  await waitUntil(() => session.listPendingWrites()[0]!.acknowledged);

  assert.deepEqual(durabilities, []);
  await session.close();
});

test("the age of a signed batch includes device sleep", async (context) => {
  const { directory, site } = await createDevice(context);
  let ageMillis: number | undefined;
  const answerOthers = site.answerBatch;
  site.answerBatch = (writes, request) => {
    if (request.url.pathname !== "/v1/writes/signed") {
      return answerOthers(writes, request);
    }
    ageMillis = JSON.parse(request.body!).age_ms;
    return Response.json({ accepted_count: 1, durability: "replicated" });
  };
  const { session } = await site.openSession({ store: new FileStore(directory) });
  while (!(await session.hasCertifiedKey())) {
    await setTimeout(5);
  }
  await session.submitWrite(CALL);
  await session.signOut();
  const laterMillis = Date.now() + 2 ** 32;
  context.mock.method(Date, "now", () => laterMillis);
  site.token = createToken("bo");

  await waitUntil(() => ageMillis !== undefined);

  await session.close();
  assert.ok(ageMillis! >= 2 ** 32);
});

for (const signsOut of [true, false]) {
  test(`signed writes precede a resend with a new token; signsOut=${signsOut}`, async (context) => {
    const { directory, site } = await createDevice(context);
    const createExpiringToken = (jti: string) => {
      const claims = JSON.stringify({ sub: "ana", exp: 2 ** 32, jti });
      return `e30.${Buffer.from(claims).toString("base64url")}.signature`;
    };
    const [revokedToken, nextToken] = [createExpiringToken("1"), createExpiringToken("2")];
    site.token = revokedToken;
    const paths: string[] = [];
    const answerOthers = site.answerBatch;
    site.answerBatch = (writes, request) => {
      const { pathname } = request.url;
      if (pathname === "/v1/signing-keys") {
        return answerOthers(writes, request);
      }
      if (request.headers.Authorization!.endsWith(revokedToken)) {
        return createRefusal(createProblem(401, "unauthorized"));
      }
      paths.push(pathname);
      return pathname === "/v1/writes/signed"
        ? Response.json({ accepted_count: 1, durability: "replicated" })
        : answerWrites(writes);
    };
    const { session, errors, events } = await site.openSession({ store: new FileStore(directory) });
    while (!(await session.hasCertifiedKey())) {
      await setTimeout(5);
    }
    await session.submitWrite(CALL);
    await waitUntil(() => errors.length > 0);
    if (signsOut) {
      await session.signOut();
    }
    site.token = nextToken;

    await waitUntil(() => events.length > 0);

    await session.close();
    assert.equal(paths[0], "/v1/writes/signed");
  });
}

// The certificates of release 0.7.0 lack the claim.
for (const featureVersion of [undefined, 2, 3]) {
  test(`a payload names an earlier token only if its site reads that; featureVersion=${featureVersion}`, async (context) => {
    const { directory, site } = await createDevice(context);
    const encodeClaims = (claims: object) =>
      `e30.${Buffer.from(JSON.stringify({ sub: "ana", ...claims })).toString("base64url")}.signature`;
    let jti = "first";
    let payload: string | undefined;
    site.token = encodeClaims({ jti });
    site.answerBatch = (writes, { url, body }) => {
      if (url.pathname === "/v1/signing-keys") {
        const certificate = encodeClaims({ jti, feature_version: featureVersion });
        return Response.json({ certificate, site: "site-001" });
      }
      if (url.pathname === "/v1/writes/signed") {
        ({ payload } = JSON.parse(body!) as { payload: string });
        return Response.json({ accepted_count: 1, durability: "replicated" });
      }
      return answerWrites(writes, (write) => createReply(write, "tentative"));
    };
    const { session } = await site.openSession({ store: new FileStore(directory) });
    const write = await session.submitWrite(CALL);
    await write.acknowledgement;
    jti = "second";
    site.token = encodeClaims({ jti });
    await session.submitWrite(CALL);
    while (!(await session.hasCertifiedKey())) {
      await setTimeout(5);
    }

    await session.signOut();
    site.token = createToken("bo");
    await waitUntil(() => payload?.includes('"sequence":2'));

    await session.close();
    assert.equal(payload!.includes('"submitted_with":"first"'), featureVersion === 3);
  });
}

test("a damaged signing store does not keep the outbox from opening", async (context) => {
  const { directory, site } = await createDevice(context);
  const store = new FileStore(directory);
  const first = await site.openSession({ store });
  await first.session.submitWrite(CALL);
  await first.session.close();
  await writeFile(join(directory, "session-s%23signing", "outbox"), "damaged");

  const { session, errors } = await site.openSession({ store });

  assert.equal(session.pendingCount, 1);
  await waitUntil(() => errors.some((error) => error.includes("signed writes")));
  await session.close();
});

/** Its site certifies keys, and accepts no ordinary write. */
async function createDevice(context: TestContext) {
  const directory = await mkdtemp(join(tmpdir(), "oxbow-device-"));
  context.after(() => rm(directory, { recursive: true }));
  const site = new MockSite(context);
  site.answerBatch = (_, { url }) =>
    url.pathname === "/v1/signing-keys"
      ? Response.json({ certificate: "certificate", site: "site-001" })
      : new Response(null, { status: 502 });
  return { directory, site };
}

async function readAllFiles(directory: string): Promise<string> {
  const names = await readdir(directory, { recursive: true });
  const texts = names.map((name) => readFile(join(directory, name), "latin1").catch(() => ""));
  return (await Promise.all(texts)).join("\n");
}
