package io.oxbow.commit.cache;

import io.oxbow.engine.record.RecordKey;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jetbrains.lincheck.datastructures.IntGen;
import org.jetbrains.lincheck.datastructures.Operation;
import org.jetbrains.lincheck.datastructures.Param;
import org.jetbrains.lincheck.datastructures.StressOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** A worker's read of the cache and then the store is linearizable with the executor's changes. */
@Isolated("Lincheck's threads spin until both run, which takes minutes on cores that are shared")
@Param(name = "key", gen = IntGen.class, conf = "0:1")
public final class RecordCacheConcurrencyTest {
  /** With 16 buckets, these two share a chain, and the padding has another. */
  private static final RecordKey[] KEYS = {RecordKey.of("p", "A"), RecordKey.of("p", "Q")};

  private static final RecordKey PADDING_KEY = RecordKey.of("p", "B");
  private static final byte[] SEGMENT_VALUE = new byte[160];

  private final RecordCache cache = new RecordCache(512, 0);
  private final AtomicLongArray storedVersions = new AtomicLongArray(KEYS.length);
  private final long[] latestVersions = new long[KEYS.length];
  private long csn;

  /** Leaves an outdated version of the first key in the chain, too old to have been unlinked. */
  public RecordCacheConcurrencyTest() {
    putRecord(0);
    for (int count = 0; count < 9; count++) {
      cache.put(PADDING_KEY, csn, SEGMENT_VALUE, true);
    }
    putRecord(0);
    putRecord(1);
  }

  @Operation(nonParallelGroup = "executor")
  public void putRecord(@Param(name = "key") int keyIndex) {
    latestVersions[keyIndex] = ++csn;
    cache.put(KEYS[keyIndex], csn, null, true);
  }

  @Operation(nonParallelGroup = "executor")
  public void flushAndEvict() {
    for (int index = 0; index < KEYS.length; index++) {
      storedVersions.set(index, latestVersions[index]);
    }
    cache.markFlushed(cache.getEndAddress());
    cache.put(PADDING_KEY, csn, SEGMENT_VALUE, true);
  }

  @Operation
  public long readVersion(@Param(name = "key") int keyIndex) {
    CacheWindow window;
    long address;
    do {
      window = cache.getWindow();
      address = cache.find(window, KEYS[keyIndex], 0);
    } while (address == RecordCache.STALE_WINDOW);
    if (address != RecordCache.NOT_FOUND) {
      return window.getVersion(address);
    }
    // A hint from CSN 0 offers version 0, which the cache must not accept: both keys have changed.
    return cache.holdsAllChangesAfter(0) ? 0 : storedVersions.get(keyIndex);
  }

  @Test
  void isLinearizableOnRealThreads() {
    new StressOptions()
        .threads(2)
        .actorsBefore(1)
        .actorsPerThread(4)
        .actorsAfter(1)
        .iterations(20)
        .invocationsPerIteration(300)
        .check(getClass());
  }
}
