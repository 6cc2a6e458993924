package io.oxbow.replication.state;

import io.oxbow.storage.KeyValueReader;
import io.oxbow.storage.StoreIterator;
import org.jspecify.annotations.Nullable;

/** Iterates over a range of stored keys. */
final class RowCursor implements StateCursor {
  private final KeyRange range;
  private final Direction direction;
  private final @Nullable StoreIterator iterator;
  private boolean started;
  private boolean ended;

  RowCursor(KeyValueReader store, KeyRange range, Direction direction) {
    this.range = range;
    this.direction = direction;
    iterator = range.isEmpty() ? null : store.openIterator(range.startKey(), range.endKey());
  }

  @Override
  public @Nullable Effect readNext() {
    if (iterator == null || ended) {
      return null;
    }
    if (direction == Direction.ASCENDING) {
      ended = !(started ? iterator.moveNext() : iterator.seek(range.startKey()));
    } else {
      ended = !(started ? iterator.movePrevious() : iterator.seekForPrev(range.endKey()));
    }
    started = true;
    return ended
        ? null
        : StoredRecords.decodeRecord(
            StoredRecords.decodeKey(iterator.getKey()), iterator.getValue());
  }

  @Override
  public void close() {
    if (iterator != null) {
      iterator.close();
    }
  }
}
