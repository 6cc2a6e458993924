package io.oxbow.simulator;

import io.oxbow.api.ApiJson;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReply;
import io.oxbow.checker.Check;
import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.checker.history.Operation;
import io.oxbow.client.core.BearerCredential;
import io.oxbow.client.core.BlockedDependencyException;
import io.oxbow.client.core.Failure;
import io.oxbow.client.core.MemoryLog;
import io.oxbow.client.core.MemoryOutbox;
import io.oxbow.client.core.NodePool;
import io.oxbow.client.core.SessionCore;
import io.oxbow.client.core.SessionObserver;
import io.oxbow.client.core.SigningRecord;
import io.oxbow.client.core.StoredWrite;
import io.oxbow.client.core.Worker;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.WriteId;
import io.oxbow.service.SessionToken;
import io.oxbow.simulator.OperationAudit.Submission;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One process of a scanner application on the Java client's core, from the opening of its outbox to
 * its end. It only submits and reads: ids, retries, failover and tokens are the client's.
 */
final class SimulatedScanner implements SessionObserver {
  private static final int MAX_PENDING_WRITES = 200;

  /** An outbox, and the submission behind each of its writes, by principal and sequence. */
  record Storage(
      MemoryOutbox outbox, MemoryLog<SigningRecord> signing, Map<String, Submission> submissions) {
    Storage() {
      this(new MemoryOutbox(), new MemoryLog<>(), new LinkedHashMap<>());
    }

    Storage copy() {
      submissions.values().forEach(submission -> submission.isCopied = true);
      return new Storage(outbox.copy(), signing.copy(), new LinkedHashMap<>(submissions));
    }

    void erase() {
      submissions.values().forEach(submission -> submission.isErased = true);
    }
  }

  /**
   * How the process is started.
   *
   * @param name the session name, which every process and clone of a device uses
   * @param isRoaming whether the device ever changes its site
   */
  record Launch(String name, String principal, String site, boolean isRoaming, Storage storage) {}

  private final RunContext run;
  private final RandomGenerator random;
  private final OperationAudit audit;
  private final Launch launch;
  private final SimulatedTransport transport;
  private final SessionCore core;
  private final ScannerReads reads;
  private final int meanPauseMillis;
  private final boolean setsFollowReads;
  private final Set<String> sessionNames = new HashSet<>();
  private ContendedWorkload workload;
  private boolean issuing = true;

