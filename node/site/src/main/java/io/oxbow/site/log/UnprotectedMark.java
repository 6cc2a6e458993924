package io.oxbow.site.log;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import java.util.OptionalLong;

/**
 * The CSN after which the witnesses may lack commits, as a snapshot or a query's reply reported it.
 * No logged frame has that mark, so it has a file of its own. Owned by the main loop, which a
 * change blocks on the disk.
 */
public final class UnprotectedMark {
  private static final long NONE = Long.MAX_VALUE;
  private static final String FILE = "unprotected-after";
  private static final int FORMAT_VERSION = 1;

  private final Disk disk;
  private long afterCsn;

  public UnprotectedMark(Disk disk) {
    this.disk = disk;
    try {
      byte[] stored = disk.readSmallFile(FILE, FORMAT_VERSION);
      afterCsn = stored == null ? NONE : new ByteReader(stored).readVarint();
    } catch (DamagedDataException _) {
      afterCsn = 0;
    }
  }

  /** Returns the lower of this mark and {@code other}. */
  OptionalLong combineWith(OptionalLong other) {
    return afterCsn < other.orElse(NONE) ? OptionalLong.of(afterCsn) : other;
  }

  /** Durably marks the commits after {@code csn}. */
  void markAfter(long csn) {
    if (csn < afterCsn) {
      ByteWriter output = new ByteWriter(Long.BYTES);
      output.writeVarint(csn);
      disk.replaceSmallFile(FILE, FORMAT_VERSION, output.toByteArray());
      afterCsn = csn;
    }
  }

  /** Removes the mark if it precedes {@code protectedCsn}, which the witnesses have. */
  void recordProtectedCsn(long protectedCsn) {
    if (afterCsn < protectedCsn) {
      afterCsn = NONE;
      disk.delete(FILE);
    }
  }
}
