package io.oxbow.site.replica;

import static io.oxbow.replay.memory.PagedHeap.NULL;

import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Stamp;
import io.oxbow.replay.memory.Archive;
import io.oxbow.replay.memory.PageCache;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The tail's copies of writes that their {@link SessionState} does not name: another copy sorts
 * first, or has committed. A client may have been told their predictions, which the commit group
 * compares with the verdict only once they reach it. Owned by the main loop.
 */
final class OtherCopies {
  /** Takes about 0.1 ms. */
  private static final int SWEEP_STEP_COUNT = 1024;

  private final PendingWrites copies;

  OtherCopies(PageCache pages) {
    copies = new PendingWrites(pages);
  }

  void addCopy(SessionKey session, long sequence, Stamp stamp) {
    int node = copies.findNode(session);
    copies.addRow(node == NULL ? copies.addNode(session) : node, sequence, stamp);
  }

  /** Returns the stamps of the write's copies. Some may have committed since the last sweep. */
  List<Stamp> listStamps(SessionKey session, long sequence) {
    int node = copies.findNode(session);
    int previous = copies.findFloorRow(node, sequence - 1);
    List<Stamp> stamps = new ArrayList<>();
    for (int row = previous == NULL ? copies.getFirstRow(node) : copies.getNextRow(previous);
        row != NULL && copies.getSequence(row) == sequence;
        row = copies.getNextRow(row)) {
      stamps.add(copies.getStamp(row));
    }
    return stamps;
  }

  /** Removes some of the copies that have left the tail. Each call continues the previous one. */
  void sweepCopies(Predicate<Stamp> isInTail) {
    for (int budget = SWEEP_STEP_COUNT; budget > 0; budget--) {
      SessionKey session = copies.readNextKey();
      if (session == null) {
        copies.startScan();
        return;
      }
      int node = copies.findNode(session);
      int row;
      while ((row = copies.getFirstRow(node)) != NULL
          && --budget > 0
          && !isInTail.test(copies.getStamp(row))) {
        copies.removeRow(node, row);
      }
      if (row == NULL) {
        copies.freeNode(node, session);
      }
    }
  }

  void transferState(Archive archive) {
    copies.transferState(archive);
  }
}
