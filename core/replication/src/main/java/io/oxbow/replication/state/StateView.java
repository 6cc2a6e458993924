package io.oxbow.replication.state;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.replication.state.StateCursor.Direction;
import io.oxbow.replication.wire.Position;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The committed state at one position. It is immutable, any thread may read it, and reads may block
 * on the disk. It keeps old versions from being compacted until it is closed.
 */
public interface StateView extends AutoCloseable {
  /** Returns the position. A commit node lists no partitions in it, because it holds all. */
  Position getPosition();

  /** Returns the CSN after which every deletion still has its tombstone. */
  long getTombstoneHorizon();

  /** Returns the live record of {@code key}, or null if it is absent or deleted. */
  @Nullable Effect get(RecordKey key);

  /** Returns the value of {@link #get}, or null. */
  default byte @Nullable [] readValue(RecordKey key) {
    Effect record = get(key);
    return record == null ? null : record.value();
  }

  /**
   * Returns the {@linkplain SplitRecords body} with {@code bodyHash} that {@code bodyKey} has, or
   * had in this node's store since its log starts; otherwise null.
   */
  default byte @Nullable [] findBody(RecordKey bodyKey, long bodyHash) {
    byte[] body = readValue(bodyKey);
    return body != null && SplitRecords.computeBodyHash(body) == bodyHash ? body : null;
  }

  /** Opens a cursor over {@code range}, which may be empty. Close it before the view. */
  StateCursor openCursor(KeyRange range, Direction direction);

  /** Returns the first {@code limit} live records under {@code prefix} and after {@code after}. */
  default List<Effect> scan(RecordKey prefix, @Nullable RecordKey after, int limit) {
    KeyRange range = KeyRange.ofPrefix(prefix);
    List<Effect> records = new ArrayList<>();
    try (StateCursor cursor =
        openCursor(after == null ? range : range.startAfter(after), Direction.ASCENDING)) {
      for (Effect record; records.size() < limit && (record = cursor.readNextLive()) != null; ) {
        records.add(record);
      }
    }
    return records;
  }

  /** Returns the keys of the first {@code limit} live rows in {@code [start, end)}. */
  default List<RecordKey> listKeys(RecordKey start, RecordKey end, int limit) {
    List<RecordKey> keys = new ArrayList<>();
    try (StateCursor cursor =
        openCursor(new KeyRange(start.getEncoded(), end.getEncoded()), Direction.ASCENDING)) {
      for (Effect row; keys.size() < limit && (row = cursor.readNextLive()) != null; ) {
        keys.add(row.key());
      }
    }
    return keys;
  }

  /** Returns the first live record under {@code prefix} at or after {@code key}, or null. */
  default @Nullable Effect findCeiling(RecordKey prefix, RecordKey key) {
    try (StateCursor cursor =
        openCursor(KeyRange.ofPrefix(prefix).startAt(key), Direction.ASCENDING)) {
      return cursor.readNextLive();
    }
  }

  /** Returns the last live record under {@code prefix} at or before {@code key}, or null. */
  default @Nullable Effect findFloor(RecordKey prefix, RecordKey key) {
    try (StateCursor cursor =
        openCursor(KeyRange.ofPrefix(prefix).endAt(key), Direction.DESCENDING)) {
      return cursor.readNextLive();
    }
  }

  /** Releases the view. Later calls do nothing. */
  @Override
  void close();
}
