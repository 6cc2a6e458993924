package io.oxbow.engine;

import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.expression.EvaluationException;
import io.oxbow.engine.expression.ExecutionLimits;
import io.oxbow.engine.procedure.Procedure;
import io.oxbow.engine.procedure.RuleScope;
import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.value.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs the record rules on the effects of one write that does not know a pack's current invariants:
 * an import, or a call of a superseded version. As a reader it is the state after that write.
 */
final class RecordRules implements RecordReader {
  private final RecordReader reader;
  private final SequencedMap<RecordKey, byte @Nullable []> effects = new LinkedHashMap<>();
  private final Map<RecordKey, byte @Nullable []> previousValues = new HashMap<>();
  private long byteCount;

  private RecordRules(RecordReader reader) {
    this.reader = reader;
  }

  /** Returns {@code execution} with the rules' changes, or the first rule's rejection. */
  static Execution applyRules(
      Catalog catalog,
      Write write,
      Execution execution,
      Transaction transaction,
      RecordReader reader) {
    if (execution.getEffectCount() == 0 || execution.getEffectKey(0).isInternal()) {
      return execution;
    }
    List<Procedure> rules = new ArrayList<>();
    for (ProcedureRecord record : catalog.getLatestProcedures()) {
      RuleScope scope = record.procedure().getRule();
      if (scope != null
          && (write.getProcedureVersion() == 0
              || scope.procedures().contains(write.getProcedure()))) {
        rules.add(record.procedure());
      }
    }
    return rules.isEmpty()
        ? execution
        : new RecordRules(reader).runRules(rules, write.getProcedure(), execution, transaction);
  }

  private Execution runRules(
      List<Procedure> rules, String procedure, Execution execution, Transaction transaction) {
    addEffects(execution);
    long maxCostSteps = transaction.getFrame().getTotalCostSteps() + ExecutionLimits.MAX_RULE_STEPS;
    for (int index = 0; index < execution.getEffectCount(); index++) {
      RecordKey key = execution.getEffectKey(index);
      String keyName = key.getKey();
      for (Procedure rule : rules) {
        RuleScope scope = Objects.requireNonNull(rule.getRule());
        if (!keyName.startsWith(scope.prefix())) {
          continue;
        }
        byte[] arguments = createArguments(scope, key, procedure);
        transaction.restart(this);
        rule.bindArguments(transaction.getFrame(), arguments, 0, arguments.length);
        Execution ruleExecution = transaction.runProcedure(rule);
        if (ruleExecution.getOutcome() == Outcome.CONFLICT) {
          return ruleExecution;
        }
        if (transaction.getFrame().getTotalCostSteps() > maxCostSteps) {
          throw AbortException.createLimitExceeded(
              "the record rules' step count", ExecutionLimits.MAX_RULE_STEPS);
        }
        addEffects(ruleExecution);
      }
    }
    return Execution.createSuccess(execution.getOutcome(), execution.getResult(), effects);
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

  private byte[] createArguments(RuleScope scope, RecordKey key, String procedure) {
    Map<String, byte[]> arguments = new HashMap<>();
    for (String name : scope.parameters()) {
      byte[] value =
          switch (name) {
            case "partition" -> Values.fromJava(key.getPartition());
            case "key" -> Values.fromJava(key.getKey());
            case "id" -> Values.fromJava(key.getKey().substring(scope.prefix().length()));
            case "procedure" -> Values.fromJava(procedure);
            default -> readPrevious(key);
          };
      if (value != null) {
        arguments.put(name, value);
      }
    }
    return MapValues.joinMap(arguments);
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

  private byte @Nullable [] chargeRecord(RecordKey key, byte @Nullable [] value) {
    byteCount += key.getEncoded().length + (value == null ? 0 : value.length);
    if (byteCount > ExecutionLimits.MAX_RULE_BYTES) {
      throw AbortException.createLimitExceeded(
          "the record rules' byte count", ExecutionLimits.MAX_RULE_BYTES);
    }
    return value;
  }
}
