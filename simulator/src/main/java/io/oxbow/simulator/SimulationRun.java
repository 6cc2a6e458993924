package io.oxbow.simulator;

import io.oxbow.checker.Check;
import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.checker.history.RecordDigest;
import io.oxbow.service.NodeService;
import io.oxbow.service.NodeStatus;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RequestContext;
import io.oxbow.service.ScanRequest;
import io.oxbow.service.SessionToken;
import io.oxbow.service.View;
import io.oxbow.testkit.SimulatedNode;
import io.oxbow.testkit.Simulation;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * One seed: a whole cluster under load and faults, which then has to converge. The history goes to
 * the same checker as that of real processes.
 */
public final class SimulationRun {
  private static final long FAULT_PHASE_MILLIS = 20_000;
  private static final long CONVERGENCE_TIMEOUT_MILLIS = 90_000;
  private static final long POLL_INTERVAL_MILLIS = 100;
  private static final int SCANNERS_PER_SITE = 2;
  private static final int ROAMING_SCANNER_COUNT = 2;

  /** The nodes' own counters that show whether the rare paths ran. */
  private static final List<String> COUNTER_NAMES =
      List.of(
          "site_replicated_writes",
          "site_single_disk_writes",
          "site_retried_writes",
          "site_installed_snapshots",
          "snapshot_resumed_rounds",
          "site_repairs",
          "commit_repairs",
          "consensus_damaged_checkpoints",
          "site_salvaged_writes",
          "digest_matches",
          "consensus_checkpoints_fetched",
          "commit_duplicates",
          "commit_shared_commands",
          "commit_skipped_blocks");

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final Recorder recorder;
  private final Consumer<String> trace;

  private SimulationRun(long seed, Recorder recorder, Consumer<String> trace) {
    simulation = new Simulation(seed);
    this.recorder = recorder;
    this.trace = line -> trace.accept(simulation.getNowMillis() + " ms: " + line);
    RandomSettings settings = new RandomSettings(simulation.getRandom());
    cluster =
        new SimulatedCluster(
            simulation,
            settings.drawSiteSettings(),
            settings.drawCommitSettings(),
            /* hasPeerSites= */ simulation.getRandom().nextInt(3) == 0);
  }

  /** Runs {@code seed} on the calling thread. {@code trace} gets a line for each fault. */
  public static RunResult runSeed(long seed, Consumer<String> trace) {
    try (Recorder recorder = new Recorder()) {
      SimulationRun run = new SimulationRun(seed, recorder, trace);
      try {
        run.runPhases();
      } catch (RuntimeException | AssertionError e) {
        StringWriter stackTrace = new StringWriter();
        e.printStackTrace(new PrintWriter(stackTrace));
        recorder.getViolations().add("a node or the run failed: " + stackTrace);
      }
      long mismatchCount = run.simulation.getCounterTotal("digest_mismatches");
      if (mismatchCount > 0) {
        recorder.addViolation(Check.IDENTICAL_PREFIX, mismatchCount + " range digests differed");
      }
      // The first election of a run is not a change.
      long electionCount = run.simulation.getCounterTotal("consensus_elections_won");
      recorder.getCounts().put("leader_changes", Math.max(0, electionCount - 1));
      for (String name : COUNTER_NAMES) {
        recorder.getCounts().put(name, run.simulation.getCounterTotal(name));
      }
      return new RunResult(
          seed, recorder.getViolations(), recorder.getCounts(), run.simulation.getTraceHash());
    }
  }

