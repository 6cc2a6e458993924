package io.oxbow.cli.bench;

import io.oxbow.bench.workload.WorkloadShape;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose the scanners' workload. */
final class WorkloadOptions {
  static final String RECORDS_DESCRIPTION =
      "Pallets at each site, with a tenth as many SKUs. Only for the warehouse workload. Default: 200000.";

  private static final int DEFAULT_RECORD_COUNT = 200_000;

  enum Workload {
    STANDARD,
    WAREHOUSE
  }

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      description = "One of standard and warehouse. Default: standard.")
  Workload workload = Workload.STANDARD;

  @Option(names = "--records", paramLabel = "N", description = RECORDS_DESCRIPTION)
  @Nullable Integer recordCount;

  WorkloadShape createShape(long seed, int siteCount) {
    return createShape(workload == Workload.WAREHOUSE, recordCount, seed, siteCount);
  }

  static WorkloadShape createShape(
      boolean isWarehouse, @Nullable Integer recordCount, long seed, int siteCount) {
    if (isWarehouse) {
      return WorkloadShape.createWarehouse(
          seed, siteCount, recordCount == null ? DEFAULT_RECORD_COUNT : recordCount);
    }
    if (recordCount != null) {
      throw new IllegalArgumentException("--records needs --workload warehouse");
    }
    return WorkloadShape.createStandard(seed, siteCount);
  }
}
