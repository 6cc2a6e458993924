package io.oxbow.engine;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;

/**
 * The first entry of a generation in the commit group's log. A restore appends it, and every later
 * restore replays through it.
 *
 * @param forkCsn the last CSN of the log before this record
 * @param isExact false if the restore knows of lost commits, or could not read two witnesses
 */
public record StartRecord(int generation, long historyId, long forkCsn, boolean isExact) {
  /** Returns the catalog's entry for this record. */
  public RestoreRecord createRestoreRecord() {
    return new RestoreRecord(
        generation,
        historyId,
        forkCsn,
        /* authorized= */ isExact,
        /* recoveryTimeoutSeconds= */ -1,
        isExact ? RestoreRecord.Kind.EXACT : RestoreRecord.Kind.GAP);
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter(16);
    output.writeByte(generation);
    output.writeLong(historyId);
    output.writeVarint(forkCsn);
    output.writeByte(isExact ? 1 : 0);
    return output.toByteArray();
  }

  public static StartRecord decode(ByteReader input) {
    return new StartRecord(
        input.readByte(), input.readLong(), input.readVarint(), input.readByte() != 0);
  }
}
