package io.oxbow.mirror;

import io.oxbow.api.ApiJson;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.LogFilter;
import io.oxbow.api.LogReply;
import io.oxbow.api.Protocol;
import io.oxbow.client.LogReader;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.RefusedException;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The table {@code oxbow_writes}, which has each write of the log once. After a restore, the writes
 * that it lost move to {@code oxbow_lost_writes}.
 */
final class WriteTable implements MirroredTable {
  private static final long CSNS_PER_GENERATION = 1L << 45;
  private static final String COLUMNS =
      "csn, accepted_at, site, principal, session, sequence, procedure, committed, args, detail";

  /** A restore to a later fork point brings back writes that an earlier one lost. */
  private static final String APPEND_SQL =
      """
      appended AS (
        INSERT INTO oxbow_writes (%s) SELECT * FROM staged WHERE EXISTS (SELECT FROM moved)),
      returned AS (
        DELETE FROM oxbow_lost_writes WHERE csn IN (SELECT csn FROM staged) AND EXISTS (SELECT FROM moved))
      """
          .formatted(COLUMNS);

  private static final String REWIND_SQL =
      """
      lost AS (DELETE FROM oxbow_writes WHERE csn > (SELECT csn FROM moved) RETURNING %1$s),
      filed AS (INSERT INTO oxbow_lost_writes (%1$s) SELECT * FROM lost)
      """
          .formatted(COLUMNS);

  @Override
  public String getName() {
    return "oxbow_writes";
  }

  /**
   * A published table needs a primary key for deletions. Release 0.7.0 created {@code
   * oxbow_lost_writes} without one.
   */
  @Override
  public String getSchemaSql() {
    return """
        CREATE TABLE IF NOT EXISTS oxbow_writes (%s, PRIMARY KEY (csn));
        CREATE TABLE IF NOT EXISTS oxbow_lost_writes (LIKE oxbow_writes);
        DO $$ BEGIN
          IF NOT EXISTS (
              SELECT FROM pg_index WHERE indrelid = 'oxbow_lost_writes'::regclass AND indisprimary) THEN
            ALTER TABLE oxbow_lost_writes ADD PRIMARY KEY (csn);
          END IF;
        END $$;
        """
        .formatted(getStagedColumnsSql());
  }

  @Override
  public String getInitialCursorSql() {
    return "(SELECT max(csn) FROM oxbow_writes)";
  }

  /** It takes over {@code oxbow_cursor}, the cursor of the example program of release 0.6.0. */
  @Override
  public String getMigrationSql() {
    return """
        DO $$ BEGIN
          IF to_regclass('oxbow_cursor') IS NOT NULL THEN
            UPDATE oxbow_mirror SET csn = (SELECT csn FROM oxbow_cursor) WHERE table_name = 'oxbow_writes';
            DROP TABLE oxbow_cursor;
          END IF;
        END $$;
        """;
  }

  @Override
  public String getStagedColumnsSql() {
    return """
        csn bigint NOT NULL, accepted_at timestamptz NOT NULL, site text NOT NULL,
        principal text NOT NULL, session text NOT NULL, sequence bigint NOT NULL,
        procedure text, committed boolean NOT NULL, args json, detail json
        """;
  }

  @Override
  public void produceBatches(OxbowClient client, @Nullable Long csn, BatchSink sink)
      throws InterruptedException {
    long afterCsn = csn == null ? 0 : csn;
    try (LogReader reader = client.openLog(afterCsn, LogFilter.ALL, Protocol.MAX_PAGE_SIZE)) {
      LogReply page = findFirstPage(reader, afterCsn, sink);
      while (page != null) {
        sink.addBatch(
            new Batch(
                encodeWrites(page),
                new Batch.Boundary(page.next(), APPEND_SQL, page.csn(), reader.getRequestNanos())));
        if (page.next() >= page.csn()) {
          Thread.sleep(MIN_PAGE_INTERVAL);
        }
        page = reader.readPage(PAGE_WAIT);
      }
    }
  }

  /**
   * Returns null after producing the rewind to the fork point of a restore that lost {@code csn}.
   */
  private static @Nullable LogReply findFirstPage(LogReader reader, long csn, BatchSink sink)
      throws InterruptedException {
    try {
      return reader.readPage(Duration.ZERO);
    } catch (RefusedException e) {
      if (e.hasCode(ErrorCode.EXPIRED)) {
        throw new MirrorException("oxbow_writes cannot continue: " + e.getMessage(), e);
      }
      Long forkCsn = MirroredTable.findCursorFork(e);
      if (forkCsn == null) {
        throw e;
      }
      // The fork point 0 says that the cursor's whole generation is lost.
      String csnSql =
          forkCsn > 0
              ? forkCsn.toString()
              : "(SELECT coalesce(max(csn), 0) FROM oxbow_writes WHERE csn < %s)"
                  .formatted(csn - csn % CSNS_PER_GENERATION);
      sink.addBatch(new Batch(new CopyRows(), Batch.Boundary.createRewind(csnSql, REWIND_SQL)));
      return null;
    }
  }

  private static CopyRows encodeWrites(LogReply page) {
    CopyRows rows = new CopyRows();
    for (LogReply.Entry write : page.writes()) {
      boolean isCommitted = write.reason() == null;
      rows.startRow(10)
          .addLong(write.csn())
          .addTimestamp(Instant.parse(write.acceptedAt()))
          .addText(write.site())
          .addText(write.principal())
          .addText(write.session())
          .addLong(write.sequence())
          .addText(write.procedure())
          .addBoolean(isCommitted)
          .addJson(write.args())
          .addJson(isCommitted ? write.result() : ApiJson.MAPPER.valueToTree(write.reason()));
    }
    return rows;
  }
}
