package io.oxbow.service;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.row.IndexEntries;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The reads of committed state that both roles serve. Each does a bounded amount of work. */
public final class CommittedReads {
  /** A page ends once it holds this much. */
  public static final int MAX_PAGE_BYTES = 4 << 20;

  /** A scan page ends once it has passed this many deleted records. */
  static final int MAX_SKIPPED_RECORDS = 10_000;

  /** The most records that {@link #listChangesFromState} examines. */
  private static final int MAX_EXAMINED_RECORDS = 50_000;

  private CommittedReads() {}

  /** Returns whether {@code site} may read {@code partition}. The server checks roles. */
  public static boolean canRead(Catalog catalog, String site, String partition) {
    return partition.equals(Catalog.SYSTEM_PARTITION) || catalog.canRead(site, partition);
  }

  public static Catalog loadCatalog(StateView state) {
    Catalog.Builder builder = Catalog.EMPTY.toBuilder();
    RecordKey prefix = RecordKey.of(Catalog.SYSTEM_PARTITION, "");
    for (Effect record : state.scan(prefix, null, Integer.MAX_VALUE)) {
      builder.applyRecord(record.key(), record.version(), record.value());
    }
    return builder.build();
  }

  public static RecordResult getRecord(StateView state, RecordKey key) {
    return completeRecord(state::readValue, getRow(state, key));
  }

  /** Returns the record under an overlay, whose row of {@code key} is {@code tentative} or none. */
  public static RecordResult getRecord(
      StateView state, RecordKey key, @Nullable Effect tentative, RecordReader rows) {
    if (tentative == null) {
      return getRecord(state, key);
    }
    RecordResult committed = getRow(state, key);
    return completeRecord(
        rows, new RecordResult(key, tentative.value(), committed.version(), true, committed.csn()));
  }

  /** Returns the row under {@code key}, which may be only a head. */
  public static RecordResult getRow(StateView state, RecordKey key) {
    Effect record = state.get(key);
    long csn = state.getPosition().getCsn();
    return record == null ? new RecordResult(key, null, 0, false, csn) : toResult(record, csn);
  }

  /** Returns {@code row} as a whole record, with its body, if it has one, from {@code rows}. */
  public static RecordResult completeRecord(RecordReader rows, RecordResult row) {
    byte[] value = SplitRecords.completeRecord(rows, row.key(), row.value());
    return new RecordResult(row.key(), value, row.version(), row.tentative(), row.csn());
  }

  /** Returns why {@code state} cannot answer {@code request}, or null. Call it before a scan. */
  public static @Nullable Refusal checkScan(StateView state, ScanRequest request) {
    try {
      var _ = ScanPlan.create(state, request);
      return null;
    } catch (ScanPlan.RefusedScanException e) {
      return e.refusal;
    }
  }

  public static RecordPage scanRecords(StateView state, ScanRequest request) {
    return scanRecords(
        state,
        request,
        _ -> Collections.emptyIterator(),
        state::readValue,
        key -> getRecord(state, key));
  }

  /**
   * Scans {@code state} under an overlay of tentative values.
   *
   * @param openOverlay returns the overlay's values and deletions from a key on, in key order
   * @param rows reads single rows of {@code state} under the overlay
   * @param wholeRecords reads the records that index entries refer to, under the overlay
   */
  public static RecordPage scanRecords(
      StateView state,
      ScanRequest request,
      Function<RecordKey, Iterator<Effect>> openOverlay,
      RecordReader rows,
      Function<RecordKey, RecordResult> wholeRecords) {
    ScanPlan plan = ScanPlan.create(state, request);
    KeyRange range = plan.range();
    IndexRecord index = plan.index();
    long csn = state.getPosition().getCsn();
    Iterator<Effect> overlay = openOverlay.apply(RecordKey.wrap(range.startKey()));
    List<RecordResult> records = new ArrayList<>();
    try (StateCursor cursor = state.openCursor(range, StateCursor.Direction.ASCENDING)) {
      Effect committed = cursor.readNext();
      Effect tentative = readOverlay(overlay, range);
      RecordKey lastKey = plan.prefix();
      long bytes = 0;
      int skippedCount = 0;
      while (committed != null || tentative != null) {
        RecordResult next;
        if (committed != null
            && (tentative == null || committed.key().compareTo(tentative.key()) < 0)) {
          next = toResult(committed, csn);
          committed = cursor.readNext();
        } else {
          Effect change = Objects.requireNonNull(tentative);
          long version = 0;
          if (committed != null && committed.key().equals(change.key())) {
            version = committed.isDeletion() ? 0 : committed.version();
            committed = cursor.readNext();
          }
          next = new RecordResult(change.key(), change.value(), version, true, csn);
          tentative = readOverlay(overlay, range);
        }
        byte[] value = next.value();
        boolean full =
            value == null
                ? ++skippedCount > MAX_SKIPPED_RECORDS
                : records.size() >= request.limit() || bytes >= MAX_PAGE_BYTES;
        if (full) {
          return new RecordPage(records, plan.formatCursor(lastKey), csn);
        }
        if (value != null) {
          records.add(
              index == null
                  ? completeRecord(rows, next)
                  : wholeRecords.apply(IndexEntries.getRecordKey(index, next.key())));
          bytes += getSizeBytes(records.getLast());
        }
        lastKey = next.key();
      }
    }
    return new RecordPage(records, null, csn);
  }

