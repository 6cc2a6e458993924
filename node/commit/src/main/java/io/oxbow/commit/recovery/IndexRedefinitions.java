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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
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

  /** The registrations that this round repeats. Each id is the CSN in the lost history. */
  private final List<IndexRecord> reportedIndexes = new ArrayList<>();

  IndexRedefinitions(StateView view, RecoveryRecords keys) {
    this.view = view;
    this.keys = keys;
    roundStartCsn = keys.readTotals(view).getFinishedCsn();
    boolean isUndo = view.get(keys.getUndoKey()) != null;
    Map<String, Long> earlierIdsByName = new HashMap<>();
    for (Effect record : view.scan(keys.getCatalogChangePrefix(), null, Integer.MAX_VALUE)) {
      CatalogChange change = RecoveryRecords.decodeValue(CatalogChange.parser(), record.value());
      if (!change.hasIndexRecord()) {
        continue;
      }
      IndexRecord index =
          IndexRecord.decode(change.getIndexRecord().toByteArray(), change.getCsn());
      if (record.version() <= roundStartCsn) {
        earlierIdsByName.merge(index.name(), index.id(), Math::max);
      } else if (!isUndo || change.getByRecovery()) {
        reportedIndexes.add(index);
      }
    }
    // A late report does not bring back a definition that an earlier round has replaced.
    reportedIndexes.removeIf(index -> index.id() < earlierIdsByName.getOrDefault(index.name(), 0L));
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
        if (!isFromAdmin && !current.hasDefinition(reported.prefix(), reported.fields())) {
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
