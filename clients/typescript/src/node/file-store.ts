import { createHash } from "node:crypto";
import { mkdir, open, readFile, realpath, rename, type FileHandle } from "node:fs/promises";
import { dirname, join } from "node:path";
import { OxbowError } from "../errors.js";
import { OutboxContent } from "../outbox-content.js";
import type { OutboxChange, OutboxStore, StoredOutbox } from "../outbox-store.js";
import { lockDirectory } from "./directory-lock.js";

const HEADER = "oxbow-typescript-outbox 1\n";
const CHECKSUM_LENGTH = 16;
const MIN_COMPACTION_BYTES = 256 << 10;

/** Keeps each session's outbox in a subdirectory of `directory`. For Node.js on a POSIX system. */
export class FileStore implements OutboxStore {
  constructor(private readonly directory: string) {}

  async openOutbox(session: string): Promise<StoredOutbox> {
    const directory = await createDirectory(
      join(this.directory, `session-${encodeURIComponent(session)}`),
    );
    const unlock = await lockDirectory(directory);
    try {
      const outbox = new OutboxFile(join(directory, "outbox"), unlock);
      await outbox.loadFile();
      return outbox;
    } catch (error) {
      await unlock();
      throw error;
    }
  }
}

/** A header, then one checksummed line per change. Only the last line can be torn by a crash. */
class OutboxFile implements StoredOutbox {
  initialState: string | undefined;
  initialWrites: string[] = [];
  readonly #content = new OutboxContent();
  /** Undefined if the file must be rewritten before the next append. */
  #file: FileHandle | undefined;
  #sizeBytes = 0;
  #compactionBytes = 0;

  constructor(
    private readonly path: string,
    private readonly unlock: () => Promise<void>,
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
    lines.pop();
    for (const [index, line] of lines.entries()) {
      const payload = line.slice(CHECKSUM_LENGTH + 1);
      if (!line.startsWith(computeChecksum(payload))) {
        throw new OxbowError(`${this.path} is damaged: line ${index + 2} has a wrong checksum`);
      }
      this.#content.applyChange(JSON.parse(payload));
    }
    this.initialState = this.#content.state;
    this.initialWrites = [...this.#content.writes.values()];
  }

  async commitChange(change: OutboxChange): Promise<void> {
    const file =
      this.#file && this.#sizeBytes < this.#compactionBytes
        ? this.#file
        : await this.#compactFile();
    const line = Buffer.from(formatLine(change));
    try {
      await file.appendFile(line);
      await file.datasync();
    } catch (error) {
      this.#compactionBytes = 0;
      // The caller reports the write as not submitted, so a restart must not find it.
      await file.truncate(this.#sizeBytes);
      throw error;
    }
    this.#sizeBytes += line.length;
    this.#content.applyChange(change);
  }

  async close(): Promise<void> {
    await this.#file?.close();
    await this.unlock();
  }

  /** Replaces the file by its live content. Doing so when it has doubled keeps the cost linear. */
  async #compactFile(): Promise<FileHandle> {
    await this.#file?.close();
    this.#file = undefined;
    const change = this.#content.createSnapshot();
    const content = Buffer.from(HEADER + (change ? formatLine(change) : ""));
    await syncPath(`${this.path}.new`, content);
    await rename(`${this.path}.new`, this.path);
    await syncPath(dirname(this.path));
    this.#sizeBytes = content.length;
    this.#compactionBytes = Math.max(MIN_COMPACTION_BYTES, 2 * content.length);
    return (this.#file = await open(this.path, "a"));
  }
}

function formatLine(change: OutboxChange): string {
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
    await syncPath(dirname(child));
  }
  return directory;
}

/** Syncs a directory, or a file after replacing its `content`. */
async function syncPath(path: string, content?: Buffer): Promise<void> {
  const file = await open(path, content ? "w" : "r");
  try {
    if (content) {
      await file.writeFile(content);
    }
    await file.sync();
  } finally {
    await file.close();
  }
}
