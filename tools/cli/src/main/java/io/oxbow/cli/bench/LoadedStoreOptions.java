package io.oxbow.cli.bench;

import io.oxbow.bench.workload.WorkloadShape;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that describe the loaded store from which the warehouse workload starts. */
final class LoadedStoreOptions {
  static final double DEFAULT_BODY_SHARE = 0.1;

  @Mixin RecordOptions records = new RecordOptions();

  @Option(
      names = "--store",
      paramLabel = "DIR",
      description = "Keeps loaded stores here, for later runs with the same records.")
  @Nullable Path directory;

  @Option(
      names = "--store-seed",
      paramLabel = "S",
      description = "Decides the loaded records. Default: ${DEFAULT-VALUE}.")
  long recordSeed = 1;

  WorkloadShape createShape(boolean isWarehouse, long seed, int siteCount) {
    return records.createShape(isWarehouse, seed, siteCount, recordSeed, DEFAULT_BODY_SHARE);
  }
}
