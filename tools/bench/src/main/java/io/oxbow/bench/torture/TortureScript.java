package io.oxbow.bench.torture;

import io.oxbow.bench.load.BacklogSampler;
import io.oxbow.bench.load.ClientKind;
import io.oxbow.bench.load.DeviceFaults;
import io.oxbow.bench.load.FinalAudit;
import io.oxbow.bench.load.HoldingRaces;
import io.oxbow.bench.load.LoadDriver;
import io.oxbow.bench.load.LoadException;
import io.oxbow.bench.load.ParallelTasks;
import io.oxbow.bench.load.SiteClient;
import io.oxbow.bench.measure.LoadCounter;
import io.oxbow.bench.measure.Measurements;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.scenario.LoadPlan;
import io.oxbow.bench.scenario.LocalRun;
import io.oxbow.bench.workload.SiteWorkload;
import io.oxbow.bench.workload.WorkloadShape;
import io.oxbow.cluster.ClusterNames;
import io.oxbow.cluster.ClusterOptions;
import io.oxbow.storage.BlockedDiskFault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Runs retrying and roaming scanners while devices, every site's uplink, every site's nodes, the
 * witnesses and the commit group fail independently. The seed fixes each injector's faults, not how
 * they interleave.
 *
 * <p>The last site has no faults, and must keep getting verdicts. The two before it are peer sites.
 *
 * @param restoreCount if not 0, the commit group's only faults are this many restores
 */
