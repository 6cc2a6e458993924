package io.oxbow.storage;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.Invariants;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An append-only log of checksummed records, in segment files. A record's position is its byte
 * offset in the whole log, so positions grow and survive restarts and prefix truncation.
 *
 * <p>Any thread may call any method. {@link #append} only queues a record, and never waits for the
 * disk. {@link #sync} writes what is queued; an event loop has {@link GroupCommit} call it on
 * another loop. The owner bounds the queue by {@link #getUnsyncedBytes}. After an I/O error, every
 * later change fails, because the kernel may have dropped the dirty pages.
 */
public final class SegmentLog implements AutoCloseable {
  public static final int MAX_RECORD_BYTES = 256 << 20;

  private static final Pattern SEGMENT_NAME = Pattern.compile("[0-7][0-9a-f]{15}\\.log");
  private static final int POINT_READ_AHEAD_BYTES = 1 << 10;
  private static final int SCAN_READ_AHEAD_BYTES = 64 << 10;
  private static final int WRITE_BUFFER_BYTES = 256 << 10;

  /** For larger syncs, writing every byte twice costs more than journaling the file size. */
  private static final int MAX_PREWRITTEN_SYNC_BYTES = 32 << 10;

  private final Disk disk;
  private final String directory;
  private final SegmentLogOptions options;
  private final LastSegmentMarker lastSegmentMarker;
  private final ConcurrentNavigableMap<Long, Segment> segments = new ConcurrentSkipListMap<>();

  /** Serializes deletions of the first segments, which must not delay a sync. It is taken first. */
  private final Object prefixLock = new Object();

  /** Serializes other changes to the files. It is taken before the two locks below. */
  private final Object writeLock = new Object();

  /** Keeps a segment from being closed or shortened during a read. */
  private final ReadWriteLock removalLock = new ReentrantReadWriteLock();

  /** The unsynced records by position. Its monitor is never held during I/O. */
  private final NavigableMap<Long, byte[]> queue = new TreeMap<>();

  private volatile long endPosition;
  private volatile long durablePosition;
  private boolean failed;
  private boolean closed;

  private SegmentLog(Disk disk, String directory, SegmentLogOptions options) {
    this.disk = disk;
    this.directory = directory;
    this.options = options;
    lastSegmentMarker = new LastSegmentMarker(disk, directory);
  }

  /**
   * Opens or creates the log in {@code directory}, and truncates a torn tail. It verifies the last
   * segment and the headers of the others, whose records are verified when they are read.
   *
   * @throws DamagedDataException if synced data is invalid or missing
   */
  public static SegmentLog open(Disk disk, String directory, SegmentLogOptions options) {
    SegmentLog log = new SegmentLog(disk, directory, options);
    try {
      log.recoverSegments();
    } catch (RuntimeException e) {
      log.close();
      throw e;
    }
    return log;
  }

  /** Returns the position that follows {@code record}, which is at {@code position}. */
  public static long getNextPosition(long position, byte[] record) {
    return position + Segment.RECORD_HEADER_BYTES + record.length;
  }

  /** Queues {@code record}, which must not be modified afterwards, and returns its position. */
  @CanIgnoreReturnValue
  public long append(byte[] record) {
    if (record.length > MAX_RECORD_BYTES) {
      throw new IllegalArgumentException(
          "record of " + record.length + " bytes exceeds the limit of " + MAX_RECORD_BYTES);
    }
    synchronized (queue) {
      long position = endPosition;
      queue.put(position, record);
      endPosition = getNextPosition(position, record);
      return position;
    }
  }

  /** Returns the position of the first retained record. */
  public long getStartPosition() {
    return segments.firstKey();
  }

  /** Returns the position at which each segment starts, in order. The last may hold no record. */
  public List<Long> listSegmentPositions() {
    return List.copyOf(segments.keySet());
  }

  /** Returns the position that the next record will get. */
  public long getEndPosition() {
    return endPosition;
  }

  /** Returns the position below which every record is durable. */
  public long getDurablePosition() {
    return durablePosition;
  }

  public long getSizeBytes() {
    long startPosition = getStartPosition();
    return endPosition - startPosition;
  }

  public long getUnsyncedBytes() {
    synchronized (queue) {
      return endPosition - durablePosition;
    }
  }

  /** Blocks until the records appended so far are durable. */
  public void sync() {
    sync(() -> {});
  }

  /** Calls {@code onDurable} before the upkeep that follows a sync, so that no reply awaits it. */
  void sync(Runnable onDurable) {
    changeFiles(
        () -> {
          long syncedBytes = syncQueue();
          onDurable.run();
          if (syncedBytes > 0 && syncedBytes <= MAX_PREWRITTEN_SYNC_BYTES) {
            getLastSegment().prewriteZeros(options.maxPrewriteBytes());
          }
        });
  }

  /**
   * Returns the record at {@code position}, synced or not. The caller must not modify it.
   *
   * @throws DamagedDataException if it does not match its checksum
   * @throws IllegalArgumentException if {@code position} has been truncated
   */
  public byte[] read(long position) {
    return readRecord(position, new SegmentReader(POINT_READ_AHEAD_BYTES));
  }

  /** Returns a cursor before the record at {@code position}, which may be the end position. */
  public Cursor scan(long position) {
    return new Cursor(position);
  }

  /** Returns whether {@link #truncatePrefix} would delete a segment. */
  public boolean hasSegmentBelow(long position) {
    Long secondPosition = segments.higherKey(getStartPosition());
    return secondPosition != null && secondPosition <= position;
  }

  /** Deletes the segments that lie wholly below {@code position}, but never the last. It blocks. */
  public void truncatePrefix(long position) {
    synchronized (prefixLock) {
      for (Segment segment; (segment = removeFirstSegmentBelow(position)) != null; ) {
        try {
          deleteFile(segment);
        } catch (RuntimeException e) {
          synchronized (writeLock) {
            failed = true;
          }
          throw e;
        }
      }
    }
  }

  /**
   * Removes the record at {@code position} and all later ones, and blocks until that is durable. No
   * append may run concurrently, and open cursors become invalid.
   */
  public void truncateSuffix(long position) {
    if (position == endPosition) {
      return;
    }
    // Throws unless a record starts there.
    var _ = read(position);
    changeFiles(
        () -> {
          if (position < durablePosition) {
            if (getLastSegment().getStartPosition() > position) {
              lastSegmentMarker.setPosition(Objects.requireNonNull(segments.floorKey(position)));
              disk.syncDirectory(directory);
            }
            while (getLastSegment().getStartPosition() > position) {
              Segment segment = getLastSegment();
              removeSegment(segment);
              deleteFile(segment);
            }
            runWithoutReaders(() -> getLastSegment().truncate(position));
          }
          synchronized (queue) {
            queue.tailMap(position).clear();
            endPosition = position;
            durablePosition = Math.min(durablePosition, position);
          }
        });
  }

  /** Removes all records, and blocks. Positions go on growing. A crash may leave a suffix. */
  public void clear() {
    rollSegment();
    truncatePrefix(getLastSegment().getStartPosition());
  }

  /**
   * Durably links the segments with the records from {@code position} on into {@link
   * ExportedSegments}, which later appends do not change. No truncation may run concurrently.
   */
  public void exportSegments(String pathPrefix, long position) {
    rollSegment();
    long firstPosition = segments.floorKey(Math.max(position, getStartPosition()));
    for (Segment segment : segments.subMap(firstPosition, segments.lastKey()).values()) {
      disk.linkFile(
          segment.getPath(), ExportedSegments.getPath(pathPrefix, segment.getStartPosition()));
    }
    disk.syncDirectory(Disk.getParent(pathPrefix));
  }

  /**
   * Durably links the segments that {@link #truncatePrefix} would delete into {@code target}, and
   * returns their size. No truncation may run concurrently.
   */
  public long linkSegmentsBelow(long position, String target) {
    long linkedEnd = Objects.requireNonNull(segments.floorKey(position));
    for (Segment segment : segments.headMap(linkedEnd).values()) {
      disk.linkFile(segment.getPath(), getSegmentPath(target, segment.getStartPosition()));
    }
    disk.syncDirectory(target);
    return linkedEnd - getStartPosition();
  }

  /** Closes the files without syncing. A later {@link #sync} does nothing. */
  @Override
  public void close() {
    synchronized (prefixLock) {
      synchronized (writeLock) {
        closed = true;
        runWithoutReaders(() -> segments.values().forEach(Segment::close));
      }
    }
  }

  static boolean isSegmentName(String name) {
    return SEGMENT_NAME.matcher(name).matches();
  }

  static long parseStartPosition(String segmentName) {
    return HexFormat.fromHexDigitsToLong(segmentName, 0, segmentName.indexOf('.'));
  }

  /** Syncs the queued records, and leaves the last segment empty. It blocks. */
  private void rollSegment() {
    changeFiles(
        () -> {
          syncQueue();
          if (getLastSegment().getStartPosition() < durablePosition) {
            startSegment();
          }
        });
  }

  private void recoverSegments() {
    for (String name : disk.listFiles(directory)) {
      if (isSegmentName(name)) {
        long position = parseStartPosition(name);
        segments.put(position, Segment.open(disk, getSegmentPath(position), position));
      } else if (name.endsWith(".log.tmp")) {
        disk.delete(directory + "/" + name);
      } else {
        lastSegmentMarker.loadPosition(name);
      }
    }
    lastSegmentMarker.checkLastSegment(segments.isEmpty() ? -1 : segments.lastKey());
    if (segments.isEmpty()) {
      segments.put(0L, Segment.create(disk, getSegmentPath(0), 0));
      return;
    }
    // After a process crash, the last segment's name may be in the page cache only.
    disk.syncDirectory(directory);
    for (Segment segment : segments.values()) {
      Long nextStartPosition = segments.higherKey(segment.getStartPosition());
      if (nextStartPosition == null) {
        segment.recoverTail(SCAN_READ_AHEAD_BYTES);
      } else {
        segment.recoverFinished(nextStartPosition);
      }
    }
    lastSegmentMarker.setPosition(getLastSegment().getStartPosition());
    durablePosition = getLastSegment().getEndPosition();
    endPosition = durablePosition;
  }

  @CanIgnoreReturnValue
  private long syncQueue() {
    List<byte[]> records;
    long queuedBytes;
    synchronized (queue) {
      records = new ArrayList<>(queue.values());
      queuedBytes = endPosition - durablePosition;
    }
    if (!records.isEmpty()) {
      writeAndSyncRecords(records, queuedBytes);
      synchronized (queue) {
        durablePosition = getLastSegment().getEndPosition();
        queue.headMap(durablePosition).clear();
      }
    }
    return queuedBytes;
  }

  private void writeAndSyncRecords(List<byte[]> records, long totalBytes) {
    ByteWriter output =
        new ByteWriter((int) Math.min(totalBytes, WRITE_BUFFER_BYTES) + Segment.TRAILER_BYTES);
    Segment segment = getLastSegment();
    long position = durablePosition;
    for (byte[] record : records) {
      boolean segmentFull = position - segment.getStartPosition() >= options.segmentBytes();
      if (segmentFull || output.getLength() >= WRITE_BUFFER_BYTES) {
        segment.write(output);
        output.truncate(0);
      }
      if (segmentFull) {
        startSegment();
        segment = getLastSegment();
      }
      Segment.encodeRecord(position, record, output);
      position = getNextPosition(position, record);
    }
    segment.writeAndSync(output);
  }

  /** Finishes the last segment first, so that only the last one can ever be torn. */
  private void startSegment() {
    getLastSegment().finish();
    long position = getLastSegment().getEndPosition();
    segments.put(position, Segment.create(disk, getSegmentPath(position), position));
    lastSegmentMarker.setPosition(position);
  }

  private @Nullable Segment removeFirstSegmentBelow(long position) {
    synchronized (writeLock) {
      Segment segment = getFirstSegment();
      if (!checkWritable() || segments.size() == 1 || segment.getEndPosition() > position) {
        return null;
      }
      removeSegment(segment);
      return segment;
    }
  }

  private void removeSegment(Segment segment) {
    runWithoutReaders(() -> segments.remove(segment.getStartPosition()));
  }

  /** Syncs each deletion before the next, so that a crash never leaves a gap between segments. */
  private void deleteFile(Segment segment) {
    segment.close();
    disk.delete(segment.getPath());
    disk.syncDirectory(directory);
  }

  private byte[] readRecord(long position, SegmentReader reader) {
    if (position >= durablePosition) {
      synchronized (queue) {
        if (position >= durablePosition) {
          byte[] record = queue.get(position);
          if (record == null) {
            throw createPositionError(position);
          }
          return record;
        }
      }
    }
    Lock lock = removalLock.readLock();
    lock.lock();
    try {
      Map.Entry<Long, Segment> entry = segments.floorEntry(position);
      if (entry == null) {
        throw createPositionError(position);
      }
      byte[] record = reader.readRecord(entry.getValue(), position);
      if (record == null) {
        throw entry.getValue().createDamageError("has an invalid record at position " + position);
      }
      return record;
    } finally {
      lock.unlock();
    }
  }

  private void changeFiles(Runnable change) {
    synchronized (writeLock) {
      if (!checkWritable()) {
        return;
      }
      try {
        change.run();
      } catch (RuntimeException e) {
        failed = true;
        throw e;
      }
    }
  }

  /** Returns false if the log is closed, and throws if it has failed. */
  private boolean checkWritable() {
    Invariants.check(closed || !failed, "log %s is used after an I/O error", directory);
    return !closed;
  }

  private void runWithoutReaders(Runnable action) {
    Lock lock = removalLock.writeLock();
    lock.lock();
    try {
      action.run();
    } finally {
      lock.unlock();
    }
  }

  private Segment getFirstSegment() {
    return segments.firstEntry().getValue();
  }

  private Segment getLastSegment() {
    return segments.lastEntry().getValue();
  }

  private String getSegmentPath(long startPosition) {
    return getSegmentPath(directory, startPosition);
  }

  static String getSegmentPath(String directory, long startPosition) {
    return directory + "/" + HexFormat.of().toHexDigits(startPosition) + ".log";
  }

  private IllegalArgumentException createPositionError(long position) {
    return new IllegalArgumentException(
        "log %s holds positions [%d, %d), and no record at %d"
            .formatted(directory, getStartPosition(), endPosition, position));
  }

  /** Reads records in order, including ones appended later. One thread at a time uses it. */
  public final class Cursor {
    private final SegmentReader reader = new SegmentReader(SCAN_READ_AHEAD_BYTES);
    private long position;

    private Cursor(long position) {
      this.position = position;
    }

    public boolean hasNext() {
      return position < endPosition;
    }

    /** Returns the position of the record that {@link #readNext} returns. */
    public long getPosition() {
      return position;
    }

    /** Returns the next record, with the failures of {@link SegmentLog#read}. */
    public byte[] readNext() {
      byte[] record = readRecord(position, reader);
      position = getNextPosition(position, record);
      return record;
    }
  }
}
