package io.oxbow.commit.execution;

import io.oxbow.commit.cache.Prefetching;
import io.oxbow.commit.log.BatchWriter;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.log.LoggedSection;
import io.oxbow.commit.log.RunReference;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.VerdictDeltas;
import io.oxbow.replication.state.Effect;
import java.util.ArrayList;
import java.util.List;

/** Encodes an executed command for the write log. Its writes must no longer change. */
public final class OutcomeEncoder {
  private OutcomeEncoder() {}

  /** Adds a command's sections and changed keys to {@code writer}, and returns the sections. */
  public static List<LoggedSection> appendCommand(
      BatchWriter writer, long fromCsn, Command command, CommandOutcome outcome) {
    int sectionCount = command.sections().size();
    prefetchWrites(outcome.writes());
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

  /**
   * Adds a reference for each verdict run of at least {@code minRunBytes} that the log reproduces.
   */
  public static void appendReferences(
      BatchWriter writer, Command command, CommandOutcome outcome, int minRunBytes) {
    for (VerdictWriter.DerivableRun run : outcome.derivableRuns()) {
      Effect record = run.record();
      if (record.getLiveValue().length >= minRunBytes) {
        RunReference reference =
            RunReference.create(
                run.firstSequence(), command.timeMillis(), run.firstCsn(), record.getLiveValue());
        writer.addReference(new Effect(record.key(), record.version(), reference.encode()));
      }
    }
  }

  private static VerdictDeltas encodeVerdicts(
      BatchWriter writer, long fromCsn, DecodedSection section) {
    VerdictDeltas verdicts = new VerdictDeltas(fromCsn);
    if (section instanceof HintedUpload hinted) {
      encodeHintedVerdicts(writer, verdicts, hinted);
      return verdicts;
    }
    int writeIndex = 0;
    for (List<PendingWrite> writes : section.listWriteGroups()) {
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

  /**
   * Loads what another processor recorded for {@code writes}. Each loop follows one more reference,
   * so that its misses overlap.
   */
  private static void prefetchWrites(List<PendingWrite> writes) {
    long sum = 0;
    for (PendingWrite pending : writes) {
      Verdict verdict = pending.verdict;
      sum += Prefetching.loadBytes(pending.predictedResult);
      sum += verdict == null ? 0 : Prefetching.loadBytes(verdict.detail());
    }
    for (PendingWrite pending : writes) {
      Execution execution = pending.execution;
      for (int index = 0; execution != null && index < execution.getEffectCount(); index++) {
        sum += Prefetching.loadBytes(execution.getEffectKey(index).getEncoded());
      }
    }
    Prefetching.keepLoads(sum);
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