  /**
   * Derives one frame from the records' versions, for a reader behind the retained log. Returns
   * null if deletions would be missing, or the partition is too large for one frame. The states in
   * between are unknown, so it also returns null for more than {@code limit} changes.
   */
  public static @Nullable ChangePage listChangesFromState(
      StateView state, String partition, long afterCsn, int limit) {
    if (afterCsn < state.getTombstoneHorizon()) {
      return null;
    }
    long csn = state.getPosition().getCsn();
    List<RecordResult> changes = new ArrayList<>();
    KeyRange range =
        KeyRange.ofPartition(partition).endAt(SplitRecords.createHiddenStartKey(partition));
    try (StateCursor cursor = state.openCursor(range, StateCursor.Direction.ASCENDING)) {
      long bytes = 0;
      int examinedCount = 0;
      for (Effect effect = cursor.readNext(); effect != null; effect = cursor.readNext()) {
        RecordResult row = toResult(effect, csn);
        if (effect.version() > afterCsn) {
          row = completeRecord(state::readValue, row);
          changes.add(row);
        }
        bytes += getSizeBytes(row);
        if (changes.size() > limit
            || ++examinedCount > MAX_EXAMINED_RECORDS
            || bytes > 4L * MAX_PAGE_BYTES) {
          return null;
        }
      }
    }
    changes.sort(Comparator.comparingLong(RecordResult::version));
    return new ChangePage(afterCsn, csn, changes);
  }

  /** Refuses a partition that no site has, and in which {@code view} has no record or tombstone. */
  public static @Nullable Refusal checkPartition(
      StateView view, Catalog catalog, String partition) {
    if (partition.equals(Catalog.SYSTEM_PARTITION) || catalog.hasPartition(partition)) {
      return null;
    }
    // A write that was rejected for the partition's name can leave a hidden session mark in it.
    KeyRange range =
        KeyRange.ofPartition(partition).endAt(SplitRecords.createHiddenStartKey(partition));
    try (StateCursor cursor = view.openCursor(range, StateCursor.Direction.ASCENDING)) {
      return cursor.readNext() != null
          ? null
          : new Refusal(ErrorCode.NOT_FOUND, "there is no partition " + partition, "partition", 0);
    }
  }

  /**
   * Like {@link #checkPartition}, for a read of records. The code is {@code invalid}, since clients
   * take {@code not_found} for an absent record.
   */
  public static @Nullable Refusal checkRecordRead(
      StateView view, Catalog catalog, String partition) {
    Refusal unknown =
        catalog.lacksPartition(partition) && !partition.startsWith("_")
            ? checkPartition(view, catalog, partition)
            : null;
    return unknown == null
        ? null
        : new Refusal(ErrorCode.INVALID, unknown.message(), unknown.field(), 0);
  }

  public static Refusal createChangesExpired(long afterCsn) {
    return new Refusal(
        ErrorCode.EXPIRED,
        "the changes after CSN " + afterCsn + " are no longer retained; scan the partition",
        "after",
        0);
  }

  static int getSizeBytes(RecordResult record) {
    byte[] value = record.value();
    return record.key().getEncoded().length + (value == null ? 0 : value.length);
  }

  private static RecordResult toResult(Effect effect, long csn) {
    return new RecordResult(effect.key(), effect.value(), effect.version(), false, csn);
  }

  static @Nullable Effect readOverlay(Iterator<Effect> overlay, KeyRange range) {
    Effect next = overlay.hasNext() ? overlay.next() : null;
    return next != null && range.contains(next.key()) ? next : null;
  }
}
