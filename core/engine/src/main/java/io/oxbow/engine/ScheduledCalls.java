package io.oxbow.engine;

import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The calls that procedures have scheduled. Each is a record in a partition that only the commit
 * group holds. The write that runs a call also deletes its record, so it runs exactly once.
 *
 * <p>A key is {@code QUEUE/THRESHOLD/ID}. The queue is a replica set, whose calls are due at a
 * round of its {@link Seal}, or {@link #CLOCK_QUEUE}, whose calls are due at a time in
 * milliseconds.
 */
public final class ScheduledCalls {
  public static final String PARTITION = "_schedule";

  /** No replica set has this name. */
  public static final String CLOCK_QUEUE = "_clock";

  /** The cause of a write that applied although its call was rejected. */
  public static final String REJECTION_CAUSE_CODE = "scheduled_call_rejected";

  /** The built-in procedure that runs a due call. No client can call it. */
  static final String RUN_PROCEDURE = "_run_scheduled";

  /** The field of a call's record for {@link #listDeniedPartitions}; absent if there are none. */
  private static final String DENIED_PARTITIONS = "denied_partitions";

  /** The field of a call's record for {@link #listGrantedPartitions}; absent if there are none. */
  private static final String GRANTED_PARTITIONS = "granted_partitions";

  /** The field of a call's record that {@link #markLoaded} adds. */
  private static final String LOADED_PARTITION = "loaded_partition";

  private static final HexFormat HEX = HexFormat.of();

  /** When a call is due: once {@code queue} has reached {@code threshold}. */
  public record Deadline(String queue, long threshold) {
    public static Deadline fromKey(RecordKey key) {
      String[] parts = key.getKey().split("/", -1);
      return new Deadline(parts[0], HexFormat.fromHexDigitsToLong(parts[1]));
    }

    /**
     * Returns a key that sorts before every call with this deadline, and after all earlier ones.
     */
    public RecordKey createStartKey() {
      return RecordKey.of(PARTITION, queue + "/" + HEX.toHexDigits(threshold));
    }

    /** Returns a key that sorts after every call of the queue, and before the next queue's. */
    public RecordKey createQueueEndKey() {
      return RecordKey.of(PARTITION, queue + "/~");
    }
  }

  /**
   * What a {@code schedule} step asked for.
   *
   * @param replicaSet the set whose seal the call waits for, or null if it waits for {@code
   *     dueMillis}
   */
  record Request(String procedure, byte[] args, long dueMillis, @Nullable String replicaSet) {}

  private ScheduledCalls() {}

  /** Returns the site of the write that scheduled the call with this {@code record}. */
  public static String getSite(byte[] record) {
    return Encoding.readString(Objects.requireNonNull(MapValues.splitMap(record).get("site")), 0);
  }

  /**
   * Returns the record of a call that a bulk load of {@code partition} has scheduled. A load
   * precedes the topology, so the call waits for that, and runs as the partition's owner if it has
   * one.
   */
  public static byte[] markLoaded(byte[] record, String partition) {
    Map<String, byte[]> fields = MapValues.splitMap(record);
    fields.put(LOADED_PARTITION, Values.fromJava(partition));
    return MapValues.joinMap(fields);
  }

  /** Returns whether the call with this {@code record} must not run yet, although it is due. */
  public static boolean awaitsTopology(Catalog catalog, byte[] record) {
    return catalog.getTopologyRevision() == 0
        && catalog.getSites().isEmpty()
        && MapValues.splitMap(record).containsKey(LOADED_PARTITION);
  }

  private static String findRunningSite(Catalog catalog, ValueNode call) {
    ValueNode partition = call.getField(LOADED_PARTITION);
    String owner =
        partition.isPresent() ? catalog.getOwners().findOwner(partition.getString()) : null;
    return owner == null
        ? call.getField("site").getString()
        : catalog.getReplicaSetMembers(owner).getFirst().name();
  }

  /** Returns the request that runs the call under {@code key}, unless it has already run. */
  public static WriteRequest createRunRequest(String session, long sequence, RecordKey key) {
    return WriteRequest.createCall(session, sequence, RUN_PROCEDURE, Map.of("key", key.getKey()));
  }

  /** Returns the queue of the call of {@code run}. */
  public static String getQueue(Write run) {
    return Deadline.fromKey(RunScheduled.getKey(run)).queue();
  }

  /** {@code result} is that of a write that ran a scheduled call. */
  static boolean isForbiddenCall(byte @Nullable [] result) {
    return result != null && Execution.FORBIDDEN.equals(Values.toJavaMap(result).get("rejection"));
  }

  /** Returns the replica sets whose seals {@code execution} has requested. */
  public static List<String> listSealedSets(Execution execution) {
    List<String> sets = new ArrayList<>();
    for (int index = 0; index < execution.getEffectCount(); index++) {
      String replicaSet = Seal.findReplicaSet(execution.getEffectKey(index));
      if (replicaSet != null) {
        sets.add(replicaSet);
      }
    }
    return sets;
  }

  /**
   * Returns {@code execution} with the records of {@code requests}, and the seals that they need.
   *
   * @param rights those with which {@code write} ran, or null for those of headquarters
   */
  static Execution addCalls(
      Catalog catalog,
      Execution execution,
      Write write,
      @Nullable SiteRecord rights,
      boolean overridesOwners,
      List<Request> requests,
      RecordReader reader) {
    Execution extended = execution;
    for (int index = 0; index < requests.size(); index++) {
      Request request = requests.get(index);
      String replicaSet = request.replicaSet();
      Deadline deadline = new Deadline(CLOCK_QUEUE, request.dueMillis());
      if (replicaSet != null) {
        Seal seal = Seal.readFrom(reader, replicaSet).withRequest();
        extended = extended.withEffectIfAbsent(Seal.createKey(replicaSet), seal.encode());
        deadline = new Deadline(replicaSet, seal.requestedRound());
      }
      String key =
          "%s/%s/%s.%d"
              .formatted(
                  deadline.queue(),
                  HEX.toHexDigits(deadline.threshold()),
                  HEX.toHexDigits(write.computeIdHash()),
                  index);
      SiteRecord keptRights = runsWithFormerRights(catalog, request.procedure()) ? rights : null;
      extended =
          extended.withEffectIfAbsent(
              RecordKey.of(PARTITION, key),
              encodeCall(catalog, write, overridesOwners, keptRights, request));
    }
    return extended;
  }

  /**
   * Returns the former write rights of its site that a call must not use, because the write that
   * scheduled it lacked them too.
   */
  private static List<String> listDeniedPartitions(SiteRecord rights) {
    return rights.history().removedWritablePartitions().keySet().stream()
        .filter(partition -> !rights.writablePartitions().contains(partition))
        .sorted()
        .toList();
  }

  /**
   * Returns the write rights of {@code write} that its site has never had in {@code catalog},
   * because a gap has lost both their grant and their removal.
   */
  private static List<String> listGrantedPartitions(
      Catalog catalog, Write write, SiteRecord rights) {
    SiteRecord site = catalog.getAcceptingOrRetiredSite(write);
    if (site == null || site.writablePartitions().equals(rights.writablePartitions())) {
      return List.of();
    }
    return rights.writablePartitions().getNames().stream()
        .filter(partition -> !site.writablePartitions().contains(partition))
        .filter(partition -> !site.history().removedWritablePartitions().containsKey(partition))
        .toList();
  }

  private static boolean runsWithFormerRights(Catalog catalog, String procedure) {
    ProcedureRecord record = catalog.getProcedure(procedure, WriteRequest.LATEST_VERSION);
    return record != null && record.procedure().runsWithFormerRights();
  }

  /** {@code keptRights} are those of {@code write}, if the call runs with its former rights. */
  private static byte[] encodeCall(
      Catalog catalog,
      Write write,
      boolean overridesOwners,
      @Nullable SiteRecord keptRights,
      Request request) {
    Map<String, byte[]> fields =
        new HashMap<>(
            Map.of(
                "procedure", Values.fromJava(request.procedure()),
                "args", request.args(),
                "site", Values.fromJava(write.getSite()),
                "principal", Values.fromJava(write.getSessionKey().getPrincipal()),
                "role", Values.fromJava(write.getRole().name()),
                "overrides_owners", Values.fromJava(overridesOwners)));
    if (keptRights != null) {
      putNames(fields, DENIED_PARTITIONS, listDeniedPartitions(keptRights));
      putNames(fields, GRANTED_PARTITIONS, listGrantedPartitions(catalog, write, keptRights));
    }
    return MapValues.joinMap(fields);
  }

  private static void putNames(Map<String, byte[]> fields, String field, List<String> names) {
    if (!names.isEmpty()) {
      fields.put(field, Values.fromJava(names));
    }
  }

  /** Runs one call with the identity and the rights of the write that scheduled it. */
  static final class RunScheduled extends BuiltInProcedure {
    RunScheduled() {
      super(RUN_PROCEDURE, Role.SCANNER, "{\"key\": \"name\"}");
    }

    @Override
    void checkArguments(Catalog catalog, Write write) {
      if (!write.getSite().equals(Catalog.HEADQUARTERS)) {
        throw InvalidFieldException.createForbidden(
            "procedure", "is reserved for the commit group");
      }
    }

    @Override
    @Nullable NestedCall findNestedCall(Catalog catalog, Write write, RecordReader reader) {
      return findCall(catalog, write, /* provenPartitions= */ null, reader);
    }

    /**
     * If {@code provenPartitions} is not null, the call has used them in a run that a gap lost. It
     * then ignores revocations, and may write them.
     */
    static @Nullable NestedCall findCall(
        Catalog catalog,
        Write write,
        @Nullable List<String> provenPartitions,
        RecordReader reader) {
      byte[] record = reader.read(getKey(write));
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
      SiteRecord rights;
      if (provenPartitions != null) {
        SiteRecord known = catalog.getAcceptingOrRetiredSite(nested);
        rights = known == null ? null : known.withProvenRights(provenPartitions);
      } else if (runsWithFormerRights(catalog, nested.getProcedure())) {
        rights = findFormerRights(catalog, nested, call);
      } else {
        rights = catalog.getSite(site);
      }
      if (rights == null && !site.equals(Catalog.HEADQUARTERS)) {
        return null;
      }
      return new NestedCall(
          nested,
          rights,
          call.getField("overrides_owners").getBoolean(),
          /* isScheduled= */ true,
          execution -> completeCall(catalog, write, call, execution));
    }

    /** Ends a call that has run before, or that cannot run. */
    @Override
    Execution execute(Catalog catalog, Write write, RecordReader reader) {
      byte[] record = reader.read(getKey(write));
      if (record == null) {
        return Execution.NO_CHANGE;
      }
      ValueNode call = ValueNode.decode("call", record);
      boolean isRegistered =
          catalog.getProcedure(call.getField("procedure").getString(), WriteRequest.LATEST_VERSION)
              != null;
      String code = isRegistered ? Execution.FORBIDDEN : WriteValidator.UNKNOWN_PROCEDURE;
      return completeCall(catalog, write, call, Execution.createConflict(code, code, Map.of()));
    }

    /** The write applies even if the call is rejected, since it must delete the call's record. */
    private static Execution completeCall(
        Catalog catalog, Write write, ValueNode call, Execution execution) {
      SequencedMap<RecordKey, byte @Nullable []> effects = new LinkedHashMap<>();
      for (int index = 0; index < execution.getEffectCount(); index++) {
        effects.put(execution.getEffectKey(index), execution.getEffectValue(index));
      }
      effects.put(getKey(write), null);
      Map<String, @Nullable Object> result = new HashMap<>();
      for (String name : List.of("procedure", "args", "site", "principal")) {
        result.put(name, call.getField(name).value());
      }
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
                      REJECTION_CAUSE_CODE,
                      "the scheduled call of " + procedure + " was rejected with " + code,
                      Map.of("procedure", procedure, "code", code))
                  .withReplicaSet(site == null ? Catalog.HEADQUARTERS : site.replicaSet()));
    }

    private static boolean isStoppedByRevocation(Catalog catalog, Caller caller, Write call) {
      ProcedureRecord record = catalog.getProcedure(call);
      return catalog.isRevoked(caller)
          && (record == null || !record.procedure().runsAfterRevocation());
    }

    /**
     * Returns the site of {@code nested}, retired or not, with the write rights that it has lost
     * since {@code call} was scheduled, except for partitions that another replica set now owns.
     */
    private static @Nullable SiteRecord findFormerRights(
        Catalog catalog, Write nested, ValueNode call) {
      SiteRecord site = catalog.getAcceptingOrRetiredSite(nested);
      if (site == null) {
        return null;
      }
      Set<String> partitions = new HashSet<>(site.history().removedWritablePartitions().keySet());
      SiteRecord.decodeNames(call.getField(DENIED_PARTITIONS)).forEach(partitions::remove);
      partitions.addAll(SiteRecord.decodeNames(call.getField(GRANTED_PARTITIONS)));
      partitions.addAll(site.writablePartitions().getNames());
      partitions.removeIf(
          partition -> {
            String owner = catalog.getOwners().findOwner(partition);
            return owner != null && !owner.equals(site.replicaSet());
          });
      return site.withWritablePartitions(new PartitionSet(partitions));
    }

    /**
     * The ids that a call creates derive from its own, and not from the write that runs it, which
     * is another one if the scheduler runs the call again after a restore.
     */
    private static WriteId getNestedId(Write write) {
      String key = getKey(write).getKey();
      return write.hasFeature(WriteFeature.STABLE_SCHEDULED_IDS)
          ? new WriteId("schedule." + key.substring(key.lastIndexOf('/') + 1), 1)
          : NestedCall.getId(write);
    }

    private static RecordKey getKey(Write write) {
      return RecordKey.of(PARTITION, decodeArguments(write).getField("key").getString());
    }
  }
}
