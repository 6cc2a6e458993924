import {
  CopyEntries,
  estimateBytes,
  isEmptyEntry,
  removeTentative,
  toEntry,
  type CopyEntry,
} from "./copy-entries.js";
import { OxbowError } from "./errors.js";
import type { StoredOutbox } from "./outbox-store.js";
import type { CopyReply } from "./protocol.js";

const FORMAT_VERSION = 1;

/** The copy and its staged edits are in memory. */
const MAX_BYTES = 256 << 20;

/** The free space that a copy leaves to the outbox, which holds about 1,000 scans. */
const RESERVED_BYTES = 1 << 20;
const MIN_COMPACTION_BYTES = 256 << 10;
const ENTRIES_PER_CHUNK = 1000;

/** How often the time is stored while no record changes. */
const IDLE_STORE_INTERVAL_MILLIS = 60_000;

/** The last time that the copy equalled a node's views. */
export interface Checkpoint {
  /** Whose token that node accepted. Nobody else may read the copy. */
  principal: string;
  cursor: string;
  csn: number;
  /** The device's wall clock when it requested that page. */
  timeMillis: number;
}

/** The store's state. Its numbered strings are chunks of entries, of which later ones prevail. */
interface StoredState {
  version: number;
  firstChunk: number;
  nextChunk: number;
  checkpoint?: Checkpoint;
}

/** The records under the prefix exceed the limit of a local copy, which stops following them. */
export class CopyTooLargeError extends OxbowError {
  override readonly name = "CopyTooLargeError";
}

/**
 * The records of a local copy. Pages are staged until one is current. Their edits are then stored
 * atomically, and only then shown, so that a read sees one state of a node's views and no restart
 * takes it back. Its owner makes one asynchronous call at a time.
 */
export class CopyState {
  entries = new CopyEntries();
  checkpoint: Checkpoint | undefined;

  /** The `after` of the next page. */
  cursor: string | undefined;

  #storedState: StoredState = { version: FORMAT_VERSION, firstChunk: 1, nextChunk: 1 };
  #loggedBytes = 0;
  #staged = new Map<string, CopyEntry>();
  #stagedBytes = 0;
  #isReplacing = false;

  constructor(private readonly stored: StoredOutbox) {
    const state = JSON.parse(stored.initialState ?? "null") as StoredState | null;
    if (state?.version === FORMAT_VERSION) {
      this.#storedState = state;
      this.checkpoint = state.checkpoint;
      this.cursor = state.checkpoint?.cursor;
      const entries = stored.initialWrites.flatMap((chunk) => JSON.parse(chunk) as CopyEntry[]);
      this.#loggedBytes = stored.initialWrites.reduce((sum, text) => sum + text.length, 0);
      this.entries.putEntries(entries);
    } else if (state) {
      throw new OxbowError(
        `the local copy has format version ${state.version}, expected ${FORMAT_VERSION}`,
      );
    }
  }

