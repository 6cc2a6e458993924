package io.oxbow.bench.torture;

import io.oxbow.bench.load.ParallelTasks;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.totals.ConstantStock;
import io.oxbow.bench.totals.StockCopy;
import io.oxbow.client.FleetQuery;
import io.oxbow.client.FleetReader;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.OxbowException;
import io.oxbow.cluster.ClusterNames;
import io.oxbow.cluster.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Transfers stock between partitions at the sites and at headquarters, and checks the totals of
 * reads across partitions and of the fleet's change feed.
 */
final class TotalChecks {
  static final List<String> SHARED_PARTITIONS = List.of("totals-a", "totals-b");

  /** No site may read it. So it is only the source of transfers, whose target a site must have. */
  private static final String HEADQUARTERS_PARTITION = "totals-hq";

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final int SKU_COUNT = 4;
  private static final double PAUSE_SECONDS = 0.2;

  private final LocalCluster cluster;
  private final SplittableRandom random;
  private final ConstantStock siteStock =
      new ConstantStock("shared-", SKU_COUNT, SHARED_PARTITIONS);
  private final ConstantStock fleetStock =
      new ConstantStock(
          "fleet-",
          SKU_COUNT,
          Stream.concat(SHARED_PARTITIONS.stream(), Stream.of(HEADQUARTERS_PARTITION)).toList());
  private final Queue<String> violations = new ConcurrentLinkedQueue<>();

  /** Loads the stock. */
  TotalChecks(LocalCluster cluster, SplittableRandom random) {
    this.cluster = cluster;
    this.random = random;

    siteStock.loadStock(cluster.createAdminClient());
    fleetStock.loadStock(cluster.createAdminClient());
  }

  /** Gives headquarters and each site a thread, so that a cut site delays no other. */
  void runChecks(long endMicros) {
    List<Runnable> steps = new ArrayList<>();
    steps.add(createHeadquartersStep(random.split()));
    cluster.getSiteNames().forEach(site -> steps.add(createSiteStep(site, random.split())));
    ParallelTasks.runAll(
        steps,
        step -> {
          while (WallClock.getMicros() < endMicros) {
            try {
              step.run();
            } catch (OxbowException e) {
              fleetStock.incrementCount("failed_requests");
            }
            WallClock.sleepSeconds(PAUSE_SECONDS);
          }
        });
  }

  void addFigures(BenchmarkReport report) {
    siteStock.addFigures(report, "site_totals");
    fleetStock.addFigures(report, "fleet_totals");
    violations.forEach(report::addViolation);
    if (siteStock.getCount("api_totals") == 0 || fleetStock.getCount("feed_changes") == 0) {
      report.addViolation(
          "no total was read at a site, or no transfer from the fleet's change feed");
    }
  }

  private Runnable createSiteStep(String site, SplittableRandom ownRandom) {
    String token = cluster.issueToken("totals", site);
    OxbowClient writer = createClient(site, token);
    // This client has no pending write, for whose verdict a read would wait.
    FleetReader reader = createClient(site, token).getFleetReader();
    return () -> {
      writer.sendWrite(siteStock.drawTransfer(ownRandom).withSubmissionOnConflict(), Duration.ZERO);
      var _ = siteStock.readCopy(reader, ownRandom.nextInt(2, 12));
      if (reader.listPartitions().contains(HEADQUARTERS_PARTITION)
          || reader
              .readRecords(FleetQuery.ofPrefix(fleetStock.getKeyPrefix()))
              .anyMatch(record -> record.partition().equals(HEADQUARTERS_PARTITION))) {
        violations.add(site + " can read partition " + HEADQUARTERS_PARTITION);
      }
    };
  }

  private Runnable createHeadquartersStep(SplittableRandom ownRandom) {
    OxbowClient client = createClient(ClusterNames.HEADQUARTERS, cluster.getAdminToken());
    FleetReader reader = client.getFleetReader();
    AtomicReference<@Nullable StockCopy> copy = new AtomicReference<>();
    return () -> {
      client.sendWrite(fleetStock.drawTransfer(ownRandom, SHARED_PARTITIONS.size()), Duration.ZERO);
      // After a failure the cursor may be behind the retained log, so a new read replaces the copy.
      StockCopy followed = copy.getAndSet(null);
      if (followed != null) {
        followed.followChanges(reader, Duration.ZERO);
      }
      StockCopy current = fleetStock.readCopy(reader, ownRandom.nextInt(2, 16));
      copy.set(followed == null ? current : followed);
    };
  }

  private OxbowClient createClient(String target, String token) {
    return new OxbowClient(
        cluster.createClientOptions(target, token).setRequestTimeout(REQUEST_TIMEOUT));
  }
}
