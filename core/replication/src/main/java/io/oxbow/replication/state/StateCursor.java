package io.oxbow.replication.state;

import org.jspecify.annotations.Nullable;

/** Iterates over the records and tombstones of a range. One thread at a time uses it. */
public interface StateCursor extends AutoCloseable {
  /** Returns the next record or tombstone, or null at the end. */
  @Nullable Effect readNext();

  /** Returns the next record, skipping tombstones, or null at the end. */
  default @Nullable Effect readNextLive() {
    Effect effect = readNext();
    while (effect != null && effect.isDeletion()) {
      effect = readNext();
    }
    return effect;
  }

  @Override
  void close();

  /** The key order in which a cursor moves. */
  enum Direction {
    ASCENDING,
    DESCENDING
  }
}
