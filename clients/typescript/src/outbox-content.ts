import { OxbowError } from "./errors.js";
import type { OutboxChange } from "./outbox-store.js";

/** A copy in memory of what a store holds, from which the store can be written anew. */
export class OutboxContent {
  state: string | undefined;
  /** By ascending sequence. */
  readonly writes = new Map<number, string>();

  applyChange(change: OutboxChange): void {
    this.state = change.state;
    change.addedWrites.forEach(([sequence, write]) => this.writes.set(sequence, write));
    change.removedSequences?.forEach((sequence) => this.writes.delete(sequence));
    for (const sequence of this.writes.keys()) {
      if (sequence > change.finishedSequence) {
        break;
      }
      this.writes.delete(sequence);
    }
  }

  createCopy(): OutboxContent {
    const copy = new OutboxContent();
    copy.state = this.state;
    this.writes.forEach((write, sequence) => copy.writes.set(sequence, write));
    return copy;
  }

  /** Returns the change that gives an empty store this content, or undefined if there is none. */
  createSnapshot(): OutboxChange | undefined {
    const { state } = this;
    return state === undefined
      ? undefined
      : { state, addedWrites: [...this.writes], finishedSequence: 0 };
  }
}

/** Throws unless `addedBytes` leave the `reservedBytes` of an `OutboxChange` free. */
export function checkFreeSpace(
  name: string,
  freeBytes: number,
  addedBytes: number,
  reservedBytes: number,
): void {
  if (freeBytes < addedBytes + reservedBytes) {
    throw new OxbowError(
      `${name} needs ${addedBytes} bytes, and must leave ${reservedBytes} for the outbox`,
    );
  }
}
