package io.oxbow.bench.torture;

import io.oxbow.bench.load.LoadException;
import io.oxbow.bench.load.ParallelTasks;
import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.checker.Check;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.OxbowException;
import io.oxbow.client.RecordWatch;
import io.oxbow.client.View;
import io.oxbow.cluster.ClusterNode;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.fleet.CatalogAdmin;
import io.oxbow.freight.FreightPack;
import io.oxbow.server.config.Topology;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Runs a {@link RecallWriter} and a {@link DepotWriter} at the first site of each replica set, and
 * a watcher of each of the depot's views. Every copy that a watcher gets must be the state after
 * some prefix of the writes, and its last one the final state. The depots are outside the history,
 * whose model has no scheduled calls. Thread-safe.
 */
final class DepotChecks {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);
  private static final long WATCH_TIMEOUT_MICROS = 60_000_000;
  private static final int MAX_VIOLATION_COUNT = 20;

  private final LocalCluster cluster;
  private final List<CompletableFuture<?>> tasks = new ArrayList<>();
  private final Map<String, Long> counts = new TreeMap<>();
  private final List<String> violations = new ArrayList<>();
  private volatile boolean isStopped;

  DepotChecks(LocalCluster cluster) {
    this.cluster = cluster;
  }

  static String getDepotPartition(String site) {
    return "depot-" + site;
  }

  /** Registers the indexes, which the main workload's pallets then have too, and starts. */
  void start(Path directory, SplittableRandom random) {
    CatalogAdmin admin = new CatalogAdmin(cluster.createAdminClient());
    List<Map<String, ?>> indexes = new ArrayList<>(FreightPack.getIndexArgs());
    indexes.add(
        Map.of(
            "name",
            DepotWriter.LOCATION_INDEX,
            "prefix",
            "pallet/",
            "fields",
            List.of("value.location")));
    indexes.forEach(index -> admin.commitCall("register_index", index));
    List<String> sites =
        cluster.getTopology().sites().stream()
            .filter(site -> site.name().equals(site.replicaSet()))
            .map(Topology.Site::name)
            .toList();
    for (String site : sites) {
      awaitIndexes(site, indexes);
      startDepot(site, directory, random.split());
    }
    for (int index = 0; index < sites.size(); index++) {
      String destination = sites.get((index + 1) % sites.size());
      RecallWriter writer =
          new RecallWriter(this, cluster, sites.get(index), destination, random.split());
      var _ = startTask(() -> writer.runChecks(directory, () -> isStopped));
    }
  }

  /** Call it once the faults are repaired. Returns when all checks have ended. */
  void finish(BenchmarkReport report) {
    isStopped = true;
    tasks.forEach(ParallelTasks::awaitResult);
    synchronized (this) {
      report.putField("depots", counts);
      violations.forEach(report::addViolation);
    }
  }

  void incrementCount(String name) {
    addCount(name, 1);
  }

  synchronized void addCount(String name, long count) {
    counts.merge(name, count, Long::sum);
  }

  synchronized void addViolation(Check check, String message) {
    if (violations.size() < MAX_VIOLATION_COUNT) {
      violations.add(check.getDisplayName() + ": " + message);
      ProgressLog.printMessage(violations.getLast());
    }
  }

  /** A look-up is repeated while its index is unknown or being built. */
  private void awaitIndexes(String site, List<Map<String, ?>> indexes) {
    long deadlineMicros = WallClock.getMicros() + READY_TIMEOUT.toMillis() * 1_000;
    for (ClusterNode node : cluster.getNodes(site)) {
      OxbowClient client = createClient(node.name(), site);
      for (Map<String, ?> index : indexes) {
        while (!canLookUp(client, site, String.valueOf(index.get("name")))) {
          if (WallClock.getMicros() > deadlineMicros) {
            throw new LoadException(node.name() + " lacks " + index + " after " + READY_TIMEOUT);
          }
          WallClock.sleepSeconds(0.2);
        }
      }
    }
  }

  private static boolean canLookUp(OxbowClient client, String site, String index) {
    try {
      var _ =
          client.lookUpRecords(getDepotPartition(site), index, List.of(), View.COMMITTED).count();
      return true;
    } catch (OxbowException _) {
      return false;
    }
  }

  private void startDepot(String site, Path directory, SplittableRandom random) {
    String depot = getDepotPartition(site);
    DepotModel model = new DepotModel(depot);
    DepotWriter writer = new DepotWriter(this, createClient(site, site), depot, model, random);
    CompletableFuture<?> writing =
        startTask(() -> writer.runChecks(directory.resolve(depot + ".outbox"), () -> isStopped));
    for (View view : List.of(View.TENTATIVE, View.COMMITTED)) {
      RecordWatch watch = createClient(site, site).watchRecords(depot, "pallet/", view);
      var _ =
          startTask(() -> checkWatch("the " + view + " watch of " + depot, watch, model, writing));
    }
  }

  private void checkWatch(
      String description, RecordWatch watch, DepotModel model, CompletableFuture<?> writing) {
    Map<String, DepotModel.Pallet> copy = new TreeMap<>();
    long deadlineMicros = Long.MAX_VALUE;
    while (!writing.isDone() || !model.isLatestState(copy)) {
      if (writing.isDone()) {
        deadlineMicros = Math.min(deadlineMicros, WallClock.getMicros() + WATCH_TIMEOUT_MICROS);
      }
      if (WallClock.getMicros() > deadlineMicros) {
        addViolation(Check.CONVERGENCE, description + " stays at " + copy);
        return;
      }
      if (applyUpdate(watch, copy) && !model.hasState(copy)) {
        addViolation(
            Check.CONSISTENT_VIEW, description + " shows " + copy + ", which no writes leave");
      }
    }
  }

  /** Returns whether an update arrived. Its differences alone must keep {@code copy} current. */
  private boolean applyUpdate(RecordWatch watch, Map<String, DepotModel.Pallet> copy) {
    Optional<RecordWatch.Update> update;
    try {
      update = watch.awaitUpdate(Duration.ofSeconds(1));
    } catch (OxbowException _) {
      incrementCount("failed_watch_polls");
      WallClock.sleepSeconds(0.2);
      return false;
    }
    if (update.isEmpty()) {
      return false;
    }
    incrementCount("watch_updates");
    update.get().deleted().forEach(copy::remove);
    update
        .get()
        .changed()
        .forEach(record -> copy.put(record.key(), DepotModel.Pallet.fromRecord(record)));
    return true;
  }

  private CompletableFuture<?> startTask(Runnable task) {
    tasks.add(
        ParallelTasks.startTask(
            () -> {
              task.run();
              return true;
            }));
    return tasks.getLast();
  }

  private OxbowClient createClient(String target, String site) {
    return new OxbowClient(cluster.createClientOptions(target, cluster.issueToken("depot", site)));
  }
}
