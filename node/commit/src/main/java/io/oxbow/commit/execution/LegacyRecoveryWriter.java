package io.oxbow.commit.execution;

import com.google.protobuf.ByteString;
import io.oxbow.commit.execution.LegacyRecovery.RecoveredWrite;
import io.oxbow.commit.execution.records.WorkingSet;
import io.oxbow.commit.state.LegacyRecoveryRecords;
import io.oxbow.commit.state.SessionRecord;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.exception.ExceptionLocation;
import io.oxbow.engine.executor.LegacyRecoveryExecutor;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.replication.LegacyRecoveryNotes;
import io.oxbow.replication.LegacyReportCodec;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.VerdictCodec;
import io.oxbow.replication.wire.CatalogChange;
import io.oxbow.replication.wire.CsnRanges;
import io.oxbow.replication.wire.FormerCsn;
import io.oxbow.replication.wire.ListedWrite;
import io.oxbow.replication.wire.NodeReport;
import io.oxbow.replication.wire.RecoveryNote;
import io.oxbow.replication.wire.RecoveryStep;
import io.oxbow.replication.wire.RecoveryTotals;
import io.oxbow.replication.wire.ReplayRules;
import io.oxbow.replication.wire.ReportedWrite;
import io.oxbow.replication.wire.ReportedWrites;
import io.oxbow.replication.wire.SessionEnd;
import io.oxbow.replication.wire.StagedChunk;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes the {@link LegacyRecoveryRecords} of one recovery section's final pass, on the executor
 * loop.
 */
final class LegacyRecoveryWriter {
  private final WorkingSet records;
  private final VerdictWriter verdicts;
  private final RecoveryStep step;
  private final LegacyRecoveryRecords keys;
  private final StagedPositions positions;
  private final RecoveryTotals.Builder totals;
  private final CsnRanges.Builder ranges = CsnRanges.newBuilder();

  LegacyRecoveryWriter(WorkingSet records, VerdictWriter verdicts, RecoveryStep step) {
    this.records = records;
    this.verdicts = verdicts;
    this.step = step;
    keys = new LegacyRecoveryRecords(step.getGeneration());
    positions = new StagedPositions(records, step);
    totals =
        LegacyRecoveryRecords.decodeValue(RecoveryTotals.parser(), read(keys.getTotalsKey()))
            .toBuilder();
  }

  StagedPositions getPositions() {
    return positions;
  }

  /**
   * Stages the write again behind its copy of a later generation, if one is staged, and returns
   * whether it did. The newest verdict then decides, and this one is compared with the result. The
   * session's later writes of the older generation follow it, since they may require it. For the
   * same reason, a write also moves behind its predecessor's copy of a later generation. A write
   * that was held moves again if a late report has brought such a copy.
   */
  boolean tryPostponeWrite(RecoveredWrite recovered, SessionRecord record, long csn) {
    ReportedWrite report = recovered.report();
    if (!report.hasOrderCsn() || (report.getPostponed() && !step.hasRules())) {
      return false;
    }
    SessionKey session = recovered.pending().session.key;
    long sequence = recovered.pending().sequence;
    long newestCsn = 0;
    long ownCsn = 0;
    for (int generation =
            Histories.getGeneration(report.getOrderCsn()) + (report.getPostponed() ? 0 : 1);
        generation < step.getGeneration();
        generation++) {
      // Sequence 0 has the CSN to which a step without rules last postponed the session.
      for (long orderSequence : new long[] {0, sequence - 1, sequence}) {
        newestCsn = Math.max(newestCsn, readOrderCsn(session, orderSequence, generation));
      }
      ownCsn = Math.max(ownCsn, readOrderCsn(session, sequence, generation));
      // If no node reports the preceding sequence, an earlier one may have such a copy.
      for (long earlier = sequence - 2;
          step.hasRules()
              && newestCsn == 0
              && earlier >= Math.max(1, sequence - Write.MAX_REQUIRES_DISTANCE)
              && !record.isDecided(earlier + 1);
          earlier--) {
        newestCsn = readOrderCsn(session, earlier, generation);
      }
    }
    if (newestCsn <= report.getOrderCsn()) {
      return false;
    }
    writeOrderCsn(session, step.hasRules() ? sequence : 0, newestCsn, csn);
    ReportedWrite.Builder moved =
        report.toBuilder().setOrderCsn(newestCsn).setPostponed(true).clearPredecessorSortKey();
    adoptRejection(recovered, ownCsn, moved);
    if (step.hasRules() && !report.getPostponed()) {
      boolean ranAtPosition =
          !report.getVerdict().isEmpty()
              && !report.getLaterCopy()
              && !LegacyReportCodec.followsAnotherCopy(report)
              && read(keys.createPositionKey(session, sequence, newestCsn)) != null;
      moved.setReportedOrderCsn(ranAtPosition ? 0 : Math.max(1, report.getOrderCsn()));
    }
    positions.unstageWrite(report, csn);
    positions.stageWrite(moved.build(), csn);
    return true;
  }

