package io.oxbow.replication.state;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.KeyValueReader;
import io.oxbow.storage.StoreBatch;
import io.oxbow.storage.StoreIterator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * Lists deleted keys in version order, so that a sweep costs in proportion to the deletions and not
 * to the store. One row holds many keys, under the highest of their versions. An instance collects
 * the rows of one batch, on one thread at a time.
 */
final class TombstoneIndex {
  private static final int MAX_ROW_BYTES = 8 << 10;

  /** The indexes of a store. The key of each row starts with a zero byte and the index's code. */
  enum Kind {
    REPLACED_BODIES('c'),
    RECORDS('d');

    private final byte code;

    Kind(char code) {
      this.code = (byte) code;
    }

    byte[] getFirstKey() {
      return new byte[] {0, code};
    }

    byte[] getEndKey() {
      return new byte[] {0, (byte) (code + 1)};
    }
  }

  private final Kind kind;

  private final NavigableMap<byte[], byte[]> rows = createRowMap();
  private final ByteWriter row = new ByteWriter(0);
  private long rowVersion;

  TombstoneIndex(Kind kind) {
    this.kind = kind;
  }

  static NavigableMap<byte[], byte[]> createRowMap() {
    return new TreeMap<>(Arrays::compareUnsigned);
  }

  void addKey(byte[] keyBuffer, int keyOffset, int keyLength, long version) {
    row.writeVarint(keyLength);
    row.writeRaw(keyBuffer, keyOffset, keyLength);
    rowVersion = Math.max(rowVersion, version);
    if (row.getLength() >= MAX_ROW_BYTES) {
      finishRow();
    }
  }

  NavigableMap<byte[], byte[]> finishRows() {
    if (row.getLength() > 0) {
      finishRow();
    }
    return rows;
  }

  static void deleteRows(StoreBatch batch) {
    batch.deleteRange(Kind.RECORDS.getFirstKey(), Kind.RECORDS.getEndKey());
  }

  /**
   * Adds to {@code batch} the deletion of the rows from {@code startKey} up to {@code horizon}, and
   * of their tombstones. It stops at the first row boundary after {@code maxKeyCount} keys.
   */
  static Sweep sweepRows(
      Kind kind,
      KeyValueReader store,
      byte[] startKey,
      long horizon,
      int maxKeyCount,
      StoreBatch batch) {
    byte[] endKey = createRowKey(kind, horizon + 1, 0);
    if (Arrays.compareUnsigned(startKey, endKey) >= 0) {
      return new Sweep(startKey, 0, List.of(), false);
    }
    long highestVersion = 0;
    int keyCount = 0;
    List<RecordKey> droppedKeys = new ArrayList<>();
    try (StoreIterator iterator = store.openIterator(startKey, endKey)) {
      for (boolean found = iterator.seek(startKey); found; found = iterator.moveNext()) {
        if (keyCount >= maxKeyCount) {
          return new Sweep(iterator.getKey(), highestVersion, droppedKeys, true);
        }
        for (ByteReader keys = new ByteReader(iterator.getValue()); keys.hasRemaining(); ) {
          byte[] key = keys.readBytes();
          byte[] stored = store.get(key);
          Effect current =
              stored == null ? null : StoredRecords.decodeRecord(RecordKey.wrap(key), stored);
          // The key may have been written, and deleted again, since this row listed it.
          if (current != null && current.isDeletion() && current.version() <= horizon) {
            batch.delete(key);
            droppedKeys.add(current.key());
            highestVersion = Math.max(highestVersion, current.version());
          }
          keyCount++;
        }
        batch.delete(iterator.getKey());
      }
    }
    return new Sweep(endKey, highestVersion, droppedKeys, false);
  }

  /** The checksum only keeps rows of one version apart. */
  private void finishRow() {
    CRC32C checksum = new CRC32C();
    checksum.update(row.getBuffer(), 0, row.getLength());
    rows.put(createRowKey(kind, rowVersion, (int) checksum.getValue()), row.toByteArray());
    row.truncate(0);
    rowVersion = 0;
  }

  private static byte[] createRowKey(Kind kind, long version, int discriminator) {
    byte[] prefix = kind.getFirstKey();
    return ByteBuffer.allocate(prefix.length + Long.BYTES + Integer.BYTES)
        .put(prefix)
        .putLong(version)
        .putInt(discriminator)
        .array();
  }

  /** Where the next sweep starts, the newest tombstone dropped, and whether due rows remain. */
  record Sweep(byte[] nextKey, long highestVersion, List<RecordKey> droppedKeys, boolean hasMore) {}
}
