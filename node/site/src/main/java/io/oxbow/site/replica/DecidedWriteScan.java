package io.oxbow.site.replica;

import static io.oxbow.replay.memory.PagedHeap.NULL;

import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.VersionVector;
import java.util.List;

/**
 * Visits, in bounded steps, the tentative writes of one session that the running rebase decides.
 * Their rows do not change until it is published. Owned by the main loop.
 */
final class DecidedWriteScan {
  private final SessionKey key;
  private final PendingWrites pending;
  private final int node;
  private final long lastSequence;
  private int row;

  DecidedWriteScan(SessionKey key, PendingWrites pending, int node, long lastSequence) {
    this.key = key;
    this.pending = pending;
    this.node = node;
    this.lastSequence = lastSequence;
    row = pending.getFirstRow(node);
  }

  /**
   * Visits up to {@code maxWriteCount} writes, and returns their number, which is lower only at the
   * end. A write whose verdict came from another copy is not covered by {@code committed}, so its
   * stamp is added to {@code supersededStamps}.
   */
  int visitWrites(
      int maxWriteCount,
      VersionVector committed,
      List<Stamp> supersededStamps,
      OtherCopies otherCopies) {
    int writeCount = 0;
    while (writeCount < maxWriteCount && row != NULL && pending.getSequence(row) <= lastSequence) {
      Stamp stamp = pending.getStamp(row);
      if (!committed.covers(stamp)) {
        supersededStamps.add(stamp);
        otherCopies.addCopy(key, pending.getSequence(row), stamp);
      }
      row = pending.getNextRow(row);
      writeCount++;
    }
    pending.addDecidedRows(node, writeCount);
    return writeCount;
  }
}