  /** Gives {@code moved} the rejection at {@code positionCsn}, which its site never learned of. */
  private void adoptRejection(
      RecoveredWrite recovered, long positionCsn, ReportedWrite.Builder moved) {
    PendingWrite pending = recovered.pending();
    Verdict previous = recovered.previousVerdict();
    byte[] position =
        read(keys.createPositionKey(pending.session.key, pending.sequence, positionCsn));
    if (position == null
        || moved.getListedCsn() != 0
        || (previous != null && previous.outcome() == Outcome.CONFLICT)) {
      return;
    }
    ByteString encoded = ByteString.copyFrom(position).substring(1);
    Verdict rejection = VerdictCodec.decodeVerdict(pending.sequence, encoded);
    if (rejection != null && rejection.contentHash() == pending.contentHash) {
      moved.setListedVerdict(moved.getVerdict()).setVerdict(encoded);
    }
  }

  /** Records that the write has run, with the verdict {@code current}. */
  void addExecution(Catalog catalog, RecoveredWrite recovered, Verdict current) {
    totals.setExecutedCount(totals.getExecutedCount() + 1);
    Verdict previous = recovered.previousVerdict();
    if (previous == null || VerdictChanges.isChanged(previous, current)) {
      listWrite(recovered, current, current.csn());
    }
    repeatListing(recovered, current, current.csn());
    notePosition(catalog, recovered, current);
    unstageWrite(recovered, current.csn());
  }

  /** Records that the write's sequence was decided before {@code csn}, which the write takes. */
  void addDuplicate(Catalog catalog, RecoveredWrite recovered, SessionRecord session, long csn) {
    PendingWrite pending = recovered.pending();
    Verdict previous = recovered.previousVerdict();
    Verdict first = verdicts.findFirstVerdict(pending, session);
    unstageWrite(recovered, csn);
    if (previous == null && (first == null || isUnchangedByRestores(first))) {
      return;
    }
    Verdict current = first == null || first.contentHash() != pending.contentHash ? null : first;
    if (previous == null
        ? !wasReported(recovered, current)
        : VerdictChanges.isChanged(previous, current)) {
      listWrite(recovered, current, csn);
    }
    repeatListing(recovered, current, csn);
    verdicts.addDuplicate(catalog, recovered.source(), pending, session, csn);
  }

  /** Lists a duplicate again at {@code csn}, unless an earlier copy of this recovery has. */
  void addListedDuplicate(
      Catalog catalog, RecoveredWrite recovered, SessionRecord session, long csn) {
    PendingWrite pending = recovered.pending();
    unstageWrite(recovered, csn);
    if (session.isDecided(pending.sequence)) {
      verdicts.addDuplicate(catalog, recovered.source(), pending, session, csn);
    }
  }

  /** Records what the round's next replay step continues from. */
  void recordProgress(int visitedCount, StalledWrites stalled) {
    if (step.hasRules()) {
      totals.setVisitedCount(visitedCount);
      stalled.storeInTotals(totals);
    }
  }

