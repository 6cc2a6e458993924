package io.oxbow.site.replica;

import static io.oxbow.replay.memory.PagedHeap.NULL;

import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Stamp;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One client session at a site node: how far its verdicts reach, and where its tentative writes are
 * in the tail. A retry at another node puts a write into the tail twice; the session names the copy
 * that comes first. The view has later ones only as fallbacks. Owned by the main loop.
 */
public final class SessionState {
  /** The size of the state that an evicted session keeps in its {@link PendingWrites} node. */
  static final int STATE_LONGS = 3;

  private static final int VERDICT_SEQUENCE = 0;
  private static final int NEXT_VERDICT_SEQUENCE = 1;
  private static final int EPOCH_AND_INSERTING = 2;

  private final SessionKey key;
  private final PendingWrites pending;

  /** NULL while the session has no tentative write. */
  private int node;

  private long verdictSequence;

  /** What {@link #verdictSequence} becomes when the running rebase is published. */
  private long nextVerdictSequence;

  /** The {@link SessionTable}'s epoch for which the fields are current. */
  private long epoch;

  private boolean inserting;

  /** The last sequence that was in the tail since this object was created. */
  private long lastLoggedSequence;

  SessionState(SessionKey key, PendingWrites pending, long verdictSequence) {
    this.key = key;
    this.pending = pending;
    this.verdictSequence = verdictSequence;
    this.nextVerdictSequence = verdictSequence;
  }

  /** Returns the session that {@link #saveState} left in {@code node}. */
  static SessionState load(SessionKey key, PendingWrites pending, int node) {
    SessionState session =
        new SessionState(key, pending, pending.loadState(node, VERDICT_SEQUENCE));
    session.node = node;
    session.nextVerdictSequence = pending.loadState(node, NEXT_VERDICT_SEQUENCE);
    session.epoch = pending.loadState(node, EPOCH_AND_INSERTING) >>> 1;
    session.inserting = (pending.loadState(node, EPOCH_AND_INSERTING) & 1) != 0;
    return session;
  }

  /** Prepares for eviction. Without tentative writes, the committed prefix has the whole state. */
  void saveState() {
    if (node != NULL) {
      pending.saveState(node, VERDICT_SEQUENCE, verdictSequence);
      pending.saveState(node, NEXT_VERDICT_SEQUENCE, nextVerdictSequence);
      pending.saveState(node, EPOCH_AND_INSERTING, (epoch << 1) | (inserting ? 1 : 0));
    }
  }

  public SessionKey getKey() {
    return key;
  }

  long getEpoch() {
    return epoch;
  }

  /**
   * Returns the sequence through which every write is decided or skipped, in the published view.
   */
  public long getVerdictSequence() {
    return verdictSequence;
  }

  long getNextVerdictSequence() {
    return nextVerdictSequence;
  }

  /** Returns whether only the running rebase's commits have {@code sequence}. */
  public boolean isDecidedInRebase(long sequence) {
    return sequence <= nextVerdictSequence && !holdsWrite(sequence);
  }

  public long getLastLoggedSequence() {
    return lastLoggedSequence;
  }

  public long getLastSequence() {
    return node == NULL
        ? verdictSequence
        : pending.getSequence(pending.findFloorRow(node, Long.MAX_VALUE));
  }

  public int getPendingCount() {
    return pending.getRowCount(node);
  }

  /** Returns the sequences of the first {@code limit} tentative writes. */
  public List<Long> listPendingSequences(int limit) {
    List<Long> sequences = new ArrayList<>();
    for (int row = pending.getFirstRow(node);
        row != NULL && sequences.size() < limit;
        row = pending.getNextRow(row)) {
      sequences.add(pending.getSequence(row));
    }
    return sequences;
  }

  public int countPendingThrough(long sequence) {
    int count = 0;
    for (int row = pending.getFirstRow(node);
        isRowThrough(row, sequence);
        row = pending.getNextRow(row)) {
      count++;
    }
    return count;
  }

  /** Returns whether the running rebase inserts writes that the published view lacks. */
  public boolean isInserting() {
    return inserting;
  }

  /** Returns whether the published view says all that this node knows about {@code sequence}. */
  public boolean isSettled(long sequence) {
    return !inserting && !isDecidedInRebase(sequence);
  }

  /** Returns whether the published view includes the writes through {@code sequence}. */
  public boolean isPublished(long sequence) {
    return sequence <= verdictSequence || (!inserting && findRow(sequence) != NULL);
  }

  /** Returns whether {@code sequence} has committed or is in the tail. */
  public boolean holdsWrite(long sequence) {
    return sequence <= verdictSequence || findRow(sequence) != NULL;
  }

  void markInserting() {
    inserting = true;
  }

  public @Nullable Stamp findStamp(long sequence) {
    int row = findRow(sequence);
    return row == NULL ? null : pending.getStamp(row);
  }

  /** Returns whether the tail has had a copy of the write besides that of {@link #findStamp}. */
  public boolean hasOtherCopy(long sequence) {
    int row = findRow(sequence);
    return row != NULL && pending.hasOtherCopy(row);
  }

  /** Notes a copy besides the first. */
  void markOtherCopy(long sequence) {
    int row = findRow(sequence);
    if (row != NULL) {
      pending.markOtherCopy(row);
    }
  }

  void putStamp(long sequence, Stamp stamp) {
    if (node == NULL) {
      node = pending.addNode(key);
    }
    pending.putRow(node, sequence, stamp);
    lastLoggedSequence = sequence;
  }

  /**
   * Notes the verdicts of the running rebase. Returns the scan of the writes that they decide,
   * which must end before the rebase is published, or null if there are none.
   */
  @Nullable DecidedWriteScan expectVerdicts(long sequence) {
    nextVerdictSequence = sequence;
    return isRowThrough(pending.getFirstRow(node), sequence)
        ? new DecidedWriteScan(key, pending, node, sequence)
        : null;
  }

  /** Enters a later epoch, by which any rebase of the session's last epoch has been published. */
  void enterEpoch(long newEpoch) {
    epoch = newEpoch;
    inserting = false;
    if (verdictSequence != nextVerdictSequence) {
      verdictSequence = nextVerdictSequence;
      pending.removeDecidedRows(node, verdictSequence);
      if (node != NULL && getPendingCount() == 0) {
        pending.freeNode(node, key);
        node = NULL;
      }
    }
  }

  private boolean isRowThrough(int row, long sequence) {
    return row != NULL && pending.getSequence(row) <= sequence;
  }

  private int findRow(long sequence) {
    int row = pending.findFloorRow(node, sequence);
    return row != NULL && pending.getSequence(row) == sequence ? row : NULL;
  }
}
