package io.oxbow.engine.acceptance;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.ProcedureRecord;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.procedure.Procedure;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the retry of a rejected write takes from that write. Its arguments refer to the state that
 * it observed, so the retry never observes in its place. Variables are matched by name.
 *
 * <p>A write can lack values, because its version observed others or its node did not hold a
 * partition. A procedure with {@code observe_when_deferred} accepts the values of any older view.
 * Its retry gets the missing ones from the oldest, the empty view, and counts as deferred.
 */
public final class RetryObservations {
  private static final RecordReader EMPTY_VIEW =
      new RecordReader() {
        @Override
        public byte @Nullable [] read(RecordKey key) {
          return null;
        }

        @Override
        public List<RecordKey> listKeys(RecordKey start, RecordKey end, int limit) {
          return List.of();
        }
      };

  private RetryObservations() {}

  /**
   * Returns the facts for a call of {@code latest} that retries {@code original}, or null if they
   * cannot keep that call from acting on a later state.
   */
  public static @Nullable FirstAcceptance createAcceptance(
      Catalog catalog, Write original, ProcedureRecord latest) {
    boolean wasDeferred =
        original.wasFirstCopyDeferred() || original.getPredictedOutcome() == Outcome.DEFERRED;
    Procedure procedure = latest.procedure();
    // A list asks for each of its entries, and the names are parsed from the definition.
    if (!wasDeferred
        && original.getProcedureVersion() == latest.version()
        && (original.getObserved() != null || !procedure.hasObservations())) {
      return new FirstAcceptance(
          original.getFirstSite(), latest.version(), wasDeferred, original.getObserved());
    }
    ProcedureRecord called = catalog.getProcedure(original);
    List<String> calledNames = called == null ? List.of() : called.listObservedNames();
    List<String> names = latest.listObservedNames();
    int commonCount = Math.min(calledNames.size(), names.size());
    boolean hasSameOrder =
        calledNames.subList(0, commonCount).equals(names.subList(0, commonCount));
    if (!hasSameOrder && (hasDuplicates(calledNames) || hasDuplicates(names))) {
      return null;
    }
    List<@Nullable Object> stored = decodeValues(original.getObserved());
    List<@Nullable Object> values = new ArrayList<>();
    List<@Nullable Object> emptyViewValues = null;
    boolean isCompleted = false;
    for (int index = 0; index < names.size(); index++) {
      int storedIndex = hasSameOrder ? index : calledNames.indexOf(names.get(index));
      if (storedIndex >= 0 && storedIndex < stored.size()) {
        values.add(stored.get(storedIndex));
        continue;
      }
      if (emptyViewValues == null && procedure.observesWhenDeferred()) {
        emptyViewValues = observeEmptyView(catalog, original, latest);
      }
      if (emptyViewValues == null || index >= emptyViewValues.size()) {
        break;
      }
      values.add(emptyViewValues.get(index));
      isCompleted = true;
    }
    if ((!hasSameOrder || calledNames.size() < names.size()) && values.size() < names.size()) {
      return null;
    }
    boolean isUnobserved = values.size() < names.size() || values.contains(null);
    if ((isCompleted || wasDeferred)
        && (procedure.refusesRetry("deferred")
            || (isUnobserved && procedure.refusesRetry("unobserved")))) {
      return null;
    }
    return new FirstAcceptance(
        original.getFirstSite(),
        latest.version(),
        /* wasDeferred= */ isCompleted,
        isCompleted || !hasSameOrder ? Values.fromJava(values) : original.getObserved());
  }

  private static boolean hasDuplicates(List<String> names) {
    return Set.copyOf(names).size() < names.size();
  }

  private static List<@Nullable Object> observeEmptyView(
      Catalog catalog, Write original, ProcedureRecord latest) {
    SessionKey session = original.getSessionKey();
    Write call =
        Write.create(
            WriteRequest.createCall(
                    session.getSession(), original.getSequence(), latest.name(), original.getArgs())
                .withVersion(latest.version()),
            new Caller(session.getPrincipal(), "", Role.ADMIN, original.getSite()),
            original.getSite(),
            original.getAcceptTimeMillis());
    return decodeValues(
        WriteExecutor.createForSite()
            .executeWithRights(catalog, call, catalog.getSite(original.getSite()), EMPTY_VIEW)
            .getObserved());
  }

  private static List<@Nullable Object> decodeValues(byte @Nullable [] observed) {
    return observed == null
        ? new ArrayList<>()
        : new ArrayList<>((List<?>) Objects.requireNonNull(Values.toJava(observed)));
  }
}
