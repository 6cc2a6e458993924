package io.oxbow.replication;

import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import io.oxbow.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads a replica set's verdicts and committed vector from one view. */
public record SetReader(StateView state, SetRecords records) {
  /** A page of verdicts ends once it holds this much. */
  private static final int MAX_PAGE_BYTES = 4 << 20;

  /** An interrupted entry is proposed again first, so the marks of its writes are the last. */
  private static final int MAX_KEPT_WRITES = 4 * Stamp.MAX_ENTRY_WRITES;

  public CommittedOrigins readRecentOrigins() {
    CommittedOrigins origins = CommittedOrigins.EMPTY;
    for (Effect origin : state.scan(records.getOriginPrefix(), null, Integer.MAX_VALUE)) {
      origins = origins.withRecord(origin);
    }
    return origins;
  }

  /** Returns the committed vector of every origin that the set has ever had. */
  public VersionVector readCommittedVector() {
    return readVector(records.getOriginPrefix());
  }

  /** Returns the records that keep the committed vector as the fork vector of {@code restore}. */
  public List<Effect> createForkVectorRecords(RestoreRecord restore) {
    RecordKey prefix = records.createForkOriginPrefix(restore.generation());
    return state.scan(records.getOriginPrefix(), null, Integer.MAX_VALUE).stream()
        .map(
            origin ->
                new Effect(
                    SetRecords.appendNumber(prefix, SetRecords.getKeyNumber(origin.key())),
                    restore.getStartCsn(),
                    origin.getLiveValue()))
        .toList();
  }

  /**
   * Returns the record that names the executed writes of an entry which the fork point of {@code
   * restore} splits. The fork vector does not cover that entry.
   */
  public Effect createKeptWritesRecord(RestoreRecord restore) {
    ByteWriter value = new ByteWriter(64);
    Set<Long> hashes =
        new LaterCopies(records.getReplicaSet()).readFirstCopyHashes(state, MAX_KEPT_WRITES);
    value.writeVarint(hashes.size());
    hashes.forEach(value::writeLong);
    return new Effect(
        records.createKeptWritesKey(restore.generation()),
        restore.getStartCsn(),
        value.toByteArray());
  }

  private VersionVector readVector(RecordKey prefix) {
    VersionVector vector = VersionVector.EMPTY;
    for (Effect origin : state.scan(prefix, null, Integer.MAX_VALUE)) {
      vector =
          vector.advance(
              SetRecords.getKeyNumber(origin.key()),
              SetRecords.decodeTimestamp(origin.getLiveValue()));
    }
    return vector;
  }

  /** Returns the highest sequence of {@code session} that committed through this set, or 0. */
  public long readLastSequence(SessionKey session) {
    Effect run =
        state.findFloor(
            records.createSessionPrefix(session),
            records.createVerdictRunKey(session, Long.MAX_VALUE));
    if (run != null) {
      return SetRecords.getKeyNumber(run.key());
    }
    return OneWriteSessions.hasPage(session)
            && OneWriteSessions.isUsed(
                state.readValue(
                    new OneWriteSessions(records.getPartition()).createPageKey(session)),
                session)
        ? 1
        : 0;
  }

  /** Returns the run that contains {@code sequence}, which may be an expired one. */
  public @Nullable VerdictRun findRun(SessionKey session, long sequence) {
    Effect record =
        state.findCeiling(
            records.createSessionPrefix(session), records.createVerdictRunKey(session, sequence));
    VerdictRun run = record == null ? null : decodeRun(record);
    return run != null && run.firstSequence() <= sequence ? run : null;
  }

  public @Nullable Verdict findVerdict(SessionKey session, long sequence) {
    VerdictRun run = findRun(session, sequence);
    return run == null ? null : run.findVerdict(sequence);
  }

  /** Returns the verdicts after {@code afterSequence}, up to the first that this set lacks. */
  public List<Verdict> listConsecutiveVerdicts(SessionKey session, long afterSequence, int limit) {
    List<Verdict> verdicts = new ArrayList<>();
    KeyRange range =
        KeyRange.ofPrefix(records.createSessionPrefix(session))
            .startAfter(records.createVerdictRunKey(session, afterSequence));
    try (StateCursor cursor = state.openCursor(range, StateCursor.Direction.ASCENDING)) {
      long nextSequence = afterSequence + 1;
      long bytes = 0;
      while (verdicts.size() < limit && bytes < MAX_PAGE_BYTES) {
        Effect record = cursor.readNextLive();
        VerdictRun run = record == null ? null : decodeRun(record);
        if (record == null || run == null || run.firstSequence() > nextSequence) {
          break;
        }
        for (Verdict verdict : run.verdicts()) {
          if (verdict.sequence() >= nextSequence && verdicts.size() < limit) {
            verdicts.add(verdict);
          }
        }
        nextSequence = run.lastSequence() + 1;
        bytes += record.getSizeBytes();
      }
    }
    return verdicts;
  }

  private static VerdictRun decodeRun(Effect record) {
    return VerdictRun.decode(SetRecords.getKeyNumber(record.key()), record.getLiveValue());
  }
}