  SimulatedScanner(RunContext run, OperationAudit audit, Launch launch) {
    this.run = run;
    this.random = run.getRandom();
    this.audit = audit;
    this.launch = launch;
    List<String> nodeNames = new ArrayList<>(SimulatedCluster.getNodeNames(launch.site()));
    Collections.rotate(nodeNames, random.nextInt(nodeNames.size()));
    transport = new SimulatedTransport(run, nodeNames);
    NodePool pool =
        new NodePool(
            nodeNames,
            transport,
            transport,
            () -> new BearerCredential(launch.principal(), launch.principal()),
            NodePool.DEFAULT_FAILOVER_TIMEOUT,
            NodePool.DEFAULT_REQUEST_TIMEOUT);
    workload = createWorkload(random);
    reads =
        new ScannerReads(
            run,
            pool,
            nodeNames,
            RecordKey.of(getExclusivePartition(), workload.getExclusivePrefix()));
    meanPauseMillis = random.nextInt(30, 150);
    setsFollowReads = random.nextInt(3) == 0;
    try {
      core =
          SessionCore.open(launch.name(), launch.storage().outbox(), pool, random::nextLong, this);
      core.startSigning(launch.storage().signing(), Worker.DIRECT);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    scheduleNextStep();
  }

  void stopIssuing() {
    issuing = false;
  }

  /** Ends the process, either in an orderly way or by a crash. */
  void close() {
    checkDeliveries();
    transport.close();
    try {
      if (random.nextBoolean()) {
        core.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  List<SessionCore.Entry> listPendingWrites() {
    return core.listPendingWrites();
  }

  /** Reads once. {@code onEnd} learns whether a node served the read. */
  void readRecords(Consumer<Boolean> onEnd) {
    reads.readRecords(drawPartition(), onEnd);
  }

  SessionToken getSessionToken() {
    return reads.getSessionToken();
  }

  /** Lets a write go on that follows the read of a lost write. */
  void dropReadGuarantees() {
    for (SessionCore.Entry entry : core.listPendingWrites()) {
      getSubmission(entry.write()).followedIds = List.of();
      run.ledger()
          .markGuaranteesDropped(new WriteId(entry.write().session(), entry.write().sequence()));
    }
    reads.dropReadGuarantees();
  }

  @Override
  public void onAcknowledged(StoredWrite write, WriteReply reply) {
    getSubmission(write).isAcknowledged = true;
    reads.recordAcknowledgement(write);
  }

  @Override
  public void onPredictionChanged(StoredWrite write, WriteReply prediction) {
    run.recorder().incrementCount("changed_predictions");
  }

  @Override
  public void onVerdict(StoredWrite write, WriteReply verdict) {
    audit.recordVerdict(getSubmission(write), verdict);
    reads.recordVerdict(write, Objects.requireNonNull(verdict.csn()));
    core.confirmDelivery(write);
  }

  @Override
  public void onRefusal(StoredWrite write, Problem problem) {
    audit.recordRefusal(getSubmission(write), problem);
    run.ledger().recordSkip(new WriteId(write.session(), write.sequence()));
    core.confirmDelivery(write);
  }

  /** No scanner abandons a write, so this one has run, and its verdict has expired. */
  @Override
  public void onOutcomeUnknown(StoredWrite write, Problem problem) {
    getSubmission(write).hasVerdict = true;
    run.recorder().incrementCount("unknown_outcomes");
    core.confirmDelivery(write);
  }

  /** Behind a blocked write, the client starts a session that is not ordered after the old one. */
  @Override
  public void onError(Failure failure) {
    Problem problem = failure.problem();
    if (problem != null && problem.hasCode(ErrorCode.FORBIDDEN)) {
      run.recorder().incrementCount("blocked_writes");
      workload = createWorkload(random);
      reads.startSession(RecordKey.of(getExclusivePartition(), workload.getExclusivePrefix()));
    }
  }

  @Override
  public void onWritesFinished() {
    Set<String> pendingKeys = new HashSet<>();
    core.listPendingWrites().forEach(entry -> pendingKeys.add(getKey(entry.write())));
    launch.storage().submissions().keySet().retainAll(pendingKeys);
  }

  /** The ledger checks that each write that some node has accepted gets its verdict. */
  private void checkDeliveries() {
    for (SessionCore.Entry entry : core.listPendingWrites()) {
      WriteId id = new WriteId(entry.write().session(), entry.write().sequence());
      if (entry.isAcknowledged() && !getSubmission(entry.write()).isAcknowledged) {
        run.recorder().incrementCount("signed_deliveries");
        if (!run.api().isHeld(entry.write().principal(), id)) {
          run.recorder()
              .addViolation(
                  Check.SIGNED_DELIVERY, id + " counts as delivered, but no node has accepted it");
        }
      }
    }
  }

  private void scheduleNextStep() {
    transport.scheduleTask(
        TimeUnit.MILLISECONDS.toNanos(random.nextInt(2 * meanPauseMillis)), this::runStep);
  }

  private void runStep() {
    if (!issuing) {
      return;
    }
    int choice = random.nextInt(100);
    if (choice < 55) {
      submitOperations();
    } else if (choice < 65) {
      reads.checkLastVerdict();
    } else if (setsFollowReads && choice < 80 && !reads.isReading()) {
      reads.readGatewayWrites(getOwnPartition());
    } else if (!reads.isReading()) {
      readRecords(_ -> {});
    }
    scheduleNextStep();
  }

  private void submitOperations() {
    int count = random.nextInt(10) == 0 ? random.nextInt(1, 30) : 1;
    boolean isHotKeyBatch = run.hasHotKey() && random.nextInt(5) > 0;
    while (count-- > 0 && core.getPendingCount() < MAX_PENDING_WRITES) {
      if (audit.drawInvalidCall()) {
        submitOperation(OperationAudit.INVALID_CALL, List.of(), /* isBinding= */ false);
      }
      if (isHotKeyBatch) {
        submitOperation(workload.drawHotKeyOperation(), List.of(), /* isBinding= */ false);
        continue;
      }
      long sequence = core.getNextSequence();
      int choice = random.nextInt(100);
      // Once its verdict has expired, a write can show twice at a second site.
      if (choice < 30 && !(launch.isRoaming() && run.ledger().hasShortRetention())) {
        StoredWrite write =
            submitOperation(
                workload.drawExclusiveOperation(getExclusivePartition()),
                List.of(),
                /* isBinding= */ random.nextBoolean());
        run.ledger().markExclusive(new WriteId(write.session(), write.sequence()));
      } else if (choice < 45) {
        submitOperation(
            audit.drawReceipt(launch.name(), drawPartition()), List.of(), /* isBinding= */ false);
      } else {
        try {
          submitOperation(
              drawSharedOperation(),
              sequence > 1 && random.nextInt(8) == 0
                  ? List.of(Math.max(1, sequence - random.nextLong(1, 6)))
                  : List.of(),
              /* isBinding= */ false);
        } catch (BlockedDependencyException e) {
          run.recorder().incrementCount("blocked_dependencies");
        }
      }
    }
  }

  private StoredWrite submitOperation(Operation operation, List<Long> requires, boolean isBinding) {
    boolean followsReads = setsFollowReads && random.nextInt(4) == 0;
    WriteBody body =
        new WriteBody(
            null,
            null,
            operation.procedure(),
            ApiJson.MAPPER.valueToTree(operation.arguments()),
            requires,
            isBinding ? "reject" : "submit",
            null,
            null,
            followsReads ? true : null);
    try {
      StoredWrite write = core.submitWrites(List.of(body)).getFirst();
      Submission submission = audit.recordSubmission(operation);
      submission.followedIds = followsReads ? reads.getSeenTentativeIds() : List.of();
      launch.storage().submissions().put(getKey(write), submission);
      reads.recordSubmission(write);
      if (!launch.isRoaming() && sessionNames.add(write.session())) {
        run.recorder()
            .recordEvent(new HistoryEvent.SessionSite(write.session(), launch.site(), false));
      }
      return write;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Shared records never refer to a site's own partition, which other sites may not touch. */
  private Operation drawSharedOperation() {
    if (random.nextInt(5) == 0) {
      return workload.drawHandoverOperation(
          getOwnPartition(),
          SimulatedCluster.SITES.stream().map(run.cluster()::getReplicaSet).toList());
    }
    String partition = drawPartition();
    String other = drawPartition();
    return workload.drawSharedOperation(
        partition, other.equals(getOwnPartition()) ? partition : other);
  }

  private String drawPartition() {
    int choice = random.nextInt(100);
    if (choice == 0) {
      return SimulatedCluster.OPTIONAL_PARTITION;
    }
    return choice < 60 ? SimulatedCluster.SHARED_PARTITION : getOwnPartition();
  }

  /** Every site must accept the exclusive writes, or a skip could change their order. */
  private String getExclusivePartition() {
    return launch.isRoaming() ? SimulatedCluster.SHARED_PARTITION : getOwnPartition();
  }

  private String getOwnPartition() {
    return run.cluster().getReplicaSet(launch.site());
  }

  private Submission getSubmission(StoredWrite write) {
    return Objects.requireNonNull(launch.storage().submissions().get(getKey(write)));
  }

  private static String getKey(StoredWrite write) {
    return write.principal() + "/" + write.sequence();
  }

  private static ContendedWorkload createWorkload(RandomGenerator random) {
    return new ContendedWorkload(random, Long.toString(random.nextLong(1L << 40), 36));
  }
}
