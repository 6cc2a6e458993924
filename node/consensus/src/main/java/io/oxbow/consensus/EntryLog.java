package io.oxbow.consensus;

import static java.util.Objects.requireNonNull;

import io.oxbow.consensus.wire.LogBase;
import io.oxbow.consensus.wire.Membership;
import io.oxbow.consensus.wire.WitnessPolicy;
import io.oxbow.runtime.Invariants;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.GroupCommit;
import io.oxbow.storage.SegmentLog;
import io.oxbow.storage.SegmentLogOptions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The retained entries: those after the base, through the last index. The heap holds only a sparse
 * index and a cache that is bounded in bytes. Owned by the Raft loop; appends are synced on the
 * sync loop.
 */
final class EntryLog {
  private static final int MAX_SEEK_POINT_DISTANCE_BYTES = 256 << 10;

  /** Where an entry starts in the segment log, and when this process first indexed it. */
  private record SeekPoint(long position, long monotonicMillis) {}

  private record UnsyncedEntry(long index, long endPosition) {}

  private final MemberContext context;
  private final ConsensusSettings settings;
  private final MetadataFile metadata;
  private final SegmentLog segments;
  private final GroupCommit groupCommit;

  // Each map is keyed by entry index. Terms, memberships and policies hold from their key on.
  private final NavigableMap<Long, SeekPoint> seekPoints = new TreeMap<>();
  private final NavigableMap<Long, Integer> terms = new TreeMap<>();
  private final NavigableMap<Long, Membership> memberships = new TreeMap<>();
  private final NavigableMap<Long, WitnessPolicy> policies = new TreeMap<>();
  private final NavigableMap<Long, LogRecord> cache = new TreeMap<>();

  private final Deque<UnsyncedEntry> unsyncedEntries = new ArrayDeque<>();
  private long cachedBytes;
  private long lastIndex;
  private long durableIndex;
  private long recoveredCommitIndex;
  private boolean hasHeldCommand;

  private EntryLog(MemberContext context, MetadataFile metadata, Runnable onSynced) {
    this.context = context;
    this.settings = context.settings();
    this.metadata = metadata;
    this.segments =
        SegmentLog.open(
            context.disk(),
            DiskLayout.LOG_DIRECTORY,
            SegmentLogOptions.withSegmentBytes(settings.segmentBytes()));
    this.groupCommit =
        new GroupCommit(
            segments,
            context.syncLoop(),
            context.raftLoop(),
            position -> {
              advanceDurableIndex(position);
              onSynced.run();
            });
    try {
      recoverEntries();
    } catch (RuntimeException e) {
      segments.close();
      throw e;
    }
  }

  /**
   * Opens the log and verifies every retained entry. A damaged log is set aside, which leaves the
   * member with an old disk: the restart rule covers that, and the leader sends the entries again.
   *
   * @param onSynced runs on the Raft loop after each sync
   */
  static EntryLog open(MemberContext context, MetadataFile metadata, Runnable onSynced) {
    try {
      return new EntryLog(context, metadata, onSynced);
    } catch (DamagedDataException e) {
      LogRepair.setLogAside(context, metadata, e);
      return new EntryLog(context, metadata, onSynced);
    }
  }

  long getBaseIndex() {
    return metadata.getContent().getBase().getIndex();
  }

  long getLastIndex() {
    return lastIndex;
  }

  LogPosition getLastPosition() {
    return new LogPosition(getTerm(lastIndex), lastIndex);
  }

  long getDurableIndex() {
    return durableIndex;
  }

  LogPosition getDurablePosition() {
    return new LogPosition(getTerm(durableIndex), durableIndex);
  }

  /** Returns an index that was known to be committed when the log was opened or reset. */
  long getRecoveredCommitIndex() {
    return recoveredCommitIndex;
  }

  long getSizeBytes() {
    return segments.getSizeBytes();
  }

  /** Returns the term of the base or of a retained entry. */
  int getTerm(long index) {
    return requireNonNull(terms.floorEntry(index)).getValue();
  }

  /** Returns the membership as of the base or of a retained entry. */
  Membership getMembership(long index) {
    return requireNonNull(memberships.floorEntry(index)).getValue();
  }

  Membership getLatestMembership() {
    return getMembership(lastIndex);
  }

