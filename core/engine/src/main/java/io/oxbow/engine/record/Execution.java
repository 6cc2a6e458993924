package io.oxbow.engine.record;

import io.oxbow.engine.value.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The outcome and effects of running one write once. Effects have distinct keys and a deterministic
 * order; only an applied or merged write has any. Immutable: nobody may modify the arrays.
 */
public final class Execution {
  /** The reason code of a write that exceeds the rights of its site or credential. */
  public static final String FORBIDDEN = "forbidden";

  /** The reason code of a write with an invalid field. */
  public static final String INVALID_ARGUMENT = "invalid";

  /** The reason code of a call of a procedure or version that is not registered. */
  public static final String UNKNOWN_PROCEDURE = "unknown_procedure";

  public static final String UNKNOWN_INDEX = "unknown_index";
  public static final String INDEX_NOT_READY = "index_not_ready";

  private static final RecordKey[] NO_KEYS = {};
  private static final byte[][] NO_VALUES = {};

  public static final Execution DEFERRED =
      new Execution(Outcome.DEFERRED, null, NO_KEYS, NO_VALUES);

  public static final Execution NO_CHANGE =
      new Execution(Outcome.APPLIED, null, NO_KEYS, NO_VALUES);

  private final Outcome outcome;
  private final byte @Nullable [] resultOrReason;
  private final RecordKey[] keys;
  private final byte[][] values;
  private final List<ExceptionCause> causes;
  private final byte @Nullable [] observed;
  private final byte @Nullable [] choice;
  private final byte @Nullable [] guardedKeys;

  /** Takes ownership of the arrays. A null in {@code values} is a deletion. */
  public Execution(
      Outcome outcome, byte @Nullable [] resultOrReason, RecordKey[] keys, byte[][] values) {
    this(outcome, resultOrReason, keys, values, List.of(), null, null, null);
  }

  private Execution(
      Outcome outcome,
      byte @Nullable [] resultOrReason,
      RecordKey[] keys,
      byte[][] values,
      List<ExceptionCause> causes,
      byte @Nullable [] observed,
      byte @Nullable [] choice,
      byte @Nullable [] guardedKeys) {
    this.outcome = outcome;
    this.resultOrReason = resultOrReason;
    this.keys = keys;
    this.values = values;
    this.causes = causes;
    this.observed = observed;
    this.choice = choice;
    this.guardedKeys = guardedKeys;
  }

  /** Creates an applied or merged execution. A null value in {@code effects} is a deletion. */
  public static Execution createSuccess(
      Outcome outcome,
      byte @Nullable [] result,
      SequencedMap<RecordKey, byte @Nullable []> effects) {
    return new Execution(
        outcome, result, effects.keySet().toArray(NO_KEYS), effects.values().toArray(NO_VALUES));
  }

  public static Execution createApplied(
      byte @Nullable [] result, RecordKey key, byte @Nullable [] value) {
    return new Execution(Outcome.APPLIED, result, new RecordKey[] {key}, new byte[][] {value});
  }

  /** Creates a conflict whose reason is the canonical map {@code {code, details, message}}. */
  public static Execution createConflict(String code, String message, Map<String, ?> details) {
    return createConflict(encodeReason(code, message, details));
  }

  public static Execution createConflict(byte[] reason) {
    return new Execution(Outcome.CONFLICT, reason, NO_KEYS, NO_VALUES);
  }

  /** Returns whether {@code value}, a canonical value, has the fields of a conflict's reason. */
  public static boolean isReason(byte[] value) {
    return Values.toJava(value) instanceof Map<?, ?> fields
        && fields.get("code") instanceof String
        && fields.get("message") instanceof String
        && fields.get("details") instanceof Map;
  }

  static byte[] encodeReason(String code, String message, Map<String, ?> details) {
    return Values.fromJava(Map.of("code", code, "message", message, "details", details));
  }

  /** Returns a copy whose write is also listed as an exception for {@code cause}. */
  public Execution withCause(ExceptionCause cause) {
    return withCauses(List.of(cause));
  }

  public Execution withCauses(List<ExceptionCause> addedCauses) {
    List<ExceptionCause> extended = new ArrayList<>(causes);
    extended.addAll(addedCauses);
    return new Execution(
        outcome,
        resultOrReason,
        keys,
        values,
        List.copyOf(extended),
        observed,
        choice,
        guardedKeys);
  }

