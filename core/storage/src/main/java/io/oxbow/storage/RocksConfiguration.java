package io.oxbow.storage;

import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.Filter;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;

/** The native option objects of one store, derived from its {@link StoreOptions}. */
final class RocksConfiguration implements AutoCloseable {
  private static final int BLOOM_BITS_PER_KEY = 10;

  /** A read probes dozens of ingested files, and each false positive is a read of the disk. */
  private static final int RUN_BLOOM_BITS_PER_KEY = 16;

  /** Without a reserve, data blocks that are read once evict the indexes and filters. */
  private static final double INDEX_AND_FILTER_CACHE_RATIO = 0.8;

  private static final int AUTOMATIC_SHARD_BITS = -1;
  private static final double MEMTABLE_BLOOM_SIZE_RATIO = 0.02;
  private static final int BASE_LEVEL_FILE_COUNT = 4;
  private static final int DEFERRED_TRIGGER_FACTOR = 3;
  private static final int DEFERRED_SIZE_FACTOR = 8;
  private static final long MAX_INFO_LOG_BYTES = 1 << 20;

  /** A smaller cache might evict a whole-file filter, and then read it again for each probe. */
  private static final long MIN_CACHE_BYTES_FOR_WHOLE_FILTERS = 256 << 20;

  private final Cache cache;
  private final Filter filter = new BloomFilter(BLOOM_BITS_PER_KEY);
  private final Filter runFilter = new BloomFilter(RUN_BLOOM_BITS_PER_KEY);
  private final Options options = new Options();
  private final Options runOptions;

  RocksConfiguration(StoreOptions settings) {
    cache =
        new LRUCache(
            settings.cacheBytes(),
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
            .setPinL0FilterAndIndexBlocksInCache(true)
            .setPinTopLevelIndexAndFilter(true);
    options
        .setTableFormatConfig(tables)
        .setCompressionPerLevel(
            List.of(CompressionType.NO_COMPRESSION, CompressionType.LZ4_COMPRESSION))
        .setWriteBufferSize(settings.memtableBytes())
        .setMaxWriteBufferNumber(2)
        // Most reads are of keys that the memtable lacks, and its skip list is slow to say so.
        .setMemtablePrefixBloomSizeRatio(MEMTABLE_BLOOM_SIZE_RATIO)
        .setMemtableWholeKeyFiltering(true)
        .setTargetFileSizeBase(settings.tableFileBytes())
        .setLevel0FileNumCompactionTrigger(settings.level0FileCount())
        // Each ingestion lowers the delayed rate, down to 16 KiB/s, and is not delayed itself.
        .setLevel0SlowdownWritesTrigger(
            (settings.delaysWrites() ? 5 : 9) * settings.level0FileCount())
        .setLevel0StopWritesTrigger(9 * settings.level0FileCount())
        .setMaxBytesForLevelBase(BASE_LEVEL_FILE_COUNT * settings.tableFileBytes())
        .setMaxBackgroundJobs(settings.backgroundThreadCount())
        .setMaxSubcompactions(Math.max(1, settings.backgroundThreadCount() / 2))
        .setMaxFileOpeningThreads(settings.backgroundThreadCount())
        // Write-back in small steps keeps a table file from delaying the log's syncs.
        .setBytesPerSync(1 << 20)
        .setAllowFAllocate(false)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setMaxLogFileSize(MAX_INFO_LOG_BYTES)
        .setKeepLogFileNum(2)
        .setCreateIfMissing(true);
    // A read probes every ingested file, and a whole-file filter needs no index search.
    runOptions =
        new Options(options)
            .setTableFormatConfig(
                tables
                    .setFilterPolicy(runFilter)
                    .setPartitionFilters(
                        settings.cacheBytes() < MIN_CACHE_BYTES_FOR_WHOLE_FILTERS));
  }

  Options getOptions() {
    return options;
  }

  MutableColumnFamilyOptions createCompactionTrigger(boolean deferred) {
    int fileCount = options.level0FileNumCompactionTrigger();
    return MutableColumnFamilyOptions.builder()
        .setLevel0FileNumCompactionTrigger(
            deferred ? DEFERRED_TRIGGER_FACTOR * fileCount : fileCount)
        // Level 0 is also compacted once it has this size.
        .setMaxBytesForLevelBase(
            (deferred ? DEFERRED_SIZE_FACTOR : 1) * options.maxBytesForLevelBase())
        .build();
  }

  /** Returns the options for writing a table file that will be ingested. */
  Options getRunOptions() {
    return runOptions;
  }

  @Override
  public void close() {
    runOptions.close();
    options.close();
    filter.close();
    runFilter.close();
    cache.close();
  }
}
