package io.oxbow.engine.analysis;

import io.oxbow.engine.builtin.BuiltInProcedure;
import io.oxbow.engine.builtin.GapConfirmation;
import io.oxbow.engine.builtin.ImportLedger;
import io.oxbow.engine.builtin.OverrideOwner;
import io.oxbow.engine.builtin.RevertMarks;
import io.oxbow.engine.builtin.RevertProcedures;
import io.oxbow.engine.builtin.RevertRecords;
import io.oxbow.engine.builtin.RevertStep;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.catalog.ProcedureRecord;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.procedure.HoldingScope;
import io.oxbow.engine.procedure.InverseScope;
import io.oxbow.engine.record.RecordChange;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.schedule.ScheduledCalls;
import io.oxbow.engine.schedule.Seal;
import io.oxbow.engine.transaction.AuditRunner;
import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the compensation of a committed write from its images, and from the inverses and holdings
 * that the current catalog declares. An inverse thus applies to writes that precede its
 * registration. Immutable.
 */
public final class RevertPlanner {
  private static final String IMPORT_PROCEDURE = Write.PUT_RECORDS;
  private static final String HOLDER_SITE_FIELD = "holder_site";

  /** Leaves room for the other arguments within {@link Write#MAX_ARGUMENT_BYTES}. */
  private static final int MAX_OPERATION_BYTES = Write.MAX_ARGUMENT_BYTES - (64 << 10);

  /** Writes that take part in a protocol, and change nothing that a user has stored. */
  private static final Set<String> BOOKKEEPING_PROCEDURES =
      Set.of(
          Seal.MARKER_PROCEDURE,
          ImportLedger.NAME,
          GapConfirmation.PROCEDURE,
          RevertProcedures.ANNOUNCE,
          RevertProcedures.APPLY,
          RevertProcedures.CANCEL);

  private final Catalog catalog;
  private final List<Inverse> inverses = new ArrayList<>();
  private final List<HoldingScope> holdings = new ArrayList<>();

  /** A write that no compensation can take back. */
  public static final class NotRevertibleException extends Exception {
    private static final long serialVersionUID = 1L;

    NotRevertibleException(String message) {
      super(message, null, false, false);
    }
  }

  /**
   * @param observes whether its call carries the values of its observations
   */
  private record Inverse(
      ProcedureRecord record, InverseScope scope, Set<String> parameters, boolean observes) {
    /** Returns the call of this inverse with those of {@code values} that it declares. */
    Map<String, Object> createCall(
        Map<String, @Nullable Object> values, InverseObservations observations) {
      values.keySet().retainAll(parameters);
      Object observed = observes ? observations.observeValues(record, values) : null;
      return observed == null
          ? Map.of("inverse", record.name(), "args", values)
          : Map.of("inverse", record.name(), "args", values, "observed", observed);
    }
  }

  /**
   * The compensation of one record. {@code mark} is null unless it is owned, or a holding declares
   * one.
   */
  private record Operation(
      RecordKey key,
      @Nullable Map<String, Object> change,
      Set<String> replicaSets,
      @Nullable Map<String, Object> mark) {

    boolean restoresImage() {
      return change != null && !change.containsKey("inverse");
    }

    long countBytes() {
      return (long) Values.fromJava(change).length + Values.fromJava(mark).length;
    }
  }

  public RevertPlanner(Catalog catalog) {
    this.catalog = catalog;
    for (ProcedureRecord record : catalog.getLatestProcedures()) {
      ValueNode definition = ValueNode.decode("definition", record.definition());
      InverseScope scope = InverseScope.parse(definition);
      if (scope != null) {
        inverses.add(
            new Inverse(
                record,
                scope,
                definition.getField("parameters").getFields().keySet(),
                record.procedure().hasObservations()
                    && catalog.hasFeatureVersion(FeatureVersion.RELEASE_0_8)));
      }
      HoldingScope holding = HoldingScope.parse(definition);
      if (holding != null) {
        holdings.add(holding);
      }
    }
  }

  /** Returns the name under which a plan lists {@code write}, and inverses select it. */
  public static String getProcedureName(Write write) {
    if (write.isInline()) {
      return "inline";
    }
    return write.getProcedureVersion() == 0 && write.getProcedure().equals(OverrideOwner.NAME)
        ? BuiltInProcedure.decodeArguments(write).getField("procedure").getString()
        : write.getProcedure();
  }

