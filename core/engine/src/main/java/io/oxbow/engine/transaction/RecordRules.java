package io.oxbow.engine.transaction;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.ProcedureRecord;
import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.expression.EvaluationException;
import io.oxbow.engine.expression.ExecutionLimits;
import io.oxbow.engine.procedure.Procedure;
import io.oxbow.engine.procedure.ProgramFeature;
import io.oxbow.engine.procedure.RuleScope;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Write;
import io.oxbow.runtime.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs the record rules on the effects of one write that does not know a pack's current invariants:
 * an import, an inline write, or a call of a superseded version. As a reader it is the state after
 * that write.
 */
public final class RecordRules implements RecordReader {
  /** The reader of a revert. The rules that run on it get {@link RuleScope#IS_REVERT}. */
  public interface RevertReader extends RecordReader {}

  /** A rule sees an inline write as a call of this procedure. */
  private static final String IMPORT_PROCEDURE = Write.PUT_RECORDS;

  private static final byte[] TRUE = {Encoding.TRUE};
  private static final byte[] FALSE = {Encoding.FALSE};

  private final Catalog catalog;
  private final Write write;
  private final RecordReader reader;
  private final SequencedMap<RecordKey, byte @Nullable []> effects;
  private final Map<RecordKey, byte @Nullable []> previousValues;
  private final ByteWriter argumentFields = new ByteWriter(256);
  private final byte[] header = new byte[Encoding.MAX_HEADER_BYTES];
  private final Transaction transaction;
  private final long maxCostSteps;
  private long byteCount;

  /** The argument {@link RuleScope#CAN_REJECT} of the running audit. */
  private boolean canReject;

  RecordRules(
      Catalog catalog,
      Write write,
      RecordReader reader,
      Execution execution,
      Transaction transaction) {
    int effectCount = execution.getEffectCount();
    effects = LinkedHashMap.newLinkedHashMap(effectCount);
    // A rule usually reads its record and one other.
    previousValues = HashMap.newHashMap(2 * effectCount);
    this.catalog = catalog;
    this.write = write;
    this.reader = reader;
    this.transaction = transaction;
    maxCostSteps = transaction.getFrame().getTotalCostSteps() + ExecutionLimits.MAX_RULE_STEPS;
    addEffects(execution);
  }

  public static boolean hasRules(Catalog catalog) {
    return catalog.getLatestProcedures().stream()
        .anyMatch(record -> record.procedure().getRule() != null);
  }

  /** Returns {@code execution} with the rules' changes, or the first rule's rejection. */
  public static Execution applyRules(
      Catalog catalog,
      Write write,
      Execution execution,
      Transaction transaction,
      RecordReader reader) {
    if (execution.getEffectCount() == 0 || execution.getEffectKey(0).isInternal()) {
      return execution;
    }
    List<ProcedureRecord> rules = new ArrayList<>();
    for (ProcedureRecord record : catalog.getLatestProcedures()) {
      RuleScope scope = record.procedure().getRule();
      if (scope != null
          && scope.guard() == null
          && scope.audit() == null
          && (write.getProcedureVersion() == 0
              || scope.procedures().contains(write.getProcedure()))) {
        rules.add(record);
      }
    }
    return rules.isEmpty()
        ? execution
        : new RecordRules(catalog, write, reader, execution, transaction)
            .runRules(rules, execution);
  }

  private Execution runRules(List<ProcedureRecord> rules, Execution execution) {
    for (int index = 0; index < execution.getEffectCount(); index++) {
      RecordKey key = execution.getEffectKey(index);
      String keyName = key.getKey();
      for (ProcedureRecord rule : rules) {
        RuleScope scope = Objects.requireNonNull(rule.procedure().getRule());
        if (!keyName.startsWith(scope.prefix())) {
          continue;
        }
        Execution ruleExecution = runRule(rule, key);
        if (ruleExecution.getOutcome() == Outcome.CONFLICT) {
          return ruleExecution;
        }
        if (rule.procedure().hasFeature(ProgramFeature.REFUNDED_RULE_BYTES)) {
          refundReplacedEffects(ruleExecution);
        }
        addEffects(ruleExecution);
      }
    }
    return Execution.createSuccess(execution.getOutcome(), execution.getResult(), effects);
  }

  /** Runs one audit for the record {@code key}, and adds its effects to {@link #getEffects}. */
  Execution runAudit(ProcedureRecord audit, RecordKey key, boolean canRejectWrite) {
    canReject = canRejectWrite;
    Execution execution = runRule(audit, key);
    addEffects(execution);
    return execution;
  }

  SequencedMap<RecordKey, byte @Nullable []> getEffects() {
    return effects;
  }

  /** Runs one rule for the record {@code key}, and does not apply its effects. */
  Execution runRule(ProcedureRecord rule, RecordKey key) {
    Execution execution = bindAndRunRule(rule, key);
    if (execution.getOutcome() != Outcome.CONFLICT
        && transaction.getFrame().getTotalCostSteps() > maxCostSteps) {
      throw AbortException.createLimitExceeded(
          "the record rules' step count", ExecutionLimits.MAX_RULE_STEPS);
    }
    return execution;
  }

