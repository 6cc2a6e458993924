package io.oxbow.commit.recovery;

import com.google.protobuf.ByteString;
import io.oxbow.commit.state.RecoveryRecords;
import io.oxbow.engine.Histories;
import io.oxbow.engine.IndexRecord;
import io.oxbow.engine.RecoveredExecutor;
import io.oxbow.replication.CatalogChanges;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.CatalogChange;
import io.oxbow.replication.wire.RecoveryStep;
import io.oxbow.replication.wire.ReportedWrite;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the redefinition of an index at its old position. An admin cannot do that beforehand,
 * since the earlier writes read the former definition. It reads on a reader.
 */
final class IndexRedefinitions {
  private final StateView view;
  private final RecoveryRecords keys;

  /** The CSN at which the previous round ended, or 0 in the first. */
  private final long roundStartCsn;

  private final boolean isUndo;

  /** The registrations to repeat. Each id is the CSN in the lost history. */
  private final List<IndexRecord> reportedIndexes = new ArrayList<>();

  IndexRedefinitions(StateView view, RecoveryRecords keys) {
    this.view = view;
    this.keys = keys;
    roundStartCsn = keys.readTotals(view).getFinishedCsn();
    isUndo = view.get(keys.getUndoKey()) != null;
    for (CatalogChange change : keys.readCatalogChanges(view)) {
      if (change.hasIndexRecord() && (!isUndo || change.getByRecovery())) {
        reportedIndexes.add(
            IndexRecord.decode(change.getIndexRecord().toByteArray(), change.getCsn()));
      }
    }
  }

  /** Returns the step that drops or registers an index before the write at {@code nextCsn}. */
  RecoveryStep.@Nullable Builder planStep(long nextCsn) {
    for (IndexRecord reported : selectLastIndexes(nextCsn).values()) {
      String change = IndexRecord.KEY_PREFIX + reported.name();
      Effect drop = view.get(RecoveredExecutor.createPositionKey(change));
      boolean wasDropped =
          drop != null
              && Histories.getGeneration(drop.version()) == keys.generation()
              && drop.version() > roundStartCsn;
      Effect record = view.get(IndexRecord.createKey(reported.name()));
      if (record != null && record.value() != null) {
        IndexRecord current = IndexRecord.decode(record.getLiveValue(), record.version());
        // The admin's definition may be newer than any that a site has seen.
        boolean isFromAdmin =
            !wasDropped
                && Histories.getGeneration(current.id()) == keys.generation()
                && !CatalogChanges.hasRegistrationMark(view, current);
        if (!isFromAdmin
            && !isSuperseded(reported, current)
            && !current.hasDefinition(reported.prefix(), reported.fields())) {
          return createStep(current.encodeDrop()).addReachedChanges(change);
        }
        continue;
      }
      if (wasDropped) {
        return createStep(reported.encodeRegistration())
            .addReachedChanges(CatalogChanges.getRegistrationChange(reported));
      }
    }
    return null;
  }

  /**
   * Returns whether {@code step} drops an index that a held write may read. An undo goes on, since
   * it must run every archived write before it authorizes the history.
   */
  boolean mustKeepDefinition(RecoveryStep.Builder step) {
    List<Effect> first = view.scan(keys.getStagedPrefix(), null, 1);
    if (isUndo
        || first.isEmpty()
        || IndexRecord.decode(step.getIndexRecord().toByteArray(), 0).state()
            != IndexRecord.State.DROPPING) {
      return false;
    }
    ReportedWrite write =
        RecoveryRecords.decodeValue(ReportedWrite.parser(), first.getFirst().value());
    RecoveryStep.Builder due = planStep(RecoveryRecords.getSortCsn(write));
    return due == null || !due.getIndexRecord().equals(step.getIndexRecord());
  }

  /** A late report does not bring back a definition that an earlier round has replaced. */
  private boolean isSuperseded(IndexRecord reported, IndexRecord current) {
    return current.id() <= roundStartCsn
        && CatalogChanges.hasRegistrationMark(view, current)
        && reportedIndexes.stream()
            .anyMatch(
                later ->
                    later.name().equals(reported.name())
                        && later.id() > reported.id()
                        && current.hasDefinition(later.prefix(), later.fields()));
  }

  /** Returns the CSN of the first reported registration from {@code nextCsn} on. */
  long findNextCsn(long nextCsn) {
    return reportedIndexes.stream()
        .mapToLong(IndexRecord::id)
        .filter(csn -> csn >= nextCsn)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the last definition of each index that was registered before {@code nextCsn}. */
  private Map<String, IndexRecord> selectLastIndexes(long nextCsn) {
    Map<String, IndexRecord> indexes = new TreeMap<>();
    for (IndexRecord index : reportedIndexes) {
      if (index.id() < nextCsn) {
        indexes.merge(
            index.name(), index, BinaryOperator.maxBy(Comparator.comparingLong(IndexRecord::id)));
      }
    }
    return indexes;
  }

  private static RecoveryStep.Builder createStep(byte[] indexRecord) {
    return RecoveryStep.newBuilder().setIndexRecord(ByteString.copyFrom(indexRecord));
  }
}
