package io.oxbow.mirror;

import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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

  /**
   * No other session can freeze a temporary table, so it would hold back the database's frozen
   * transaction id until wraparound. It is truncated after the server has used this many ids. A new
   * table for each transaction would bloat the system catalogs.
   */
  private static final long MAX_STAGED_TABLE_AGE = 10_000;

  private static final String CLOCK_SQL = "(extract(epoch FROM clock_timestamp()) * 1e6)::bigint";

  /** Release 0.7.0 created the table without {@code storage_id}. */
  private static final String SCHEMA_SQL =
      """
      SELECT pg_advisory_xact_lock(hashtext('oxbow_schema'));
      CREATE TABLE IF NOT EXISTS oxbow_mirror (
        table_name text PRIMARY KEY, csn bigint, current_at timestamptz, fleet_id text, storage_id text);
      DO $$ BEGIN
        IF NOT EXISTS (
            SELECT FROM pg_attribute WHERE attrelid = 'oxbow_mirror'::regclass AND attname = 'storage_id') THEN
          ALTER TABLE oxbow_mirror ADD storage_id text;
        END IF;
      END $$;
      """;

  /**
   * The temporary table has no statistics, so the planner would compile short statements. The
   * mirror's own timer limits each statement. The idle timeouts remove the temporary table of a
   * paused mirror. Older servers lack two of the settings.
   */
  private static final String SESSION_SQL =
      """
      SET default_transaction_isolation = 'read committed';
      SET idle_in_transaction_session_timeout = '10min';
      SET statement_timeout = 0;
      SELECT set_config(name, '0', false) FROM pg_settings WHERE name = 'transaction_timeout';
      SELECT set_config(name, '10min', false) FROM pg_settings WHERE name = 'idle_session_timeout';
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
  private final String connectionId;
  private long stagedRowCount;
  private long truncationTransactionId;

  /** The server's clock had reached this time at {@link #serverTimeNanos}. */
  private Instant serverTime = Instant.EPOCH;

  private long serverTimeNanos;

  /** A call that takes longer than {@code timeout} closes the connection. */
  TableConnection(String jdbcUrl, MirroredTable table, Duration timeout) throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("ApplicationName", "oxbow mirror " + table.getName());
    properties.setProperty("loginTimeout", Long.toString(timeout.toSeconds()));
    connectionId = TrackedSocketFactory.registerConnection(properties);
    try {
      connection = DriverManager.getConnection(jdbcUrl, properties);
    } catch (SQLException e) {
      TrackedSocketFactory.closeSockets(connectionId);
      throw e;
    }
    this.table = table;
    this.timeout = timeout;
  }

  /**
   * Creates what is missing, and returns the cursor, or null before the first transaction. It
   * resets a cursor that was stored for another table of this name, or before a truncation.
   */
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
        """
        %1$s%2$s
        INSERT INTO oxbow_mirror (table_name) VALUES ('%3$s') ON CONFLICT DO NOTHING;
        UPDATE oxbow_mirror SET fleet_id = '%4$s'%5$s AND fleet_id IS NULL;
        UPDATE oxbow_mirror SET csn = %6$s, current_at = 'epoch', storage_id = %7$s
          %5$s AND storage_id IS DISTINCT FROM %7$s;
        %8$s
        """
            .formatted(
                SCHEMA_SQL,
                table.getSchemaSql(),
                table.getName(),
                fleetId,
                rowFilter,
                table.getInitialCursorSql(),
                formatStorageIdSql(),
                table.getMigrationSql()));
    if (!fleetId.equals(queryText("SELECT fleet_id FROM oxbow_mirror" + rowFilter))) {
      throw new MirrorException(
          table.getName()
              + " mirrors another fleet; use another database or schema, or drop the mirror's tables",
          null);
    }
    return queryCursor(
        "SELECT " + CLOCK_SQL + ", txid_current(), csn FROM oxbow_mirror" + rowFilter);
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
   * another process has moved the cursor from {@code fromCsn}, or has replaced the table.
   *
   * @param currentNanos the table then has everything that had committed by this time, if known
   */
  @Nullable Long commitRows(
      @Nullable Long fromCsn, Batch.Boundary boundary, @Nullable Long currentNanos)
      throws SQLException {
    // An earlier reading of the server's clock, so that no delay of this statement makes it later.
    String currentAtSql =
        currentNanos == null
            ? "current_at"
            : "'" + serverTime.plusNanos(currentNanos - serverTimeNanos) + "'";
    String sql =
        """
        WITH moved AS (
          UPDATE oxbow_mirror SET csn = %s, current_at = %s
          WHERE table_name = '%s' AND csn IS NOT DISTINCT FROM %s AND storage_id = %s RETURNING csn),
        %s
        SELECT %s, txid_current(), csn FROM moved%s
        """
            .formatted(
                boundary.csnSql(),
                currentAtSql,
                table.getName(),
                fromCsn,
                formatStorageIdSql(),
                boundary.changeSql(),
                CLOCK_SQL,
                stagedRowCount > 0 ? "; COMMIT" : "");
    return queryCursor(sql);
  }

  @Override
  public void close() throws SQLException {
    try {
      runCall(
          0,
          () -> {
            connection.close();
            return true;
          });
    } finally {
      TrackedSocketFactory.closeSockets(connectionId);
    }
  }

  /** Its value changes when the table is created again, truncated or rewritten. */
  private String formatStorageIdSql() {
    return "concat('%1$s'::regclass::oid, '/', pg_relation_filenode('%1$s'))"
        .formatted(table.getName());
  }

  /**
   * Runs {@code sql}, which ends any transaction, and selects the server's time, a transaction id
   * and the cursor. Returns null without a row or a cursor.
   */
  private @Nullable Long queryCursor(String sql) throws SQLException {
    List<@Nullable String> row = queryRow(sql);
    stagedRowCount = 0;
    if (row.isEmpty()) {
      return null;
    }
    serverTimeNanos = System.nanoTime();
    serverTime = Instant.EPOCH.plus(parseLong(row.get(0)), ChronoUnit.MICROS);
    long transactionId = parseLong(row.get(1));
    if (transactionId - truncationTransactionId > MAX_STAGED_TABLE_AGE) {
      executeSql("TRUNCATE staged");
      truncationTransactionId = transactionId;
    }
    return row.get(2) == null ? null : parseLong(row.get(2));
  }

  private static long parseLong(@Nullable String text) {
    return Long.parseLong(Objects.requireNonNull(text));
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

  private @Nullable String queryText(String sql) throws SQLException {
    List<@Nullable String> row = queryRow(sql);
    return row.isEmpty() ? null : row.getFirst();
  }

  /** Returns the first row of the first statement's result, which is empty if there is none. */
  private List<@Nullable String> queryRow(String sql) throws SQLException {
    List<@Nullable String> values = new ArrayList<>();
    runCall(
        stagedRowCount,
        () -> {
          try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
            ResultSet rows = statement.getResultSet();
            int columnCount = rows.next() ? rows.getMetaData().getColumnCount() : 0;
            for (int column = 1; column <= columnCount; column++) {
              values.add(rows.getString(column));
            }
            return columnCount;
          }
        });
    return values;
  }

  private <T> T runCall(long rowCount, Call<T> call) throws SQLException {
    ScheduledFuture<?> timer =
        TIMERS.schedule(
            () -> {
              TrackedSocketFactory.closeSockets(connectionId);
              // The URL may name another socket factory.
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
