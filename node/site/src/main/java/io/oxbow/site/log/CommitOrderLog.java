package io.oxbow.site.log;

import io.oxbow.engine.write.SessionKey;
import io.oxbow.replication.VerdictRun;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.SegmentLog;
import io.oxbow.storage.SegmentLogOptions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The CSN of each write of the replica set. Verdicts expire by age and {@link RetainedWrites} by
 * size, so a resubmission needs this log to put older writes in their former order.
 *
 * <p>Frames supply the CSNs. A snapshot, or a crash before {@link #flush}, leaves a {@link
 * MissingRange}. A scan of the store's verdicts fills it, and a peer supplies those that have
 * expired. A write may be logged several times.
 *
 * <p>Any thread may call the synchronized methods. The others block on the disk, and belong to the
 * store's loop.
 */
public final class CommitOrderLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CommitOrderLog.class);

  private static final String DIRECTORY = "commit-order";
  private static final String PROGRESS_FILE = DIRECTORY + "/progress";
  private static final int FORMAT_VERSION = 1;
  private static final int RECORD_BYTES = 256 << 10;
  private static final int PAGE_BYTES = 512 << 10;

  /** A write takes at most about 14 bytes here, and over 8 times that as a retained write. */
  private static final int QUOTA_DIVISOR = 8;

  /** The log may lack the runs with versions in ({@code afterCsn}, {@code throughCsn}]. */
  public record MissingRange(long afterCsn, long throughCsn, boolean isScanned) {}

  /** Consecutive records, and the position that follows them. */
  public record Page(List<byte[]> records, long endPosition, boolean isLast) {}

  private record Progress(long endCsn, @Nullable MissingRange missingRange) {
    static final Progress NONE = new Progress(0, null);

    static Progress decode(byte[] stored) {
      ByteReader input = new ByteReader(stored);
      return new Progress(
          input.readVarint(),
          input.hasRemaining()
              ? new MissingRange(input.readVarint(), input.readVarint(), input.readByte() != 0)
              : null);
    }

    byte[] encode() {
      ByteWriter output = new ByteWriter(32);
      output.writeVarint(endCsn);
      if (missingRange != null) {
        output.writeVarint(missingRange.afterCsn());
        output.writeVarint(missingRange.throughCsn());
        output.writeByte(missingRange.isScanned() ? 1 : 0);
      }
      return output.toByteArray();
    }
  }

  private final Disk disk;
  private final SegmentLog log;
  private Progress storedProgress;

  // Guarded by this.
  private CommitOrderRecord openRecord = new CommitOrderRecord();
  private long endCsn;
  private @Nullable MissingRange missingRange;

  private CommitOrderLog(Disk disk, SegmentLogOptions options) {
    this.disk = disk;
    byte[] stored = disk.readSmallFile(PROGRESS_FILE, FORMAT_VERSION);
    storedProgress = stored == null ? Progress.NONE : Progress.decode(stored);
    endCsn = storedProgress.endCsn();
    missingRange = storedProgress.missingRange();
    log = SegmentLog.open(disk, DIRECTORY, options);
  }

  /** Opens the log. A damaged one is filled again. */
  public static CommitOrderLog open(Disk disk, long retainedWriteBytes) {
    SegmentLogOptions options =
        new SegmentLogOptions(
            Math.clamp(retainedWriteBytes / QUOTA_DIVISOR / 16, 4 << 10, 8 << 20), 0);
    try {
      return new CommitOrderLog(disk, options);
    } catch (DamagedDataException e) {
      LOG.warn("filling {} again: {}", DIRECTORY, e.getMessage());
      disk.delete(PROGRESS_FILE);
      disk.syncDirectory(DIRECTORY);
      disk.delete(DIRECTORY);
      return new CommitOrderLog(disk, options);
    }
  }

  public synchronized void addRun(SessionKey session, VerdictRun run, long version) {
    if (!run.isExpired()) {
      openRecord.addRun(session, run, version);
    }
    if (openRecord.getSizeBytes() >= RECORD_BYTES) {
      appendOpenRecord();
    }
  }

  /** Queues a record of a peer's log. */
  public synchronized void addRecord(byte[] record) {
    log.append(record);
  }

  /** Records that {@link #addRun} has had every run of the frames through {@code csn}. */
  public synchronized void advanceTo(long csn) {
    endCsn = csn;
  }

  /** Records that the store has reached {@code csn} without frames. */
  public synchronized void skipTo(long csn) {
    if (csn > endCsn) {
      addMissingRange(endCsn, csn);
      endCsn = csn;
    }
  }

  public synchronized @Nullable MissingRange findMissingRange() {
    return missingRange;
  }

  /** Records that the store's runs in {@code range} are logged, unless the range has grown. */
  public synchronized void finishScan(MissingRange range) {
    if (range.equals(missingRange)) {
      missingRange = new MissingRange(range.afterCsn(), range.throughCsn(), /* isScanned= */ true);
    }
  }

  /** Records that the peers' runs in {@code range} are logged, unless the range has grown. */
  public synchronized void finishCopy(MissingRange range) {
    if (range.equals(missingRange)) {
      missingRange = null;
    }
  }

  /** Returns whether every run through {@code csn} has been logged. */
  public synchronized boolean isCompleteThrough(long csn) {
    return endCsn >= csn && (missingRange == null || missingRange.afterCsn() >= csn);
  }

  /** Reads from {@code position}, or 0, and omits records without a run after {@code afterCsn}. */
  public Page readPage(long position, long afterCsn) {
    appendOpenRecord();
    List<byte[]> records = new ArrayList<>();
    SegmentLog.Cursor cursor = log.scan(Math.max(position, log.getStartPosition()));
    try {
      for (long bytes = 0; bytes < PAGE_BYTES && cursor.hasNext(); ) {
        byte[] record = cursor.readNext();
        bytes += record.length;
        if (CommitOrderRecord.decodeMaxVersion(record) > afterCsn) {
          records.add(record);
        }
      }
      return new Page(records, cursor.getPosition(), !cursor.hasNext());
    } catch (DamagedDataException e) {
      LOG.warn("filling {} again: {}", DIRECTORY, e.getMessage());
      synchronized (this) {
        addMissingRange(0, endCsn);
      }
      flush();
      log.clear();
      return new Page(records, log.getEndPosition(), /* isLast= */ true);
    }
  }

  /** Makes everything durable that has been added. */
  public void flush() {
    Progress progress;
    synchronized (this) {
      appendOpenRecord();
      progress = new Progress(endCsn, missingRange);
    }
    if (log.getUnsyncedBytes() > 0) {
      log.sync();
    }
    if (!progress.equals(storedProgress)) {
      disk.replaceSmallFile(PROGRESS_FILE, FORMAT_VERSION, progress.encode());
      storedProgress = progress;
    }
  }

  /** Deletes the oldest records that exceed the share of {@code retainedWriteBytes}. */
  public void truncate(long retainedWriteBytes) {
    long position = log.getEndPosition() - Math.max(0, retainedWriteBytes) / QUOTA_DIVISOR;
    if (log.hasSegmentBelow(position)) {
      log.truncatePrefix(position);
    }
  }

  @Override
  public void close() {
    log.close();
  }

  private synchronized void appendOpenRecord() {
    if (openRecord.getSizeBytes() > 0) {
      log.append(openRecord.encode());
      openRecord = new CommitOrderRecord();
    }
  }

  private void addMissingRange(long afterCsn, long throughCsn) {
    missingRange =
        new MissingRange(
            missingRange == null ? afterCsn : Math.min(afterCsn, missingRange.afterCsn()),
            throughCsn,
            /* isScanned= */ false);
  }
}
