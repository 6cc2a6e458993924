package io.oxbow.commit.log;

import io.oxbow.commit.log.IndexedLog.Batch;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.runtime.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Frees the write log's expired batches for truncation. A verdict may outlive its batch, so each
 * run that the store still holds as a reference is stored whole, with its version unchanged. Owned
 * by the flush loop.
 */
public final class RunInliner {
  private static final int MAX_STEP_BYTES = 1 << 20;

  /** Bounds the writes that a step decodes. */
  private static final int MAX_STEP_CSNS = 32_768;

  private final Metrics.Counter inlinedRuns;

  /** A checkpoint replaces the log by one that may have an equal batch. */
  private @Nullable WriteLog currentLog;

  private @Nullable Batch currentBatch;
  private long[] runCsns = {};
  private int nextRunIndex;

  public RunInliner(Metrics metrics) {
    inlinedRuns =
        metrics.getCounter(
            "commit_inlined_verdict_runs",
            "Verdict runs that outlived their part of the write log");
  }

  /**
   * Makes a bounded step, and returns whether it found work. A restart repeats a batch's steps.
   *
   * @param encodeMetadata returns the store's metadata with the given range of the write log
   */
  public boolean inlineExpiredRuns(
      WriteLog log,
      CommittedStore store,
      long nowMillis,
      Function<WriteLog.Range, byte[]> encodeMetadata) {
    IndexedLog batches = log.getBatches();
    Batch batch = batches.findBatchAfter(log.getRange().startCsn());
    if (batch == null
        || !batches.isExpired(batch, nowMillis)
        || store.getUnfinishedInstallation() != null) {
      return false;
    }
    if (!log.equals(currentLog) || !batch.equals(currentBatch)) {
      currentLog = log;
      currentBatch = batch;
      runCsns = BatchDirectory.readRunCsns(batches, batch);
      nextRunIndex = 0;
    }
    List<Effect> runs = resolveNextRuns(new WriteLogReader(log), store);
    WriteLog.Range range = log.getRange();
    if (nextRunIndex == runCsns.length) {
      Batch next = Objects.requireNonNull(batches.findBatchAfter(batch.toCsn()));
      range = new WriteLog.Range(next.fromCsn(), range.endCsn());
    }
    store.apply(runs, store.getPosition(), encodeMetadata.apply(range));
    log.setRange(range);
    inlinedRuns.add(runs.size());
    return true;
  }

  private List<Effect> resolveNextRuns(WriteLogReader reader, CommittedStore store) {
    List<Effect> runs = new ArrayList<>();
    int firstIndex = nextRunIndex;
    long bytes = 0;
    while (nextRunIndex < runCsns.length
        && bytes < MAX_STEP_BYTES
        && runCsns[nextRunIndex] - runCsns[firstIndex] < MAX_STEP_CSNS) {
      Effect stored = store.get(reader.getRunKey(runCsns[nextRunIndex++]));
      if (stored != null && RunReference.find(stored) != null) {
        runs.add(reader.resolveRecord(stored));
        bytes += runs.getLast().getSizeBytes();
      }
    }
    return runs;
  }
}
