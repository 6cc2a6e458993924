package io.oxbow.commit.feed;

import io.oxbow.commit.log.IndexedLog;
import io.oxbow.commit.log.IndexedLog.Batch;
import io.oxbow.commit.settings.LogSettings;
import io.oxbow.commit.state.CommitState;
import io.oxbow.replication.snapshot.ChangeIndex;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.DamageMarker;
import io.oxbow.storage.Disk;
import io.oxbow.storage.ExportedSegments;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The retained committed log. For each flushed flush unit it holds a batch with the chunks of every
 * changed partition, and a directory of them, so a subscriber reads only its own partitions. A key
 * may recur in a later chunk, which then has the newer version.
 *
 * <p>An expired flush unit stays while a connected site or a transfer needs it, and until the part
 * that other sites lack is in the {@link RetainedChanges}. That adds at most {@code
 * log.catch_up_bytes}.
 *
 * <p>The flush loop changes it, and any thread may read it. Every call may block on the disk.
 */
public final class FeedLog implements AutoCloseable {
  public static final String DIRECTORY = "feed";

  /** The directory of the {@link RetainedChanges}. */
  static final String CHANGES_DIRECTORY = "retained-changes";

  private static final String DISCARDED_DIRECTORY = CHANGES_DIRECTORY + ".discarded";

  private static final String EXPORTED_NAME_PREFIX = "feed-";
  private static final String CHECKPOINT_PREFIX = "/" + EXPORTED_NAME_PREFIX;

  /** Has the segments of an installed checkpoint, until they replace the log. */
  private static final String INCOMING_DIRECTORY = DIRECTORY + ".incoming";

  /** Version 1 has no applied index, and no chunks of the sessions' partition. */
  private static final int FORMAT_VERSION = 2;

  private static final long UNKNOWN_INDEX = 0;

  /** Every change of one flush unit, and the index of the Raft log at which it ends. */
  public record FlushUnitChanges(long appliedIndex, List<byte[]> chunks) {}

  /**
   * Some partitions of one flush unit. It is valid during {@link #readFlushUnits}.
   *
   * @param chunkPositions ascending arguments of {@code readChunk}
   */
  public record LoggedFlushUnit(
      long toCsn, List<Long> chunkPositions, LongFunction<byte[]> readChunk) {}

  private record Directory(long appliedIndex, Map<String, List<Long>> positionsByPartition) {}

  private final Disk disk;
  private final IndexedLog log;
  private final LogSettings settings;
  private final RetainedChanges retainedChanges;
  private final Set<String> appendedPartitions = ConcurrentHashMap.newKeySet();
  private volatile long endCsn;
  private volatile long heldCsn = Long.MAX_VALUE;

  /** The CSN through which the flush units have expired and are not held. */
  private volatile long expiredCsn;

  /** The CSN through which the retained changes have what they need. */
  private volatile long releasedCsn;

  /** Opens the log, and makes it end at {@code storeCsn}, the CSN of the recovered store. */
  public FeedLog(Disk disk, LogSettings configured, long storeCsn) {
    settings = configured.deriveSizes(disk.getCapacityBytes());
    this.disk = disk;
    if (stageCheckpointSegments(disk)) {
      replaceDirectory(disk);
    }
    log =
        new IndexedLog(
            disk, DIRECTORY, settings.retentionBytes(), settings.retentionMillis(), storeCsn);
    retainedChanges = new RetainedChanges(disk, this, settings.catchUpBytes());
    disk.delete(DISCARDED_DIRECTORY);
    endAt(storeCsn);
  }

  /** Returns the lowest CSN after which the log has every change. */
  public long getStartCsn() {
    Batch first = log.findBatchAfter(0);
    return first == null ? endCsn : first.fromCsn();
  }

  public long getEndCsn() {
    return endCsn;
  }

  /** Returns the time between the oldest flush unit and the newest. */
  public long getCoveredMillis() {
    Batch first = log.findBatchAfter(0);
    Batch last = log.findLastBatch();
    return first == null || last == null ? 0 : last.timeMillis() - first.timeMillis();
  }

  public long getRetentionBytes() {
    return settings.retentionBytes();
  }

  public long getSizeBytes() {
    return log.getSizeBytes();
  }

