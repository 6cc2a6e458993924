package io.oxbow.commit.feed;

import io.oxbow.commit.cache.CacheWindow;
import io.oxbow.commit.cache.EntrySorter;
import io.oxbow.commit.cache.PartitionChanges;
import io.oxbow.replication.state.EffectChunks;
import io.oxbow.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Turns one partition's cache entries into the chunks of frames. A thread uses one at a time. */
public final class ChunkEncoder {
  /** Growing a new buffer for each chunk would be a quarter of a leader's allocation. */
  private static final ThreadLocal<ByteWriter> BODY =
      ThreadLocal.withInitial(() -> new ByteWriter(256));

  private final EffectChunks.Builder builder;
  private final List<byte[]> chunks = new ArrayList<>(1);

  public ChunkEncoder(String partition, boolean prefersSpeed) {
    builder = new EffectChunks.Builder(partition, BODY.get(), prefersSpeed);
  }

  /** Returns the chunks of the changes between two command boundaries. */
  public static List<byte[]> encodeChanges(
      PartitionChanges changes, CacheWindow window, long fromAddress, long toAddress) {
    long[] addresses = changes.copyAddresses(fromAddress, toAddress);
    ChunkEncoder encoder = new ChunkEncoder(changes.getPartition(), /* prefersSpeed= */ false);
    for (long address : EntrySorter.sortLatest(window, addresses)) {
      encoder.addEntry(window, address);
    }
    return encoder.finishChunks();
  }

  /** Adds the entry at {@code address}, whose key follows those of the earlier ones. */
  public void addEntry(CacheWindow window, long address) {
    window.copyTo(address, builder);
    if (builder.getRawBytes() >= EffectChunks.FULL_RAW_BYTES) {
      chunks.add(builder.build());
    }
  }

  public List<byte[]> finishChunks() {
    if (!builder.isEmpty()) {
      chunks.add(builder.build());
    }
    return chunks;
  }
}
