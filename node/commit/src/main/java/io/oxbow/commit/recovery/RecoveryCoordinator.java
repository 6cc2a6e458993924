package io.oxbow.commit.recovery;

import io.oxbow.commit.admission.Admission;
import io.oxbow.commit.execution.CommandResult;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.RecoveryRecords;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.Histories;
import io.oxbow.engine.RecordKey;
import io.oxbow.engine.RestoreRecord;
import io.oxbow.engine.SiteRecord;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.NodeReport;
import io.oxbow.replication.wire.RecoveryStep;
import io.oxbow.replication.wire.ReportChunk;
import io.oxbow.replication.wire.ReportedWrite;
import io.oxbow.replication.wire.ReportedWrites;
import io.oxbow.replication.wire.StagedChunk;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Invariants;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives a recovery for one term, in rounds. A round stages reports until the nodes that it expects
 * have reported or its timeout has passed, and then replays all staged writes in their old order.
 * The first round expects every node, and authorizes the history. Later ones serve the nodes that
 * were unreachable, and expect only their replica sets. All progress is in the replicated state, so
 * the next leader continues. Owned by the main loop.
 */
final class RecoveryCoordinator {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryCoordinator.class);

  /** Each has one chunk in flight, so this bounds the leader's memory. */
  private static final int MAX_CONCURRENT_REPORTS = 64;

  /** How long a late report waits for those of its replica set's other nodes. */
  private static final long LATE_ROUND_TIMEOUT_MILLIS = 8000;

  private static final int REPLAY_STEP_BYTES = 1 << 20;
  private static final int MIN_REPLAY_STEP_WRITES = 4;

  /** LOADING leads to the other two, which alternate. */
  private enum Phase {
    LOADING,
    COLLECTING,
    REPLAYING
  }

  private final EventLoop loop;
  private final CommitState state;
  private final Executor readers;
  private final Admission admission;
  private final long term;
  private final RecoveryRecords keys;
  private final Map<String, Long> reportedCsnsByNode = new HashMap<>();
  private final Set<String> unreplayedNodes = new HashSet<>();

  /** After the round's timeout these get no further attempt, so that the round ends. */
  private final Set<String> requestedNodes = new HashSet<>();

  private Phase phase = Phase.LOADING;
  private long roundMillis;
  private int stagingCount;

  RecoveryCoordinator(
      EventLoop loop, CommitState state, Executor readers, Admission admission, int generation) {
    this.loop = loop;
    this.state = state;
    this.readers = readers;
    this.admission = admission;
    term = admission.getLeaderTerm();
    keys = new RecoveryRecords(generation);
    // Once this step has run, so have those of all earlier leaders.
    submitStep(RecoveryStep.newBuilder(), 0, _ -> loadReports());
  }

  long getTerm() {
    return term;
  }

  void stageChunk(ReportLink link, ReportChunk chunk) {
    StagedChunk staged = link.receiveChunk(chunk);
    stagingCount++;
    submitStep(
        RecoveryStep.newBuilder().setStage(staged),
        chunk.getRawBytes(),
        status -> {
          stagingCount--;
          if (status == CommandResult.Status.SKIPPED) {
            link.rejectChunk();
            return;
          }
          if (chunk.getLast()) {
            reportedCsnsByNode.put(link.getNodeName(), link.getOfferedCsn());
            unreplayedNodes.add(link.getNodeName());
          }
          link.acknowledgeChunk(chunk.getLast());
        });
  }

  void handleTick(RestoreRecord restore, Collection<ReportLink> links) {
    if (phase != Phase.COLLECTING) {
      return;
    }
    Catalog catalog = state.getApplied().catalog();
    boolean isRoundOpen = !restore.authorized() || !unreplayedNodes.isEmpty();
    roundMillis = isRoundOpen ? roundMillis + RecoveryServer.TICK_MILLIS : 0;
    boolean hasTimedOut =
        roundMillis
            > (restore.authorized()
                ? LATE_ROUND_TIMEOUT_MILLIS
                : 1000 * restore.recoveryTimeoutSeconds());
    long reportingCount = links.stream().filter(ReportLink::isReporting).count();
    for (ReportLink link : links) {
      link.handleTick(RecoveryServer.TICK_MILLIS);
      String nodeName = link.getNodeName();
      if (!link.isWaiting()) {
        continue;
      }
      if (Objects.equals(reportedCsnsByNode.get(nodeName), link.getOfferedCsn())) {
        // No node is offered the history before the first round has been replayed.
        if (!restore.authorized() || !unreplayedNodes.contains(nodeName)) {
          link.release(restore, state.getApplied().csn());
        }
      } else if (reportingCount < MAX_CONCURRENT_REPORTS
          && (requestedNodes.add(nodeName) || !hasTimedOut)) {
        reportingCount++;
        link.requestReport(catalog.getRestores());
      }
    }
    if (isRoundOpen
        && reportingCount + stagingCount == 0
        && (hasTimedOut || haveExpectedNodesReported(catalog, restore.authorized()))) {
      LOG.info("replaying the reports of {} site nodes", unreplayedNodes.size());
      phase = Phase.REPLAYING;
      replayAfter(List.of());
    }
  }

  private boolean haveExpectedNodesReported(Catalog catalog, boolean isLateRound) {
    Set<String> lateSets = new HashSet<>();
    for (SiteRecord site : catalog.getSites()) {
      if (site.nodes().stream().anyMatch(unreplayedNodes::contains)) {
        lateSets.add(site.replicaSet());
      }
    }
    // Release 0.1.0 registered a site without its nodes, so only the timeout ends the wait for it.
    return catalog.getSites().stream()
        .filter(
            site -> !isLateRound || site.nodes().isEmpty() || lateSets.contains(site.replicaSet()))
        .allMatch(
            site ->
                !site.nodes().isEmpty() && reportedCsnsByNode.keySet().containsAll(site.nodes()));
  }

  private void loadReports() {
    readState(
        view -> Map.entry(keys.readTotals(view).getFinishedCsn(), keys.readNodeRecords(view)),
        loaded -> {
          loaded
              .getValue()
              .forEach(
                  (nodeName, record) -> {
                    NodeReport report =
                        RecoveryRecords.decodeValue(NodeReport.parser(), record.value());
                    reportedCsnsByNode.put(nodeName, report.getOfferedCsn());
                    if (record.version() > loaded.getKey()) {
                      unreplayedNodes.add(nodeName);
                    }
                  });
          phase = Phase.COLLECTING;
        });
  }

  /**
   * A step unstages the writes that it runs before its budget ends, so one is in flight at a time.
   */
  private void replayAfter(List<ReportedWrite> previousStep) {
    readState(
        view -> readStagedWrites(view, previousStep),
        writes -> {
          if (writes.getWritesCount() == 0) {
            submitStep(RecoveryStep.newBuilder().setFinish(true), 0, _ -> finishRound());
          } else {
            submitStep(
                RecoveryStep.newBuilder().setReplay(writes),
                0,
                status -> {
                  Invariants.check(
                      status == CommandResult.Status.COMPLETED,
                      "the replay from %s is %s",
                      keys.createStagedKey(writes.getWrites(0)),
                      status);
                  replayAfter(writes.getWritesList());
                });
          }
        });
  }

  private void finishRound() {
    LOG.info("replayed the reports of {} site nodes", unreplayedNodes.size());
    unreplayedNodes.clear();
    requestedNodes.clear();
    roundMillis = 0;
    phase = Phase.COLLECTING;
  }

  /**
   * Returns at most twice as many writes as the previous step has run. The logs keep a step whole,
   * so full steps that a budget ends early would make them grow quadratically.
   *
   * <p>The writes are of one generation. A step may postpone a write to a later generation, whose
   * writes must therefore be read after that step has run.
   */
  private ReportedWrites readStagedWrites(StateView view, List<ReportedWrite> previousStep) {
    KeyRange range = KeyRange.ofPrefix(keys.getStagedPrefix());
    if (!previousStep.isEmpty()) {
      range = range.startAt(keys.createStagedKey(previousStep.getFirst()));
    }
    ReportedWrites.Builder writes = ReportedWrites.newBuilder();
    try (StateCursor cursor = view.openCursor(range, StateCursor.Direction.ASCENDING)) {
      Effect record = cursor.readNextLive();
      long maxWriteCount =
          record == null || previousStep.isEmpty()
              ? Long.MAX_VALUE
              : Math.max(MIN_REPLAY_STEP_WRITES, 2 * countWritesBefore(previousStep, record.key()));
      for (long bytes = 0;
          record != null && bytes < REPLAY_STEP_BYTES && writes.getWritesCount() < maxWriteCount;
          record = cursor.readNextLive()) {
        ReportedWrite write = RecoveryRecords.decodeValue(ReportedWrite.parser(), record.value());
        if (writes.getWritesCount() > 0
            && getSortGeneration(write) != getSortGeneration(writes.getWrites(0))) {
          break;
        }
        writes.addWrites(write);
        bytes += record.getSizeBytes();
      }
    }
    return writes.build();
  }

  private static int getSortGeneration(ReportedWrite write) {
    return Histories.getGeneration(RecoveryRecords.getSortCsn(write));
  }

  private long countWritesBefore(List<ReportedWrite> writes, RecordKey key) {
    return writes.stream()
        .takeWhile(write -> keys.createStagedKey(write).compareTo(key) < 0)
        .count();
  }

  private <T> void readState(Function<StateView, T> reader, Consumer<T> onRead) {
    readers.execute(
        () -> {
          T result = state.readView(reader);
          loop.execute(() -> onRead.accept(result));
        });
  }

  private void submitStep(
      RecoveryStep.Builder step, int rawBytes, Consumer<CommandResult.Status> onFinished) {
    byte[] payload = step.setGeneration(keys.generation()).build().toByteArray();
    admission.submitRecoveryStep(term, payload, rawBytes, onFinished);
  }
}