  private Execution bindAndRunRule(ProcedureRecord record, RecordKey key) {
    Procedure rule = record.procedure();
    byte[] arguments = createArguments(Objects.requireNonNull(rule.getRule()), key, key.getKey());
    transaction.restart(this);
    rule.bindArguments(transaction.getFrame(), arguments, 0, arguments.length);
    if (!rule.hasFeature(ProgramFeature.RULE_CONTEXT)) {
      return transaction.runProcedure(rule);
    }
    transaction.getContext().beginRule(record, key);
    try {
      return transaction.runProcedure(rule);
    } catch (EvaluationException e) {
      Map<String, String> details = new HashMap<>(e.getDetails());
      details.putAll(Map.of("partition", key.getPartition(), "key", key.getKey()));
      return Execution.createConflict(
          e.getCode(),
          "the record rule of %s in %s failed: %s"
              .formatted(key.getKey(), key.getPartition(), e.getMessage()),
          details);
    }
  }

  @Override
  public byte @Nullable [] read(RecordKey key) {
    return effects.containsKey(key) ? effects.get(key) : readPrevious(key);
  }

  @Override
  public List<RecordKey> listKeys(RecordKey start, RecordKey end, int limit) {
    throw new EvaluationException("a record rule cannot call scan or lookup");
  }

  @Override
  public boolean holdsPartition(RecordKey key) {
    return reader.holdsPartition(key);
  }

  /**
   * Returns whether the record existed before the write, and the write or a rule has deleted it.
   */
  boolean wasDeleted(RecordKey key) {
    return effects.containsKey(key) && effects.get(key) == null && readPrevious(key) != null;
  }

  /** The parameters are in the order of a canonical map's keys. */
  private byte[] createArguments(RuleScope scope, RecordKey key, String keyName) {
    argumentFields.truncate(0);
    for (String name : scope.parameters()) {
      switch (name) {
        case "partition" -> addText(name, key.getPartition());
        case "key" -> addText(name, keyName);
        case "id" -> addText(name, keyName.substring(scope.prefix().length()));
        case "procedure" ->
            addText(name, write.isInline() ? IMPORT_PROCEDURE : write.getProcedure());
        case "observes" -> addArgument(name, hasObservations() ? TRUE : FALSE);
        case "is_inline" -> addArgument(name, write.isInline() ? TRUE : FALSE);
        case RuleScope.IS_REVERT ->
            addArgument(name, reader instanceof RevertReader ? TRUE : FALSE);
        case RuleScope.CAN_REJECT -> addArgument(name, canReject ? TRUE : FALSE);
        case RuleScope.OWNER -> addArgument(name, encodeOwningSite(key));
        case "predicted" -> addArgument(name, encodePrediction());
        default -> addArgument(name, readPrevious(key));
      }
    }
    int length = argumentFields.getLength();
    int headerLength = Encoding.writeHeader(header, 0, Encoding.MAP, length);
    byte[] arguments = Arrays.copyOf(header, headerLength + length);
    System.arraycopy(argumentFields.getBuffer(), 0, arguments, headerLength, length);
    return arguments;
  }

  private void addText(String name, String text) {
    writeString(name);
    writeString(text);
  }

  private void addArgument(String name, byte @Nullable [] value) {
    if (value != null) {
      writeString(name);
      argumentFields.writeRaw(value);
    }
  }

  private void writeString(String text) {
    byte[] content = text.getBytes(StandardCharsets.UTF_8);
    argumentFields.writeRaw(
        header, 0, Encoding.writeHeader(header, 0, Encoding.STRING, content.length));
    argumentFields.writeRaw(content);
  }

  private boolean hasObservations() {
    ProcedureRecord record = catalog.getProcedure(write);
    return record != null && record.procedure().hasObservations();
  }

  private byte @Nullable [] encodeOwningSite(RecordKey key) {
    String owner = catalog.getOwners().findOwner(key.getPartition());
    return owner == null
        ? null
        : Values.fromJava(catalog.getReplicaSetMembers(owner).getFirst().name());
  }

  private byte @Nullable [] encodePrediction() {
    Outcome predicted = write.getPredictedOutcome();
    return predicted == null ? null : Values.fromJava(predicted.name().toLowerCase(Locale.ROOT));
  }

  private byte @Nullable [] readPrevious(RecordKey key) {
    if (!previousValues.containsKey(key)) {
      previousValues.put(key, chargeRecord(key, reader.read(key)));
    }
    return previousValues.get(key);
  }

  private void addEffects(Execution execution) {
    for (int index = 0; index < execution.getEffectCount(); index++) {
      RecordKey key = execution.getEffectKey(index);
      effects.put(key, chargeRecord(key, execution.getEffectValue(index)));
    }
  }

  /** The limit of bytes bounds the memory, which a replaced value no longer takes. */
  private void refundReplacedEffects(Execution execution) {
    for (int index = 0; index < execution.getEffectCount(); index++) {
      RecordKey key = execution.getEffectKey(index);
      if (effects.containsKey(key)) {
        byteCount -= countBytes(key, effects.get(key));
      }
    }
  }

  private static int countBytes(RecordKey key, byte @Nullable [] value) {
    return key.getEncoded().length + (value == null ? 0 : value.length);
  }

  private byte @Nullable [] chargeRecord(RecordKey key, byte @Nullable [] value) {
    byteCount += countBytes(key, value);
    if (byteCount > ExecutionLimits.MAX_RULE_BYTES) {
      throw AbortException.createLimitExceeded(
          "the record rules' byte count", ExecutionLimits.MAX_RULE_BYTES);
    }
    return value;
  }
}
