package io.oxbow.commit.cache;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.Effect;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The records of recent {@link ValueBatch}es that no command has used yet. It evicts the oldest.
 * Thread-safe.
 */
public final class SuppliedValues {
  /** An estimate of the heap that an entry takes besides its key and value. */
  private static final int ENTRY_OVERHEAD_BYTES = 192;

  private static final int MAX_ENTRY_COUNT = 1 << 19;

  /** The ways of a bucket fill one line of the processor's cache. */
  private static final int WAY_COUNT = 8;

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

  private record Entry(Interval interval, Effect record, int sizeBytes) {}

  private final long maxBytes;

  /**
   * A ring in the order of arrival. A taken entry leaves null, so it has room for twice the limit.
   */
  private final AtomicReferenceArray<@Nullable Entry> entries;

  /**
   * A set-associative index, which forgets a full bucket's oldest key. A way has a key's {@link
   * RecordKey#getLocalityHash} and the low half of its entry's number. It holds no references,
   * since the garbage collector would have to scan a card for each put.
   */
  private final AtomicLongArray ways;

  private final AtomicLong sizeBytes = new AtomicLong();

  /** The ring holds the entries with the numbers [startNumber, endNumber). */
  private long startNumber;

  private long endNumber;

  public SuppliedValues(long maxBytes) {
    this.maxBytes = maxBytes;
    int entryCount = Math.clamp(maxBytes / ENTRY_OVERHEAD_BYTES, WAY_COUNT, MAX_ENTRY_COUNT);
    entries = new AtomicReferenceArray<>(Integer.highestOneBit(4 * entryCount - 1));
    ways = new AtomicLongArray(entries.length());
  }

  /** {@code batch} must have been read by this member, or by two others. */
  public synchronized void addBatch(ValueBatch batch) {
    if (maxBytes == 0) {
      return;
    }
    Interval interval = getInterval(batch);
    prefetchKeys(batch.records().stream().mapToInt(each -> each.key().getLocalityHash()).toArray());
    for (Effect record : batch.records()) {
      addEntry(new Entry(interval, record, ENTRY_OVERHEAD_BYTES + record.getSizeBytes()));
    }
    while (sizeBytes.get() > maxBytes && startNumber < endNumber) {
      evictOldestEntry();
    }
  }

  /** Loads the buckets of the keys with these {@link RecordKey#getLocalityHash}es. */
  public void prefetchKeys(int[] localityHashes) {
    long sum = 0;
    for (int hash : localityHashes) {
      sum += ways.getPlain(getBucketIndex(hash));
    }
    Prefetching.keepLoads(sum);
  }

  private void addEntry(Entry entry) {
    var _ = takeEntry(entry.record().key());
    if (endNumber - startNumber == entries.length()) {
      evictOldestEntry();
    }
    sizeBytes.addAndGet(entry.sizeBytes());
    entries.setRelease(getRingIndex(endNumber), entry);
    int hash = entry.record().key().getLocalityHash();
    ways.setRelease(selectWay(hash), (long) hash << Integer.SIZE | (endNumber & 0xffffffffL));
    endNumber++;
  }

  /** Returns the index of the way that has {@code hash}, or else of the bucket's oldest. */
  private int selectWay(int hash) {
    int bucketIndex = getBucketIndex(hash);
    int oldestIndex = bucketIndex;
    long maxAge = 0;
    for (int index = bucketIndex; index < bucketIndex + WAY_COUNT; index++) {
      long way = ways.getPlain(index);
      if (way == 0 || getHash(way) == hash) {
        return index;
      }
      long age = (endNumber - way) & 0xffffffffL;
      if (age > maxAge) {
        maxAge = age;
        oldestIndex = index;
      }
    }
    return oldestIndex;
  }

  private void evictOldestEntry() {
    Entry evicted = entries.getAndSet(getRingIndex(startNumber++), null);
    if (evicted != null) {
      sizeBytes.addAndGet(-evicted.sizeBytes());
    }
  }

  private @Nullable Entry takeEntry(RecordKey key) {
    int bucketIndex = getBucketIndex(key.getLocalityHash());
    for (int index = bucketIndex; index < bucketIndex + WAY_COUNT; index++) {
      long way = ways.getAcquire(index);
      if (getHash(way) == key.getLocalityHash()) {
        Entry entry = entries.get(getRingIndex(way));
        if (entry != null
            && entry.record().key().equals(key)
            && entries.compareAndSet(getRingIndex(way), entry, null)) {
          sizeBytes.addAndGet(-entry.sizeBytes());
          return entry;
        }
      }
    }
    return null;
  }

  private int getBucketIndex(int hash) {
    return hash * WAY_COUNT & (ways.length() - 1);
  }

  private int getRingIndex(long number) {
    return (int) number & (entries.length() - 1);
  }

  private static int getHash(long way) {
    return (int) (way >>> Integer.SIZE);
  }

  /**
   * Removes the record of {@code key}, and returns it if it is the state at {@code appliedCsn} of
   * the branch {@code branchId}.
   *
   * @param cache in which a lookup has just missed {@code key}
   */
  public @Nullable Effect takeValue(
      RecordKey key, long branchId, long appliedCsn, RecordCache cache) {
    Entry entry = takeEntry(key);
    return entry != null
            && entry.interval().coversState(entry.record(), branchId, appliedCsn, cache)
        ? entry.record()
        : null;
  }

  private static Interval getInterval(ValueBatch batch) {
    return new Interval(batch.branchId(), batch.fromCsn(), batch.toCsn());
  }

  /** Drops all records, whose CSNs mean nothing in the history of a new state. */
  public synchronized void clear() {
    while (startNumber < endNumber) {
      evictOldestEntry();
    }
  }

  public long getSizeBytes() {
    return sizeBytes.get();
  }
}
