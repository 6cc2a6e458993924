package io.oxbow.commit.execution;

import io.oxbow.commit.log.BatchWriter;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.log.LoggedSection;
import io.oxbow.commit.log.RunReference;
import io.oxbow.commit.log.VerdictDigest;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.Execution;
import io.oxbow.engine.Outcome;
import io.oxbow.engine.RecordKey;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.VerdictDeltas;
import io.oxbow.replication.state.Effect;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Encodes executed commands for the write log on a loop of its own, so that the serial stage only
 * hands them over. That loop does no I/O, and so keeps up with the executor loop, which calls it.
 */
final class CommandLogger {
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
  void addCommand(long index, long fromCsn, Command command, CommandOutcome outcome) {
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
  void addStep(IncrementalCheckpoint.Step step) {
    loop.execute(
        () -> {
          BatchWriter writer = openBatch(step.fromCsn());
          writer.addPostings(step.postings());
          step.records().forEach(writer::addRecord);
        });
  }

  CompletableFuture<Optional<VerdictDigest>> takeDigest() {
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
    checksums.addCommand(index, appendCommand(writer, fromCsn, command, outcome));
    for (VerdictWriter.DerivableRun run : outcome.derivableRuns()) {
      Effect record = run.record();
      if (record.getLiveValue().length >= state.getWriteLogSettings().minRunBytes()) {
        RunReference reference =
            RunReference.create(
                run.firstSequence(), command.timeMillis(), run.firstCsn(), record.getLiveValue());
        writer.addReference(new Effect(record.key(), record.version(), reference.encode()));
      }
    }
    if (!isTimerSet) {
      isTimerSet = true;
      loop.schedule(MAX_RECORD_DELAY_MILLIS, this::finishRecord);
    }
  }

  /** Adds a command's sections and changed keys to {@code writer}, and returns the sections. */
  static List<LoggedSection> appendCommand(
      BatchWriter writer, long fromCsn, Command command, CommandOutcome outcome) {
    int sectionCount = command.sections().size();
    List<LoggedSection> sections = new ArrayList<>(sectionCount);
    long csn = fromCsn;
    for (int index = 0; index < sectionCount; index++) {
      VerdictDeltas verdicts = encodeVerdicts(writer, csn, outcome.decodedSections().get(index));
      long toCsn = index == sectionCount - 1 ? outcome.csn() : verdicts.getLastCsn();
      sections.add(
          new LoggedSection(csn, toCsn, index, command.selectSection(index), verdicts.encode()));
      writer.addSection(sections.getLast());
      csn = toCsn;
    }
    writer.finishCommand();
    return sections;
  }

  private void finishRecord() {
    isTimerSet = false;
    if (batch != null) {
      batch.finishRecord();
    }
  }

  /** Returns the writes of {@code section} in order, without copying those of an entry. */
  static List<List<PendingWrite>> listWriteGroups(DecodedSection section) {
    return switch (section) {
      case DecodedSection.Upload upload -> {
        List<List<PendingWrite>> groups = new ArrayList<>(upload.entries().size());
        for (DecodedSection.StampedWrites entry : upload.entries()) {
          groups.add(entry.writes());
        }
        yield groups;
      }
      case DecodedSection.Direct direct -> List.of(direct.writes());
      case SequentialSection sequential -> List.of(sequential.listWrites());
      case HintedUpload _ ->
          throw new IllegalArgumentException("section is hinted, and has not parsed its writes");
      case DecodedSection.Expiry _,
          DecodedSection.Indexing _,
          DecodedSection.Start _,
          DecodedSection.Inert _,
          DecodedSection.Malformed _ ->
          List.of();
    };
  }

  private static VerdictDeltas encodeVerdicts(
      BatchWriter writer, long fromCsn, DecodedSection section) {
    VerdictDeltas verdicts = new VerdictDeltas(fromCsn);
    if (section instanceof HintedUpload hinted) {
      encodeHintedVerdicts(writer, verdicts, hinted);
      return verdicts;
    }
    int writeIndex = 0;
    for (List<PendingWrite> writes : listWriteGroups(section)) {
      for (PendingWrite pending : writes) {
        encodeVerdict(writer, verdicts, writeIndex++, pending);
      }
    }
    return verdicts;
  }

  private static void encodeHintedVerdicts(
      BatchWriter writer, VerdictDeltas verdicts, HintedUpload upload) {
    for (int index = 0; upload.isComplete() && index < upload.writes.getCount(); index++) {
      if (upload.isInstalled(index)) {
        upload.writes.logVerdict(index, upload.getCsn(index), verdicts, writer);
      } else {
        encodeVerdict(writer, verdicts, index, upload.writes.getPending(index));
      }
    }
  }

  private static void encodeVerdict(
      BatchWriter writer, VerdictDeltas verdicts, int writeIndex, PendingWrite pending) {
    Verdict verdict = pending.verdict;
    if (verdict == null) {
      return;
    }
    if (pending.repeatsPrediction(verdict.outcome(), verdict.detail())) {
      verdicts.addPredictedVerdict(writeIndex, verdict.csn(), verdict.partitions());
    } else {
      verdicts.addExplicitVerdict(
          writeIndex, verdict.csn(), verdict.partitions(), verdict.outcome(), verdict.detail());
    }
    // A write that a dependency rejected may still hold the execution of a speculative pass.
    if (verdict.outcome() != Outcome.CONFLICT && pending.execution != null) {
      indexChanges(writer, pending.execution, verdict.csn());
    }
  }

  private static void indexChanges(BatchWriter writer, Execution execution, long csn) {
    for (int index = 0; index < execution.getEffectCount(); index++) {
      RecordKey key = execution.getEffectKey(index);
      if (!key.isInternal()) {
        writer.addChange(key.computeStableHash(), csn);
      }
    }
  }
}
