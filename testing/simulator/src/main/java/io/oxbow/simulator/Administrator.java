package io.oxbow.simulator;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.freight.FreightPack;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/** Sends the catalog's writes to the commit group, each until it has committed. */
final class Administrator {
  static final Caller CALLER = new Caller("admin", "admin-1", Role.ADMIN, Caller.ANY_SITE);

  private static final String SESSION = FreightPack.getRegistrationRequests().getFirst().session();

  static final SessionKey SESSION_KEY = SessionKey.of(CALLER.principal(), SESSION);

  private final SimulatedCluster cluster;
  private final ArrayDeque<WriteRequest> outbox = new ArrayDeque<>();
  private final Map<Long, LongConsumer> callbacksBySequence = new HashMap<>();
  private final Map<String, Boolean> holdsOptionalPartitionBySet = new HashMap<>();
  private final Map<String, List<String>> extraPartitionsBySet = new HashMap<>();
  private long lastSequence = FreightPack.getRegistrationRequests().size();
  private final Map<Long, WriteStatus> auditedVerdicts = new HashMap<>();
  private long lastCsn;
  private boolean hasDepots;
  private boolean hasOwners;

  /** Starts to register the freight procedures. */
  Administrator(SimulatedCluster cluster) {
    this.cluster = cluster;
    outbox.addAll(FreightPack.getRegistrationRequests());
    sendOutbox();
  }

  boolean isIdle() {
    return outbox.isEmpty();
  }

  long getFirstPendingSequence() {
    return outbox.getFirst().sequence();
  }

  /** Keeps {@code verdict} for the case that it expires before a retry reaches the commit group. */
  void recordAuditedVerdict(WriteStatus verdict) {
    auditedVerdicts.put(verdict.sequence(), verdict);
  }

  long getLastCsn() {
    return lastCsn;
  }

  void putSite(String site, boolean holdsOptionalPartition) {
    holdsOptionalPartitionBySet.put(cluster.getReplicaSet(site), holdsOptionalPartition);
    putSite(site);
  }

  /** Registers the site's present nodes, and keeps its partitions. */
  void putSite(String site) {
    submitCall("put_site", describeSite(site), _ -> {});
  }

  /** Applies a topology in which {@code replicaSet} also holds and writes {@code partitions}. */
  void setExtraPartitions(String replicaSet, List<String> partitions, LongConsumer onCommitted) {
    extraPartitionsBySet.put(replicaSet, partitions);
    applyTopology(onCommitted);
  }

  private void applyTopology(LongConsumer onCommitted) {
    // The catalog's revision never exceeds the sequence, so the topology is not stale.
    submitCall(
        "apply_topology",
        Map.of(
            "revision",
            lastSequence + 1,
            "hosts",
            Map.of(),
            "sites",
            SimulatedCluster.SITES.stream().map(this::describeSite).toList()),
        onCommitted);
  }

  /** Gives each site that is put from now on the partitions of {@link OwnedWriter}. */
  void addDepots() {
    hasDepots = true;
  }

  /** Makes each replica set the owner of its depot. */
  void assignOwners(LongConsumer onCommitted) {
    hasOwners = true;
    applyTopology(onCommitted);
  }

  /** Queues a call. {@code onCommitted} gets its CSN. */
  void submitCall(String procedure, Map<String, ?> arguments, LongConsumer onCommitted) {
    outbox.add(WriteRequest.createCall(SESSION, ++lastSequence, procedure, arguments));
    callbacksBySequence.put(lastSequence, onCommitted);
    if (outbox.size() == 1) {
      sendOutbox();
    }
  }

  private Map<String, Object> describeSite(String site) {
    String replicaSet = cluster.getReplicaSet(site);
    List<String> partitions =
        new ArrayList<>(extraPartitionsBySet.getOrDefault(replicaSet, List.of()));
    String depot = OwnedWriter.getDepotPartition(replicaSet);
    if (hasDepots) {
      partitions.addAll(List.of(depot, OwnedWriter.POOL_PARTITION));
    }
    Map<String, Object> arguments =
        new HashMap<>(
            cluster.describeSite(
                site, holdsOptionalPartitionBySet.getOrDefault(replicaSet, false), partitions));
    arguments.put("owned_partitions", hasOwners ? List.of(depot) : List.of());
    return arguments;
  }

  private void sendOutbox() {
    List<WriteSubmission> submissions = outbox.stream().map(WriteSubmission::new).toList();
    List<String> names = cluster.getMemberNames();
    cluster.<List<WriteResult>>sendRequest(
        names.get(cluster.getSimulation().getRandom().nextInt(names.size())),
        2000,
        (service, responder) ->
            service.submitWrites(
                new RequestContext(CALLER, SessionToken.EMPTY), submissions, 0, responder),
        answer -> {
          for (WriteResult result :
              answer.value() == null ? List.<WriteResult>of() : answer.value()) {
            boolean hasExpired =
                result instanceof Refusal refusal && refusal.code() == ErrorCode.EXPIRED;
            WriteResult known =
                hasExpired ? auditedVerdicts.get(outbox.getFirst().sequence()) : result;
            if (known instanceof WriteStatus status
                && status.sequence() == outbox.getFirst().sequence()) {
              if (status.isTentative() || status.isRejected()) {
                throw new IllegalStateException(outbox.getFirst() + " did not commit: " + status);
              }
              lastCsn = status.csn();
              outbox.removeFirst();
              callbacksBySequence.getOrDefault(status.sequence(), _ -> {}).accept(lastCsn);
            }
          }
          if (!outbox.isEmpty()) {
            cluster.getSimulation().schedule(50, this::sendOutbox);
          }
        });
  }
}