public record TortureScript(LoadPlan load, Duration duration, int restoreCount)
    implements LocalRun.Script {
  private static final double ROAMING_WRITES_PER_SECOND = 30;

  /** Shorter than a slow member or a costly batch lasts, so waiting for either is a violation. */
  private static final Duration MAX_VERDICT_GAP = Duration.ofSeconds(10);

  public TortureScript {
    if (load.shape().siteCount() < 3) {
      throw new LoadException("--sites is " + load.shape().siteCount() + ", expected at least 3");
    }
  }

  @Override
  public ClusterOptions configureCluster(ClusterOptions options) {
    int siteCount = load.shape().siteCount();
    for (String target :
        List.of(ClusterNames.HEADQUARTERS, ClusterNames.WITNESSES, ClusterOptions.ALL_SITES)) {
      options.addJvmOption(
          target,
          "-D"
              + BlockedDiskFault.DIRECTORY_PROPERTY
              + "="
              + options.getDirectory().toAbsolutePath());
    }
    options.addSharedPartition(DepotWriter.POOL_PARTITION);
    TotalChecks.SHARED_PARTITIONS.forEach(options::addSharedPartition);
    for (int index = 0; index < siteCount; index++) {
      String site = WorkloadShape.getSiteName(index);
      options.addOwnedPartition(site, DepotChecks.getDepotPartition(site));
      options.addOwnedPartition(site, RecallWriter.getPartition(site));
    }
    return options.addPeerGroup(
        List.of(
            WorkloadShape.getSiteName(siteCount - 3), WorkloadShape.getSiteName(siteCount - 2)));
  }

  @Override
  public void runScript(LocalRun run) {
    if (restoreCount > 0 && !run.getCluster().hasWitnesses()) {
      throw new LoadException("--restores is " + restoreCount + ", but needs witnesses");
    }
    LoadDriver driver = run.getDriver();
    WorkloadShape shape = load.shape();
    for (int index : run.getSiteIndexes()) {
      driver.addClient(
          WorkloadShape.getSiteName(index), ClientKind.RETRYING, new SiteWorkload(shape, index));
    }
    List<SiteClient> residents = driver.getClients();
    driver.loadInitialData(residents);
    run.getSiteIndexes()
        .forEach(index -> residents.get(index).startForeground(load.getWritesPerSecond(index)));
    SiteClient roamers =
        driver.addClient("roaming", ClientKind.ROAMING, SiteWorkload.createRoaming(shape));
    roamers.setVerdictsFollowed(true);
    roamers.startForeground(ROAMING_WRITES_PER_SECOND);

    DeviceFaults devices = new DeviceFaults(driver, run.getCluster().getSiteNames());
    DepotChecks depots = new DepotChecks(run.getCluster());
    depots.start(run.getDirectory(), new SplittableRandom(shape.seed()));
    devices.start();
    HoldingRaces races = new HoldingRaces(driver, run.getCluster().getSiteNames());
    races.start();
    run.beginMeasurement();
    CoverageSampler coverage = new CoverageSampler(driver.getObserver());
    RevertChecks reverts = new RevertChecks(run.getCluster(), new SplittableRandom(shape.seed()));
    Map<String, Long> faultCounts;
    try (coverage;
        var _ = new BacklogSampler(driver, residents)) {
      faultCounts = injectFaults(run, reverts);
    }
    Map<String, Long> deviceFaultCounts = devices.stop();
    Measurements measurements = run.endMeasurement();
    driver.getClients().forEach(SiteClient::stopForeground);
    races.stop();
    devices.drainOutboxes();
    depots.finish(run.getReport());
    new FinalAudit(driver).awaitEmptyTails();
    reverts.finish(run.getReport());
    devices.auditOpenWrites();
    races.auditOpenWrites();

    BenchmarkReport report = run.getReport();
    report.putField("faults", faultCounts);
    report.putField("device_faults", deviceFaultCounts);
    report.putField("signed_writes", measurements.getCount(LoadCounter.SIGNED_WRITES));
    report.putField("refused_forgeries", measurements.getCount(LoadCounter.REFUSED_FORGERIES));
    report.putField("copy_reads", measurements.getCount(LoadCounter.COPY_READS));
    report.putField("snapshots", coverage.getSnapshotCount());
    report.putField("catch_up", coverage.getCatchUpCounts());
    report.putField("checkpoints", coverage.getCheckpointCounts());
    report.putField("split_rows", coverage.getSplitRowCounts());
    report.putField("view_checkpoints", coverage.getViewCheckpointCounts());
    report.putField("repairs", coverage.getRepairCount());
    report.putField("duplicates", coverage.getDuplicateCount());
    report.putField("lone_node_writes", measurements.getCount(LoadCounter.SINGLE_DISK_WRITES));
    report.putField("leader_changes", coverage.getLeaderChangeCount());
  }

  @Override
  public void runAfterAudit(LocalRun run) {
    new PoorUplinkCheck(run.getCluster(), load).runCheck(run.getReport());
    if (run.getCluster().hasWitnesses()) {
      new GapCheck(run.getCluster(), new SplittableRandom(load.shape().seed()))
          .runCheck(run.getReport());
    }
  }

  private Map<String, Long> injectFaults(LocalRun run, RevertChecks reverts) {
    SplittableRandom random = new SplittableRandom(~load.shape().seed());
    long endMicros = WallClock.getMicros() + duration.toMillis() * 1_000;
    List<String> sites = new ArrayList<>(run.getCluster().getSiteNames());
    ProgressProbe probe = new ProgressProbe(run.getCluster(), sites.removeLast(), MAX_VERDICT_GAP);
    ClientFaults clients =
        new ClientFaults(
            run.getCluster(), List.copyOf(sites), new SplittableRandom(load.shape().seed()));
    GroupRestores restores =
        new GroupRestores(run.getCluster(), sites, new SplittableRandom(load.shape().seed() + 1));
    List<Supplier<List<Fault>>> tasks = new ArrayList<>();
    for (String site : sites) {
      ClusterFaultInjector nodeInjector =
          new ClusterFaultInjector(run, load, site, random.split(), probe, restores);
      tasks.add(() -> nodeInjector.injectFaults(Fault.NODE_FAULTS, endMicros));
      ClusterFaultInjector uplinkInjector =
          new ClusterFaultInjector(run, load, site, random.split(), probe, restores);
      tasks.add(() -> uplinkInjector.injectFaults(Fault.UPLINK_FAULTS, endMicros));
    }
    ClusterFaultInjector groupInjector =
        new ClusterFaultInjector(
            run, load, ClusterNames.HEADQUARTERS, random.split(), probe, restores);
    List<Fault> groupFaults =
        run.getCluster().hasWitnesses() ? Fault.WITNESSED_GROUP_FAULTS : Fault.NODE_FAULTS;
    tasks.add(
        () ->
            restoreCount > 0
                ? groupInjector.repeatFault(Fault.RESTORE_GROUP, restoreCount)
                : groupInjector.injectFaults(groupFaults, endMicros));
    tasks.add(
        () -> {
          probe.sendProbes(() -> WallClock.getMicros() < endMicros);
          return List.of();
        });
    tasks.add(
        () -> {
          clients.injectFaults(endMicros);
          return List.of();
        });
    SubscriptionChanges subscriptions =
        new SubscriptionChanges(
            run.getCluster(), run.getCluster().getSiteNames().getLast(), random.split());
    tasks.add(
        () -> {
          subscriptions.changeSubscriptions(endMicros);
          return List.of();
        });
    if (run.getCluster().hasWitnesses()) {
      ClusterFaultInjector witnessInjector =
          new ClusterFaultInjector(
              run, load, ClusterNames.WITNESSES, random.split(), probe, restores);
      tasks.add(() -> witnessInjector.injectFaults(Fault.WITNESS_FAULTS, endMicros));
    }
    tasks.add(
        () -> {
          reverts.runCases(endMicros);
          return List.of();
        });
    TotalChecks totals =
        new TotalChecks(run.getCluster(), new SplittableRandom(load.shape().seed() + 2));
    tasks.add(
        () -> {
          totals.runChecks(endMicros);
          return List.of();
        });
    Map<String, Long> counts = new TreeMap<>();
    for (List<Fault> faults : ParallelTasks.mapAll(tasks, Supplier::get)) {
      faults.forEach(fault -> counts.merge(fault.name().toLowerCase(Locale.ROOT), 1L, Long::sum));
    }
    probe.addFigures(run.getReport());
    clients.addFigures(run.getReport());
    totals.addFigures(run.getReport());
    return counts;
  }
}
