package io.oxbow.replay;

import io.oxbow.replay.memory.PageCacheLimits;
import io.oxbow.runtime.Setting;

/**
 * The memory of a {@link ScopedView}. It caches an eighth of the tail and its index, within these
 * bounds, and takes memory only as the tail grows.
 *
 * @param minCacheBytes the size up to which the tail stays wholly in memory, at least 4096
 * @param maxCacheBytes the most memory that the pages ever use
 * @param checkpointWrites the least number of writes between two checkpoints of a site's view
 */
public record ReplaySettings(
    @Setting("replay.min_cache_bytes") long minCacheBytes,
    @Setting("replay.max_cache_bytes") long maxCacheBytes,
    @Setting("replay.checkpoint_writes") long checkpointWrites) {
  public static final ReplaySettings DEFAULTS = new ReplaySettings(80L << 20, 1L << 30, 1 << 16);

  private static final long MIN_INDEX_CACHE_BYTES = 8 << 20;

  public ReplaySettings {
    PageCacheLimits.checkBounds(minCacheBytes, maxCacheBytes);
    if (checkpointWrites < 1) {
      throw new IllegalArgumentException(
          "replay.checkpoint_writes is " + checkpointWrites + ", minimum 1");
    }
  }

  /** Returns these settings with other bounds of the cache. */
  public ReplaySettings withCacheBytes(long minBytes, long maxBytes) {
    return new ReplaySettings(minBytes, maxBytes, checkpointWrites);
  }

  public PageCacheLimits getViewLimits() {
    return new PageCacheLimits(minCacheBytes, maxCacheBytes);
  }

  /** Returns the limits for the indexes of a site's logs, which no checkpoint includes. */
  public PageCacheLimits getLogIndexLimits() {
    return new PageCacheLimits(Math.min(minCacheBytes, MIN_INDEX_CACHE_BYTES), maxCacheBytes);
  }
}
