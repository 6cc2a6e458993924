package io.oxbow.bench.commit;

import io.oxbow.bench.commit.BlockSource.StampedBlock;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.replication.BlockBuilder;
import io.oxbow.replication.Entry;
import io.oxbow.replication.wire.SiteReport;
import io.oxbow.site.uplink.UploadSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A stand-in's writes without a verdict, as blocks, and its committed position. Owned by the site's
 * loop; any thread may read the CSN and the committed timestamp.
 */
final class StandInTail implements UploadSource {
  private final long originId;
  private final Deque<StampedBlock> sentBlocks = new ArrayDeque<>();
  private final Deque<StampedBlock> unsentBlocks = new ArrayDeque<>();

  /** The live entries that the next block will have. */
  private @Nullable BlockBuilder openBlock;

  private long historyId;
  private long unsentWriteCount;
  private long writeCount;
  private volatile long committedTimestamp;
  private volatile long csn;

  StandInTail(long originId) {
    this.originId = originId;
  }

  long getCommittedTimestamp() {
    return committedTimestamp;
  }

  long getCsn() {
    return csn;
  }

  void setCsn(long csn) {
    this.csn = csn;
  }

  void setHistoryId(long historyId) {
    this.historyId = historyId;
  }

  void addBlock(StampedBlock added) {
    unsentBlocks.add(added);
    countWrites(added.block().getWriteCount());
  }

  void addEntry(Entry entry) {
    if (openBlock == null) {
      openBlock = BlockSource.startBlock(originId, entry.timestamp() - 1, 0);
    }
    openBlock.addEntry(entry);
    countWrites(entry.writeCount());
    if (openBlock.getRawBytes() >= BlockSource.BLOCK_BYTES) {
      closeBlock();
    }
  }

  void markCommitted(long timestamp) {
    committedTimestamp = timestamp;
    while (!sentBlocks.isEmpty() && sentBlocks.getFirst().timestamp() <= timestamp) {
      writeCount -= sentBlocks.removeFirst().block().getWriteCount();
    }
  }

  @Override
  public long getHistoryId() {
    return historyId;
  }

  @Override
  public void restartUpload(VersionVector leaderVector) {
    long resumeTimestamp = leaderVector.getTimestamp(originId);
    while (!sentBlocks.isEmpty() && sentBlocks.getLast().timestamp() > resumeTimestamp) {
      unsentBlocks.addFirst(sentBlocks.removeLast());
      unsentWriteCount += unsentBlocks.getFirst().block().getWriteCount();
    }
  }

  @Override
  public boolean hasUnsentWrites() {
    return unsentWriteCount > 0;
  }

  @Override
  public PendingBlock takeBlock(int maxRawBytes) {
    if (unsentBlocks.isEmpty()) {
      closeBlock();
    }
    StampedBlock next = unsentBlocks.removeFirst();
    sentBlocks.add(next);
    unsentWriteCount -= next.block().getWriteCount();
    return new PendingBlock(
        next.block().getRawBytes(), next.block().getWriteCount(), unsentWriteCount, next::block);
  }

  @Override
  public long countUnsentWrites() {
    return unsentWriteCount;
  }

  @Override
  public SiteReport createReport() {
    return SiteReport.newBuilder().setCsn(csn).setTentativeCount(writeCount).build();
  }

  private void countWrites(int count) {
    unsentWriteCount += count;
    writeCount += count;
  }

  private void closeBlock() {
    unsentBlocks.add(BlockSource.finishBlock(originId, Objects.requireNonNull(openBlock)));
    openBlock = null;
  }
}