  /** Applies the rest of the step at {@code csn}, and returns the catalog after it. */
  Catalog finishStep(ReportedWrites chunk, Catalog catalog, long csn) {
    for (RecoveryNote position : chunk.getPositionsList()) {
      SessionKey session = SessionKey.wrap(position.getSessionKey().toByteArray());
      writeOrderCsn(session, position.getSequence(), position.getCsn(), csn);
      write(
          keys.createPositionKey(session, position.getSequence(), position.getCsn()),
          csn,
          ByteString.copyFrom(new byte[] {1}).concat(position.getRejection()).toByteArray());
      retainPosition(catalog, position, csn);
    }
    chunk.getCatalogChangesList().forEach(change -> stageCatalogChange(change, csn));
    chunk.getSessionEndsList().forEach(end -> stageSessionEnd(end, csn));
    for (FormerCsn former : chunk.getFormerCsnsList()) {
      ExceptionLocation location =
          new ExceptionLocation(step.getStage().getReplicaSet(), former.getCsn());
      write(location.createFormerCsnKey(), csn, Values.fromJava(former.getExceptionId()));
    }
    List<ReportedWrite> stagedWrites = chunk.getWritesList();
    for (ReportedWrite write : stagedWrites) {
      positions.stageWrite(write, csn);
      if (hasOrderRecord(write)) {
        Write decoded = Write.wrap(write.getWrite().toByteArray());
        writeOrderCsn(decoded.getSessionKey(), decoded.getSequence(), write.getOrderCsn(), csn);
      }
    }
    totals.setReportedCount(totals.getReportedCount() + stagedWrites.size());
    StagedChunk staged = step.getStage();
    if (!stagedWrites.isEmpty()
        && Histories.getGeneration(staged.getOfferedCsn()) < step.getGeneration() - 1) {
      totals.setSpansGenerations(true);
    }
    if (staged.getChunk().getLast()) {
      NodeReport report = LegacyRecoveryRecords.createNodeReport(staged);
      write(keys.createNodeKey(staged.getNodeName()), csn, report.toByteArray());
    }
    if (ranges.getFirstCsnsCount() > 0) {
      write(keys.createRangesKey(csn), csn, ranges.build().toByteArray());
    }
    Catalog result = catalog;
    for (String change : step.getReachedChangesList()) {
      result = applyCatalogEffect(result, LegacyRecoveryExecutor.markPosition(change), csn);
    }
    if (step.hasIndexRecord()) {
      byte[] record = step.getIndexRecord().toByteArray();
      result = applyCatalogEffect(result, IndexRecord.decode(record, csn).createUpdate(), csn);
    }
    if (step.getHasAllReports()) {
      totals.setHasAllReports(true);
    }
    if (step.hasFinish()) {
      totals.setFinishedCsn(csn);
      if (step.hasNoteLocation()) {
        writeNoteLocation(catalog, csn);
      }
      totals.clearHeldReplicaSets().addAllHeldReplicaSets(step.getHeldReplicaSetsList());
      if (totals.getAuthorizedCsn() == 0) {
        totals.setAuthorizedCsn(csn);
        Execution authorization =
            Objects.requireNonNull(catalog.getRestores().findLatest()).authorize().createUpdate();
        result = applyCatalogEffect(result, authorization, csn);
      }
    }
    if (!totals.build().equals(RecoveryTotals.getDefaultInstance())) {
      write(keys.getTotalsKey(), csn, totals.build().toByteArray());
    }
    return result;
  }

  /** Returns whether the backup holds {@code verdict}, and no reporting node precedes it. */
  private boolean isUnchangedByRestores(Verdict verdict) {
    int generation = Histories.getGeneration(verdict.csn());
    return generation == 0 || (generation < step.getGeneration() && !totals.getSpansGenerations());
  }

  /** Before the authorization, only a report can have given the write's replica set a verdict. */
  private boolean wasReported(RecoveredWrite recovered, @Nullable Verdict current) {
    return current != null
        && !totals.getSpansGenerations()
        && (totals.getAuthorizedCsn() == 0 || current.csn() < totals.getAuthorizedCsn())
        && verdicts.findRun(recovered.source().replicaSet(), recovered.pending()) != null;
  }

  private void listWrite(RecoveredWrite recovered, @Nullable Verdict current, long csn) {
    Verdict previous = recovered.previousVerdict();
    if (tryAddListing(recovered, VerdictCodec.encodeVerdict(previous), current, csn)
        && previous != null
        && current != null) {
      addException(recovered, previous, current, csn);
    }
  }

  /** Keeps the write in the report if that of a lost recovery had it. */
  private void repeatListing(RecoveredWrite recovered, @Nullable Verdict current, long csn) {
    if (recovered.report().hasListedVerdict()) {
      var _ = tryAddListing(recovered, recovered.report().getListedVerdict(), current, csn);
    }
  }

