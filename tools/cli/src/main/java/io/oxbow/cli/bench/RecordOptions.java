package io.oxbow.cli.bench;

import io.oxbow.bench.workload.WorkloadShape;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that size the warehouse workload's records. */
final class RecordOptions {
  private static final int DEFAULT_RECORD_COUNT = 200_000;

  @Option(
      names = "--records",
      paramLabel = "N",
      description =
          "Pallets at each site, with a tenth as many SKUs. Only for the warehouse workload. Default: 200000.")
  @Nullable Integer recordCount;

  @Option(
      names = "--body-share",
      paramLabel = "F",
      description =
          "The share of those pallets that have 300 bytes to 2 KB. Default: 0.1 in a loaded store, and otherwise 1.")
  @Nullable Double bodyShare;

  WorkloadShape createShape(
      boolean isWarehouse, long seed, int siteCount, long recordSeed, double defaultBodyShare) {
    if (isWarehouse) {
      return WorkloadShape.createWarehouse(
              seed, siteCount, Objects.requireNonNullElse(recordCount, DEFAULT_RECORD_COUNT))
          .withRecords(recordSeed, Objects.requireNonNullElse(bodyShare, defaultBodyShare));
    }
    if (recordCount != null || bodyShare != null) {
      throw new IllegalArgumentException("--records and --body-share need --workload warehouse");
    }
    return WorkloadShape.createStandard(seed, siteCount);
  }
}
