package io.oxbow.commit.admission;

import io.oxbow.commit.log.RunReference;
import io.oxbow.commit.state.StoredVerdicts;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.replication.OneWriteSessions;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.VerdictRun;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.state.VerdictFloor;
import io.oxbow.runtime.ByteWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the expired verdict runs of one replica set, for one step of {@link VerdictExpiry}. A
 * session's oldest runs expire together, by its {@link VerdictFloor}. Before the upgrade is
 * finalized, and where a younger run precedes them, each is deleted by itself.
 */
final class RunExpiry {
  /** A run under a floor adds nothing to the command, so a step reads this many times more. */
  private static final int FLOOR_RUNS_PER_RECORD = 16;

  /** A floor waits for this fraction of the retention, so that it passes many runs at once. */
  private static final int FLOOR_DELAY_DIVISOR = 64;

  /** What expiry needs of a run, which it gets without a read of the write log. */
  record RunHeader(
      long firstSequence, long lastSequence, long commitTimeMillis, boolean isExpired) {
    static RunHeader decode(Effect record) {
      RunReference reference = RunReference.find(record);
      if (reference != null) {
        return new RunHeader(
            reference.firstSequence(),
            SetRecords.getKeyNumber(record.key()),
            reference.commitTimeMillis(),
            false);
      }
      VerdictRun run = StoredVerdicts.decodeRun(record);
      return new RunHeader(
          run.firstSequence(), run.lastSequence(), run.commitTimeMillis(), run.isExpired());
    }
  }

  /** The latest commit time and version of a record that has reached {@code ageMillis}. */
  record Cutoff(long ageMillis, long commitTimeMillis, long version) {
    boolean includes(Effect record, RunHeader run, boolean isDelayed) {
      long delayMillis = isDelayed ? ageMillis / FLOOR_DELAY_DIVISOR : 0;
      return run.commitTimeMillis() <= commitTimeMillis - delayMillis
          && record.version() <= version;
    }
  }

  private final StateView view;
  private final SetRecords set;
  private final Cutoff anyCutoff;
  private final Cutoff acknowledgedCutoff;
  private final ByteWriter payload;
  private final MarkRetention marks;
  private final boolean isFinalized;
  private long budget;

  private @Nullable SessionKey session;

  /** -1 until it is needed. */
  private long acknowledgedSequence;

  /** Whether the floor or {@link #floorRunKey} covers every earlier run of the session. */
  private boolean followsFloor;

  private @Nullable RecordKey floorRunKey;

  RunExpiry(
      StateView view,
      Catalog catalog,
      SetRecords set,
      Cutoff anyCutoff,
      Cutoff acknowledgedCutoff,
      ByteWriter payload) {
    this.view = view;
    this.set = set;
    this.anyCutoff = anyCutoff;
    this.acknowledgedCutoff = acknowledgedCutoff;
    this.payload = payload;
    marks = new MarkRetention(view, catalog, set.getReplicaSet(), payload);
    isFinalized = catalog.hasFeatureVersion(FeatureVersion.RELEASE_0_7);
  }

  /**
   * Appends to the payload, and returns the key after which to resume, or null at the set's end.
   */
  @Nullable RecordKey findExpiredRuns(@Nullable RecordKey afterKey, int recordCount) {
    KeyRange allRuns = KeyRange.ofPrefix(set.getVerdictPrefix());
    RecordKey position = afterKey;
    for (budget = (long) FLOOR_RUNS_PER_RECORD * recordCount; budget > 0; ) {
      try (StateCursor cursor =
          view.openCursor(
              position == null ? allRuns : allRuns.startAfter(position),
              StateCursor.Direction.ASCENDING)) {
        Effect record = cursor.readNextLive();
        while (true) {
          if (record == null) {
            appendFloor();
            return null;
          }
          Effect next = cursor.readNextLive();
          position = visitRun(record, next, position);
          if (budget <= 0 || !position.equals(record.key())) {
            break;
          }
          record = next;
        }
      }
    }
    appendFloor();
    return position;
  }

  /** Returns the key after which the sweep goes on. */
  private RecordKey visitRun(Effect record, @Nullable Effect next, @Nullable RecordKey afterKey) {
    SessionKey current = SetRecords.getKeySession(record.key());
    boolean isFirst = !Objects.equals(current, session) && !enterSession(current, record, afterKey);
    boolean isLast = next == null || !SetRecords.getKeySession(next.key()).equals(current);
    RunHeader run = RunHeader.decode(record);
    boolean isDue = isDue(current, record, run, isFirst && followsFloor && !isLast);
    if (isDue && !isLast && followsFloor) {
      floorRunKey = record.key();
      budget--;
      return record.key();
    }
    followsFloor = false;
    budget -= FLOOR_RUNS_PER_RECORD;
    boolean isOneWrite =
        isFinalized && isLast && run.lastSequence() == 1 && OneWriteSessions.hasPage(current);
    if (!isDue) {
      // The session's later runs are younger, and so are the later sessions of a page.
      SessionKey last = isOneWrite ? OneWriteSessions.getLastInPage(current) : current;
      return run.isExpired() || (isLast && !isOneWrite)
          ? record.key()
          : set.createVerdictRunKey(last, Long.MAX_VALUE);
    }
    if (!isLast) {
      appendReplacement(record.key(), new byte[0]);
    } else if ((isOneWrite || !run.isExpired())
        && marks.checkExpirable(StoredVerdicts.readSession(view, current), record.version())) {
      // The last run stays as a stub or in a page, from which the site knows the sequence.
      appendReplacement(
          record.key(),
          isOneWrite
              ? OneWriteSessions.encodeExpiryRequest()
              : new VerdictRun.Builder(run.firstSequence(), run.commitTimeMillis()).build());
    }
    return record.key();
  }

  /** Returns whether the previous step ended within the session. */
  private boolean enterSession(SessionKey current, Effect record, @Nullable RecordKey afterKey) {
    appendFloor();
    session = current;
    acknowledgedSequence = -1;
    RecordKey prefix = set.createSessionPrefix(current);
    boolean isResumed = afterKey != null && afterKey.startsWith(prefix);
    // That step's command may have been lost, and a late write's run lies below the floor.
    followsFloor =
        isFinalized
            && (!isResumed || view.scan(prefix, null, 1).getFirst().key().equals(record.key()))
            && VerdictFloor.readFloor(view, record.key()).sequence()
                < SetRecords.getKeyNumber(record.key());
    return isResumed;
  }

  private boolean isDue(SessionKey current, Effect record, RunHeader run, boolean isDelayed) {
    if (anyCutoff.includes(record, run, isDelayed)) {
      return true;
    }
    if (!acknowledgedCutoff.includes(record, run, isDelayed)) {
      return false;
    }
    if (acknowledgedSequence < 0) {
      acknowledgedSequence = StoredVerdicts.readSession(view, current).getAcknowledgedSequence();
    }
    return run.isExpired() || run.lastSequence() <= acknowledgedSequence;
  }

  private void appendFloor() {
    if (floorRunKey != null) {
      VerdictFloor floor =
          new VerdictFloor(SetRecords.getKeyNumber(floorRunKey), view.getPosition().getCsn());
      appendReplacement(VerdictFloor.createKey(floorRunKey), floor.encode());
      floorRunKey = null;
    }
  }

  private void appendReplacement(RecordKey key, byte[] value) {
    payload.writeBytes(key.getEncoded());
    payload.writeBytes(value);
  }
}
