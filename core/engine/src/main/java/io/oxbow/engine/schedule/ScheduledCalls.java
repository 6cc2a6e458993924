package io.oxbow.engine.schedule;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.ProcedureRecord;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  public static final String RUN_PROCEDURE = "_run_scheduled";

  /** The field of a call's record for {@link #listDeniedPartitions}; absent if there are none. */
  public static final String DENIED_PARTITIONS = "denied_partitions";

  /** The field of a call's record for {@link #listGrantedPartitions}; absent if there are none. */
  public static final String GRANTED_PARTITIONS = "granted_partitions";

  /** The field of a call's record that {@link #markLoaded} adds. */
  public static final String LOADED_PARTITION = "loaded_partition";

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

    /** Returns the key of the call under {@code callKey} once it has this deadline. */
    public RecordKey moveKey(RecordKey callKey) {
      String name = callKey.getKey();
      return RecordKey.of(
          PARTITION, createStartKey().getKey() + name.substring(name.lastIndexOf('/')));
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
  public record Request(
      String procedure, byte[] args, long dueMillis, @Nullable String replicaSet) {}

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

  /** Returns the request that runs the call under {@code key}, unless it has already run. */
  public static WriteRequest createRunRequest(String session, long sequence, RecordKey key) {
    return WriteRequest.createCall(session, sequence, RUN_PROCEDURE, Map.of("key", key.getKey()));
  }

  /** Returns the key of the call that {@code run} names. */
  public static RecordKey getCallKey(Write run) {
    return RecordKey.of(
        PARTITION, ValueNode.decode("args", run.getArgs()).getField("key").getString());
  }

  /** Returns whether {@code write} is the commit group's own, and runs a scheduled call. */
  public static boolean isScheduledRun(Write write) {
    return write.getProcedureVersion() == 0
        && write.getProcedure().equals(RUN_PROCEDURE)
        && write.getSite().equals(Catalog.HEADQUARTERS);
  }

  /**
   * Returns {@code write}, or if it runs a scheduled call, a copy with the call's present key. No
   * seal advances during a resubmission, so each call that was scheduled again waits for the round
   * that its replica set's seal has last been asked for.
   */
  public static Write resolveScheduledCall(Write write, RecordReader reader) {
    if (!isScheduledRun(write)
        || !(Values.toJava(write.getArgs()) instanceof Map<?, ?> arguments)
        || !(arguments.get("key") instanceof String key)) {
      return write;
    }
    String[] parts = key.split("/", -1);
    if (parts.length != 3
        || parts[0].equals(CLOCK_QUEUE)
        || reader.read(RecordKey.of(PARTITION, key)) != null) {
      return write;
    }
    long round = Seal.readFrom(reader, parts[0]).requestedRound();
    RecordKey presentKey =
        RecordKey.of(PARTITION, "%s/%016x/%s".formatted(parts[0], round, parts[2]));
    SessionKey session = write.getSessionKey();
    return Write.create(
        createRunRequest(session.getSession(), write.getSequence(), presentKey)
            .withCsns(write.getAcceptedCsn(), 0),
        new Caller(
            session.getPrincipal(), write.getCredentialId(), write.getRole(), write.getSite()),
        write.getSite(),
        write.getAcceptTimeMillis(),
        Math.max(write.getFormatVersion(), Write.MEMBER_FORMAT_VERSION));
  }

  /** Returns the queue of the call of {@code run}. */
  public static String getQueue(Write run) {
    return Deadline.fromKey(getCallKey(run)).queue();
  }

  /** {@code result} is that of a write that ran a scheduled call. */
  public static boolean isForbiddenCall(byte @Nullable [] result) {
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
  public static Execution addCalls(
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

  public static boolean runsWithFormerRights(Catalog catalog, String procedure) {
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
}
