package io.oxbow.commit.archive;

import com.google.protobuf.ByteString;
import io.oxbow.commit.execution.VerdictChanges;
import io.oxbow.commit.log.LoggedSection;
import io.oxbow.commit.log.WriteLog;
import io.oxbow.commit.state.RecoveryRecords;
import io.oxbow.engine.Outcome;
import io.oxbow.engine.RecoveredExecutor;
import io.oxbow.engine.Write;
import io.oxbow.replication.LoggedWrite;
import io.oxbow.replication.ReportCodec;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.wire.ReportedWrite;
import io.oxbow.storage.UnusableDirectoryException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;

/**
 * Stages the archived writes after a fork point as if a site had reported them, with the chosen
 * ones marked as undone. The recovery runs them in their old order, each before the sites' copies
 * of it, which are then duplicates. One thread uses it, and every call blocks.
 */
final class UndoStaging {
  private final CommittedStore store;
  private final UndoneCsns undoneCsns;
  private final NavigableSet<Long> unmatchedRanges;
  private long csn;

  /** {@code store} is at the fork point. */
  UndoStaging(CommittedStore store, UndoneCsns undoneCsns) {
    this.store = store;
    this.undoneCsns = undoneCsns;
    unmatchedRanges = new TreeSet<>(undoneCsns.lastByFirst().keySet());
    csn = store.getPosition().getCsn();
  }

  /** Returns the CSN through which the writes are staged. */
  long getCsn() {
    return csn;
  }

  void stageRecord(WriteLog.EncodedRecord record) {
    List<Effect> staged = new ArrayList<>();
    for (LoggedSection section : record.decodeSections()) {
      if (section.listWrites().isEmpty()) {
        continue;
      }
      Map<ByteString, ReportedWrite> formerReports = new HashMap<>();
      section
          .decodeReports()
          .forEach(former -> formerReports.putIfAbsent(former.getWrite(), former));
      for (LoggedWrite logged : section.listWrites()) {
        if (logged.verdict().csn() > csn) {
          ReportedWrite report = createReport(logged, formerReports);
          staged.add(
              new Effect(
                  RecoveryRecords.UNASSIGNED.createStagedKey(report),
                  store.getPosition().getCsn(),
                  report.toByteArray()));
        }
      }
    }
    store.apply(staged, store.getPosition());
    csn = record.toCsn();
  }

  /** Makes the staged writes durable, or throws if a range has undone nothing. */
  void finishStaging() {
    if (!unmatchedRanges.isEmpty()) {
      throw new UnusableDirectoryException(
          "the archive, which ends at CSN %d, has no committed write at CSNs %d to %d"
              .formatted(
                  csn,
                  unmatchedRanges.first(),
                  undoneCsns.lastByFirst().get(unmatchedRanges.first())));
    }
    store.flush();
  }

  /**
   * {@code formerReports} has the report by which an earlier recovery ran the write, if one did.
   */
  private ReportedWrite createReport(
      LoggedWrite logged, Map<ByteString, ReportedWrite> formerReports) {
    Long range = undoneCsns.findRange(logged.verdict().csn());
    boolean isUndone = range != null && logged.verdict().outcome() != Outcome.CONFLICT;
    if (isUndone) {
      if (logged.write().getProcedure().equals("remove_site")) {
        throw new UnusableDirectoryException(
            "the write at CSN %d retired a site, which is permanent; leave that CSN out of --undo"
                .formatted(logged.verdict().csn()));
      }
      unmatchedRanges.remove(range);
    }
    ByteString write = ByteString.copyFrom(logged.write().getEncoded());
    ReportedWrite former = formerReports.getOrDefault(write, ReportedWrite.getDefaultInstance());
    return ReportedWrite.newBuilder()
        .setWrite(write)
        .setPrecedesCutoffs(former.getPrecedesCutoffs())
        .addAllCutoffCauses(former.getCutoffCausesList())
        .setChangeCause(findChangeCause(logged, former))
        .setUndoneResult(findUndoneResult(logged.write(), former))
        .setVerdict(ReportCodec.encodeVerdict(logged.verdict()))
        .setOrderCsn(logged.verdict().csn())
        .setReplicaSet(logged.replicaSet())
        .setUndone(isUndone)
        .setArchived(true)
        .build();
  }

  /** Returns the cause {@code verdict_changed} that an earlier recovery listed, or no bytes. */
  private static ByteString findChangeCause(LoggedWrite logged, ReportedWrite former) {
    Verdict previous = ReportCodec.decodeVerdict(logged.write().getSequence(), former.getVerdict());
    return former.getChangeCause().isEmpty()
            && previous != null
            && VerdictChanges.isChanged(previous, logged.verdict())
        ? ByteString.copyFrom(VerdictChanges.createCause(previous))
        : former.getChangeCause();
  }

  private static ByteString findUndoneResult(Write write, ReportedWrite former) {
    if (!former.getUndone() || !RecoveredExecutor.isRegistration(write)) {
      return former.getUndoneResult();
    }
    Verdict committed = ReportCodec.decodeVerdict(write.getSequence(), former.getVerdict());
    return ByteString.copyFrom(Objects.requireNonNull(Objects.requireNonNull(committed).detail()));
  }
}
