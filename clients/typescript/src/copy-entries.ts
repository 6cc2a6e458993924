import { formatJson, parseJson } from "./json.js";
import type { CopyReply, RecordReply } from "./protocol.js";

/**
 * Both layers of one key, with the values as JSON text. `committed` is null if there is no committed
 * record. `tentative` is absent if no tentative write changes the record, and null for a deletion.
 */
export type CopyEntry = readonly [
  key: string,
  committed: string | null,
  version: number,
  tentative?: string | null,
];

/** About the memory that an entry takes beyond its texts. */
const OVERHEAD_BYTES = 100;

/** Beyond this many new or removed keys, sorting all keys is cheaper than inserting each. */
const MAX_INSERTED_KEYS = 200;

export function toEntry({ key, committed, tentative }: CopyReply["entries"][number]): CopyEntry {
  const text = committed ? formatJson(committed.value) : null;
  const version = committed?.version ?? 0;
  return tentative
    ? [key, text, version, tentative.deleted ? null : formatJson(tentative.value)]
    : [key, text, version];
}

export function removeTentative([key, committed, version]: CopyEntry): CopyEntry {
  return [key, committed, version];
}

export function isEmptyEntry([, committed, , tentative]: CopyEntry): boolean {
  return committed === null && tentative === undefined;
}

export function estimateBytes(entry: CopyEntry | undefined): number {
  return entry && !isEmptyEntry(entry)
    ? OVERHEAD_BYTES + entry[0].length + (entry[1]?.length ?? 0) + (entry[3]?.length ?? 0)
    : 0;
}

/** Returns the record as the view shows it, or undefined if that has none. */
export function toRecord<Value>(
  [key, committed, version, tentativeText]: CopyEntry,
  isTentativeView: boolean,
  csn: number,
): RecordReply<Value> | undefined {
  const tentative = isTentativeView && tentativeText !== undefined;
  const text = tentative ? tentativeText : committed;
  return text === null ? undefined : { key, value: parseJson(text), version, tentative, csn };
}

/** The entries of a local copy, in the order of the nodes' scans. */
export class CopyEntries {
  readonly byKey = new Map<string, CopyEntry>();
  byteCount = 0;
  #sortedKeys: string[] = [];

  putEntries(entries: Iterable<CopyEntry>): void {
    const toggledKeys = new Set<string>();
    for (const entry of entries) {
      const [key] = entry;
      const previous = this.byKey.get(key);
      this.byteCount += estimateBytes(entry) - estimateBytes(previous);
      if (isEmptyEntry(entry)) {
        this.byKey.delete(key);
      } else {
        this.byKey.set(key, entry);
      }
      if (!previous || isEmptyEntry(entry)) {
        toggledKeys.add(key);
      }
    }
    if (toggledKeys.size > MAX_INSERTED_KEYS) {
      this.#sortedKeys = [...this.byKey.keys()].sort(compareKeys);
      return;
    }
    for (const key of toggledKeys) {
      const index = this.#findIndex(key);
      const removedCount = this.#sortedKeys[index] === key ? 1 : 0;
      this.#sortedKeys.splice(index, removedCount, ...(this.byKey.has(key) ? [key] : []));
    }
  }

  *scanEntries(prefix: string, after?: string): Generator<CopyEntry> {
    let index = Math.max(
      this.#findIndex(prefix),
      after === undefined ? 0 : this.#findIndex(`${after}\0`),
    );
    for (let key; (key = this.#sortedKeys[index++])?.startsWith(prefix);) {
      yield this.byKey.get(key)!;
    }
  }

  /** Returns the index of the first key that is not below `key`. */
  #findIndex(key: string): number {
    let [low, high] = [0, this.#sortedKeys.length];
    while (low < high) {
      const middle = (low + high) >>> 1;
      if (compareKeys(this.#sortedKeys[middle]!, key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}

/** Compares code points, which gives the nodes' order of UTF-8 bytes. */
function compareKeys(first: string, second: string): number {
  for (let index = 0; index < first.length && index < second.length; index++) {
    if (first.charCodeAt(index) !== second.charCodeAt(index)) {
      return first.codePointAt(index)! - second.codePointAt(index)!;
    }
  }
  return first.length - second.length;
}