  /** Returns the policy as of the base or of a retained entry, or null before the first. */
  @Nullable WitnessPolicy findPolicy(long index) {
    Map.Entry<Long, WitnessPolicy> entry = policies.floorEntry(index);
    return entry == null ? null : entry.getValue();
  }

  /** Returns whether any entry since the log was opened, recovered ones included, had a command. */
  boolean hasHeldCommand() {
    return hasHeldCommand;
  }

  /** Describes the prefix that ends with the base or with a retained entry. */
  LogBase describePrefix(long index) {
    LogBase.Builder base =
        LogBase.newBuilder()
            .setIndex(index)
            .setTerm(getTerm(index))
            .setMembership(getMembership(index));
    WitnessPolicy policy = findPolicy(index);
    return (policy == null ? base : base.setWitnessPolicy(policy)).build();
  }

  /** Appends {@code record} and starts a sync. */
  void append(LogRecord record) {
    Invariants.check(
        record.index() == lastIndex + 1, "entry %s follows entry %s", record.index(), lastIndex);
    indexRecord(record, segments.append(record.bytes()));
    unsyncedEntries.addLast(new UnsyncedEntry(lastIndex, segments.getEndPosition()));
    cache.put(lastIndex, record);
    cachedBytes += record.getWeightBytes();
    while (cachedBytes > settings.cacheBytes()) {
      cachedBytes -= requireNonNull(cache.pollFirstEntry()).getValue().getWeightBytes();
    }
    groupCommit.requestSync();
  }

  /** Returns entries from {@code firstIndex} through at most {@code maxIndex}; at least one. */
  List<LogRecord> readBatch(long firstIndex, long maxIndex) {
    return readBatch(firstIndex, maxIndex, settings.maxBatchBytes());
  }

  List<LogRecord> readBatch(long firstIndex, long maxIndex, int maxBytes) {
    List<LogRecord> batch = new ArrayList<>();
    SegmentLog.Cursor cursor = null;
    long batchBytes = 0;
    for (long index = firstIndex; index <= maxIndex; index++) {
      LogRecord record = cache.get(index);
      if (record == null) {
        cursor = cursor == null ? seekEntry(index) : cursor;
        record = LogRecord.decode(cursor.readNext());
      }
      batchBytes += record.getWeightBytes();
      if (batchBytes > maxBytes && !batch.isEmpty()) {
        break;
      }
      batch.add(record);
    }
    return batch;
  }

  /** Durably removes the entries from {@code firstIndex} on, so that none can reappear. */
  void truncateSuffix(long firstIndex) {
    segments.truncateSuffix(seekEntry(firstIndex).getPosition());
    forgetEntriesFrom(firstIndex);
    lastIndex = firstIndex - 1;
    durableIndex = Math.min(durableIndex, lastIndex);
  }

  /** Truncates what exceeds the retention settings, but no entry after {@code maxIndex}. */
  void applyRetention(long maxIndex) {
    long nowMillis = context.getMonotonicMillis();
    long limitIndex = Math.min(maxIndex, durableIndex);
    long startPosition = metadata.getContent().getStartPosition();
    long newStartPosition = startPosition;
    long newBaseIndex = 0;
    for (Map.Entry<Long, SeekPoint> point : seekPoints.headMap(limitIndex + 1, true).entrySet()) {
      boolean oversized = segments.getEndPosition() - newStartPosition > settings.retentionBytes();
      if (!oversized
          && nowMillis - point.getValue().monotonicMillis() <= settings.retentionMillis()) {
        break;
      }
      newBaseIndex = point.getKey() - 1;
      newStartPosition = point.getValue().position();
    }
    // A shorter prefix may free no file, and is not worth a metadata sync.
    if (newStartPosition - startPosition >= settings.segmentBytes()) {
      moveBase(describePrefix(newBaseIndex), newStartPosition);
    }
  }

  /**
   * Replaces all entries by {@code base}. The metadata update is the atomic step.
   *
   * @param installPending whether the state machine has yet to install the state at {@code base}
   */
  void resetToCheckpoint(LogBase base, boolean installPending) {
    // Recovery must find the new start position within the log.
    segments.sync();
    long startPosition = segments.getEndPosition();
    metadata.update(
        content ->
            content
                .setBase(base)
                .setStartPosition(startPosition)
                .setInstallPending(installPending));
    segments.truncatePrefix(startPosition);
    forgetEntriesFrom(0);
    startAtBase(base);
  }

