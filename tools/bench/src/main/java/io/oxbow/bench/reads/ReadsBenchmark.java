package io.oxbow.bench.reads;

import io.oxbow.bench.load.LoadException;
import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.scenario.DirectoryTrees;
import io.oxbow.bench.scenario.LocalSetup;
import io.oxbow.bench.totals.ConstantStock;
import io.oxbow.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Measures and checks the reads across partitions and the mirror, while transfers run. */
public final class ReadsBenchmark {
  private static final int SKU_COUNT = 10;

  private ReadsBenchmark() {}

  public static BenchmarkReport runBenchmark(LocalSetup setup, ReadsPlan plan) throws IOException {
    Path directory = setup.createDirectory("reads").resolve("cluster");
    BenchmarkReport report = new BenchmarkReport("reads");
    report.putField("seed", plan.seed());
    report.putField("partitions", plan.partitionCount());
    report.putField("records", plan.recordCount());
    report.putField("processor_count", Runtime.getRuntime().availableProcessors());
    ProgressLog.printMessage("starting a cluster in " + directory);
    try (LocalCluster cluster = LocalCluster.start(setup.createOptions(directory, 1));
        MirrorProcess mirror =
            plan.jdbcUrl() == null ? null : new MirrorProcess(cluster, plan, plan.jdbcUrl())) {
      setup.prepareWitnesses(cluster, report);
      runPhases(cluster, plan, mirror, report);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LoadException("the benchmark was interrupted");
    }
    if (report.getViolationCount() == 0 && !setup.isEverythingKept()) {
      DirectoryTrees.deleteTree(directory);
    }
    return report;
  }

  private static void runPhases(
      LocalCluster cluster, ReadsPlan plan, @Nullable MirrorProcess mirror, BenchmarkReport report)
      throws IOException, InterruptedException {
    SplittableRandom random = new SplittableRandom(plan.seed());
    ConstantStock stock = new ConstantStock("total-", SKU_COUNT, plan.listPartitions());
    ReadTimings reads = new ReadTimings(cluster, plan, report, random.split());
    ProgressLog.printMessage("loading the records");
    reads.loadRecords();
    stock.loadStock(cluster.createAdminClient());
    ProgressLog.printMessage("timing the reads");
    try (WriteLoad transfers =
        new WriteLoad(cluster, plan.transfersPerSecond(), random, stock::drawTransfer)) {
      reads.timeReads(stock);
      report.putField("transfers_per_second", transfers.getWritesPerSecond());
    }
    if (mirror != null) {
      ProgressLog.printMessage("timing the mirror");
      new MirrorTimings(cluster, plan, mirror, report, random.split()).timeMirror();
    }
    if (plan.totalCount() > 0) {
      ProgressLog.printMessage("checking totals under faults");
      try (WriteLoad transfers =
          new WriteLoad(cluster, plan.transfersPerSecond(), random, stock::drawTransfer)) {
        new TotalsUnderFaults(cluster, plan, stock, mirror, random.split()).runChecks();
        report.putField("transfers_per_second_under_faults", transfers.getWritesPerSecond());
      }
    }
    stock.addFigures(report, "checks");
  }
}
