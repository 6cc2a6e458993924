package io.oxbow.engine.executor;

import io.oxbow.engine.analysis.ArgumentPartitions;
import io.oxbow.engine.builtin.BuiltInProcedure;
import io.oxbow.engine.builtin.RunScheduled;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.Guard;
import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.engine.catalog.ProcedureRecord;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.exception.LockedRetry;
import io.oxbow.engine.exception.RetryExecutor;
import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.expression.BodyRequiredException;
import io.oxbow.engine.expression.EvaluationException;
import io.oxbow.engine.expression.ExecutionLimits;
import io.oxbow.engine.procedure.PinnedVariable;
import io.oxbow.engine.procedure.Procedure;
import io.oxbow.engine.record.CatalogUse;
import io.oxbow.engine.record.CounterRange;
import io.oxbow.engine.record.CounterReader;
import io.oxbow.engine.record.DeferredException;
import io.oxbow.engine.record.ExceptionCause;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.schedule.ScheduledCalls;
import io.oxbow.engine.transaction.AuditRunner;
import io.oxbow.engine.transaction.GuardRunner;
import io.oxbow.engine.transaction.NestedCall;
import io.oxbow.engine.transaction.RangeCandidates;
import io.oxbow.engine.transaction.RangeChoice;
import io.oxbow.engine.transaction.RecordRules;
import io.oxbow.engine.transaction.RowMapper;
import io.oxbow.engine.transaction.Transaction;
import io.oxbow.engine.transaction.WriteContext;
import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.ValueValidator;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.ExceptionRetry;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteExtension;
import io.oxbow.engine.write.WriteFeature;
import io.oxbow.runtime.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs writes deterministically. An instance reuses its buffers and belongs to one thread.
 *
 * <p>It does not rely on the accepting node's {@code WriteValidator}: rights, revocation, encoding,
 * types and preconditions are all checked again. Duplicates and {@code requires} are left to the
 * caller.
 *
 * <p>Its reads and effects are rows of {@link SplitRecords}. A write first runs on the heads alone,
 * and again on whole records only if its result may depend on a body.
 */
public final class WriteExecutor {
  private static final byte[] NO_ARGUMENTS = {Encoding.MAP, 0};
  private static final byte[] HEADQUARTERS = Catalog.HEADQUARTERS.getBytes(StandardCharsets.UTF_8);

  /** Below this cost, no change of the restrictions brings an execution to its step limit. */
  private static final long MAX_UNTRACKED_STEPS = ExecutionLimits.MAX_STEPS / 2;

  private final WriteContext context = new WriteContext(/* isValidation= */ false);
  private final RowMapper rows = new RowMapper();
  private final GuardRunner guards;
  private final Transaction transaction;
  private final boolean isCommitGroup;

  /** Null at a site, and in a bulk load. */
  private final @Nullable AuditRunner audits;

  /** Not null if the current execution finds a {@link CounterRange} for this reader. */
  private @Nullable CounterReader counterReader;

  /** Not null while a scheduled call runs with the rights that its lost verdict proves. */
  private @Nullable List<String> provenPartitions;

  private WriteExecutor(boolean isCommitGroup, boolean runsAudits) {
    audits = runsAudits ? new AuditRunner(rows) : null;
    this.isCommitGroup = isCommitGroup;
    guards = new GuardRunner(rows, isCommitGroup);
    transaction = new Transaction(context, guards);
  }

  /** Creates an executor for a site, which defers the writes that it cannot decide. */
  public static WriteExecutor createForSite() {
    return new WriteExecutor(/* isCommitGroup= */ false, /* runsAudits= */ false);
  }

  /** Creates an executor for the commit group, whose reader must hold every partition. */
  public static WriteExecutor createForCommitGroup() {
    return new WriteExecutor(/* isCommitGroup= */ true, /* runsAudits= */ true);
  }

  /** Like {@link #createForCommitGroup}, but without audits, which compare partitions. */
  public static WriteExecutor createForOnePartition() {
    return new WriteExecutor(/* isCommitGroup= */ true, /* runsAudits= */ false);
  }

  /** Returns the cost of all executions so far. That of one is the same on every node. */
  public long getTotalCostSteps() {
    return transaction.getFrame().getTotalCostSteps()
        + rows.getTotalCostSteps()
        + guards.getTotalCostSteps()
        + (audits == null ? 0 : audits.getTotalCostSteps());
  }

