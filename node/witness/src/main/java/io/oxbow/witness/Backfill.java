package io.oxbow.witness;

import io.oxbow.witness.wire.Append;
import io.oxbow.witness.wire.Entries;
import io.oxbow.witness.wire.IndexRange;
import io.oxbow.witness.wire.Read;
import io.oxbow.witness.wire.Request;
import io.oxbow.witness.wire.Status;
import java.util.List;

/**
 * Copies to one witness, from the others, the entries that precede the leader's log. So the leader
 * need not keep its log for one absent witness, and a new witness gets what the oldest backup
 * needs. Entries that no reachable witness has become a hole. Owned by the shipper's loop.
 */
final class Backfill {
  /** Small, because the acknowledgements of the witness that is read wait behind each reply. */
  private static final int READ_BYTES = 512 << 10;

  /** How long a hole waits for an unreachable witness, which may have its entries. */
  private static final int HOLE_DELAY_TICKS = 20;

  private final WitnessStream stream;
  private boolean isReading;
  private boolean awaitsTick;
  private boolean isBlocked;
  private int blockedTickCount;

  Backfill(WitnessStream stream) {
    this.stream = stream;
  }

  void runTick() {
    awaitsTick = false;
    blockedTickCount = isBlocked ? blockedTickCount + 1 : 0;
    isBlocked = false;
  }

  /**
   * Continues the copy, for a witness whose sent entries end before {@code baseIndex}.
   *
   * @return whether nobody has any of the rest, so that entry {@code baseIndex + 1} follows a hole
   */
  boolean advance(List<WitnessStream> peers, long baseIndex) {
    if (isReading || awaitsTick) {
      return false;
    }
    long nextIndex = stream.getSentIndex() + 1;
    long firstIndex = baseIndex + 1;
    WitnessStream source = null;
    int reachableCount = 0;
    for (WitnessStream peer : peers) {
      Status status = peer.getVerifiedStatus();
      IndexRange range = status == null ? null : Messages.findRange(status, nextIndex);
      reachableCount += status == null ? 0 : 1;
      if (range != null && Math.max(nextIndex, range.getFirstIndex()) < firstIndex) {
        firstIndex = Math.max(nextIndex, range.getFirstIndex());
        source = peer;
      }
    }
    // A status may predate an acknowledgement. A hole helps only if a second witness is there.
    boolean isUncertain =
        reachableCount == 0
            || (reachableCount < peers.size() && blockedTickCount < HOLE_DELAY_TICKS)
            || (source == null && peers.stream().anyMatch(peer -> hasStaleStatus(peer, nextIndex)));
    if (firstIndex > nextIndex && isUncertain) {
      isBlocked = reachableCount > 0;
      return false;
    }
    if (source != null) {
      startRead(source, firstIndex, baseIndex);
    }
    return source == null;
  }

  private static boolean hasStaleStatus(WitnessStream peer, long nextIndex) {
    Status status = peer.getVerifiedStatus();
    return status != null
        && Messages.getLastIndex(status) < nextIndex
        && peer.getDurableIndex() >= nextIndex;
  }

  private void startRead(WitnessStream source, long firstIndex, long maxIndex) {
    isReading = true;
    long sentIndex = stream.getSentIndex();
    Read.Builder read =
        Read.newBuilder().setFirstIndex(firstIndex).setMaxIndex(maxIndex).setMaxBytes(READ_BYTES);
    source.read(read.build(), entries -> forwardEntries(entries, firstIndex, sentIndex));
  }

  private void forwardEntries(Entries entries, long firstIndex, long sentIndex) {
    isReading = false;
    if (entries.getEntriesCount() == 0) {
      awaitsTick = true;
    } else if (stream.canAppend() && stream.getSentIndex() == sentIndex) {
      Append.Builder append =
          Append.newBuilder()
              .setFirstIndex(firstIndex)
              .addAllEntries(entries.getEntriesList())
              .setLeavesHole(firstIndex > sentIndex + 1);
      stream.sendAppend(
          Request.newBuilder().setAppend(append).build().toByteArray(),
          firstIndex + entries.getEntriesCount() - 1);
    }
  }
}
