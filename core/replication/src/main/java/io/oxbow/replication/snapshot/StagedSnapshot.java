package io.oxbow.replication.snapshot;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.EffectChunks;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.wire.Position;
import io.oxbow.replication.wire.SnapshotChunk;
import io.oxbow.replication.wire.SnapshotRequest.Range;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The chunks staged over one position of the store, and what they amount to. Chunks of different
 * CSNs may be mixed, provided that each builds on what its range had reached, and that the final
 * CSN is at least every CSN involved. One thread at a time uses it.
 */
final class StagedSnapshot {
  private static final Logger LOG = LoggerFactory.getLogger(StagedSnapshot.class);

  private Position base;
  private final long historyId;
  private final StagingLog log;
  private final RangeVersions versions = new RangeVersions();
  private final Set<String> stagedPartitions = new HashSet<>();

  /** All chunks of the log as table files; null if they will be prepared from the log instead. */
  private @Nullable PreparedChunks prepared;

  /** The keys of all staged records; null if others may change too. */
  private @Nullable ChangedKeys changedKeys;

  private long highestChunkCsn;
  private long recordCount;

  private StagedSnapshot(Disk disk, Position base, long historyId) {
    this.base = base;
    this.historyId = historyId;
    log = new StagingLog(disk, historyId);
    recordBase();
  }

  private void recordBase() {
    if (base.getHistoryId() == historyId) {
      for (String partition : base.getPartitionsList()) {
        versions.setCsn(KeyRange.ofPartition(partition), base.getCsn());
      }
    }
  }

  /** Resumes from the chunks on disk if they can be applied to {@code base}, or else drops them. */
  static StagedSnapshot open(Disk disk, CommittedStore store, long historyId) {
    StagedSnapshot staged = openLog(disk, store.getPosition(), historyId);
    if (staged.isEmpty()) {
      staged.prepared = new PreparedChunks(store);
      staged.changedKeys = new ChangedKeys();
    }
    return staged;
  }

  private static StagedSnapshot openLog(Disk disk, Position base, long historyId) {
    StagedSnapshot staged = null;
    try {
      staged = new StagedSnapshot(disk, base, historyId);
      staged.log.visitChunks(staged::recordChunk);
      if (staged.isEmpty() || !staged.isSupersededBy(base)) {
        return staged;
      }
    } catch (DamagedDataException | MalformedDataException e) {
      LOG.info("discarding the staged snapshot: {}", e.getMessage());
    }
    if (staged != null) {
      staged.log.close();
    }
    StagingLog.deleteLog(disk);
    return new StagedSnapshot(disk, base, historyId);
  }

  StagingLog getLog() {
    return log;
  }

  /** Releases the log, which stays on disk, and discards the table files. */
  void close() {
    discardPrepared();
    log.close();
  }

  /** Installs the chunks as {@code target}, and deletes them. */
  void install(Disk disk, CommittedStore store, Position target) {
    if (prepared != null && !prepared.isWithin(target.getPartitionsList())) {
      discardPrepared();
    }
    SnapshotInstaller.installSnapshot(disk, store, log, prepared, target);
  }

  boolean isEmpty() {
    return log.getSizeBytes() == 0;
  }

  /**
   * Continues over the store at {@code position}, which frames may have advanced beside a prefetch.
   *
   * @return false if the chunks must be opened again instead
   */
  boolean continueAt(Position position, long targetHistoryId) {
    if (targetHistoryId != historyId) {
      return false;
    }
    if (position.getCsn() > base.getCsn()
        && position.toBuilder().setCsn(base.getCsn()).build().equals(base)
        && Collections.disjoint(stagedPartitions, base.getPartitionsList())) {
      base = position;
      recordBase();
    }
    return base.equals(position);
  }

  boolean isSupersededBy(Position position) {
    return position.getHistoryId() == historyId
        && position.getCsn() > highestChunkCsn
        && position.getPartitionsList().containsAll(stagedPartitions);
  }

  long getHighestChunkCsn() {
    return highestChunkCsn;
  }

  /**
   * Returns the least CSN at which {@code target} can be installed. Once chunks are staged, the
   * target's own CSN is ignored: it moves with every reconnection, and chasing it would never end.
   */
  long getMinimumCsn(Position target) {
    long targetCsn =
        isEmpty() ? target.getCsn() : Math.min(target.getCsn(), target.getSubscriptionVersion());
    long baseCsn = base.getHistoryId() == historyId ? base.getCsn() : 0;
    return Math.max(targetCsn, Math.max(baseCsn, highestChunkCsn));
  }

