package io.oxbow.engine.builtin;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.ProcedureRecord;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.record.ExceptionCause;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.PartitionSet;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.schedule.ScheduledCalls;
import io.oxbow.engine.transaction.NestedCall;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteFeature;
import io.oxbow.engine.write.WriteId;
import io.oxbow.engine.write.WriteRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs one call with the identity and the rights of the write that scheduled it. */
public final class RunScheduled extends BuiltInProcedure {
  RunScheduled() {
    super(ScheduledCalls.RUN_PROCEDURE, Role.SCANNER, "{\"key\": \"name\"}");
  }

  @Override
  void checkArguments(Catalog catalog, Write write) {
    if (!write.getSite().equals(Catalog.HEADQUARTERS)) {
      throw InvalidFieldException.createForbidden("procedure", "is reserved for the commit group");
    }
  }

  @Override
  public @Nullable NestedCall findNestedCall(Catalog catalog, Write write, RecordReader reader) {
    return findCall(catalog, write, /* provenPartitions= */ null, reader);
  }

  /**
   * If {@code provenPartitions} is not null, the call has used them in a run that a gap lost. It
   * then ignores revocations, and may write them.
   */
  public static @Nullable NestedCall findCall(
      Catalog catalog, Write write, @Nullable List<String> provenPartitions, RecordReader reader) {
    byte[] record = reader.read(ScheduledCalls.getCallKey(write));
    if (record == null) {
      return null;
    }
    ValueNode call = ValueNode.decode("call", record);
    String site = findRunningSite(catalog, call);
    Caller caller =
        new Caller(
            call.getField("principal").getString(),
            write.getCredentialId(),
            Role.valueOf(call.getField("role").getString()),
            site);
    byte[] args = Objects.requireNonNull(MapValues.splitMap(record).get("args"));
    Write nested =
        NestedCall.createWrite(
            catalog,
            write,
            getNestedId(write),
            caller,
            call.getField("procedure").getString(),
            args);
    if (nested == null
        || (provenPartitions == null && isStoppedByRevocation(catalog, caller, nested))) {
      return null;
    }
    OwnerSeals seals = new OwnerSeals(ScheduledCalls.getCallKey(write), record, reader);
    boolean awaitsOwners = false;
    SiteRecord rights;
    if (provenPartitions != null) {
      SiteRecord known = catalog.getAcceptingOrRetiredSite(nested);
      rights = known == null ? null : known.withProvenRights(provenPartitions);
    } else if (ScheduledCalls.runsWithFormerRights(catalog, nested.getProcedure())) {
      awaitsOwners = write.hasFeature(WriteFeature.SEALED_FORMER_RIGHTS);
      rights = findFormerRights(catalog, nested, call, awaitsOwners);
    } else {
      rights = catalog.getSite(site);
    }
    if (rights == null && !site.equals(Catalog.HEADQUARTERS)) {
      return null;
    }
    String replicaSet = awaitsOwners && rights != null ? rights.replicaSet() : null;
    return new NestedCall(
        nested,
        rights,
        call.getField("overrides_owners").getBoolean(),
        /* isScheduled= */ true,
        execution -> {
          SequencedMap<RecordKey, byte @Nullable []> postponement =
              replicaSet == null ? null : seals.tryPostponeCall(catalog, replicaSet, execution);
          if (postponement == null) {
            return completeCall(catalog, write, call, seals, execution);
          }
          Map<String, @Nullable Object> result = describeCall(call);
          result.put("postponed", true);
          return Execution.createSuccess(Outcome.APPLIED, Values.fromJava(result), postponement);
        });
  }

  /** Ends a call that has run before, or that cannot run. */
  @Override
  public Execution execute(Catalog catalog, Write write, RecordReader reader) {
    byte[] record = reader.read(ScheduledCalls.getCallKey(write));
    if (record == null) {
      return Execution.NO_CHANGE;
    }
    ValueNode call = ValueNode.decode("call", record);
    boolean isRegistered =
        catalog.getProcedure(call.getField("procedure").getString(), WriteRequest.LATEST_VERSION)
            != null;
    String code = isRegistered ? Execution.FORBIDDEN : Execution.UNKNOWN_PROCEDURE;
    return completeCall(
        catalog,
        write,
        call,
        new OwnerSeals(ScheduledCalls.getCallKey(write), record, reader),
        Execution.createConflict(code, code, Map.of()));
  }

