package io.oxbow.replay.memory;

/**
 * How much memory a {@link PageCache} may use: an eighth of the size of its allocated pages, within
 * these bounds. Memory is only taken as pages are allocated.
 *
 * @param minBytes the size up to which nothing spills, at least 4096; the cache has one page or
 *     more
 * @param maxBytes the most memory that the cache ever uses
 */
public record PageCacheLimits(long minBytes, long maxBytes) {
  private static final int ALLOCATED_PAGES_PER_FRAME = 8;
  private static final int MIN_BYTES = 4096;

  public PageCacheLimits {
    checkBounds(minBytes, maxBytes);
  }

  /** Throws {@code IllegalArgumentException} unless the arguments are valid limits. */
  public static void checkBounds(long minBytes, long maxBytes) {
    if (minBytes < MIN_BYTES || maxBytes < minBytes) {
      throw new IllegalArgumentException(
          "page cache minimum of %d bytes must be from %d to the maximum of %d bytes"
              .formatted(minBytes, MIN_BYTES, maxBytes));
    }
  }

  long getFrameLimit(int allocatedPageCount) {
    return Math.clamp(
        allocatedPageCount / ALLOCATED_PAGES_PER_FRAME,
        Math.ceilDiv(minBytes, PageCache.PAGE_BYTES),
        Math.ceilDiv(maxBytes, PageCache.PAGE_BYTES));
  }
}
