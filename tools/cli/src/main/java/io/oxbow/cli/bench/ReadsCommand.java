package io.oxbow.cli.bench;

import io.oxbow.bench.reads.ReadsBenchmark;
import io.oxbow.bench.reads.ReadsPlan;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.cli.CommandException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "reads", description = "Times reads across partitions, and the PostgreSQL mirror.")
final class ReadsCommand extends ReportCommand {
  @Option(names = "--partitions", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int partitionCount = 300;

  @Option(names = "--records", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int recordCount = 3_000_000;

  @Option(
      names = "--transfer-rate",
      paramLabel = "N",
      description = "Transfers a second. Default: ${DEFAULT-VALUE}.")
  int transfersPerSecond = 1000;

  @Option(
      names = "--mirror-rate",
      paramLabel = "N",
      description = "Writes a second while the mirror is timed. Default: ${DEFAULT-VALUE}.")
  int mirrorWritesPerSecond = 40_000;

  @Option(
      names = "--totals",
      paramLabel = "N",
      description = "Totals to check under faults; 0 for no faults. Default: ${DEFAULT-VALUE}.")
  int totalCount = 1000;

  @Option(
      names = "--postgres",
      paramLabel = "JDBC_URL",
      description = "Also runs the mirror, in a temporary schema of this database.")
  @Nullable String jdbcUrl;

  @Option(names = "--seed", paramLabel = "S", description = "Default: random.")
  long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Mixin LocalOptions localOptions = new LocalOptions();

  @Override
  BenchmarkReport createReport() throws IOException {
    String home = System.getProperty("oxbow.home");
    if (home == null) {
      throw new CommandException("this benchmark must be started by the oxbow script");
    }
    return ReadsBenchmark.runBenchmark(
        localOptions.createSetup(Map.of()),
        new ReadsPlan(
            partitionCount,
            recordCount,
            transfersPerSecond,
            mirrorWritesPerSecond,
            totalCount,
            seed,
            jdbcUrl,
            Path.of(home, "bin", "oxbow")));
  }
}
