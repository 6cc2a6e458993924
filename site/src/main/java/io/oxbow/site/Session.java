package io.oxbow.site;

import io.oxbow.engine.SessionKey;
import io.oxbow.engine.Stamp;
import io.oxbow.engine.VersionVector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One client session at a site node: how far its verdicts reach, and where its tentative writes are
 * in the tail. A retry at another node puts a write into the tail twice; the session names the copy
 * that comes first, which is the only one in the view. Owned by the main loop.
 */
final class Session {
  private static final int SEQUENCE = 0;
  private static final int TIMESTAMP_AND_INDEX = 1;
  private static final int ORIGIN_ID = 2;

  private final SessionKey key;
  private final LongTable pending = new LongTable(3);
  private long verdictSequence;

  /** What {@link #verdictSequence} becomes when the running rebase is published. */
  private long nextVerdictSequence;

  private boolean inserting;

  Session(SessionKey key, long verdictSequence) {
    this.key = key;
    this.verdictSequence = verdictSequence;
    this.nextVerdictSequence = verdictSequence;
  }

  SessionKey getKey() {
    return key;
  }

  /** Returns the sequence through which every write has committed, in the published view. */
  long getVerdictSequence() {
    return verdictSequence;
  }

  long getNextVerdictSequence() {
    return nextVerdictSequence;
  }

  long getLastSequence() {
    return pending.isEmpty() ? verdictSequence : getPendingSequence(pending.size() - 1);
  }

  int getPendingCount() {
    return pending.size();
  }

  int countPendingThrough(long sequence) {
    return pending.findRowAfter(sequence);
  }

  long getPendingSequence(int index) {
    return pending.get(index, SEQUENCE);
  }

  /** Returns whether the running rebase inserts writes that the published view lacks. */
  boolean isInserting() {
    return inserting;
  }

  /** Returns whether the published view says all that this node knows about {@code sequence}. */
  boolean isSettled(long sequence) {
    return !inserting
        && (sequence <= verdictSequence
            || sequence > nextVerdictSequence
            || pending.findRow(sequence) >= 0);
  }

  /** Returns whether the published view includes the writes through {@code sequence}. */
  boolean isPublished(long sequence) {
    return sequence <= verdictSequence || (!inserting && pending.findRow(sequence) >= 0);
  }

  /** Returns whether {@code sequence} has committed or is in the tail. */
  boolean holdsWrite(long sequence) {
    return sequence <= verdictSequence || pending.findRow(sequence) >= 0;
  }

  void markInserting() {
    inserting = true;
  }

  @Nullable Stamp findStamp(long sequence) {
    int row = pending.findRow(sequence);
    return row < 0 ? null : getStamp(row);
  }

  void putStamp(long sequence, Stamp stamp) {
    int row = pending.findRow(sequence);
    if (row < 0) {
      row = pending.insertRow(sequence);
    }
    pending.set(
        row, TIMESTAMP_AND_INDEX, stamp.timestamp() * Stamp.MAX_ENTRY_WRITES + stamp.index());
    pending.set(row, ORIGIN_ID, stamp.originId());
  }

  /**
   * Notes the verdicts of the rebase that begins. A write whose verdict came from another copy is
   * not covered by {@code committed}, so its stamp is added to {@code supersededStamps}.
   */
  void expectVerdicts(long sequence, VersionVector committed, List<Stamp> supersededStamps) {
    nextVerdictSequence = sequence;
    int rowCount = pending.findRowAfter(sequence);
    for (int row = 0; row < rowCount; row++) {
      long timestamp = pending.get(row, TIMESTAMP_AND_INDEX) / Stamp.MAX_ENTRY_WRITES;
      if (!committed.covers(pending.get(row, ORIGIN_ID), timestamp)) {
        supersededStamps.add(getStamp(row));
      }
    }
  }

  void finishRebase() {
    verdictSequence = nextVerdictSequence;
    inserting = false;
    pending.removeFirstRows(pending.findRowAfter(verdictSequence));
  }

  private Stamp getStamp(int row) {
    long packed = pending.get(row, TIMESTAMP_AND_INDEX);
    return new Stamp(
        packed / Stamp.MAX_ENTRY_WRITES,
        pending.get(row, ORIGIN_ID),
        (int) (packed % Stamp.MAX_ENTRY_WRITES));
  }
}
