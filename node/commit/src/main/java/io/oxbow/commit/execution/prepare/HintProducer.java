package io.oxbow.commit.execution.prepare;

import com.google.protobuf.ByteString;
import io.oxbow.commit.execution.CommandJob;
import io.oxbow.commit.execution.ExecutionMetrics;
import io.oxbow.commit.execution.HintEncoder;
import io.oxbow.commit.execution.records.MemoryBudget;
import io.oxbow.commit.execution.records.Predecessor;
import io.oxbow.commit.execution.records.PreparedChanges;
import io.oxbow.commit.execution.records.StoreFetcher;
import io.oxbow.commit.hints.HintFormat;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.replication.wire.Hint;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Speculates a block that is not in the log yet, and publishes its hint. Thread-safe. */
public final class HintProducer {
  /** The {@link MemoryBudget} of one block. Its remaining writes get no execution in the hint. */
  private static final long MAX_RECORD_BYTES = 16 << 20;

  /**
   * A block's identity, and what later blocks of its link build on.
   *
   * @param confirmation completes, on any thread, once the block need no longer wait for a second
   *     member to confirm its hint
   */
  public record Preparation(
      ByteString blockDigest,
      @Nullable PreparedChanges changes,
      CompletableFuture<Void> confirmation) {}

  private final CommitState state;
  private final StoreFetcher fetcher;
  private final ExecutionMetrics metrics;
  private final BiFunction<Hint.Builder, String, CompletableFuture<Void>> publishHint;
  private final Deque<WriteExecutor> idleExecutors = new ConcurrentLinkedDeque<>();

  public HintProducer(
      CommitState state,
      StoreFetcher fetcher,
      ExecutionMetrics metrics,
      BiFunction<Hint.Builder, String, CompletableFuture<Void>> publishHint) {
    this.state = state;
    this.fetcher = fetcher;
    this.metrics = metrics;
    this.publishHint = publishHint;
  }

  /** Returns whether {@link #prepareBlock} needs no threads but the caller's. */
  boolean readsOnCallingThread() {
    return state.useStore(store -> store.getKeyValueStore().overlapsReads());
  }

  /**
   * Runs {@code block} on the applied state and on {@code predecessors}, newest first. It blocks on
   * the disk, and {@code onPublished} may run on another thread.
   *
   * @param keepsChanges whether a later block may be prepared on this one
   */
  public void prepareBlock(
      Command.Section block,
      List<Predecessor> predecessors,
      boolean keepsChanges,
      Consumer<Preparation> onPublished) {
    // Read before the job takes the cache, which a checkpoint replaces before it publishes its CSN.
    AppliedState base = state.getApplied();
    WriteExecutor executor =
        Objects.requireNonNullElseGet(idleExecutors.poll(), WriteExecutor::createForCommitGroup);
    MemoryBudget budget = new MemoryBudget(MAX_RECORD_BYTES, MAX_RECORD_BYTES);
    Command command =
        new Command(
            /* timeMillis= */ 0,
            MAX_RECORD_BYTES,
            List.of(block),
            Command.selectFormatVersion(base.catalog()));
    CommandJob job = new CommandJob(state, command, predecessors, budget, executor);
    job.getRecords().ignoreSuppliedValues();
    job.speculate(
        fetcher,
        () -> {
          idleExecutors.push(executor);
          ByteString digest = HintFormat.computeDigest(block);
          Hint.Builder hint = HintEncoder.encodeHint(job, state, base, block, digest);
          CompletableFuture<Void> confirmation =
              hint == null
                  ? CompletableFuture.allOf()
                  : publishHint.apply(hint, block.replicaSet());
          metrics.executions().add(job.getExecutionCount());
          metrics.storeReads().add(job.getRecords().getStoreReadCount());
          onPublished.accept(
              new Preparation(
                  digest,
                  keepsChanges ? new PreparedChanges(job.getRecords(), block.replicaSet()) : null,
                  confirmation));
        });
  }
}
