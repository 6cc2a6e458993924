package io.oxbow.engine.analysis;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.ProcedureRecord;
import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordChange;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.transaction.Transaction;
import io.oxbow.engine.transaction.WriteContext;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the {@code observe} of inverses on the state before the write that they revert. An
 * inverse can thus tell what has changed since in records that the write only relied on. As a
 * reader it is that state.
 */
final class InverseObservations implements RecordReader {
  private static final Caller CALLER =
      new Caller("revert", "revert", Role.ADMIN, Catalog.HEADQUARTERS);

  private final Catalog catalog;
  private final RecordReader stateAfterWrite;
  private final Map<RecordKey, byte @Nullable []> beforeImages = new HashMap<>();

  private final SortedSet<RecordKey> writtenKeys = new TreeSet<>();

  InverseObservations(Catalog catalog, RecordReader stateAfterWrite, List<RecordChange> changes) {
    this.catalog = catalog;
    this.stateAfterWrite = stateAfterWrite;
    changes.forEach(change -> beforeImages.put(change.key(), change.before()));
  }

  /** Returns the list of the values that {@code inverse} observes, or null if there are none. */
  @Nullable Object observeValues(ProcedureRecord inverse, Map<String, ?> arguments) {
    byte[] encoded = Values.fromJava(arguments);
    WriteContext context = new WriteContext(/* isValidation= */ false);
    context.reset(
        catalog,
        Write.create(
            WriteRequest.createCall("revert", 1, inverse.name(), Map.of()),
            CALLER,
            Catalog.HEADQUARTERS,
            0));
    Transaction transaction = new Transaction(context);
    transaction.reset(catalog, /* acceptingSite= */ null, this);
    transaction.overrideOwners();
    try {
      inverse.procedure().bindArguments(transaction.getFrame(), encoded, 0, encoded.length);
      writtenKeys.addAll(transaction.runProcedure(inverse.procedure()).copyEffects().keySet());
    } catch (AbortException | InvalidFieldException _) {
      // The steps after the observations expect the present state, and only that run counts.
    }
    byte[] observed = context.completeExecution(Execution.NO_CHANGE).getObserved();
    return observed == null ? null : Values.toJava(observed);
  }

  /** Returns the keys that the inverses wrote in {@link #observeValues}, except the write's own. */
  List<RecordKey> listAdditionalKeys() {
    return writtenKeys.stream().filter(key -> !beforeImages.containsKey(key)).toList();
  }

  @Override
  public byte @Nullable [] read(RecordKey key) {
    return beforeImages.containsKey(key) ? beforeImages.get(key) : stateAfterWrite.read(key);
  }

  /** An inverse has no range reads, so this only tests whether a partition exists. */
  @Override
  public List<RecordKey> listKeys(RecordKey start, RecordKey end, int limit) {
    return List.of(start);
  }
}
