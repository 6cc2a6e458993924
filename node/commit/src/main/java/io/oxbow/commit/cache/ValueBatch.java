package io.oxbow.commit.cache;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.Effect;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Records that one member has read from its store for the others. Each had the given state at every
 * CSN from {@code fromCsn} through {@code toCsn}.
 *
 * @param branchId names the history of those CSNs within the group
 * @param records an absent record is a deletion with version 0
 */
public record ValueBatch(long branchId, long fromCsn, long toCsn, List<Effect> records) {
  private static final int EXPECTED_RECORD_BYTES = 128;

  /** Returns the message for the members of the history {@code historyId}. */
  public byte[] encode(long historyId) {
    ByteWriter output = new ByteWriter(EXPECTED_RECORD_BYTES * (records.size() + 1));
    output.writeLong(historyId);
    output.writeLong(branchId);
    output.writeVarint(fromCsn);
    output.writeVarint(toCsn);
    for (Effect record : records) {
      output.writeBytes(record.key().getEncoded());
      output.writeVarint(record.isDeletion() ? 0 : record.version() + 1);
      if (!record.isDeletion()) {
        output.writeBytes(record.getLiveValue());
      }
    }
    output.writeLong(computeChecksum(output.getBuffer(), output.getLength()));
    return output.toByteArray();
  }

  /** Returns null if {@code message} is damaged, or of another history than {@code historyId}. */
  public static @Nullable ValueBatch decode(byte[] message, long historyId) {
    int length = message.length - Long.BYTES;
    if (length < 0
        || new ByteReader(message, length, Long.BYTES).readLong()
            != computeChecksum(message, length)) {
      return null;
    }
    ByteReader input = new ByteReader(message, 0, length);
    if (input.readLong() != historyId) {
      return null;
    }
    ValueBatch batch =
        new ValueBatch(input.readLong(), input.readVarint(), input.readVarint(), new ArrayList<>());
    while (input.hasRemaining()) {
      RecordKey key = RecordKey.wrap(input.readBytes());
      long version = input.readVarint() - 1;
      batch.records.add(
          version < 0 ? new Effect(key, 0, null) : new Effect(key, version, input.readBytes()));
    }
    return batch;
  }

  private static long computeChecksum(byte[] buffer, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer, 0, length);
    return checksum.getValue();
  }
}
