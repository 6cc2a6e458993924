package io.oxbow.engine.transaction;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.ProcedureRecord;
import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.expression.EvaluationException;
import io.oxbow.engine.expression.ExecutionLimits;
import io.oxbow.engine.procedure.RuleScope;
import io.oxbow.engine.record.ExceptionCause;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Write;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs the audits on the effects of a write at the commit group. An audit is a record rule that
 * compares partitions, which no site can do. It reads any partition, keeps its own state in {@link
 * #PARTITION}, and lists or rejects the write. Reused for the next write, and owned by the thread
 * of its executor.
 *
 * <p>Some verdicts must not depend on other partitions: see {@link #canReject}. The rejection of
 * such a write becomes a cause, and so does an audit's error.
 */
public final class AuditRunner {
  /** Only the commit group holds it. */
  public static final String PARTITION = "_audit";

  private static final String FAILURE_CODE = "audit_failed";

  private static final class Audit {
    final ProcedureRecord record;
    final List<String> procedures;
    final boolean includesUpdates;
    private final byte[] prefix;

    Audit(ProcedureRecord record, RuleScope scope, RuleScope.AuditOptions options) {
      this.record = record;
      procedures = scope.procedures();
      includesUpdates = options.includesUpdates();
      prefix = scope.prefix().getBytes(StandardCharsets.UTF_8);
    }

    boolean coversKey(RecordKey key) {
      byte[] encoded = key.getEncoded();
      int start = key.getPartitionLength() + 1;
      return !key.isInternal()
          && start + prefix.length <= encoded.length
          && Arrays.equals(encoded, start, start + prefix.length, prefix, 0, prefix.length);
    }
  }

  private final RowMapper rows;
  private final WriteContext context = new WriteContext(/* isValidation= */ false);

  /** Answers {@code find_restriction} without the waiver of the write's own run. */
  private final GuardRunner restrictions;

  private final Transaction transaction;
  private final List<Audit> audits = new ArrayList<>();
  private final Set<String> auditedProcedures = new HashSet<>();
  private final List<ExceptionCause> causes = new ArrayList<>();
  private Catalog catalog = Catalog.EMPTY;

  public AuditRunner(RowMapper rows) {
    this.rows = rows;
    restrictions = new GuardRunner(rows, /* isCommitGroup= */ true);
    transaction = new Transaction(context, restrictions);
  }

  public long getTotalCostSteps() {
    return transaction.getFrame().getTotalCostSteps() + restrictions.getTotalCostSteps();
  }

  /**
   * Returns {@code execution} with the audits' effects, or an audit's rejection.
   *
   * @param procedureRun the transaction in which the write's procedure ran
   * @param isLostCommit whether the write had committed before a gap
   */
  public Execution auditEffects(
      Catalog currentCatalog,
      Write write,
      Execution execution,
      Transaction procedureRun,
      boolean isLostCommit) {
    causes.clear();
    selectAudits(currentCatalog);
    if (!execution.isSuccess()) {
      return execution;
    }
    List<RecordKey> readKeys =
        execution.getEffectCount() == 0 && auditedProcedures.contains(write.getProcedure())
            ? procedureRun.takeUsedKeys()
            : List.of();
    RecordRules rules = null;
    try {
      for (Audit audit : audits) {
        List<RecordKey> keys =
            !readKeys.isEmpty() && audit.procedures.contains(write.getProcedure())
                ? readKeys.stream().filter(audit::coversKey).toList()
                : listChangedKeys(audit, execution);
        for (RecordKey key : keys) {
          rules = rules == null ? beginAudits(write, execution) : rules;
          boolean canReject = !isLostCommit && canReject(write, key);
          Execution verdict = rules.runAudit(audit.record, key, canReject);
          byte[] reason = verdict.getReason();
          if (reason == null) {
            continue;
          }
          Map<String, ?> fields = Values.toJavaMap(reason);
          boolean isError = EvaluationException.CODE.equals(fields.get("code"));
          if (canReject && !isError) {
            return verdict;
          }
          if (causes.size() < ExecutionLimits.MAX_CAUSES) {
            causes.add(
                isError
                    ? createFailureCause(fields.get("message"))
                    : new ExceptionCause(null, reason));
          }
        }
      }
    } catch (AbortException e) {
      causes.add(createFailureCause(e.getMessage()));
      return execution;
    }
    if (rules == null) {
      return execution;
    }
    causes.addAll(context.completeExecution(Execution.NO_CHANGE).getCauses());
    return execution.withEffects(rules.getEffects());
  }

  /** Adds the causes of the last {@link #auditEffects} after those of {@code execution}. */
  public Execution addCauses(Execution execution) {
    return causes.isEmpty() || !execution.isSuccess() ? execution : execution.withCauses(causes);
  }

  /**
   * An owner's prediction must stand, also if a deferred copy of its write commits first. A
   * superseded version must keep its results.
   */
  private boolean canReject(Write write, RecordKey key) {
    return !catalog.isSuperseded(write)
        && (write.getSite().equals(Catalog.HEADQUARTERS)
            || catalog.getOwners().findOwner(key.getPartition()) == null);
  }

  private RecordRules beginAudits(Write write, Execution execution) {
    rows.checkNoHeadReturned();
    rows.enableJoins();
    restrictions.reset(catalog, write, GuardRunner.Waiver.NONE);
    context.reset(catalog, write);
    context.observePresentState();
    transaction.reset(catalog, /* acceptingSite= */ null, rows);
    transaction.beginAudit();
    return new RecordRules(catalog, write, rows, execution, transaction);
  }

  private List<RecordKey> listChangedKeys(Audit audit, Execution execution) {
    List<RecordKey> keys = List.of();
    for (int index = 0; index < execution.getEffectCount(); index++) {
      RecordKey key = execution.getEffectKey(index);
      if (audit.coversKey(key)
          && (audit.includesUpdates || changesExistence(key, execution.getEffectValue(index)))) {
        keys = keys.isEmpty() ? new ArrayList<>() : keys;
        keys.add(key);
      }
    }
    return keys;
  }

  private static ExceptionCause createFailureCause(@Nullable Object message) {
    return ExceptionCause.create(
        FAILURE_CODE, "an audit of the write failed: " + message, Map.of());
  }

  private boolean changesExistence(RecordKey key, byte @Nullable [] value) {
    return rows.hasRecord(key) == (value == null);
  }

  private void selectAudits(Catalog currentCatalog) {
    if (currentCatalog.equals(catalog)) {
      return;
    }
    catalog = currentCatalog;
    audits.clear();
    auditedProcedures.clear();
    for (ProcedureRecord record : catalog.getLatestProcedures()) {
      RuleScope scope = record.procedure().getRule();
      if (scope != null && scope.audit() != null) {
        audits.add(new Audit(record, scope, scope.audit()));
        auditedProcedures.addAll(scope.procedures());
      }
    }
  }
}
