package io.oxbow.client.core;

import io.oxbow.api.ErrorCode;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The durable state of one principal's queue: the sum of its {@link OutboxRecord}s. */
final class QueueState {
  /** How many finished sessions, and how many refused sequences, are remembered. */
  private static final int HISTORY_LIMIT = 1024;

  /** About the size of a record or of a stored write, apart from the write's body. */
  private static final int OVERHEAD_BYTES = 250;

  private final NavigableMap<Long, StoredWrite> writes = new TreeMap<>();
  private final NavigableMap<Long, String> sessions = new TreeMap<>();
  private final NavigableSet<Long> refusedSequences = new TreeSet<>();
  private long nextSequence = 1;
  private ChainPosition nextLink = ChainPosition.startChain(1);
  private long attemptedSequence;
  private List<String> sessionTokens = List.of();
  private TokenState tokenState = TokenState.EMPTY;
  private long loggedBytes;
  private long liveBytes;

  void applyRecord(OutboxRecord record) {
    nextSequence = record.nextSequence();
    nextLink = record.nextLink();
    attemptedSequence = record.attemptedSequence();
    sessionTokens = record.sessionTokens();
    if (record.tokenState() != null) {
      tokenState = record.tokenState();
    }
    loggedBytes += OVERHEAD_BYTES;
    if (record.history() != null) {
      sessions.putAll(record.history().sessions());
      refusedSequences.addAll(record.history().refusedSequences());
    }
    record.writes().forEach(this::putWrite);
    for (Long sequence : record.finishedSequences()) {
      liveBytes -= estimateBytes(writes.remove(sequence));
    }
  }

  /** Returns the record that restates the queue. */
  OutboxRecord toRecord(String name, String principal) {
    return new OutboxRecord(
        name,
        principal,
        nextSequence,
        nextLink,
        attemptedSequence,
        sessionTokens,
        List.copyOf(writes.values()),
        List.of(),
        new OutboxRecord.History(new TreeMap<>(sessions), List.copyOf(refusedSequences)),
        tokenState);
  }

  /** Returns about how many bytes of the log a compaction would free. */
  long getObsoleteBytes() {
    return loggedBytes - liveBytes;
  }

  long getLiveBytes() {
    return liveBytes;
  }

  void recordCompaction() {
    loggedBytes = liveBytes;
  }

  long getNextSequence() {
    return nextSequence;
  }

  ChainPosition getNextLink() {
    return nextLink;
  }

  long getAttemptedSequence() {
    return attemptedSequence;
  }

  List<String> getSessionTokens() {
    return sessionTokens;
  }

  TokenState getTokenState() {
    return tokenState;
  }

  Collection<StoredWrite> getWrites() {
    return writes.values();
  }

  @Nullable StoredWrite findWrite(long sequence) {
    return writes.get(sequence);
  }

  boolean hasWriteBetween(long firstSequence, long lastSequence) {
    return !writes.subMap(firstSequence, true, lastSequence, true).isEmpty();
  }

  @Nullable String findSession(long sequence) {
    Map.Entry<Long, String> entry = sessions.floorEntry(sequence);
    return entry == null ? null : entry.getValue();
  }

  boolean wasRefused(long sequence) {
    return refusedSequences.contains(sequence);
  }

  private void putWrite(StoredWrite write) {
    loggedBytes += estimateBytes(write);
    liveBytes += estimateBytes(write) - estimateBytes(writes.put(write.sequence(), write));
    if (!write.session().equals(findSession(write.sequence()))) {
      sessions.put(write.sequence(), write.session());
      if (sessions.size() > HISTORY_LIMIT) {
        sessions.pollFirstEntry();
      }
    }
    if (write.refusal() != null && !write.refusal().hasCode(ErrorCode.OUTCOME_UNKNOWN)) {
      refusedSequences.add(write.sequence());
      if (refusedSequences.size() > HISTORY_LIMIT) {
        refusedSequences.pollFirst();
      }
    }
  }

  private static long estimateBytes(@Nullable StoredWrite write) {
    return write == null ? 0 : OVERHEAD_BYTES + (long) write.body().length();
  }
}
