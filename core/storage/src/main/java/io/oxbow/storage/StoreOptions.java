package io.oxbow.storage;

/**
 * The resources of a {@link KeyValueStore}.
 *
 * @param cacheBytes the block cache, which also holds the indexes and filters
 * @param memtableBytes the size of each of the two memtables
 * @param tableFileBytes the target size of a table file
 * @param level0FileCount the new table files that start a compaction; an ingestion adds several
 * @param delaysWrites whether the store slows writes down at five times as many; otherwise its
 *     owner must, before they stop at nine times
 * @param backgroundThreadCount threads for flushes and compactions, at least 2
 */
public record StoreOptions(
    long cacheBytes,
    long memtableBytes,
    long tableFileBytes,
    int level0FileCount,
    boolean delaysWrites,
    int backgroundThreadCount) {
  public static final int COMMIT_NODE_LEVEL0_FILE_COUNT = 24;

  private static final long MIN_COMMIT_NODE_BYTES = 16 << 20;

  public StoreOptions {
    if (cacheBytes <= 0
        || memtableBytes <= 0
        || tableFileBytes <= 0
        || level0FileCount <= 0
        || backgroundThreadCount < 2) {
      throw new IllegalArgumentException(
          ("cacheBytes %d, memtableBytes %d, tableFileBytes %d and level0FileCount %d must be"
                  + " positive,"
                  + " and backgroundThreadCount %d at least 2")
              .formatted(
                  cacheBytes,
                  memtableBytes,
                  tableFileBytes,
                  level0FileCount,
                  backgroundThreadCount));
    }
  }

  /** Returns options with 14 MiB of cache and memtables, for many nodes on one machine. */
  public static StoreOptions forSiteNode() {
    return new StoreOptions(6 << 20, 4 << 20, 16 << 20, 4, /* delaysWrites= */ true, 2);
  }

  /** Returns options whose cache and memtables together take {@code memoryBytes}, or 16 MiB. */
  public static StoreOptions forCommitNode(long memoryBytes, int backgroundThreadCount) {
    long totalBytes = Math.max(memoryBytes, MIN_COMMIT_NODE_BYTES);
    long memtableBytes = Math.min(totalBytes / 8, 64 << 20);
    // The base level holds four files. If it is much larger than the flushes that fill level 0,
    // their
    // compactions run back to back and keep its own from starting (journal/sustained-load.md).
    long tableFileBytes = Math.min(totalBytes / 4, 128 << 20);
    return new StoreOptions(
        totalBytes - 2 * memtableBytes,
        memtableBytes,
        tableFileBytes,
        COMMIT_NODE_LEVEL0_FILE_COUNT,
        /* delaysWrites= */ false,
        Math.max(2, backgroundThreadCount));
  }
}
