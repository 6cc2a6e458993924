package io.oxbow.bench.scenario;

import io.oxbow.bench.load.ClientKind;
import io.oxbow.bench.load.HealWatcher;
import io.oxbow.bench.load.LoadDriver;
import io.oxbow.bench.load.LoadException;
import io.oxbow.bench.load.ParallelTasks;
import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.load.SiteClient;
import io.oxbow.bench.measure.LoadCounter;
import io.oxbow.bench.measure.Measurements.Recovery;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.bench.workload.SiteWorkload;
import io.oxbow.bench.workload.WorkloadShape;
import io.oxbow.bench.workload.WorkloadWrite;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * The clients' side of an outage and its healing, for the sites of one load process. The caller
 * decides when each step runs, and cuts the links.
 */
public final class StormSteps {
  public static final String WARMUP_PHASE = "warmup";
  public static final String BACKLOG_PHASE = "backlog";
  public static final String CUT_PHASE = "cut";
  public static final String HEAL_PHASE = "heal";

  /** How many of each session's verdicts the final audit fetches a second time. */
  public static final long REFETCHED_VERDICT_COUNT = 200;

  private static final class Site {
    final int index;
    final SiteClient client;
    long countAtCut;

    Site(int index, SiteClient client) {
      this.index = index;
      this.client = client;
    }

    long countWritesSinceCut() {
      return client.getProgress().acknowledgedCount() - countAtCut;
    }
  }

  private final LoadDriver driver;
  private final LoadPlan load;
  private final StormPlan storm;
  private final List<Site> sites;
  private final List<Site> cutSites;

  public StormSteps(LoadDriver driver, LoadPlan load, StormPlan storm, List<Integer> siteIndexes) {
    this.driver = driver;
    this.load = load;
    this.storm = storm;
    this.sites = siteIndexes.stream().map(this::createSite).toList();
    this.cutSites = sites.stream().filter(site -> storm.isCut(site.index)).toList();
  }

  public List<SiteClient> getCutClients() {
    return cutSites.stream().map(site -> site.client).toList();
  }

  public void loadInitialData() {
    ProgressLog.printMessage("loading the initial data of " + sites.size() + " sites");
    driver.loadInitialData(driver.getClients());
  }

  /** Like {@link #loadInitialData}, for a group that was founded from the loaded store. */
  public void completeLoadedStore() {
    ProgressLog.printMessage("completing the loaded store of " + sites.size() + " sites");
    driver.loadInitialData(driver.getClients(), SiteWorkload::createWritesAfterLoad);
  }

  /** Returns the fewest writes that a cut site has taken since the cut. */
  public long getSmallestBacklog() {
    return cutSites.stream().mapToLong(Site::countWritesSinceCut).min().orElse(storm.backlog());
  }

  public void startForeground() {
    ProgressLog.printMessage("warming up");
    driver.beginPhase(WARMUP_PHASE);
    sites.forEach(this::startForeground);
  }

  /**
   * Call it when the links have been cut. The cut sites' verdict streams stay closed until the
   * audit: delivering the backlog to the checker is no part of healing.
   */
  public void beginOutage() {
    driver.beginPhase(BACKLOG_PHASE);
    for (Site site : cutSites) {
      site.client.setVerdictsFollowed(false);
      site.countAtCut = site.client.getProgress().acknowledgedCount();
    }
  }

  /**
   * Compresses a long outage: each cut site's own sessions submit its backlog in batches, in place
   * of their foreground load. Call {@link #resumeForeground} afterwards.
   */
  public void buildBacklog(long deadlineMicros) {
    ProgressLog.printMessage(
        "building %d backlogs of %d writes".formatted(cutSites.size(), storm.backlog()));
    List<SiteClient> clients = getCutClients();
    clients.forEach(SiteClient::stopForeground);
    awaitAcknowledgements(clients);
    LongAdder coldKeyCount = new LongAdder();
    for (SiteClient client : clients) {
      Set<Object> namedIds = new HashSet<>();
      client.startBulkLoad(
          workload -> {
            WorkloadWrite write = workload.nextWrite();
            Map<String, Object> arguments = write.operation().arguments();
            Object id = arguments.getOrDefault("pallet_id", arguments.get("sku"));
            if (load.shape().isWarehouse()
                && id != null
                && client.getSiteName().equals(arguments.get("partition"))
                && namedIds.add(id)) {
              coldKeyCount.increment();
            }
            return write;
          },
          storm.backlog(),
          SiteClient.MAX_BATCH_WRITES,
          deadlineMicros);
    }
    awaitAcknowledgements(clients);
    driver.updateMeasurements(
        measurements -> measurements.addCount(LoadCounter.COLD_KEYS, coldKeyCount.sum()));
  }

  public void resumeForeground() {
    driver.beginPhase(CUT_PHASE);
    cutSites.forEach(this::startForeground);
  }

  /** Calls {@code reconnect} for each cut site at its time, and returns when all have healed. */
  public void healSites(long startMicros, Consumer<String> reconnect) {
    ProgressLog.printMessage("healing");
    driver.beginPhase(HEAL_PHASE);
    ParallelTasks.runAll(cutSites, site -> healSite(site, startMicros, reconnect));
  }

  /** Counts the writes that the cut sites' upload bytes are divided by. Read both at one time. */
  public void countUploadedWrites() {
    long count = cutSites.stream().mapToLong(Site::countWritesSinceCut).sum();
    driver.updateMeasurements(
        measurements -> measurements.addCount(LoadCounter.UPLOADED_WRITES, count));
  }

  private void healSite(Site site, long startMicros, Consumer<String> reconnect) {
    String name = site.client.getSiteName();
    long reconnectMicros =
        startMicros + WallClock.toMicros(storm.getReconnectDelaySeconds(site.index));
    driver.sleepUntil(reconnectMicros);
    long backlog = site.countWritesSinceCut();
    HealWatcher watcher = new HealWatcher(driver, site.client);
    reconnect.accept(name);
    watcher.awaitHealed(reconnectMicros + storm.healTimeout().toMillis() * 1_000);
    Recovery recovery = new Recovery(reconnectMicros, WallClock.getMicros());
    driver.updateMeasurements(
        measurements -> {
          measurements.recoveries().put(name, recovery);
          measurements.addCount(LoadCounter.BACKLOG_WRITES, backlog);
        });
    ProgressLog.printMessage(name + " healed");
  }

  private Site createSite(int index) {
    ClientKind kind = storm.isCut(index) ? ClientKind.CUT : ClientKind.CONNECTED;
    SiteWorkload workload = new SiteWorkload(load.shape(), index);
    return new Site(index, driver.addClient(WorkloadShape.getSiteName(index), kind, workload));
  }

  private void startForeground(Site site) {
    site.client.startForeground(load.getWritesPerSecond(site.index));
  }

  private void awaitAcknowledgements(List<SiteClient> clients) {
    if (!driver.awaitAcknowledgements(clients)) {
      throw new LoadException("the cut sites stopped acknowledging writes");
    }
  }
}
