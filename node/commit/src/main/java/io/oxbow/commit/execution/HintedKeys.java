package io.oxbow.commit.execution;

import io.oxbow.commit.cache.CacheWindow;
import io.oxbow.commit.cache.Generation;
import io.oxbow.commit.cache.Prefetching;
import io.oxbow.commit.cache.RecordCache;
import io.oxbow.engine.KeySlice;
import org.jspecify.annotations.Nullable;

/** The keys of one hint, by index and by hash. Any thread may call {@link #findKey}. */
final class HintedKeys {
  private static final int CACHE_LINE_BYTES = 64;

  final HintedKey[] keys;
  private final int[] localityHashes;

  /** An open-addressing table of the keys' indexes plus 1. */
  private final int[] table;

  HintedKeys(HintedKey[] keys) {
    this.keys = keys;
    localityHashes = new int[keys.length];
    table = new int[Integer.highestOneBit(Math.max(1, keys.length)) * 4];
    for (int index = 0; index < keys.length; index++) {
      localityHashes[index] = keys[index].slice.localityHash();
      table[findTableIndex(keys[index].slice)] = index + 1;
    }
  }

  @Nullable HintedKey findKey(KeySlice slice) {
    int entry = table[findTableIndex(slice)];
    return entry == 0 ? null : keys[entry - 1];
  }

  void prefetchChains(RecordCache cache) {
    cache.prefetchChains(localityHashes, 0);
  }

  /** Loads the keys, and their chains in {@code cache}, into this processor's cache. */
  void prefetchPuts(RecordCache cache) {
    long sum = 0;
    for (HintedKey key : keys) {
      sum += key.writtenPass;
    }
    if (keys.length > 0) {
      byte[] buffer = keys[0].slice.buffer();
      int endOffset = keys[keys.length - 1].slice.offset();
      for (int offset = keys[0].slice.offset(); offset < endOffset; offset += CACHE_LINE_BYTES) {
        sum += buffer[offset];
      }
    }
    Prefetching.keepLoads(sum);
    cache.prefetchPuts(localityHashes);
  }

  /** Puts the keys that {@code pass} wrote, and that have no slot, in the cache. */
  void install(int pass, RecordCache cache, Generation generation) {
    for (HintedKey key : keys) {
      if (key.writtenPass == pass && key.slot == null) {
        KeySlice slice = key.slice;
        int length = key.lastValue.length();
        long address =
            cache.put(
                slice,
                key.writtenVersion,
                slice.buffer(),
                key.lastValue.offset(),
                length,
                /* mayBeCached= */ true);
        generation.addChange(slice, address, CacheWindow.getEntryBytes(slice.length(), length));
      }
    }
  }

  private int findTableIndex(KeySlice slice) {
    int mask = table.length - 1;
    int index = slice.hash() & mask;
    while (table[index] != 0 && !keys[table[index] - 1].slice.isSameKey(slice)) {
      index = (index + 1) & mask;
    }
    return index;
  }
}
