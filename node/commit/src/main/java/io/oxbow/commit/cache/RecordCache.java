package io.oxbow.commit.cache;

import io.oxbow.engine.record.KeySlice;
import io.oxbow.engine.record.LiveKeyCache;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.Effect;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Recent record versions in an append-only ring of byte arrays, with a chained hash index in the
 * manner of FASTER (Chandramouli et al., SIGMOD 2018). A chain runs from newer to older addresses
 * and ends where the ring starts, so evicting a segment needs no index work, and "has this key
 * changed since address A" is usually answered by the bucket alone.
 *
 * <p>The executor loop is the only writer. Any thread may look keys up, without a lock.
 */
public final class RecordCache {
  /** The address that no entry has. */
  public static final long NOT_FOUND = 0;

  /** A lookup's window lacks segments that were added since, so the lookup must be repeated. */
  public static final long STALE_WINDOW = -1;

  private static final int BYTES_PER_BUCKET = 64;
  private static final int BUCKET_BATCH_COUNT = 32;
  private static final int SEGMENTS_PER_CAPACITY = 64;
  private static final int MIN_SEGMENT_BYTES = 256;

  /** Keeps an array with its header within a power of two, the unit of the garbage collector. */
  private static final int ARRAY_HEADER_BYTES = 64;

  /** A bucket is an address, and in its low bits a one-bit-per-key filter over the chain. */
  private static final int FILTER_BITS = 8;

  private static final long FILTER_MASK = (1 << FILTER_BITS) - 1;

  /**
   * Unlinking a key's previous version costs a cache miss. A key that is written less often than
   * once in this many addresses leaves too few versions in its chain for that to pay: at most 256
   * for each GiB of the cache, which only the look-ups of that bucket's other keys pass.
   */
  private static final long UNLINK_DISTANCE = CacheWindow.MAX_SEGMENT_BYTES;

  private static final VarHandle BUCKET = MethodHandles.arrayElementVarHandle(long[].class);

  private final LiveKeyCache liveKeys = new LiveKeyCache();
  private final long[] buckets;
  private final long capacityBytes;
  private final int segmentBytes;
  private volatile CacheWindow window = new CacheWindow(1, new byte[0][]);
  private byte[] tailSegment = new byte[0];
  private long tailSegmentAddress;
  private int tailOffset;
  private long sizeBytes;
  private long flushedAddress;
  private long maxVersion;

  /** The value of {@code maxVersion} at the end of each segment but the last. */
  private final Queue<Long> segmentMaxVersions = new ArrayDeque<>();

  /**
   * No evicted entry has a higher version. It is raised before the window that lacks the entry is
   * published.
   */
  private volatile long evictedCsn;

  private final CsnAddresses csnAddresses = new CsnAddresses();

  /**
   * Creates a cache that exceeds {@code memoryBytes} only by changes that are not flushed. The
   * store holds the state at {@code startCsn}.
   */
  public RecordCache(long memoryBytes, long startCsn) {
    maxVersion = startCsn;
    evictedCsn = startCsn;
    long bucketCount = Long.highestOneBit(Math.clamp(memoryBytes / BYTES_PER_BUCKET, 16, 1 << 28));
    buckets = new long[(int) bucketCount];
    capacityBytes = memoryBytes - bucketCount * Long.BYTES;
    segmentBytes =
        Integer.highestOneBit(
                Math.clamp(
                    memoryBytes / SEGMENTS_PER_CAPACITY,
                    MIN_SEGMENT_BYTES,
                    CacheWindow.MAX_SEGMENT_BYTES))
            - ARRAY_HEADER_BYTES;
    startSegment(0);
  }

  /** Returns the current segments. Call it before {@link #find}, whose result it then holds. */
  public CacheWindow getWindow() {
    return window;
  }

  /**
   * Returns the keys of the ranges that writes have read, which puts keep current. Executor loop
   * only.
   */
  public LiveKeyCache getLiveKeys() {
    return liveKeys;
  }

  /** Returns an address above every entry, and at most that of the next. Executor loop only. */
  public long getEndAddress() {
    return tailSegmentAddress + Math.min(tailOffset, CacheWindow.MAX_SEGMENT_BYTES);
  }

