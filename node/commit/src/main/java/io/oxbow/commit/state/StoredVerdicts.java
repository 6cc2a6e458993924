package io.oxbow.commit.state;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.VerdictRun;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/** Reads a session's verdicts, which lie in the partitions of the replica sets that it has used. */
public final class StoredVerdicts {
  private static final int MAX_PAGE_BYTES = 4 << 20;

  private StoredVerdicts() {}

  public static SessionRecord readSession(StateView view, SessionKey session) {
    return SessionRecord.readRecord(
        session, view.readValue(SessionRecord.createKey(session)), view::readValue);
  }

  public static VerdictRun decodeRun(Effect record) {
    return VerdictRun.decode(SetRecords.getKeyNumber(record.key()), record.getLiveValue());
  }

  /** Lists verdicts with all their details. */
  public static List<Verdict> listVerdicts(
      StateView view, SessionKey session, SessionRecord record, long afterSequence, int limit) {
    return listVerdicts(view, session, record, afterSequence, limit, (_, _) -> true);
  }

  /**
   * Returns up to {@code limit} retained verdicts after {@code afterSequence}, with details only
   * where {@code isReadable} accepts a verdict and its replica set.
   */
  public static List<Verdict> listVerdicts(
      StateView view,
      SessionKey session,
      SessionRecord record,
      long afterSequence,
      int limit,
      BiPredicate<Verdict, String> isReadable) {
    NavigableMap<Long, Verdict> verdicts = new TreeMap<>();
    // Beyond the sequence at which one set's page ends, the result could have a gap.
    long lastSequence = Long.MAX_VALUE;
    for (String replicaSet : record.getReplicaSets()) {
      SetRecords set = new SetRecords(replicaSet);

      RecordKey after = set.createVerdictRunKey(session, afterSequence);
      KeyRange range = KeyRange.ofPrefix(set.createSessionPrefix(session)).startAfter(after);
      try (StateCursor cursor = view.openCursor(range, StateCursor.Direction.ASCENDING)) {
        int count = 0;
        long bytes = 0;
        for (Effect run; (run = cursor.readNextLive()) != null; ) {
          bytes += run.getSizeBytes();
          for (Verdict verdict : decodeRun(run).verdicts()) {
            if (verdict.sequence() > afterSequence) {
              verdicts.merge(
                  verdict.sequence(),
                  isReadable.test(verdict, replicaSet) ? verdict : verdict.withholdDetail(),
                  Verdict::selectEarlier);
              count++;
            }
          }
          if (count >= limit || (count > 0 && bytes >= MAX_PAGE_BYTES)) {
            lastSequence = Math.min(lastSequence, SetRecords.getKeyNumber(run.key()));
            break;
          }
        }
      }
    }
    return verdicts.headMap(lastSequence, true).values().stream().limit(limit).toList();
  }
}
