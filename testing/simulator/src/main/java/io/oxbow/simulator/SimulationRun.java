package io.oxbow.simulator;

import io.oxbow.checker.Check;
import io.oxbow.checker.history.GoodsCounter;
import io.oxbow.commit.CommitNode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.settings.PlacementSettings;
import io.oxbow.commit.settings.RequestSettings;
import io.oxbow.commit.settings.RetentionSettings;
import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.freight.FreightPack;
import io.oxbow.replication.state.StateView;
import io.oxbow.service.NodeService;
import io.oxbow.service.NodeStatus;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RequestContext;
import io.oxbow.service.ScanRequest;
import io.oxbow.service.SessionToken;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.node.SiteNode;
import io.oxbow.testkit.SimulatedNode;
import io.oxbow.testkit.Simulation;
import io.oxbow.witness.WitnessSettings;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * One seed: a whole cluster under load and faults, which then has to converge. The history goes to
 * the same checker as that of real processes.
 *
 * <p>The seed's remainders choose the rare scenarios, so that any 40 consecutive seeds have them
 * all, whatever a change to the code does to the random draws.
 */
public final class SimulationRun {
  private static final long FAULT_PHASE_MILLIS = 20_000;
  private static final long CONVERGENCE_TIMEOUT_MILLIS = 90_000;
  private static final long POLL_INTERVAL_MILLIS = 100;
  private static final long FINAL_REQUEST_MILLIS = 1000;

  private static final int ROAMING_SCANNER_COUNT = 2;

  /** The nodes' own counters that show whether the rare paths ran. */
  private static final List<String> COUNTER_NAMES =
      List.of(
          "site_replicated_writes",
          "site_single_disk_writes",
          "site_retried_writes",
          "site_installed_snapshots",
          "snapshot_resumed_rounds",
          "snapshot_indexed_chunks",
          "site_prefetches",
          "site_feed_redirects",
          "link_resumed_bytes",
          "commit_merged_frames",
          "site_repairs",
          "site_view_checkpoints",
          "site_restored_writes",
          "commit_repairs",
          "commit_referenced_verdict_runs",
          "commit_resolved_verdict_runs",
          "commit_inlined_verdict_runs",
          "consensus_damaged_checkpoints",
          "site_salvaged_writes",
          "site_resubmitted_bytes",
          "digest_matches",
          "consensus_checkpoints_fetched",
          "consensus_incremental_checkpoints",
          "consensus_checkpoints_resumed",
          "commit_imported_generations",
          "commit_installed_writes",
          "commit_hinted_executions",
          "commit_spilled_hints",
          "commit_resent_hints",
          "commit_decoded_blocks",
          "commit_previewed_commands",
          "site_frame_parts",
          "site_column_blocks",
          "commit_confirmed_passes",
          "commit_rewritten_sessions",
          "commit_restarted_passes",
          "commit_audited_hints",
          "commit_supplied_reads",
          "commit_deferred_value_batches",
          "commit_audited_records",
          "commit_duplicates",
          "commit_split_sections",
          "commit_serial_verdict_lookups",
          "commit_resent_blocks",
          "commit_moved_uploads",
          "commit_demoted_members",
          "commit_storms",
          "commit_refuted_hints",
          "commit_offered_moves",
          "commit_witness_timeouts",
          "witness_repairs",
          "commit_skipped_blocks");

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final Recorder recorder;
  private final Consumer<String> trace;
  private final RunContext run;
  private final RetentionSettings retention;

  private final Scenario scenario;
  private final ProtectionOperator protectionOperator;

  /** Has the backups and the archive. */
  private final Path directory;

  /** What a cluster goes through. */
  enum Scenario {
    FAULTS,
    /** A {@link RestoreScenario}. */
    RESTORES,
    /** A {@link RecoveryEquivalence}. */
    EQUIVALENCE
  }