  public CsnAddresses getCsnAddresses() {
    return csnAddresses;
  }

  /** Allows the eviction of entries below {@code address}, since the store has their changes. */
  public void markFlushed(long address) {
    flushedAddress = address;
  }

  /**
   * Returns whether a key that an earlier {@link #find} missed had not changed after {@code csn}.
   */
  public boolean holdsAllChangesAfter(long csn) {
    return evictedCsn <= csn;
  }

  /** Returns the CSN after which the cache holds all changes. */
  public long getEvictedCsn() {
    return evictedCsn;
  }

  /** Returns a copy of the newest entry of {@code key}, or null if there is none. */
  public @Nullable Effect findRecord(RecordKey key) {
    while (true) {
      CacheWindow current = window;
      long address = find(current, key, 0);
      if (address != STALE_WINDOW) {
        return address == NOT_FOUND
            ? null
            : new Effect(key, current.getVersion(address), current.copyValue(address));
      }
    }
  }

  /**
   * Returns the address of the newest entry of {@code key}, or {@link #NOT_FOUND} if that is below
   * {@code minAddress} or evicted from {@code readWindow}, or {@link #STALE_WINDOW}.
   */
  public long find(CacheWindow readWindow, RecordKey key, long minAddress) {
    return find(readWindow, key.toSlice(), minAddress);
  }

  public long find(CacheWindow readWindow, KeySlice key, long minAddress) {
    int hash = key.hash();
    int bucketIndex = key.localityHash() & (buckets.length - 1);
    long floorAddress = Math.max(minAddress, readWindow.getStartAddress());
    while (true) {
      long bucket = (long) BUCKET.getAcquire(buckets, bucketIndex);
      long address = bucket >>> FILTER_BITS;
      if (address < floorAddress || (bucket & getFilterBit(hash)) == 0) {
        return NOT_FOUND;
      }
      if (address >= readWindow.getEndAddress()) {
        return STALE_WINDOW;
      }
      while (address >= floorAddress && !readWindow.hasKey(address, key)) {
        address = readWindow.getLink(address);
      }
      // A concurrent put may have unlinked the key's previous entry after this walk passed the new
      // one.
      // The walk then found no entry, or a still older one.
      VarHandle.acquireFence();
      if ((long) BUCKET.getAcquire(buckets, bucketIndex) == bucket) {
        return address >= floorAddress ? address : NOT_FOUND;
      }
    }
  }

  /**
   * Returns false if no key of this {@link RecordKey#getLocalityHash} has an entry at or above
   * {@code minAddress}. A loop of these calls overlaps its cache misses. Executor loop only.
   */
  public boolean mayHaveChanged(int localityHash, long minAddress) {
    return buckets[localityHash & (buckets.length - 1)] >>> FILTER_BITS >= minAddress;
  }

  /** Prepares puts of the keys with these {@link RecordKey#getLocalityHash}es. */
  public void prefetchPuts(int[] localityHashes) {
    prefetchChains(localityHashes, tailSegmentAddress - UNLINK_DISTANCE);
  }

  /**
   * Call it for each {@code index} of a loop over {@code localityHashes}. At the start of each
   * batch, it loads the batch's buckets.
   */
  public void prefetchBuckets(int[] localityHashes, int index) {
    if (index % BUCKET_BATCH_COUNT != 0) {
      return;
    }
    long sum = 0;
    int endIndex = Math.min(localityHashes.length, index + BUCKET_BATCH_COUNT);
    for (int next = index; next < endIndex; next++) {
      sum += buckets[localityHashes[next] & (buckets.length - 1)];
    }
    Prefetching.keepLoads(sum);
  }

  /**
   * Loads the keys' buckets, and their first entries from {@code minAddress}, into the processor's
   * cache.
   */
  public void prefetchChains(int[] localityHashes, long minAddress) {
    Prefetching.loadElements(buckets, localityHashes);
    CacheWindow current = window;
    long floorAddress = Math.max(current.getStartAddress(), minAddress);
    long sum = 0;
    for (int localityHash : localityHashes) {
      long head =
          (long) BUCKET.getOpaque(buckets, localityHash & (buckets.length - 1)) >>> FILTER_BITS;
      if (head >= floorAddress && head < current.getEndAddress()) {
        sum += current.getLink(head) + Prefetching.loadKeyEnd(current, head);
      }
    }
    Prefetching.sink = sum;
  }