  /**
   * Returns the steps that revert {@code write}: none if it changed nothing or is bookkeeping, and
   * several only for a large import.
   *
   * @param effects all that the write changed, internal records included
   * @param stateAfterWrite returns whole records
   */
  public List<RevertStep> planSteps(
      long csn,
      Write write,
      byte @Nullable [] result,
      List<RecordChange> effects,
      RecordReader stateAfterWrite)
      throws NotRevertibleException {
    String procedure = getProcedureName(write);
    if (BOOKKEEPING_PROCEDURES.contains(procedure)) {
      return List.of();
    }
    List<RecordChange> changes =
        effects.stream()
            .filter(each -> !Arrays.equals(each.before(), each.after()))
            .filter(each -> !each.key().getPartition().equals(AuditRunner.PARTITION))
            .toList();
    List<RecordChange> recordChanges =
        changes.stream()
            .filter(each -> !each.key().isInternal() && !SplitRecords.isHiddenKey(each.key()))
            .toList();
    Inverse callInverse =
        inverses.stream()
            .filter(each -> each.scope().procedures().contains(procedure))
            .findFirst()
            .orElse(null);
    checkRevertible(procedure, changes, recordChanges, callInverse != null);
    if (recordChanges.isEmpty() && callInverse == null) {
      return List.of();
    }
    boolean restoresRecords = callInverse == null || callInverse.scope().restoresRecords();
    InverseObservations observations =
        new InverseObservations(catalog, stateAfterWrite, recordChanges);
    List<Operation> operations = new ArrayList<>();
    for (RecordChange change : recordChanges) {
      operations.add(planOperation(procedure, change, restoresRecords, observations));
    }
    Map<String, Object> call =
        callInverse == null
            ? null
            : createCall(callInverse, procedure, write, result, observations);
    if (call != null) {
      operations.addAll(planOwnerMarks(observations.listAdditionalKeys()));
    }
    return divideOperations(csn, procedure, operations, call);
  }

  private static void checkRevertible(
      String procedure,
      List<RecordChange> changes,
      List<RecordChange> recordChanges,
      boolean hasInverse)
      throws NotRevertibleException {
    if (changes.stream().anyMatch(change -> Catalog.isSystemKey(change.key()))) {
      throw new NotRevertibleException("it changed the catalog; make the opposite change");
    }
    if (procedure.equals(ScheduledCalls.RUN_PROCEDURE)) {
      if (!recordChanges.isEmpty()) {
        throw new NotRevertibleException("it ran a scheduled call, which cannot run again");
      }
    } else if (!hasInverse
        && changes.stream()
            .anyMatch(change -> change.key().getPartition().equals(ScheduledCalls.PARTITION))) {
      throw new NotRevertibleException(
          "it scheduled a call, and no inverse is declared for " + procedure);
    } else if (recordChanges.isEmpty() && !changes.isEmpty() && !hasInverse) {
      throw new NotRevertibleException(
          "it changed only exceptions or device blocks; make the opposite change");
    }
  }

  private Map<String, Object> createCall(
      Inverse inverse,
      String procedure,
      Write write,
      byte @Nullable [] result,
      InverseObservations observations) {
    ValueNode arguments = BuiltInProcedure.decodeArguments(write);
    boolean isNested = !write.isInline() && !write.getProcedure().equals(procedure);
    Map<String, @Nullable Object> values = new HashMap<>();
    values.put("procedure", procedure);
    values.put("args", (isNested ? arguments.getField("args") : arguments).value());
    values.put("result", embedValue(result));
    return inverse.createCall(values, observations);
  }

  private Operation planOperation(
      String procedure, RecordChange change, boolean isRestored, InverseObservations observations)
      throws NotRevertibleException {
    RecordKey key = change.key();
    Set<String> replicaSets = new TreeSet<>();
    String owner = catalog.getOwners().findOwner(key.getPartition());
    if (owner != null) {
      if (!catalog.hasFeatureVersion(FeatureVersion.RELEASE_0_7)) {
        throw new NotRevertibleException(
            "%s owns %s, and a node of the previous release ignores an announced revert; run `oxbow admin upgrade finalize`"
                .formatted(owner, key.getPartition()));
      }
      replicaSets.add(owner);
    }
    HoldingScope holding =
        holdings.stream()
            .filter(each -> key.getKey().startsWith(each.prefix()))
            .findFirst()
            .orElse(null);
    if (holding == null) {
      checkNotHeld(change);
    }
    String markField = holding == null ? null : holding.markField();
    byte[] before = removeField(change.before(), markField);
    byte[] after = removeField(change.after(), markField);
    String holderSite = holding == null || after == null ? null : findHolderSite(holding, after);
    if (holderSite != null) {
      replicaSets.addAll(listUsingSets(holderSite, key.getPartition()));
    }
    return new Operation(
        key,
        isRestored ? planChange(procedure, key, before, after, observations) : null,
        replicaSets,
        RevertMarks.describeMark(key, holderSite == null ? null : markField, owner));
  }

  /** A prediction that uses an owned record which an inverse writes must not have site scope. */
  private List<Operation> planOwnerMarks(List<RecordKey> keys) {
    List<Operation> operations = new ArrayList<>();
    for (RecordKey key : keys) {
      String owner = catalog.getOwners().findOwner(key.getPartition());
      if (owner != null) {
        operations.add(
            new Operation(key, null, Set.of(owner), RevertMarks.describeMark(key, null, owner)));
      }
    }
    return operations;
  }

