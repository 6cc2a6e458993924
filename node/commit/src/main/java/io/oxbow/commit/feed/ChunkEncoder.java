package io.oxbow.commit.feed;

import io.oxbow.commit.cache.CacheWindow;
import io.oxbow.commit.cache.EntrySorter;
import io.oxbow.commit.cache.PartitionChanges;
import io.oxbow.replication.state.EffectChunks;
import io.oxbow.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Turns cache entries into the chunks of frames. Any thread may use it. */
public final class ChunkEncoder {
  /** Growing a new buffer for each chunk would be a quarter of a leader's allocation. */
  private static final ThreadLocal<ByteWriter> BODY =
      ThreadLocal.withInitial(() -> new ByteWriter(256));

  private ChunkEncoder() {}

  /** Returns the chunks of the changes between two command boundaries. */
  public static List<byte[]> encodeChanges(
      PartitionChanges changes, CacheWindow window, long fromAddress, long toAddress) {
    long[] addresses = changes.copyAddresses(fromAddress, toAddress);
    return addresses.length == 0
        ? List.of()
        : encodeChunks(changes.getPartition(), window, EntrySorter.sortLatest(window, addresses));
  }

  public static List<byte[]> encodeChunks(String partition, CacheWindow window, long[] addresses) {
    List<byte[]> chunks = new ArrayList<>(1);
    EffectChunks.Builder builder = new EffectChunks.Builder(partition, BODY.get());
    for (long address : addresses) {
      window.copyTo(address, builder);
      if (builder.getRawBytes() >= EffectChunks.FULL_RAW_BYTES) {
        chunks.add(builder.build());
      }
    }
    if (!builder.isEmpty()) {
      chunks.add(builder.build());
    }
    return chunks;
  }
}
