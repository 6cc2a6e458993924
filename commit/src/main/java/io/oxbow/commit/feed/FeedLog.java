package io.oxbow.commit.feed;

import io.oxbow.commit.settings.LogSettings;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.Disk;
import io.oxbow.storage.SegmentLog;
import io.oxbow.storage.SegmentLogOptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * The retained committed log. For each flushed generation it holds the chunks of every changed
 * partition, and a directory of them, so a subscriber reads only its own partitions. A key may
 * recur in a later chunk, which then has the newer version. A second, small log lists the
 * generations, so opening does not scan the chunks.
 *
 * <p>The flush loop changes it, and any thread may read it. Every call may block on the disk.
 */
public final class FeedLog implements AutoCloseable {
  public static final String DIRECTORY = "feed";

  private static final int FORMAT_VERSION = 1;
  private static final long MIN_SEGMENT_BYTES = 4 << 10;
  private static final long MAX_SEGMENT_BYTES = 64 << 20;
  private static final long MAX_INDEX_SEGMENT_BYTES = 256 << 10;

  /** The log exceeds its retention by at most one of this many segments. */
  private static final int SEGMENTS_PER_RETENTION = 8;

  private final LogSettings settings;
  private final SegmentLog chunkLog;
  private final SegmentLog indexLog;
  private final NavigableMap<Long, Generation> generationsByToCsn = new ConcurrentSkipListMap<>();

  /** Keeps a generation from being truncated while it is read. */
  private final ReadWriteLock truncationLock = new ReentrantReadWriteLock();

  private volatile long startCsn;
  private volatile long endCsn;

  private record Generation(
      long fromCsn,
      long toCsn,
      long timeMillis,
      long startPosition,
      long directoryPosition,
      long indexPosition) {}

  /** Opens the log, and makes it end at {@code storeCsn}, the CSN of the recovered store. */
  public FeedLog(Disk disk, LogSettings settings, long storeCsn) {
    this.settings = settings;
    long segmentBytes =
        Math.clamp(
            settings.retentionBytes() / SEGMENTS_PER_RETENTION,
            MIN_SEGMENT_BYTES,
            MAX_SEGMENT_BYTES);
    chunkLog = SegmentLog.open(disk, DIRECTORY + "/chunks", new SegmentLogOptions(segmentBytes, 0));
    indexLog =
        SegmentLog.open(
            disk,
            DIRECTORY + "/index",
            new SegmentLogOptions(Math.min(segmentBytes, MAX_INDEX_SEGMENT_BYTES), 0));
    recoverGenerations(storeCsn);
  }

  /** Returns the lowest CSN after which the log has every change. */
  public long getStartCsn() {
    return startCsn;
  }

  public long getEndCsn() {
    return endCsn;
  }

  public long getSizeBytes() {
    return chunkLog.getSizeBytes();
  }

  /**
   * Adds the changes of CSNs ({@link #getEndCsn}, {@code toCsn}] durably. It precedes the store's
   * flush of the same changes, so the log never ends before the store after a crash.
   */
  public void append(
      long toCsn, long timeMillis, SequencedMap<String, List<byte[]>> chunksByPartition) {
    long startPosition = chunkLog.getEndPosition();
    ByteWriter directory = new ByteWriter(32 * chunksByPartition.size() + 1);
    directory.writeByte(FORMAT_VERSION);
    chunksByPartition.forEach(
        (partition, chunks) -> {
          for (byte[] chunk : chunks) {
            directory.writeString(partition);
            directory.writeVarint(chunkLog.append(chunk) - startPosition);
          }
        });
    long directoryPosition = chunkLog.append(directory.toByteArray());
    chunkLog.sync();

    ByteWriter index = new ByteWriter(48);
    index.writeByte(FORMAT_VERSION);
    for (long field : new long[] {endCsn, toCsn, timeMillis, startPosition, directoryPosition}) {
      index.writeVarint(field);
    }
    long indexPosition = indexLog.append(index.toByteArray());
    indexLog.sync();
    generationsByToCsn.put(
        toCsn,
        new Generation(endCsn, toCsn, timeMillis, startPosition, directoryPosition, indexPosition));
    endCsn = toCsn;
  }

