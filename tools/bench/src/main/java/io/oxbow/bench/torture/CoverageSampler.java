package io.oxbow.bench.torture;

import io.oxbow.bench.load.Fleet;
import io.oxbow.bench.load.FleetObserver;
import io.oxbow.bench.load.ParallelTasks;
import io.oxbow.bench.measure.WallClock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Counts rare events from the nodes' metrics and status, across restarts, on a thread of its own.
 * Sampling makes the counts approximate. Read them after {@link #close}.
 */
final class CoverageSampler implements AutoCloseable {
  private static final String SNAPSHOTS = "site_installed_snapshots";
  private static final String DUPLICATES = "commit_duplicates";
  private static final String SITE_REPAIRS = "site_repairs";
  private static final String COMMIT_REPAIRS = "commit_repairs";
  private static final String CHECKPOINTS = "consensus_checkpoints_fetched";
  private static final String INCREMENTAL_CHECKPOINTS = "consensus_incremental_checkpoints";
  private static final String RESUMED_CHECKPOINTS = "consensus_checkpoints_resumed";
  private static final String HEADS = "site_applied_heads";
  private static final String BODIES = "site_applied_bodies";
  private static final String VIEW_CHECKPOINTS = "site_view_checkpoints";
  private static final String RESTORED_WRITES = "site_restored_writes";
  private static final String PREFETCHES = "site_prefetches";
  private static final String REDIRECTS = "site_feed_redirects";
  private static final String INDEXED_CHUNKS = "snapshot_indexed_chunks";
  private static final List<String> METRICS =
      List.of(
          SNAPSHOTS,
          PREFETCHES,
          REDIRECTS,
          INDEXED_CHUNKS,
          HEADS,
          BODIES,
          VIEW_CHECKPOINTS,
          RESTORED_WRITES,
          DUPLICATES,
          SITE_REPAIRS,
          COMMIT_REPAIRS,
          CHECKPOINTS,
          INCREMENTAL_CHECKPOINTS,
          RESUMED_CHECKPOINTS);
  private static final double INTERVAL_SECONDS = 0.5;

  private record Series(Fleet.Node node, String metric) {}

  private final FleetObserver observer;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<Series, Double> lastValues = new HashMap<>();
  private final Map<Series, Double> increases = new HashMap<>();
  private volatile boolean isClosed;
  private String lastLeader = "";
  private long leaderChangeCount;

  CoverageSampler(FleetObserver observer) {
    this.observer = observer;
    executor.execute(
        () -> {
          while (!isClosed) {
            sampleNodes();
            WallClock.sleepSeconds(INTERVAL_SECONDS);
          }
        });
  }

  long getSnapshotCount() {
    return sumIncreases(SNAPSHOTS);
  }

  Map<String, Long> getCatchUpCounts() {
    return new TreeMap<>(
        Map.of(
            "prefetches", sumIncreases(PREFETCHES),
            "redirects", sumIncreases(REDIRECTS),
            "indexed_chunks", sumIncreases(INDEXED_CHUNKS)));
  }

  Map<String, Long> getCheckpointCounts() {
    return new TreeMap<>(
        Map.of(
            "fetched", sumIncreases(CHECKPOINTS),
            "incremental", sumIncreases(INCREMENTAL_CHECKPOINTS),
            "resumed", sumIncreases(RESUMED_CHECKPOINTS)));
  }

  Map<String, Long> getSplitRowCounts() {
    return new TreeMap<>(Map.of("heads", sumIncreases(HEADS), "bodies", sumIncreases(BODIES)));
  }

  Map<String, Long> getViewCheckpointCounts() {
    return new TreeMap<>(
        Map.of(
            "saved",
            sumIncreases(VIEW_CHECKPOINTS),
            "restored_writes",
            sumIncreases(RESTORED_WRITES)));
  }

  /** Every commit node executes every duplicate, so this is the count of one of them. */
  long getDuplicateCount() {
    return (long)
        getIncreases(DUPLICATES).stream().mapToDouble(Double::doubleValue).max().orElse(0);
  }

  long getRepairCount() {
    return sumIncreases(SITE_REPAIRS) + sumIncreases(COMMIT_REPAIRS);
  }

  long getLeaderChangeCount() {
    return leaderChangeCount;
  }

  @Override
  public void close() {
    isClosed = true;
    executor.close();
  }

  private long sumIncreases(String metric) {
    return (long) getIncreases(metric).stream().mapToDouble(Double::doubleValue).sum();
  }

  private List<Double> getIncreases(String metric) {
    return increases.entrySet().stream()
        .filter(entry -> entry.getKey().metric().equals(metric))
        .map(Map.Entry::getValue)
        .toList();
  }

  private void sampleNodes() {
    List<Fleet.Node> nodes = observer.getFleet().nodes();
    List<Map<String, Double>> metrics = ParallelTasks.mapAll(nodes, observer::fetchMetrics);
    for (int index = 0; index < nodes.size(); index++) {
      for (String metric : METRICS) {
        if (!metrics.get(index).isEmpty()) {
          // Some counters appear only with their first event.
          double value = metrics.get(index).getOrDefault(metric, 0.0);
          Series series = new Series(nodes.get(index), metric);
          double lastValue = lastValues.getOrDefault(series, value);
          lastValues.put(series, value);
          increases.merge(series, value >= lastValue ? value - lastValue : value, Double::sum);
        }
      }
    }
    List<FleetObserver.Status> leaders =
        observer.fetchStatuses(observer.getFleet().getCommitNodes()).stream()
            .filter(FleetObserver.Status::isLeader)
            .toList();
    if (leaders.size() == 1 && !leaders.getFirst().node().name().equals(lastLeader)) {
      leaderChangeCount += lastLeader.isEmpty() ? 0 : 1;
      lastLeader = leaders.getFirst().node().name();
    }
  }
}
