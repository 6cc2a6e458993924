package io.oxbow.site.replica;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.Effect;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A write-through cache of the records that the last frames changed, which the next writes read
 * most. All prefixes that frames derive from one loaded prefix share it. {@link FrameApplier} adds
 * a batch's effects before its prefix exists, and the main loop reads. Thread-safe.
 *
 * <p>Values are appended to one array, which starts again when it is full, so the collector sees no
 * object for them. A hash slot names only the last value that was added for any of its keys.
 */
final class RecentValues {
  static final int MAX_BYTES = 2 << 20;
  static final int MAX_VALUE_BYTES = 512;

  private static final int MIN_BYTES = 4 << 10;

  /** The outgrown arrays stay resident until a full collection. Three steps reach the maximum. */
  private static final int GROWTH_FACTOR = 8;

  private static final int BYTES_PER_SLOT = 64;
  private static final int NO_POSITION = -1;

  /** Entries of a key, the CSN of its batch, the value's length plus 1 or else 0, and the value. */
  private byte[] entries = {};

  private long[] positions = {NO_POSITION};
  private long endPosition;
  private final ByteWriter entry = new ByteWriter(0);

  /** Adds the effects of the batch that ends at {@code csn}. No batch may be left out. */
  void addEffects(List<Effect> effects, long csn) {
    for (Effect effect : effects) {
      if (!effect.key().isInternal()) {
        addValue(effect.key(), effect.value(), csn);
      }
    }
  }

  /** Returns the state of {@code key} in the prefix at {@code csn}, or null if it is not cached. */
  synchronized @Nullable Effect findEffect(RecordKey key, long csn) {
    long position = positions[key.hashCode() & (positions.length - 1)];
    if (position == NO_POSITION || position < endPosition - entries.length) {
      return null;
    }
    int offset = (int) position & (entries.length - 1);
    ByteReader input = new ByteReader(entries, offset, entries.length - offset);
    int keyStart = input.skip(input.readLength());
    byte[] encodedKey = key.getEncoded();
    if (!Arrays.equals(entries, keyStart, input.getPosition(), encodedKey, 0, encodedKey.length)) {
      return null;
    }
    long batchCsn = input.readVarint();
    int valueLength = (int) input.readVarint() - 1;
    return batchCsn > csn
        ? null
        : new Effect(key, batchCsn, valueLength < 0 ? null : input.readRaw(valueLength));
  }

  private synchronized void addValue(RecordKey key, byte @Nullable [] value, long csn) {
    if (value != null && value.length > MAX_VALUE_BYTES) {
      positions[key.hashCode() & (positions.length - 1)] = NO_POSITION;
      return;
    }
    entry.truncate(0);
    entry.writeBytes(key.getEncoded());
    entry.writeVarint(csn);
    entry.writeVarint(value == null ? 0 : value.length + 1);
    if (value != null) {
      entry.writeRaw(value);
    }
    if (endPosition + entry.getLength() > entries.length && entries.length < MAX_BYTES) {
      entries = new byte[Math.max(MIN_BYTES, GROWTH_FACTOR * entries.length)];
      positions = new long[entries.length / BYTES_PER_SLOT];
      Arrays.fill(positions, NO_POSITION);
      endPosition = 0;
    }
    int freeBytes = entries.length - ((int) endPosition & (entries.length - 1));
    endPosition += freeBytes < entry.getLength() ? freeBytes : 0;
    System.arraycopy(
        entry.getBuffer(), 0, entries, (int) endPosition & (entries.length - 1), entry.getLength());
    positions[key.hashCode() & (positions.length - 1)] = endPosition;
    endPosition += entry.getLength();
  }
}
