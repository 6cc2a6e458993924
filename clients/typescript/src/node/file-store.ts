import { createHash } from "node:crypto";
import { constants } from "node:fs";
import {
  mkdir,
  open,
  readFile,
  realpath,
  rename,
  rm,
  stat,
  statfs,
  truncate,
  type FileHandle,
} from "node:fs/promises";
import { dirname, join } from "node:path";
import { OxbowError } from "../errors.js";
import { OutboxContent, checkFreeSpace } from "../outbox-content.js";
import type { OutboxChange, OutboxStore, StoredOutbox } from "../outbox-store.js";
import { lockDirectory } from "./directory-lock.js";

const HEADER = "oxbow-typescript-outbox 1\n";
const CHECKSUM_LENGTH = 16;
const MIN_COMPACTION_BYTES = 256 << 10;
/** The step in which the spare file grows, and its least excess over the outbox. */
const SPARE_STEP_BYTES = 16 << 10;
/** Signed writes are escaped once more than stored ones, and have their ordering fields. */
const SIGNED_SIZE_FACTOR = 2;
const MAX_FILE_NAME_LENGTH = 255;

/** Keeps each session's outbox in a subdirectory of `directory`. For Node.js on a POSIX system. */
export class FileStore implements OutboxStore {
  constructor(private readonly directory: string) {}

  openSigningStore(session: string): Promise<StoredOutbox> {
    return this.#openFile(`${session}#signing`, 0);
  }

  openOutbox(session: string): Promise<StoredOutbox> {
    return this.#openFile(session, 1 + SIGNED_SIZE_FACTOR);
  }

  /** The spare file is kept at `spareFactor` times the size of the content. */
  async #openFile(session: string, spareFactor: number): Promise<StoredOutbox> {
    const directory = await createDirectory(join(this.directory, formatDirectoryName(session)));
    const unlock = await lockDirectory(directory);
    try {
      const outbox = new OutboxFile(join(directory, "outbox"), unlock, spareFactor);
      await outbox.loadFile();
      return outbox;
    } catch (error) {
      await unlock();
      throw error;
    }
  }
}

/**
 * A header, a snapshot, then one checksummed line per change. Only the last change can be torn by a
 * crash. A second file, into which the content is rewritten, is kept at least as large, so the outbox
 * can free its own space on a full disk. It also holds space for the writes that a sign-out signs.
 */
class OutboxFile implements StoredOutbox {
  initialState: string | undefined;
  initialWrites: string[] = [];
  readonly #content = new OutboxContent();
  /** Undefined if the file must be rewritten before the next append. */
  #file: FileHandle | undefined;
  #sizeBytes = 0;
  #compactedBytes = 0;
  #spareBytes = 0;
  /** Set for a local copy, which has no spare file and yields to the outboxes. */
  #reservedBytes: number | undefined;

  constructor(
    private readonly path: string,
    private readonly unlock: () => Promise<void>,
    private readonly spareFactor: number,
  ) {}

