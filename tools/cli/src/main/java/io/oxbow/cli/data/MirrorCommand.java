package io.oxbow.cli.data;

import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import io.oxbow.client.OxbowClient;
import io.oxbow.mirror.MirrorException;
import io.oxbow.mirror.PostgresMirror;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code oxbow mirror}. */
@Command(
    name = "mirror",
    description = "Keeps a copy of the fleet in another database.",
    subcommands = MirrorCommand.Postgres.class)
public final class MirrorCommand {
  @Command(name = "postgres", description = "Keeps PostgreSQL tables current, until it is stopped.")
  static final class Postgres implements Callable<Integer> {
    private record Report(
        String table, @Nullable Long csn, @Nullable Double lagSeconds, long rowCount) {}

    @Parameters(
        paramLabel = "JDBC_URL",
        description = "Such as jdbc:postgresql://db/erp?user=oxbow. Keep a password in ~/.pgpass.")
    private String jdbcUrl;

    @Option(
        names = "--tables",
        split = ",",
        paramLabel = "T",
        description = "records, writes or both. Default: records.")
    private Set<PostgresMirror.Table> tables = EnumSet.of(PostgresMirror.Table.RECORDS);

    @Option(
        names = "--report-interval",
        paramLabel = "TIME",
        description = "How often it prints its lag. Default: 10s.")
    private Duration reportInterval = Duration.ofSeconds(10);

    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public Integer call() throws InterruptedException {
      if (reportInterval.toMillis() < 1) {
        throw new CommandException("--report-interval must be positive");
      }
      try {
        new PostgresMirror(jdbcUrl, tables, this::createClient, output::printProgress)
            .runMirror(reportInterval, this::printReport);
      } catch (MirrorException e) {
        throw new CommandException(
            String.valueOf(e.getMessage()).replaceAll("\\s*\\R\\s*", "; "), e);
      }
      return ExitCode.OK;
    }

    private synchronized OxbowClient createClient() {
      return connection.createRenewingClient();
    }

    private void printReport(PostgresMirror.Progress progress) {
      Instant currentAt = progress.currentAt();
      Double lagSeconds =
          currentAt == null ? null : Duration.between(currentAt, Instant.now()).toMillis() / 1e3;
      String text =
          progress.csn() == null
              ? progress.table() + ": this process has not committed yet"
              : String.format(
                  Locale.ROOT,
                  "%s: CSN %d, lag %s, %,d rows stored",
                  progress.table(),
                  progress.csn(),
                  lagSeconds == null ? "unknown" : lagSeconds + " s",
                  progress.rowCount());
      output.printResult(
          text, new Report(progress.table(), progress.csn(), lagSeconds, progress.rowCount()));
    }
  }
}