  /**
   * Runs {@code write}. A bad write is a conflict; only exceptions of {@code reader} escape. If a
   * speculative {@code reader} has a head without its body, the write is deferred.
   */
  public Execution execute(Catalog catalog, Write write, RecordReader reader) {
    byte[] bindingReason = write.getBindingReason();
    if (bindingReason != null) {
      Execution conflict = repeatConflict(bindingReason);
      return isCommitGroup
          ? PredictionCauses.checkBindingConflict(
              write, conflict, () -> executeUnbound(catalog, write, reader))
          : conflict;
    }
    return PredictionCauses.checkAlternative(write, executeUnbound(catalog, write, reader));
  }

  private Execution executeUnbound(Catalog catalog, Write write, RecordReader reader) {
    // Some checks, such as that for canonical names, run only at the accepting node.
    byte[] refusal = write.findExtension(WriteExtension.REFUSAL);
    if (refusal != null) {
      return repeatConflict(refusal);
    }
    SiteRecord site = catalog.getAcceptingSite(write);
    if (site == null && !isFromHeadquarters(write)) {
      return isCommitGroup
          ? createConflict(Execution.FORBIDDEN, "site '" + write.getSite() + "' is not registered")
          : deferUntilDefined(
              RecordKey.of(Catalog.SYSTEM_PARTITION, Catalog.SITE_PREFIX + write.getSite()),
              reader);
    }
    if (site != null && site.history().isOfEarlierSite(write)) {
      return createConflict(
          Execution.FORBIDDEN,
          "the write was discarded when site '" + site.name() + "' was retired");
    }
    CutoffRule cutoff = CutoffRule.findRule(catalog, write, site, isCommitGroup ? reader : null);
    return cutoff == null
        ? executeWithRights(catalog, write, site, reader)
        : executeAfterChange(catalog, write, site, reader, cutoff);
  }

  /**
   * Runs a write whose commit a gap has lost. It passed the checks of its caller, its version and
   * its site then, so no revocation, closing, retirement or restriction that an admin has repeated
   * since rejects it.
   *
   * @param usedPartitions those of the lost verdict, which are the evidence of a right that was
   *     both granted and removed in the gap; null if they are unknown
   * @param result that of the lost verdict, or null
   */
  public Execution executeCommitted(
      Catalog catalog,
      Write write,
      @Nullable List<String> usedPartitions,
      byte @Nullable [] result,
      RecordReader reader) {
    guards.beginLostCommit(result);
    try {
      return executeWithLostRights(catalog, write, usedPartitions, result, reader);
    } finally {
      guards.endLostCommit();
    }
  }

  private Execution executeWithLostRights(
      Catalog catalog,
      Write write,
      @Nullable List<String> usedPartitions,
      byte @Nullable [] result,
      RecordReader reader) {
    SiteRecord site = catalog.getAcceptingOrRetiredSite(write);
    if (site == null) {
      Execution execution = execute(catalog, write, reader);
      return ScheduledCalls.isScheduledRun(write)
              && result != null
              && !ScheduledCalls.isForbiddenCall(result)
              && ScheduledCalls.isForbiddenCall(execution.getDetail())
          ? executePermittedCall(
              catalog, write, Objects.requireNonNullElse(usedPartitions, List.of()), reader)
          : execution;
    }
    SiteRecord rights = site.withRightsRemovedAfter(0);
    Execution execution = executeWithRights(catalog, write, rights, reader);
    if (!execution.isForbidden()) {
      return execution;
    }
    List<String> partitions =
        usedPartitions != null ? usedPartitions : ArgumentPartitions.listPartitions(catalog, write);
    Execution granted =
        executeWithRights(
            catalog,
            write,
            site.withProvenRights(Objects.requireNonNullElse(partitions, List.of())),
            reader);
    return granted.getOutcome() == Outcome.CONFLICT
        ? granted
        : granted.withCause(
            ExceptionCause.create(
                "right_removed",
                "the write ran again, because it had committed with a right that site '"
                    + site.name()
                    + "' lacks in the restored catalog",
                Map.of("accepted_csn", write.getAcceptedCsn())));
  }

  /** No revocation, retirement, owner or missing right stopped the call of {@code run} before. */
  private Execution executePermittedCall(
      Catalog catalog, Write run, List<String> usedPartitions, RecordReader reader) {
    provenPartitions = usedPartitions;
    try {
      return executeWithRights(catalog, run, null, reader);
    } finally {
      provenPartitions = null;
    }
  }

