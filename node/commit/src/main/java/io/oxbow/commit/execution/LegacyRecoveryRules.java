package io.oxbow.commit.execution;

import com.google.protobuf.ByteString;
import io.oxbow.commit.execution.LegacyRecovery.RecoveredWrite;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.exception.RetryExecutor;
import io.oxbow.engine.executor.LegacyRecoveryExecutor;
import io.oxbow.engine.executor.LegacyRecoveryExecutor.CutoffOrder;
import io.oxbow.engine.record.ExceptionCause;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.schedule.ScheduledCalls;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.LegacyReportCodec;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.wire.CatalogChange;
import io.oxbow.replication.wire.ReplayRules;
import io.oxbow.replication.wire.ReportedWrite;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * How a replay step of a {@link LegacyRecovery} reproduces what its writes depended on. A step that
 * release 0.2.0 logged has no rules, and runs its writes like new ones. Owned by the thread of its
 * command.
 */
final class LegacyRecoveryRules {
  private final Set<String> incompleteSets;
  private final LegacyRecoveryExecutor formerCatalogs;
  private final LegacyRecoveryExecutor archivedCatalogs;

  /** An estimated position may be too early, and must not hide a record rule from its write. */
  private final LegacyRecoveryExecutor estimatedCatalogs;

  LegacyRecoveryRules(ReplayRules rules) {
    incompleteSets = Set.copyOf(rules.getIncompleteReplicaSetsList());
    formerCatalogs = createExecutor(rules, _ -> true);
    archivedCatalogs = createExecutor(rules, CatalogChange::getPrecedesFork);
    estimatedCatalogs =
        createExecutor(rules, change -> !LegacyRecoveryExecutor.isProcedureChange(change.getKey()));
  }

  private static LegacyRecoveryExecutor createExecutor(
      ReplayRules rules, Predicate<CatalogChange> isSelected) {
    return new LegacyRecoveryExecutor(
        rules.getCatalogChangesList().stream()
            .filter(isSelected)
            .collect(Collectors.toMap(CatalogChange::getKey, CatalogChange::getCsn)),
        rules.getOpensVersions(),
        rules.getGrantsScheduledRights());
  }

  /**
   * Prepares the execution of {@code recovered}. The archive repeats the catalog changes itself,
   * but an earlier recovery hid some of them from its writes.
   */
  void prepareWrite(RecoveredWrite recovered) {
    PendingWrite pending = recovered.pending();
    Verdict previous = recovered.previousVerdict();
    boolean hadCommitted =
        previous == null
            ? recovered.report().getHadCommitted()
            : previous.outcome() != Outcome.CONFLICT;
    if (!hadCommitted) {
      return;
    }
    long previousCsn = previous == null ? 0 : previous.csn();
    long orderCsn = Math.max(previousCsn, recovered.report().getOrderCsn());
    boolean isArchived = recovered.report().getArchived();
    boolean precededRestore =
        Histories.getGeneration(pending.write.getAcceptedCsn())
                < Histories.getGeneration(previousCsn)
            && (!pending.write.getSite().equals(Catalog.HEADQUARTERS)
                || ScheduledCalls.isScheduledRun(pending.write));
    LegacyRecoveryExecutor catalogs =
        previous == null ? estimatedCatalogs : isArchived ? archivedCatalogs : formerCatalogs;
    pending.rerun =
        (executor, catalog, storeReader) -> {
          RecordReader reader = RetryExecutor.createResubmissionReader(pending.write, storeReader);
          Write write = ScheduledCalls.resolveScheduledCall(pending.write, reader);
          Execution execution =
              isArchived && !precededRestore
                  ? executor.execute(catalog, write, reader)
                  : catalogs.repeatCommit(
                      executor,
                      catalog,
                      write,
                      orderCsn,
                      previous == null ? null : previous.detail(),
                      previous == null ? null : previous.partitions(),
                      previous == null ? CutoffOrder.ESTIMATED : getCutoffOrder(recovered.report()),
                      reader);
          return recovered.addChangeCause(addCutoffCauses(execution, recovered.report()));
        };
  }

  /** Keeps the write listed if the change that it had followed was changed again. */
  private static Execution addCutoffCauses(Execution execution, ReportedWrite report) {
    if (execution.getOutcome() == Outcome.CONFLICT) {
      return execution;
    }
    Execution listed = execution;
    for (ByteString encoded : report.getCutoffCausesList()) {
      byte[] reason = encoded.toByteArray();
      String code = readCode(reason);
      if (listed.getCauses().stream().noneMatch(cause -> readCode(cause.reason()).equals(code))) {
        listed = listed.withCause(new ExceptionCause(null, reason));
      }
    }
    return listed;
  }

  private static String readCode(byte[] reason) {
    return String.valueOf(Values.toJavaMap(reason).get("code"));
  }

  private static CutoffOrder getCutoffOrder(ReportedWrite report) {
    if (!report.hasPrecedesCutoffs()) {
      return CutoffOrder.BY_CSN;
    }
    return report.getPrecedesCutoffs() ? CutoffOrder.PRECEDES : CutoffOrder.NOT_REJECTED;
  }

  /**
   * Returns whether the write stays staged, since a missing node may report its predecessor, or the
   * write of which it is a listed duplicate. It also stays behind the {@code stalled} writes.
   */
  boolean isHeld(RecoveredWrite recovered, CommandSessions sessions, StalledWrites stalled) {
    ReportedWrite report = recovered.report();
    if (report.getArchived() || incompleteSets.isEmpty()) {
      return false;
    }
    boolean mayGetPredecessor =
        report.getFollowsOtherSet() || incompleteSets.contains(recovered.source().replicaSet());
    return stalled.blocksWrite(recovered)
        || LegacyReportCodec.followsAnotherCopy(report)
        || (mayGetPredecessor && sessions.lacksPredecessor(recovered.pending()));
  }
}
