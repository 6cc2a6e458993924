import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.api.LogFilter;
import io.oxbow.api.LogReply;
import io.oxbow.client.ClientOptions;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.OxbowException;
import io.oxbow.client.RefusedException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.List;

/**
 * Mirrors the write log into the PostgreSQL table {@code oxbow_writes}, each write exactly once. A
 * page and the cursor after it commit in one transaction, so the program may be killed at any time,
 * and several copies may run. After a restore, the writes that it lost move to {@code
 * oxbow_lost_writes}. It reconnects to a database that it has reached once. Any error that a retry
 * cannot cure, such as an expired cursor, ends it.
 *
 * <p>Arguments: URL[,URL...] TOKEN_FILE JDBC_URL [CA_CERTIFICATE]. The URLs are commit nodes'.
 */
public final class PostgresMirror {
  private static final int PAGE_SIZE = 1000;
  private static final long CSNS_PER_GENERATION = 1L << 45;
  private static final Duration PAGE_WAIT = Duration.ofSeconds(5);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** A failed connection, a server that stops or starts, and a server without a free connection. */
  private static final String CONNECTION_SQL_STATES = "08...|57P0.|53300";

  /** Unlike jsonb, the type json accepts every string of Oxbow's. */
  private static final String SCHEMA =
      """
      SELECT pg_advisory_xact_lock(hashtext('oxbow_schema'));
      CREATE TABLE IF NOT EXISTS oxbow_writes (
        csn bigint PRIMARY KEY, accepted_at timestamptz NOT NULL, site text NOT NULL,
        principal text NOT NULL, session text NOT NULL, sequence bigint NOT NULL,
        procedure text, committed boolean NOT NULL, args json, detail json);
      CREATE TABLE IF NOT EXISTS oxbow_lost_writes (LIKE oxbow_writes);
      CREATE TABLE IF NOT EXISTS oxbow_cursor AS SELECT 0::bigint AS csn;
      """;

  public static void main(String[] arguments) throws Exception {
    if (arguments.length < 3) {
      System.err.println("usage: PostgresMirror URL[,URL...] TOKEN_FILE JDBC_URL [CA_CERTIFICATE]");
      System.exit(2);
    }
    List<URI> nodeUrls = Arrays.stream(arguments[0].split(",")).map(URI::create).toList();
    ClientOptions options = new ClientOptions(nodeUrls, Files.readString(Path.of(arguments[1])));
    if (arguments.length > 3) {
      options.setCaCertificate(Path.of(arguments[3]));
    }
    try (Connection database = DriverManager.getConnection(arguments[2]);
        Statement statement = database.createStatement()) {
      database.setAutoCommit(false);
      statement.execute(SCHEMA);
      database.commit();
    }
    OxbowClient client = new OxbowClient(options);
    while (true) {
      try (Connection database = DriverManager.getConnection(arguments[2])) {
        database.setAutoCommit(false);
        mirrorLog(client, database);
      } catch (SQLException e) {
        if (e.getSQLState() == null || !e.getSQLState().matches(CONNECTION_SQL_STATES)) {
          throw e;
        }
        // The stored cursor shows whether an interrupted commit took effect.
        System.err.println(e.getMessage());
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private static void mirrorLog(OxbowClient client, Connection database)
      throws SQLException, InterruptedException {
    while (true) {
      long csn = readCursor(database);
      try {
        storePage(database, csn, client.getLog(csn, LogFilter.ALL, PAGE_SIZE, PAGE_WAIT));
      } catch (OxbowException e) {
        System.err.println(e.getMessage());
        if (e instanceof RefusedException refusal && refusal.getProblem().forkCsn() != null) {
          // Otherwise only this copy's session token is old: another copy has moved the cursor on.
          if ("after".equals(refusal.getProblem().field())) {
            long forkCsn = refusal.getProblem().forkCsn();
            rewindToFork(database, csn, forkCsn > 0 ? forkCsn : findGenerationBase(database, csn));
          }
          client.dropReadGuarantees();
        } else if (e instanceof RefusedException refusal && !refusal.getProblem().retrySafe()) {
          throw e;
        } else {
          Thread.sleep(RETRY_DELAY);
        }
      }
    }
  }

  private static long readCursor(Connection database) throws SQLException {
    try (Statement statement = database.createStatement();
        ResultSet row = statement.executeQuery("SELECT csn FROM oxbow_cursor")) {
      row.next();
      long csn = row.getLong(1);
      database.commit();
      return csn;
    }
  }

  /** Returns the CSN of the last stored write that precedes the generation of {@code csn}, or 0. */
  private static long findGenerationBase(Connection database, long csn) throws SQLException {
    try (PreparedStatement query =
        database.prepareStatement("SELECT coalesce(max(csn), 0) FROM oxbow_writes WHERE csn < ?")) {
      query.setLong(1, csn - csn % CSNS_PER_GENERATION);
      try (ResultSet row = query.executeQuery()) {
        row.next();
        return row.getLong(1);
      }
    }
  }

  /** Locks the cursor until the commit. Returns false if another copy has moved it meanwhile. */
  private static boolean moveCursor(Connection database, long fromCsn, long toCsn)
      throws SQLException {
    try (PreparedStatement update =
        database.prepareStatement("UPDATE oxbow_cursor SET csn = ? WHERE csn = ?")) {
      update.setLong(1, toCsn);
      update.setLong(2, fromCsn);
      return update.executeUpdate() == 1;
    }
  }

  private static void storePage(Connection database, long afterCsn, LogReply page)
      throws SQLException {
    if (moveCursor(database, afterCsn, page.next())) {
      try (PreparedStatement insert =
          database.prepareStatement(
              "INSERT INTO oxbow_writes VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?::json, ?::json)")) {
        for (LogReply.Entry write : page.writes()) {
          boolean isCommitted = write.reason() == null;
          JsonNode detail =
              isCommitted ? write.result() : ApiJson.MAPPER.valueToTree(write.reason());
          insert.setLong(1, write.csn());
          insert.setObject(2, OffsetDateTime.parse(write.acceptedAt()));
          insert.setString(3, write.site());
          insert.setString(4, write.principal());
          insert.setString(5, write.session());
          insert.setLong(6, write.sequence());
          insert.setString(7, write.procedure());
          insert.setBoolean(8, isCommitted);
          insert.setString(9, write.args() == null ? null : write.args().toString());
          insert.setString(10, detail == null ? null : detail.toString());
          insert.addBatch();
        }
        insert.executeBatch();
      }
      // A restore to a later fork point brings back writes that an earlier one lost.
      try (PreparedStatement delete =
          database.prepareStatement(
              "DELETE FROM oxbow_lost_writes USING oxbow_writes AS live"
                  + " WHERE live.csn > ? AND live.csn = oxbow_lost_writes.csn")) {
        delete.setLong(1, afterCsn);
        delete.executeUpdate();
      }
    }
    database.commit();
  }

  private static void rewindToFork(Connection database, long csn, long forkCsn)
      throws SQLException {
    if (moveCursor(database, csn, forkCsn)) {
      try (PreparedStatement move =
          database.prepareStatement(
              """
              WITH lost AS (DELETE FROM oxbow_writes WHERE csn > ? RETURNING *)
              INSERT INTO oxbow_lost_writes SELECT * FROM lost
              """)) {
        move.setLong(1, forkCsn);
        move.executeUpdate();
      }
    }
    database.commit();
  }
}
