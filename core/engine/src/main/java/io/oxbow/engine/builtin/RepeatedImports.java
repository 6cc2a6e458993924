package io.oxbow.engine.builtin;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.ProcedureRecord;
import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.expression.ExecutionLimits;
import io.oxbow.engine.procedure.ProgramFeature;
import io.oxbow.engine.procedure.RuleScope;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.transaction.RecordRules;
import io.oxbow.engine.transaction.Transaction;
import io.oxbow.engine.transaction.WriteContext;
import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.write.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the values of one {@code put_records} that are already stored. A record rule may have
 * changed such a value, so the rules run on it in a transaction whose effects are discarded.
 */
final class RepeatedImports {

  private final Catalog catalog;
  private final Write write;
  private final RecordReader reader;
  private final boolean keepsOtherFields;
  private @Nullable Transaction transaction;

  RepeatedImports(Catalog catalog, Write write, RecordReader reader, boolean keepsOtherFields) {
    this.keepsOtherFields = keepsOtherFields;
    this.catalog = catalog;
    this.write = write;
    this.reader = reader;
  }

  /** Returns whether importing {@code value} would change only the rules' generated fields. */
  boolean isAlreadyStored(RecordKey key, byte @Nullable [] value, byte @Nullable [] current) {
    if (Arrays.equals(current, value)) {
      return true;
    }
    List<RuleScope> scopes = listScopes(key);
    if (value == null || current == null || scopes.isEmpty()) {
      return false;
    }
    byte[] result = runRules(key, value);
    if (result == null) {
      return false;
    }
    Map<String, byte[]> givenFields = MapValues.splitMap(value);
    Map<String, byte[]> resultFields = MapValues.splitMap(result);
    Map<String, byte[]> currentFields = MapValues.splitMap(current);
    List<String> names =
        scopes.stream().flatMap(scope -> scope.generatedFields().stream()).toList();
    // A generated field that the rules leave as given is an edit, unless another write has replaced
    // all of them. A merged value cannot show that.
    boolean areAllReplaced =
        !keepsOtherFields
            && names.stream()
                .filter(currentFields::containsKey)
                .noneMatch(name -> Arrays.equals(givenFields.get(name), currentFields.get(name)));
    for (String name : names) {
      if (areAllReplaced || !Arrays.equals(givenFields.get(name), resultFields.get(name))) {
        resultFields.remove(name);
        currentFields.remove(name);
      }
    }
    return Arrays.equals(MapValues.joinMap(resultFields), MapValues.joinMap(currentFields));
  }

  private List<RuleScope> listScopes(RecordKey key) {
    List<RuleScope> scopes = new ArrayList<>();
    for (ProcedureRecord record : catalog.getLatestProcedures()) {
      RuleScope scope = record.procedure().getRule();
      if (scope != null
          && record.procedure().hasFeature(ProgramFeature.REPEATED_IMPORTS)
          && key.getKey().startsWith(scope.prefix())) {
        scopes.add(scope);
      }
    }
    return scopes;
  }

  /** Returns what the rules make of {@code value}, or null if they reject or delete it. */
  private byte @Nullable [] runRules(RecordKey key, byte[] value) {
    if (transaction == null) {
      transaction = new Transaction(new WriteContext(/* isValidation= */ false));
    }
    if (transaction.getFrame().getTotalCostSteps() > ExecutionLimits.MAX_RULE_STEPS) {
      throw AbortException.createLimitExceeded(
          "the record rules' step count", ExecutionLimits.MAX_RULE_STEPS);
    }
    transaction.getContext().reset(catalog, write);
    transaction.getContext().observePresentState();
    transaction.reset(catalog, /* acceptingSite= */ null, reader);
    transaction.overrideOwners();
    Execution execution =
        RecordRules.applyRules(
            catalog,
            write,
            Execution.createSuccess(Outcome.APPLIED, null, new LinkedHashMap<>(Map.of(key, value))),
            transaction,
            reader);
    // The rules keep the order of the effects, and a rejection has none.
    return execution.getEffectCount() == 0 ? null : execution.getEffectValue(0);
  }
}
