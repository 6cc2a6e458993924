package io.oxbow.engine.builtin;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.ProcedureRecord;
import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.expression.EvaluationException;
import io.oxbow.engine.expression.ExecutionLimits;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.transaction.NestedCall;
import io.oxbow.engine.transaction.RecordRules;
import io.oxbow.engine.transaction.Transaction;
import io.oxbow.engine.transaction.WriteContext;
import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a revert. It checks that the records to restore are unchanged, runs the declared
 * inverses, and puts the before-images as an import, to which the record rules apply. As a reader
 * it is the state with its effects so far.
 */
final class Compensation implements RecordRules.RevertReader {
  /** Keeps the reason within the limit of a result, at any length of keys. */
  private static final int MAX_LISTED_KEYS = 64;

  private final Catalog catalog;
  private final RevertRecords records;
  private final RevertMarks marks;
  private final SequencedMap<RecordKey, byte @Nullable []> effects;
  private final SequencedMap<RecordKey, byte @Nullable []> images = new LinkedHashMap<>();
  private final WriteContext context = new WriteContext(/* isValidation= */ false);
  private final Transaction transaction = new Transaction(context);

  /** The write as the rules and inverses see it. */
  private final Write importWrite;

  /** Inverses see the restored records. The rules get them as changes, over the previous ones. */
  private boolean areImagesVisible;

  private long byteCount;

  /** The revert adds its effects to those of {@code marks}. */
  Compensation(Catalog catalog, Write write, RevertRecords records, RevertMarks marks) {
    this.catalog = catalog;
    this.records = records;
    this.marks = marks;
    effects = marks.getEffects();
    Caller caller =
        new Caller(
            write.getSessionKey().getPrincipal(),
            write.getCredentialId(),
            write.getRole(),
            Catalog.HEADQUARTERS);
    importWrite =
        Objects.requireNonNull(
            NestedCall.createWrite(
                catalog,
                write,
                records.getWriteId(),
                caller,
                Write.PUT_RECORDS,
                Values.fromJava(
                    Map.of(
                        "partition", RevertRecords.PARTITION, "allow_unknown_partition", true))));
    context.beginNestedCall(
        catalog,
        new NestedCall(
            importWrite,
            /* rights= */ null,
            /* overridesOwners= */ true,
            /* isScheduled= */ false,
            execution -> execution));
    context.observePresentState();
    transaction.reset(catalog, /* acceptingSite= */ null, this);
    transaction.overrideOwners();
  }

  /**
   * Images are copied from {@code encodedArguments}, since decoding loses the text of a number.
   *
   * @param hasLaterWrite whether a record was written after the plan searched its history
   */
  Execution execute(byte[] encodedArguments, Predicate<RecordKey> hasLaterWrite) {
    Map<String, byte[]> arguments = MapValues.splitMap(encodedArguments);
    List<byte[]> calls = new ArrayList<>();
    byte[] wholeCall = arguments.get("call");
    if (wholeCall != null && isPresent(wholeCall)) {
      calls.add(wholeCall);
    }
    List<RecordKey> changedKeys = new ArrayList<>();
    List<RecordKey> keys = new ArrayList<>();
    for (byte[] encodedChange : splitList(arguments.get("changes"))) {
      ValueNode change = ValueNode.decode("change", encodedChange);
      RecordKey key = RevertProcedures.parseKey(change);
      keys.add(key);
      marks.setFieldIfAwaited(key, false);
      if (change.hasField("inverse")) {
        calls.add(encodedChange);
        continue;
      }
      byte[] before = MapValues.splitMap(encodedChange).get("before");
      images.put(key, isPresent(before) ? before : null);
      if (!hasValue(key, change.getField("after_digest").getString()) || hasLaterWrite.test(key)) {
        changedKeys.add(key);
      }
    }
    if (!changedKeys.isEmpty()) {
      return rejectChangedRecords(changedKeys);
    }
    areImagesVisible = true;
    for (byte[] call : calls) {
      Execution execution = runInverse(call);
      if (execution.getOutcome() == Outcome.CONFLICT) {
        return execution;
      }
      addEffects(execution);
    }
    areImagesVisible = false;
    Execution imported =
        RecordRules.applyRules(
            catalog,
            importWrite,
            Execution.createSuccess(Outcome.APPLIED, null, images),
            transaction,
            this);
    if (imported.getOutcome() == Outcome.CONFLICT) {
      return imported;
    }
    addEffects(imported);
    return completeExecution(keys);
  }

