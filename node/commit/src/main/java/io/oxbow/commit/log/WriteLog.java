package io.oxbow.commit.log;

import io.oxbow.commit.log.IndexedLog.Batch;
import io.oxbow.commit.settings.WriteLogSettings;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.StateView;
import io.oxbow.runtime.Metrics;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Every executed command in CSN order, as one batch for each flush unit. It lies inside the store's
 * directory, because the store refers to it: a checkpoint or a repair replaces both atomically. It
 * has no batch for CSNs that the member did not execute, such as those that a restore skips.
 *
 * <p>A {@link BatchWriter} appends, the flush loop commits and truncates, and any thread may read.
 */
public final class WriteLog implements AutoCloseable {
  private static final String DIRECTORY_NAME = "/writes";
  private static final String EXPORT_PREFIX = "/writes-";

  /**
   * The CSNs ({@code startCsn}, {@code endCsn}] that a store may refer to, and keeps in its
   * metadata.
   */
  public record Range(long startCsn, long endCsn) {
    public static final Range EMPTY = new Range(0, 0);
  }

  /** Whole commands through {@code toCsn}, in the format of {@link SectionRecords}. */
  public record EncodedRecord(long toCsn, byte[] bytes) {
    public long getFromCsn() {
      return SectionRecords.readFromCsn(bytes);
    }

    public List<LoggedSection> decodeSections() {
      return SectionRecords.decode(bytes);
    }
  }

  private record RecentRecord(long position, Postings postings) {}

  private final IndexedLog log;
  private final HistorySummaries historySummaries;
  private final ResolvedRunCache resolvedRunCache = new ResolvedRunCache();

  /** The records that are in no committed batch yet. */
  private final NavigableMap<Long, RecentRecord> recentRecordsByToCsn =
      new ConcurrentSkipListMap<>();

  private final Metrics.Counter resolvedRuns;
  private volatile Range range;

  /**
   * Opens the log of a recovered store, and makes it end with {@code range}; later commands are
   * executed again.
   *
   * @throws DamagedDataException if it lacks a part of {@code range}
   */
  public WriteLog(
      Disk disk, String storeDirectory, WriteLogSettings settings, Range range, Metrics metrics) {
    resolvedRuns =
        metrics.getCounter(
            "commit_resolved_verdict_runs", "Verdict runs derived from the write log");
    String directory = storeDirectory + DIRECTORY_NAME;
    IndexedLog.importSegments(disk, storeDirectory + EXPORT_PREFIX, directory);
    log =
        new IndexedLog(
            disk,
            directory,
            settings.deriveRetentionBytes(disk.getCapacityBytes()),
            settings.retentionMillis(),
            range.endCsn());
    this.range = range;
    Batch first = log.findBatchAfter(range.startCsn());
    Batch last = log.findLastBatch();
    Range recovered =
        first == null || last == null ? Range.EMPTY : new Range(first.fromCsn(), last.toCsn());
    try {
      if (!recovered.equals(range)) {
        throw new DamagedDataException(
            "the write log holds %s, expected %s".formatted(recovered, range));
      }
      truncatePrefix();
      historySummaries = new HistorySummaries(log);
    } catch (DamagedDataException e) {
      log.close();
      throw e;
    }
  }

  public long getSizeBytes() {
    return log.getSizeBytes();
  }

  public Range getRange() {
    return range;
  }

  /** Returns the CSN through which the log can be read, durable or not; 0 if it is empty. */
  public long getReadableCsn() {
    Map.Entry<Long, RecentRecord> last = recentRecordsByToCsn.lastEntry();
    return last == null ? range.endCsn() : last.getKey();
  }

  /** Returns a view of {@code store} in which every {@link RunReference} is resolved. */
  public StateView openView(CommittedStore store) {
    IndexedLog.Hold hold = holdReferences();
    return new ResolvingView(this, hold, store.openView());
  }

  /** Keeps what the references of a view that is opened next refer to. */
  public IndexedLog.Hold holdReferences() {
    // The range advances after the store has changed, so the hold covers a view opened after it.
    return log.addHold(range.startCsn());
  }

  /** Makes {@code batch} durable. It precedes the store's flush of the references to it. */
  public void commitBatch(BatchWriter.Result batch, long timeMillis) {
    log.commitBatch(
        batch.fromCsn(),
        batch.toCsn(),
        timeMillis,
        batch.startPosition(),
        batch.directoryPosition());
    range =
        new Range(range.equals(Range.EMPTY) ? batch.fromCsn() : range.startCsn(), batch.toCsn());
    recentRecordsByToCsn.headMap(batch.toCsn(), true).clear();
  }

  /** Drops what precedes the range and no view holds. The store must be durable. */
  public void truncatePrefix() {
    log.truncatePrefix(range.startCsn());
  }

  /**
   * Adds the batches that end after {@code afterCsn} to the checkpoint in {@code directory}, and
   * returns the CSN at which they start.
   */
  public long addToCheckpoint(String directory, long afterCsn) {
    return log.exportSegments(directory + EXPORT_PREFIX, afterCsn);
  }

  @Override
  public void close() {
    log.close();
  }

  IndexedLog getBatches() {
    return log;
  }

  /** Records that the store no longer refers to anything before {@code storedRange}. */
  void setRange(Range storedRange) {
    range = storedRange;
  }

  public ResolvedRunCache getResolvedRuns() {
    return resolvedRunCache;
  }

  public HistorySummaries getHistorySummaries() {
    return historySummaries;
  }

  /** Returns the postings of the records that are in no committed batch, newest first. */
  List<Postings> listRecentPostings() {
    return recentRecordsByToCsn.descendingMap().values().stream()
        .map(RecentRecord::postings)
        .toList();
  }

  void publishRecord(long toCsn, long position, Postings postings) {
    recentRecordsByToCsn.put(toCsn, new RecentRecord(position, postings));
  }

  void countResolvedRun() {
    resolvedRuns.increment();
  }

  /** Returns the first record of sections that ends after {@code csn}, or null. */
  public @Nullable EncodedRecord readRecordAfter(long csn) {
    return log.<@Nullable EncodedRecord>readBatches(
        csn,
        _ -> {
          // A record enters its batch before it leaves the recent ones, so this order misses none.
          Map.Entry<Long, RecentRecord> recent = recentRecordsByToCsn.higherEntry(csn);
          Batch batch = log.findBatchAfter(csn);
          if (batch != null) {
            return BatchDirectory.readRecordAfter(log, batch, csn);
          }
          return recent == null
              ? null
              : new EncodedRecord(recent.getKey(), log.readRecord(recent.getValue().position()));
        });
  }
}
