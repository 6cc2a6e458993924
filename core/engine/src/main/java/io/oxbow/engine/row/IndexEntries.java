package io.oxbow.engine.row;

import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of secondary indexes. An <em>entry</em> is a hidden row in its record's partition, so
 * caches, frames, snapshots, digests and replay treat it as any other. Its key sorts by the fields'
 * values and then by the record's key:
 *
 * <pre>
 * fd, the index's id (varint), each field, the record's key
 * field: 01 null   02 false   03 true   04 int: 8 bytes, big-endian, with the sign bit inverted
 *        05 string: UTF-8 in which 00 is 00 ff, and then 00 01
 * </pre>
 */
public final class IndexEntries {
  /** Never occurs in UTF-8, so clients cannot name an entry. */
  public static final byte KEY_PREFIX = (byte) 0xfd;

  /** Limits the encoded fields of one entry together. */
  public static final int MAX_FIELD_BYTES = 384;

  private static final int NULL_TAG = 1;
  private static final int FALSE_TAG = 2;
  private static final int TRUE_TAG = 3;
  private static final int INT_TAG = 4;
  private static final int STRING_TAG = 5;
  private static final int ESCAPED_ZERO = 0xff;
  private static final int STRING_END = 1;

  private IndexEntries() {}

  public static boolean isEntryKey(RecordKey key) {
    int index = key.getPartitionLength() + 1;
    return index < key.getEncoded().length
        && key.getEncoded()[index] == KEY_PREFIX
        && !key.isInternal();
  }

  /** Returns the prefix of all entries that {@code index} has in {@code partition}. */
  public static RecordKey createPrefix(String partition, IndexRecord index) {
    return RecordKey.wrap(startKey(RecordKey.of(partition, ""), index).toByteArray());
  }

  /**
   * Returns the prefix of the entries whose leading fields equal the valid encoded {@code values}.
   *
   * @throws InvalidFieldException unless an entry could have those leading fields
   */
  public static RecordKey createPrefix(String partition, IndexRecord index, byte[] values) {
    ByteWriter key = startKey(RecordKey.of(partition, ""), index);
    int fieldCount = values[0] == Encoding.LIST ? writeFields(key, values, 0) : -1;
    if (fieldCount < 0 || fieldCount > index.fields().size()) {
      throw new InvalidFieldException(
          "",
          "must be a list of at most %d strings, ints, bools or nulls, within %d bytes"
              .formatted(index.fields().size(), MAX_FIELD_BYTES));
    }
    return RecordKey.wrap(key.toByteArray());
  }

  /**
   * Returns the start of the entries under {@code prefix} whose next field is at least {@code
   * from}.
   *
   * @param values the encoded list from which {@link #createPrefix} made {@code prefix}
   * @param from an encoded value; that of null for no bound
   * @throws InvalidFieldException unless an entry could have that field
   */
  public static RecordKey createStart(
      RecordKey prefix, IndexRecord index, byte[] values, byte[] from) {
    return from[0] == Encoding.NULL ? prefix : appendBound(prefix, index, values, from);
  }

  /** Like {@link #createStart}, for the exclusive end {@code to}. */
  public static RecordKey createEnd(RecordKey prefix, IndexRecord index, byte[] values, byte[] to) {
    // A prefix continues with UTF-8 or a field's tag, both of which are below KEY_PREFIX.
    return to[0] == Encoding.NULL
        ? prefix.appendByte(KEY_PREFIX)
        : appendBound(prefix, index, values, to);
  }

  private static RecordKey appendBound(
      RecordKey prefix, IndexRecord index, byte[] values, byte[] bound) {
    if (writeFields(new ByteWriter(96), values, 0) == index.fields().size()) {
      throw new InvalidFieldException(
          "",
          "has no field to bound: the values already cover all %d of the index"
              .formatted(index.fields().size()));
    }
    ByteWriter key = new ByteWriter(96);
    key.writeRaw(prefix.getEncoded());
    if (bound.length > MAX_FIELD_BYTES || !writeField(key, bound, 0)) {
      throw new InvalidFieldException(
          "", "must be a string, an int or a bool, within %d bytes".formatted(MAX_FIELD_BYTES));
    }
    return RecordKey.wrap(key.toByteArray());
  }