  /**
   * Returns the changes to {@code partitions} from the generation that holds {@code afterCsn + 1}
   * to the first boundary past {@code maxBytes} or {@code maxGenerationCount}, or null if that
   * generation is not in the log.
   */
  @Nullable ChangeRange read(
      List<String> partitions, long afterCsn, int maxBytes, int maxGenerationCount) {
    truncationLock.readLock().lock();
    try {
      if (afterCsn < startCsn) {
        return null;
      }
      ChangeRange range = null;
      int generationCount = 0;
      for (Generation generation : generationsByToCsn.tailMap(afterCsn, false).values()) {
        if (range == null) {
          range = new ChangeRange(generation.fromCsn());
        }
        Map<String, List<Long>> positions = readDirectory(generation);
        for (String partition : partitions) {
          for (long position : positions.getOrDefault(partition, List.of())) {
            range.addChunk(chunkLog.read(position));
          }
        }
        range.extendTo(generation.toCsn());
        if (range.getSizeBytes() >= maxBytes || ++generationCount >= maxGenerationCount) {
          break;
        }
      }
      return range;
    } finally {
      truncationLock.readLock().unlock();
    }
  }

  /** Drops the generations that exceed the retention, but never the newest. */
  public void truncate(long nowMillis) {
    Generation oldestKept = null;
    long newStartCsn = startCsn;
    for (Generation generation : generationsByToCsn.values()) {
      boolean expired =
          chunkLog.getEndPosition() - generation.startPosition() > settings.retentionBytes()
              || nowMillis - generation.timeMillis() > settings.retentionMillis();
      if (!expired || generation.toCsn() == endCsn) {
        oldestKept = generation;
        break;
      }
      newStartCsn = generation.toCsn();
    }
    if (oldestKept != null && newStartCsn != startCsn) {
      dropGenerations(newStartCsn);
      chunkLog.truncatePrefix(oldestKept.startPosition());
      indexLog.truncatePrefix(oldestKept.indexPosition());
    }
  }

  /** Empties the log, which continues after {@code csn}. */
  public void reset(long csn) {
    dropGenerations(Long.MAX_VALUE);
    indexLog.clear();
    chunkLog.clear();
    endCsn = csn;
    startCsn = csn;
  }

  @Override
  public void close() {
    indexLog.close();
    chunkLog.close();
  }

  private void dropGenerations(long throughCsn) {
    truncationLock.writeLock().lock();
    try {
      startCsn = throughCsn;
      generationsByToCsn.headMap(throughCsn, true).clear();
    } finally {
      truncationLock.writeLock().unlock();
    }
  }

  private Map<String, List<Long>> readDirectory(Generation generation) {
    ByteReader input = new ByteReader(chunkLog.read(generation.directoryPosition()));
    input.expectVersion(FORMAT_VERSION, "feed log directory");
    Map<String, List<Long>> positions = new HashMap<>();
    while (input.hasRemaining()) {
      positions
          .computeIfAbsent(input.readString(), _ -> new ArrayList<>(1))
          .add(generation.startPosition() + input.readVarint());
    }
    return positions;
  }

  /**
   * Keeps the contiguous generations that end at {@code storeCsn}; later ones are executed again.
   */
  private void recoverGenerations(long storeCsn) {
    long lastToCsn = -1;
    for (SegmentLog.Cursor cursor = indexLog.scan(indexLog.getStartPosition());
        cursor.hasNext(); ) {
      long indexPosition = cursor.getPosition();
      ByteReader input = new ByteReader(cursor.readNext());
      input.expectVersion(FORMAT_VERSION, "feed log index");
      Generation generation =
          new Generation(
              input.readVarint(),
              input.readVarint(),
              input.readVarint(),
              input.readVarint(),
              input.readVarint(),
              indexPosition);
      if (generation.toCsn() > storeCsn) {
        indexLog.truncateSuffix(indexPosition);
        break;
      }
      if (generation.fromCsn() != lastToCsn) {
        generationsByToCsn.clear();
      }
      if (generation.startPosition() >= chunkLog.getStartPosition()) {
        generationsByToCsn.put(generation.toCsn(), generation);
      }
      lastToCsn = generation.toCsn();
    }
    // Damage to the last synced chunks can pass for a torn tail. Their positions would be reused.
    if (lastToCsn != storeCsn
        || generationsByToCsn.isEmpty()
        || generationsByToCsn.lastEntry().getValue().directoryPosition()
            >= chunkLog.getEndPosition()) {
      reset(storeCsn);
    } else {
      startCsn = generationsByToCsn.firstEntry().getValue().fromCsn();
      endCsn = storeCsn;
    }
  }
}
