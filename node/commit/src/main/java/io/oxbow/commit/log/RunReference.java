package io.oxbow.commit.log;

import io.oxbow.replication.SetRecords;
import io.oxbow.replication.state.Effect;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What the store holds in place of a {@link VerdictRun} that the write log can reproduce. The
 * record's key names the session and the last sequence, and its version is the last verdict's CSN.
 * Since it names CSNs and no file position, it is valid with any member's log.
 *
 * @param checksum the CRC32C of the run
 */
public record RunReference(
    long firstSequence, long commitTimeMillis, long firstCsn, long checksum) {
  /** A run starts with its format version, which is never 0. */
  private static final int MARKER = 0;

  public static RunReference create(
      long firstSequence, long commitTimeMillis, long firstCsn, byte[] run) {
    return new RunReference(firstSequence, commitTimeMillis, firstCsn, computeChecksum(run));
  }

  /** Returns the reference that {@code record} holds, or null if it is any other record. */
  public static @Nullable RunReference find(Effect record) {
    byte[] value = record.value();
    if (value == null
        || value.length == 0
        || value[0] != MARKER
        || !SetRecords.isVerdictRunKey(record.key())) {
      return null;
    }
    ByteReader input = new ByteReader(value, 1, value.length - 1);
    return new RunReference(
        input.readVarint(), input.readVarint(), input.readVarint(), input.readVarint());
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter(48);
    output.writeByte(MARKER);
    output.writeVarint(firstSequence);
    output.writeVarint(commitTimeMillis);
    output.writeVarint(firstCsn);
    output.writeVarint(checksum);
    return output.toByteArray();
  }

  static long computeChecksum(byte[] run) {
    CRC32C checksum = new CRC32C();
    checksum.update(run);
    return checksum.getValue();
  }
}