  void close() {
    segments.close();
  }

  private void recoverEntries() {
    long startPosition = metadata.getContent().getStartPosition();
    if (startPosition < segments.getStartPosition() || startPosition > segments.getEndPosition()) {
      throw new DamagedDataException("no segment holds the start position " + startPosition);
    }
    startAtBase(metadata.getContent().getBase());
    SegmentLog.Cursor cursor = segments.scan(startPosition);
    while (cursor.hasNext()) {
      long position = cursor.getPosition();
      LogRecord record = LogRecord.decode(cursor.readNext());
      if (record.index() != lastIndex + 1) {
        throw new DamagedDataException("entry " + record.index() + " follows entry " + lastIndex);
      }
      indexRecord(record, position);
      recoveredCommitIndex = Math.max(recoveredCommitIndex, record.commitIndex());
    }
    durableIndex = lastIndex;
  }

  private void startAtBase(LogBase base) {
    lastIndex = base.getIndex();
    durableIndex = lastIndex;
    recoveredCommitIndex = lastIndex;
    indexBase(base);
  }

  private void indexBase(LogBase base) {
    terms.put(base.getIndex(), base.getTerm());
    memberships.put(base.getIndex(), base.getMembership());
    if (base.hasWitnessPolicy()) {
      policies.put(base.getIndex(), base.getWitnessPolicy());
    }
  }

  private void indexRecord(LogRecord record, long position) {
    if (record.term() != getTerm(lastIndex)) {
      terms.put(record.index(), record.term());
    }
    lastIndex = record.index();
    if (record.membership() != null) {
      memberships.put(lastIndex, record.membership());
    }
    if (record.policy() != null) {
      policies.put(lastIndex, record.policy());
    }
    hasHeldCommand |= record.hasCommand();
    Map.Entry<Long, SeekPoint> previous = seekPoints.lastEntry();
    int distanceBytes = Math.min(MAX_SEEK_POINT_DISTANCE_BYTES, settings.segmentBytes());
    if (previous == null || position - previous.getValue().position() >= distanceBytes) {
      seekPoints.put(lastIndex, new SeekPoint(position, context.getMonotonicMillis()));
    }
  }

  private void forgetEntriesFrom(long firstIndex) {
    seekPoints.tailMap(firstIndex).clear();
    terms.tailMap(firstIndex).clear();
    memberships.tailMap(firstIndex).clear();
    policies.tailMap(firstIndex).clear();
    cache.tailMap(firstIndex).values().forEach(record -> cachedBytes -= record.getWeightBytes());
    cache.tailMap(firstIndex).clear();
    unsyncedEntries.removeIf(entry -> entry.index() >= firstIndex);
  }

  /** Records the base before deleting segments, so that recovery never looks for a deleted one. */
  private void moveBase(LogBase base, long startPosition) {
    metadata.update(content -> content.setBase(base).setStartPosition(startPosition));
    indexBase(base);
    policies.headMap(base.getIndex()).clear();
    terms.headMap(base.getIndex()).clear();
    memberships.headMap(base.getIndex()).clear();
    seekPoints.headMap(base.getIndex(), true).clear();
    // Unlinking a segment takes milliseconds, for which no sync should wait.
    context.checkpointLoop().execute(() -> segments.truncatePrefix(startPosition));
    context.incrementCounter("consensus_log_truncations", "Truncations of the Raft log's prefix");
  }

  private SegmentLog.Cursor seekEntry(long index) {
    Map.Entry<Long, SeekPoint> point = requireNonNull(seekPoints.floorEntry(index));
    SegmentLog.Cursor cursor = segments.scan(point.getValue().position());
    for (long skippedIndex = point.getKey(); skippedIndex < index; skippedIndex++) {
      cursor.readNext();
    }
    return cursor;
  }

  private void advanceDurableIndex(long durablePosition) {
    while (!unsyncedEntries.isEmpty()
        && unsyncedEntries.getFirst().endPosition() <= durablePosition) {
      durableIndex = unsyncedEntries.removeFirst().index();
    }
  }
}
