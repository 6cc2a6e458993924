package io.oxbow.replication.state;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.storage.KeyValueReader;
import io.oxbow.storage.KeyValueStore;
import io.oxbow.storage.StoreBatch;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bodies that a store has overwritten or deleted, for as long as its log has heads that refer
 * to them. Only the change feed reads them. They are local to the node: no snapshot or digest
 * includes them. Each is a tombstone with a value, so that a {@link TombstoneIndex} sweeps them.
 * Guarded by the change lock of its {@link CommittedStore}.
 */
final class ReplacedBodies {
  private static final byte[] PREFIX = {0, 'b'};
  private static final int BATCH_BYTES = 1 << 20;

  /** Bounds the bodies that one batched read holds in memory. */
  private static final int KEYS_PER_READ = 32;

  private final KeyValueStore store;
  private byte[] sweepStartKey = TombstoneIndex.Kind.REPLACED_BODIES.getFirstKey();

  ReplacedBodies(KeyValueStore store) {
    this.store = store;
  }

  static byte @Nullable [] findBody(KeyValueReader store, RecordKey bodyKey, long bodyHash) {
    byte[] stored = store.get(createKey(bodyKey, bodyHash));
    return stored == null ? null : StoredRecords.decodeTombstoneValue(stored);
  }

  static void deleteAll(StoreBatch batch) {
    batch.deleteRange(PREFIX, TombstoneIndex.Kind.REPLACED_BODIES.getEndKey());
  }

  /** Copies the stored bodies of {@code bodyKeys}, which a change up to {@code csn} replaces. */
  void retainBodies(List<RecordKey> bodyKeys, long csn) {
    for (int start = 0; start < bodyKeys.size(); ) {
      StoreBatch batch = new StoreBatch();
      TombstoneIndex index = new TombstoneIndex(TombstoneIndex.Kind.REPLACED_BODIES);
      for (;
          start < bodyKeys.size() && batch.getSizeBytes() < BATCH_BYTES;
          start += KEYS_PER_READ) {
        int end = Math.min(start + KEYS_PER_READ, bodyKeys.size());
        copyBodies(bodyKeys.subList(start, end), csn, batch, index);
      }
      index.finishRows().forEach(batch::put);
      if (!batch.isEmpty()) {
        store.write(batch);
      }
    }
  }

  /** Drops bodies that were replaced up to {@code maxCsn}, and returns whether more are due. */
  boolean sweepBodies(long maxCsn, int maxKeyCount) {
    StoreBatch batch = new StoreBatch();
    TombstoneIndex.Sweep sweep =
        TombstoneIndex.sweepRows(
            TombstoneIndex.Kind.REPLACED_BODIES, store, sweepStartKey, maxCsn, maxKeyCount, batch);
    if (!batch.isEmpty()) {
      store.write(batch);
    }
    sweepStartKey = sweep.nextKey();
    return sweep.hasMore();
  }

  private void copyBodies(List<RecordKey> keys, long csn, StoreBatch batch, TombstoneIndex index) {
    for (Effect body : StoredRecords.readLiveRecords(store, keys)) {
      if (body != null) {
        byte[] key = createKey(body.key(), SplitRecords.computeBodyHash(body.getLiveValue()));
        batch.put(key, StoredRecords.encodeTombstone(csn, body.getLiveValue()));
        index.addKey(key, 0, key.length, csn);
      }
    }
  }

  private static byte[] createKey(RecordKey bodyKey, long bodyHash) {
    return ByteBuffer.allocate(PREFIX.length + bodyKey.getEncoded().length + Long.BYTES)
        .put(PREFIX)
        .put(bodyKey.getEncoded())
        .putLong(bodyHash)
        .array();
  }
}
