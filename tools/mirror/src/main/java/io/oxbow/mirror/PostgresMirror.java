package io.oxbow.mirror;

import io.oxbow.client.OxbowClient;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;

/** Mirrors a fleet into PostgreSQL. Each table has its own thread, connection and cursor. */
public final class PostgresMirror {
  /** What can be mirrored. */
  public enum Table {
    RECORDS,
    WRITES
  }

  /**
   * What this process has stored in one table.
   *
   * @param csn the cursor of its last transaction
   * @param currentAt the table has everything that had committed by then
   * @param rowCount the rows that its transactions have carried
   */
  public record Progress(
      String table, @Nullable Long csn, @Nullable Instant currentAt, long rowCount) {}

  private final List<TableMirror> mirrors;

  /**
   * Connects to nothing yet.
   *
   * @param clients creates clients of the commit nodes
   * @param log gets a line for each retry and copy, from any thread
   */
  public PostgresMirror(
      String jdbcUrl, Set<Table> tables, Supplier<OxbowClient> clients, Consumer<String> log) {
    // The URL may have a password, so the message omits it.
    if (!jdbcUrl.startsWith("jdbc:postgresql:") || Driver.parseURL(jdbcUrl, null) == null) {
      throw new MirrorException(
          "JDBC_URL must be like jdbc:postgresql://HOST:PORT/DATABASE?user=NAME", null);
    }
    mirrors =
        tables.stream()
            .sorted()
            .map(
                table ->
                    new TableMirror(
                        table == Table.RECORDS ? new RecordTable(log) : new WriteTable(),
                        jdbcUrl,
                        clients,
                        log))
            .toList();
  }

  /** Runs until it is interrupted or throws {@link MirrorException}, and reports each interval. */
  public void runMirror(Duration reportInterval, Consumer<Progress> onReport)
      throws InterruptedException {
    ExecutorService threads =
        Executors.newCachedThreadPool(Thread.ofPlatform().name("mirror").daemon().factory());
    CompletionService<Object> ended = new ExecutorCompletionService<>(threads);
    try {
      for (TableMirror mirror : mirrors) {
        var _ =
            ended.submit(
                () -> {
                  mirror.runMirror();
                  return mirror;
                });
      }
      Future<Object> failed;
      while ((failed = ended.poll(reportInterval.toMillis(), TimeUnit.MILLISECONDS)) == null) {
        mirrors.forEach(mirror -> onReport.accept(mirror.getProgress()));
      }
      Throwable cause = failed.exceptionNow();
      throw cause instanceof RuntimeException failure
          ? failure
          : new MirrorException(cause.toString(), cause);
    } finally {
      threads.shutdownNow();
    }
  }
}
