package io.oxbow.site.log;

import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.replay.memory.PageCache;
import io.oxbow.replication.BlockBuilder;
import io.oxbow.replication.Entry;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Invariants;
import io.oxbow.storage.GroupCommit;
import io.oxbow.storage.SegmentLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The entries that have not committed yet: on disk in arrival order, and indexed in paged memory by
 * origin and timestamp. Owned by the main loop.
 *
 * <p>Arrival order is causal, so whatever prefix survives a crash has the prefix property.
 */
public final class TentativeLog {
  /** Until release 0.6.0, a record of version 2 ended with a CSN, which nothing reads any more. */
  private static final int FORMAT_VERSION = 2;

  private static final int TIMESTAMP = 0;
  private static final int POSITION = 1;
  private static final int WRITES_BEFORE = 2;
  private static final int SITE_WRITES_BEFORE = 3;

  /** The weight of one sync in the moving mean of their latency. */
  private static final double SYNC_LATENCY_WEIGHT = 1.0 / 16;

  /** Bounds one sample, so that a single stall does not outlast itself in the mean. */
  private static final double MAX_SYNC_SAMPLE_MILLIS = 30;

  private final SegmentLog log;
  private final String siteName;
  private final PageCache pages;
  private final Clock clock;
  private final GroupCommit groupCommit;
  private final Runnable onDurable;
  private final Map<Long, Origin> origins = new TreeMap<>();
  private final ArrayDeque<SyncMark> syncMarks = new ArrayDeque<>();
  private final RecentRecords<Entry> recentEntries = new RecentRecords<>();
  private VersionVector receivedVector = VersionVector.EMPTY;
  private VersionVector durableVector = VersionVector.EMPTY;
  private long markedPosition;
  private long lastTimestamp;
  private long writeCount;
  private long oldestAcceptTimeMillis;
  private double syncMillis;
  private @Nullable Entry lastReadEntry;
  private List<Write> lastReadWrites = List.of();

  /**
   * One origin's entries: a row of timestamp, log position, earlier writes and earlier writes of
   * this site for each. An origin also logs copies of a peer site's writes, with new predictions.
   */
  private static final class Origin {
    final LongTable entries;
    long totalWriteCount;
    long totalSiteWriteCount;

    Origin(PageCache pages) {
      entries = new LongTable(pages, 4);
    }

    long countWritesFrom(int row) {
      return row == entries.size() ? 0 : totalWriteCount - entries.get(row, WRITES_BEFORE);
    }
  }

  /** The vector that is durable once the log is, up to {@code position}. */
  private record SyncMark(long position, VersionVector vector, long requestNanos) {}

  /** Indexes the entries of {@code log} that {@code committed} does not cover. */
  public TentativeLog(
      SegmentLog log,
      String siteName,
      PageCache pages,
      VersionVector committed,
      Clock clock,
      Executor syncLoop,
      EventLoop mainLoop,
      Runnable onDurable) {
    this.log = log;
    this.siteName = siteName;
    this.pages = pages;
    this.clock = clock;
    this.onDurable = onDurable;
    this.groupCommit = new GroupCommit(log, syncLoop, mainLoop, this::handleDurable);
    for (SegmentLog.Cursor cursor = log.scan(log.getStartPosition()); cursor.hasNext(); ) {
      long position = cursor.getPosition();
      Entry entry = decodeEntry(cursor.readNext());
      if (!committed.covers(entry.originId(), entry.timestamp())) {
        indexEntry(entry, position);
      }
    }
    readOldestAcceptTime();
    durableVector = receivedVector;
    markedPosition = log.getEndPosition();
  }

  /** Returns the vector of the entries held. It names only origins that have some. */
  public VersionVector getReceivedVector() {
    return receivedVector;
  }

  public VersionVector getDurableVector() {
    return durableVector;
  }

  /** Returns the node's Lamport clock: the highest timestamp that it has held. */
  public long getLastTimestamp() {
    return lastTimestamp;
  }

  public long getWriteCount() {
    return writeCount;
  }

  public long getSizeBytes() {
    return log.getEndPosition() - getFirstPosition();
  }