  /** Lists a write once. Only a changed verdict replaces an unknown one. */
  private boolean tryAddListing(
      RecoveredWrite recovered, ByteString previous, @Nullable Verdict current, long csn) {
    PendingWrite pending = recovered.pending();
    RecordKey key = keys.createListedKey(pending.session.key, pending.sequence);
    byte[] listed = read(key);
    if (listed != null) {
      if (previous.isEmpty()
          || !LegacyRecoveryRecords.decodeValue(ListedWrite.parser(), listed)
              .getPreviousVerdict()
              .isEmpty()) {
        return false;
      }
      totals.setUnknownCount(totals.getUnknownCount() - 1);
    }
    ListedWrite.Builder entry =
        ListedWrite.newBuilder()
            .setSessionKey(ByteString.copyFrom(pending.session.key.getEncoded()))
            .setSequence(pending.sequence)
            .setSite(pending.write.getSite())
            .setProcedure(pending.write.getProcedure())
            .setPreviousVerdict(previous)
            .setCurrentVerdict(VerdictCodec.encodeVerdict(current));
    write(key, csn, entry.build().toByteArray());
    if (previous.isEmpty()) {
      totals.setUnknownCount(totals.getUnknownCount() + 1);
    } else {
      totals.setChangedCount(totals.getChangedCount() + 1);
    }
    if (step.hasRules() && current != null) {
      write(
          new LegacyRecoveryNotes(recovered.source().replicaSet()).createListingKey(current.csn()),
          csn,
          createNote(pending, current.csn()).setPreviousVerdict(previous).build().toByteArray());
    }
    return true;
  }

  /** Gives other replica sets the position of a write whose own nodes may never learn it. */
  private void notePosition(Catalog catalog, RecoveredWrite recovered, Verdict current) {
    String keeperSet = recovered.report().getKeeperSet();
    boolean isRetired =
        keeperSet.isEmpty()
            ? catalog.getRetiredSite(recovered.pending().write.getSite()) != null
            : catalog.getReplicaSetMembers(keeperSet).isEmpty();
    ReplayRules rules = step.getRules();
    List<String> noteSets = rules.getNoteReplicaSetsList();
    if (noteSets.isEmpty()) {
      if (step.hasRules() && isRetired && !catalog.getSites().isEmpty()) {
        writePosition(
            catalog.getSites().getFirst().replicaSet(),
            createNote(recovered.pending(), current.csn()));
      }
    } else if (isRetired
        || recovered.report().getUndone()
        || rules.getAbsentReplicaSetsList().contains(recovered.getReportingSet())) {
      RecoveryNote.Builder note = createNote(recovered.pending(), current.csn());
      if (current.outcome() == Outcome.CONFLICT) {
        note.setRejection(VerdictCodec.encodeVerdict(current.withholdDetail()));
      }
      noteSets.forEach(replicaSet -> writePosition(replicaSet, note));
    }
  }

  /**
   * Stores a reported note again in the set that reported it, since the write's own site may miss
   * this recovery too. A step of release 0.3.0 did not.
   */
  private void retainPosition(Catalog catalog, RecoveryNote note, long csn) {
    String replicaSet = step.getStage().getReplicaSet();
    if (!step.getRecordsPositions() || catalog.getReplicaSetMembers(replicaSet).isEmpty()) {
      return;
    }
    RecordKey key = new LegacyRecoveryNotes(replicaSet).createPositionKey(note.getCsn());
    if (read(key) == null) {
      write(key, csn, note.toByteArray());
    }
  }

  private void writeNoteLocation(Catalog catalog, long csn) {
    byte[] location = step.getNoteLocation().toByteArray();
    for (SiteRecord site : catalog.getSites()) {
      RecordKey key = new LegacyRecoveryNotes(site.replicaSet()).createLocationKey(location);
      if (read(key) == null) {
        write(key, csn, location);
      }
    }
  }

  private void writePosition(String replicaSet, RecoveryNote.Builder note) {
    RecordKey key = new LegacyRecoveryNotes(replicaSet).createPositionKey(note.getCsn());
    write(key, note.getCsn(), note.build().toByteArray());
  }

