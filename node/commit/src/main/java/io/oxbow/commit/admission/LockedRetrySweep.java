package io.oxbow.commit.admission;

import io.oxbow.commit.state.SessionRecord;
import io.oxbow.commit.state.StoredVerdicts;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.exception.ExceptionLocation;
import io.oxbow.engine.exception.ExceptionResolution;
import io.oxbow.engine.exception.LockedRetry;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.ExceptionRetry;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import io.oxbow.runtime.ByteWriter;
import java.util.HashSet;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds each {@link LockedRetry} that has not ended, for {@link VerdictExpiry} to end. A lock does
 * not name its principal, and may have been removed by hand, so the search is over a replica set's
 * retry sessions. It runs until it has found none, and then only while the set has a lock. One
 * thread at a time uses it.
 */
final class LockedRetrySweep {
  private static final int MAX_PAYLOAD_BYTES = 64 << 10;

  private final Set<String> sweptSets = new HashSet<>();
  private final ToLongFunction<Effect> getRunTimeMillis;

  LockedRetrySweep(ToLongFunction<Effect> getRunTimeMillis) {
    this.getRunTimeMillis = getRunTimeMillis;
  }

  /** Appends a lock's key and a resolution to {@code payload} for each retry that it finds. */
  void appendRetries(StateView view, Catalog catalog, SetRecords set, ByteWriter payload) {
    KeyRange locks =
        KeyRange.ofPrefix(
            RecordKey.of(set.getPartition(), new byte[] {ExceptionResolution.RETRY_LOCK_KEY_TAG}));
    if (sweptSets.contains(set.getReplicaSet()) && findFirstRecord(view, locks) == null) {
      return;
    }
    KeyRange runs = KeyRange.ofPrefix(set.getVerdictPrefix());
    KeyRange remaining = runs;
    for (Effect run;
        payload.getLength() < MAX_PAYLOAD_BYTES
            && (run = findFirstRecord(view, remaining)) != null; ) {
      SessionKey session = SetRecords.getKeySession(run.key());
      SessionKey firstRetry = session.withSession(ExceptionRetry.SESSION_PREFIX);
      if (session.getSession().startsWith(ExceptionRetry.SESSION_PREFIX)) {
        appendRetry(view, catalog, set, run, payload);
        remaining = runs.startAfter(set.createVerdictRunKey(session, Long.MAX_VALUE));
      } else if (session.compareTo(firstRetry) < 0) {
        remaining = runs.startAt(set.createSessionPrefix(firstRetry));
      } else {
        // 0x00 ends the principal in a key, so its successor precedes the next principal.
        remaining =
            runs.startAt(RecordKey.of(set.getPartition(), "v" + session.getPrincipal() + '\1'));
      }
    }
    if (payload.getLength() == 0) {
      sweptSets.add(set.getReplicaSet());
    }
  }

  private void appendRetry(
      StateView view, Catalog catalog, SetRecords set, Effect run, ByteWriter payload) {
    SessionKey session = SetRecords.getKeySession(run.key());
    long csn = ExceptionRetry.parseSessionCsn(session.getSession());
    if (csn == 0) {
      return;
    }
    String replicaSet = set.getReplicaSet();
    ExceptionResolution resolution =
        new ExceptionResolution(
            session.getPrincipal(),
            replicaSet,
            getRunTimeMillis.applyAsLong(run),
            "",
            session.getSession());
    SessionRecord record = StoredVerdicts.readSession(view, session);
    boolean hasCallCommitted = record.isCommitted(LockedRetry.CALL_SEQUENCE);
    if (!LockedRetry.listFinalEffects(
            catalog, view::readValue, replicaSet, resolution, hasCallCommitted)
        .isEmpty()) {
      payload.writeBytes(new ExceptionLocation(replicaSet, csn).createRetryLockKey().getEncoded());
      payload.writeBytes(resolution.encode());
    }
  }

  private static @Nullable Effect findFirstRecord(StateView view, KeyRange range) {
    try (StateCursor cursor = view.openCursor(range, StateCursor.Direction.ASCENDING)) {
      return cursor.readNextLive();
    }
  }
}
