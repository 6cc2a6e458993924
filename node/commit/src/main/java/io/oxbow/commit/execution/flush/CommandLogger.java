package io.oxbow.commit.execution.flush;

import io.oxbow.commit.execution.CommandOutcome;
import io.oxbow.commit.execution.OutcomeEncoder;
import io.oxbow.commit.log.BatchWriter;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.log.VerdictDigest;
import io.oxbow.commit.state.CommitState;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Encodes executed commands for the write log on a loop of its own, so that the serial stage only
 * hands them over. That loop does no I/O, and so keeps up with the executor loop, which calls it.
 */
public final class CommandLogger {
  /** The longest that a command waits for others to be compressed with, before readers see it. */
  private static final long MAX_RECORD_DELAY_MILLIS = 100;

  private final EventLoop loop;
  private final CommitState state;
  private final PipelineHost host;
  private final VerdictChecksums checksums = new VerdictChecksums();
  private @Nullable BatchWriter batch;
  private boolean isTimerSet;

  CommandLogger(Environment environment, CommitState state, PipelineHost host) {
    this.host = host;
    this.loop = environment.createLoop("commit-write-log");
    this.state = state;
  }

  /** Logs a command that used the CSNs after {@code fromCsn}. Its writes must no longer change. */
  public void addCommand(long index, long fromCsn, Command command, CommandOutcome outcome) {
    for (VerdictDigest logged : VerdictDigest.listDigests(command)) {
      loop.execute(
          () ->
              checksums
                  .compareDigest(logged, fromCsn)
                  .ifPresent(isEqual -> host.reportComparison(logged, isEqual)));
    }
    if (outcome.csn() > fromCsn) {
      loop.execute(() -> encodeCommand(index, fromCsn, command, outcome));
    }
  }

  /** Logs the commands that another member executed in {@code step}. */
  public void addStep(IncrementalCheckpoint.Step step) {
    loop.execute(
        () -> {
          BatchWriter writer = openBatch(step.fromCsn());
          writer.addPostings(step.postings());
          step.records().forEach(writer::addRecord);
        });
  }

  public CompletableFuture<Optional<VerdictDigest>> takeDigest() {
    CompletableFuture<Optional<VerdictDigest>> taken = new CompletableFuture<>();
    loop.execute(() -> taken.complete(checksums.takeDigest()));
    return taken;
  }

  /** Ends the batch of the commands added so far, if any. */
  CompletableFuture<Optional<BatchWriter.Result>> finishBatch() {
    CompletableFuture<Optional<BatchWriter.Result>> finished = new CompletableFuture<>();
    loop.execute(
        () -> {
          finished.complete(Optional.ofNullable(batch).map(BatchWriter::finishBatch));
          batch = null;
        });
    return finished;
  }

  private BatchWriter openBatch(long fromCsn) {
    if (batch == null) {
      batch = new BatchWriter(state.getWriteLog(), fromCsn);
    }
    return batch;
  }

  private void encodeCommand(long index, long fromCsn, Command command, CommandOutcome outcome) {
    BatchWriter writer = openBatch(fromCsn);
    checksums.addCommand(index, OutcomeEncoder.appendCommand(writer, fromCsn, command, outcome));
    OutcomeEncoder.appendReferences(
        writer, command, outcome, state.getWriteLogSettings().minRunBytes());
    if (!isTimerSet) {
      isTimerSet = true;
      loop.schedule(MAX_RECORD_DELAY_MILLIS, this::finishRecord);
    }
  }

  private void finishRecord() {
    isTimerSet = false;
    if (batch != null) {
      batch.finishRecord();
    }
  }
}
