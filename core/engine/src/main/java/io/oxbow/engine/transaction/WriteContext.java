package io.oxbow.engine.transaction;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.ProcedureRecord;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.expression.EvaluationException;
import io.oxbow.engine.expression.ExecutionLimits;
import io.oxbow.engine.expression.Expression;
import io.oxbow.engine.expression.Frame;
import io.oxbow.engine.expression.WriteAccess;
import io.oxbow.engine.record.ByteHashing;
import io.oxbow.engine.record.CatalogUse;
import io.oxbow.engine.record.ExceptionCause;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.schedule.ScheduledCalls;
import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.value.Timestamps;
import io.oxbow.engine.value.ValueValidator;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.ExceptionRetry;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteExtension;
import io.oxbow.engine.write.WriteFeature;
import io.oxbow.engine.write.WriteId;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a procedure can learn about its write, and the observations and exceptions that it produces.
 * Reused for the next write, and owned by the thread of its executor or validator.
 *
 * <p>Observations are stored as a list, in the order of their evaluation. The list ends early if
 * the accepting node could not evaluate one; every execution evaluates the remaining ones for
 * itself.
 */
public final class WriteContext implements WriteAccess {
  /** Few enough to upload and to be exact in JavaScript. Few ids are ever compared. */
  private static final int ID_BITS = 48;

  /** The sequences of one session that {@link #isEarlierWrite} tries. */
  private static final int MAX_EARLIER_WRITES = 1 << 16;

  private final boolean isValidation;
  private final ByteWriter newObservations = new ByteWriter(64);
  private final List<ExceptionCause> causes = new ArrayList<>();
  private final Map<@Nullable String, Integer> causeCounts = new HashMap<>();
  private final List<ScheduledCalls.Request> scheduledCalls = new ArrayList<>();
  private @Nullable NestedCall nestedCall;
  private Catalog catalog = Catalog.EMPTY;
  private @Nullable Write write;
  private int nextObservation;

  /** Null until a record rule runs. */
  private @Nullable RuleObservations ruleObservations;

  /** The encoded values that the next observations get, whatever the state is. */
  private Iterator<byte[]> suppliedObservations = Collections.emptyIterator();

  private byte @Nullable [] newChoice;
  private boolean isObserved;
  private boolean isObserving;
  private boolean observesPresentState;

  /** The {@link CatalogUse} bits since {@link #takeCatalogUses}. A reset keeps them. */
  private int catalogUses;

  public WriteContext(boolean isValidation) {
    this.isValidation = isValidation;
  }

  public void reset(Catalog currentCatalog, Write currentWrite) {
    catalog = currentCatalog;
    write = currentWrite;
    nextObservation = currentWrite.getObservedStart();
    isObserved =
        !currentWrite.wasFirstCopyDeferred()
            && (currentWrite.getPredictedOutcome() != Outcome.DEFERRED
                || !observesWhenDeferred(currentCatalog, currentWrite));
    ruleObservations = null;
    newChoice = null;
    isObserving = false;
    observesPresentState = false;
    newObservations.truncate(0);
    causes.clear();
    scheduledCalls.clear();
    nestedCall = null;
    causeCounts.clear();
  }

  public void beginNestedCall(Catalog currentCatalog, NestedCall call) {
    reset(currentCatalog, call.write());
    nestedCall = call;
  }

  /** Precedes the run of {@code rule}, which has program format 3 or later, for one record. */
  void beginRule(ProcedureRecord rule, RecordKey key) {
    if (ruleObservations == null) {
      ruleObservations = new RuleObservations(getWrite());
    }
    ruleObservations.beginRule(rule, key);
    isObserved = true;
  }

  /** Until the next reset, observations ignore the stored values, and add none. */
  public void observePresentState() {
    observesPresentState = true;
  }

  /** Replaces the values for the next observations. Those beyond them are evaluated. */
  public void supplyObservations(List<byte[]> values) {
    suppliedObservations = values.iterator();
  }

  public void addCatalogUse(int use) {
    catalogUses |= use;
  }

  public int takeCatalogUses() {
    int uses = catalogUses;
    catalogUses = 0;
    return uses;
  }

  public boolean isScheduledCall() {
    return nestedCall != null && nestedCall.isScheduled();
  }

