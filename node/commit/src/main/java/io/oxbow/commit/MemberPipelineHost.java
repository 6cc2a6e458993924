package io.oxbow.commit;

import io.oxbow.commit.cache.ValueBatch;
import io.oxbow.commit.execution.flush.PipelineHost;
import io.oxbow.commit.feed.Epoch;
import io.oxbow.commit.feed.FeedServer;
import io.oxbow.commit.hints.HintExchange;
import io.oxbow.commit.hints.HintStore;
import io.oxbow.commit.log.VerdictDigest;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.consensus.ReplicatedLog;
import io.oxbow.replication.wire.Hint;
import io.oxbow.runtime.Metrics;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects a running member's pipeline to its log, its feed and the other members' hints. */
record MemberPipelineHost(
    ReplicatedLog log, FeedServer feed, HintExchange hints, Metrics.Counter digestMismatches)
    implements PipelineHost {
  private static final Logger LOG = LoggerFactory.getLogger(MemberPipelineHost.class);

  MemberPipelineHost(ReplicatedLog log, FeedServer feed, HintExchange hints, Metrics metrics) {
    this(
        log,
        feed,
        hints,
        metrics.getCounter(
            "commit_verdict_digest_mismatches",
            "Ranges of CSNs in which this member's verdicts differ from the leader's"));
  }

  @Override
  public long getHistoryId() {
    return log.getStatus().historyId();
  }

  @Override
  public void acknowledgeDelivery(long index) {
    log.acknowledgeDelivery(index);
  }

  @Override
  public void markStateDurable(long index) {
    log.markStateDurable(index);
  }

  @Override
  public void addEpoch(Epoch epoch) {
    feed.addEpoch(epoch);
  }

  @Override
  public void suspendFeed(Runnable onSuspended) {
    feed.suspend(onSuspended);
  }

  @Override
  public void resumeFeed(AppliedState state) {
    feed.resume(state);
  }

  @Override
  public HintStore getHintStore() {
    return hints.getStore();
  }

  @Override
  public CompletableFuture<Void> publishHint(Hint.Builder hint, String replicaSet) {
    return hints.publishHint(hint, replicaSet);
  }

  @Override
  public void publishValues(ValueBatch batch) {
    hints.publishValues(batch);
  }

  /** Either member may be the faulty one, so the repair is left to {@link CommitIntegrity}. */
  @Override
  public void reportComparison(VerdictDigest logged, boolean isEqual) {
    if (!isEqual) {
      digestMismatches.increment();
      LOG.error(
          "the verdicts of CSNs ({}, {}] differ from the leader's",
          logged.fromCsn(),
          logged.toCsn());
    }
  }
}
