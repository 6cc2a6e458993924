package io.oxbow.fleet;

import java.util.Map;
import java.util.TreeMap;

/** The caches and threads of a commit node that has a machine to itself. */
final class CommitNodeSizing {
  /** Makes the least heap, which is twice the cache and 1 GiB, about a quarter of the machine. */
  private static final int MEMORY_PER_CACHE_BYTE = 10;

  private static final long MIN_CACHE_BYTES = 1L << 30;
  private static final long MAX_CACHE_BYTES = 8L << 30;

  /** More workers than this would only wait for the serial stage. */
  private static final int MAX_WORKER_COUNT = 8;

  private CommitNodeSizing() {}

  /** Returns {@code settings}, with a value that suits the machine for each size that they lack. */
  static Map<String, String> addDefaults(
      Map<String, String> settings, long memoryBytes, int processorCount) {
    long cacheBytes =
        Math.clamp(memoryBytes / MEMORY_PER_CACHE_BYTE, MIN_CACHE_BYTES, MAX_CACHE_BYTES);
    int workerCount = Math.clamp(processorCount, 2, MAX_WORKER_COUNT);
    Map<String, String> sized = new TreeMap<>(settings);
    sized.putIfAbsent("pipeline.cache_bytes", Long.toString(cacheBytes));
    sized.putIfAbsent(
        "pipeline.generation_bytes", Long.toString(Math.min(cacheBytes / 4, 1 << 30)));
    sized.putIfAbsent("pipeline.store_memory_bytes", Long.toString(cacheBytes / 2));
    sized.putIfAbsent("pipeline.worker_thread_count", Integer.toString(workerCount));
    sized.putIfAbsent(
        "pipeline.flush_thread_count", Integer.toString(Math.ceilDiv(workerCount, 2)));
    return sized;
  }
}
