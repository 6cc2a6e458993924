package io.oxbow.replication.state;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.KeyValueReader;
import io.oxbow.storage.StoreBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a record: a varint of twice its version, plus 1 for a tombstone; its value.
 *
 * <p>A record is stored under its encoded key, and a {@linkplain SplitRecords body} under 0xff and
 * its encoded key. All bodies thus follow all other rows, so that compacting changed heads into a
 * level does not rewrite the bodies in that level.
 */
final class StoredRecords {
  /** No partition name starts with this byte. */
  private static final byte BODY_PREFIX = (byte) 0xff;

  private StoredRecords() {}

  static byte[] getStoredKey(RecordKey key) {
    return SplitRecords.isBodyKey(key) ? addBodyPrefix(key.getEncoded()) : key.getEncoded();
  }

  static RecordKey decodeKey(byte[] storedKey) {
    return RecordKey.wrap(
        storedKey[0] == BODY_PREFIX
            ? Arrays.copyOfRange(storedKey, 1, storedKey.length)
            : storedKey);
  }

  /** Returns the stored keys of the bodies in {@code range}. */
  static KeyRange getBodyRange(KeyRange range) {
    return new KeyRange(addBodyPrefix(range.startKey()), addBodyPrefix(range.endKey()));
  }

  private static byte[] addBodyPrefix(byte[] key) {
    return ByteBuffer.allocate(1 + key.length).put(BODY_PREFIX).put(key).array();
  }

  /** Returns the live record of each key, or null. */
  static List<@Nullable Effect> readLiveRecords(KeyValueReader store, List<RecordKey> keys) {
    return decodeLiveRecords(keys, store.multiGet(listStoredKeys(keys)));
  }

  static List<byte[]> listStoredKeys(List<RecordKey> keys) {
    return keys.stream().map(StoredRecords::getStoredKey).toList();
  }

  /** {@code stored} has the rows of a prefix of {@code keys}. */
  static List<@Nullable Effect> decodeLiveRecords(
      List<RecordKey> keys, List<byte @Nullable []> stored) {
    List<@Nullable Effect> records = new ArrayList<>(stored.size());
    for (int index = 0; index < stored.size(); index++) {
      records.add(decodeLiveRecord(keys.get(index), stored.get(index)));
    }
    return records;
  }

  /** Encodes a tombstone that keeps the deleted {@code value}. */
  static byte[] encodeTombstone(long version, byte[] value) {
    ByteWriter output = new ByteWriter(Long.BYTES + value.length);
    output.writeVarint(version << 1 | 1);
    output.writeRaw(value);
    return output.toByteArray();
  }

  static byte[] decodeTombstoneValue(byte[] stored) {
    ByteReader input = new ByteReader(stored);
    var _ = input.readVarint();
    return input.readRaw(stored.length - input.getPosition());
  }

  static void putRecord(
      StoreBatch batch,
      byte[] keyBuffer,
      int keyOffset,
      int keyLength,
      long version,
      byte[] valueBuffer,
      int valueOffset,
      int valueLength) {
    long header = version << 1 | (valueLength == EffectSink.DELETION ? 1 : 0);
    int headerBytes = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(header | 1), 7);
    ByteWriter output =
        batch.startPut(keyBuffer, keyOffset, keyLength, headerBytes + Math.max(0, valueLength));
    output.writeVarint(header);
    if (valueLength > 0) {
      output.writeRaw(valueBuffer, valueOffset, valueLength);
    }
  }

  static Effect decodeRecord(RecordKey key, byte[] stored) {
    ByteReader input = new ByteReader(stored);
    long header = input.readVarint();
    byte[] value =
        (header & 1) != 0 ? null : Arrays.copyOfRange(stored, input.getPosition(), stored.length);
    return new Effect(key, header >>> 1, value);
  }

  static @Nullable Effect decodeLiveRecord(RecordKey key, byte @Nullable [] stored) {
    return stored == null || (stored[0] & 1) != 0 ? null : decodeRecord(key, stored);
  }
}