  private RecoveryNote.Builder createNote(PendingWrite pending, long verdictCsn) {
    return RecoveryNote.newBuilder()
        .setSessionKey(ByteString.copyFrom(pending.session.key.getEncoded()))
        .setSequence(pending.sequence)
        .setCsn(verdictCsn)
        .setTimeMillis(verdicts.getTimeMillis());
  }

  /** Shows a changed verdict to the supervisors of the write's replica set. */
  private void addException(RecoveredWrite recovered, Verdict previous, Verdict current, long csn) {
    RecordKey key = recovered.source().setRecords().createExceptionKey(csn);
    byte[] stored = read(key);
    List<byte[]> causes =
        new ArrayList<>(stored == null ? List.of() : ExceptionRecord.decode(stored).causes());
    causes.add(VerdictChanges.createCause(previous));
    // A duplicate's verdict may stem from a site with other rights.
    Verdict shown = current.csn() == csn ? current : current.withholdDetail();
    Verdict verdict =
        new Verdict(
            shown.sequence(),
            csn,
            shown.outcome(),
            shown.detail(),
            shown.contentHash(),
            shown.partitions());
    write(key, csn, new ExceptionRecord(recovered.pending().write, verdict, causes).encode());
  }

  private Catalog applyCatalogEffect(Catalog catalog, Execution change, long csn) {
    write(change.getEffectKey(0), csn, change.getEffectValue(0));
    return catalog.withEffects(change, csn);
  }

  private void stageCatalogChange(CatalogChange change, long csn) {
    RecordKey key =
        keys.createCatalogChangeKey(Histories.getGeneration(change.getCsn()), change.getKey());
    byte[] stored = read(key);
    if (stored == null
        || change.getCsn()
            < LegacyRecoveryRecords.decodeValue(CatalogChange.parser(), stored).getCsn()) {
      write(key, csn, change.toByteArray());
    }
  }

  private void stageSessionEnd(SessionEnd end, long csn) {
    RecordKey key = keys.createSessionEndKey(step.getStage().getReplicaSet(), end.getSessionKey());
    if (end.getSequence()
        > LegacyRecoveryRecords.decodeValue(SessionEnd.parser(), read(key)).getSequence()) {
      write(key, csn, end.toByteArray());
    }
  }

  private void unstageWrite(RecoveredWrite recovered, long csn) {
    ReportedWrite report = recovered.report();
    positions.unstageWrite(report, csn);
    if (hasOrderRecord(report) || (report.getPostponed() && step.hasRules())) {
      PendingWrite pending = recovered.pending();
      int generation = Histories.getGeneration(report.getOrderCsn());
      write(keys.createOrderKey(pending.session.key, pending.sequence, generation), csn, null);
    }
    Verdict previous = recovered.previousVerdict();
    if (previous == null) {
      return;
    }
    int lastIndex = ranges.getLastCsnsCount() - 1;
    if (lastIndex >= 0 && ranges.getLastCsns(lastIndex) + 1 == previous.csn()) {
      ranges.setLastCsns(lastIndex, previous.csn());
    } else {
      ranges.addFirstCsns(previous.csn()).addLastCsns(previous.csn());
    }
  }

  /** Returns whether a node of an older generation may report the same write. */
  private static boolean hasOrderRecord(ReportedWrite report) {
    return !report.getVerdict().isEmpty()
        && !report.getPostponed()
        && !report.getReusesSequence()
        && Histories.getGeneration(report.getOrderCsn()) > 0;
  }

  private long readOrderCsn(SessionKey session, long sequence, int generation) {
    byte[] stored = read(keys.createOrderKey(session, sequence, generation));
    return stored == null ? 0 : new ByteReader(stored).readVarint();
  }

  private void writeOrderCsn(SessionKey session, long sequence, long orderCsn, long csn) {
    ByteWriter value = new ByteWriter(10);
    value.writeVarint(orderCsn);
    RecordKey key = keys.createOrderKey(session, sequence, Histories.getGeneration(orderCsn));
    write(key, csn, value.toByteArray());
  }

  private byte @Nullable [] read(RecordKey key) {
    return records.readNow(records.getSlot(key));
  }

  private void write(RecordKey key, long version, byte @Nullable [] value) {
    records.write(records.getSlot(key), version, value);
  }
}
