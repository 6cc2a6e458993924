package io.oxbow.site.replica;

import io.oxbow.engine.write.Write;
import io.oxbow.site.log.CommitOrderLog;
import io.oxbow.site.log.CommitOrderRecord;
import io.oxbow.storage.KeyValueStore;
import io.oxbow.storage.StoreBatch;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.function.LongPredicate;

/**
 * Indexes the lost CSNs of the {@link CommitOrderLog} by write, in the store of the {@link
 * ResubmissionSpool}. Owned by the store's loop; every call blocks on the disk.
 */
final class LostCsnIndex {
  private final CommitOrderLog order;
  private final KeyValueStore store;
  private final LongPredicate isLost;
  private long position;
  private boolean isBuilt;

  LostCsnIndex(CommitOrderLog order, KeyValueStore store, LongPredicate isLost) {
    this.order = order;
    this.store = store;
    this.isLost = isLost;
  }

  /** Indexes a bounded part of the log. Returns false, without any work, once all is indexed. */
  boolean indexSlice() {
    if (isBuilt) {
      return false;
    }
    CommitOrderLog.Page page = order.readPage(position, /* afterCsn= */ 0);
    StoreBatch batch = new StoreBatch();
    for (byte[] record : page.records()) {
      CommitOrderRecord.visitWrites(
          record,
          (sessionHash, sequence, csn) -> {
            if (isLost.test(csn)) {
              batch.put(
                  createKey(sessionHash, sequence),
                  ByteBuffer.allocate(Long.BYTES).putLong(csn).array());
            }
          });
    }
    if (!batch.isEmpty()) {
      store.write(batch);
    }
    position = page.endPosition();
    isBuilt = page.isLast();
    return true;
  }

  OptionalLong findCsn(Write write) {
    byte[] value =
        store.get(
            createKey(CommitOrderRecord.hashSession(write.getSessionKey()), write.getSequence()));
    return value == null ? OptionalLong.empty() : OptionalLong.of(ByteBuffer.wrap(value).getLong());
  }

  private static byte[] createKey(long sessionHash, long sequence) {
    return ByteBuffer.allocate(1 + 2 * Long.BYTES)
        .put(ResubmissionSpool.END_KEY)
        .putLong(sessionHash)
        .putLong(sequence)
        .array();
  }
}
