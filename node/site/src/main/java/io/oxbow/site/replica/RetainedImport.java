package io.oxbow.site.replica;

import com.google.protobuf.ByteString;
import io.oxbow.replication.Entry;
import io.oxbow.replication.wire.RetainedWritesChunk;
import io.oxbow.site.log.RetainedWrites;
import io.oxbow.site.log.TentativeLog;
import io.oxbow.storage.Disk;
import io.oxbow.storage.KeyValueStore;
import io.oxbow.storage.StoreBatch;
import io.oxbow.storage.StoreOptions;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Adds a peer's entries to the {@link RetainedWrites}. It omits those that this disk holds, which
 * would use up the quota. Their stamps are in a scratch store, since they can exceed the heap.
 * Owned by the store's loop; every call blocks on the disk.
 */
public final class RetainedImport implements AutoCloseable {
  static final String STORE_NAME = "retained-stamps";

  private static final int SLICE_BYTES = 1 << 20;
  private static final byte[] PRESENT = {1};

  private final Disk disk;
  private final RetainedWrites retained;
  private final KeyValueStore stamps;

  /** Null once the stamps of this disk's entries are in the store. */
  private @Nullable RetainedScan ownEntries;

  RetainedImport(Disk disk, SiteStorage storage) {
    this.disk = disk;
    retained = storage.getRetainedWrites();
    disk.delete(STORE_NAME);
    stamps = disk.openStore(STORE_NAME, StoreOptions.forSiteNode());
    ownEntries = new RetainedScan(disk, storage);
  }

  /** Indexes a bounded part of this disk's entries, and returns whether all are indexed. */
  public boolean stepIndex() {
    StoreBatch batch = new StoreBatch();
    for (long bytes = 0; ownEntries != null && bytes < SLICE_BYTES; ) {
      byte[] record = ownEntries.readRecord();
      if (record == null) {
        ownEntries.close();
        ownEntries = null;
      } else {
        batch.put(createKey(record), PRESENT);
        bytes += record.length;
      }
    }
    if (!batch.isEmpty()) {
      stamps.write(batch);
    }
    return ownEntries == null;
  }

  /** Durably retains the new entries of {@code chunk}. Call it once the index is complete. */
  public void addChunk(RetainedWritesChunk chunk) {
    StoreBatch batch = new StoreBatch();
    Set<ByteString> addedKeys = new HashSet<>();
    List<byte[]> records = new ArrayList<>();
    for (ByteString encoded : chunk.getRecordsList()) {
      byte[] record = encoded.toByteArray();
      byte[] key = createKey(record);
      if (stamps.get(key) == null && addedKeys.add(ByteString.copyFrom(key))) {
        batch.put(key, PRESENT);
        records.add(record);
      }
    }
    if (!records.isEmpty()) {
      retained.retainRecords(records.stream(), chunk.getCsn());
      stamps.write(batch);
    }
    retained.advanceDroppedCsn(chunk.getDroppedCsn());
  }

  @Override
  public void close() {
    if (ownEntries != null) {
      ownEntries.close();
    }
    stamps.close();
  }

  void delete() {
    close();
    disk.delete(STORE_NAME);
  }

  private static byte[] createKey(byte[] record) {
    Entry entry = TentativeLog.decodeEntry(record);
    return ByteBuffer.allocate(2 * Long.BYTES)
        .putLong(entry.timestamp())
        .putLong(entry.originId())
        .array();
  }
}
