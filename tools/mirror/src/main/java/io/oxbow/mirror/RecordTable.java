package io.oxbow.mirror;

import io.oxbow.api.ChangesReply;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.FleetChangesReply;
import io.oxbow.api.Protocol;
import io.oxbow.api.RecordReply;
import io.oxbow.api.ScanReply;
import io.oxbow.client.FleetReader;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.RefusedException;
import io.oxbow.client.View;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The table {@code oxbow_records}, of the current records of all partitions.
 *
 * <p>A copy pins no view, since it may take hours and must outlast any member. It stages scans at
 * different CSNs, and the change feed from before the first to after the last. The highest version
 * of each key is then the state at the feed's last boundary.
 */
final class RecordTable implements MirroredTable {
  /** A copy follows the feed this often, so that the retained log cannot overtake it. */
  private static final Duration COPY_FEED_INTERVAL = Duration.ofSeconds(10);

  private static final String UPSERT_SQL =
      """
      latest AS (
        SELECT DISTINCT ON (partition, key) * FROM staged WHERE EXISTS (SELECT FROM moved)
        ORDER BY partition, key, version DESC),
      upserted AS (
        INSERT INTO oxbow_records AS old (partition, key, version, value)
        SELECT * FROM latest WHERE value IS NOT NULL
        ON CONFLICT (partition, key) DO UPDATE SET version = excluded.version, value = excluded.value
        WHERE (old.version, old.value) IS DISTINCT FROM (excluded.version, excluded.value)),
      """;

  /** The subquery keeps the planner from reading the whole table for a few deletions. */
  private static final String APPLY_CHANGES_SQL =
      UPSERT_SQL
          + """
          deleted AS (
            DELETE FROM oxbow_records WHERE ctid = ANY (ARRAY(
              SELECT (SELECT ctid FROM oxbow_records AS old
                      WHERE old.partition = latest.partition AND old.key = latest.key)
              FROM latest WHERE value IS NULL)))
          """;

  private static final String REPLACE_ALL_SQL =
      UPSERT_SQL
          + """
          deleted AS (
            DELETE FROM oxbow_records AS old WHERE EXISTS (SELECT FROM moved) AND NOT EXISTS (
              SELECT FROM latest
              WHERE latest.partition = old.partition AND latest.key = old.key AND latest.value IS NOT NULL))
          """;

  private final Consumer<String> log;

  RecordTable(Consumer<String> log) {
    this.log = log;
  }

  @Override
  public String getName() {
    return "oxbow_records";
  }

  @Override
  public String getSchemaSql() {
    return """
        CREATE TABLE IF NOT EXISTS oxbow_records (
          partition text COLLATE "C", key text COLLATE "C", version bigint NOT NULL, value jsonb NOT NULL,
          PRIMARY KEY (partition, key)) WITH (fillfactor = 80);
        """;
  }

  @Override
  public String getInitialCursorSql() {
    return "NULL";
  }

  @Override
  public String getStagedColumnsSql() {
    return "partition text COLLATE \"C\", key text COLLATE \"C\", version bigint, value jsonb";
  }

  @Override
  public void produceBatches(OxbowClient client, @Nullable Long csn, BatchSink sink)
      throws InterruptedException {
    FleetReader reader = client.getFleetReader();
    long requestNanos = System.nanoTime();
    FleetChangesReply page = csn == null ? null : findFirstPage(client, csn);
    if (page == null) {
      long copyCsn = copyRecords(client, sink);
      requestNanos = System.nanoTime();
      page = reader.getChanges(copyCsn, null, PAGE_WAIT);
    }
    while (true) {
      long startNanos = System.nanoTime();
      sink.addBatch(
          new Batch(
              encodeChanges(page),
              page.nextPart() == null
                  ? new Batch.Boundary(page.toCsn(), APPLY_CHANGES_SQL, page.csn(), requestNanos)
                  : null));
      if (page.nextPart() == null) {
        TimeUnit.NANOSECONDS.sleep(startNanos + MIN_PAGE_INTERVAL.toNanos() - System.nanoTime());
        requestNanos = System.nanoTime();
      }
      page = reader.getChanges(page.toCsn(), page.nextPart(), PAGE_WAIT);
    }
  }

