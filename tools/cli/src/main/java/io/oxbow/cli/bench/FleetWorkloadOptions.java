package io.oxbow.cli.bench;

import io.oxbow.bench.commit.LoadedStore;
import io.oxbow.bench.workload.WorkloadShape;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The workload of a storm across machines, which may start from the store of `bench store`. */
final class FleetWorkloadOptions {
  @Mixin WorkloadOptions workload = new WorkloadOptions();

  @Option(
      names = "--store-seed",
      paramLabel = "S",
      description =
          "The members were founded by `bench store` with this seed, whose default is 1. Default: the fleet starts empty.")
  @Nullable Long recordSeed;

  WorkloadShape createShape(long seed, int siteCount) {
    if (recordSeed == null) {
      return workload.createShape(seed, siteCount);
    }
    if (workload.workload != WorkloadOptions.Workload.WAREHOUSE) {
      throw new IllegalArgumentException("--store-seed needs --workload warehouse");
    }
    return workload.records.createShape(
        /* isWarehouse= */ true,
        seed,
        siteCount,
        recordSeed,
        LoadedStoreOptions.DEFAULT_BODY_SHARE);
  }

  /** Returns null if the fleet starts empty. */
  @Nullable LoadedStore createStore(int siteCount) {
    return recordSeed == null ? null : new LoadedStore(createShape(0, siteCount));
  }
}