  /** The write applies even if the call is rejected, since it must delete the call's record. */
  private static Execution completeCall(
      Catalog catalog, Write write, ValueNode call, OwnerSeals seals, Execution execution) {
    SequencedMap<RecordKey, byte @Nullable []> effects = new LinkedHashMap<>();
    for (int index = 0; index < execution.getEffectCount(); index++) {
      effects.put(execution.getEffectKey(index), execution.getEffectValue(index));
    }
    effects.put(ScheduledCalls.getCallKey(write), null);
    effects.putAll(seals.removeMarks());
    Map<String, @Nullable Object> result = describeCall(call);
    byte[] reason = execution.getReason();
    if (reason == null) {
      return Execution.createSuccess(Outcome.APPLIED, Values.fromJava(result), effects)
          .withCauses(execution.getCauses());
    }
    String code = String.valueOf(Values.toJavaMap(reason).get("code"));
    result.put("rejection", code);
    String procedure = call.getField("procedure").getString();
    SiteRecord site = catalog.getSite(call.getField("site").getString());
    return Execution.createSuccess(Outcome.APPLIED, Values.fromJava(result), effects)
        .withCause(
            ExceptionCause.create(
                    ScheduledCalls.REJECTION_CAUSE_CODE,
                    "the scheduled call of " + procedure + " was rejected with " + code,
                    Map.of("procedure", procedure, "code", code))
                .withReplicaSet(site == null ? Catalog.HEADQUARTERS : site.replicaSet()));
  }

  private static Map<String, @Nullable Object> describeCall(ValueNode call) {
    Map<String, @Nullable Object> fields = new HashMap<>();
    for (String name : List.of("procedure", "args", "site", "principal")) {
      fields.put(name, call.getField(name).value());
    }
    return fields;
  }

  private static boolean isStoppedByRevocation(Catalog catalog, Caller caller, Write call) {
    ProcedureRecord record = catalog.getProcedure(call);
    return catalog.isRevoked(caller)
        && (record == null || !record.procedure().runsAfterRevocation());
  }

  /**
   * Returns the site of {@code nested}, retired or not, with the write rights that it has lost
   * since {@code call} was scheduled. Partitions that another replica set now owns are left out
   * unless the call {@code awaitsOwners}.
   */
  private static @Nullable SiteRecord findFormerRights(
      Catalog catalog, Write nested, ValueNode call, boolean awaitsOwners) {
    SiteRecord site = catalog.getAcceptingOrRetiredSite(nested);
    if (site == null) {
      return null;
    }
    Set<String> partitions = new HashSet<>(site.history().removedWritablePartitions().keySet());
    SiteRecord.decodeNames(call.getField(ScheduledCalls.DENIED_PARTITIONS))
        .forEach(partitions::remove);
    partitions.addAll(SiteRecord.decodeNames(call.getField(ScheduledCalls.GRANTED_PARTITIONS)));
    partitions.addAll(site.writablePartitions().getNames());
    partitions.removeIf(
        partition -> {
          String owner = catalog.getOwners().findOwner(partition);
          return !awaitsOwners && owner != null && !owner.equals(site.replicaSet());
        });
    return site.withWritablePartitions(new PartitionSet(partitions));
  }

  /**
   * The ids that a call creates derive from its own, and not from the write that runs it, which is
   * another one if the scheduler runs the call again after a restore.
   */
  private static WriteId getNestedId(Write write) {
    String key = ScheduledCalls.getCallKey(write).getKey();
    return write.hasFeature(WriteFeature.STABLE_SCHEDULED_IDS)
        ? new WriteId("schedule." + key.substring(key.lastIndexOf('/') + 1), 1)
        : NestedCall.getId(write);
  }

  private static String findRunningSite(Catalog catalog, ValueNode call) {
    ValueNode partition = call.getField(ScheduledCalls.LOADED_PARTITION);
    String owner =
        partition.isPresent() ? catalog.getOwners().findOwner(partition.getString()) : null;
    return owner == null
        ? call.getField("site").getString()
        : catalog.getReplicaSetMembers(owner).getFirst().name();
  }
}
