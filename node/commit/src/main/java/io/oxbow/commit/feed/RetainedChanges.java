package io.oxbow.commit.feed;

import io.oxbow.commit.feed.ChangeStore.CsnRange;
import io.oxbow.replication.snapshot.ChangeIndex;
import io.oxbow.replication.snapshot.ChunkScan;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.EffectChunks;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.SnapshotRequest.Range;
import io.oxbow.storage.DamageMarker;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last version of each key that a lagging site lacks, by partition. Changes are copied here
 * from the {@link FeedLog} before it truncates them, so an incremental snapshot reads what changed
 * instead of its whole partition.
 *
 * <p>Every entry is a real version of its key, and the reader filters by version, so surplus
 * entries are harmless. The store answers every request too, by a scan, so damage or an exceeded
 * quota just discards everything here. Any thread may call it; calls block on the disk.
 */
final class RetainedChanges implements ChangeIndex, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RetainedChanges.class);

  /** Newer changes are copied only on demand, so a returning site's own backlog is not. */
  private static final long COPY_DELAY_MILLIS = 120_000;

  /** A partition that no site lags on is kept for this long after a transfer read it. */
  private static final long IDLE_TIMEOUT_MILLIS = 30_000;

  /** A chunk that needs more copying than this is scanned from the store. */
  private static final int MAX_STEPS_PER_CHUNK = 64;

  private static final int STEP_BYTES = 1 << 20;
  private static final int STEP_FLUSH_UNIT_COUNT = 256;
  private static final int STEP_KEY_COUNT = 10_000;

  private static final class Partition {
    final String name;
    CsnRange range;
    long durableCsn;
    long idleDeadlineMillis = Long.MIN_VALUE;

    /** The keys that may still have entries from before the range; null if there are none. */
    @Nullable KeyRange unsweptKeys;

    Partition(String name, CsnRange range) {
      this.name = name;
      this.range = range;
      this.durableCsn = range.endCsn();
    }
  }

  private final Disk disk;
  private final FeedLog log;
  private final long quotaBytes;

  /** Fair, so that transfers and background copying alternate. It guards the fields below. */
  private final ReentrantLock lock = new ReentrantLock(/* fair= */ true);

  private final Map<String, Partition> partitions = new TreeMap<>();
  private @Nullable ChangeStore store;
  private long lastUpkeepMillis;

  RetainedChanges(Disk disk, FeedLog log, long quotaBytes) {
    this.disk = disk;
    this.log = log;
    this.quotaBytes = quotaBytes;
  }

  /**
   * The result of one step of upkeep.
   *
   * @param releasedCsn the log may be truncated through this CSN
   */
  record Upkeep(long releasedCsn, long sizeBytes, boolean hasMore) {}

  /**
   * Does a bounded amount of copying and deleting.
   *
   * @param expiredCsn the CSN through which the log is due for truncation
   * @param nowMillis a monotonic time
   */
  Upkeep runUpkeep(SubscriberCsns subscribers, long expiredCsn, long nowMillis) {
    Upkeep upkeep =
        runExclusively(
            () -> {
              lastUpkeepMillis = nowMillis;
              return copyLaggingPartitions(
                  selectLaggingPartitions(subscribers, expiredCsn), expiredCsn);
            });
    return upkeep == null ? new Upkeep(expiredCsn, 0, false) : upkeep;
  }

  @Override
  public @Nullable ChunkScan readChanges(
      StateView view, Range range, Function<StateCursor, ChunkScan> reader) {
    return runExclusively(
        () -> {
          if (!extendRange(
              range.getPartition(), range.getSinceCsn(), view.getPosition().getCsn())) {
            return null;
          }
          KeyRange keys =
              new KeyRange(range.getStartKey().toByteArray(), range.getEndKey().toByteArray());
          try (StateCursor cursor = openStore().openCursor(keys, view)) {
            return reader.apply(cursor);
          }
        });
  }

  @Override
  public void close() {
    lock.lock();
    try {
      if (store != null) {
        store.close();
      }
    } finally {
      lock.unlock();
    }
  }

  /** Returns the result of {@code action}, or null if it met damage. */
  private <T> @Nullable T runExclusively(Supplier<@Nullable T> action) {
    lock.lock();
    try {
      if (store == null && disk.exists(FeedLog.CHANGES_DIRECTORY)) {
        openStore()
            .readRanges()
            .forEach((name, range) -> partitions.put(name, new Partition(name, range)));
      }
      if (store != null && store.getSizeBytes() > quotaBytes) {
        discardChanges(
            "their " + store.getSizeBytes() + " bytes exceed log.catch_up_bytes=" + quotaBytes);
      }
      return action.get();
    } catch (DamagedDataException e) {
      String reason = String.valueOf(e.getMessage());
      if (DamageMarker.isLogDamage(reason, FeedLog.DIRECTORY)) {
        throw e;
      }
      discardChanges(reason);
      return null;
    } finally {
      lock.unlock();
    }
  }

  private ChangeStore openStore() {
    if (store == null) {
      store = new ChangeStore(disk);
    }
    return store;
  }

  private void discardChanges(String reason) {
    LOG.warn("discarding the retained changes, so lagging sites will need a scan: {}", reason);
    deleteStore();
  }

  private void deleteStore() {
    close();
    store = null;
    partitions.clear();
    FeedLog.deleteRetainedChanges(disk);
  }

  /** Returns whether the range of partition {@code name} now contains the given one. */
  private boolean extendRange(String name, long startCsn, long endCsn) {
    Partition partition = partitions.get(name);
    if (partition == null
        || startCsn < partition.range.startCsn()
        || partition.range.endCsn() < Math.min(endCsn, log.getStartCsn())) {
      if (startCsn < log.getStartCsn()) {
        return false;
      }
      partition = startPartition(name, startCsn);
    }
    partition.idleDeadlineMillis = lastUpkeepMillis + IDLE_TIMEOUT_MILLIS;
    for (int step = 0; step < MAX_STEPS_PER_CHUNK && partition.range.endCsn() < endCsn; step++) {
      copyChanges(List.of(partition), endCsn);
    }
    return partition.range.endCsn() >= endCsn;
  }

  private Partition startPartition(String name, long csn) {
    Partition partition = new Partition(name, new CsnRange(csn, csn));
    partitions.put(name, partition);
    return partition;
  }

  /** Returns the partitions with a subscriber before {@code expiredCsn}, and drops unused ones. */
  private List<Partition> selectLaggingPartitions(SubscriberCsns subscribers, long expiredCsn) {
    long logStartCsn = log.getStartCsn();
    Set<Partition> lagging = new LinkedHashSet<>();
    for (String name : subscribers.getPartitions()) {
      Partition partition = partitions.get(name);
      if (partition != null && partition.range.endCsn() < logStartCsn) {
        // The log no longer continues its range. A transfer may still be reading that range.
        if (partition.idleDeadlineMillis >= lastUpkeepMillis) {
          continue;
        }
        partition = null;
      }
      long neededCsn =
          subscribers.findLowestCsn(
              name, partition == null ? logStartCsn : partition.range.startCsn());
      if (neededCsn < Math.max(expiredCsn, logStartCsn)) {
        partition = partition == null ? startPartition(name, logStartCsn) : partition;
        advanceStart(partition, neededCsn);
        lagging.add(partition);
      }
    }
    for (Partition partition : List.copyOf(partitions.values())) {
      if (!lagging.contains(partition) && partition.idleDeadlineMillis < lastUpkeepMillis) {
        partitions.remove(partition.name);
        openStore().deletePartition(partition.name);
        openStore().commitBatch();
      }
    }
    if (store != null && partitions.isEmpty()) {
      deleteStore();
    }
    return List.copyOf(lagging);
  }

  /** Starts a sweep once most of the range is unneeded, as after overlapping outages. */
  private static void advanceStart(Partition partition, long neededCsn) {
    CsnRange range = partition.range;
    if (partition.unsweptKeys == null
        && neededCsn < range.endCsn()
        && neededCsn - range.startCsn() > range.endCsn() - neededCsn) {
      // Half is kept, because a power loss can take a site behind what it has acknowledged.
      partition.range = new CsnRange((range.startCsn() + neededCsn) / 2, range.endCsn());
      partition.unsweptKeys = KeyRange.ofPartition(partition.name);
    }
  }

  private Upkeep copyLaggingPartitions(List<Partition> lagging, long expiredCsn) {
    long targetCsn =
        lagging.isEmpty() ? 0 : Math.max(expiredCsn, log.findCsnOlderThan(COPY_DELAY_MILLIS));
    // Partitions at one CSN share the reads of the log's directories.
    Map<Long, List<Partition>> groups = new TreeMap<>();
    boolean hasMore = false;
    for (Partition partition : lagging) {
      hasMore |= sweepEntries(partition);
      if (partition.range.endCsn() < targetCsn) {
        groups.computeIfAbsent(partition.range.endCsn(), _ -> new ArrayList<>()).add(partition);
      }
    }
    groups.values().forEach(group -> copyChanges(group, targetCsn));
    if (lagging.stream()
        .anyMatch(
            partition -> partition.durableCsn < Math.min(expiredCsn, partition.range.endCsn()))) {
      openStore().flush();
      lagging.forEach(partition -> partition.durableCsn = partition.range.endCsn());
    }
    long releasedCsn = expiredCsn;
    for (Partition partition : lagging) {
      releasedCsn = Math.min(releasedCsn, partition.durableCsn);
      hasMore |= partition.range.endCsn() < targetCsn;
    }
    return new Upkeep(releasedCsn, store == null ? 0 : store.getSizeBytes(), hasMore);
  }

  /** Copies one step of the log for {@code group}, whose ranges end at one CSN. */
  private void copyChanges(List<Partition> group, long targetCsn) {
    List<String> names = group.stream().map(partition -> partition.name).toList();
    ChangeRange changes =
        log.read(
            names, group.getFirst().range.endCsn(), targetCsn, STEP_BYTES, STEP_FLUSH_UNIT_COUNT);
    if (changes == null) {
      return;
    }
    ChangeStore target = openStore();
    changes.getChunks().forEach(chunk -> EffectChunks.decode(chunk).forEach(target::putEffect));
    for (Partition partition : group) {
      partition.range = new CsnRange(partition.range.startCsn(), changes.getToCsn());
      target.putRange(partition.name, partition.range);
    }
    target.commitBatch();
  }

  /** Deletes some entries from before the range, and returns whether more may remain. */
  private boolean sweepEntries(Partition partition) {
    KeyRange keys = partition.unsweptKeys;
    if (keys == null) {
      return false;
    }
    ChangeStore target = openStore();
    target.putRange(partition.name, partition.range);
    List<Effect> effects = target.listEffects(keys, STEP_KEY_COUNT);
    for (Effect effect : effects) {
      if (effect.version() <= partition.range.startCsn()) {
        target.deleteEffect(effect.key());
      }
    }
    target.commitBatch();
    partition.unsweptKeys =
        effects.size() < STEP_KEY_COUNT ? null : keys.startAfter(effects.getLast().key());
    return partition.unsweptKeys != null;
  }
}