  /**
   * Adds the changes of CSNs ({@link #getEndCsn}, {@code toCsn}] durably. It precedes the store's
   * flush of the same changes, so the log never ends before the store after a crash.
   */
  public void append(
      long toCsn,
      long appliedIndex,
      long timeMillis,
      SequencedMap<String, List<byte[]>> chunksByPartition) {
    appendedPartitions.addAll(chunksByPartition.keySet());
    long startPosition = log.getEndPosition();
    ByteWriter directory = new ByteWriter(32 * chunksByPartition.size() + 1);
    directory.writeByte(FORMAT_VERSION);
    directory.writeVarint(appliedIndex);
    chunksByPartition.forEach(
        (partition, chunks) -> {
          for (byte[] chunk : chunks) {
            directory.writeString(partition);
            directory.writeVarint(log.appendRecord(chunk) - startPosition);
          }
        });
    log.commitBatch(
        endCsn, toCsn, timeMillis, startPosition, log.appendRecord(directory.toByteArray()));
    endCsn = toCsn;
  }

  /**
   * Returns the changes to {@code partitions} from the flush unit that holds {@code afterCsn + 1}
   * to the first boundary past {@code maxCsn}, {@code maxBytes} or {@code maxFlushUnitCount}, or
   * null if that flush unit is not in the log.
   */
  @Nullable ChangeRange read(
      List<String> partitions, long afterCsn, long maxCsn, int maxBytes, int maxFlushUnitCount) {
    return log.<@Nullable ChangeRange>readBatches(
        afterCsn,
        batches -> {
          if (afterCsn < getStartCsn()) {
            return null;
          }
          ChangeRange range = null;
          int flushUnitCount = 0;
          for (Batch batch : batches) {
            if (range == null) {
              range = new ChangeRange(batch.fromCsn());
            }
            Map<String, List<Long>> positions = readDirectory(log, batch).positionsByPartition();
            for (String partition : partitions) {
              for (long position : positions.getOrDefault(partition, List.of())) {
                range.addChunk(log.readRecord(position));
              }
            }
            range.extendTo(batch.toCsn());
            if (batch.toCsn() >= maxCsn
                || range.getSizeBytes() >= maxBytes
                || ++flushUnitCount >= maxFlushUnitCount) {
              break;
            }
          }
          return range;
        });
  }

  /** Returns the partitions of all flush units that were appended since the log was opened. */
  public Set<String> getAppendedPartitions() {
    return Collections.unmodifiableSet(appendedPartitions);
  }

  /**
   * Passes the flush units that end after {@code afterCsn} to {@code reader}, until that returns
   * false. Returns false, without a call, if the log lacks a change after that CSN.
   */
  public boolean readFlushUnits(
      long afterCsn, Predicate<String> includesPartition, Predicate<LoggedFlushUnit> reader) {
    return log.readBatches(
        afterCsn,
        batches -> {
          if (afterCsn < getStartCsn()) {
            return false;
          }
          for (Batch batch : batches) {
            List<Long> positions = new ArrayList<>();
            readDirectory(log, batch)
                .positionsByPartition()
                .forEach(
                    (partition, chunks) -> {
                      if (includesPartition.test(partition)) {
                        positions.addAll(chunks);
                      }
                    });
            if (!reader.test(new LoggedFlushUnit(batch.toCsn(), positions, log::readRecord))) {
              break;
            }
          }
          return true;
        });
  }

  /** Returns whether the log can bring another member from {@code afterCsn} to its end. */
  public boolean hasAllChangesAfter(long afterCsn) {
    Batch first = log.findBatchAfter(afterCsn);
    return first != null
        && first.fromCsn() <= afterCsn
        && readDirectory(log, first).appliedIndex() != UNKNOWN_INDEX;
  }

  /** Exports the flush units that end after {@code afterCsn}. Only the flush loop may. */
  public void exportChanges(String pathPrefix, long afterCsn) {
    log.exportSegments(pathPrefix, afterCsn);
  }

  /** Reads {@code batch} of a log that {@link #exportChanges} wrote. */
  public static FlushUnitChanges readFlushUnit(IndexedLog exported, Batch batch) {
    Directory directory = readDirectory(exported, batch);
    return new FlushUnitChanges(
        directory.appliedIndex(),
        directory.positionsByPartition().values().stream()
            .flatMap(List::stream)
            .map(exported::readRecord)
            .toList());
  }

  /** Drops the flush units that exceed the retention, but never the newest. */
  public void truncate(long nowMillis) {
    long dueCsn = log.findExpiredCsn(nowMillis);
    // A flush unit that contains the held CSN stays whole.
    Batch held = log.findBatchAfter(heldCsn);
    expiredCsn = held == null ? dueCsn : Math.min(dueCsn, held.fromCsn());
    long overQuotaCsn =
        Math.min(
            dueCsn,
            findLastCsn(
                batch ->
                    log.getEndPosition() - batch.startPosition() - settings.catchUpBytes()
                        > settings.retentionBytes()));
    log.truncatePrefix(Math.max(overQuotaCsn, Math.min(expiredCsn, releasedCsn)));
  }

  /** Keeps the changes after {@code csn} within the quota, in place of any earlier hold. */
  void setHeldCsn(long csn) {
    heldCsn = csn;
  }

