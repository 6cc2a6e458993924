/**
 * Durable storage for outboxes. Implement it to keep them in a native shell's database. A local copy
 * uses it too, under a name that extends its session's.
 */
export interface OutboxStore {
  /**
   * Takes exclusive ownership of the outbox of `session`, until it is closed or its owner dies.
   * Rejects with `OutboxInUseError` if it has an owner.
   */
  openOutbox(session: string): Promise<StoredOutbox>;

  /**
   * Opens the storage of the session's signing key and signed writes, apart from its outbox. It must
   * honor `erasesHistory`. Without this method, writes wait for their own principal.
   */
  openSigningStore?(session: string): Promise<StoredOutbox>;
}

/** One session's opaque strings. The client never makes two calls at a time. */
export interface StoredOutbox {
  /** The last committed `state` when the outbox was opened, or undefined for a new outbox. */
  readonly initialState: string | undefined;
  /** The writes that it held then, in sequence order. */
  readonly initialWrites: readonly string[];
  /** May resolve to a risk to the stored writes, which the session passes to `onError`. */
  readonly warning?: Promise<Error | undefined>;
  /** Resolves once all of `change` survives a power loss. If it rejects, nothing has changed. */
  commitChange(change: OutboxChange): Promise<void>;
  /** Frees any space that it has reserved for the signed copy of its writes. */
  releaseSigningSpace?(): Promise<void>;
  close(): Promise<void>;
}

/** A `sequence` here numbers the writes of all principals, so it can differ from a write's own. */
export interface OutboxChange {
  /** Replaces the previous state. */
  state: string;
  /** A write can come a second time. Replace the stored one, or list the new one after it. */
  addedWrites: [sequence: number, write: string][];
  /** Deletes the writes through this sequence. */
  finishedSequence: number;
  /** Later writes to delete. A store that keeps them only wastes space. */
  removedSequences?: number[];
  /** Set if what this change replaces is secret or large, so that a log should not keep it. */
  erasesHistory?: true;
  /**
   * Set in every change of a local copy. If it adds strings, reject it unless that leaves this much
   * space for the outboxes. Such a store needs no space reserved for itself.
   */
  reservedBytes?: number;
}
