import { formatJson, type Json } from "./json.js";
import type { RecordReply, WatchReply } from "./protocol.js";

/** How a watch's copy differs from that of its previous update. */
export interface WatchUpdate<Value = Json> {
  /** The whole copy, by key. Later updates change this map. */
  records: ReadonlyMap<string, RecordReply<Value>>;
  /** The new records, and those whose value, version or tentative flag changed. */
  changed: RecordReply<Value>[];
  deleted: string[];
  /** The committed prefix of the view that the copy now equals. */
  csn: number;
}

/** Turns the pages of a watch into updates. It hides resets and partly applied changes. */
export class WatchedCopy<Value> {
  readonly #records = new Map<string, RecordReply<Value>>();
  /** The edits since the last update. An undefined value is a deletion. */
  readonly #pendingEdits = new Map<string, RecordReply<Value> | undefined>();
  #hasUpdated = false;

  /** Returns an update if `page` makes the copy current, and it is the first or has changed. */
  applyPage(page: WatchReply<Value>): WatchUpdate<Value> | undefined {
    if (page.reset) {
      this.#pendingEdits.clear();
      this.#records.forEach((_, key) => this.#pendingEdits.set(key, undefined));
    }
    page.records.forEach((record) => this.#pendingEdits.set(record.key, record));
    page.deleted.forEach((key) => this.#pendingEdits.set(key, undefined));
    if (!page.current) {
      return undefined;
    }
    const update = this.#applyEdits(page.csn);
    const isFirst = !this.#hasUpdated;
    this.#hasUpdated = true;
    return isFirst || update.changed.length + update.deleted.length > 0 ? update : undefined;
  }

  #applyEdits(csn: number): WatchUpdate<Value> {
    const update: WatchUpdate<Value> = { records: this.#records, changed: [], deleted: [], csn };
    for (const [key, record] of this.#pendingEdits) {
      const previous = this.#records.get(key);
      if (record === undefined) {
        if (this.#records.delete(key)) {
          update.deleted.push(key);
        }
      } else if (previous === undefined || formatState(previous) !== formatState(record)) {
        this.#records.set(key, record);
        update.changed.push(record);
      }
    }
    this.#pendingEdits.clear();
    return update;
  }
}

function formatState({ value, version, tentative }: RecordReply<unknown>): string {
  return formatJson([value as Json, version, tentative]);
}
