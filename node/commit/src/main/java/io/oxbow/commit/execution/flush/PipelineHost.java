package io.oxbow.commit.execution.flush;

import io.oxbow.commit.cache.ValueBatch;
import io.oxbow.commit.feed.Epoch;
import io.oxbow.commit.hints.HintExchange;
import io.oxbow.commit.hints.HintStore;
import io.oxbow.commit.log.VerdictDigest;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.replication.wire.Hint;
import java.util.concurrent.CompletableFuture;

/**
 * The source of an {@code ExecutionPipeline}'s commands, and the consumer of its changes: a running
 * member, or a {@code PipelineReplay}. Any thread may call any method.
 */
public interface PipelineHost {
  long getHistoryId();

  /** See {@link ReplicatedLog#acknowledgeDelivery}. */
  void acknowledgeDelivery(long index);

  /** See {@link ReplicatedLog#markStateDurable}. */
  void markStateDurable(long index);

  void addEpoch(Epoch epoch);

  /** Calls {@code onSuspended} once no feed uses the store. */
  void suspendFeed(Runnable onSuspended);

  void resumeFeed(AppliedState state);

  HintStore getHintStore();

  /** See {@link HintExchange#publishHint}. */
  CompletableFuture<Void> publishHint(Hint.Builder hint, String replicaSet);

  void publishValues(ValueBatch batch);

  /** Reports whether the pipeline's own verdicts have the {@code logged} digest. */
  void reportComparison(VerdictDigest logged, boolean isEqual);
}