  private SimulationRun(
      long seed, Scenario scenario, Path directory, Recorder recorder, Consumer<String> trace) {
    this.scenario = scenario;
    this.directory = directory;
    boolean hasRestores = scenario != Scenario.FAULTS;
    simulation = new Simulation(seed);
    this.recorder = recorder;
    this.trace = line -> trace.accept(simulation.getNowMillis() + " ms: " + line);
    RandomSettings settings = new RandomSettings(simulation.getRandom());
    // These have a source of their own, since few seeds draw the other limits that a rare path
    // needs.
    RandomSettings separateSettings = new RandomSettings(new SplittableRandom(seed));
    RequestSettings requests = separateSettings.drawRequestSettings();
    PlacementSettings placement = separateSettings.drawPlacementSettings();
    CommitSettings commitSettings = settings.drawCommitSettings(requests, placement);
    SiteSettings siteSettings = settings.drawSiteSettings();
    // A recovery keeps the exact order only within the retention of the verdicts.
    while (scenario == Scenario.EQUIVALENCE
        && commitSettings.retention().acknowledgedVerdictMillis()
            < RetentionSettings.DEFAULTS.acknowledgedVerdictMillis()) {
      commitSettings = settings.drawCommitSettings(requests, placement);
    }
    // It promises nothing beyond the sites' retained writes.
    while (hasRestores
        && siteSettings.siteRetainedWriteBytes() < SiteSettings.DEFAULTS.siteRetainedWriteBytes()) {
      siteSettings = settings.drawSiteSettings();
    }
    if (scenario == Scenario.EQUIVALENCE) {
      commitSettings = RecoveryEquivalence.addArchive(commitSettings, directory);
    }
    retention = commitSettings.retention();
    cluster =
        new SimulatedCluster(
            simulation, siteSettings, commitSettings, /* hasPeerSites= */ seed % 3 == 0);
    // These seeds mix overrides, outdated topologies and restores under the default protection.
    boolean keepsProtection = scenario == Scenario.FAULTS && seed % 16 == 3;
    protectionOperator =
        new ProtectionOperator(
            cluster, keepsProtection ? OptionalLong.empty() : settings.getSuspensionDelayMillis());
    cluster.setSuspendsProtection(!protectionOperator.isSynchronous());
    WriteLedger ledger = new WriteLedger(cluster, recorder, retention);
    run =
        new RunContext(
            cluster, recorder, ledger, new WriteApi(cluster, recorder, ledger), this.trace);
  }

  /**
   * Runs {@code seed} on the calling thread. {@code trace} gets a line for each fault. Every second
   * seed then runs another cluster, through one of the two scenarios with restores.
   */
  public static RunResult runSeed(long seed, Consumer<String> trace) {
    RunResult first = runCluster(seed, Scenario.FAULTS, trace);
    if (seed % 2 == 0 || !first.violations().isEmpty()) {
      return first;
    }
    RunResult second =
        runCluster(seed, seed % 4 == 1 ? Scenario.RESTORES : Scenario.EQUIVALENCE, trace);
    first.counts().forEach((name, count) -> second.counts().merge(name, count, Long::sum));
    return new RunResult(
        seed, second.violations(), second.counts(), 31 * first.traceHash() + second.traceHash());
  }

