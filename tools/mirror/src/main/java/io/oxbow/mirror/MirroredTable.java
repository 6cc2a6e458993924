package io.oxbow.mirror;

import io.oxbow.client.OxbowClient;
import io.oxbow.client.RefusedException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** One table of the mirror, and the source of its rows. */
interface MirroredTable {
  /** How long a request waits for a commit. An idle mirror renews its lag this often. */
  Duration PAGE_WAIT = Duration.ofMillis(500);

  /** A mirror that has caught up starts a transaction at most this often. */
  Duration MIN_PAGE_INTERVAL = Duration.ofMillis(50);

  /** Takes the batches in their order. It blocks while the database is behind. */
  interface BatchSink {
    void addBatch(Batch batch) throws InterruptedException;
  }

  String getName();

  /** Returns the statements that create the table, if needed. */
  String getSchemaSql();

  /** Returns the expression of the cursor for a table whose rows no stored cursor describes. */
  String getInitialCursorSql();

  /** Returns the statements that take over an earlier release's cursor. */
  default String getMigrationSql() {
    return "";
  }

  /** Returns the column definitions of the temporary table {@code staged}. */
  String getStagedColumnsSql();

  /**
   * Produces the batches that follow the stored cursor {@code csn}, which is null before the first
   * transaction. It returns if the cursor must be read again.
   */
  void produceBatches(OxbowClient client, @Nullable Long csn, BatchSink sink)
      throws InterruptedException;

  /**
   * Returns the fork point of a restore that has lost the request's cursor, or null for another
   * cause.
   */
  static @Nullable Long findCursorFork(RefusedException refusal) {
    // With another field, only this process's session token is from the lost history.
    return "after".equals(refusal.getProblem().field()) ? refusal.getProblem().forkCsn() : null;
  }
}
