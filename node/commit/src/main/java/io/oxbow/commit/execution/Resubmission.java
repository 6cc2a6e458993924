package io.oxbow.commit.execution;

import io.oxbow.commit.execution.CommandResult.Status;
import io.oxbow.commit.execution.records.Slot;
import io.oxbow.commit.execution.records.WorkingSet;
import io.oxbow.commit.state.GapRecords;
import io.oxbow.commit.state.SessionRecord;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.GapEnd;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.OpenStamps;
import io.oxbow.replication.ResubmissionCodec;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.VerdictCodec;
import io.oxbow.replication.wire.CatalogDigest;
import io.oxbow.replication.wire.NodeProgress;
import io.oxbow.replication.wire.ResubmissionStep;
import io.oxbow.replication.wire.ResubmittedWrite;
import io.oxbow.replication.wire.VectorAdvance;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A step of the resubmission after a gap. Each write passes the session's duplicate check. A former
 * rejection is repeated, and any other write runs on the current records. The {@link GapWriter}
 * lists what differs. A step that a budget interrupts is proposed again, so every effect here is
 * idempotent.
 */
record Resubmission(Source source, ResubmissionStep step, List<Item> items)
    implements SequentialSection {

  /** What one node knows of one write. */
  record Item(Source source, PendingWrite pending, ResubmittedWrite message) {}

  static Resubmission decode(
      Source source, ResubmissionStep step, Function<Write, PendingWrite> prepare) {
    Map<String, Source> sourcesBySet = new HashMap<>();
    List<Item> items = new ArrayList<>(step.getWritesCount());
    for (ResubmittedWrite message : step.getWritesList()) {
      PendingWrite pending = prepare.apply(Write.wrap(message.getWrite().toByteArray()));
      pending.isResubmitted = true;
      pending.isLaterCopy = message.getIsLaterCopy();
      pending.wasUnlisted = message.getIsUnlisted();
      pending.previousVerdict = VerdictCodec.decodeVerdict(pending.sequence, message.getVerdict());
      if (pending.previousVerdict != null || message.getHadCommitted()) {
        // A former rejection is repeated without an execution.
        pending.markCommitted();
      }
      Source writeSource =
          sourcesBySet.computeIfAbsent(
              message.getReplicaSet(), set -> new Source(set, new SetRecords(set), 0));
      items.add(new Item(writeSource, pending, message));
    }
    return new Resubmission(source, step, items);
  }

  @Override
  public Source getSource() {
    return source;
  }

  @Override
  public List<PendingWrite> listWrites() {
    return items.stream().map(Item::pending).toList();
  }

  @Override
  public Status runSection(CommandPass pass) {
    for (Item item : items) {
      if (pass.isBudgetExhausted(item.source().replicaSet())) {
        return Status.INTERRUPTED;
      }
      runItem(pass, item);
    }
    if (pass.hasReachedMaxCsn()) {
      return Status.INTERRUPTED;
    }
    long csn = pass.takeCsn();
    if (pass.getRecorder().hasVerdicts()) {
      recordProgress(pass, csn);
    }
    return Status.COMPLETED;
  }

  private static void runItem(CommandPass pass, Item item) {
    PendingWrite pending = item.pending();
    SessionRecord record = pass.getSessions().getRecord(pending.session);
    record.suspendGapLimit();
    Catalog catalog = pass.getRecorder().getCatalog();
    boolean isHeld =
        !item.message().getIsVerdictOnly()
            && CommandWriteRunner.isAcceptedBy(catalog, pending.write, item.source().replicaSet());
    boolean isDecided = record.isDecided(pending.sequence);
    GapWriter gaps = pass.createGapWriter();
    if (isHeld && !isDecided && !isRejectedDuplicate(pending.previousVerdict)) {
      Verdict verdict = pass.executeWrite(item.source(), pending, record, findRejection(item));
      if (gaps != null && verdict != null) {
        gaps.listExecution(item, record, verdict);
      }
      return;
    }
    long csn = pass.takeCsn();
    if (gaps == null) {
      return;
    }
    if (isDecided) {
      gaps.listDuplicate(catalog, item, record, isHeld, csn);
    } else {
      gaps.listAbsence(item, record, csn);
    }
  }

  /** Returns whether {@code verdict} only says that another write had used the sequence. */
  static boolean isRejectedDuplicate(@Nullable Verdict verdict) {
    return verdict != null
        && (verdict.hasReason("sequence_reused") || verdict.hasReason("duplicate_unverifiable"));
  }

  private static @Nullable Execution findRejection(Item item) {
    if (item.message().getWasRejected()) {
      return Execution.createConflict(
          "rejected_before_restore",
          "the write had been rejected before a restore, and its reason has expired",
          Map.of());
    }
    return item.pending().repeatRejection();
  }

  private void recordProgress(CommandPass pass, long csn) {
    WorkingSet records = pass.getRecords();
    for (NodeProgress node : step.getNodesList()) {
      records.write(
          records.getSlot(GapRecords.createNodeKey(node.getNodeName())), csn, node.toByteArray());
    }
    for (CatalogDigest change : step.getLostCatalogChangesList()) {
      Slot slot = records.getSlot(GapRecords.createChangeKey(change.getKey()));
      byte[] stored = records.readNow(slot);
      if (stored == null || GapRecords.decodeChange(stored).getCsn() < change.getCsn()) {
        records.write(slot, csn, change.toByteArray());
      }
    }
    if (step.hasVectorAdvance()) {
      advanceVector(pass, step.getVectorAdvance(), csn);
      records.write(records.getSlot(GapRecords.CHECKED_KEY), csn, new byte[] {1});
    }
    Catalog catalog = pass.getRecorder().getCatalog();
    for (RestoreRecord restore : catalog.getRestores().listRecords()) {
      if (restore.generation() == step.getAuthorizedGeneration()
          && !restore.authorize().equals(restore)) {
        updateCatalog(pass, restore.authorize().createUpdate(), csn);
      }
    }
    if (step.hasGapEnded()) {
      updateCatalog(pass, GapEnd.createUpdate(step.getGapEnded()), csn);
    }
  }

  private static void updateCatalog(CommandPass pass, Execution update, long csn) {
    WorkingSet records = pass.getRecords();
    records.write(records.getSlot(update.getEffectKey(0)), csn, update.getEffectValue(0));
    pass.getRecorder().setCatalog(pass.getRecorder().getCatalog().withEffects(update, csn));
  }

  private static void advanceVector(CommandPass pass, VectorAdvance advance, long csn) {
    WorkingSet records = pass.getRecords();
    Source set = new Source(advance.getReplicaSet(), new SetRecords(advance.getReplicaSet()), 0);
    Slot slot = records.getSlot(OpenStamps.createKey(set.replicaSet()));
    OpenStamps open = OpenStamps.decode(records.readNow(slot));
    VersionVector vector = ResubmissionCodec.decodeVector(advance.getCommittedVector());
    for (int index = 0; index < vector.size(); index++) {
      long originId = vector.getOriginIdAt(index);
      long timestamp = vector.getTimestampAt(index);
      long committedTimestamp = pass.readTimestamp(set, originId);
      if (timestamp > committedTimestamp) {
        pass.writeTimestamp(set, originId, timestamp);
        open = open.withRange(new OpenStamps.Range(originId, committedTimestamp, timestamp));
        records.write(slot, csn, open.encode());
      }
    }
  }
}
