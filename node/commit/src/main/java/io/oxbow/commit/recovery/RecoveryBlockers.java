package io.oxbow.commit.recovery;

import io.oxbow.commit.state.RecoveryRecords;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.Histories;
import io.oxbow.engine.RecordKey;
import io.oxbow.engine.RecoveredExecutor;
import io.oxbow.engine.RestoreRecord;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.CatalogChange;
import io.oxbow.replication.wire.NodeReport;
import io.oxbow.replication.wire.RecoveryStep;
import io.oxbow.service.CommittedReads;
import java.util.ArrayList;
import java.util.List;

/** Finds what the reports show to be wrong with a restore, before its replay loses writes by it. */
final class RecoveryBlockers {
  private RecoveryBlockers() {}

  /** Returns a message for the operator about each reason not to start the first replay. */
  static List<String> listBlockers(StateView view, RestoreRecord restore) {
    List<String> blockers = new ArrayList<>();
    if (restore.authorized()) {
      return blockers;
    }
    RecoveryRecords keys = new RecoveryRecords(restore.generation());
    int newestGeneration = 0;
    for (Effect record : keys.readNodeRecords(view).values()) {
      long csn = RecoveryRecords.decodeValue(NodeReport.parser(), record.value()).getOfferedCsn();
      newestGeneration = Math.max(newestGeneration, Histories.getGeneration(csn));
    }
    if (newestGeneration >= restore.generation()) {
      blockers.add(
          "a site node follows another history of generation %d; restore again with --generation %d"
              .formatted(newestGeneration, newestGeneration + 1));
    }
    // An undo registers the archived versions and sites during its replay.
    if (restore.recoveryTimeoutSeconds() != 0 && view.get(keys.getUndoKey()) == null) {
      addMissingProcedures(view, keys, blockers);
      addMissingSites(view, keys, blockers);
    }
    return blockers;
  }

  /** Returns why a replay that has started waits for missing nodes, if it does. */
  static List<String> listReplayBlockers(StateView view, RestoreRecord restore) {
    RecoveryRecords keys = new RecoveryRecords(restore.generation());
    if (restore.authorized()
        || restore.recoveryTimeoutSeconds() == 0
        || keys.readTotals(view).getStalledReplicaSetsCount() == 0) {
      return List.of();
    }
    IndexRedefinitions indexes = new IndexRedefinitions(view, keys);
    RecoveryStep.Builder step = indexes.planStep(Long.MAX_VALUE);
    return step != null && indexes.mustKeepDefinition(step)
        ? List.of(
            "a write that waits for missing nodes precedes the redefinition of an index; start those nodes, or pass --wait-seconds 0")
        : List.of();
  }

  /** The group refuses the reports of a site that it does not know. */
  private static void addMissingSites(StateView view, RecoveryRecords keys, List<String> blockers) {
    Catalog catalog = CommittedReads.loadCatalog(view);
    keys.readCatalogChanges(view).stream()
        .map(change -> RecoveredExecutor.findRetiredSite(change.getKey()))
        .filter(
            site ->
                site != null
                    && catalog.getSite(site) == null
                    && catalog.getRetiredSite(site) == null)
        .distinct()
        .map(
            "site %s was added and retired after the fork point; apply a topology that has it, and retire it again"
                ::formatted)
        .forEach(blockers::add);
  }

  private static void addMissingProcedures(
      StateView view, RecoveryRecords keys, List<String> blockers) {
    for (CatalogChange change : keys.readCatalogChanges(view)) {
      if (!change.hasDefinitionHash()) {
        continue;
      }
      RecordKey key = RecordKey.of(Catalog.SYSTEM_PARTITION, change.getKey());
      byte[] registered = view.readValue(key);
      if (registered == null) {
        blockers.add(
            "the sites hold %s, which the history lacks; register the missing versions in order"
                .formatted(key));
      } else if (RecoveredExecutor.findDefinitionHash(key, registered).orElse(0)
          != change.getDefinitionHash()) {
        blockers.add(
            "the sites hold another definition as %s; restore again, and register every version in order"
                .formatted(key));
      }
    }
  }
}
