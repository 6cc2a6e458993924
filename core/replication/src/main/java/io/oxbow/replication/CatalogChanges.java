package io.oxbow.replication;

import com.google.protobuf.ByteString;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.Histories;
import io.oxbow.engine.IndexRecord;
import io.oxbow.engine.RecordKey;
import io.oxbow.engine.RecoveredExecutor;
import io.oxbow.engine.RestoreRecord;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.CatalogChange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/** Reads when a replica's catalog changed, for a recovery. */
public final class CatalogChanges {
  private CatalogChanges() {}

  /** Returns the changes whose positions in the order of the verdicts pass {@code isSelected}. */
  public static List<CatalogChange> readChanges(StateView state, LongPredicate isSelected) {
    List<CatalogChange> changes = new ArrayList<>();
    RecordKey prefix = RecordKey.of(Catalog.SYSTEM_PARTITION, "");
    for (Effect record : state.scan(prefix, null, Integer.MAX_VALUE)) {
      RecoveredExecutor.listChanges(record.key(), record.version(), record.getLiveValue())
          .forEach(
              (key, csn) -> {
                Effect position = state.get(RecoveredExecutor.createPositionKey(key));
                CatalogChange.Builder change =
                    CatalogChange.newBuilder()
                        .setKey(key)
                        .setCsn(position == null ? csn : Math.max(csn, position.version()));
                if (isSelected.test(change.getCsn())) {
                  RecoveredExecutor.findDefinitionHash(record.key(), record.getLiveValue())
                      .ifPresent(change::setDefinitionHash);
                  changes.add(change.build());
                }
              });
    }
    return changes;
  }

  /** Returns the registrations of the present indexes whose CSNs pass {@code isSelected}. */
  public static List<CatalogChange> readIndexRegistrations(
      StateView state, LongPredicate isSelected) {
    return state.scan(IndexRecord.createKey(""), null, Integer.MAX_VALUE).stream()
        .map(record -> IndexRecord.decode(record.getLiveValue(), record.version()))
        .filter(index -> isSelected.test(index.id()))
        .map(
            index ->
                CatalogChange.newBuilder()
                    .setKey(IndexRecord.KEY_PREFIX + index.id())
                    .setCsn(index.id())
                    .setByRecovery(
                        hasRegistrationMark(state, index) || isRegisteredByRecovery(state, index))
                    .setIndexRecord(ByteString.copyFrom(index.encoded()))
                    .build())
        .toList();
  }

  /** Returns the change whose position a recovery marks when it registers {@code index}. */
  public static String getRegistrationChange(IndexRecord index) {
    return "registered_index/" + index.name();
  }

  /** Returns whether a recovery registered {@code index}, and marked that. */
  public static boolean hasRegistrationMark(StateView state, IndexRecord index) {
    Effect mark = state.get(RecoveredExecutor.createPositionKey(getRegistrationChange(index)));
    return mark != null && mark.version() == index.id();
  }

  /** Release 0.3.0 marked only the drop, and its authorization rewrites the restore's record. */
  private static boolean isRegisteredByRecovery(StateView state, IndexRecord index) {
    Effect drop =
        state.get(RecoveredExecutor.createPositionKey(IndexRecord.KEY_PREFIX + index.name()));
    Effect restore = state.get(RestoreRecord.createKey(Histories.getGeneration(index.id())));
    return drop != null && restore != null && index.id() < restore.version();
  }
}
