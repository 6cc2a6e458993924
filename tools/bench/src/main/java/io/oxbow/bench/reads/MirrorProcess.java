package io.oxbow.bench.reads;

import io.oxbow.bench.load.LoadException;
import io.oxbow.client.FleetQuery;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.fleet.Polling;
import io.oxbow.mirror.CopyRows;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** Runs {@code oxbow mirror postgres} on a schema of its own, which it drops when it is closed. */
final class MirrorProcess implements AutoCloseable {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(5);

  private final LocalCluster cluster;
  private final ReadsPlan plan;
  private final String schema = "oxbow_bench_" + Long.toHexString(System.nanoTime());
  private final String jdbcUrl;
  private final Connection database;
  private @Nullable Process process;

  MirrorProcess(LocalCluster cluster, ReadsPlan plan, String databaseUrl) {
    this.cluster = cluster;
    this.plan = plan;
    jdbcUrl = databaseUrl + (databaseUrl.contains("?") ? "&" : "?") + "currentSchema=" + schema;
    try {
      database = DriverManager.getConnection(jdbcUrl);
    } catch (SQLException e) {
      throw createFailure(e);
    }
    executeSql("CREATE SCHEMA " + schema);
  }

  void startMirror() {
    try {
      process = plan.createCommand(cluster, "mirror", "postgres", jdbcUrl).start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void killMirror() {
    if (process != null) {
      checkAlive();
      var _ = process.destroyForcibly().onExit().join();
      process = null;
    }
  }

  /** Waits until the table has everything that has committed so far. */
  void awaitCurrentTable() {
    long csn =
        cluster
            .createAdminClient()
            .getFleetReader()
            .readPage(FleetQuery.ofKey("any").withLatestView(), null, 1)
            .csn();
    if (!Polling.waitUntil(
        CATCH_UP_TIMEOUT,
        () -> {
          checkAlive();
          return queryLongs("SELECT count(to_regclass('oxbow_mirror'))").getFirst() > 0
              && queryLongs("SELECT max(csn) FROM oxbow_mirror").getFirst() >= csn;
        })) {
      throw new LoadException("the mirror has not reached CSN " + csn + " in " + CATCH_UP_TIMEOUT);
    }
  }

  /** Returns the columns of the only row. Any thread may call it. */
  List<Long> queryLongs(String sql) {
    try (Statement statement = database.createStatement();
        ResultSet row = statement.executeQuery(sql)) {
      row.next();
      List<Long> values = new ArrayList<>();
      for (int column = 1; column <= row.getMetaData().getColumnCount(); column++) {
        values.add(row.getLong(column));
      }
      return values;
    } catch (SQLException e) {
      throw createFailure(e);
    }
  }

  void executeSql(String sql) {
    try (Statement statement = database.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw createFailure(e);
    }
  }

  void copyRows(String table, CopyRows rows) {
    try {
      database
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY " + table + " FROM STDIN (FORMAT binary)", rows.finishInput());
    } catch (SQLException | IOException e) {
      throw createFailure(e);
    }
  }

  @Override
  public void close() {
    if (process != null) {
      var _ = process.destroyForcibly().onExit().join();
    }
    try (database) {
      executeSql("DROP SCHEMA " + schema + " CASCADE");
    } catch (SQLException e) {
      throw createFailure(e);
    }
  }

  private void checkAlive() {
    if (process != null && !process.isAlive()) {
      throw new LoadException("the mirror has exited; see mirror.log in " + cluster.getDirectory());
    }
  }

  private static LoadException createFailure(Exception cause) {
    return new LoadException("PostgreSQL: " + cause.getMessage(), cause);
  }
}
