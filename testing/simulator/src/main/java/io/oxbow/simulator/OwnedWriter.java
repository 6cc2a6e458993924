package io.oxbow.simulator;

import io.oxbow.api.ErrorCode;
import io.oxbow.checker.Check;
import io.oxbow.checker.history.Operation;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks {@code OwnedOutcomeStands}. A replica set's only writer of its <em>depot</em>, a partition
 * that it comes to own, mixes writes there with writes to a pool that all sets share, while
 * headquarters tries to take the depot's stock. One session orders all of the set's own writes, so
 * every prediction of site scope must equal its verdict.
 *
 * <p>A second writer claims pallets of the depot that headquarters recalls. It uses one node, since
 * copies of a write at two nodes differ if only one node has learned of a recall.
 */
final class OwnedWriter implements Participant {
  static final String POOL_PARTITION = "pool";

  private static final int MAX_PAUSE_MILLIS = 150;
  private static final int MAX_PENDING_COUNT = 30;
  private static final int MAX_OWNER_DELAY_MILLIS = 2000;

  private record PendingWrite(WriteRequest request, List<Prediction> predictions) {}

  /** {@code excessLossCount} is that of the replica set when the request was sent. */
  private record Prediction(WriteStatus status, int excessLossCount) {}

  private final RunContext run;
  private final String site;
  private final String depot;
  private final String session;

  /** The node of the second writer. Null for the first, which uses all nodes. */
  private final @Nullable String pinnedNode;

  private final RequestContext context;
  private final NavigableMap<Long, PendingWrite> pendingWrites = new TreeMap<>();
  private long lastSequence;
  private boolean isStopped;

  private OwnedWriter(RunContext run, String replicaSet, @Nullable String pinnedNode) {
    this.run = run;
    this.pinnedNode = pinnedNode;
    site = replicaSet;
    depot = getDepotPartition(replicaSet);
    session = pinnedNode == null ? depot : "recalled-" + depot;
    context = new RequestContext(RunContext.createCaller(depot), SessionToken.EMPTY);
    sendPendingWrites();
  }

  static List<OwnedWriter> startWriters(RunContext run, Administrator administrator) {
    run.scheduleTask(
        run.getRandom().nextInt(MAX_OWNER_DELAY_MILLIS), () -> administrator.assignOwners(_ -> {}));
    return SimulatedCluster.SITES.stream()
        .map(run.cluster()::getReplicaSet)
        .distinct()
        .flatMap(
            replicaSet ->
                Stream.of(
                    new OwnedWriter(run, replicaSet, null),
                    new OwnedWriter(run, replicaSet, run.drawSiteNode(replicaSet))))
        .toList();
  }

  static String getDepotPartition(String replicaSet) {
    return "depot-" + replicaSet;
  }

  static String drawRecalledId(RandomGenerator random) {
    return "recalled-" + random.nextInt(3);
  }

  @Override
  public void stop() {
    isStopped = true;
  }

  @Override
  public boolean isFinished() {
    return pendingWrites.isEmpty();
  }

  @Override
  public String toString() {
    return "the writer " + session + " with sequences " + pendingWrites.keySet();
  }

  /** A repeated write gets its current prediction, or its verdict. */
  private void sendPendingWrites() {
    if (!isStopped && pendingWrites.size() < MAX_PENDING_COUNT) {
      addWrite();
      if (pinnedNode == null) {
        sendHeadquartersWrite();
      }
    }
    if (pendingWrites.isEmpty()) {
      return;
    }
    List<PendingWrite> sent = List.copyOf(pendingWrites.values());
    int excessLossCount = run.recorder().getExcessLossCount(site);
    List<WriteSubmission> submissions =
        sent.stream().map(write -> new WriteSubmission(write.request())).toList();
    run.cluster()
        .<List<WriteResult>>sendRequest(
            pinnedNode == null ? run.drawSiteNode(site) : pinnedNode,
            WriteApi.TIMEOUT_MILLIS,
            (service, responder) -> service.submitWrites(context, submissions, 0, responder),
            answer -> {
              List<WriteResult> results = answer.value();
              for (int index = 0; results != null && index < results.size(); index++) {
                recordResult(sent.get(index), results.get(index), excessLossCount);
              }
              run.scheduleTask(run.getRandom().nextInt(MAX_PAUSE_MILLIS), this::sendPendingWrites);
            });
  }

  private void addWrite() {
    Operation operation = pinnedNode == null ? drawOperation() : drawClaimOperation();
    WriteRequest request =
        WriteRequest.createCall(
            session, ++lastSequence, operation.procedure(), operation.arguments());
    if (lastSequence > 1 && run.getRandom().nextInt(5) == 0) {
      request = request.withRequires(List.of(lastSequence - 1));
    }
    pendingWrites.put(lastSequence, new PendingWrite(request, new ArrayList<>()));
  }