  /** Adds the calls that the write scheduled to {@code execution}, unless it is a conflict. */
  public Execution addScheduledCalls(
      Execution execution, @Nullable SiteRecord rights, RecordReader reader) {
    return scheduledCalls.isEmpty() || !execution.isSuccess()
        ? execution
        : ScheduledCalls.addCalls(
            catalog,
            execution,
            getWrite(),
            rights,
            nestedCall != null && nestedCall.overridesOwners(),
            scheduledCalls,
            reader);
  }

  /** Returns whether an admin has asked for the write to create the partitions that it names. */
  boolean allowsUnknownPartitions() {
    if (!getWrite().isPutRecords()) {
      return false;
    }
    byte[] flag = MapValues.splitMap(getWrite().getArgs()).get("allow_unknown_partition");
    return flag != null && flag[0] == Encoding.TRUE;
  }

  boolean hasFeature(WriteFeature feature) {
    return write != null && write.hasFeature(feature);
  }

  /** Sets what {@link #completeExecution} adds, unless the write can store no choice. */
  public void recordChoice(byte @Nullable [] choice) {
    if (hasFeature(WriteFeature.CHOICES) && getWrite().getPredictedOutcome() == null) {
      newChoice = choice;
    }
  }

  /**
   * Adds the new observations to {@code execution}, the causes unless it is a conflict, and the new
   * choice if it is a success.
   */
  public Execution completeExecution(Execution execution) {
    Execution completed = execution;
    if (newChoice != null && execution.isSuccess()) {
      completed = completed.withChoice(newChoice);
    }
    if (!causes.isEmpty() && execution.getOutcome() != Outcome.CONFLICT) {
      completed = completed.withCauses(causes);
    }
    int length = newObservations.getLength();
    if (length == 0) {
      return completed;
    }
    byte[] list = new byte[Encoding.MAX_HEADER_BYTES + length];
    int contentStart = Encoding.writeHeader(list, 0, Encoding.LIST, length);
    System.arraycopy(newObservations.getBuffer(), 0, list, contentStart, length);
    return completed.withObserved(Arrays.copyOf(list, contentStart + length));
  }

  @Override
  public int appendPrincipal(Frame frame) {
    return frame.appendString(
        getWrite().getBuffer(), getWrite().getPrincipalStart(), getWrite().getPrincipalEnd());
  }

  @Override
  public int appendSite(Frame frame) {
    return frame.appendString(
        getWrite().getBuffer(), getWrite().getSiteStart(), getWrite().getSiteEnd());
  }

