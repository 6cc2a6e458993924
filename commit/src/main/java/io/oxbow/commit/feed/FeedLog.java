package io.oxbow.commit.feed;

import io.oxbow.commit.log.IndexedLog;
import io.oxbow.commit.log.IndexedLog.Batch;
import io.oxbow.commit.settings.LogSettings;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.Disk;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The retained committed log. For each flushed generation it holds a batch with the chunks of every
 * changed partition, and a directory of them, so a subscriber reads only its own partitions. A key
 * may recur in a later chunk, which then has the newer version.
 *
 * <p>The flush loop changes it, and any thread may read it. Every call may block on the disk.
 */
public final class FeedLog implements AutoCloseable {
  public static final String DIRECTORY = "feed";

  private static final int FORMAT_VERSION = 1;

  private final IndexedLog log;
  private volatile long endCsn;

  /** Opens the log, and makes it end at {@code storeCsn}, the CSN of the recovered store. */
  public FeedLog(Disk disk, LogSettings settings, long storeCsn) {
    log =
        new IndexedLog(
            disk, DIRECTORY, settings.retentionBytes(), settings.retentionMillis(), storeCsn);
    endCsn = storeCsn;
    Batch last = log.findLastBatch();
    if (last == null || last.toCsn() != storeCsn) {
      reset(storeCsn);
    } else {
      log.truncatePrefix(log.readBatches(0, FeedLog::findLastGapCsn));
    }
  }

  /** Returns the lowest CSN after which the log has every change. */
  public long getStartCsn() {
    Batch first = log.findBatchAfter(0);
    return first == null ? endCsn : first.fromCsn();
  }

  public long getEndCsn() {
    return endCsn;
  }

  public long getSizeBytes() {
    return log.getSizeBytes();
  }

  /**
   * Adds the changes of CSNs ({@link #getEndCsn}, {@code toCsn}] durably. It precedes the store's
   * flush of the same changes, so the log never ends before the store after a crash.
   */
  public void append(
      long toCsn, long timeMillis, SequencedMap<String, List<byte[]>> chunksByPartition) {
    long startPosition = log.getEndPosition();
    ByteWriter directory = new ByteWriter(32 * chunksByPartition.size() + 1);
    directory.writeByte(FORMAT_VERSION);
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
   * Returns the changes to {@code partitions} from the generation that holds {@code afterCsn + 1}
   * to the first boundary past {@code maxBytes} or {@code maxGenerationCount}, or null if that
   * generation is not in the log.
   */
  @Nullable ChangeRange read(
      List<String> partitions, long afterCsn, int maxBytes, int maxGenerationCount) {
    return log.<@Nullable ChangeRange>readBatches(
        afterCsn,
        batches -> {
          if (afterCsn < getStartCsn()) {
            return null;
          }
          ChangeRange range = null;
          int generationCount = 0;
          for (Batch batch : batches) {
            if (range == null) {
              range = new ChangeRange(batch.fromCsn());
            }
            Map<String, List<Long>> positions = readDirectory(batch);
            for (String partition : partitions) {
              for (long position : positions.getOrDefault(partition, List.of())) {
                range.addChunk(log.readRecord(position));
              }
            }
            range.extendTo(batch.toCsn());
            if (range.getSizeBytes() >= maxBytes || ++generationCount >= maxGenerationCount) {
              break;
            }
          }
          return range;
        });
  }

  /** Drops the generations that exceed the retention, but never the newest. */
  public void truncate(long nowMillis) {
    log.truncatePrefix(log.findExpiredCsn(nowMillis));
  }

  /** Empties the log, which continues after {@code csn}. */
  public void reset(long csn) {
    log.clear();
    endCsn = csn;
  }

  @Override
  public void close() {
    log.close();
  }

  private Map<String, List<Long>> readDirectory(Batch batch) {
    ByteReader input = new ByteReader(log.readRecord(batch.directoryPosition()));
    input.expectVersion(FORMAT_VERSION, "feed log directory");
    Map<String, List<Long>> positions = new HashMap<>();
    while (input.hasRemaining()) {
      positions
          .computeIfAbsent(input.readString(), _ -> new ArrayList<>(1))
          .add(batch.startPosition() + input.readVarint());
    }
    return positions;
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
