package io.oxbow.replay;

import static io.oxbow.replay.memory.PagedHeap.NULL;

import io.oxbow.engine.record.CounterRange;
import io.oxbow.engine.record.RecordKey;
import org.jspecify.annotations.Nullable;

/** What one execution does to one key, before an {@link AccessTable} records it. */
final class KeyAccess {
  /** Null for an access of the previous execution until something needs the key. */
  @Nullable RecordKey key;

  final int keyHash;

  /** The key's node in the {@link KeyTable}, or NULL if it has none yet. */
  int keyNode;

  /** The node of the write's previous execution in the {@link AccessTable}, or NULL. */
  final int oldNode;

  boolean isRead;
  boolean isWritten;

  /** Null unless the execution traced the counter of this key, and found a range. */
  @Nullable CounterRange counterRange;

  /** The value that the write leaves if {@link #isWritten}; null is a deletion. */
  byte @Nullable [] output;

  /** The value just before the write if {@link #hasInput}; null is an absent record. */
  byte @Nullable [] input;

  boolean hasInput;

  /** Whether {@link #input} was read from the base, which the key's node has yet to cache. */
  boolean isInputFromBase;

  /** The input of the previous execution if {@link #hasOldInput}; otherwise it is unchanged. */
  byte @Nullable [] oldInput;

  boolean hasOldInput;

  /** Creates an access that the previous execution, if any, did not have. */
  KeyAccess(RecordKey key, int keyNode) {
    this(key.hashCode(), keyNode, NULL);
    this.key = key;
  }

  KeyAccess(int keyHash, int keyNode, int oldNode) {
    this.keyHash = keyHash;
    this.keyNode = keyNode;
    this.oldNode = oldNode;
  }
}