  /** Returns the recent mean time from {@link #requestSync} until the loop learns of the sync. */
  public double getSyncMillis() {
    return syncMillis;
  }

  public long getUnsyncedBytes() {
    return log.getUnsyncedBytes();
  }

  /** Appends the next entry of its origin. It becomes durable after {@link #requestSync}. */
  public void appendEntry(Entry entry) {
    byte[] record = encodeRecord(entry);
    long position = log.append(record);
    boolean isFirstOfOrigin = !origins.containsKey(entry.originId());
    indexEntry(entry, position);
    // The entry may be a slice of a whole block, which the cache must not retain.
    recentEntries.addRecord(position, decodeEntry(record));
    if (isFirstOfOrigin) {
      readOldestAcceptTime();
    }
  }

  public void requestSync() {
    if (markedPosition < log.getEndPosition()) {
      markedPosition = log.getEndPosition();
      syncMarks.add(new SyncMark(markedPosition, receivedVector, clock.getMonotonicNanos()));
      groupCommit.requestSync();
    }
  }

  /** Returns the first entry in tentative order that {@code cursor} does not cover. */
  public @Nullable Entry readEntryAfter(VersionVector cursor) {
    long firstTimestamp = Long.MAX_VALUE;
    long firstPosition = -1;
    for (Map.Entry<Long, Origin> origin : origins.entrySet()) {
      LongTable entries = origin.getValue().entries;
      int row = entries.findRowAfter(cursor.getTimestamp(origin.getKey()));
      if (row < entries.size() && entries.get(row, TIMESTAMP) < firstTimestamp) {
        firstTimestamp = entries.get(row, TIMESTAMP);
        firstPosition = entries.get(row, POSITION);
      }
    }
    return firstPosition < 0 ? null : readEntryAt(firstPosition);
  }

  /** Adds the entries after {@code cursor} to {@code block}, up to about {@code targetBytes}. */
  public void fillBlock(BlockBuilder block, VersionVector cursor, long targetBytes) {
    List<Entry> entries = new ArrayList<>();
    VersionVector position = cursor;
    long byteCount = 0;
    for (Entry entry; byteCount < targetBytes && (entry = readEntryAfter(position)) != null; ) {
      entries.add(entry);
      byteCount += Long.BYTES + entry.getBodyLength();
      position = position.advance(entry.originId(), entry.timestamp());
    }
    block.addEntries(entries);
  }

  public boolean holdsWrite(Stamp stamp) {
    Origin origin = origins.get(stamp.originId());
    return origin != null && origin.entries.findRow(stamp.timestamp()) >= 0;
  }

  public Write readWrite(Stamp stamp) {
    if (lastReadEntry == null
        || lastReadEntry.originId() != stamp.originId()
        || lastReadEntry.timestamp() != stamp.timestamp()) {
      LongTable entries = Objects.requireNonNull(origins.get(stamp.originId())).entries;
      int row = entries.findRow(stamp.timestamp());
      Invariants.check(row >= 0, "the tentative log lacks %s", stamp);
      lastReadEntry = readEntryAt(entries.get(row, POSITION));
      lastReadWrites = lastReadEntry.decodeWrites();
    }
    return lastReadWrites.get(stamp.index());
  }

  /** Returns the wall-clock accept time of the first write, or 0 if the tail is empty. */
  public long getOldestAcceptTimeMillis() {
    return oldestAcceptTimeMillis;
  }

  /** Runs whenever the first entry may have changed, so that a status request reads no disk. */
  private void readOldestAcceptTime() {
    Entry oldest = readEntryAfter(VersionVector.EMPTY);
    oldestAcceptTimeMillis = oldest == null ? 0 : oldest.decodeFirstWrite().getAcceptTimeMillis();
  }

  /** Counts the writes that the nodes of this node's site accepted. */
  public long countSiteWrites() {
    return origins.values().stream()
        .mapToLong(origin -> origin.totalSiteWriteCount - origin.entries.get(0, SITE_WRITES_BEFORE))
        .sum();
  }

