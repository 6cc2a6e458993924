package io.oxbow.engine;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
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

  /** Returns the last restore that has a recovery, or null if none has. */
  public @Nullable RestoreRecord findLatestRecovered() {
    return recordsByStartCsn.descendingMap().values().stream()
        .filter(RestoreRecord::isRecovered)
        .findFirst()
        .orElse(null);
  }

  public List<RestoreRecord> listRecords() {
    return List.copyOf(recordsByStartCsn.values());
  }

  /** Returns the generations that name another history in {@code others}. */
  public Set<Integer> listReusedGenerations(Restores others) {
    Set<Integer> generations = new TreeSet<>();
    for (RestoreRecord other : others.listRecords()) {
      RestoreRecord own = recordsByStartCsn.get(other.getStartCsn());
      if (own != null && own.historyId() != other.historyId()) {
        generations.add(own.generation());
      }
    }
    return generations;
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
   * generation that this history lacks, and for another founding. A founded history records no id,
   * so for a CSN of generation 0 without any restore the caller compares the ids itself.
   */
  public boolean containsPosition(long historyId, long csn) {
    int generation = Histories.getGeneration(csn);
    RestoreRecord start = recordsByStartCsn.get(Histories.getStartCsn(generation));
    RestoreRecord latest = findLatest();
    boolean isAncestor =
        generation == 0
            ? latest == null || Histories.haveCommonAncestor(historyId, latest.historyId())
            : start != null && start.historyId() == historyId;
    return isAncestor && containsCsn(csn);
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

  /** Returns the restore that lost the commit at {@code csn}, or null if the history holds it. */
  public @Nullable RestoreRecord findFork(long csn) {
    RestoreRecord restore = findFirstAfter(csn);
    return restore != null && csn > restore.forkCsn() ? restore : null;
  }

  /**
   * Returns whether a site node at {@code csn} must report before it follows the history. That also
   * holds for a node that missed the recovery of an earlier restore.
   */
  public boolean needsReport(long csn) {
    RestoreRecord latest = findLatest();
    RestoreRecord first = findFirstAfter(csn);
    return (latest != null && latest.isRecovered()) || (first != null && first.isRecovered());
  }

  /**
   * Returns whether a call of the built-in {@code procedure} may commit ahead of the recovered
   * writes: a catalog change, which {@link RecoveredExecutor} hides from those that preceded it. It
   * cannot bring back the entries of an index.
   */
  public static boolean mayPrecedeRecovery(String procedure) {
    BuiltInProcedure builtIn = BuiltInProcedure.find(procedure);
    return builtIn != null
        && builtIn.changesCatalog()
        && !(builtIn instanceof IndexProcedures.DropIndex);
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
