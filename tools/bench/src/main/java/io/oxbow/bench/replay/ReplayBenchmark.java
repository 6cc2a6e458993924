package io.oxbow.bench.replay;

import io.oxbow.bench.measure.ResourceSampler;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.report.Figure;
import io.oxbow.bench.scenario.DirectoryTrees;
import io.oxbow.storage.Disk;
import io.oxbow.storage.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * Measures what it costs to keep the tentative view current while a long tail drains. {@code
 * cpu_seconds} is the CPU time of the view's thread within the view's calls during the drain.
 */
public final class ReplayBenchmark {
  /** Without a warm-up, compilation dominates short tails and understates the growth in cost. */
  private static final int MAX_WARMUP_TAIL_LENGTH = 100_000;

  private ReplayBenchmark() {}

  /** Runs the benchmark with its scratch files in a temporary child of {@code scratchParent}. */
  public static BenchmarkReport runBenchmark(ReplayOptions options, Path scratchParent)
      throws IOException {
    BenchmarkReport report = new BenchmarkReport("replay");
    report.putField("tail", options.tailLength());
    report.putField("shape", options.shape().toString());
    report.putField("algorithm", options.isTextbook() ? "textbook" : "scoped");
    report.putField("coalescing", options.isCoalescing());
    report.putField("cpu_share", options.cpuShare());
    report.putField("seed", options.seed());
    Path directory = Files.createTempDirectory(scratchParent, "oxbow-replay-");
    try (Disk disk = LocalDisk.open(directory)) {
      BenchmarkReport warmupReport = new BenchmarkReport("warm-up");
      int warmupTailLength = (int) Math.min(MAX_WARMUP_TAIL_LENGTH, 3L * options.tailLength());
      runOnce(options.createWarmupOptions(warmupTailLength), disk, warmupReport);
      if (warmupReport.getViolationCount() > 0) {
        report.addViolations(warmupReport.getViolationCount(), List.of("the warm-up run failed"));
      }
      runOnce(options, disk, report);
    } finally {
      DirectoryTrees.deleteTree(directory);
    }
    reportPeakResidentSize(report);
    return report;
  }

  private static void runOnce(ReplayOptions options, Disk disk, BenchmarkReport report) {
    if (options.shape() == ReplayOptions.Shape.MERGE) {
      try (MergeRun run = new MergeRun(options, disk, report)) {
        run.mergeTails();
      }
      return;
    }
    try (ReplayRun run = new ReplayRun(options, disk, report)) {
      run.buildTail();
      run.drainTail();
    }
  }

  private static void reportPeakResidentSize(BenchmarkReport report) {
    try (ResourceSampler sampler =
        new ResourceSampler(() -> Map.of(ProcessHandle.current().pid(), "benchmark"))) {
      sampler
          .measureUse()
          .values()
          .forEach(use -> report.putFigure(Figure.MAX_RSS_BYTES, use.maxRssBytes()));
    }
  }
}
