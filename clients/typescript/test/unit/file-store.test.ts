import assert from "node:assert/strict";
import { cp, mkdtemp, open, readFile, readdir, rm, stat, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { test, type TestContext } from "node:test";
import { OutboxInUseError } from "../../src/index.js";
import { FileStore } from "../../src/node/file-store.js";

/** Returns a store whose session `s` has committed `changeCount` writes, and finished none. */
async function createStore(context: TestContext, changeCount: number) {
  const directory = await mkdtemp(join(tmpdir(), "oxbow-"));
  context.after(() => rm(directory, { recursive: true }));
  const store = new FileStore(directory);
  const outbox = await store.openOutbox("s");
  for (let sequence = 1; sequence <= changeCount; sequence++) {
    await outbox.commitChange({
      state: `state ${sequence}`,
      addedWrites: [[sequence, `ü${sequence}`]],
      finishedSequence: 0,
    });
  }
  await outbox.close();
  return { store, path: join(directory, "session-s", "outbox") };
}

test("a last line that is torn at any byte is dropped", async (context) => {
  const { store, path } = await createStore(context, 2);
  const content = await readFile(path);
  for (let length = content.lastIndexOf("\n", -2) + 1; length < content.length; length++) {
    await writeFile(path, content.subarray(0, length));
    const outbox = await store.openOutbox("s");
    assert.deepEqual([outbox.initialState, outbox.initialWrites], ["state 1", ["ü1"]]);
    await outbox.close();
  }
  const outbox = await store.openOutbox("s");
  await outbox.commitChange({ state: "next", addedWrites: [[2, "other"]], finishedSequence: 0 });
  await outbox.close();
  assert.deepEqual((await store.openOutbox("s")).initialWrites, ["ü1", "other"]);
});

test("a damaged file is refused and kept", async (context) => {
  const { store, path } = await createStore(context, 2);
  const damaged = (await readFile(path, "utf8")).replace("ü1", "ü7");
  await writeFile(path, damaged);
  await assert.rejects(store.openOutbox("s"), /line 3 has a wrong checksum/);
  assert.equal(await readFile(path, "utf8"), damaged);
});

test("a torn last line is dropped although it has its line feed", async (context) => {
  const { store, path } = await createStore(context, 2);
  await writeFile(path, (await readFile(path, "utf8")).replace("ü2", "\0\0\0"));
  const outbox = await store.openOutbox("s");
  assert.deepEqual(outbox.initialWrites, ["ü1"]);
  await outbox.close();
});

test("a damaged snapshot is refused although it is the last line", async (context) => {
  const { store, path } = await createStore(context, 1);
  const [header, , change] = (await readFile(path, "utf8")).split("\n");
  await writeFile(path, `${header}\n${change!.replace("ü1", "ü7")}\n`);
  await assert.rejects(store.openOutbox("s"), /line 2 has a wrong checksum/);
});

test("a file that cannot grow takes no write, but finishes those it has", async (context) => {
  const { store, path } = await createStore(context, 300);
  assert.ok((await stat(`${path}.new`)).size > (await stat(path)).size);
  const file = await open(path);
  const append = context.mock.method(Object.getPrototypeOf(file), "appendFile", async () => {
    throw new Error("ENOSPC");
  });
  await file.close();
  const outbox = await store.openOutbox("s");
  await assert.rejects(
    outbox.commitChange({ state: "", addedWrites: [[301, "new"]], finishedSequence: 0 }),
    /ENOSPC/,
  );
  await outbox.commitChange({ state: "finished", addedWrites: [], finishedSequence: 299 });
  await outbox.close();
  append.mock.restore();
  const { initialState, initialWrites } = await store.openOutbox("s");
  assert.deepEqual([initialState, initialWrites], ["finished", ["ü300"]]);
});

test("a name of 128 bytes fits the file system, whatever its characters", async (context) => {
  const { store } = await createStore(context, 0);
  const outbox = await store.openOutbox("ü".repeat(64));
  await outbox.commitChange({ state: "saved", addedWrites: [], finishedSequence: 0 });
  await outbox.close();
  assert.equal((await store.openOutbox("ü".repeat(64))).initialState, "saved");
});

test("compaction bounds the file and keeps the unfinished writes", async (context) => {
  const { store, path } = await createStore(context, 0);
  const outbox = await store.openOutbox("s");
  const formatWrite = (sequence: number) => String(sequence).padEnd(50_000);
  for (let sequence = 1; sequence <= 40; sequence++) {
    await outbox.commitChange({
      state: "",
      addedWrites: [[sequence, formatWrite(sequence)]],
      finishedSequence: sequence - 2,
    });
  }
  await outbox.close();
  assert.ok((await stat(path)).size < 400_000);
  assert.deepEqual((await store.openOutbox("s")).initialWrites, [39, 40].map(formatWrite));
});

test("a session has one owner in a process", async (context) => {
  const { store } = await createStore(context, 0);
  const outbox = await store.openOutbox("s");
  await assert.rejects(store.openOutbox("s"), OutboxInUseError);
  await outbox.close();
  await (await store.openOutbox("s")).close();
});

test("a lock is stale once its process id is reused, and in a copy", async (context) => {
  const { store, path } = await createStore(context, 1);
  const directory = dirname(path);
  const outbox = await store.openOutbox("s");
  const lockName = (await readdir(directory)).find((name) => name.startsWith("owner-"))!;
  await cp(directory, `${directory}2`, { recursive: true });
  await (await store.openOutbox("s2")).close();
  await outbox.close();
  await writeFile(join(directory, lockName.replace(`${process.pid}`, `${process.ppid}`)), "");
  await writeFile(join(directory, `owner-${process.ppid}`), "");
  await (await store.openOutbox("s")).close();
  assert.deepEqual(await readdir(directory), ["outbox", "outbox.new"]);
});
