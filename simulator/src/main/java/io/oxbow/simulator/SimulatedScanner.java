package io.oxbow.simulator;

import io.oxbow.api.ErrorCode;
import io.oxbow.checker.Check;
import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.checker.history.Operation;
import io.oxbow.engine.Caller;
import io.oxbow.engine.Role;
import io.oxbow.engine.WriteId;
import io.oxbow.engine.WriteRequest;
import io.oxbow.service.NodeService;
import io.oxbow.service.RecordPage;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.ScanRequest;
import io.oxbow.service.SessionToken;
import io.oxbow.service.View;
import io.oxbow.service.WriteStatus;
import io.oxbow.simulator.SimulatedCluster.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One client session, which writes, reads and collects verdicts, and fails over between nodes.
 *
 * <p>An outbox would hide a lost write. So only a scanner that roams between sites resends whatever
 * a node lacks. The others rely on each acknowledgement as far as it promises, and a lost write
 * then never gets its verdict.
 */
final class SimulatedScanner implements Participant {
  private static final int MAX_PENDING_WRITES = 300;

  private final SimulatedCluster cluster;
  private final Recorder recorder;
  private final RandomGenerator random;
  private final String session;
  private final Caller caller;
  private final ContendedWorkload workload;
  private final RunContext run;
  private final boolean roaming;
  private final int nodeSwitchPercent;
  private final int meanPauseMillis;

  /** Every write of the session; the write with sequence n is at index n - 1. */
  private final List<WriteRequest> writes = new ArrayList<>();

  private String site;
  private int nodeIndex;
  private SessionToken token = SessionToken.EMPTY;
  private long nextSequenceToSend = 1;
  private long acknowledgedSequence;
  private long replicatedSequence;
  private long verdictSequence;
  private long seenCsn;
  private boolean issuing = true;
  private boolean finished;

  SimulatedScanner(RunContext run, String session, String site, boolean roaming) {
    this.run = run;
    this.cluster = run.cluster();
    this.recorder = run.recorder();
    this.random = cluster.getSimulation().getRandom();
    this.session = session;
    this.site = site;
    this.roaming = roaming;
    caller = new Caller("user-" + session, "credential-" + session, Role.SCANNER, Caller.ANY_SITE);
    workload = new ContendedWorkload(random, session);

    if (!roaming) {
      recorder.recordEvent(new HistoryEvent.SessionSite(session, site, false));
    }
    nodeSwitchPercent = random.nextBoolean() ? 2 : 40;
    meanPauseMillis = random.nextInt(20, 150);
    scheduleNextStep();
  }

  /**
   * Stops issuing writes. The scanner goes on until it has every verdict and has read once more.
   */
  @Override
  public void stop() {
    issuing = false;
  }

  @Override
  public boolean isFinished() {
    return finished;
  }

  @Override
  public String toString() {
    return "%s at %s (issued %d, acknowledged %d, replicated %d, verdicts %d, token %s)"
        .formatted(
            session,
            getNodeName(),
            writes.size(),
            acknowledgedSequence,
            replicatedSequence,
            verdictSequence,
            token);
  }

  private void scheduleNextStep() {
    cluster.getSimulation().schedule(random.nextInt(2 * meanPauseMillis), this::runStep);
  }

  private void runStep() {
    if (random.nextInt(100) < nodeSwitchPercent) {
      nodeIndex = random.nextInt(3);
    }
    if (roaming && issuing && random.nextInt(25) == 0) {
      site = SimulatedCluster.SITES.get(random.nextInt(SimulatedCluster.SITES.size()));
      recorder.incrementCount("site_changes");
    }
    int choice = random.nextInt(100);
    if (!issuing && verdictSequence == writes.size()) {
      readRecords();
    } else if (choice < 45) {
      issueWrites();
      sendWrites();
    } else if (choice < 65) {
      listVerdicts();
    } else if (choice < 73 && !writes.isEmpty()) {
      lookUpWrite(random.nextBoolean() ? verdictSequence + 1 : random.nextLong(writes.size()) + 1);
    } else if (choice < 76 && verdictSequence > 0) {
      run.api()
          .checkStatusStaysFinal(
              run.drawSiteNode(site),
              token,
              run.ledger().getContents(new WriteId(session, verdictSequence)).getFirst());
      scheduleNextStep();
    } else if (choice < 79 && acknowledgedSequence > 0 && (roaming || verdictSequence > 0)) {
      // A late duplicate, as from a request that was delayed in the network.
      submitWrites(random.nextLong(roaming ? acknowledgedSequence : verdictSequence) + 1, 1);
    } else {
      readRecords();
    }
  }

