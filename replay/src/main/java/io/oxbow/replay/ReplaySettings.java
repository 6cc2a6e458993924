package io.oxbow.replay;

import io.oxbow.replay.memory.PageCacheLimits;

/**
 * The memory of a {@link ScopedView}. It caches an eighth of the tail and its index, within these
 * bounds, and takes memory only as the tail grows.
 *
 * @param minCacheBytes the size up to which the tail stays wholly in memory, at least 4096
 * @param maxCacheBytes the most memory that the pages ever use; each key also takes some heap
 */
public record ReplaySettings(long minCacheBytes, long maxCacheBytes) {
  public static final ReplaySettings DEFAULTS = new ReplaySettings(128L << 20, 1L << 30);

  public ReplaySettings {
    PageCacheLimits.checkBounds(minCacheBytes, maxCacheBytes);
  }
}