  /**
   * Returns whether the page changed what reads return, apart from the age. If the store fails, the
   * edits stay staged.
   */
  async applyPage(page: CopyReply, principal: string, sentMillis: number): Promise<boolean> {
    this.#stageEdits(page);
    if (!page.current) {
      return false;
    }
    const next = { principal, cursor: page.next, csn: page.csn, timeMillis: sentMillis };
    const edits = [...this.#staged.values()].filter((entry) => this.#isChange(entry));
    const isChanged =
      this.#isReplacing || edits.length > 0 || this.checkpoint?.principal !== principal;
    const idleMillis = Math.abs(next.timeMillis - (this.#storedState.checkpoint?.timeMillis ?? 0));
    if (
      this.#isReplacing ||
      this.#loggedBytes + this.#stagedBytes > 3 * this.entries.byteCount + MIN_COMPACTION_BYTES
    ) {
      const replacement = new CopyEntries();
      replacement.putEntries([...(this.#isReplacing ? [] : this.entries.byKey.values()), ...edits]);
      await this.#storeEntries(next, [...replacement.scanEntries("")], true);
      this.entries = replacement;
    } else if (isChanged || this.#staged.size > 0 || idleMillis >= IDLE_STORE_INTERVAL_MILLIS) {
      // A record that came and went changes nothing, but a node between the two would show it.
      await this.#storeEntries(next, edits, false);
      this.entries.putEntries(edits);
    } else {
      // The CSN advances only with the store, so that no restart lowers it.
      next.csn = this.checkpoint!.csn;
    }
    this.checkpoint = next;
    this.#clearStagedEdits();
    return isChanged;
  }

  /** Stores the age and cursor, or else removes the records, and releases the store. */
  async close(erasesRecords: boolean): Promise<void> {
    try {
      if (erasesRecords) {
        await this.#storeEntries(undefined, [], true);
      } else if (this.checkpoint !== this.#storedState.checkpoint) {
        // After a failure the next opening only overstates the age.
        await this.#storeEntries(this.checkpoint, [], false).catch(() => {});
      }
    } finally {
      await this.stored.close();
    }
  }

  #isChange(entry: CopyEntry): boolean {
    const shown = this.#isReplacing ? undefined : this.entries.byKey.get(entry[0]);
    return shown
      ? shown[1] !== entry[1] || shown[2] !== entry[2] || shown[3] !== entry[3]
      : !isEmptyEntry(entry);
  }

  #stageEdits(page: CopyReply): void {
    if (page.reset === "all") {
      this.#clearStagedEdits();
      this.#isReplacing = true;
    } else if (page.reset === "tentative") {
      const shown = this.#isReplacing ? [] : this.entries.byKey.values();
      for (const [key, , , tentative] of [...shown, ...this.#staged.values()]) {
        if (tentative !== undefined) {
          this.#stageEntry(removeTentative(this.#staged.get(key) ?? this.entries.byKey.get(key)!));
        }
      }
    }
    page.entries.forEach((entry) => this.#stageEntry(toEntry(entry)));
    this.cursor = page.next;
    const keptBytes =
      this.#isReplacing || !page.current
        ? 0
        : this.entries.byteCount -
          sumBytes(Array.from(this.#staged.keys(), (key) => this.entries.byKey.get(key)));
    if (keptBytes + this.#stagedBytes > MAX_BYTES) {
      this.#clearStagedEdits();
      throw new CopyTooLargeError(
        `the local copy exceeds ${MAX_BYTES} bytes; choose a longer prefix`,
      );
    }
  }

  #stageEntry(entry: CopyEntry): void {
    this.#stagedBytes += estimateBytes(entry) - estimateBytes(this.#staged.get(entry[0]));
    this.#staged.set(entry[0], entry);
  }

  #clearStagedEdits(): void {
    this.#staged = new Map();
    this.#stagedBytes = 0;
    this.#isReplacing = false;
  }

  async #storeEntries(
    checkpoint: Checkpoint | undefined,
    entries: CopyEntry[],
    replacesAll: boolean,
  ): Promise<void> {
    let { firstChunk, nextChunk } = this.#storedState;
    firstChunk = replacesAll ? nextChunk : firstChunk;
    const chunks: [number, string][] = [];
    for (let start = 0; start < entries.length; start += ENTRIES_PER_CHUNK) {
      chunks.push([nextChunk++, JSON.stringify(entries.slice(start, start + ENTRIES_PER_CHUNK))]);
    }
    const state = { version: FORMAT_VERSION, firstChunk, nextChunk, checkpoint };
    await this.stored.commitChange({
      state: JSON.stringify(state),
      addedWrites: chunks,
      finishedSequence: firstChunk - 1,
      reservedBytes: RESERVED_BYTES,
      erasesHistory: replacesAll || undefined,
    });
    this.#storedState = state;
    this.#loggedBytes =
      (replacesAll ? 0 : this.#loggedBytes) +
      chunks.reduce((sum, [, text]) => sum + text.length, 0);
  }
}

function sumBytes(entries: (CopyEntry | undefined)[]): number {
  return entries.reduce((sum, entry) => sum + estimateBytes(entry), 0);
}
