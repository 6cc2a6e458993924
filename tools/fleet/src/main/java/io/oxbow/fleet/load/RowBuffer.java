package io.oxbow.fleet.load;

import io.oxbow.commit.cache.CacheWindow;
import io.oxbow.commit.cache.EntrySorter;
import io.oxbow.commit.cache.RecordCache;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.replication.state.EffectBatch;
import io.oxbow.replication.state.EffectRuns;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Rows that await their table file, packed as in a member's cache. Nothing is marked as flushed, so
 * that cache evicts nothing. One thread uses it.
 */
final class RowBuffer {
  private static final int BATCH_BYTES = 256 << 10;

  /** A row's share of the index, and of the arrays that sort it. */
  private static final int ROW_OVERHEAD_BYTES = 48;

  private final RecordCache cache;
  private final long version;
  private final LongStream.Builder addresses = LongStream.builder();
  private long sizeBytes;

  /** {@code expectedBytes} only sizes the index. */
  RowBuffer(long expectedBytes, long version) {
    cache = new RecordCache(expectedBytes, version);
    this.version = version;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** {@code value} is null for a deletion. */
  void putRow(RecordKey key, byte @Nullable [] value) {
    addresses.add(cache.put(key, version, value, /* mayBeCached= */ true));
    sizeBytes += RecordCache.getEntryBytes(key, value) + ROW_OVERHEAD_BYTES;
  }

  /** Asks {@code earlierRows} for a key that was never put. */
  byte @Nullable [] readRow(RecordKey key, RecordReader earlierRows) {
    CacheWindow window = cache.getWindow();
    long address = cache.find(window, key, 0);
    return address == RecordCache.NOT_FOUND ? earlierRows.read(key) : window.copyValue(address);
  }

  /** Adds the latest row of each key, in key order. The buffer cannot be used afterwards. */
  void writeRows(EffectRuns runs) {
    CacheWindow window = cache.getWindow();
    EffectBatch batch = new EffectBatch(BATCH_BYTES);
    for (long address : EntrySorter.sortLatest(window, addresses.build().toArray())) {
      window.copyTo(address, batch);
      if (batch.getSizeBytes() >= BATCH_BYTES) {
        runs.addBatch(batch);
        batch.clear();
      }
    }
    runs.addBatch(batch);
  }
}