  private void runPhases() {
    SimulatedCluster.COMMIT_NODES.forEach(cluster::startNode);
    Administrator administrator = new Administrator(cluster);
    SimulatedCluster.SITES.forEach(site -> administrator.putSite(site, false));
    simulation.getNodes().forEach(node -> cluster.startNode(node.getName()));
    if (!waitUntil(() -> administrator.isIdle() && hasConverged(administrator.getLastCsn()))) {
      reportStatuses("the cluster did not start");
      return;
    }

    List<SimulatedScanner> scanners = createScanners();
    SimulatedObserver observer =
        new SimulatedObserver(
            cluster, recorder, scanners.subList(0, scanners.size() - ROAMING_SCANNER_COUNT));
    FaultInjector faults = new FaultInjector(cluster, recorder, administrator, trace);
    simulation.runFor(FAULT_PHASE_MILLIS);
    trace.accept("all faults end");
    faults.stop();
    scanners.forEach(SimulatedScanner::stopIssuing);

    boolean converged =
        waitUntil(
            () ->
                administrator.isIdle()
                    && scanners.stream().allMatch(SimulatedScanner::isFinished)
                    && hasConverged(recorder.getHighestVerdictCsn()));
    observer.stop();
    if (converged) {
      simulation.getNodes().forEach(this::recordDigests);
      scanners.forEach(SimulatedScanner::fetchLastVerdictAnywhere);
      simulation.runFor(5000);
      recorder.finishCheck();
    } else {
      scanners.forEach(SimulatedScanner::reportUnfinished);
      reportStatuses("the cluster did not converge");
    }
  }

  private List<SimulatedScanner> createScanners() {
    List<SimulatedScanner> scanners = new ArrayList<>();
    for (String site : SimulatedCluster.SITES) {
      for (int index = 0; index < SCANNERS_PER_SITE; index++) {
        scanners.add(new SimulatedScanner(cluster, recorder, "s" + scanners.size(), site, false));
      }
    }
    for (int index = 0; index < ROAMING_SCANNER_COUNT; index++) {
      String site = SimulatedCluster.SITES.get(index);
      scanners.add(new SimulatedScanner(cluster, recorder, "s" + scanners.size(), site, true));
    }
    return scanners;
  }

  private boolean waitUntil(BooleanSupplier condition) {
    for (long millis = 0; millis < CONVERGENCE_TIMEOUT_MILLIS; millis += POLL_INTERVAL_MILLIS) {
      if (condition.getAsBoolean()) {
        return true;
      }
      simulation.runFor(POLL_INTERVAL_MILLIS);
    }
    return false;
  }

  private boolean hasConverged(long minimumCsn) {
    for (SimulatedNode node : simulation.getNodes()) {
      NodeService service = cluster.findService(node.getName());
      NodeStatus status = service == null ? null : service.getStatus();
      if (status == null
          || !status.ready()
          || Boolean.FALSE.equals(status.details().get("site_connected"))
          || status.tentativeCount() > 0
          || status.csn() < minimumCsn) {
        return false;
      }
    }
    return true;
  }

  private void recordDigests(SimulatedNode node) {
    List<String> partitions = new ArrayList<>(List.of(SimulatedCluster.SHARED_PARTITION));
    partitions.add(SimulatedCluster.OPTIONAL_PARTITION);
    boolean commitNode = SimulatedCluster.COMMIT_NODES.contains(node.getName());
    partitions.addAll(
        commitNode ? SimulatedCluster.SITES : List.of(cluster.getReplicaSet(node.getSite())));
    RequestContext context = new RequestContext(Administrator.CALLER, SessionToken.EMPTY);
    for (String partition : partitions) {
      ScanRequest request = new ScanRequest(partition, "", null, 10_000, View.COMMITTED);
      cluster.<RecordPage>sendRequest(
          node.getName(),
          900,
          (service, responder) -> service.scanRecords(context, request, responder),
          answer -> {
            RecordPage page = answer.value();
            if (page != null) {
              RecordDigest digest = new RecordDigest();
              Recorder.toReadRecords(page.records())
                  .forEach(record -> digest.addRecord(record.key(), record.value()));
              recorder.incrementCount("replica_digests");
              recorder.recordEvent(
                  new HistoryEvent.ReplicaDigest(
                      node.getName(),
                      partition,
                      page.csn(),
                      digest.getRecordCount(),
                      digest.getDigest()));
            }
          });
    }
  }

  private void reportStatuses(String summary) {
    StringBuilder message = new StringBuilder(summary);
    for (SimulatedNode node : simulation.getNodes()) {
      NodeService service = cluster.findService(node.getName());
      message.append("\n  ").append(node.getName()).append(' ');
      message.append(service == null ? "down" : service.getStatus());
    }
    recorder.addViolation(Check.CONVERGENCE, message.toString());
  }
}
