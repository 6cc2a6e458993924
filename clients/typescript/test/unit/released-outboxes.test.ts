// The outboxes that releases from 0.3.0 on wrote with `writeFixture`.
import assert from "node:assert/strict";
import { copyFile, mkdir, mkdtemp, readFile, readdir, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { FileStore } from "../../src/node/file-store.js";
import { CALL, MockSite, answerWrites, createReply } from "./mock-site.js";

const FIXTURE_DIRECTORY = new URL("../../../test/fixtures/outboxes/", import.meta.url);

for (const name of await readdir(FIXTURE_DIRECTORY)) {
  test(`${name} keeps its writes, ids and observations`, (context) =>
    verifyFixture(context, new URL(name, FIXTURE_DIRECTORY)));
}

test("an outbox of this build keeps its writes, ids and observations", async (context) => {
  const fixture = new URL("../../release.outbox", import.meta.url);
  await writeFixture(context, fixture);
  await verifyFixture(context, fixture);
});

/** One committed write, an acknowledged one, and after a reopening one that no node has. */
async function writeFixture(context: TestContext, output: URL): Promise<void> {
  const directory = await mkdtemp(join(tmpdir(), "oxbow-"));
  const options = { store: new FileStore(directory), name: "scanner" };
  const site = new MockSite(context);
  const { session } = await site.openSession(options);
  await session.submitWrite(CALL);
  await session.waitForVerdicts();
  site.answerBatch = (writes) =>
    answerWrites(writes, (write) => ({ ...createReply(write, "tentative"), observations: "AQID" }));
  await (
    await session.submitWrite(CALL)
  ).acknowledgement;
  await session.close();
  site.answerBatch = () => new Response(null, { status: 503 });
  const reopened = await site.openSession(options);
  await reopened.session.submitWrite(CALL);
  await reopened.session.close();
  await copyFile(join(directory, "session-scanner", "outbox"), output);
  await rm(directory, { recursive: true });
}

async function verifyFixture(context: TestContext, fixture: URL): Promise<void> {
  const directory = await mkdtemp(join(tmpdir(), "oxbow-"));
  await mkdir(join(directory, "session-scanner"));
  await copyFile(fixture, join(directory, "session-scanner", "outbox"));
  const site = new MockSite(context);
  const store = new FileStore(directory);
  const { session, events } = await site.openSession({ store, name: "scanner" });
  context.after(() => rm(directory, { recursive: true }));
  await session.waitForVerdicts();
  assert.deepEqual(events, ["2 committed", "3 committed"]);
  // A new id would let an acknowledged write take effect twice.
  const content = await readFile(fixture, "utf8");
  assert.deepEqual(
    site.sentWrites.map((write) => [
      write.sequence,
      content.includes(write.session),
      write.observations,
    ]),
    [
      [2, true, "AQID"],
      [3, true, undefined],
    ],
  );
}
