package io.oxbow.mirror;

import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/**
 * One table's connection. One thread uses it.
 *
 * <p>A transaction copies its rows into a temporary table, which locks nothing that others use. One
 * last message then moves the cursor and the rows, and commits. So a mirror that waits for Oxbow,
 * is paused or has lost its connection holds no row lock, and several may run.
 */
final class TableConnection implements AutoCloseable {
  private static final String CONNECTION_FAILURE = "08006";

  /** The time that a statement may take for each staged row, beyond the timeout. */
  private static final long NANOS_PER_STAGED_ROW = 100_000;

  private static final String SCHEMA_SQL =
      """
      SELECT pg_advisory_xact_lock(hashtext('oxbow_schema'));
      CREATE TABLE IF NOT EXISTS oxbow_mirror (
        table_name text PRIMARY KEY, csn bigint, current_at timestamptz, fleet_id text);
      """;

  /** The temporary table has no statistics, so the planner would compile short statements. */
  private static final String SESSION_SQL =
      """
      SET default_transaction_isolation = 'read committed';
      SET idle_in_transaction_session_timeout = '10min';
      SET lock_timeout = '10s';
      SET jit = off;
      SET work_mem = '64MB';
      SET temp_buffers = '64MB';
      """;

  /** A write to a half-open socket ignores the driver's timeouts, so a timer closes the socket. */
  private static final ScheduledThreadPoolExecutor TIMERS =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("mirror-timer").daemon().factory());

  static {
    TIMERS.setRemoveOnCancelPolicy(true);
  }

  private interface Call<T> {
    T run() throws SQLException, IOException;
  }

  private final Connection connection;
  private final MirroredTable table;
  private final Duration timeout;
  private long stagedRowCount;

  /** A call that takes longer than {@code timeout} closes the connection. */
  TableConnection(String jdbcUrl, MirroredTable table, Duration timeout) throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("ApplicationName", "oxbow mirror " + table.getName());
    properties.setProperty("loginTimeout", Long.toString(timeout.toSeconds()));
    connection = DriverManager.getConnection(jdbcUrl, properties);
    this.table = table;
    this.timeout = timeout;
  }

  /** Creates what is missing, and returns the cursor, or null before the first transaction. */
  @Nullable Long prepareTable(String fleetId) throws SQLException {
    if (!"UTF8".equals(queryText("SHOW server_encoding"))) {
      throw new MirrorException("the database's encoding must be UTF8", null);
    }
    executeSql(
        SESSION_SQL
            + "CREATE TEMPORARY TABLE staged ("
            + table.getStagedColumnsSql()
            + ") ON COMMIT DELETE ROWS");
    String rowFilter = " WHERE table_name = '" + table.getName() + "'";
    executeSql(
        SCHEMA_SQL
            + table.getSchemaSql()
            + "UPDATE oxbow_mirror SET fleet_id = '"
            + fleetId
            + "'"
            + rowFilter
            + " AND fleet_id IS NULL");
    if (!fleetId.equals(queryText("SELECT fleet_id FROM oxbow_mirror" + rowFilter))) {
      throw new MirrorException(
          table.getName()
              + " mirrors another fleet; use another database or schema, or drop the mirror's tables",
          null);
    }
    String csn = queryText("SELECT csn FROM oxbow_mirror" + rowFilter);
    return csn == null ? null : Long.valueOf(csn);
  }

  void stageRows(CopyRows rows) throws SQLException {
    if (rows.getRowCount() == 0) {
      return;
    }
    if (stagedRowCount == 0) {
      executeSql("BEGIN");
    }
    stagedRowCount +=
        runCall(
            rows.getRowCount(),
            () ->
                connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY staged FROM STDIN (FORMAT binary)", rows.finishInput()));
  }

  /**
   * Commits the staged rows, and returns the new cursor. Returns null, and changes nothing, if
   * another process has moved the cursor from {@code fromCsn}.
   *
   * @param lag the age of the newest state of the fleet that the table then includes, if known
   */
  @Nullable Long commitRows(@Nullable Long fromCsn, Batch.Boundary boundary, @Nullable Duration lag)
      throws SQLException {
    String sql =
        """
        WITH moved AS (
          UPDATE oxbow_mirror SET csn = %s, current_at = %s
          WHERE table_name = '%s' AND csn IS NOT DISTINCT FROM %s RETURNING csn),
        %s
        SELECT csn FROM moved%s
        """
            .formatted(
                boundary.csnSql(),
                lag == null
                    ? "current_at"
                    : "statement_timestamp() - interval '" + lag.toMillis() + " ms'",
                table.getName(),
                fromCsn,
                boundary.changeSql(),
                stagedRowCount > 0 ? "; COMMIT" : "");
    String csn = queryText(sql);
    stagedRowCount = 0;
    return csn == null ? null : Long.valueOf(csn);
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private void executeSql(String sql) throws SQLException {
    runCall(
        0,
        () -> {
          try (Statement statement = connection.createStatement()) {
            return statement.execute(sql);
          }
        });
  }

  /** Returns the first value of the first statement's result, or null if that has no row. */
  private @Nullable String queryText(String sql) throws SQLException {
    return this.<Optional<String>>runCall(
            stagedRowCount,
            () -> {
              try (Statement statement = connection.createStatement()) {
                statement.execute(sql);
                ResultSet rows = statement.getResultSet();
                return Optional.ofNullable(rows.next() ? rows.getString(1) : null);
              }
            })
        .orElse(null);
  }

  private <T> T runCall(long rowCount, Call<T> call) throws SQLException {
    ScheduledFuture<?> timer =
        TIMERS.schedule(
            () -> {
              connection.abort(Runnable::run);
              return null;
            },
            timeout.toNanos() + rowCount * NANOS_PER_STAGED_ROW,
            TimeUnit.NANOSECONDS);
    try {
      return call.run();
    } catch (IOException e) {
      throw new SQLException(e.getMessage(), CONNECTION_FAILURE, e);
    } catch (SQLException e) {
      throw timer.getDelay(TimeUnit.NANOSECONDS) > 0
          ? e
          : new SQLTimeoutException("PostgreSQL did not answer in time", CONNECTION_FAILURE, e);
    } finally {
      timer.cancel(/* mayInterruptIfRunning= */ false);
    }
  }
}
