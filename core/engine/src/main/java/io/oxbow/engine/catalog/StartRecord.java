package io.oxbow.engine.catalog;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;

/**
 * The first entry of a generation in the commit group's log. A restore appends it, and every later
 * restore replays through it.
 *
 * @param forkCsn the last CSN of the log before this record
 * @param isExact false if the restore knows of lost commits, or could not read two witnesses
 * @param isOverride whether a running group appended it, after an override of the restart rule
 */
public record StartRecord(
    int generation, long historyId, long forkCsn, boolean isExact, boolean isOverride) {
  private static final int EXACT_FLAG = 1;
  private static final int OVERRIDE_FLAG = 2;

  /** The record of a restore. */
  public StartRecord(int generation, long historyId, long forkCsn, boolean isExact) {
    this(generation, historyId, forkCsn, isExact, /* isOverride= */ false);
  }

  /** Returns the catalog's entry for this record. */
  public RestoreRecord createRestoreRecord() {
    return new RestoreRecord(
        generation,
        historyId,
        forkCsn,
        /* authorized= */ isExact,
        /* recoveryTimeoutSeconds= */ -1,
        isExact ? RestoreRecord.Kind.EXACT : RestoreRecord.Kind.GAP,
        isOverride);
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter(16);
    output.writeByte(generation);
    output.writeLong(historyId);
    output.writeVarint(forkCsn);
    output.writeByte((isExact ? EXACT_FLAG : 0) | (isOverride ? OVERRIDE_FLAG : 0));
    return output.toByteArray();
  }

  public static StartRecord decode(ByteReader input) {
    int generation = input.readByte();
    long historyId = input.readLong();
    long forkCsn = input.readVarint();
    int flags = input.readByte();
    return new StartRecord(
        generation, historyId, forkCsn, (flags & EXACT_FLAG) != 0, (flags & OVERRIDE_FLAG) != 0);
  }
}
