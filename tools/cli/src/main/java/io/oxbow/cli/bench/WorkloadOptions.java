package io.oxbow.cli.bench;

import io.oxbow.bench.workload.WorkloadShape;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that choose the scanners' workload. */
final class WorkloadOptions {
  enum Workload {
    STANDARD,
    WAREHOUSE
  }

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      description = "One of standard and warehouse. Default: standard.")
  Workload workload = Workload.STANDARD;

  @Mixin RecordOptions records = new RecordOptions();

  WorkloadShape createShape(long seed, int siteCount) {
    return records.createShape(workload == Workload.WAREHOUSE, seed, siteCount, seed, 1);
  }
}
