package io.oxbow.engine.builtin;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.engine.catalog.ProcedureRecord;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.procedure.Procedure;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.schedule.Seal;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteFeature;
import io.oxbow.engine.write.WriteRequest;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the indexes and the scheduled procedures that a procedure names in the catalog, for as long
 * as a call of it can run. Otherwise a write that a cut site has acknowledged would be rejected.
 */
final class CatalogReferences {
  private CatalogReferences() {}

  /** Returns the rejection of registering {@code procedure} as {@code name}, or null. */
  static @Nullable Execution findMissingReference(
      Catalog catalog, String name, Procedure procedure) {
    for (String indexName : procedure.listRequiredIndexes()) {
      IndexRecord index = catalog.getIndex(indexName);
      if (index == null || index.state() == IndexRecord.State.DROPPING) {
        return Execution.createConflict(
            Execution.UNKNOWN_INDEX,
            "procedure '%s' looks up the index '%.64s', which is not registered"
                .formatted(name, indexName),
            Map.of("index", indexName));
      }
    }
    for (String called : procedure.listScheduledProcedures()) {
      ProcedureRecord record = catalog.getProcedure(called, WriteRequest.LATEST_VERSION);
      boolean isCallable =
          record == null
              ? BuiltInProcedure.find(called) instanceof PutRecords
              : record.procedure().getRule() == null;
      if (!isCallable && !called.equals(name)) {
        return Execution.createConflict(
            Execution.UNKNOWN_PROCEDURE,
            "procedure '%s' schedules '%s', which is not a registered procedure"
                .formatted(name, called),
            Map.of("procedure", called));
      }
    }
    return null;
  }

  /** Returns the rejection of dropping the index {@code indexName}, or null. */
  static @Nullable Execution findIndexUse(
      Catalog catalog, Write drop, String indexName, RecordReader reader) {
    boolean includesComputedNames = drop.hasFeature(WriteFeature.COMPUTED_INDEX_REFERENCES);
    List<ProcedureRecord> users =
        catalog.listProcedureVersions().stream()
            .filter(
                record ->
                    record.procedure().getIndexNames().contains(indexName)
                        || (includesComputedNames
                            && record.procedure().mayComputeIndexName(indexName)))
            .toList();
    for (ProcedureRecord user : users) {
      if (catalog.isVersionOpen(user.name(), user.version())) {
        return createUseRejection(indexName, user, "is open", List.of());
      }
    }
    for (ProcedureRecord user : users) {
      long cutoffCsn = catalog.getVersionState(user.name(), user.version()).cutoffCsn();
      List<String> unsealedSets =
          catalog.getSites().stream()
              .map(SiteRecord::replicaSet)
              .distinct()
              .filter(replicaSet -> Seal.readFrom(reader, replicaSet).sealedCsn() < cutoffCsn)
              .toList();
      if (!unsealedSets.isEmpty()) {
        return createUseRejection(
            indexName, user, "may have pending calls at " + unsealedSets.getFirst(), unsealedSets);
      }
    }
    return null;
  }

  private static Execution createUseRejection(
      String indexName, ProcedureRecord user, String state, List<String> unsealedSets) {
    return Execution.createConflict(
        "index_in_use",
        "index '%s' is used by version %d of procedure '%s', which %s"
            .formatted(indexName, user.version(), user.name(), state),
        Map.of("procedure", user.name(), "version", user.version(), "replica_sets", unsealedSets));
  }
}
