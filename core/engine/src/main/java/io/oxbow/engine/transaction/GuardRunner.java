package io.oxbow.engine.transaction;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.catalog.Guard;
import io.oxbow.engine.catalog.Restriction;
import io.oxbow.engine.catalog.Restrictions;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.expression.ExecutionLimits;
import io.oxbow.engine.expression.Frame;
import io.oxbow.engine.record.CatalogUse;
import io.oxbow.engine.record.ExceptionCause;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.schedule.Seal;
import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteExtension;
import io.oxbow.engine.write.WriteFeature;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which restrictions apply to one write, and runs the {@link Guard}s on its effects. Reused
 * for the next write, and owned by the thread of its executor.
 *
 * <p>A write first runs with every restriction that is in force. If that changes its prediction,
 * the executor runs it again with each {@link Waiver}, and keeps a run that reproduces the
 * prediction. So a site's acknowledged write commits and is listed, and no write gains a restricted
 * record that its client was not told of. If such a write changes the fields by which a restriction
 * selects a record, the record {@linkplain RestrictionMatcher#retainRestriction retains} that
 * restriction.
 */
public final class GuardRunner {
  /** The restrictions that a run ignores. Each constant includes the previous ones. */
  public enum Waiver {
    NONE,
    /** Those of the catalog that the accepting node had not applied, as in {@code CutoffRule}. */
    LATER_RESTRICTIONS,
    /**
     * Those of the {@link PredictedKeys} that have no CSN to compare: their own fields, and after a
     * gap those of the catalog, whose lost changes an admin has repeated at later CSNs.
     */
    PREDICTED_RECORDS
  }

  private static final int STEPS_PER_CALL = 256;

  /** The cost of more calls, which depends on the restrictions, may bring a write to its limit. */
  private static final int MAX_UNTRACKED_CALLS = 256;

  private final RestrictionMatcher matcher = new RestrictionMatcher();
  private final WriteContext context = new WriteContext(/* isValidation= */ false);
  private final Transaction transaction = new Transaction(context, this);
  private final RowMapper rows;
  private final boolean isCommitGroup;
  private final Map<String, ExceptionCause> causesByKey = new LinkedHashMap<>();

  /** The restrictions that selected a key in this run, and that the accepting node did not know. */
  private final Map<String, List<Restriction>> lateRestrictionsByKey = new HashMap<>();

  private byte @Nullable [] predictedKeyHashes;
  private final List<RecordKey> usedKeys = new ArrayList<>();
  private Catalog catalog = Catalog.EMPTY;
  private @Nullable Write write;
  private Waiver waiver = Waiver.NONE;
  private boolean hasFoundRestriction;
  private boolean hasCheckedEffects;
  private boolean hasRun;
  private boolean isLostCommit;
  private boolean hasEffects;
  private int callCount;

  /** The result of the lost verdict, if {@link #isLostCommit} and it is known. */
  private byte @Nullable [] lostResult;

  public GuardRunner(RowMapper rows, boolean isCommitGroup) {
    this.rows = rows;
    this.isCommitGroup = isCommitGroup;
  }

  public long getTotalCostSteps() {
    return matcher.getTotalCostSteps() + transaction.getFrame().getTotalCostSteps();
  }

  /** Starts a run of {@code currentWrite}. */
  public void reset(Catalog currentCatalog, Write currentWrite, Waiver currentWaiver) {
    catalog = currentCatalog;
    write = currentWrite;
    waiver = currentWaiver;
    hasFoundRestriction = false;
    hasCheckedEffects = false;
    hasRun = false;
    hasEffects = false;
    callCount = 0;
    causesByKey.clear();
    lateRestrictionsByKey.clear();
    predictedKeyHashes = null;
    usedKeys.clear();
  }

  /** Until {@link #endLostCommit}, runs must reproduce a commit that a gap has lost. */
  public void beginLostCommit(byte @Nullable [] result) {
    isLostCommit = true;
    lostResult = result;
  }

  public void endLostCommit() {
    isLostCommit = false;
    lostResult = null;
  }

  public boolean isLostCommit() {
    return isLostCommit;
  }

  /** Adds the keys that {@link #checkEffects} found in a prediction, if they must be stored. */
  public Execution addPredictedKeys(Execution execution) {
    return predictedKeyHashes == null || !execution.isSuccess()
        ? execution
        : execution.withGuardedKeys(predictedKeyHashes);
  }

  /** Returns whether {@code execution} agrees with the lost commit, or else with the prediction. */
  public boolean isExpected(Execution execution) {
    return isLostCommit
        ? execution.isSuccess()
            && (lostResult == null || Arrays.equals(lostResult, execution.getResult()))
        : !getWrite().differsFromPrediction(execution);
  }

  /** Returns whether a restriction applied in this run, so that a waiver could change it. */
  public boolean hasFoundRestriction() {
    return hasFoundRestriction;
  }

  /** Returns whether a guard or {@code find_restriction} ran, which trace no counter. */
  public boolean hasRun() {
    return hasRun;
  }

  /** Returns whether {@link #checkEffects} got any effect in this run. */
  public boolean hasEffects() {
    return hasEffects;
  }

  /** Returns the {@link CatalogUse} bits of the guards since the last call. */
  public int takeCatalogUses() {
    return context.takeCatalogUses();
  }

  /** Returns a cause for each record whose restriction this run ignored. */
  public List<ExceptionCause> listCauses() {
    return List.copyOf(causesByKey.values());
  }

  /** Moves the keys that the guards have used in this run to {@code keys}. */
  public void drainUsedKeys(List<RecordKey> keys) {
    keys.addAll(usedKeys);
    usedKeys.clear();
  }

  /**
   * Returns {@code execution}, or the first guard's rejection. Only the first call of a run has an
   * effect, so a nested call is checked, and the write that encloses it is not.
   */
  public Execution checkEffects(Write call, Execution execution, @Nullable SiteRecord rights) {
    if (hasCheckedEffects) {
      return execution;
    }
    hasCheckedEffects = true;
    hasEffects = execution.getEffectCount() > 0;
    RecordRules rules = null;
    long byteCount = 0;
    boolean hasGuardedEffect = false;
    for (Guard guard : catalog.getGuards()) {
      for (int index = 0; index < execution.getEffectCount(); index++) {
        RecordKey key = execution.getEffectKey(index);
        if (!guard.coversKey(key)) {
          continue;
        }
        hasGuardedEffect = true;
        byte[] previous = rows.read(key);
        byteCount += previous == null ? 0 : previous.length;
        if (byteCount > ExecutionLimits.MAX_RULE_BYTES) {
          throw AbortException.createLimitExceeded(
              "the guards' byte count", ExecutionLimits.MAX_RULE_BYTES);
        }
        byte[] value = execution.getEffectValue(index);
        if (guard.hasField()
            ? !isSelected(guard, key, previous) && !isSelected(guard, key, value)
            : previous == null && value == null) {
          continue;
        }
        if (rules == null) {
          hasRun = true;
          // A guard gets the owner of its record.
          context.addCatalogUse(CatalogUse.TOPOLOGY | CatalogUse.RESTRICTIONS);
          rows.checkNoHeadReturned();
          rows.enableJoins();
          context.reset(catalog, call);
          context.observePresentState();
          transaction.reset(catalog, rights, rows);
          rules = new RecordRules(catalog, call, rows, execution, transaction);
        }
        Execution verdict = rules.runRule(guard.getRecord(), key);
        usedKeys.addAll(transaction.takeUsedKeys());
        if (verdict.getOutcome() == Outcome.CONFLICT) {
          return verdict;
        }
      }
    }
    if (!call.hasFeature(WriteFeature.LATE_RESTRICTIONS)) {
      return execution;
    }
    if (hasGuardedEffect && call.getPredictedOutcome() == null && rights != null) {
      predictedKeyHashes = hashUnnamedKeys(call, execution);
    }
    return lateRestrictionsByKey.isEmpty() ? execution : retainLateRestrictions(execution);
  }

  /** Returns the hashes of all guarded effects, or null if each of them can be inferred. */
  private byte @Nullable [] hashUnnamedKeys(Write call, Execution execution) {
    List<String> keys = new ArrayList<>();
    boolean areInferred = true;
    for (Guard guard : catalog.getGuards()) {
      for (int index = 0; index < execution.getEffectCount(); index++) {
        if (guard.coversKey(execution.getEffectKey(index))) {
          String key = execution.getEffectKey(index).getKey();
          keys.add(key);
          areInferred =
              areInferred
                  && PredictedKeys.containsKey(
                      catalog, call, execution.getResult(), guard.getPrefix(), key);
        }
      }
    }
    return areInferred ? null : PredictedKeys.encodeHashes(keys);
  }

  private Execution retainLateRestrictions(Execution execution) {
    SequencedMap<RecordKey, byte @Nullable []> effects = execution.copyEffects();
    for (int index = 0; index < execution.getEffectCount(); index++) {
      RecordKey key = execution.getEffectKey(index);
      byte[] record = execution.getEffectValue(index);
      if (record == null || key.isInternal()) {
        continue;
      }
      for (Restriction restriction : lateRestrictionsByKey.getOrDefault(key.getKey(), List.of())) {
        record =
            matcher.retainRestriction(catalog.getRestrictions(), restriction, key.getKey(), record);
      }
      effects.put(key, record);
    }
    return execution.withEffects(effects);
  }

  private boolean isSelected(Guard guard, RecordKey key, byte @Nullable [] row) {
    return row != null
        && (guard.findFieldValue(row, 0) != null
            || (!catalog.getRestrictions().isEmpty()
                && !listSelecting(key.getKey(), row).isEmpty()));
  }

  /** A member of release 0.7.0 requires no body for retained restrictions, which changes rows. */
  private List<Restriction> listSelecting(String key, byte[] row) {
    return matcher.listSelecting(
        catalog.getRestrictions(), key, row, catalog.hasFeatureVersion(FeatureVersion.RELEASE_0_8));
  }

  /** Implements {@code find_restriction}. The ints are references into {@code frame}. */
  int findRestriction(Frame frame, int key, int record) {
    hasRun = true;
    if (++callCount > MAX_UNTRACKED_CALLS) {
      context.addCatalogUse(CatalogUse.RESTRICTIONS);
    }
    frame.chargeSteps(catalog.getRestrictions().isEmpty() ? 1 : STEPS_PER_CALL);
    frame.checkString(key);
    if (frame.getTag(record) == Encoding.NULL) {
      return Frame.NULL;
    }
    frame.checkMapOrHead(record);
    for (Guard guard : catalog.getGuards()) {
      if (guard.coversKey(frame.getBytes(), frame.getContentStart(key), frame.getEnd(key))) {
        byte[] description = findDescription(guard, frame, key, record);
        if (description != null) {
          hasFoundRestriction = true;
          return frame.appendEncoded(description, 0, description.length);
        }
      }
    }
    return Frame.NULL;
  }

  private byte @Nullable [] findDescription(Guard guard, Frame frame, int key, int record) {
    byte[] fieldValue = guard.findFieldValue(frame.getBytes(), record);
    if (fieldValue != null) {
      if (!isWaivedRecord(guard, frame.getString(key))) {
        return fieldValue;
      }
      addCause(guard, frame.getString(key), null);
    }
    Restrictions restrictions = catalog.getRestrictions();
    if (restrictions.isEmpty()) {
      return null;
    }
    String keyName = frame.getString(key);
    boolean isWaivedAfterGap =
        (isLostCommit || !catalog.getRestores().containsCsn(getWrite().getAcceptedCsn()))
            && isWaivedRecord(guard, keyName);
    List<Restriction> applying = new ArrayList<>();
    for (Restriction restriction : listSelecting(keyName, frame.copyValue(record))) {
      long liftedCsn = restrictions.getLiftedCsn(restriction);
      if (isWaivedAfterGap) {
        if (liftedCsn == Restrictions.NOT_LIFTED) {
          addLateRestriction(keyName, restriction);
          addCause(guard, keyName, restriction);
        }
      } else if (liftedCsn != Restrictions.NOT_LIFTED) {
        long acceptedCsn = getWrite().getAcceptedCsn();
        if (hasPrediction(getWrite()) && acceptedCsn < restriction.placedCsn()) {
          // The site may have replayed this write under the restriction, and predicted on that.
          addLateRestriction(keyName, restriction);
        } else if (hasPrediction(getWrite()) && acceptedCsn < liftedCsn) {
          applying.add(restriction);
        }
      } else if (waiver == Waiver.NONE
          || restriction.placedCsn() <= readEffectiveCsn()
          || isUnpredictedEffect(guard, keyName)) {
        applying.add(restriction);
      } else {
        addLateRestriction(keyName, restriction);
        addCause(guard, keyName, restriction);
      }
    }
    return applying.isEmpty() ? null : Restriction.encodeDescription(applying);
  }

  private boolean isWaivedRecord(Guard guard, String key) {
    return waiver == Waiver.PREDICTED_RECORDS && isPredictedKey(guard, key);
  }

  /** Only a guard's call counts, since a procedure may test records that it does not change. */
  private void addLateRestriction(String key, Restriction restriction) {
    if (hasCheckedEffects) {
      lateRestrictionsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(restriction);
    }
  }

  /**
   * Returns whether a guard checks a change that the write's successful prediction did not make.
   */
  private boolean isUnpredictedEffect(Guard guard, String key) {
    return hasCheckedEffects
        && getWrite().hasFeature(WriteFeature.LATE_RESTRICTIONS)
        && getWrite().getPredictedOutcome() != Outcome.CONFLICT
        && !isPredictedKey(guard, key);
  }

  private boolean isPredictedKey(Guard guard, String key) {
    byte[] hashes = getWrite().findExtension(WriteExtension.GUARDED_KEYS);
    if (hashes != null && !isLostCommit) {
      return PredictedKeys.containsHash(hashes, key);
    }
    byte[] result = isLostCommit ? lostResult : getWrite().getPredictedResult();
    return (isLostCommit && result == null)
        || (hashes != null && PredictedKeys.containsHash(hashes, key))
        || PredictedKeys.containsKey(catalog, getWrite(), result, guard.getPrefix(), key);
  }

  /** Returns whether a site has told the client an outcome of {@code write}. */
  private static boolean hasPrediction(Write write) {
    Outcome predicted = write.getPredictedOutcome();
    return predicted != null && predicted != Outcome.DEFERRED;
  }

  /** Returns the CSN through which restrictions cannot be waived. A site ignores its seal. */
  private long readEffectiveCsn() {
    SiteRecord site = isCommitGroup ? catalog.getAcceptingSite(getWrite()) : null;
    return Math.max(
        getWrite().getAcceptedCsn(),
        site == null ? 0 : Seal.readFrom(rows, site.replicaSet()).sealedCsn());
  }

  /** {@code restriction} is null for the record's own field. */
  private void addCause(Guard guard, String key, @Nullable Restriction restriction) {
    if (causesByKey.size() >= ExecutionLimits.MAX_CAUSES) {
      return;
    }
    String message = "the write ran, because its node accepted it before learning of ";
    causesByKey.putIfAbsent(
        key,
        restriction == null
            ? ExceptionCause.create(
                guard.getExceptionCode(), message + "the restriction of " + key, Map.of("key", key))
            : ExceptionCause.create(
                guard.getExceptionCode(),
                "%s'%s', which restricts %s: %s"
                    .formatted(message, restriction.name(), key, restriction.reason()),
                Map.of(
                    "key", key,
                    "name", restriction.name(),
                    "accepted_csn", getWrite().getAcceptedCsn(),
                    "cutoff_csn", restriction.placedCsn())));
  }

  private Write getWrite() {
    return Objects.requireNonNull(write);
  }
}