  public long countWritesAfter(VersionVector cursor) {
    long count = 0;
    for (Map.Entry<Long, Origin> element : origins.entrySet()) {
      Origin origin = element.getValue();
      count +=
          origin.countWritesFrom(
              origin.entries.findRowAfter(cursor.getTimestamp(element.getKey())));
    }
    return count;
  }

  /** Returns the maximum of {@code vectors}, for the origins that have entries here. */
  public VersionVector mergeHeldOrigins(VersionVector... vectors) {
    VersionVector merged = VersionVector.EMPTY;
    for (int index = 0; index < receivedVector.size(); index++) {
      long originId = receivedVector.getOriginIdAt(index);
      long timestamp = 0;
      for (VersionVector vector : vectors) {
        timestamp = Math.max(timestamp, vector.getTimestamp(originId));
      }
      merged = merged.advance(originId, timestamp);
    }
    return merged;
  }

  /** Forgets the entries that {@code committed} covers. Their verdicts must be durable here. */
  public void removeCommitted(VersionVector committed) {
    long previousWriteCount = writeCount;
    origins
        .entrySet()
        .removeIf(
            element -> {
              Origin origin = element.getValue();
              int rowCount = origin.entries.findRowAfter(committed.getTimestamp(element.getKey()));
              writeCount -= origin.countWritesFrom(0) - origin.countWritesFrom(rowCount);
              origin.entries.removeFirstRows(rowCount);
              return origin.entries.isEmpty();
            });
    receivedVector = receivedVector.subtract(committed);
    durableVector = durableVector.subtract(committed);
    if (writeCount < previousWriteCount) {
      readOldestAcceptTime();
    }
  }

  /** Deletes the segments that hold only committed entries. */
  public void truncate(LogTruncator truncator) {
    truncator.truncatePrefix(log, getFirstPosition());
  }

  private Entry readEntryAt(long position) {
    Entry recent = recentEntries.findRecord(position);
    return recent != null ? recent : decodeEntry(log.read(position));
  }

  private long getFirstPosition() {
    long position = log.getEndPosition();
    for (Origin origin : origins.values()) {
      position = Math.min(position, origin.entries.get(0, POSITION));
    }
    return position;
  }

  private void indexEntry(Entry entry, long position) {
    if (receivedVector.covers(entry.originId(), entry.timestamp())) {
      Invariants.check(false, "%s is already in %s", entry.getStamp(0), receivedVector);
    }
    Origin origin = origins.computeIfAbsent(entry.originId(), _ -> new Origin(pages));
    origin.entries.appendRow(
        entry.timestamp(), position, origin.totalWriteCount, origin.totalSiteWriteCount);
    for (Write write : entry.decodeWrites()) {
      origin.totalSiteWriteCount += write.getSite().equals(siteName) ? 1 : 0;
    }
    origin.totalWriteCount += entry.writeCount();
    writeCount += entry.writeCount();
    receivedVector = receivedVector.advance(entry.originId(), entry.timestamp());
    lastTimestamp = Math.max(lastTimestamp, entry.timestamp());
  }

  private void handleDurable(long position) {
    while (!syncMarks.isEmpty() && syncMarks.getFirst().position() <= position) {
      SyncMark mark = syncMarks.removeFirst();
      durableVector = mark.vector();
      double sampleMillis = (clock.getMonotonicNanos() - mark.requestNanos()) / 1e6;
      syncMillis +=
          SYNC_LATENCY_WEIGHT * (Math.min(sampleMillis, MAX_SYNC_SAMPLE_MILLIS) - syncMillis);
    }
    onDurable.run();
  }

  public static byte[] encodeRecord(Entry entry) {
    ByteWriter output =
        new ByteWriter(
            1
                + Long.BYTES
                + ByteWriter.computeVarintLength(entry.timestamp())
                + entry.getBodyLength());
    output.writeByte(FORMAT_VERSION);
    output.writeLong(entry.originId());
    output.writeVarint(entry.timestamp());
    entry.writeBody(output);

    return output.getBuffer();
  }

  public static Entry decodeEntry(byte[] record) {
    ByteReader input = new ByteReader(record);
    var _ = input.readVersion(FORMAT_VERSION, "tentative log record");
    return Entry.readBody(input.readLong(), input.readVarint(), input);
  }
}