  static RunResult runCluster(long seed, Scenario scenario, Consumer<String> trace) {
    try (Recorder recorder = new Recorder();
        TemporaryDirectory directory = new TemporaryDirectory()) {
      SimulationRun run = new SimulationRun(seed, scenario, directory.getPath(), recorder, trace);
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
      long differingCount = run.simulation.getCounterTotal("commit_verdict_digest_mismatches");
      if (differingCount > 0) {
        recorder.addViolation(Check.IDENTICAL_PREFIX, differingCount + " verdict digests differed");
      }
      long contradictionCount = run.simulation.getCounterTotal("commit_peer_differences");
      if (contradictionCount > 0) {
        recorder.addViolation(
            Check.IDENTICAL_PREFIX, contradictionCount + " hints or supplied batches differed");
      }
      long changeCount = run.simulation.getCounterTotal("commit_change_digest_mismatches");
      if (changeCount > 0) {
        recorder.addViolation(Check.IDENTICAL_PREFIX, changeCount + " change digests differed");
      }
      long refutedCount = run.simulation.getCounterTotal("commit_refuted_hints");
      if (refutedCount > 0 && !HintFaults.hasWrongResults(seed)) {
        recorder.addViolation(Check.IDENTICAL_PREFIX, refutedCount + " right hints were refuted");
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
    trace.accept(retention.toString());
    if (scenario == Scenario.FAULTS) {
      cluster.setBackupDirectory(directory);
    }
    if (scenario == Scenario.FAULTS && simulation.getSeed() % 8 < 6) {
      addWitnesses();
    } else if (scenario != Scenario.FAULTS && simulation.getSeed() % 8 > 4) {
      cluster.addWitnesses(WitnessSettings.DEFAULTS);
    }
    protectionOperator.start(run);
    SimulatedCluster.COMMIT_NODES.forEach(cluster::startNode);
    Administrator administrator = new Administrator(cluster);
    if (scenario != Scenario.RESTORES) {
      administrator.addDepots();
    }
    SimulatedCluster.SITES.forEach(site -> administrator.putSite(site, false));
    FreightPack.getIndexArgs()
        .forEach(index -> administrator.submitCall("register_index", index, _ -> {}));
    if (scenario == Scenario.FAULTS) {
      administrator.submitCall(
          "register_index", QuarantineWorkload.CARRIER_INDEX_ARGUMENTS, _ -> {});
    }
    simulation.getNodes().forEach(node -> cluster.startNode(node.getName()));
    if (!waitUntil(
        () ->
            administrator.isIdle()
                && hasConverged(administrator.getLastCsn())
                && areIndexesReady())) {
      reportStatuses("the cluster did not start");
      return;
    }

    if (scenario == Scenario.RESTORES) {
      runRestores();
      return;
    }
    if (scenario == Scenario.EQUIVALENCE) {
      new RecoveryEquivalence(run, administrator, directory).runRecoveries();
      return;
    }
    ViewOracle oracle = new ViewOracle(recorder, run.ledger());
    VerdictAudit audit = new VerdictAudit(run, administrator, retention);

    List<Participant> participants = createParticipants(administrator, oracle);
    long seed = simulation.getSeed();
    simulation.runFor(FAULT_PHASE_MILLIS);
    trace.accept("all faults end");
    participants.forEach(Participant::stop);
    String stall = seed % 2 == 0 ? new ProgressCheck(run).findStall(seed / 2) : null;
    if (seed % 8 == 3) {
      stall = new ProgressCheck(run).findStallOnPoorUplink();
    }
    if (stall != null) {
      reportStatuses(stall);
      return;
    }
    if (!waitUntil(
        () ->
            administrator.isIdle()
                && participants.stream().allMatch(Participant::isFinished)
                && isQuiescent())) {
      reportStatuses(
          "the cluster did not converge; unfinished: "
              + participants.stream().filter(participant -> !participant.isFinished()).toList());
      return;
    }
    participants.forEach(Participant::checkFinalState);
    cluster.getNodes().forEach(this::recordDigests);
    audit.fetchExceptions();
    simulation.runFor(FINAL_REQUEST_MILLIS);
    audit.checkWrites();
    oracle.checkAgainstVerdicts();
    run.ledger().finishHistory();
    recorder.finishCheck();
  }

  private void runRestores() {
    RestoreScenario restores = new RestoreScenario(run, directory);
    restores.runRestores();
    trace.accept("all faults end");
    restores.stop();
    if (!waitUntil(() -> hasConverged(0) && restores.isFinished())) {
      reportStatuses("the cluster did not converge after a restore; " + restores);
      return;
    }
    restores.checkFinalState();
    cluster.getNodes().forEach(this::recordDigests);
    simulation.runFor(FINAL_REQUEST_MILLIS);
    recorder.finishCheck();
  }

  private List<Participant> createParticipants(Administrator administrator, ViewOracle oracle) {
    List<Participant> participants = new ArrayList<>();
    FaultInjector faults = new FaultInjector(run, administrator);
    participants.add(faults);
    // Of eight fleets, six start with witnesses, one adds them under faults, and one has none.
    boolean addsWitnesses = simulation.getSeed() % 8 == 6;
    if (addsWitnesses) {
      addWitnesses();
    } else if (!cluster.getWitnessNames().isEmpty()) {
      participants.add(new LeaderWitnessFaults(run));
    }
    if (!cluster.getWitnessNames().isEmpty()) {
      WitnessAudit witnessAudit =
          new WitnessAudit(run, protectionOperator::hasSuspended, addsWitnesses);
      participants.add(witnessAudit);
      WitnessFaults witnessFaults = new WitnessFaults(run, witnessAudit);
      participants.add(witnessFaults);
      // The progress check of the even seeds needs a group as soon as the faults end.
      if (simulation.getSeed() % 2 == 1) {
        participants.add(
            new GroupLosses(
                run,
                faults.getDiskFaults(),
                witnessFaults,
                directory,
                protectionOperator.isSynchronous()));
      }
      if (simulation.getSeed() % 4 == 3) {
        participants.add(new RestartRuleOverrides(run, faults.getDiskFaults()));
      }
    }
    OperationAudit audit = new OperationAudit(run);
    participants.add(audit);
    for (String site : SimulatedCluster.SITES) {
      participants.add(new GatewayClient(run, site));
      participants.add(
          ScannerDevice.startDevice(run, audit, "scanner-" + site, site, /* isRoaming= */ false));
    }
    for (int index = 0; index < ROAMING_SCANNER_COUNT; index++) {
      participants.add(
          ScannerDevice.startDevice(
              run, audit, "roamer-" + index, run.drawSite(), /* isRoaming= */ true));
    }
    participants.add(
        new HeadquartersSupervisor(run, /* drawsQuarantines= */ simulation.getSeed() % 5 != 4));
    participants.addAll(ExceptionResolver.startResolvers(run));
    participants.add(new SimulatedObserver(run, oracle));
    participants.add(new ChangeFeedConsumer(run, /* meanPauseMillis= */ 150));
    participants.add(new ChangeFeedConsumer(run, /* meanPauseMillis= */ 4000));
    participants.addAll(WatchAudit.startWatchers(run));
    participants.add(new CopyAudit(run));
    participants.add(new WriteLogConsumer(run));
    participants.add(new PermissionChanges(run, administrator));
    participants.add(new LargeRecordEditor(run, administrator));
    participants.add(new IndexAudit(run, administrator));
    participants.add(new ExpiringHolds(run));
    participants.add(new RevertingAdmin(run));
    participants.add(BindingWriter.startExplicitWriter(run));
    participants.add(new QueueConsumer(run, administrator));
    participants.add(new FleetAudit(run, administrator));
    if (simulation.getSeed() % 3 == 1) {
      participants.add(new CostlyBatchSender(run, administrator));
    }
    if (simulation.getSeed() % 5 != 0) {
      participants.addAll(OwnedWriter.startWriters(run, administrator));
    }
    if (simulation.getSeed() % 5 == 0 || simulation.getSeed() % 5 == 4) {
      participants.add(BindingWriter.startDefaultWriter(run));
    }
    return participants;
  }

  private void addWitnesses() {
    cluster.addWitnesses(new RandomSettings(simulation.getRandom()).drawWitnessSettings());
  }

  private boolean isQuiescent() {
    return run.api().isIdle() && hasConverged(recorder.getHighestVerdictCsn());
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

  private boolean areIndexesReady() {
    return cluster.getNodes().stream()
        .map(node -> Objects.requireNonNull(cluster.findService(node.getName())).getCatalog())
        .flatMap(catalog -> catalog.getIndexes().stream())
        .allMatch(index -> index.state() == IndexRecord.State.READY);
  }

  private boolean hasConverged(long minimumCsn) {
    for (SimulatedNode node : cluster.getNodes()) {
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
    boolean commitNode = FaultActions.isMember(node);
    partitions.addAll(
        commitNode ? SimulatedCluster.SITES : List.of(cluster.getReplicaSet(node.getSite())));
    RequestContext context = new RequestContext(Administrator.CALLER, SessionToken.EMPTY);
    for (String partition : partitions) {
      ScanRequest request = new ScanRequest(partition, "", null, 10_000, ReadView.COMMITTED);
      cluster.<RecordPage>sendRequest(
          node.getName(),
          900,
          (service, responder) -> {
            countTombstoneSweeps(service);
            service.scanRecords(context, request, responder);
          },
          answer -> {
            RecordPage page = answer.value();
            if (page != null) {
              Map<String, Map<String, Object>> records = Recorder.getValuesByKey(page);
              GoodsCounter goods = new GoodsCounter();
              records.forEach(goods::addRecord);
              recorder.recordEvent(goods.createEvent(partition));
              recorder.incrementCount("replica_digests");
              recorder.recordDigest(node.getName(), partition, page.csn(), records);
            }
          });
    }
  }

  private void countTombstoneSweeps(NodeService service) {
    if (service instanceof CommitNode member
        && member.readState(StateView::getTombstoneHorizon) > 0) {
      recorder.incrementCount("swept_member_digests");
    } else if (service instanceof SiteNode siteNode
        && siteNode.readPublishedView().state().getTombstoneHorizon() > 0) {
      recorder.incrementCount("swept_site_digests");
    }
  }

  private void reportStatuses(String summary) {
    StringBuilder message = new StringBuilder(summary);
    for (SimulatedNode node : cluster.getNodes()) {
      NodeService service = cluster.findService(node.getName());
      message.append("\n  ").append(node.getName()).append(' ');
      message.append(service == null ? "down" : service.getStatus());
    }
    recorder.addViolation(Check.CONVERGENCE, message.toString());
  }
}
