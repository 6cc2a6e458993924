package io.oxbow.site.log;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.LogPrefixReader;
import io.oxbow.storage.SegmentLog;
import io.oxbow.storage.SegmentLogOptions;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segments that the tentative log has dropped because their entries committed. They are kept,
 * within a quota, so that the node can resubmit the writes that a gap has lost. A segment is only
 * hard-linked. Owned by the store's loop; every call blocks on the disk.
 *
 * <p>Each truncation makes one directory, named as {@link Batch#getPath} shows. The file {@code
 * dropped-csn} has the highest CSN of a deleted one.
 */
public final class RetainedWrites {
  private static final Logger LOG = LoggerFactory.getLogger(RetainedWrites.class);

  private static final String DIRECTORY = "retained-writes";
  private static final String INCOMING_DIRECTORY = DIRECTORY + "/incoming";
  private static final String DROPPED_CSN_FILE = DIRECTORY + "/dropped-csn";
  private static final int FORMAT_VERSION = 1;
  private static final Pattern BATCH_NAME = Pattern.compile("v1(-[0-7][0-9a-f]{15}){3}");

  /** Consecutive segments, whose entries have all committed at or before {@code csn}. */
  public record Batch(long index, long csn, long sizeBytes) {
    public String getPath() {
      return "%s/v1-%016x-%016x-%016x".formatted(DIRECTORY, index, csn, sizeBytes);
    }

    static Batch parseName(String name) {
      long[] fields =
          Stream.of(name.split("-", -1))
              .skip(1)
              .mapToLong(HexFormat::fromHexDigitsToLong)
              .toArray();
      return new Batch(fields[0], fields[1], fields[2]);
    }
  }

  private static final Comparator<Batch> OLDEST_FIRST =
      Comparator.comparingLong(Batch::csn).thenComparingLong(Batch::index);

  private final Disk disk;
  private final PriorityQueue<Batch> batches = new PriorityQueue<>(OLDEST_FIRST);
  private long nextIndex;
  private int readerCount;

  /** Volatile, like {@link #droppedCsn}, because any thread may read the gauges. */
  private volatile long sizeBytes;

  private volatile long droppedCsn;

  public RetainedWrites(Disk disk) {
    this.disk = disk;
    disk.delete(INCOMING_DIRECTORY);
    disk.listFiles(DIRECTORY).stream()
        .filter(BATCH_NAME.asMatchPredicate())
        .map(Batch::parseName)
        .forEach(batches::add);
    nextIndex = batches.stream().mapToLong(Batch::index).max().orElse(-1) + 1;
    sizeBytes = batches.stream().mapToLong(Batch::sizeBytes).sum();
    try {
      byte[] stored = disk.readSmallFile(DROPPED_CSN_FILE, FORMAT_VERSION);
      droppedCsn = stored == null ? 0 : new ByteReader(stored).readVarint();
    } catch (DamagedDataException e) {
      LOG.warn("assuming that all earlier writes were dropped: {}", e.getMessage());
      droppedCsn = batches.isEmpty() ? 0 : batches.element().csn();
    }
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns a CSN after which no committed write has been dropped. */
  public long getDroppedCsn() {
    return droppedCsn;
  }

  /** Returns the batches, oldest first. They and the tentative log stay until {@link #unpin}. */
  public List<Batch> pinBatches() {
    readerCount++;
    return batches.stream().sorted(OLDEST_FIRST).toList();
  }

  public void unpin() {
    readerCount--;
  }

  boolean isPinned() {
    return readerCount > 0;
  }

  /** Durably keeps the segments of {@code log} below {@code position}; there is at least one. */
  void retainSegments(SegmentLog log, long position, long csn) {
    addIncomingBatch(csn, log.linkSegmentsBelow(position, INCOMING_DIRECTORY));
  }

  /**
   * Durably keeps the readable records of the log in {@code directory}, which a repair set aside.
   */
  public void retainSalvagedLog(String directory, long csn) {
    try (LogPrefixReader reader = new LogPrefixReader(disk, directory)) {
      retainRecords(Stream.generate(reader::readNext).takeWhile(Objects::nonNull), csn);
    }
  }

  /** Durably keeps {@code records} of a tentative log, which committed through {@code csn}. */
  public void retainRecords(Stream<byte[]> records, long csn) {
    long recordBytes;
    try (SegmentLog log =
        SegmentLog.open(disk, INCOMING_DIRECTORY, new SegmentLogOptions(Long.MAX_VALUE, 0))) {
      records.forEachOrdered(log::append);
      log.sync();
      recordBytes = log.getEndPosition() - log.getStartPosition();
    }
    addIncomingBatch(csn, recordBytes);
  }

  /** Durably records that writes through {@code csn} may be missing. */
  public void advanceDroppedCsn(long csn) {
    if (csn > droppedCsn) {
      ByteWriter output = new ByteWriter(10);
      output.writeVarint(csn);
      disk.replaceSmallFile(DROPPED_CSN_FILE, FORMAT_VERSION, output.toByteArray());
      droppedCsn = csn;
    }
  }

  /**
   * Counts as dropped the segments below {@code tailStartPosition} that were deleted without being
   * retained, as release 0.1.0 did. They precede every batch.
   */
  public void recordUnretainedSegments(long tailStartPosition) {
    if (droppedCsn == 0 && sizeBytes < tailStartPosition) {
      advanceDroppedCsn(
          batches.isEmpty() ? LogTruncator.readTruncationCsn(disk) : batches.element().csn());
    }
  }

  private void addIncomingBatch(long csn, long bytes) {
    Batch batch = new Batch(nextIndex++, csn, bytes);
    disk.rename(INCOMING_DIRECTORY, batch.getPath());
    disk.syncDirectory(DIRECTORY);
    batches.add(batch);
    addSizeBytes(bytes);
  }

  /** Deletes the oldest batches until at most {@code maxBytes} remain. */
  public void dropBatches(long maxBytes) {
    while (sizeBytes > Math.max(0, maxBytes) && !isPinned()) {
      Batch batch = batches.remove();
      advanceDroppedCsn(batch.csn());
      disk.delete(batch.getPath());
      disk.syncDirectory(DIRECTORY);
      addSizeBytes(-batch.sizeBytes());
    }
  }

  private void addSizeBytes(long bytes) {
    long sum = sizeBytes + bytes;
    sizeBytes = sum;
  }
}
