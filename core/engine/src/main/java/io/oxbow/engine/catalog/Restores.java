package io.oxbow.engine.catalog;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The restores that led to a history. Immutable and thread-safe. */
public final class Restores {
  public static final Restores NONE = new Restores(new TreeMap<>());

  private final NavigableMap<Long, RestoreRecord> recordsByStartCsn;

  private Restores(NavigableMap<Long, RestoreRecord> recordsByStartCsn) {
    this.recordsByStartCsn = recordsByStartCsn;
  }

  /** Returns a copy in which the encoded {@link RestoreRecord} is added or replaced. */
  public Restores withRecord(byte[] value) {
    RestoreRecord record = RestoreRecord.decode(value);
    NavigableMap<Long, RestoreRecord> records = new TreeMap<>(recordsByStartCsn);
    // An exact record keeps its key after a gap has been confirmed, and must not replace that.
    records.merge(record.getStartCsn(), record, (old, added) -> added.isExact() ? old : added);
    return new Restores(records);
  }

  /** Returns the restore that started the current history, or null for a founded history. */
  public @Nullable RestoreRecord findLatest() {
    return recordsByStartCsn.isEmpty() ? null : recordsByStartCsn.lastEntry().getValue();
  }

  /** Returns the restore that founded the running Raft group, or null if none did. */
  public @Nullable RestoreRecord findLatestFounding() {
    return recordsByStartCsn.descendingMap().values().stream()
        .filter(record -> !record.isOverride())
        .findFirst()
        .orElse(null);
  }

  /** Returns the current history's id, which is the Raft group's until an override. */
  public long getHistoryId(long groupHistoryId) {
    RestoreRecord latest = findLatest();
    return latest != null && latest.isOverride() ? latest.historyId() : groupHistoryId;
  }

  /** Returns whether a restore or an override here started {@code historyId}. */
  public boolean hasStarted(long historyId) {
    return recordsByStartCsn.values().stream().anyMatch(record -> record.historyId() == historyId);
  }

  public List<RestoreRecord> listRecords() {
    return List.copyOf(recordsByStartCsn.values());
  }

  /**
   * Returns whether the log of this history leads through the state at {@code csn}, or will once it
   * has advanced that far. A node, token or cursor for which this is false is <i>forked</i>.
   */
  public boolean containsCsn(long csn) {
    return findFork(csn) == null;
  }

  /**
   * Like {@link #containsCsn}, for a node that follows {@code historyId}. It is also false for a
   * generation that this history lacks, and for another founding. A node takes the id of a later
   * generation before it reaches that. A founded history records no id, so for a CSN of generation
   * 0 without any restore the caller compares the ids itself.
   */
  public boolean containsPosition(long historyId, long csn) {
    int generation = Histories.getGeneration(csn);
    long startCsn = Histories.getStartCsn(generation);
    RestoreRecord latest = findLatest();
    boolean isAncestor =
        generation == 0
            ? latest == null || Histories.haveCommonAncestor(historyId, latest.historyId())
            : recordsByStartCsn.containsKey(startCsn)
                && recordsByStartCsn.tailMap(startCsn).values().stream()
                    .anyMatch(record -> record.historyId() == historyId);
    return isAncestor && containsCsn(csn);
  }

  /**
   * Returns whether a site node at this position may continue in the latest history as it is. A
   * restore without a start record is no part of the log, so no frame leads across it.
   */
  public boolean continuesPosition(long historyId, long csn) {
    return !awaitsAuthorization()
        && containsPosition(historyId, csn)
        && recordsByStartCsn.tailMap(csn, false).values().stream()
            .noneMatch(record -> record.kind() == RestoreRecord.Kind.LEGACY);
  }

  /** Returns whether the history contains {@code csn}, and every restore since then is exact. */
  public boolean isExactSince(long csn) {
    return containsCsn(csn)
        && recordsByStartCsn.tailMap(csn, false).values().stream().allMatch(RestoreRecord::isExact);
  }

  /** Returns the last restore that may have lost commits, or null if none may have. */
  public @Nullable RestoreRecord findLatestInexact() {
    return recordsByStartCsn.descendingMap().values().stream()
        .filter(record -> !record.isExact())
        .findFirst()
        .orElse(null);
  }

  /** Returns how many CSNs this history has after {@code afterCsn}, through {@code throughCsn}. */
  public long countCsns(long afterCsn, long throughCsn) {
    return throughCsn
        - afterCsn
        - recordsByStartCsn.subMap(afterCsn, false, throughCsn, true).values().stream()
            .mapToLong(record -> record.getStartCsn() - record.forkCsn())
            .sum();
  }

  /** Returns the restore that lost the commit at {@code csn}, or null if the history holds it. */
  public @Nullable RestoreRecord findFork(long csn) {
    RestoreRecord restore = findFirstAfter(csn);
    return restore != null && csn > restore.forkCsn() ? restore : null;
  }

  /**
   * Returns these restores as they apply to a node whose generation {@code generation} has the id
   * {@code historyId}. If an earlier restore here used that number too, all of the node's CSNs in
   * it are lost. Returns null if no restore here is later than the node's.
   */
  public @Nullable Restores selectForNode(int generation, long historyId) {
    long startCsn = Histories.getStartCsn(generation);
    RestoreRecord same = recordsByStartCsn.get(startCsn);
    RestoreRecord next = findFirstAfter(startCsn);
    if (generation == 0 || (same == null ? next != null : same.historyId() == historyId)) {
      return this;
    }
    if (same == null || next == null) {
      return null;
    }
    NavigableMap<Long, RestoreRecord> records = new TreeMap<>(recordsByStartCsn);
    records.remove(startCsn);
    records.put(
        next.getStartCsn(),
        new RestoreRecord(
            next.generation(),
            next.historyId(),
            same.forkCsn(),
            next.authorized(),
            next.recoveryTimeoutSeconds(),
            next.kind(),
            next.isOverride()));
    return new Restores(records);
  }

  /** Returns whether the last restore still waits for its authorization. */
  public boolean awaitsAuthorization() {
    RestoreRecord latest = findLatest();
    return latest != null && !latest.authorized();
  }

  /** Returns the first restore since {@code csn} was issued, or null if there was none. */
  public @Nullable RestoreRecord findFirstAfter(long csn) {
    Map.Entry<Long, RestoreRecord> next = recordsByStartCsn.higherEntry(csn);
    return next == null ? null : next.getValue();
  }
}