  /**
   * Returns the records that the last execution of a stored or inline procedure used, except for an
   * observation alone. An empty key stands for a range read in its partition. Until the next
   * execution, further calls return none.
   */
  public List<RecordKey> takeUsedKeys() {
    List<RecordKey> keys = transaction.takeUsedKeys();
    guards.drainUsedKeys(keys);
    return keys;
  }

  /** Returns the {@link CatalogUse} bits of the executions since the last call. */
  public int takeCatalogUses() {
    return context.takeCatalogUses() | guards.takeCatalogUses();
  }

  private Execution executeAfterChange(
      Catalog catalog,
      Write write,
      @Nullable SiteRecord site,
      RecordReader reader,
      CutoffRule cutoff) {
    Execution rejection = cutoff.findRejection();
    if (rejection != null) {
      return rejection;
    }
    SiteRecord formerRights = cutoff.findFormerRights();
    if (!isCommitGroup) {
      return executeWithRights(catalog, write, formerRights == null ? site : formerRights, reader);
    }
    // Only a run with the current rights shows whether the write needs a former one.
    Execution execution = executeWithRights(catalog, write, site, reader);
    return formerRights != null && execution.isForbidden()
        ? cutoff.addCauses(executeWithRights(catalog, write, formerRights, reader), true)
        : cutoff.addCauses(execution, false);
  }

  /** Ignores revocations and removed rights. */
  public Execution executeWithRights(
      Catalog catalog, Write write, @Nullable SiteRecord site, RecordReader reader) {
    rows.reset(reader);
    counterReader = isCommitGroup ? null : findCounterReader(write, reader);
    try {
      Execution execution;
      try {
        execution = runAttempt(catalog, write, site, GuardRunner.Waiver.NONE);
        CounterRange range = guards.hasRun() ? null : transaction.findCounterRange();
        if (range != null && !isEvaluatedByCatalog(catalog, transaction.getCounterKey())) {
          ((CounterReader) reader).acceptCounterRange(transaction.getCounterKey(), range);
        }
      } catch (BodyRequiredException e) {
        rows.enableJoins();
        execution = runAttempt(catalog, write, site, GuardRunner.Waiver.NONE);
      }
      return guards.hasFoundRestriction() && !guards.isExpected(execution)
          ? keepPrediction(catalog, write, site, execution)
          : execution;
    } catch (SplitRecords.MissingBodyException e) {
      return Execution.DEFERRED;
    } finally {
      rows.releaseReader();
      counterReader = null;
    }
  }

  /**
   * Returns the first run with a waiver that has the expected result, or else {@code execution}.
   */
  private Execution keepPrediction(
      Catalog catalog, Write write, @Nullable SiteRecord site, Execution execution) {
    rows.enableJoins();
    counterReader = null;
    context.addCatalogUse(CatalogUse.ANY);
    for (GuardRunner.Waiver waiver :
        List.of(GuardRunner.Waiver.LATER_RESTRICTIONS, GuardRunner.Waiver.PREDICTED_RECORDS)) {
      Execution waived = runAttempt(catalog, write, site, waiver);
      if (guards.isExpected(waived)) {
        return waived.isSuccess() ? waived.withCauses(guards.listCauses()) : waived;
      }
    }
    return execution;
  }

  private Execution runAttempt(
      Catalog catalog, Write write, @Nullable SiteRecord site, GuardRunner.Waiver waiver) {
    long startCostSteps = transaction.getFrame().getTotalCostSteps();
    guards.reset(catalog, write, waiver);
    context.reset(catalog, write);
    transaction.reset(catalog, site, rows);
    Execution execution = tryDispatch(catalog, write, rows);
    if (audits != null) {
      execution =
          audits.auditEffects(catalog, write, execution, transaction, guards.isLostCommit());
    }
    execution =
        guards.addPredictedKeys(completeExecution(rows.mapEffects(catalog, write, execution)));
    if (guards.hasEffects() && !execution.isSuccess()) {
      context.addCatalogUse(CatalogUse.ANY);
    }
    if (transaction.getFrame().getTotalCostSteps() - startCostSteps > MAX_UNTRACKED_STEPS) {
      context.addCatalogUse(CatalogUse.RESTRICTIONS);
    }
    return audits == null ? execution : audits.addCauses(execution);
  }

  /** A built-in procedure may process its nested call's effects. */
  private static @Nullable CounterReader findCounterReader(Write write, RecordReader reader) {
    return reader instanceof CounterReader counters
            && counters.isTracing()
            && write.getProcedureVersion() != 0
            && write.getRetry() == null
        ? counters
        : null;
  }