  /**
   * Returns the key of the entry of {@code recordKey}, whose fields are the list at {@code
   * buffer[offset]}, or null if they cannot be indexed.
   */
  public static @Nullable RecordKey createKey(
      IndexRecord index, RecordKey recordKey, byte[] buffer, int offset) {
    ByteWriter key = startKey(recordKey, index);
    if (buffer[offset] != Encoding.LIST
        || writeFields(key, buffer, offset) != index.fields().size()) {
      return null;
    }
    byte[] encoded = recordKey.getEncoded();
    int keyStart = recordKey.getPartitionLength() + 1;
    key.writeRaw(encoded, keyStart, encoded.length - keyStart);
    return RecordKey.wrap(key.toByteArray());
  }

  /** Returns the key of the record that {@code entryKey} refers to. */
  public static RecordKey getRecordKey(IndexRecord index, RecordKey entryKey) {
    byte[] encoded = entryKey.getEncoded();
    int idStart = entryKey.getPartitionLength() + 2;
    ByteReader input = new ByteReader(encoded, idStart, encoded.length - idStart);
    var _ = input.readVarint();
    for (int field = 0; field < index.fields().size(); field++) {
      int tag = input.readByte();
      if (tag == INT_TAG) {
        var _ = input.skip(Long.BYTES);
      }
      for (boolean isInString = tag == STRING_TAG; isInString; ) {
        isInString = input.readByte() != 0 || input.readByte() != STRING_END;
      }
    }
    return RecordKey.copyOf(
        encoded, 0, entryKey.getPartitionLength(), input.getPosition(), encoded.length);
  }

  private static ByteWriter startKey(RecordKey partitionKey, IndexRecord index) {
    ByteWriter key = new ByteWriter(96);
    key.writeRaw(partitionKey.getEncoded(), 0, partitionKey.getPartitionLength() + 1);
    key.writeByte(KEY_PREFIX);
    key.writeVarint(index.id());
    return key;
  }

  /** Writes the elements of a list, and returns their count, or -1 if they cannot be indexed. */
  private static int writeFields(ByteWriter key, byte[] buffer, int list) {
    int maxLength = key.getLength() + MAX_FIELD_BYTES;
    int end = Encoding.getEnd(buffer, list);
    int count = 0;
    for (int value = Encoding.getContentStart(buffer, list);
        value < end;
        value = Encoding.getEnd(buffer, value)) {
      if (Encoding.getEnd(buffer, value) - value > MAX_FIELD_BYTES
          || !writeField(key, buffer, value)
          || key.getLength() > maxLength) {
        return -1;
      }
      count++;
    }
    return count;
  }

  private static boolean writeField(ByteWriter key, byte[] buffer, int value) {
    switch (Encoding.getType(buffer, value)) {
      case NULL -> key.writeByte(NULL_TAG);
      case BOOL -> key.writeByte(buffer[value] == Encoding.TRUE ? TRUE_TAG : FALSE_TAG);
      case INT -> {
        key.writeByte(INT_TAG);
        long number = Encoding.readInt(buffer, value) ^ Long.MIN_VALUE;
        key.writeRaw(ByteBuffer.allocate(Long.BYTES).putLong(number).array());
      }
      case STRING -> {
        key.writeByte(STRING_TAG);
        int end = Encoding.getEnd(buffer, value);
        for (int index = Encoding.getContentStart(buffer, value); index < end; index++) {
          key.writeByte(buffer[index]);
          if (buffer[index] == 0) {
            key.writeByte(ESCAPED_ZERO);
          }
        }
        key.writeByte(0);
        key.writeByte(STRING_END);
      }
      case DECIMAL, LIST, MAP -> {
        return false;
      }
    }
    return true;
  }
}
