package io.oxbow.mirror;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.StatusReply;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.OxbowException;
import io.oxbow.client.RefusedException;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one table current. A producer thread reads and encodes pages, while the calling thread
 * stores them. After any failure both start again from the stored cursor, which shows whether an
 * interrupted commit took effect.
 */
final class TableMirror {
  private static final Duration MIN_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final int MAX_QUEUED_BATCHES = 2;

  /**
   * A failed connection; a server that stops, starts, is a standby or has no free connection; an
   * idle transaction that was ended; a timeout of a lock; a deadlock; a cancelled statement.
   */
  private static final String TRANSIENT_SQL_STATES =
      "08...|57P0.|25006|53300|25P03|55P03|40P01|57014";

  /** A batch, or the end of the producer with its failure, if any. */
  private record Item(@Nullable Batch batch, @Nullable Throwable failure) {}

  private final MirroredTable table;
  private final String jdbcUrl;
  private final Supplier<OxbowClient> clients;
  private final Consumer<String> log;
  private Duration timeout = MIN_TIMEOUT;
  private boolean hasConnected;
  private volatile PostgresMirror.Progress progress;

  TableMirror(
      MirroredTable table, String jdbcUrl, Supplier<OxbowClient> clients, Consumer<String> log) {
    this.table = table;
    this.jdbcUrl = jdbcUrl;
    this.clients = clients;
    this.log = log;
    progress = new PostgresMirror.Progress(table.getName(), null, null, 0);
  }

  /** Any thread may call it. */
  PostgresMirror.Progress getProgress() {
    return progress;
  }

  /** Runs until it is interrupted, or throws {@link MirrorException}. */
  void runMirror() throws InterruptedException {
    while (true) {
      boolean wasAuthorized = false;
      try (TableConnection database = new TableConnection(jdbcUrl, table, timeout)) {
        hasConnected = true;
        // A new client has no session token from a history that a restore has lost.
        OxbowClient client = clients.get();
        String fleetId = fetchFleetId(client);
        wasAuthorized = true;
        if (fleetId != null) {
          followSource(client, database, database.prepareTable(fleetId));
        }
      } catch (SQLException e) {
        // A wrong address also has the state of a failed connection.
        if (!hasConnected || !String.valueOf(e.getSQLState()).matches(TRANSIENT_SQL_STATES)) {
          throw new MirrorException("PostgreSQL: " + e.getMessage(), e);
        }
        // The statement may need that long, and must finish in some attempt.
        timeout = e instanceof SQLTimeoutException ? timeout.multipliedBy(2) : timeout;
        log.accept(table.getName() + " reconnects: " + e.getMessage());
      } catch (OxbowException e) {
        // A request may have been sent just before its token was renewed.
        if (e instanceof RefusedException refusal
            && !isTransient(refusal)
            && !(wasAuthorized && refusal.hasCode(ErrorCode.UNAUTHORIZED))) {
          throw new MirrorException(String.valueOf(e.getMessage()), e);
        }
        log.accept(table.getName() + " retries: " + e.getMessage());
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  /** The next attempt handles a lost cursor, if that is the stored one. */
  private static boolean isTransient(RefusedException refusal) {
    return refusal.getProblem().retrySafe()
        || refusal.hasCode(ErrorCode.EXPIRED)
        || refusal.hasCode(ErrorCode.HISTORY_FORKED);
  }

  /**
   * Returns the first half of the history's id, which restores keep, or null if no node knows it.
   */
  private static @Nullable String fetchFleetId(OxbowClient client) {
    // Any node answers for its status, so this read first moves the client to one with a quorum.
    var _ = client.getFleetReader().readLatestCsn();
    StatusReply status = client.getStatus();
    if (!status.site().equals("hq")) {
      throw new MirrorException(
          status.name() + " is not a commit node, which the mirror needs", null);
    }
    String historyId = status.details().at("/group/history_id").asText();
    return status.ready() && historyId.matches("[0-9a-f]{16}") ? historyId.substring(0, 8) : null;
  }

  /** Returns if the producer does, or another process has moved the cursor. */
  private void followSource(OxbowClient client, TableConnection database, @Nullable Long startCsn)
      throws SQLException, InterruptedException {
    // The table may have been replaced or rewound, so no earlier sample describes it.
    LagTracker lags = new LagTracker();
    if (progress.csn() != null && (startCsn == null || startCsn < progress.csn())) {
      progress = new PostgresMirror.Progress(table.getName(), startCsn, null, progress.rowCount());
    }
    BlockingQueue<Item> queue = new ArrayBlockingQueue<>(MAX_QUEUED_BATCHES);
    Thread producer =
        Thread.ofPlatform()
            .name(table.getName() + "-source")
            .daemon()
            .start(() -> runProducer(client, startCsn, queue));
    try {
      Long csn = startCsn;
      long stagedCount = 0;
      Item item = queue.take();
      while (item.batch() instanceof Batch(CopyRows rows, Batch.Boundary boundary)) {
        database.stageRows(rows);
        stagedCount += rows.getRowCount();
        if (boundary != null) {
          csn = commitRows(database, lags, csn, boundary, stagedCount);
          stagedCount = 0;
          if (csn == null) {
            return;
          }
        }
        item = queue.take();
      }
      if (item.failure() instanceof OxbowException failure) {
        throw failure;
      } else if (item.failure() != null) {
        throw item.failure() instanceof MirrorException failure
            ? failure
            : new MirrorException(item.failure().toString(), item.failure());
      }
    } finally {
      producer.interrupt();
    }
  }

  private @Nullable Long commitRows(
      TableConnection database,
      LagTracker lags,
      @Nullable Long fromCsn,
      Batch.Boundary boundary,
      long rowCount)
      throws SQLException {
    Long currentNanos = null;
    if (boundary.csn() != null) {
      lags.addSample(boundary.nodeCsn(), boundary.requestNanos());
      currentNanos = lags.findCurrentNanos(boundary.csn());
    }
    Instant currentAt =
        currentNanos == null
            ? progress.currentAt()
            : Instant.now().minusNanos(System.nanoTime() - currentNanos);
    Long csn = database.commitRows(fromCsn, boundary, currentNanos);
    timeout = MIN_TIMEOUT;
    if (csn != null) {
      progress =
          new PostgresMirror.Progress(
              table.getName(), csn, currentAt, progress.rowCount() + rowCount);
    }
    return csn;
  }

  private void runProducer(OxbowClient client, @Nullable Long csn, BlockingQueue<Item> queue) {
    try {
      Throwable failure = null;
      try {
        table.produceBatches(client, csn, batch -> queue.put(new Item(batch, null)));
      } catch (RuntimeException | Error e) {
        failure = e;
      }
      queue.put(new Item(null, failure));
    } catch (InterruptedException e) {
      // The consumer has ended.
      Thread.currentThread().interrupt();
    }
  }
}
