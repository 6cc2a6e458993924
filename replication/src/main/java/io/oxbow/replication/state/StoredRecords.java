package io.oxbow.replication.state;

import io.oxbow.engine.RecordKey;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.StoreBatch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a record: a varint of twice its version, plus 1 for a tombstone; its value.
 */
final class StoredRecords {
  private StoredRecords() {}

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