  /** Returns a copy that also puts {@code value}, unless it has an effect on {@code key}. */
  public Execution withEffectIfAbsent(RecordKey key, byte[] value) {
    if (Arrays.asList(keys).contains(key)) {
      return this;
    }
    RecordKey[] allKeys = Arrays.copyOf(keys, keys.length + 1);
    byte[][] allValues = Arrays.copyOf(values, keys.length + 1);
    allKeys[keys.length] = key;
    allValues[keys.length] = value;
    return new Execution(
        outcome, resultOrReason, allKeys, allValues, causes, observed, choice, guardedKeys);
  }

  public Execution withEffects(SequencedMap<RecordKey, byte @Nullable []> effects) {
    RecordKey[] newKeys = effects.keySet().toArray(NO_KEYS);
    byte[][] newValues = effects.values().toArray(NO_VALUES);
    return new Execution(
        outcome, resultOrReason, newKeys, newValues, causes, observed, choice, guardedKeys);
  }

  public SequencedMap<RecordKey, byte @Nullable []> copyEffects() {
    SequencedMap<RecordKey, byte @Nullable []> effects = new LinkedHashMap<>();
    for (int index = 0; index < keys.length; index++) {
      effects.put(keys[index], values[index]);
    }
    return effects;
  }

  public Execution withObserved(byte[] observedValues) {
    return new Execution(
        outcome, resultOrReason, keys, values, causes, observedValues, choice, guardedKeys);
  }

  /** Returns what a write's first execution observed, which is stored with its prediction. */
  public byte @Nullable [] getObserved() {
    return observed;
  }

  public Execution withChoice(byte[] newChoice) {
    return new Execution(
        outcome, resultOrReason, keys, values, causes, observed, newChoice, guardedKeys);
  }

  /** Returns the {@code WriteExtension.CHOICE} that a write's first execution made, if any. */
  public byte @Nullable [] getChoice() {
    return choice;
  }

  public Execution withGuardedKeys(byte[] keyHashes) {
    return new Execution(
        outcome, resultOrReason, keys, values, causes, observed, choice, keyHashes);
  }

  /** Returns the {@code WriteExtension.GUARDED_KEYS} of a write's first execution, if any. */
  public byte @Nullable [] getGuardedKeys() {
    return guardedKeys;
  }

  /** Returns whether the outcome is applied or merged. */
  public boolean isSuccess() {
    return outcome == Outcome.APPLIED || outcome == Outcome.MERGED;
  }

  public List<ExceptionCause> getCauses() {
    return causes;
  }

  public Outcome getOutcome() {
    return outcome;
  }

  /** Returns the canonical result of an applied or merged write, or null if it has none. */
  public byte @Nullable [] getResult() {
    return outcome == Outcome.CONFLICT ? null : resultOrReason;
  }

  /** Returns the canonical reason of a conflict, and null for any other outcome. */
  public byte @Nullable [] getReason() {
    return outcome == Outcome.CONFLICT ? resultOrReason : null;
  }

  /** Returns the reason of a conflict, and otherwise the result. */
  public byte @Nullable [] getDetail() {
    return resultOrReason;
  }

  /** Returns whether the reason is {@link #FORBIDDEN}, which at accept time is a refusal. */
  public boolean isForbidden() {
    return FORBIDDEN.equals(getReasonCode());
  }

  /** Returns whether the write was rejected for lack of an index, which the commit group builds. */
  public boolean lacksIndex() {
    Object code = getReasonCode();
    return UNKNOWN_INDEX.equals(code) || INDEX_NOT_READY.equals(code);
  }

  private @Nullable Object getReasonCode() {
    byte[] reason = getReason();
    return reason == null ? null : Values.toJavaMap(reason).get("code");
  }

  public int getEffectCount() {
    return keys.length;
  }

  public RecordKey getEffectKey(int index) {
    return keys[index];
  }

  /** Returns the record's new value, or null if the write deletes the record. */
  public byte @Nullable [] getEffectValue(int index) {
    return values[index];
  }

  @Override
  public String toString() {
    String payload = resultOrReason == null ? "" : " " + Values.toJson(resultOrReason);
    return outcome + payload + " with " + keys.length + " effects";
  }
}
