package io.oxbow.storage;

import java.time.Duration;
import java.util.List;
import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionPriority;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Filter;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.Priority;

/** The native option objects of one store, derived from its {@link StoreOptions}. */
final class RocksConfiguration implements AutoCloseable {
  private static final int BLOOM_BITS_PER_KEY = 10;

  /** A new id is probed in up to five levels, with 0.2% of false positives in each. */
  private static final int LEVEL_BLOOM_BITS_PER_KEY = 14;

  /** Without a reserve, data blocks that are read once evict the indexes and filters. */
  private static final double INDEX_AND_FILTER_CACHE_RATIO = 0.8;

  /**
   * Without a limit, RocksDB opens every table file at the start, and reads its whole index and
   * filter to do so. With one, it opens 16.
   */
  private static final int MAX_OPEN_FILE_COUNT = 8192;

  private static final int AUTOMATIC_SHARD_BITS = -1;
  private static final double MEMTABLE_BLOOM_SIZE_RATIO = 0.02;
  private static final long MAX_INFO_LOG_BYTES = 1 << 20;

  /**
   * A view always holds a snapshot, so RocksDB would write each file of the last level a second
   * time once that is released, mostly only to clear its sequence numbers.
   */
  private static final Duration LAST_LEVEL_REWRITE_DELAY = Duration.ofDays(1);

  private final StoreOptions settings;
  private final Cache cache;
  private final Filter filter;

  private final Options options = createBaseOptions();

  RocksConfiguration(StoreOptions settings) {
    this.settings = settings;
    filter =
        new BloomFilter(
            settings.writePath() == StoreOptions.WritePath.INGESTION
                ? LEVEL_BLOOM_BITS_PER_KEY
                : BLOOM_BITS_PER_KEY);
    cache =
        new LRUCache(
            settings.cacheBytes() - settings.getTableBlockCacheBytes(),
            AUTOMATIC_SHARD_BITS,
            /* strictCapacityLimit= */ false,
            INDEX_AND_FILTER_CACHE_RATIO);
    // Partitioned indexes and filters in the cache keep memory bounded whatever the data size.
    BlockBasedTableConfig tables =
        new BlockBasedTableConfig()
            .setBlockCache(cache)
            .setFilterPolicy(filter)
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setPartitionFilters(true)
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            .setPinL0FilterAndIndexBlocksInCache(settings.getTableBlockCacheBytes() == 0)
            .setPinTopLevelIndexAndFilter(settings.getTableBlockCacheBytes() == 0);
    options
        .setTableFormatConfig(tables)
        .setCompressionPerLevel(
            List.of(CompressionType.NO_COMPRESSION, CompressionType.LZ4_COMPRESSION))
        .setWriteBufferSize(settings.memtableBytes())
        .setMaxWriteBufferNumber(2)
        // Most reads are of keys that the memtable lacks, and its skip list is slow to say so.
        .setMemtablePrefixBloomSizeRatio(MEMTABLE_BLOOM_SIZE_RATIO)
        .setMemtableWholeKeyFiltering(true)
        .setLevel0FileNumCompactionTrigger(settings.level0FileCount())
        .setMaxBytesForLevelBase(settings.baseLevelBytes())
        .setMaxBackgroundJobs(settings.backgroundThreadCount())
        .setMaxFileOpeningThreads(settings.backgroundThreadCount())
        // Write-back in small steps keeps a table file from delaying the log's syncs.
        .setBytesPerSync(1 << 20)
        .setAllowFAllocate(false)
        .setUseDirectReads(settings.usesDirectReads())
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setMaxLogFileSize(MAX_INFO_LOG_BYTES)
        .setKeepLogFileNum(2)
        .setCreateIfMissing(true);
    switch (settings.writePath()) {
      case MEMTABLE -> configureForMemtable(settings);
      case INGESTION -> configureForIngestion(settings);
    }
  }

  private static Options createBaseOptions() {
    // The Java API has no setter for this option.
    Properties properties = new Properties();
    properties.setProperty(
        "bottommost_file_compaction_delay", Long.toString(LAST_LEVEL_REWRITE_DELAY.toSeconds()));
    try (DBOptions database = new DBOptions();
        ColumnFamilyOptions family =
            ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties)) {
      return new Options(database, family);
    }
  }

  private void configureForMemtable(StoreOptions settings) {
    options
        .setTargetFileSizeBase(settings.baseLevelBytes() / 4)
        .setLevel0SlowdownWritesTrigger(5 * settings.level0FileCount())
        .setLevel0StopWritesTrigger(9 * settings.level0FileCount());
  }

  /** journal/compaction.md has the effect of each option. */
  private void configureForIngestion(StoreOptions settings) {
    int stopFileCount = 32 * settings.level0FileCount();
    options
        // A compaction of level 0 takes the files of one key range. The default order can pass over
        // a range for ever; its files then hold level 0 at the trigger, and each new file of
        // another range is compacted alone.
        .setCompactionPriority(CompactionPriority.OldestSmallestSeqFirst)
        // A subcompaction has at least one file's bytes. Each lower level doubles the size.
        .setTargetFileSizeBase(settings.baseLevelBytes() / 16)
        .setTargetFileSizeMultiplier(2)
        .setMaxSubcompactions(settings.backgroundThreadCount())
        // Each ingestion lowers the delayed rate, down to 16 KiB/s, and is not delayed itself.
        .setLevel0SlowdownWritesTrigger(stopFileCount)
        .setLevel0StopWritesTrigger(stopFileCount)
        // Without this limit, RocksDB also runs compactions in parallel before it has fallen
        // behind.
        .setSoftPendingCompactionBytesLimit(0)
        .setHardPendingCompactionBytesLimit(0);
    options.setMaxOpenFiles(MAX_OPEN_FILE_COUNT);
    // The process's stores share this pool.
    options.getEnv().lowerThreadPoolCPUPriority(Priority.LOW);
  }

  StoreOptions getSettings() {
    return settings;
  }

  Options getOptions() {
    return options;
  }

  @Override
  public void close() {

    options.close();
    filter.close();

    cache.close();
  }
}