  @Override
  public byte @Nullable [] read(RecordKey key) {
    if (areImagesVisible && images.containsKey(key)) {
      return images.get(key);
    }
    return marks.read(key);
  }

  @Override
  public List<RecordKey> listKeys(RecordKey start, RecordKey end, int limit) {
    throw new EvaluationException("an inverse cannot call scan or lookup");
  }

  private boolean hasValue(RecordKey key, String digest) {
    byte[] value = read(key);
    chargeBytes(value);
    return RevertRecords.computeDigest(value).equals(digest)
        || Arrays.equals(
            marks.read(RevertRecords.createAliasKey(key, digest)),
            RevertRecords.encodeDigest(value));
  }

  private static boolean isPresent(byte @Nullable [] value) {
    return value != null && value[0] != Encoding.NULL;
  }

  /** Returns no elements unless {@code list} is one. */
  private static List<byte[]> splitList(byte @Nullable [] list) {
    List<byte[]> elements = new ArrayList<>();
    if (list != null && list[0] == Encoding.LIST) {
      for (int start = Encoding.getContentStart(list, 0); start < list.length; ) {
        int end = Encoding.getEnd(list, start);
        elements.add(Arrays.copyOfRange(list, start, end));
        start = end;
      }
    }
    return elements;
  }

  private Execution runInverse(byte[] call) {
    String name = ValueNode.decode("call", call).getField("inverse").getString();
    ProcedureRecord inverse = catalog.getProcedure(name, WriteRequest.LATEST_VERSION);
    if (inverse == null) {
      throw new AbortException(Execution.UNKNOWN_PROCEDURE, "there is no inverse " + name);
    }
    Map<String, byte[]> fields = MapValues.splitMap(call);
    byte[] arguments = fields.getOrDefault("args", new byte[] {Encoding.NULL});
    transaction.restart(this);
    inverse.procedure().bindArguments(transaction.getFrame(), arguments, 0, arguments.length);
    context.supplyObservations(splitList(fields.get("observed")));
    Execution execution = transaction.runProcedure(inverse.procedure());
    context.supplyObservations(List.of());
    if (transaction.getFrame().getTotalCostSteps() > ExecutionLimits.MAX_RULE_STEPS) {
      throw AbortException.createLimitExceeded(
          "the inverses' step count", ExecutionLimits.MAX_RULE_STEPS);
    }
    return execution;
  }

  private Execution completeExecution(List<RecordKey> keys) {
    long recordCount = effects.keySet().stream().filter(key -> !key.isInternal()).count();
    byte[] result = Values.fromJava(Map.of("csn", records.csn(), "count", recordCount));
    images.forEach(
        (key, image) -> {
          byte[] stored = effects.get(key);
          if (!Arrays.equals(stored, image)) {
            effects.put(
                RevertRecords.createAliasKey(key, RevertRecords.computeDigest(image)),
                RevertRecords.encodeDigest(stored));
          }
        });
    effects.put(records.createDoneKey(), MapValues.joinMap(Map.of()));
    keys.forEach(key -> marks.setFieldIfAwaited(key, true));
    Execution execution = Execution.createSuccess(Outcome.APPLIED, result, effects);
    return OverrideOwner.addCauses(
        catalog,
        importWrite.getSessionKey().getPrincipal(),
        context.completeExecution(context.addScheduledCalls(execution, null, marks)));
  }

  private void addEffects(Execution execution) {
    for (int index = 0; index < execution.getEffectCount(); index++) {
      chargeBytes(execution.getEffectValue(index));
      effects.put(execution.getEffectKey(index), execution.getEffectValue(index));
    }
  }

  private void chargeBytes(byte @Nullable [] value) {
    byteCount += value == null ? 0 : value.length;
    if (byteCount > ExecutionLimits.MAX_RULE_BYTES) {
      throw AbortException.createLimitExceeded(
          "the revert's byte count", ExecutionLimits.MAX_RULE_BYTES);
    }
  }

  private Execution rejectChangedRecords(List<RecordKey> keys) {
    RecordKey first = keys.getFirst();
    String others = keys.size() == 1 ? " has" : " and " + (keys.size() - 1) + " more records have";
    return Execution.createConflict(
        "record_changed",
        "%s in %s%s changed since CSN %d"
            .formatted(first.getKey(), first.getPartition(), others, records.csn()),
        Map.of(
            "partition", first.getPartition(),
            "key", first.getKey(),
            "records", keys.stream().limit(MAX_LISTED_KEYS).map(RevertStep::describeKey).toList()));
  }
}