  ChangeIndex getChangeIndex() {
    return retainedChanges;
  }

  /** Copies some of what {@code subscribers} lack, which permits its truncation. */
  RetainedChanges.Upkeep retainChanges(SubscriberCsns subscribers, long monotonicMillis) {
    RetainedChanges.Upkeep upkeep =
        retainedChanges.runUpkeep(subscribers, expiredCsn, monotonicMillis);
    releasedCsn = upkeep.releasedCsn();
    return upkeep;
  }

  /** Returns the end of the flush units that precede the newest by over {@code ageMillis}, or 0. */
  long findCsnOlderThan(long ageMillis) {
    Batch last = log.findLastBatch();
    return last == null
        ? 0
        : findLastCsn(batch -> last.timeMillis() - batch.timeMillis() > ageMillis);
  }

  /**
   * Returns whether a damage marker's {@code reason} names the log, or a checkpoint's link to it.
   */
  public static boolean isLogDamage(String reason) {
    return DamageMarker.isLogDamage(reason, DIRECTORY)
        || ExportedSegments.isDamageOf(reason, EXPORTED_NAME_PREFIX);
  }

  /** Deletes the retained changes of a closed log. A crash leaves all of them or none. */
  public static void deleteRetainedChanges(Disk disk) {
    disk.delete(DISCARDED_DIRECTORY);
    if (disk.exists(CHANGES_DIRECTORY)) {
      disk.rename(CHANGES_DIRECTORY, DISCARDED_DIRECTORY);
      disk.syncDirectory("");
      disk.delete(DISCARDED_DIRECTORY);
    }
  }

  /** Adds the whole log to the full checkpoint in {@code directory}. Only the flush loop may. */
  public void addToCheckpoint(String directory) {
    exportChanges(directory + CHECKPOINT_PREFIX, 0);
  }

  /**
   * Replaces the log by that of the full checkpoint that the store has installed, if it has one.
   */
  public void installCheckpoint(long storeCsn) {
    reset(storeCsn);
    if (stageCheckpointSegments(disk)) {
      log.reopen(() -> replaceDirectory(disk), storeCsn);
      endAt(storeCsn);
    }
  }

  /** Empties the log, which continues after {@code csn}. */
  public void reset(long csn) {
    log.clear();
    endCsn = csn;
  }

  @Override
  public void close() {
    retainedChanges.close();
    log.close();
  }

  /** Keeps only the contiguous flush units that lead to {@code storeCsn}. */
  private void endAt(long storeCsn) {
    endCsn = storeCsn;
    Batch last = log.findLastBatch();
    if (last == null || last.toCsn() != storeCsn) {
      reset(storeCsn);
    } else {
      log.truncatePrefix(log.readBatches(0, FeedLog::findLastGapCsn));
    }
  }

  /** Returns whether a checkpoint has brought a log. After a crash, another call continues. */
  private static boolean stageCheckpointSegments(Disk disk) {
    IndexedLog.importSegments(disk, CommitState.STORE_NAME + CHECKPOINT_PREFIX, INCOMING_DIRECTORY);
    return disk.exists(INCOMING_DIRECTORY);
  }

  private static void replaceDirectory(Disk disk) {
    disk.delete(DIRECTORY);
    disk.rename(INCOMING_DIRECTORY, DIRECTORY);
    disk.syncDirectory("");
  }

  /** Returns the end of the leading flush units that satisfy {@code condition}, or 0. */
  private long findLastCsn(Predicate<Batch> condition) {
    return log.readBatches(
        0,
        batches -> batches.stream().takeWhile(condition).mapToLong(Batch::toCsn).max().orElse(0));
  }

  private static Directory readDirectory(IndexedLog log, Batch batch) {
    ByteReader input = new ByteReader(log.readRecord(batch.directoryPosition()));
    long appliedIndex =
        input.readVersion(FORMAT_VERSION, "feed log directory") == 1
            ? UNKNOWN_INDEX
            : input.readVarint();
    Map<String, List<Long>> positions = new LinkedHashMap<>();
    while (input.hasRemaining()) {
      positions
          .computeIfAbsent(input.readString(), _ -> new ArrayList<>(1))
          .add(batch.startPosition() + input.readVarint());
    }
    return new Directory(appliedIndex, positions);
  }

  /** Returns the CSN after which {@code batches} are contiguous. */
  private static long findLastGapCsn(Collection<Batch> batches) {
    long gapCsn = 0;
    long lastToCsn = 0;
    for (Batch batch : batches) {
      if (batch.fromCsn() != lastToCsn) {
        gapCsn = lastToCsn;
      }
      lastToCsn = batch.toCsn();
    }
    return gapCsn;
  }
}