  private void issueWrites() {
    int count = random.nextInt(6) == 0 ? random.nextInt(1, 30) : 1;
    while (issuing && count-- > 0 && writes.size() - verdictSequence < MAX_PENDING_WRITES) {
      long sequence = writes.size() + 1L;
      boolean exclusive = !roaming && random.nextInt(3) == 0;
      Operation operation =
          exclusive ? workload.drawExclusiveOperation(getOwnPartition()) : drawSharedOperation();
      List<Long> requires =
          !exclusive && sequence > 1 && random.nextInt(8) == 0
              ? List.of(Math.max(1, sequence - random.nextLong(1, 6)))
              : List.of();
      if (exclusive) {
        run.ledger().markExclusive(new WriteId(session, sequence));
      }
      writes.add(
          WriteRequest.createCall(session, sequence, operation.procedure(), operation.arguments())
              .withRequires(requires)
              .withRejectOnPredictedConflict(
                  exclusive && random.nextBoolean() && OpenFault.LAGGING_NODE.isFixed()));
    }
  }

  /** Shared records never refer to a site's own partition, which other sites may not touch. */
  private Operation drawSharedOperation() {
    String partition = drawPartition();
    String other = drawPartition();
    return workload.drawSharedOperation(
        partition, other.equals(getOwnPartition()) ? partition : other);
  }

  private void sendWrites() {
    nextSequenceToSend = Math.max(nextSequenceToSend, verdictSequence + 1);
    if (nextSequenceToSend > writes.size()) {
      listVerdicts();
    } else {
      submitWrites(nextSequenceToSend, (int) (writes.size() - nextSequenceToSend + 1));
    }
  }

  private void submitWrites(long firstSequence, int count) {
    List<WriteRequest> requests = writes.stream().skip(firstSequence - 1).limit(count).toList();
    long waitMillis = random.nextInt(8) == 0 ? 200 : 0;
    String node = getNodeName();
    RequestContext context = createContext();
    run.api()
        .submitWrites(
            node,
            context,
            requests,
            waitMillis,
            awaitAnswer(
                results -> {
                  for (int index = 0; index < results.size(); index++) {
                    switch (results.get(index)) {
                      case WriteStatus status -> handleAcknowledgement(status);
                      case Refusal refusal -> handleWriteRefusal(refusal);
                    }
                  }
                },
                this::handleWriteRefusal));
  }

  private void handleAcknowledgement(WriteStatus status) {
    long sequence = status.sequence();
    if (!status.isTentative()) {
      handleVerdict(status);
    }

    acknowledgedSequence = Math.max(acknowledgedSequence, sequence);
    replicatedSequence = Math.max(replicatedSequence, status.singleDisk() ? 0 : sequence);
    if (sequence == nextSequenceToSend) {
      nextSequenceToSend++;
    }
  }

  private void handleWriteRefusal(Refusal refusal) {
    if (refusal.code() == ErrorCode.SEQUENCE_GAP) {
      rewindTo(refusal.expectedSequence());
    }
  }

  /** Resends from {@code sequence} on, but not the writes that the site has promised to keep. */
  private void rewindTo(long sequence) {
    long promisedSequence =
        switch (recorder.getLostDiskCount(cluster.getReplicaSet(site))) {
          case 0 -> acknowledgedSequence;
          case 1 -> replicatedSequence;
          default -> 0;
        };
    nextSequenceToSend =
        Math.min(nextSequenceToSend, roaming ? sequence : Math.max(sequence, promisedSequence + 1));
    nodeIndex += roaming ? 0 : random.nextInt(2);
  }

  private void listVerdicts() {
    run.api()
        .listVerdicts(
            getNodeName(),
            createContext(),
            new WriteId(session, verdictSequence),
            random.nextInt(100),
            awaitAnswer(statuses -> statuses.forEach(this::handleVerdict), _ -> {}));
  }

