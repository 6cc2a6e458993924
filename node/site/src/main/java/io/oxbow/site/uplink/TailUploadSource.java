package io.oxbow.site.uplink;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.replication.BlockBuilder;
import io.oxbow.replication.wire.SiteNodeState;
import io.oxbow.replication.wire.SiteReport;
import io.oxbow.runtime.Clock;
import io.oxbow.site.log.TentativeLog;
import io.oxbow.site.replica.CommittedPrefix;
import io.oxbow.site.replica.Replica;
import io.oxbow.site.trace.SiteTracer;
import java.util.List;
import java.util.function.Supplier;

/** Divides a replica's tail into blocks, in tentative order. Owned by the main loop. */
final class TailUploadSource implements UploadSource {
  private final Replica replica;
  private final SiteTracer tracer;
  private final Clock clock;
  private final Supplier<List<SiteNodeState>> nodeStates;
  private final int blockBytes;
  private VersionVector leaderVector = VersionVector.EMPTY;
  private VersionVector sentVector = VersionVector.EMPTY;

  TailUploadSource(
      Replica replica,
      SiteTracer tracer,
      Clock clock,
      Supplier<List<SiteNodeState>> nodeStates,
      int blockBytes) {
    this.clock = clock;
    this.nodeStates = nodeStates;
    this.replica = replica;
    this.tracer = tracer;
    this.blockBytes = blockBytes;
  }

  @Override
  public long getHistoryId() {
    return replica.getCommitLog().getPosition().getHistoryId();
  }

  @Override
  public void restartUpload(VersionVector leaderVector) {
    this.leaderVector = leaderVector;
    sentVector = VersionVector.EMPTY;
    tracer.restartUpload(leaderVector.getTimestamp(replica.getOriginId()));
  }

  @Override
  public boolean hasUnsentWrites() {
    TentativeLog tail = replica.getTail();
    sentVector = tail.mergeHeldOrigins(sentVector, leaderVector, getBasePrefix().getVector());
    return !sentVector.dominates(tail.getReceivedVector());
  }

  @Override
  public PendingBlock takeBlock(int maxRawBytes) {
    TentativeLog tail = replica.getTail();
    // The commit group knows what has committed, so the base names only what may be in flight.
    BlockBuilder builder = new BlockBuilder(sentVector.subtract(getBasePrefix().getVector()));
    tail.fillBlock(builder, sentVector, Math.min(blockBytes, maxRawBytes));
    sentVector = sentVector.merge(builder.getEnd());
    tracer.recordUpload(builder.getEnd().getTimestamp(replica.getOriginId()));
    Catalog catalog = getBasePrefix().getCatalog();
    return new PendingBlock(
        builder.getRawBytes(),
        builder.getWriteCount(),
        tail.countWritesAfter(sentVector),
        () -> builder.buildCompressed(catalog));
  }

  /** The view follows a new history only after a replay of the tail, which no upload awaits. */
  private CommittedPrefix getBasePrefix() {
    CommittedPrefix published = replica.getPrefix();
    return published.getPosition().getHistoryId() == getHistoryId()
        ? published
        : replica.getAppliedPrefix();
  }

  @Override
  public long countUnsentWrites() {
    return hasUnsentWrites() ? replica.getTail().countWritesAfter(sentVector) : 0;
  }

  @Override
  public SiteReport createReport() {
    long oldestMillis = replica.getTail().getOldestAcceptTimeMillis();
    return SiteReport.newBuilder()
        .setCsn(replica.getCsn())
        // The verdicts of what an earlier link delivered may not have arrived yet.
        .setTentativeCount(replica.getTail().countWritesAfter(leaderVector))
        .setOldestAcceptTimeMillis(oldestMillis)
        .setVerdictWaitMillis(
            oldestMillis == 0 ? 0 : Math.max(0, clock.getWallClockMillis() - oldestMillis))
        .addAllNodes(nodeStates.get())
        .build();
  }
}
