package io.oxbow.storage;

/**
 * The resources of a {@link KeyValueStore}.
 *
 * @param cacheBytes the block cache, which also holds the indexes and filters
 * @param memtableBytes the size of each of the two memtables
 * @param baseLevelBytes the target size of the level that level 0 is compacted into
 * @param level0FileCount the new table files that start a compaction; an ingestion adds several
 * @param writePath how most data enters the store
 * @param backgroundThreadCount threads for flushes and compactions, at least 2
 * @param usesDirectReads whether reads of table files bypass the page cache
 * @param metadataCacheBytes heap for the indexes and filters of {@link TableReads}; with 0, RocksDB
 *     answers every read
 */
public record StoreOptions(
    long cacheBytes,
    long memtableBytes,
    long baseLevelBytes,
    int level0FileCount,
    WritePath writePath,
    int backgroundThreadCount,
    boolean usesDirectReads,
    long metadataCacheBytes) {
  public static final int COMMIT_NODE_LEVEL0_FILE_COUNT = 32;

  private static final long MIN_COMMIT_NODE_BYTES = 16 << 20;

  /** Decides how a store compacts, and who slows the writer down when compaction lags. */
  public enum WritePath {
    /** The store delays writes at five times {@code level0FileCount}, and stops them at nine. */
    MEMTABLE,
    /**
     * Each ingestion adds files for several disjoint key ranges. The store delays no write, and
     * stops them only at 32 times {@code level0FileCount}; its owner must hold back bulk work long
     * before that. Compaction uses idle processors.
     */
    INGESTION
  }

  public StoreOptions {
    if (cacheBytes <= 0
        || memtableBytes <= 0
        || baseLevelBytes <= 0
        || level0FileCount <= 0
        || backgroundThreadCount < 2) {
      throw new IllegalArgumentException(
          ("cacheBytes %d, memtableBytes %d, baseLevelBytes %d and level0FileCount %d must be"
                  + " positive,"
                  + " and backgroundThreadCount %d at least 2")
              .formatted(
                  cacheBytes,
                  memtableBytes,
                  baseLevelBytes,
                  level0FileCount,
                  backgroundThreadCount));
    }
  }

  public StoreOptions(
      long cacheBytes,
      long memtableBytes,
      long baseLevelBytes,
      int level0FileCount,
      WritePath writePath,
      int backgroundThreadCount) {
    this(
        cacheBytes,
        memtableBytes,
        baseLevelBytes,
        level0FileCount,
        writePath,
        backgroundThreadCount,
        /* usesDirectReads= */ false,
        /* metadataCacheBytes= */ 0);
  }

  public StoreOptions withReads(boolean usesDirectReads, long metadataCacheBytes) {
    return new StoreOptions(
        cacheBytes,
        memtableBytes,
        baseLevelBytes,
        level0FileCount,
        writePath,
        backgroundThreadCount,
        usesDirectReads,
        metadataCacheBytes);
  }

  /** Returns the share of {@code cacheBytes} for {@link TableReads}. Scans use the rest. */
  long getTableBlockCacheBytes() {
    return metadataCacheBytes > 0 && LinuxCalls.IS_SUPPORTED ? cacheBytes - cacheBytes / 4 : 0;
  }

  /** Returns options with 14 MiB of cache and memtables, for many nodes on one machine. */
  public static StoreOptions forSiteNode() {
    return new StoreOptions(6 << 20, 4 << 20, 64 << 20, 4, WritePath.MEMTABLE, 2);
  }

  /** Returns options whose cache and memtables together take {@code memoryBytes}, or 16 MiB. */
  public static StoreOptions forCommitNode(long memoryBytes, int backgroundThreadCount) {
    long totalBytes = Math.max(memoryBytes, MIN_COMMIT_NODE_BYTES);
    long memtableBytes = Math.min(totalBytes / 8, 64 << 20);
    // Flushes shrink with the memory, and each compaction of them rewrites the base level.
    long baseLevelBytes = Math.min(totalBytes, 512 << 20);
    return new StoreOptions(
        totalBytes - 2 * memtableBytes,
        memtableBytes,
        baseLevelBytes,
        COMMIT_NODE_LEVEL0_FILE_COUNT,
        WritePath.INGESTION,
        Math.max(2, backgroundThreadCount));
  }
}