  private void lookUpWrite(long sequence) {
    run.api()
        .getWrite(
            getNodeName(),
            createContext(),
            new WriteId(session, sequence),
            random.nextInt(2) * 100L,
            awaitAnswer(
                status -> {
                  if (!status.isTentative()) {
                    handleVerdict(status);
                  }
                },
                refusal -> {
                  if (refusal.code() == ErrorCode.NOT_FOUND) {
                    rewindTo(sequence);
                  }
                }));
  }

  private void handleVerdict(WriteStatus status) {
    seenCsn = Math.max(seenCsn, status.csn());
    if (status.sequence() == verdictSequence + 1) {
      verdictSequence++;
    }
  }

  private void readRecords() {
    boolean exclusive = !roaming && random.nextBoolean();
    View view = exclusive || random.nextBoolean() ? View.TENTATIVE : drawCommittedView();
    String partition = exclusive ? getOwnPartition() : drawPartition();
    String prefix =
        exclusive
            ? workload.getExclusivePrefix()
            : List.of("stock/sku", "reservation/r", "pallet/", "dock/").get(random.nextInt(4));
    String node = getNodeName();
    RequestContext context = createContext();
    long startMicros = getNowMicros();
    long writtenSequence = acknowledgedSequence;
    long minimumCsn = seenCsn;
    long latestCsn = view == View.LATEST ? recorder.getHighestVerdictCsn() : 0;
    boolean last = !issuing && verdictSequence == writes.size();
    ScanRequest request = new ScanRequest(partition, prefix, null, 10_000, view);
    this.<RecordPage>sendRequest(
        (service, responder) -> service.scanRecords(context, request, responder),
        page -> {
          if (page.csn() < latestCsn) {
            recorder.addViolation(
                Check.COMMIT_IS_DURABLE,
                "a latest read at CSN " + page.csn() + " followed a verdict at " + latestCsn);
          }
          recorder.incrementCount("reads");
          recorder.recordEvent(
              new HistoryEvent.Read(
                  node,
                  view == View.TENTATIVE,
                  partition,
                  prefix,
                  HistoryEvent.Extent.PREFIX,
                  page.csn(),
                  Recorder.toReadRecords(page.records()),
                  new HistoryEvent.SessionContext(
                      session,
                      minimumCsn,
                      writtenSequence,
                      writes.size(),
                      exclusive,
                      startMicros,
                      getNowMicros())));
          seenCsn = Math.max(seenCsn, page.csn());
          finished = last;
        },
        refusal -> {
          // The token may name a write that was on one lost disk only, from which this is the exit.
          if (last
              && refusal.code() == ErrorCode.SESSION_AHEAD
              && SimulatedCluster.SITES.stream()
                  .anyMatch(name -> recorder.getLostDiskCount(name) > 0)) {
            finished = true;
          }
        });
  }

  private <T> void sendRequest(
      BiConsumer<NodeService, Responder<T>> request,
      Consumer<T> onResponse,
      Consumer<Refusal> onRefusal) {
    long timeoutMillis = random.nextInt(10) == 0 ? random.nextInt(1, 5) : random.nextInt(300, 3000);
    cluster.sendRequest(getNodeName(), timeoutMillis, request, awaitAnswer(onResponse, onRefusal));
  }

  private <T> Consumer<Answer<T>> awaitAnswer(Consumer<T> onResponse, Consumer<Refusal> onRefusal) {
    return answer -> {
      if (answer.value() != null) {
        token = answer.token();
        onResponse.accept(answer.value());
      } else {
        if (answer.refusal() != null) {
          onRefusal.accept(answer.refusal());
        }
        nodeIndex++;
      }
      if (!finished) {
        scheduleNextStep();
      }
    };
  }

  private View drawCommittedView() {
    return random.nextInt(4) == 0 ? View.LATEST : View.COMMITTED;
  }

  private String drawPartition() {
    int choice = random.nextInt(100);
    if (choice == 0) {
      return SimulatedCluster.OPTIONAL_PARTITION;
    }
    return roaming || choice < 60 ? SimulatedCluster.SHARED_PARTITION : getOwnPartition();
  }

  private String getOwnPartition() {
    return cluster.getReplicaSet(site);
  }

  private String getNodeName() {
    return SimulatedCluster.getNodeNames(site).get(nodeIndex % 3);
  }

  private RequestContext createContext() {
    return new RequestContext(caller, token);
  }

  private long getNowMicros() {
    return cluster.getSimulation().getNowNanos() / 1000;
  }
}