  /** The packs of earlier releases have holdings, but no rule that declares them. */
  private static void checkNotHeld(RecordChange change) throws NotRevertibleException {
    if (Stream.of(change.before(), change.after())
        .anyMatch(
            record ->
                record != null && MapValues.splitMap(record).containsKey(HOLDER_SITE_FIELD))) {
      throw new NotRevertibleException(
          "%s has a %s, but no record rule declares it a holding; run `oxbow procedure register --freight`, or add `holding` to your rule"
              .formatted(change.key().getKey(), HOLDER_SITE_FIELD));
    }
  }

  /** A record of a kind that has a mark is always held, by headquarters if it names no site. */
  private static @Nullable String findHolderSite(HoldingScope holding, byte[] record) {
    if (Values.toJavaMap(record).get(holding.siteField()) instanceof String site) {
      return site;
    }
    return holding.markField() == null ? null : Catalog.HEADQUARTERS;
  }

  /** Any site that may write the partition can use a holding of headquarters. */
  private List<String> listUsingSets(String holderSite, String partition) {
    return catalog.getSites().stream()
        .filter(
            site ->
                holderSite.equals(Catalog.HEADQUARTERS)
                    ? site.writablePartitions().contains(partition)
                    : site.name().equals(holderSite))
        .map(SiteRecord::replicaSet)
        .toList();
  }

  private Map<String, Object> planChange(
      String procedure,
      RecordKey key,
      byte @Nullable [] before,
      byte @Nullable [] after,
      InverseObservations observations) {
    Map<String, @Nullable Object> values = new HashMap<>(RevertStep.describeKey(key));
    values.put("before", embedValue(before));
    Map<String, Object> change = new HashMap<>(RevertStep.describeKey(key));
    for (Inverse inverse : inverses) {
      String prefix = inverse.scope().prefix();
      if (prefix != null && key.getKey().startsWith(prefix)) {
        values.put("id", key.getKey().substring(prefix.length()));
        values.put("after", embedValue(after));
        values.put("procedure", procedure);
        change.putAll(inverse.createCall(values, observations));
        return change;
      }
    }
    change.put("after_digest", RevertRecords.computeDigest(after));
    change.compute("before", (_, _) -> values.get("before"));
    return change;
  }

  /** The records of an import are independent, and a call's must change together. */
  private static List<RevertStep> divideOperations(
      long csn, String procedure, List<Operation> operations, @Nullable Map<String, Object> call)
      throws NotRevertibleException {
    List<RevertStep> steps = new ArrayList<>();
    List<Operation> part = new ArrayList<>();
    long byteCount = Values.fromJava(call).length;
    for (Operation operation : operations) {
      long operationBytes = operation.countBytes();
      if (byteCount + operationBytes > MAX_OPERATION_BYTES
          && !part.isEmpty()
          && call == null
          && procedure.equals(IMPORT_PROCEDURE)) {
        steps.add(createStep(new RevertRecords(csn, steps.size()), procedure, part, null));
        part.clear();
        byteCount = 0;
      }
      part.add(operation);
      byteCount += operationBytes;
      checkSize(byteCount);
    }
    checkSize(byteCount);
    steps.add(createStep(new RevertRecords(csn, steps.size()), procedure, part, call));
    return steps;
  }

  private static void checkSize(long byteCount) throws NotRevertibleException {
    if (byteCount > MAX_OPERATION_BYTES) {
      throw new NotRevertibleException(
          "its images exceed the " + MAX_OPERATION_BYTES + " bytes that one write can carry");
    }
  }

  private static RevertStep createStep(
      RevertRecords records,
      String procedure,
      List<Operation> operations,
      @Nullable Map<String, Object> call) {
    List<Object> changes = new ArrayList<>();
    List<Object> marks = new ArrayList<>();
    Set<String> replicaSets = new TreeSet<>();
    for (Operation operation : operations) {
      replicaSets.addAll(operation.replicaSets());
      if (operation.change() != null) {
        changes.add(operation.change());
      }
      if (operation.mark() != null) {
        marks.add(operation.mark());
      }
    }
    return new RevertStep(
        records,
        procedure,
        operations.stream().map(Operation::key).toList(),
        operations.stream().filter(Operation::restoresImage).map(Operation::key).toList(),
        List.copyOf(replicaSets),
        Values.fromJava(marks),
        Values.fromJava(
            call == null ? Map.of("changes", changes) : Map.of("changes", changes, "call", call)));
  }

  private static byte @Nullable [] removeField(byte @Nullable [] record, @Nullable String name) {
    if (record == null || name == null) {
      return record;
    }
    Map<String, byte[]> fields = MapValues.splitMap(record);
    return fields.remove(name) == null ? record : MapValues.joinMap(fields);
  }

  /** A member of release 0.7.0 rewrites the numbers of an image, so it must get them rewritten. */
  private @Nullable Object embedValue(byte @Nullable [] value) {
    if (value == null) {
      return null;
    }
    return catalog.hasFeatureVersion(FeatureVersion.RELEASE_0_8)
        ? new Values.Encoded(value)
        : Values.toJava(value);
  }
}
