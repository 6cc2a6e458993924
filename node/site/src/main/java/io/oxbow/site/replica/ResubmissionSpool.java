package io.oxbow.site.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.oxbow.replication.ResubmissionCodec;
import io.oxbow.replication.wire.ResubmissionChunk;
import io.oxbow.replication.wire.ResubmissionRequest;
import io.oxbow.replication.wire.ResubmittedWrite;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.KeyValueStore;
import io.oxbow.storage.StoreBatch;
import io.oxbow.storage.StoreIterator;
import io.oxbow.storage.StoreOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Sorts a node's resubmission by the lost CSNs, in a scratch store, since it can exceed the heap.
 * Owned by the store's loop; every call blocks on the disk.
 */
public final class ResubmissionSpool implements AutoCloseable {
  static final String STORE_NAME = "resubmission";

  /** No order key starts with this byte, and each key of the {@link LostCsnIndex} does. */
  static final byte END_KEY = (byte) 0xff;

  /** {@code lastKey} is where the next chunk continues. */
  public record Page(ResubmissionChunk chunk, ByteString lastKey) {}

  private final Disk disk;
  private final KeyValueStore store;
  private final ResubmissionScan scan;
  private final StoreBatch batch = new StoreBatch();
  private boolean isSorted;

  ResubmissionSpool(Disk disk, SiteStorage storage, ResubmissionRequest request) {
    this.disk = disk;
    disk.delete(STORE_NAME);
    store = disk.openStore(STORE_NAME, StoreOptions.forSiteNode());
    scan = new ResubmissionScan(disk, storage, request, store, batch);
  }

  /** Does a bounded part of the sort, and returns whether it has ended. */
  public boolean stepSort() {
    if (!isSorted) {
      isSorted = !scan.scanSlice();
      if (!batch.isEmpty()) {
        store.write(batch);
        batch.clear();
      }
      if (isSorted) {
        scan.close();
      }
    }
    return isSorted;
  }

  /** Returns the writes after {@code afterKey}, which is empty for the first chunk. */
  public Page readPage(ByteString afterKey) {
    List<ResubmittedWrite> writes = new ArrayList<>();
    ByteString lastKey = afterKey;
    boolean hasMore;
    try (StoreIterator iterator = store.openIterator(new byte[] {0}, new byte[] {END_KEY})) {
      hasMore = iterator.seek(Arrays.copyOf(afterKey.toByteArray(), afterKey.size() + 1));
      for (long bytes = 0;
          hasMore && bytes < ResubmissionCodec.TARGET_CHUNK_BYTES;
          hasMore = iterator.moveNext()) {
        lastKey = ByteString.copyFrom(iterator.getKey());
        writes.add(
            ResubmittedWrite.newBuilder()
                .mergeFrom(iterator.getValue())
                .setOrderKey(lastKey)
                .build());
        bytes += writes.getLast().getSerializedSize();
      }
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("a row of " + STORE_NAME + " holds no message", e);
    }
    return new Page(
        ResubmissionCodec.compressWrites(writes)
            .setLast(!hasMore)
            .setIncomplete(!hasMore && scan.isIncomplete())
            .build(),
        lastKey);
  }

  @Override
  public void close() {
    if (!isSorted) {
      scan.close();
    }
    store.close();
  }

  void delete() {
    close();
    disk.delete(STORE_NAME);
  }
}
