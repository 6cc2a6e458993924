package io.oxbow.replay;

import io.oxbow.replay.memory.PageCache;
import io.oxbow.replay.memory.PageCacheLimits;
import io.oxbow.storage.Disk;
import java.util.concurrent.Executor;

/**
 * The memory of a {@link ScopedView}. It caches an eighth of the tail and its index, within these
 * bounds, and takes memory only as the tail grows.
 *
 * @param minCacheBytes the size up to which the tail stays wholly in memory, at least 4096
 * @param maxCacheBytes the most memory that the pages ever use
 */
public record ReplaySettings(long minCacheBytes, long maxCacheBytes) {
  public static final ReplaySettings DEFAULTS = new ReplaySettings(128L << 20, 1L << 30);

  public ReplaySettings {
    PageCacheLimits.checkBounds(minCacheBytes, maxCacheBytes);
  }

  /** {@code releaser} frees unused memory and deletes unused files, which takes milliseconds. */
  public PageCache createCache(Disk disk, Executor releaser) {
    return new PageCache(disk, new PageCacheLimits(minCacheBytes, maxCacheBytes), releaser);
  }
}
