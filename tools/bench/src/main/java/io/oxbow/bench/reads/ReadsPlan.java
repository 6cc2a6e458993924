package io.oxbow.bench.reads;

import io.oxbow.bench.load.LoadException;
import io.oxbow.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sizes of a {@link ReadsBenchmark}.
 *
 * @param recordCount the small records of all partitions together
 * @param totalCount the totals that are checked under faults, through the API and in the mirror
 *     each
 * @param jdbcUrl a database in which the benchmark may create a schema; null to omit the mirror
 * @param launcher the {@code oxbow} script
 */
public record ReadsPlan(
    int partitionCount,
    int recordCount,
    int transfersPerSecond,
    int mirrorWritesPerSecond,
    int totalCount,
    long seed,
    @Nullable String jdbcUrl,
    Path launcher) {
  public ReadsPlan {
    if (partitionCount < 2
        || recordCount < partitionCount
        || transfersPerSecond < 1
        || mirrorWritesPerSecond < 1
        || totalCount < 0) {
      throw new LoadException(
          "--partitions must be at least 2, --records at least as many, the rates positive, and --totals not negative");
    }
  }

  List<String> listPartitions() {
    return IntStream.range(0, partitionCount).mapToObj(ReadsPlan::formatPartition).toList();
  }

  int getItemCount() {
    return recordCount / partitionCount;
  }

  static String formatPartition(int index) {
    return "warehouse-" + index;
  }

  ProcessBuilder createCommand(LocalCluster cluster, String... arguments) {
    List<String> command = new ArrayList<>(List.of(launcher.toString()));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--dir", cluster.getDirectory().toString()));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(
            ProcessBuilder.Redirect.appendTo(
                cluster.getDirectory().resolve(arguments[0] + ".log").toFile()));
  }
}