  /** Returns whether an index or a restriction may read the fields of the record {@code key}. */
  private static boolean isEvaluatedByCatalog(Catalog catalog, RecordKey key) {
    for (Guard guard : catalog.getGuards()) {
      if (guard.coversKey(key)) {
        return true;
      }
    }
    for (IndexRecord index : catalog.getMaintainedIndexes()) {
      if (key.getKey().startsWith(index.prefix())) {
        return true;
      }
    }
    return false;
  }

  /** Only the commit group holds the scheduled calls. */
  private Execution completeExecution(Execution execution) {
    return context.completeExecution(
        isCommitGroup
            ? context.addScheduledCalls(execution, transaction.getRights(), rows)
            : execution);
  }

  private Execution tryDispatch(Catalog catalog, Write write, RecordReader reader) {
    try {
      Execution execution = dispatch(catalog, write, reader);
      return guards.checkEffects(write, execution, transaction.getRights());
    } catch (InvalidFieldException e) {
      rows.checkNoHeadReturned();
      readRightsAtSite(write, reader);
      return Execution.createConflict(
          e.isForbidden() ? Execution.FORBIDDEN : Execution.INVALID_ARGUMENT,
          Objects.requireNonNull(e.getMessage()),
          Map.of("field", e.getPath()));
    } catch (AbortException e) {
      rows.checkNoHeadReturned();
      readRightsAtSite(write, reader);
      return Execution.createConflict(
          e.getCode(), Objects.requireNonNull(e.getMessage()), e.getDetails());
    } catch (DeferredException e) {
      transaction.getFrame().checkColdCost();
      return Execution.DEFERRED;
    }
  }

  /** Makes a failed write run again when a right that its accepting node knew of arrives here. */
  private void readRightsAtSite(Write write, RecordReader reader) {
    if (!isCommitGroup) {
      reader.read(Catalog.createKey(Catalog.SITE_PREFIX + write.getSite()));
    }
  }

  private Execution dispatch(Catalog catalog, Write write, RecordReader reader) {
    checkObserved(write);
    if (write.isInline() || write.getProcedureVersion() == 0) {
      context.addCatalogUse(CatalogUse.ANY);
    }
    if (write.isInline()) {
      checkRole(write, Role.ADMIN);
      Procedure procedure = linkInline(write);
      procedure.bindArguments(transaction.getFrame(), NO_ARGUMENTS, 0, NO_ARGUMENTS.length);
      if (!write.hasFeature(WriteFeature.INLINE_RULES) || !RecordRules.hasRules(catalog)) {
        return transaction.runProcedure(procedure);
      }
      rows.enableJoins();
      return RecordRules.applyRules(
          catalog, write, transaction.runProcedure(procedure), transaction, reader);
    }
    if (write.getProcedureVersion() == 0) {
      rows.enableJoins();
      return executeBuiltIn(catalog, write, reader);
    }
    ProcedureRecord record = catalog.getProcedure(write);
    if (record == null) {
      return isCommitGroup
          ? rejectUnknownProcedure(write)
          : deferUntilDefined(
              ProcedureRecord.createKey(write.getProcedure(), write.getProcedureVersion()), reader);
    }
    record.checkCallable(context.isScheduledCall());
    checkRole(write, record.requiredRole());
    ExceptionRetry retry = write.getRetry();
    if (retry == null && isCommitGroup) {
      retry = LockedRetry.findRetry(write, reader);
    }
    if (retry == null) {
      return runStoredProcedure(catalog, write, record, reader);
    }
    context.addCatalogUse(CatalogUse.ANY);
    checkRole(write, Role.SUPERVISOR);
    return RetryExecutor.runCall(
        retry, catalog, write, reader, () -> runRetry(catalog, write, record, reader));
  }

  /**
   * A retry has the observations of its original, but it is a new write. So its first execution is
   * also rejected if one that observes the present state is, such as a pick after an expiry.
   */
  private Execution runRetry(
      Catalog catalog, Write write, ProcedureRecord record, RecordReader reader) {
    if (write.hasFeature(WriteFeature.PRESENT_STATE_RETRIES)
        && write.getPredictedOutcome() == null
        && write.getObserved() != null) {
      context.observePresentState();
      Execution present = runStoredProcedure(catalog, write, record, reader);
      if (present.getOutcome() == Outcome.CONFLICT) {
        return present;
      }
      context.reset(catalog, write);
      transaction.restart(reader);
    }
    return runStoredProcedure(catalog, write, record, reader);
  }

