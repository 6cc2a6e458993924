package io.oxbow.commit.recovery;

import com.google.protobuf.ByteString;
import io.oxbow.commit.state.RecoveryRecords;
import io.oxbow.engine.Histories;
import io.oxbow.engine.IndexRecord;
import io.oxbow.engine.RecoveredExecutor;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.CatalogChange;
import io.oxbow.replication.wire.RecoveryStep;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the redefinition of an index at its old position. An admin cannot do that beforehand,
 * since the earlier writes read the former definition. It reads on a reader.
 */
final class IndexRedefinitions {
  private IndexRedefinitions() {}

  /** Returns the step that drops or registers an index before the write at {@code nextCsn}. */
  static RecoveryStep.@Nullable Builder planStep(
      StateView view, RecoveryRecords keys, long nextCsn) {
    for (IndexRecord reported : readReportedIndexes(view, keys, nextCsn).values()) {
      String change = IndexRecord.KEY_PREFIX + reported.name();
      Effect drop = view.get(RecoveredExecutor.createPositionKey(change));
      boolean wasDropped =
          drop != null && Histories.getGeneration(drop.version()) == keys.generation();
      Effect record = view.get(IndexRecord.createKey(reported.name()));
      if (record != null && record.value() != null) {
        IndexRecord current = IndexRecord.decode(record.getLiveValue(), record.version());
        // The admin's definition may be newer than any that a site has seen.
        boolean isFromAdmin =
            !wasDropped && Histories.getGeneration(current.id()) == keys.generation();
        if (!isFromAdmin && !current.hasDefinition(reported.prefix(), reported.fields())) {
          return createStep(current.encodeDrop()).addReachedChanges(change);
        }
        continue;
      }
      if (wasDropped) {
        return createStep(reported.encodeRegistration());
      }
    }
    return null;
  }

  /** Returns the last definition of each index that was registered before {@code nextCsn}. */
  private static Map<String, IndexRecord> readReportedIndexes(
      StateView view, RecoveryRecords keys, long nextCsn) {
    Map<String, IndexRecord> indexes = new TreeMap<>();
    boolean isUndo = view.get(keys.getUndoKey()) != null;
    for (Effect record : view.scan(keys.getCatalogChangePrefix(), null, Integer.MAX_VALUE)) {
      CatalogChange change = RecoveryRecords.decodeValue(CatalogChange.parser(), record.value());
      if (change.hasIndexRecord()
          && change.getCsn() < nextCsn
          && (!isUndo || change.getByRecovery())) {
        IndexRecord index =
            IndexRecord.decode(change.getIndexRecord().toByteArray(), change.getCsn());
        indexes.merge(
            index.name(), index, BinaryOperator.maxBy(Comparator.comparingLong(IndexRecord::id)));
      }
    }
    return indexes;
  }

  /** Returns the CSN of the first reported registration from {@code nextCsn} on. */
  static long findNextCsn(StateView view, RecoveryRecords keys, long nextCsn) {
    return view.scan(keys.getCatalogChangePrefix(), null, Integer.MAX_VALUE).stream()
        .map(record -> RecoveryRecords.decodeValue(CatalogChange.parser(), record.value()))
        .filter(change -> change.hasIndexRecord() && change.getCsn() >= nextCsn)
        .mapToLong(CatalogChange::getCsn)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private static RecoveryStep.Builder createStep(byte[] indexRecord) {
    return RecoveryStep.newBuilder().setIndexRecord(ByteString.copyFrom(indexRecord));
  }
}