  /** Returns null if the feed cannot continue the stored cursor. */
  private @Nullable FleetChangesReply findFirstPage(OxbowClient client, long csn) {
    try {
      return client.getFleetReader().getChanges(csn, null, Duration.ZERO);
    } catch (RefusedException e) {
      if (!e.hasCode(ErrorCode.EXPIRED) && MirroredTable.findCursorFork(e) == null) {
        throw e;
      }
      log.accept("oxbow_records needs a new copy: " + e.getMessage());
      return null;
    }
  }

  /** Produces one transaction that replaces the table, and returns its CSN. */
  private long copyRecords(OxbowClient client, BatchSink sink) throws InterruptedException {
    FleetReader reader = client.getFleetReader();
    long csn = client.getFleetReader().readLatestCsn();

    long recordCount = 0;
    long followedNanos = System.nanoTime();
    for (String partition : reader.listPartitions()) {
      String after = null;
      do {
        ScanReply page = findScanPage(client, partition, after);
        if (page == null) {
          break;
        }
        CopyRows rows = new CopyRows();
        for (RecordReply record : page.records()) {
          rows.startRow(4)
              .addText(partition)
              .addText(record.key())
              .addLong(record.version())
              .addJsonb(record.value());
        }
        sink.addBatch(new Batch(rows, null));
        recordCount += page.records().size();

        after = page.next();
        if (System.nanoTime() - followedNanos > COPY_FEED_INTERVAL.toNanos()) {
          log.accept(
              String.format(
                  Locale.ROOT, "copied %,d records, up to partition %s", recordCount, partition));
          csn = stageChanges(reader, csn, page.csn(), sink);
          followedNanos = System.nanoTime();
        }
      } while (after != null);
    }
    long requestNanos = System.nanoTime();
    // A partition that has ceased to exist was empty at a CSN that no page names.
    csn = stageChanges(reader, csn, client.getFleetReader().readLatestCsn(), sink);
    sink.addBatch(
        new Batch(new CopyRows(), new Batch.Boundary(csn, REPLACE_ALL_SQL, csn, requestNanos)));
    return csn;
  }

  /** Returns null if {@code partition} has ceased to exist, and so has no record. */
  private static @Nullable ScanReply findScanPage(
      OxbowClient client, String partition, @Nullable String after) {
    try {
      return client.scanPage(partition, "", after, Protocol.MAX_PAGE_SIZE, View.COMMITTED);
    } catch (RefusedException e) {
      if (e.hasCode(ErrorCode.INVALID) && "partition".equals(e.getProblem().field())) {
        return null;
      }
      throw e;
    }
  }

  /** Stages the changes through a boundary at or after {@code minCsn}, and returns that. */
  private static long stageChanges(FleetReader reader, long afterCsn, long minCsn, BatchSink sink)
      throws InterruptedException {
    long csn = afterCsn;
    long requiredCsn = minCsn;
    String part = null;
    while (csn < requiredCsn || part != null) {
      try {
        FleetChangesReply page = reader.getChanges(csn, part, Duration.ZERO);
        sink.addBatch(new Batch(encodeChanges(page), null));
        csn = page.toCsn();
        part = page.nextPart();
        // The parts stay staged if their member dies, and another's boundary may precede them.
        requiredCsn =
            page.changes().stream()
                .mapToLong(ChangesReply.Change::version)
                .reduce(requiredCsn, Math::max);
      } catch (RefusedException e) {
        if (part == null || !e.hasCode(ErrorCode.EXPIRED)) {
          throw e;
        }
        part = null;
      }
    }
    return csn;
  }

  private static CopyRows encodeChanges(FleetChangesReply page) {
    CopyRows rows = new CopyRows();
    for (ChangesReply.Change change : page.changes()) {
      rows.startRow(4)
          .addText(change.partition())
          .addText(change.key())
          .addLong(change.version())
          .addJsonb(change.deleted() ? null : change.value());
    }
    return rows;
  }
}