  private Execution runStoredProcedure(
      Catalog catalog, Write write, ProcedureRecord record, RecordReader reader) {
    boolean isSuperseded = catalog.isSuperseded(write);
    if (isSuperseded) {
      rows.enableJoins();
    }
    Procedure procedure = record.procedure();
    bindArguments(procedure, write);
    Execution execution =
        counterReader == null || isSuperseded
            ? transaction.runProcedure(procedure)
            : transaction.traceProcedure(procedure, counterReader::isCounterCandidate);
    if (procedure.keepsRangeChoice()) {
      execution = keepRangeChoice(catalog, write, procedure, execution, reader);
    }
    return isSuperseded
        ? RecordRules.applyRules(catalog, write, execution, transaction, reader)
        : execution;
  }

  /**
   * Returns {@code execution}, unless it selects a record that the prediction did not. The call
   * then runs again with the predicted records first in their ranges, and then, for a procedure
   * that ranks records itself, with no others. If that may change more than the choice, it runs on
   * the true range with the selecting variable pinned, as {@code choose} would. It is rejected if
   * nothing helps. So a check that fails on the true range still rejects the write.
   */
  private Execution keepRangeChoice(
      Catalog catalog, Write write, Procedure procedure, Execution execution, RecordReader reader) {
    byte[] stored = write.findExtension(WriteExtension.CHOICE);
    RangeCandidates candidates = transaction.getRangeReads().getCandidates();
    RangeChoice choice =
        stored == null && isCommitGroup ? null : candidates.findChoice(write, procedure, execution);
    if (choice == null) {
      return execution;
    }
    boolean hasDerivedChoices = write.hasFeature(WriteFeature.DERIVED_CHOICES);
    if (stored == null) {
      context.recordChoice(
          (hasDerivedChoices ? choice.withCreatedKeys(procedure, execution, reader) : choice)
              .encode());
      return execution;
    }
    RangeChoice predicted = RangeChoice.decode(stored, hasDerivedChoices);
    if (predicted.allows(choice)) {
      return execution;
    }
    rows.checkNoHeadReturned();
    rows.enableJoins();
    List<PinnedVariable> completeVariables =
        hasDerivedChoices ? candidates.listSelectingVariables(procedure, choice) : List.of();
    List<PinnedVariable> variables = List.of();
    for (boolean hidesOthers : new boolean[] {false, true}) {
      restartWithChoice(catalog, write, reader, predicted, hidesOthers);
      Execution repeated = tryRunProcedure(procedure, write, null);
      RangeChoice kept = candidates.findChoice(write, procedure, repeated);
      if (kept != null
          && predicted.isKeptBy(kept)
          && !predicted.hasTakenKey(repeated, execution, reader)) {
        boolean mayAlterOtherRead =
            hasDerivedChoices
                && transaction.getRangeReads().hasOverlappingReads()
                && procedure.usesRecordsOfSeveralReads();
        if (!mayAlterOtherRead
            && (!hidesOthers
                || ((!hasDerivedChoices || procedure.usesOnlySelectedRecords())
                    && candidates.differsOnlyByChoice(repeated, kept, execution)))) {
          return repeated;
        }
        variables = candidates.listVariablesToPin(procedure, kept, completeVariables);
      }
      choice = kept == null || hidesOthers ? choice : kept;
    }
    for (PinnedVariable variable : variables) {
      restartWithChoice(catalog, write, reader, predicted, /* hidesOthers= */ false);
      Execution pinned = tryRunProcedure(procedure, write, variable);
      RangeChoice kept = candidates.findChoice(write, procedure, pinned);
      if (kept != null
          && predicted.isKeptBy(kept)
          && !predicted.hasTakenKey(pinned, execution, reader)) {
        return pinned;
      }
    }
    return predicted.createRejection(choice);
  }

  private void restartWithChoice(
      Catalog catalog, Write write, RecordReader reader, RangeChoice choice, boolean hidesOthers) {
    context.reset(catalog, write);
    transaction.restart(reader);
    transaction.getRangeReads().preferChoice(choice, hidesOthers);
  }

  private Execution tryRunProcedure(
      Procedure procedure, Write write, @Nullable PinnedVariable variable) {
    bindArguments(procedure, write);
    try {
      return transaction.runProcedure(procedure, variable);
    } catch (EvaluationException e) {
      return createConflict(e.getCode(), Objects.requireNonNull(e.getMessage()));
    }
  }

