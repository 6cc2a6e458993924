package io.oxbow.site.log;

import com.google.protobuf.InvalidProtocolBufferException;
import io.oxbow.replay.memory.PageCache;
import io.oxbow.replication.wire.Frame;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.runtime.RetentionClock;
import io.oxbow.storage.GroupCommit;
import io.oxbow.storage.SegmentLog;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The frames that a site node has received. It is the write-ahead log of the committed store, and
 * the source for lagging peers and the change feed. Owned by the main loop.
 *
 * <p>The indexed frames are contiguous. After a snapshot the index starts anew; earlier records
 * stay in the files until truncation, and recovery skips them.
 */
public final class CommitLog {
  private static final int FORMAT_VERSION = 1;

  private static final int TO_CSN = 0;
  private static final int POSITION = 1;
  private static final int RECEIVE_TIME = 2;

  private final SegmentLog log;
  private final UnprotectedMark storedMark;
  private final RetentionClock clock;
  private final GroupCommit groupCommit;
  private final Runnable onDurable;
  private final LongTable frames;
  private final RecentRecords<Frame> recentFrames = new RecentRecords<>();
  private Position position;
  private long startCsn;
  private long durableCsn;
  private OptionalLong unprotectedAfterCsn = OptionalLong.empty();

  /** Indexes the frames of {@code log} that lead up to, or continue, {@code storePosition}. */
  public CommitLog(
      SegmentLog log,
      UnprotectedMark storedMark,
      PageCache pages,
      Position storePosition,
      Clock clock,
      Executor syncLoop,
      EventLoop mainLoop,
      Runnable onDurable) {
    this.log = log;
    this.storedMark = storedMark;
    frames = new LongTable(pages, 3);

    this.onDurable = onDurable;
    this.groupCommit = new GroupCommit(log, syncLoop, mainLoop, this::handleDurable);
    this.position = storePosition;
    recoverIndex();
    this.clock =
        new RetentionClock(
            clock, frames.isEmpty() ? 0 : frames.get(frames.size() - 1, RECEIVE_TIME));
  }

  /** Returns the position that the store has once it has applied every received frame. */
  public Position getPosition() {
    return position;
  }

  public long getCsn() {
    return position.getCsn();
  }

  public long getDurableCsn() {
    return durableCsn;
  }

  /** Returns the lowest CSN from which the retained frames continue. */
  public long getStartCsn() {
    return startCsn;
  }

  /** Returns the age of the oldest retained frame. */
  public long getCoveredMillis() {
    return frames.isEmpty() ? 0 : clock.getMillis() - frames.get(0, RECEIVE_TIME);
  }

  /** Returns the CSN after which the witnesses may lack commits, as of the latest frame. */
  public OptionalLong getUnprotectedAfterCsn() {
    return storedMark.combineWith(unprotectedAfterCsn);
  }

  /** Takes that CSN from a snapshot or a query's reply, whose verdicts are ahead of the frames. */
  public void markUnprotected(long afterCsn, Runnable onDurable) {
    storedMark.markAfter(afterCsn, onDurable);
  }

  public long getSizeBytes() {
    return log.getSizeBytes();
  }

  public long countBytesAfter(long csn) {
    return log.getEndPosition() - findPositionAfter(csn);
  }

  /**
   * Appends {@code frame} and starts its sync. A frame that brings nothing new is ignored.
   *
   * @return false if the frame would leave a gap
   */
  public boolean appendFrame(Frame frame) {
    if (frame.getFromCsn() > getCsn()) {
      return false;
    }
    if (frame.getToCsn() >= getCsn()) {
      unprotectedAfterCsn = findUnprotectedCsn(frame);
      storedMark.recordProtectedCsn(
          Math.min(frame.getToCsn(), unprotectedAfterCsn.orElse(Long.MAX_VALUE)));
    }
    if (frame.getToCsn() > getCsn()) {
      long nowMillis = clock.getMillis();
      ByteWriter output = new ByteWriter(frame.getSerializedSize() + 48);
      output.writeByte(FORMAT_VERSION);
      output.writeLong(position.getHistoryId());
      output.writeVarint(position.getSubscriptionVersion());
      output.writeVarint(nowMillis);
      Frame stored =
          frame.getFromCsn() == getCsn() ? frame : frame.toBuilder().setFromCsn(getCsn()).build();
      output.writeBytes(stored.toByteArray());
      long logPosition = log.append(output.toByteArray());
      indexFrame(frame.getToCsn(), logPosition, nowMillis);
      recentFrames.addRecord(logPosition, stored);
      position = position.toBuilder().setCsn(frame.getToCsn()).build();
      groupCommit.requestSync();
    }
    return true;
  }

