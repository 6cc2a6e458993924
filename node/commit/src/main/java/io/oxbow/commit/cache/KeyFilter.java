package io.oxbow.commit.cache;

import io.oxbow.engine.RecordKey;
import io.oxbow.engine.SplitRecords;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * A Bloom filter of every key that has a record, which answers most checks that a new id is absent
 * without a read of the store. A key's bits share one word, so a probe costs one cache miss. Its
 * size is fixed: as keys accumulate, more probes fall through to the store.
 *
 * <p>Any thread may add and probe keys. A key must be added before its record enters the cache. One
 * thread loads the keys that the store held at the start; until then, every key may be present.
 */
public final class KeyFilter {
  private static final int PROBE_BIT_COUNT = 4;
  private static final int BIT_INDEX_BITS = 6;
  private static final int SAMPLE_WORD_COUNT = 128;
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  /** Above this density most probes are false positives, so loading more keys gains nothing. */
  private static final int MAX_KEYS_PER_WORD = 32;

  private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);

  private final long[] words;
  private final boolean isTooSmall;
  private KeyRange unloadedRange = KeyRange.ALL_RECORDS;
  private long loadedKeyCount;
  private volatile boolean loaded;

  /**
   * Creates a filter of at most {@code memoryBytes}, and at least one word. It is never loaded if
   * {@code storedKeyCount}, an estimate, would saturate it.
   */
  public KeyFilter(long memoryBytes, long storedKeyCount) {
    words = new long[Integer.highestOneBit(Math.clamp(memoryBytes / Long.BYTES, 1, 1 << 30))];
    isTooSmall = storedKeyCount > (long) MAX_KEYS_PER_WORD * words.length;
  }

  /** Returns false only if {@code key} has no record. */
  public boolean mayContain(RecordKey key) {
    return !loaded || hasBits(getWordIndex(key), getBits(key)) || isExcluded(key);
  }

  /**
   * Returns whether a key that passes {@link #mayContain} probably has a record. It samples the
   * filter: with half of the bits set, one absent key in sixteen passes.
   */
  public boolean isSelective() {
    int sampleCount = Math.min(SAMPLE_WORD_COUNT, words.length);
    int setBitCount = 0;
    for (int index = 0; index < sampleCount; index++) {
      setBitCount += Long.bitCount((long) WORD.getOpaque(words, index));
    }
    return loaded && 2 * setBitCount < sampleCount * Long.SIZE;
  }

  /** Prepares probes of the keys with these {@link RecordKey#getLocalityHash}es. */
  public void prefetchWords(int[] localityHashes) {
    Prefetching.loadElements(words, localityHashes);
  }

  public void add(RecordKey key) {
    if (isExcluded(key)) {
      return;
    }
    int index = getWordIndex(key);
    long bits = getBits(key);
    if (!hasBits(index, bits)) {
      var _ = (long) WORD.getAndBitwiseOr(words, index, bits);
    }
  }

  /** Returns whether {@link #loadKeys} has more to do. Only the loading thread may call this. */
  public boolean isLoading() {
    return !loaded && !isTooSmall && loadedKeyCount <= (long) MAX_KEYS_PER_WORD * words.length;
  }

  /** Adds up to {@code maxKeyCount} more keys of the store. Each call may pass a newer view. */
  public void loadKeys(StateView stored, int maxKeyCount) {
    try (StateCursor cursor = stored.openHeadCursor(unloadedRange)) {
      for (int count = 1; count <= maxKeyCount; count++) {
        Effect record = cursor.readNext();
        if (record == null) {
          loaded = true;
          return;
        }
        if (SetRecords.isVerdictRunKey(record.key())) {
          skipVerdictRuns(record.key());
          return;
        }
        add(record.key());
        loadedKeyCount++;
        if (count == maxKeyCount) {
          unloadedRange = unloadedRange.startAfter(record.key());
        }
      }
    }
  }

  /**
   * No write checks that these keys are absent: none reads a verdict run, and a body is read only
   * through its head. In a large store they are most of the keys and nearly all of the bytes.
   */
  private static boolean isExcluded(RecordKey key) {
    return SetRecords.isVerdictRunKey(key) || SplitRecords.isBodyKey(key);
  }

  private void skipVerdictRuns(RecordKey runKey) {
    byte[] prefix = Arrays.copyOf(runKey.getEncoded(), runKey.getPartitionLength() + 2);
    unloadedRange =
        new KeyRange(KeyRange.ofPrefix(RecordKey.wrap(prefix)).endKey(), unloadedRange.endKey());
  }

  private boolean hasBits(int index, long bits) {
    return ((long) WORD.getAcquire(words, index) & bits) == bits;
  }

  private int getWordIndex(RecordKey key) {
    return key.getLocalityHash() & (words.length - 1);
  }

  private static long getBits(RecordKey key) {
    long mixed = key.hashCode() * GOLDEN_RATIO;
    long bits = 0;
    for (int probe = 1; probe <= PROBE_BIT_COUNT; probe++) {
      bits |= 1L << (mixed >>> (Long.SIZE - probe * BIT_INDEX_BITS));
    }
    return bits;
  }
}
