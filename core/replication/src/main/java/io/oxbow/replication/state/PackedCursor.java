package io.oxbow.replication.state;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.storage.KeyValueReader;
import io.oxbow.storage.StoreIterator;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges the runs of {@link VerdictPack}s with the ordinary rows of a range. A row replaces a
 * packed run with its key.
 *
 * <p>It reads the rows in segments that end at the packs' keys. One iterator would skip the
 * deletion of every packed row that compaction has yet to drop, to return a single run.
 */
final class PackedCursor implements StateCursor {
  private final KeyValueReader store;
  private final KeyRange range;
  private final Direction direction;
  private final StoreIterator packs;

  /** Whether {@link #packs} is at the pack that ends the next segment. */
  private boolean hasPack;

  /** The keys after the current segment, in the cursor's direction. */
  private KeyRange remaining;

  private @Nullable StateCursor segment;

  PackedCursor(KeyValueReader store, KeyRange range, Direction direction) {
    this.store = store;
    this.range = range;
    this.direction = direction;
    remaining = range;
    packs =
        store.openIterator(VerdictPack.addPrefix(range.startKey()), VerdictPack.ALL_PACKS.endKey());
    hasPack =
        packs.seek(
            VerdictPack.addPrefix(
                direction == Direction.ASCENDING ? range.startKey() : range.endKey()));
  }

  @Override
  public @Nullable Effect readNext() {
    Effect record = segment == null ? null : segment.readNext();
    while (record == null && !remaining.isEmpty()) {
      closeSegment();
      segment = direction == Direction.ASCENDING ? openNextSegment() : openPreviousSegment();
      record = segment.readNext();
    }
    return record;
  }

  @Override
  public void close() {
    closeSegment();
    packs.close();
  }

  private StateCursor openNextSegment() {
    List<Effect> runs = decodePack();
    KeyRange keys = remaining;
    if (hasPack) {
      keys = remaining.endAt(getLastRunKey());
      hasPack = !Arrays.equals(keys.endKey(), range.endKey()) && packs.moveNext();
    }
    remaining = new KeyRange(keys.endKey(), range.endKey());
    return openSegment(keys, runs);
  }

  private StateCursor openPreviousSegment() {
    List<Effect> runs = decodePack();
    hasPack =
        hasPack ? packs.movePrevious() : packs.seekForPrev(VerdictPack.addPrefix(range.endKey()));
    KeyRange keys = hasPack ? remaining.startAfter(getLastRunKey()) : remaining;
    remaining = new KeyRange(range.startKey(), keys.startKey());
    return openSegment(keys, runs.reversed());
  }

  /** A pack beyond the range can reach into it only if the range ends within its session. */
  private List<Effect> decodePack() {
    return hasPack
            && (range.contains(getLastRunKey())
                || VerdictKeys.isInSession(range.endKey(), getLastRunKey().getEncoded()))
        ? VerdictPack.decode(packs.getKey(), packs.getValue())
        : Collections.emptyList();
  }

  private RecordKey getLastRunKey() {
    return RecordKey.wrap(VerdictPack.getLastRunKey(packs.getKey()));
  }

  private StateCursor openSegment(KeyRange keys, List<Effect> runs) {
    StateCursor rows = new RowCursor(store, keys, direction);
    if (runs.isEmpty()) {
      return rows;
    }
    Iterator<Effect> iterator = runs.stream().filter(run -> keys.contains(run.key())).iterator();
    StateCursor packed =
        new StateCursor() {
          @Override
          public @Nullable Effect readNext() {
            return iterator.hasNext() ? iterator.next() : null;
          }

          @Override
          public void close() {}
        };
    return new MergeCursor(rows, packed, direction);
  }

  private void closeSegment() {
    if (segment != null) {
      segment.close();
      segment = null;
    }
  }
}
