package io.oxbow.commit.state;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import java.util.OptionalLong;

/**
 * The CSN after which this member may have executed commands that two witnesses lack. It depends on
 * timing, so it is kept beside the replicated state. It is never too high. The executor loop
 * changes it, and any thread may read it.
 */
public final class UnprotectedCsns {
  private static final long NONE = Long.MAX_VALUE;
  private static final String FILE = "unprotected-after";
  private static final int FORMAT_VERSION = 1;

  private final Disk disk;
  private long witnessedIndex;
  private volatile long afterCsn;

  /** It blocks on the disk. */
  public UnprotectedCsns(Disk disk) {
    this.disk = disk;
    try {
      byte[] stored = disk.readSmallFile(FILE, FORMAT_VERSION);
      afterCsn = stored == null ? NONE : new ByteReader(stored).readVarint();
    } catch (DamagedDataException _) {
      afterCsn = 0;
    }
  }

  /** Returns nothing if two witnesses have all that was executed, or the fleet has none. */
  public OptionalLong findAfterCsn() {
    long csn = afterCsn;
    return csn == NONE ? OptionalLong.empty() : OptionalLong.of(csn);
  }

  /** Durably marks what follows {@code applied}, unless an earlier mark stands. */
  public void startPeriod(long witnessedIndex, AppliedState applied) {
    this.witnessedIndex = witnessedIndex;
    if (afterCsn == NONE) {
      ByteWriter output = new ByteWriter(Long.BYTES);
      output.writeVarint(applied.csn());
      disk.replaceSmallFile(FILE, FORMAT_VERSION, output.toByteArray());
      afterCsn = applied.csn();
    }
  }

  /** Moves the mark past a command that was still queued at its start, but is witnessed. */
  public void recordExecution(AppliedState applied) {
    if (applied.index() <= witnessedIndex) {
      afterCsn = applied.csn();
    }
  }

  public void endPeriod() {
    witnessedIndex = 0;
    if (afterCsn != NONE) {
      afterCsn = NONE;
      disk.delete(FILE);
    }
  }
}