  /** Returns the least CSN of a prefetched chunk. The store's own CSN moves meanwhile. */
  long getPrefetchCsn(Position target) {
    return Math.max(Math.min(target.getCsn(), target.getSubscriptionVersion()), highestChunkCsn);
  }

  /** Returns the ranges of {@code target} that neither the store nor a chunk has at any CSN. */
  List<Range> listMissingRanges(Position target) {
    return listRanges(target).stream().filter(range -> range.getSinceCsn() == 0).toList();
  }

  /** Returns all ranges of {@code target}, the oldest first so that every round makes progress. */
  List<Range> listRanges(Position target) {
    return target.getPartitionsList().stream()
        .flatMap(partition -> versions.listRanges(partition).stream())
        .sorted(Comparator.comparingLong(Range::getSinceCsn))
        .toList();
  }

  SnapshotProgress getProgress(Position target) {
    long csn = getMinimumCsn(target);
    int completeCount = 0;
    for (String partition : target.getPartitionsList()) {
      if (versions.getLowestCsn(KeyRange.ofPartition(partition)) == csn) {
        completeCount++;
      }
    }
    return new SnapshotProgress(
        csn, log.getSizeBytes(), recordCount, completeCount, target.getPartitionsCount());
  }

  /**
   * Appends {@code chunk}, without syncing. It is checked fully now, because an installation cannot
   * be undone.
   *
   * @throws MalformedDataException if it is invalid; nothing is staged then
   */
  void stageChunk(SnapshotChunk chunk) {
    KeyRange keys = WireRanges.parseKeys(chunk.getRange());
    List<Effect> effects = decodeEffects(chunk);
    RecordKey previousKey = null;
    for (Effect effect : effects) {
      if (!keys.contains(effect.key()) || effect.version() > chunk.getCsn()) {
        throw new MalformedDataException("a record lies outside its chunk's range or CSN");
      }
      if (previousKey != null && effect.key().compareTo(previousKey) <= 0) {
        throw new MalformedDataException("the keys of a chunk do not ascend");
      }
      previousKey = effect.key();
    }
    recordChunk(chunk, effects.size());
    log.appendChunk(chunk, effects.size());
    addChangedKeys(chunk, effects);
    if (prepared != null && prepared.isFull()) {
      discardPrepared();
    }
    if (prepared != null) {
      prepared.addChunk(chunk, effects);
    }
  }

  static List<Effect> decodeEffects(SnapshotChunk chunk) {
    return chunk.getEffects().isEmpty() ? List.of() : EffectChunks.decode(chunk.getEffects());
  }

  /** Returns every key that installing {@code target} changes, or null if they are not known. */
  @Nullable ChangedKeys getChangedKeys(Position target) {
    return base.getHistoryId() == target.getHistoryId()
            && base.getPartitionsList().equals(target.getPartitionsList())
        ? changedKeys
        : null;
  }

  private void addChangedKeys(SnapshotChunk chunk, List<Effect> effects) {
    // A chunk that replaces its range does not name the records that it deletes.
    if (chunk.getRange().getSinceCsn() == 0) {
      changedKeys = null;
    }
    if (changedKeys != null) {
      for (Effect effect : effects) {
        changedKeys.addKey(effect.key());
      }
    }
  }

  private void discardPrepared() {
    if (prepared != null) {
      prepared.close();
      prepared = null;
    }
  }

  private void recordChunk(SnapshotChunk chunk, int chunkRecordCount) {
    KeyRange keys = WireRanges.parseKeys(chunk.getRange());
    long sinceCsn = chunk.getRange().getSinceCsn();
    long reachedCsn = versions.getLowestCsn(keys);
    if (sinceCsn > 0 && sinceCsn > reachedCsn) {
      throw new MalformedDataException(
          "a chunk builds on CSN " + sinceCsn + ", but its range has reached " + reachedCsn);
    }
    versions.setCsn(keys, chunk.getCsn());
    stagedPartitions.add(chunk.getRange().getPartition());
    highestChunkCsn = Math.max(highestChunkCsn, chunk.getCsn());
    recordCount += chunkRecordCount;
  }
}