  private Execution executeBuiltIn(Catalog catalog, Write write, RecordReader reader) {
    BuiltInProcedure procedure = BuiltInProcedure.find(write);
    if (procedure == null) {
      return rejectUnknownProcedure(write);
    }
    checkRole(write, procedure.getRequiredRole());
    bindArguments(procedure.getSignature(), write);
    procedure.checkWrite(catalog, write);
    if (!isCommitGroup && !procedure.canExecuteAtSite(write, reader)) {
      return Execution.DEFERRED;
    }
    NestedCall call =
        provenPartitions != null && procedure instanceof RunScheduled
            ? RunScheduled.findCall(catalog, write, provenPartitions, reader)
            : procedure.findNestedCall(catalog, write, reader);
    if (call != null) {
      return runNestedCall(catalog, call, reader);
    }
    Execution execution;
    try {
      execution = procedure.execute(catalog, write, reader);
    } catch (MalformedDataException e) {
      throw procedure.changesCatalog() ? AbortException.createMalformedWrite(e) : e;
    }
    return procedure.isSubjectToRules()
        ? RecordRules.applyRules(catalog, write, execution, transaction, reader)
        : execution;
  }

  private Execution runNestedCall(Catalog catalog, NestedCall call, RecordReader reader) {
    context.beginNestedCall(catalog, call);
    transaction.reset(catalog, call.rights(), reader);
    if (call.overridesOwners() || provenPartitions != null) {
      transaction.overrideOwners();
    }
    Execution execution = completeExecution(tryDispatch(catalog, call.write(), reader));
    // The enclosing write must not get the call's causes and scheduled calls a second time.
    context.reset(catalog, call.write());
    return call.completion().apply(execution);
  }

  // MalformedDataException is caught only around code that cannot call the reader, because from
  // the reader it means damaged storage, which must stop the node and never become a verdict.
  private void bindArguments(Procedure procedure, Write write) {
    try {
      write.validateArguments();
    } catch (MalformedDataException e) {
      throw AbortException.createMalformedWrite(e);
    }
    procedure.bindArguments(
        transaction.getFrame(), write.getBuffer(), write.getArgsStart(), write.getArgsEnd());
  }

  private static void checkObserved(Write write) {
    if (write.getObservedStart() == write.getObservedEnd()) {
      return;
    }
    try {
      ValueValidator.validate(
          write.getBuffer(), write.getObservedStart(), write.getObservedEnd(), Values.MAX_DEPTH);
    } catch (MalformedDataException e) {
      throw AbortException.createMalformedWrite(e);
    }
    if (write.getBuffer()[write.getObservedStart()] != Encoding.LIST) {
      throw new AbortException(
          AbortException.MALFORMED_WRITE, "the write's observed values are not a list");
    }
  }

  private static Procedure linkInline(Write write) {
    try {
      return Procedure.link(write.getProgram());
    } catch (MalformedDataException e) {
      throw AbortException.createMalformedWrite(e);
    }
  }

  /** Puts {@code key} in the read set, so that the write runs again when the record arrives. */
  private static Execution deferUntilDefined(RecordKey key, RecordReader reader) {
    reader.read(key);
    return Execution.DEFERRED;
  }

  private static Execution repeatConflict(byte[] reason) {
    try {
      ValueNode fields = ValueNode.decode("reason", reason);
      fields.getField("code").getString();
      fields.getField("message").getString();
      fields.getField("details").getFields();
      return Execution.createConflict(reason);
    } catch (InvalidFieldException e) {
      return createConflict(AbortException.MALFORMED_WRITE, Objects.requireNonNull(e.getMessage()));
    }
  }

  private static boolean isFromHeadquarters(Write write) {
    return Arrays.equals(
        write.getBuffer(),
        write.getSiteStart(),
        write.getSiteEnd(),
        HEADQUARTERS,
        0,
        HEADQUARTERS.length);
  }

  private static void checkRole(Write write, Role requiredRole) {
    if (!write.getRole().includes(requiredRole)) {
      throw new AbortException(Execution.FORBIDDEN, requiredRole.describeRequirement());
    }
  }

  private static Execution rejectUnknownProcedure(Write write) {
    return createConflict(
        Execution.UNKNOWN_PROCEDURE,
        "procedure '" + write.getProcedure() + "' has no version " + write.getProcedureVersion());
  }

  private static Execution createConflict(String code, String message) {
    return Execution.createConflict(code, message, Map.of());
  }
}
