package io.oxbow.site.log;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import java.util.OptionalLong;
import java.util.concurrent.Executor;

/**
 * The CSN after which the witnesses may lack commits, as a snapshot or a query's reply reported it.
 * No logged frame has that mark, so it has a file of its own. Owned by the main loop. The store's
 * loop changes that file, and so writes a mark before any snapshot chunk that follows it.
 */
public final class UnprotectedMark {
  private static final long NONE = Long.MAX_VALUE;
  private static final String FILE = "unprotected-after";
  private static final int FORMAT_VERSION = 1;

  private final Disk disk;
  private final Executor storeLoop;
  private final Executor mainLoop;
  private long afterCsn;
  private int pendingWriteCount;

  public UnprotectedMark(Disk disk, Executor storeLoop, Executor mainLoop) {
    this.storeLoop = storeLoop;
    this.mainLoop = mainLoop;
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

  /** Marks the commits after {@code csn}. {@code onDurable} may run before this returns. */
  void markAfter(long csn, Runnable onDurable) {
    boolean isLower = csn < afterCsn;
    if (!isLower && pendingWriteCount == 0) {
      onDurable.run();
      return;
    }
    afterCsn = Math.min(afterCsn, csn);
    pendingWriteCount++;
    storeLoop.execute(
        () -> {
          if (isLower) {
            ByteWriter output = new ByteWriter(Long.BYTES);
            output.writeVarint(csn);
            disk.replaceSmallFile(FILE, FORMAT_VERSION, output.toByteArray());
          }
          mainLoop.execute(
              () -> {
                pendingWriteCount--;
                onDurable.run();
              });
        });
  }

  /** Removes the mark if it precedes {@code protectedCsn}, which the witnesses have. */
  void recordProtectedCsn(long protectedCsn) {
    if (afterCsn < protectedCsn) {
      afterCsn = NONE;
      storeLoop.execute(() -> disk.delete(FILE));
    }
  }
}
