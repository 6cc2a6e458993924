package io.oxbow.engine.row;

import io.oxbow.engine.record.ByteHashing;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.value.RecordHead;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads records that are stored as two rows: a {@link RecordHead} under the record's key, and a
 * body under the same key with the prefix 0xfe. That byte never occurs in UTF-8, so clients cannot
 * name a body, and bodies follow all of a partition's visible records.
 *
 * <p>Only the executor and the reads that answer clients join the two. To caches, logs, frames,
 * snapshots, digests and replay they are ordinary rows. {@link RecordLayout} decides the split.
 */
public final class SplitRecords {
  private static final byte BODY_PREFIX = (byte) 0xfe;

  private SplitRecords() {}

  /** Returns the key that follows the partition's visible records, and precedes its hidden rows. */
  public static RecordKey createHiddenStartKey(String partition) {
    return RecordKey.of(partition, new byte[] {IndexEntries.KEY_PREFIX});
  }

  /**
   * Returns whether {@code key} is that of a body, an index entry or a {@linkplain SessionMarks
   * mark}.
   */
  public static boolean isHiddenKey(RecordKey key) {
    return isBodyKey(key) || SessionMarks.isMark(key) || IndexEntries.isEntryKey(key);
  }

  public static boolean isBodyKey(RecordKey key) {
    byte[] encoded = key.getEncoded();
    return hasBodyPrefix(encoded, 0, key.getPartitionLength() + 1, encoded.length);
  }

  /** Tests the encoded key in {@code buffer[offset, offset + length)}. */
  public static boolean isBodyKey(byte[] buffer, int offset, int length) {
    int separator = offset;
    while (buffer[separator] != 0) {
      separator++;
    }
    return hasBodyPrefix(buffer, offset, separator + 1, offset + length);
  }

  public static RecordKey getBodyKey(RecordKey key) {
    byte[] encoded = key.getEncoded();
    int keyStart = key.getPartitionLength() + 1;
    byte[] bodyKey = Arrays.copyOf(encoded, encoded.length + 1);
    bodyKey[keyStart] = BODY_PREFIX;
    System.arraycopy(encoded, keyStart, bodyKey, keyStart + 1, encoded.length - keyStart);
    return RecordKey.wrap(bodyKey);
  }

  public static boolean isHead(RecordKey key, byte @Nullable [] row) {
    // Internal rows and marks have their own encodings, and may be empty.
    return row != null
        && row.length > 0
        && row[0] == RecordHead.TAG
        && !key.isInternal()
        && !isHiddenKey(key);
  }

  public static long computeBodyHash(byte[] body) {
    return ByteHashing.computeHash(body, 0, body.length);
  }

  /** Returns the whole record under {@code key} in the consistent state {@code rows}, or null. */
  public static byte @Nullable [] readRecord(RecordReader rows, RecordKey key) {
    return completeRecord(rows, key, rows.read(key));
  }

  /** Like {@link #readRecord}, for a caller that has read {@code row} under {@code key}. */
  public static byte @Nullable [] completeRecord(
      RecordReader rows, RecordKey key, byte @Nullable [] row) {
    if (row == null || !isHead(key, row)) {
      return row;
    }
    byte[] body = rows.read(getBodyKey(key));
    if (body == null || computeBodyHash(body) != new RecordHead(row, 0).getBodyHash()) {
      throw new MissingBodyException(key);
    }
    return RecordHead.joinRecord(row, body);
  }

  /** Internal partitions have binary keys, and no bodies. */
  private static boolean hasBodyPrefix(byte[] buffer, int start, int keyStart, int end) {
    return keyStart < end && buffer[keyStart] == BODY_PREFIX && buffer[start] != '_';
  }

  /** A reader has a head without its body, which only a speculative reader may have. */
  public static final class MissingBodyException extends IllegalStateException {
    private static final long serialVersionUID = 1L;

    MissingBodyException(RecordKey key) {
      super("the body that the head of " + key + " refers to is missing");
    }
  }

  /** Returns whether {@code partition} has a record that is not hidden. This is a range read. */
  public static boolean hasAnyRecord(RecordReader reader, String partition) {
    return !reader
        .listKeys(RecordKey.of(partition, ""), createHiddenStartKey(partition), 1)
        .isEmpty();
  }
}
