package io.oxbow.commit.feed;

import io.oxbow.commit.cache.CacheWindow;
import io.oxbow.replication.state.EffectChunks;
import java.util.ArrayList;
import java.util.List;

/** Turns cache entries into the chunks of frames. Any thread may use it. */
public final class ChunkEncoder {
  /** Larger chunks compress no better, and the receiver decodes a chunk whole. */
  private static final int MAX_RAW_CHUNK_BYTES = 256 << 10;

  private ChunkEncoder() {}

  public static List<byte[]> encodeChunks(String partition, CacheWindow window, long[] addresses) {
    List<byte[]> chunks = new ArrayList<>(1);
    EffectChunks.Builder builder = new EffectChunks.Builder(partition);
    for (long address : addresses) {
      window.copyTo(address, builder);
      if (builder.getRawBytes() >= MAX_RAW_CHUNK_BYTES) {
        chunks.add(builder.build());
      }
    }
    if (!builder.isEmpty()) {
      chunks.add(builder.build());
    }
    return chunks;
  }
}