  /** Returns the frame that continues from {@code csn}, or null if none is retained. */
  public @Nullable Frame readFrameAfter(long csn) {
    if (csn < startCsn || csn >= getCsn()) {
      return null;
    }
    long logPosition = findPositionAfter(csn);
    Frame recent = recentFrames.findRecord(logPosition);
    return recent != null ? recent : decodeRecord(log.read(logPosition)).frame();
  }

  /** Continues from an installed snapshot, which is durable in the store. */
  public void restartAt(Position snapshotPosition) {
    frames.removeFirstRows(frames.size());
    position = snapshotPosition;
    startCsn = snapshotPosition.getCsn();
    durableCsn = startCsn;
  }

  /** Returns the CSN through which frames are beyond the size or the age to retain. */
  public long findExpiredCsn(long retentionBytes, long retentionMillis) {
    long oldestTimeMillis = clock.getMillis() - retentionMillis;
    long oldestPosition = log.getEndPosition() - retentionBytes;
    int row =
        Math.max(
            frames.findRowAfter(POSITION, oldestPosition - 1),
            frames.findRowAfter(RECEIVE_TIME, oldestTimeMillis - 1));
    return row == 0 ? startCsn : frames.get(row - 1, TO_CSN);
  }

  /** Drops the frames through {@code csn}, which must be durable in the store. */
  public void truncateThrough(long csn, LogTruncator truncator) {
    int rowCount = frames.findRowAfter(csn);
    if (rowCount > 0) {
      startCsn = frames.get(rowCount - 1, TO_CSN);
      frames.removeFirstRows(rowCount);
    }
    truncator.truncatePrefix(log, findPositionAfter(startCsn));
  }

  private long findPositionAfter(long csn) {
    int row = frames.findRowAfter(csn);
    return row == frames.size() ? log.getEndPosition() : frames.get(row, POSITION);
  }

  private void indexFrame(long toCsn, long logPosition, long receiveTimeMillis) {
    frames.appendRow(toCsn, logPosition, receiveTimeMillis);
  }

  private void handleDurable(long durablePosition) {
    int row = frames.findRowAfter(durableCsn);
    while (row < frames.size() && frames.get(row, POSITION) < durablePosition) {
      durableCsn = frames.get(row++, TO_CSN);
    }
    onDurable.run();
  }

  private void recoverIndex() {
    long lastCsn = -1;
    for (SegmentLog.Cursor cursor = log.scan(log.getStartPosition()); cursor.hasNext(); ) {
      long logPosition = cursor.getPosition();
      LogRecord record = decodeRecord(cursor.readNext());
      if (record.historyId() != position.getHistoryId()
          || record.subscriptionVersion() != position.getSubscriptionVersion()) {
        continue;
      }
      if (record.frame().getFromCsn() != lastCsn) {
        frames.removeFirstRows(frames.size());
        startCsn = record.frame().getFromCsn();
      }
      lastCsn = record.frame().getToCsn();
      unprotectedAfterCsn = findUnprotectedCsn(record.frame());
      indexFrame(lastCsn, logPosition, record.receiveTimeMillis());
    }
    if (lastCsn < getCsn() || startCsn > getCsn()) {
      restartAt(position);
    } else {
      position = position.toBuilder().setCsn(lastCsn).build();
      durableCsn = lastCsn;
    }
  }

  private static OptionalLong findUnprotectedCsn(Frame frame) {
    return frame.hasUnprotectedAfterCsn()
        ? OptionalLong.of(frame.getUnprotectedAfterCsn())
        : OptionalLong.empty();
  }

  private record LogRecord(
      long historyId, long subscriptionVersion, long receiveTimeMillis, Frame frame) {}

  private static LogRecord decodeRecord(byte[] record) {
    ByteReader input = new ByteReader(record);
    input.expectVersion(FORMAT_VERSION, "commit log record");
    long historyId = input.readLong();
    long subscriptionVersion = input.readVarint();
    long receiveTimeMillis = input.readVarint();
    int length = input.readLength();
    try {
      Frame frame = Frame.parser().parseFrom(record, input.skip(length), length);
      return new LogRecord(historyId, subscriptionVersion, receiveTimeMillis, frame);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("commit log record holds no frame", e);
    }
  }
}
