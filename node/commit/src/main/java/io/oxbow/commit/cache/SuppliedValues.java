package io.oxbow.commit.cache;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.Effect;
import io.oxbow.runtime.Invariants;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The records of recent {@link ValueBatch}es that no command has used yet. It evicts the oldest.
 * Thread-safe.
 */
public final class SuppliedValues {
  /** An estimate of the heap that an entry takes besides its key and value. */
  private static final int ENTRY_OVERHEAD_BYTES = 192;

  private static final int MAX_TAKEN_ENTRY_COUNT = 1024;

  /** The interval of a {@link ValueBatch}. */
  private record Interval(long branchId, long fromCsn, long toCsn) {
    /**
     * A member that lags may not have reached the interval, and one that is ahead of it may have
     * changed the record since.
     */
    boolean coversState(Effect record, long stateBranchId, long appliedCsn, RecordCache cache) {
      long startCsn = record.isDeletion() ? fromCsn : Math.min(fromCsn, record.version());
      return branchId == stateBranchId
          && startCsn <= appliedCsn
          && cache.holdsAllChangesAfter(toCsn);
    }
  }

  private static final class Entry {
    private final Interval interval;
    private final long sizeBytes;

    /** Null once it has been taken, so that the eviction queue does not keep it alive. */
    private volatile @Nullable Effect record;

    private Entry(Interval interval, Effect record) {
      this.interval = interval;
      this.record = record;
      sizeBytes = ENTRY_OVERHEAD_BYTES + (long) record.getSizeBytes();
    }
  }

  /** A record that this member should verify, and the member that read it. */
  public record Sample(ValueBatch batch, Effect record, String supplierName) {
    /** Returns whether {@link #takeValue} would accept the record. */
    public boolean isCurrent(long branchId, long appliedCsn, RecordCache cache) {
      return getInterval(batch).coversState(record, branchId, appliedCsn, cache);
    }

    /** A difference from {@code stored} means that one of the two members is faulty. */
    public void checkRecord(@Nullable Effect stored) {
      Invariants.check(
          stored == null
              ? record.isDeletion()
              : stored.version() == record.version()
                  && Arrays.equals(stored.value(), record.value()),
          "the value that %s supplied for %s differs from this member's store",
          supplierName,
          record.key());
    }
  }

  private final long maxBytes;
  private final int auditInterval;
  private final Map<RecordKey, Entry> entriesByKey = new ConcurrentHashMap<>();
  private final Queue<Entry> evictionQueue = new ArrayDeque<>();
  private long sizeBytes;
  private long addedCount;
  private Consumer<Sample> auditor = _ -> {};

  /** One in {@code auditInterval} records is sampled. With 1, no record is kept. */
  public SuppliedValues(long maxBytes, int auditInterval) {
    this.maxBytes = maxBytes;
    this.auditInterval = auditInterval;
  }

  /** {@code auditor} must not block. */
  public synchronized void setAuditor(Consumer<Sample> auditor) {
    this.auditor = auditor;
  }

  public synchronized void addBatch(ValueBatch batch, String supplierName) {
    Interval interval = getInterval(batch);
    for (Effect record : batch.records()) {
      if (++addedCount % auditInterval == 0) {
        auditor.accept(new Sample(batch, record, supplierName));
      }
      if (auditInterval == 1) {
        continue;
      }
      Entry entry = new Entry(interval, record);
      entriesByKey.put(record.key(), entry);
      evictionQueue.add(entry);
      sizeBytes += entry.sizeBytes;
    }
    // Behind one unused record, the taken entries would survive several young collections.
    if (evictionQueue.size() > 2 * entriesByKey.size() + MAX_TAKEN_ENTRY_COUNT) {
      dropTakenEntries();
    }
    for (Entry oldest; (oldest = evictionQueue.peek()) != null; evictionQueue.remove()) {
      Effect record = oldest.record;
      if (record != null) {
        if (sizeBytes <= maxBytes) {
          return;
        }
        entriesByKey.remove(record.key(), oldest);
      }
      sizeBytes -= oldest.sizeBytes;
    }
  }

  private void dropTakenEntries() {
    for (int count = evictionQueue.size(); count > 0; count--) {
      Entry entry = evictionQueue.remove();
      Effect record = entry.record;
      if (record != null && entry.equals(entriesByKey.get(record.key()))) {
        evictionQueue.add(entry);
      } else {
        sizeBytes -= entry.sizeBytes;
      }
    }
  }

  /**
   * Removes the record of {@code key}, and returns it if it is the state at {@code appliedCsn} of
   * the branch {@code branchId}.
   *
   * @param cache in which a lookup has just missed {@code key}
   */
  public @Nullable Effect takeValue(
      RecordKey key, long branchId, long appliedCsn, RecordCache cache) {
    Entry entry = entriesByKey.remove(key);
    Effect record = entry == null ? null : entry.record;
    if (entry == null || record == null) {
      return null;
    }
    entry.record = null;
    return entry.interval.coversState(record, branchId, appliedCsn, cache) ? record : null;
  }

  private static Interval getInterval(ValueBatch batch) {
    return new Interval(batch.branchId(), batch.fromCsn(), batch.toCsn());
  }

  /** Drops all records, whose CSNs mean nothing in the history of a new state. */
  public synchronized void clear() {
    entriesByKey.clear();
    evictionQueue.clear();
    sizeBytes = 0;
  }

  public synchronized long getSizeBytes() {
    return sizeBytes;
  }
}
