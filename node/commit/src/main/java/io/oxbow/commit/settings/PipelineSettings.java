package io.oxbow.commit.settings;

import static io.oxbow.runtime.SettingRanges.checkRange;

import io.oxbow.runtime.Setting;

/**
 * The resources of execution and flushing.
 *
 * @param workerThreadCount threads that decode and speculatively execute commands
 * @param fetchThreadCount threads that read cache misses from the store where io_uring is
 *     unavailable
 * @param flushThreadCount threads that sort and write a flush unit; as many again compact
 * @param cacheBytes the write-back cache, on the heap; at most three quarters are unflushed. The
 *     store's filters and indexes take up to another quarter
 * @param storeMemoryBytes the store's block cache and memtables, outside the heap
 * @param flushUnitBytes changes that are flushed together; at most a quarter of the cache
 * @param flushUnitPartitionBytes a flush unit also ends once one partition has this many bytes in
 *     it, which bounds a frame from the retained log
 * @param flushUnitMillis the age at which a smaller flush unit is flushed
 * @param ingestBytes a flush unit of this size bypasses the memtable, as table files
 * @param durableMillis the interval at which the memtable is made durable, which lets the Raft log
 *     be truncated
 * @param maxCompactionDebtBytes backlog is not admitted while compaction lags by more than this
 * @param compactionDeferralMillis for this long after a flush unit has filled up, compaction is
 *     paused, until level 0 has 512 files or the debt is half of its limit
 * @param minEpochMillis the least interval at which changes are handed to the feed
 * @param maxEpochMillis that interval while commands are queued, when coalescing pays
 * @param smallSectionBytes a block up to this compressed size is speculated without waiting for the
 *     earlier blocks of its replica set, if the executor loop would otherwise idle
 * @param preparedBlockBytes a block of this uncompressed size is executed by the member that
 *     receives it, which sends the others a hint
 * @param hintAuditInterval all members execute the block of one in this many hints in full, and
 *     report a difference. With 1, this member trusts no hint and no supplied value
 * @param usesDirectReads whether reads of the store bypass the page cache. It is off because that
 *     cache is free memory, and a hit costs half the CPU time. Turn it on to measure a store that
 *     is far larger than the memory; see journal/warehouse-benchmark.md
 */
public record PipelineSettings(
    @Setting("pipeline.worker_thread_count") int workerThreadCount,
    @Setting("pipeline.fetch_thread_count") int fetchThreadCount,
    @Setting("pipeline.flush_thread_count") int flushThreadCount,
    @Setting("pipeline.cache_bytes") long cacheBytes,
    @Setting("pipeline.store_memory_bytes") long storeMemoryBytes,
    @Setting("pipeline.generation_bytes") long flushUnitBytes,
    @Setting("pipeline.generation_partition_bytes") long flushUnitPartitionBytes,
    @Setting("pipeline.generation_millis") int flushUnitMillis,
    @Setting("pipeline.ingest_bytes") long ingestBytes,
    @Setting("pipeline.durable_millis") int durableMillis,
    @Setting("pipeline.max_compaction_debt_bytes") long maxCompactionDebtBytes,
    @Setting("pipeline.compaction_deferral_millis") int compactionDeferralMillis,
    @Setting("pipeline.min_epoch_millis") int minEpochMillis,
    @Setting("pipeline.max_epoch_millis") int maxEpochMillis,
    @Setting("pipeline.small_section_bytes") int smallSectionBytes,
    @Setting("pipeline.prepared_block_bytes") int preparedBlockBytes,
    @Setting("pipeline.hint_audit_interval") int hintAuditInterval,
    @Setting("pipeline.direct_reads") boolean usesDirectReads) {

  /** The filters of a full storm's table files take about 100 MB until they are compacted. */
  private static final long MIN_METADATA_CACHE_BYTES = 128 << 20;

  private static final long MIN_HINT_STORE_BYTES = 256 << 10;

  public static final PipelineSettings DEFAULTS =
      new PipelineSettings(
          8, 32, 4, 1 << 30, 512 << 20, 256 << 20, 8 << 20, 5_000, 4 << 20, 60_000, 16L << 30,
          30_000, 2, 10, 2 << 10, 12 << 10, 256, false);

  public PipelineSettings {
    checkRange("pipeline.worker_thread_count", workerThreadCount, 1, 1024);
    checkRange("pipeline.fetch_thread_count", fetchThreadCount, 1, 1024);
    checkRange("pipeline.flush_thread_count", flushThreadCount, 1, 256);
    checkRange("pipeline.cache_bytes", cacheBytes, 1 << 10, 1L << 38);
    checkRange("pipeline.store_memory_bytes", storeMemoryBytes, 0, Long.MAX_VALUE);
    checkRange("pipeline.generation_bytes", flushUnitBytes, 1, 1 << 30);
    checkRange("pipeline.generation_partition_bytes", flushUnitPartitionBytes, 1, 32 << 20);
    checkRange("pipeline.generation_millis", flushUnitMillis, 1, 3_600_000);
    checkRange("pipeline.ingest_bytes", ingestBytes, 1, Long.MAX_VALUE);
    checkRange("pipeline.durable_millis", durableMillis, 1, Integer.MAX_VALUE);
    checkRange("pipeline.max_compaction_debt_bytes", maxCompactionDebtBytes, 1, Long.MAX_VALUE);
    checkRange(
        "pipeline.compaction_deferral_millis", compactionDeferralMillis, 0, Integer.MAX_VALUE);
    checkRange("pipeline.min_epoch_millis", minEpochMillis, 0, 10_000);
    checkRange("pipeline.max_epoch_millis", maxEpochMillis, minEpochMillis, 10_000);
    checkRange("pipeline.small_section_bytes", smallSectionBytes, 0, Integer.MAX_VALUE);
    checkRange("pipeline.prepared_block_bytes", preparedBlockBytes, 1, Integer.MAX_VALUE);
    checkRange("pipeline.hint_audit_interval", hintAuditInterval, 1, Integer.MAX_VALUE);
  }

  public PipelineSettings withCacheBytes(long cacheBytes) {
    return new PipelineSettings(
        workerThreadCount,
        fetchThreadCount,
        flushThreadCount,
        cacheBytes,
        storeMemoryBytes,
        flushUnitBytes,
        flushUnitPartitionBytes,
        flushUnitMillis,
        ingestBytes,
        durableMillis,
        maxCompactionDebtBytes,
        compactionDeferralMillis,
        minEpochMillis,
        maxEpochMillis,
        smallSectionBytes,
        preparedBlockBytes,
        hintAuditInterval,
        usesDirectReads);
  }

  /** Returns the limit on the store's filters and indexes on the heap. */
  public long getMetadataCacheBytes() {
    return Math.max(MIN_METADATA_CACHE_BYTES, cacheBytes / 4);
  }

  /** Returns the limit on the hints that await their blocks. */
  public long getHintStoreBytes() {
    return Math.max(MIN_HINT_STORE_BYTES, cacheBytes / 16);
  }

  /** Returns the limit on the records that members have read for blocks that await their turn. */
  public long getSuppliedValueBytes() {
    return getHintStoreBytes() / 4;
  }

  /** Returns the size at which a flush unit ends, so that three fit in the unflushed share. */
  public long getFlushUnitLimitBytes() {
    return Math.min(flushUnitBytes, cacheBytes / 4);
  }
}