  /**
   * Appends a version of {@code key}, and returns its address.
   *
   * @param value null for a deletion
   * @param mayBeCached false if the caller knows that the cache has no entry of {@code key}
   */
  public long put(RecordKey key, long version, byte @Nullable [] value, boolean mayBeCached) {
    return value == null
        ? put(key.toSlice(), version, key.getEncoded(), 0, CacheWindow.NO_VALUE, mayBeCached)
        : put(key.toSlice(), version, value, 0, value.length, mayBeCached);
  }

  /** Like the other {@link #put}, for a value in {@code buffer} or {@link CacheWindow#NO_VALUE}. */
  public long put(
      KeySlice key, long version, byte[] buffer, int offset, int length, boolean mayBeCached) {
    if (!liveKeys.isEmpty() && length != CacheWindow.NO_VALUE) {
      liveKeys.addKey(key.copyKey());
    }
    int entryBytes = CacheWindow.getEntryBytes(key.length(), length);
    if (entryBytes > tailSegment.length - tailOffset) {
      startSegment(entryBytes);
    }
    CacheWindow current = window;
    int hash = key.hash();
    int bucketIndex = key.localityHash() & (buckets.length - 1);
    long bucket = buckets[bucketIndex];
    long head = bucket >>> FILTER_BITS;
    long filter = head < current.getStartAddress() ? 0 : bucket & FILTER_MASK;
    long address = tailSegmentAddress + tailOffset;
    CacheWindow.writeEntry(tailSegment, tailOffset, head, version, key, buffer, offset, length);
    tailOffset += entryBytes;
    maxVersion = Math.max(maxVersion, version);
    BUCKET.setRelease(buckets, bucketIndex, address << FILTER_BITS | filter | getFilterBit(hash));
    if (mayBeCached && (filter & getFilterBit(hash)) != 0 && address - head < UNLINK_DISTANCE) {
      unlinkOlderEntry(current, address, key);
    }
    return address;
  }

  /** Returns the cache space that one version of a record takes. */
  public static int getEntryBytes(RecordKey key, byte @Nullable [] value) {
    return CacheWindow.getEntryBytes(key.getEncoded().length, value == null ? 0 : value.length);
  }

  /** Returns the address below which an entry is in the quarter of the cache to be evicted next. */
  public long getAgingAddress() {
    long startAddress = window.getStartAddress();
    return sizeBytes + segmentBytes <= capacityBytes
        ? startAddress
        : startAddress + (tailSegmentAddress - startAddress) / 4;
  }

  /** Keeps a hot key's versions from lengthening the chain that other keys share. */
  private static void unlinkOlderEntry(CacheWindow current, long newAddress, KeySlice key) {
    long previous = newAddress;
    long floorAddress = Math.max(current.getStartAddress(), newAddress - UNLINK_DISTANCE);
    for (long address = current.getLink(previous);
        address >= floorAddress;
        previous = address, address = current.getLink(address)) {
      if (current.hasKey(address, key)) {
        VarHandle.releaseFence();
        current.setLink(previous, current.getLink(address));
        return;
      }
    }
  }

  /** An entry that exceeds the segment size gets a segment of its own. */
  private void startSegment(int entryBytes) {
    if (tailSegment.length > 0) {
      segmentMaxVersions.add(maxVersion);
    }
    tailSegment = new byte[Math.max(segmentBytes, entryBytes)];
    sizeBytes += tailSegment.length;
    CacheWindow current = window;
    int evictedCount = 0;
    for (long address = current.getStartAddress();
        sizeBytes > capacityBytes && address + CacheWindow.MAX_SEGMENT_BYTES <= flushedAddress;
        address += CacheWindow.MAX_SEGMENT_BYTES) {
      sizeBytes -= current.getSegment(address).length;
      evictedCount++;
      evictedCsn = segmentMaxVersions.remove();
    }
    tailSegmentAddress = current.getEndAddress();
    tailOffset = 0;
    window = current.advance(evictedCount, tailSegment);
  }

  private static long getFilterBit(int hash) {
    return 1L << (hash >>> (Integer.SIZE - 3));
  }
}