  async loadFile(): Promise<void> {
    const text = await readFile(this.path, "utf8").catch((error: NodeJS.ErrnoException) =>
      error.code === "ENOENT" ? HEADER : Promise.reject(error),
    );
    if (!text.startsWith(HEADER)) {
      throw new OxbowError(`${this.path} does not start with "${HEADER.trim()}"`);
    }
    const lines = text.slice(HEADER.length).split("\n");
    // A line without its terminator was never reported as durable.
    const isLastLineComplete = lines.pop() === "";
    for (const [index, line] of lines.entries()) {
      const payload = line.slice(CHECKSUM_LENGTH + 1);
      if (!line.startsWith(computeChecksum(payload))) {
        // A torn line can have its last block. The first line was written by an atomic rename.
        if (index > 0 && index === lines.length - 1 && isLastLineComplete) {
          break;
        }
        throw new OxbowError(`${this.path} is damaged: line ${index + 2} has a wrong checksum`);
      }
      this.#content.applyChange(JSON.parse(payload));
    }
    this.initialState = this.#content.state;
    this.initialWrites = [...this.#content.writes.values()];
  }

  async commitChange(change: OutboxChange): Promise<void> {
    this.#reservedBytes = change.reservedBytes;
    if (change.erasesHistory) {
      const content = this.#content.createCopy();
      content.applyChange(change);
      await this.#compactFile("", content);
      this.#content.applyChange(change);
      return;
    }
    const line = formatLine(change);
    const addsWrites = change.addedWrites.length > 0;
    try {
      await this.#appendLine(line, addsWrites);
    } catch (error) {
      if (!addsWrites) {
        // The stored writes must still be sent and finished on a full disk.
        await this.#compactFile(line);
      } else if (this.#sizeBytes > (9 / 8) * this.#compactedBytes) {
        await this.#compactFile();
        await this.#appendLine(line, addsWrites);
      } else {
        throw error;
      }
    }
    this.#content.applyChange(change);
  }

  async releaseSigningSpace(): Promise<void> {
    const [outbox, spare] = await Promise.all([stat(this.path), stat(`${this.path}.new`)]);
    this.#spareBytes = 0;
    await truncate(`${this.path}.new`, Math.min(spare.size, outbox.size + SPARE_STEP_BYTES));
  }

  async close(): Promise<void> {
    await this.#file?.close();
    await this.unlock();
  }

  /** Compacting the file when it has doubled keeps the cost linear. */
  async #appendLine(line: string, reservesSpace: boolean): Promise<void> {
    const file =
      this.#file && this.#sizeBytes < Math.max(MIN_COMPACTION_BYTES, 2 * this.#compactedBytes)
        ? this.#file
        : await this.#compactFile();
    const bytes = Buffer.from(line);
    if (reservesSpace) {
      await this.#reserveSpace(bytes.length);
    }
    try {
      await file.appendFile(bytes);
      await file.datasync();
    } catch (error) {
      this.#file = undefined;
      // The caller reports the write as not submitted, so a restart must not find it.
      await file.truncate(this.#sizeBytes).finally(() => file.close());
      throw error;
    }
    this.#sizeBytes += bytes.length;
  }

  /** Replaces the file by its live content, followed by `line`. */
  async #compactFile(line = "", live = this.#content): Promise<FileHandle> {
    await this.#file?.close();
    this.#file = undefined;
    const snapshot = live.createSnapshot() ?? { addedWrites: [], finishedSequence: 0 };
    const content = Buffer.from(HEADER + formatLine(snapshot) + line);
    this.#spareBytes = 0;
    await this.#checkFreeSpace(live.writes.size > 0 ? content.length : 0);
    // Truncating the file first would give its blocks to other programs.
    const spare = await open(`${this.path}.new`, constants.O_WRONLY | constants.O_CREAT);
    try {
      await spare.writeFile(content);
      await spare.truncate(content.length);
      await spare.sync();
    } catch (error) {
      await (this.#reservedBytes !== undefined && rm(`${this.path}.new`));
      throw error;
    } finally {
      await spare.close();
    }
    await rename(`${this.path}.new`, this.path);
    await syncDirectory(dirname(this.path));
    this.#sizeBytes = this.#compactedBytes = content.length;
    // The next submission reserves the space, or reports the failure.
    await this.#reserveSpace(0).catch(() => {});
    return (this.#file = await open(this.path, "a"));
  }

  async #checkFreeSpace(addedBytes: number): Promise<void> {
    if (this.#reservedBytes !== undefined && addedBytes > 0) {
      const { bavail, bsize } = await statfs(dirname(this.path));
      checkFreeSpace(this.path, bavail * bsize, addedBytes, this.#reservedBytes);
    }
  }

  /** Grows the spare file for the content with `addedBytes` more. */
  async #reserveSpace(addedBytes: number): Promise<void> {
    if (this.#reservedBytes !== undefined) {
      return this.#checkFreeSpace(addedBytes);
    }
    const neededBytes = this.spareFactor * (this.#sizeBytes + addedBytes) + SPARE_STEP_BYTES;
    if (this.#spareBytes >= neededBytes) {
      return;
    }
    const file = await open(`${this.path}.new`, "a");
    try {
      const { size } = await file.stat();
      const stepCount = Math.max(0, Math.ceil((neededBytes - size) / SPARE_STEP_BYTES));
      await file.appendFile(Buffer.alloc(stepCount * SPARE_STEP_BYTES)).catch(async (error) => {
        // The space that a large submission cannot use may suffice for a small one.
        await (addedBytes > 0 && file.truncate(size));
        throw error;
      });
      this.#spareBytes = size + stepCount * SPARE_STEP_BYTES;
    } finally {
      await file.close();
    }
  }
}

/** Percent-encoding can triple a name's length, beyond what a file system allows. */
function formatDirectoryName(session: string): string {
  const name = `session-${encodeURIComponent(session)}`;
  return name.length <= MAX_FILE_NAME_LENGTH
    ? name
    : `sha256-${createHash("sha256").update(session).digest("hex")}`;
}

function formatLine(change: Partial<OutboxChange>): string {
  const payload = JSON.stringify(change);
  return `${computeChecksum(payload)} ${payload}\n`;
}

function computeChecksum(payload: string): string {
  return createHash("sha256").update(payload).digest("hex").slice(0, CHECKSUM_LENGTH);
}

/** Creates `path` durably, and returns its canonical form. */
async function createDirectory(path: string): Promise<string> {
  const firstCreated = await mkdir(path, { recursive: true, mode: 0o700 });
  const directory = await realpath(path);
  const existingAncestor = firstCreated ? dirname(await realpath(firstCreated)) : directory;
  for (let child = directory; child.length > existingAncestor.length; child = dirname(child)) {
    await syncDirectory(dirname(child));
  }
  return directory;
}

async function syncDirectory(path: string): Promise<void> {
  const directory = await open(path, "r");
  await directory.sync().finally(() => directory.close());
}