  @Override
  public int appendFirstSite(Frame frame) {
    return frame.appendString(getWrite().getFirstSite().getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public int appendRole(Frame frame) {
    return frame.appendString(
        getWrite().getRole().name().toLowerCase(Locale.ROOT).getBytes(StandardCharsets.US_ASCII));
  }

  @Override
  public long computeId() {
    ExceptionRetry retry = getWrite().getRetry();
    Long originalIdHash = retry == null ? null : retry.originalIdHash();
    long idHash = originalIdHash == null ? getWrite().computeIdHash() : originalIdHash;
    return truncateIdHash(idHash);
  }

  private static long truncateIdHash(long idHash) {
    return Math.max(1, idHash >>> (Long.SIZE - ID_BITS));
  }

  @Override
  public boolean isEarlierWrite(Frame frame, long id) {
    SessionKey session = getWrite().getSessionKey();
    WriteId predecessor = getWrite().getPredecessor();
    return hasWriteWithId(frame, session, getWrite().getSequence() - 1, id)
        || (predecessor != null
            && !predecessor.session().equals(session.getSession())
            && hasWriteWithId(
                frame, session.withSession(predecessor.session()), predecessor.sequence(), id));
  }

  /** An id is a hash, so this tries each sequence. That spares records from storing sequences. */
  private static boolean hasWriteWithId(
      Frame frame, SessionKey session, long lastSequence, long id) {
    byte[] encoded = session.getEncoded();
    long sessionHash = ByteHashing.computeHash(encoded, 0, encoded.length);
    long endSequence = Math.max(0, lastSequence - MAX_EARLIER_WRITES);
    for (long sequence = lastSequence; sequence > endSequence; sequence--) {
      frame.chargeSteps(1);
      if (truncateIdHash(ByteHashing.computeHash(sessionHash, sequence)) == id) {
        return true;
      }
    }
    return false;
  }

  @Override
  public long getAcceptTimeMillis() {
    return getWrite().getAcceptTimeMillis();
  }

  @Override
  public int observe(Frame frame, Expression value) {
    if (observesPresentState) {
      if (!suppliedObservations.hasNext()) {
        return value.evaluate(frame);
      }
      byte[] supplied = suppliedObservations.next();
      return frame.appendEncoded(supplied, 0, supplied.length);
    }
    if (ruleObservations != null) {
      return observeInRule(frame, value, ruleObservations);
    }
    Write current = getWrite();
    byte[] buffer = current.getBuffer();
    if (nextObservation == current.getObservedStart()
        && nextObservation < current.getObservedEnd()) {
      nextObservation = Encoding.getContentStart(buffer, nextObservation);
    }
    if (nextObservation < current.getObservedEnd()) {
      int start = nextObservation;
      nextObservation = Encoding.getEnd(buffer, start);
      return frame.appendEncoded(buffer, start, nextObservation);
    }
    if (!isFirstExecution(current)) {
      int unobserved = value.evaluate(frame);
      isObserved = false;
      return unobserved;
    }
    isObserving = true;
    int observed = value.evaluate(frame);
    int end = frame.getEnd(observed);
    if (newObservations.getLength() + end - observed > ExecutionLimits.MAX_RESULT_BYTES) {
      throw AbortException.createLimitExceeded(
          "observed byte count", ExecutionLimits.MAX_RESULT_BYTES);
    }
    newObservations.writeRaw(
        ValueLimits.copyValue(frame, observed, "observation", ExecutionLimits.MAX_RESULT_BYTES));
    isObserving = false;
    return observed;
  }

  /**
   * Only {@code put_records} at a site stores a rule's observations. Any other write computes its
   * changes from the state on which it runs, so its rules observe that state.
   */
  private int observeInRule(Frame frame, Expression value, RuleObservations stored) {
    Write current = getWrite();
    if (current.isInline() || current.getProcedureVersion() != 0) {
      return value.evaluate(frame);
    }
    long id = stored.takeNextId();
    Integer offset = stored.findOffset(id);
    if (offset != null) {
      return frame.appendEncoded(
          current.getBuffer(), offset, Encoding.getEnd(current.getBuffer(), offset));
    }
    int observed = value.evaluate(frame);
    if (!isFirstExecution(current)) {
      isObserved = false;
    } else if (!current.getSite().equals(Catalog.HEADQUARTERS)) {
      byte[] idBytes = Values.fromJava(id);
      byte[] bytes =
          ValueLimits.copyValue(frame, observed, "observation", ExecutionLimits.MAX_RESULT_BYTES);
      isObserved &=
          newObservations.getLength() + idBytes.length + bytes.length
              <= ExecutionLimits.MAX_RESULT_BYTES;
      if (isObserved) {
        newObservations.writeRaw(idBytes);
        newObservations.writeRaw(bytes);
      }
    }
    return observed;
  }

  /**
   * Returns whether an observation is being evaluated that later executions will not repeat. After
   * the execution, it returns whether one failed, which they do repeat.
   */
  boolean isObserving() {
    return isObserving;
  }

  @Override
  public int appendChoice(Frame frame) {
    byte[] choice = getWrite().findExtension(WriteExtension.CHOICE);
    if (choice == null) {
      return NO_CHOICE;
    }
    try {
      ValueValidator.validate(choice, 0, choice.length, Values.MAX_DEPTH);
    } catch (MalformedDataException e) {
      throw AbortException.createMalformedWrite(e);
    }
    return frame.appendEncoded(choice, 0, choice.length);
  }

  @Override
  public void recordChoice(Frame frame, int value) {
    recordChoice(ValueLimits.copyValue(frame, value, "choice", ExecutionLimits.MAX_RESULT_BYTES));
  }

  @Override
  public boolean isObserved() {
    return isObserved;
  }

  @Override
  public boolean isRetry() {
    return getWrite().getRetry() != null;
  }

  @Override
  public boolean ordersTimestampsAsText() {
    return hasFeature(WriteFeature.TEXTUAL_TIMESTAMP_ORDER);
  }

  @Override
  public void addException(Frame frame, int site, int reason) {
    // No expression can test for a string, so another type counts as an unknown site.
    String replicaSet =
        getWrite().hasFeature(WriteFeature.UNTYPED_EXCEPTION_SITE)
                && !Encoding.isString(frame.getTag(site))
            ? null
            : findReplicaSet(frame.getString(site));
    if (causeCounts.merge(replicaSet, 1, Integer::sum) <= ExecutionLimits.MAX_CAUSES) {
      causes.add(
          new ExceptionCause(
              replicaSet,
              ValueLimits.copyValue(frame, reason, "cause", ExecutionLimits.MAX_CAUSE_BYTES)));
    }
  }

  @Override
  public void addScheduledCall(
      Frame frame, String procedure, int args, int condition, boolean awaitsSeal) {
    int maxScheduledCalls =
        ruleObservations == null
            ? ExecutionLimits.MAX_SCHEDULED_CALLS
            : ExecutionLimits.MAX_RULE_SCHEDULED_CALLS;
    if (scheduledCalls.size() >= maxScheduledCalls) {
      throw AbortException.createLimitExceeded("scheduled call count", maxScheduledCalls);
    }
    byte[] arguments =
        ValueLimits.copyValue(
            frame, args, "scheduled arguments", ExecutionLimits.MAX_SCHEDULED_ARGUMENT_BYTES);
    if (awaitsSeal) {
      // Headquarters and retired sites have no pending writes.
      String site = frame.getString(condition);
      addCatalogUse(CatalogUse.TOPOLOGY);
      SiteRecord record = catalog.getSite(site);
      if (record == null
          && !site.equals(Catalog.HEADQUARTERS)
          && catalog.getRetiredSite(site) == null) {
        throw new EvaluationException(
            "after_seal_of is '" + frame.abbreviateString(condition) + "', which is not a site");
      }
      scheduledCalls.add(
          new ScheduledCalls.Request(
              procedure, arguments, 0, record == null ? null : record.replicaSet()));
      return;
    }
    frame.checkString(condition);
    long nanos =
        Timestamps.parseNanos(
            frame.getBytes(), frame.getContentStart(condition), frame.getEnd(condition));
    if (nanos == Timestamps.INVALID) {
      throw new EvaluationException("at must be " + Timestamps.DESCRIPTION);
    }
    scheduledCalls.add(
        new ScheduledCalls.Request(procedure, arguments, Math.ceilDiv(nanos, 1_000_000), null));
  }

  @Override
  public boolean isValidation() {
    return isValidation;
  }

  @Override
  public boolean hasSite(String name) {
    return findReplicaSet(name) != null;
  }

  @Override
  public boolean hasPartition(String name) {
    return isValidation ? catalog.hasPartition(name) : hasPartition(catalog, getWrite(), name);
  }

  /**
   * A site's write is judged by its rights, which may be former ones. Release 0.1.0 had no such
   * check, and its logged writes must keep their verdicts.
   */
  public static boolean hasPartition(Catalog catalog, Write write, String name) {
    return !write.getSite().equals(Catalog.HEADQUARTERS)
        || !write.hasFeature(WriteFeature.PARTITION_EXISTS_CHECK)
        || catalog.hasPartition(name);
  }

  /** Returns whether the procedure of {@code write} has {@code observe_when_deferred}. */
  public static boolean observesWhenDeferred(Catalog catalog, Write write) {
    ProcedureRecord record = catalog.getProcedure(write);
    return record != null && record.procedure().observesWhenDeferred();
  }

  /**
   * Only a write's first execution lacks a prediction. At a commit node, that is the verdict's. A
   * copy that has the observations of an earlier one makes no others.
   */
  private static boolean isFirstExecution(Write write) {
    return write.getPredictedOutcome() == null
        && write.getObservedStart() == write.getObservedEnd()
        && !write.wasFirstCopyDeferred();
  }

  private @Nullable String findReplicaSet(String site) {
    if (site.equals(Catalog.HEADQUARTERS)) {
      return site;
    }
    addCatalogUse(CatalogUse.TOPOLOGY);
    SiteRecord record = catalog.getSite(site);
    return record == null ? null : record.replicaSet();
  }

  private Write getWrite() {
    return Objects.requireNonNull(write);
  }
}