  private Operation drawClaimOperation() {
    RandomGenerator random = run.getRandom();
    String id = drawRecalledId(random);
    return switch (random.nextInt(5)) {
      case 0 ->
          ContendedWorkload.create("create_pallet", depot, "pallet_id", id, "location", "bay");
      case 1, 2 ->
          ContendedWorkload.create("release_pallet", depot, "pallet_id", id, "holder", "x");
      default ->
          ContendedWorkload.create(
              "claim_pallet",
              depot,
              "pallet_id",
              id,
              "holder",
              "x",
              "alternatives",
              List.of(drawRecalledId(random)));
    };
  }

  private Operation drawOperation() {
    RandomGenerator random = run.getRandom();
    String partition = random.nextInt(3) == 0 ? POOL_PARTITION : depot;
    String sku = "sku-" + random.nextInt(2);
    String id = "id-" + random.nextInt(3);
    long quantity = random.nextLong(1, 4);
    return switch (random.nextInt(10)) {
      case 0, 1 ->
          ContendedWorkload.create("receive_stock", partition, "sku", sku, "quantity", quantity);
      case 2, 3 ->
          ContendedWorkload.create(
              "reserve_stock",
              partition,
              "sku",
              sku,
              "reservation_id",
              depot + lastSequence,
              "quantity",
              quantity,
              "min_quantity",
              1L);
      case 4 ->
          ContendedWorkload.create(
              "reserve_order",
              depot,
              "reservation_id",
              depot + lastSequence,
              "lines",
              List.of(
                  Map.of("partition", partition, "sku", sku, "quantity", quantity),
                  Map.of("sku", "sku-0", "quantity", 1L)));
      case 5 ->
          ContendedWorkload.create(
              "transfer_stock", POOL_PARTITION, "sku", sku, "quantity", 1L, "to_partition", depot);
      case 6 ->
          ContendedWorkload.create("create_pallet", partition, "pallet_id", id, "location", "bay");
      case 7 ->
          ContendedWorkload.create(
              "move_pallet",
              partition,
              "pallet_id",
              id,
              "from",
              "bay",
              "to",
              "bay",
              "to_partition",
              partition.equals(depot) ? POOL_PARTITION : depot);
      default ->
          ContendedWorkload.create(
              random.nextBoolean() ? "claim_pallet" : "release_pallet",
              depot,
              "pallet_id",
              id,
              "holder",
              "x");
    };
  }

  private void sendHeadquartersWrite() {
    String writeSession = Catalog.HEADQUARTERS + "-" + depot + "-" + lastSequence;
    Operation operation =
        ContendedWorkload.create(
            "reserve_stock",
            run.getRandom().nextBoolean() ? depot : POOL_PARTITION,
            "sku",
            "sku-" + run.getRandom().nextInt(2),
            "quantity",
            1L,
            "reservation_id",
            writeSession);
    WriteSubmission submission =
        new WriteSubmission(
            WriteRequest.createCall(writeSession, 1, operation.procedure(), operation.arguments()));
    run.cluster()
        .<List<WriteResult>>sendRequest(
            run.drawElement(run.cluster().getMemberNames()),
            WriteApi.TIMEOUT_MILLIS,
            (service, responder) ->
                service.submitWrites(context, List.of(submission), 0, responder),
            _ -> {});
  }

  private void recordResult(PendingWrite write, WriteResult result, int excessLossCount) {
    if (result instanceof WriteStatus status && status.isTentative()) {
      // A write on a single disk may be lost with it, and be predicted again after a recall.
      if (pinnedNode == null || !status.singleDisk()) {
        write.predictions().add(new Prediction(status, excessLossCount));
      }
    } else if (result instanceof WriteStatus verdict) {
      pendingWrites.remove(verdict.sequence());
      for (Prediction prediction : write.predictions()) {
        // So may a replicated write, if its site then loses several disks at once.
        if (pinnedNode == null
            || prediction.excessLossCount() == run.recorder().getExcessLossCount(site)) {
          checkPrediction(write, prediction.status(), verdict);
        }
      }
    } else if (((Refusal) result).code() == ErrorCode.EXPIRED) {
      pendingWrites.remove(write.request().sequence());
    }
  }

  private void checkPrediction(PendingWrite write, WriteStatus prediction, WriteStatus verdict) {
    boolean isChanged =
        prediction.outcome() != verdict.outcome()
            || (verdict.outcome() != Outcome.CONFLICT
                && !Arrays.equals(prediction.detail(), verdict.detail()));
    if (!prediction.hasSiteScope()) {
      if (isChanged) {
        run.recorder().incrementCount("changed_fleet_scope_verdicts");
      }
      return;
    }
    run.recorder().incrementCount("site_scope_verdicts");
    if (isChanged) {
      run.recorder()
          .addViolation(
              Check.OWNED_OUTCOME_STANDS,
              "%s, write %d of %s, was predicted with site scope as %s %s, and decided as %s %s"
                  .formatted(
                      write.request().procedure(),
                      verdict.sequence(),
                      session,
                      prediction.outcome(),
                      Recorder.getDetail(prediction),
                      verdict.outcome(),
                      Recorder.getDetail(verdict)));
    }
  }
}
