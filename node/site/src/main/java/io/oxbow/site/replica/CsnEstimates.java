package io.oxbow.site.replica;

import io.oxbow.engine.Histories;
import io.oxbow.engine.Stamp;
import io.oxbow.engine.Write;
import io.oxbow.replication.Verdict;
import io.oxbow.site.log.TentativeLog;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the CSNs of expired verdicts during one scan of the tentative log. An estimate is the
 * highest CSN that is known to precede the write, so a recovery runs it after the writes that its
 * node had seen, committed or tentative.
 *
 * <p>Only the accepting node's own log shows what that node had seen. Other nodes may estimate
 * higher, since a recovery runs the copy with the lowest estimate. A peer's copy can be scanned
 * before writes that preceded it, so it bounds only the writes of the origins that were copied,
 * which are those of other nodes.
 */
final class CsnEstimates {
  private final long maxCsn;
  private final LowerBounds allBounds = new LowerBounds();
  private final LowerBounds ownLogBounds = new LowerBounds();
  private final Set<Long> copiedOriginIds = new HashSet<>();

  /** {@code maxCsn} is the node's CSN. It bounds an awaited CSN, which is from a client's token. */
  CsnEstimates(long maxCsn) {
    this.maxCsn = maxCsn;
  }

  /**
   * Records that the write with {@code stamp} committed at {@code csn} or later.
   *
   * @param isCopy see {@link RetainedScan#isCopy}
   */
  void addCommit(Stamp stamp, long csn, boolean isCopy) {
    allBounds.addBound(stamp, csn);
    if (isCopy) {
      copiedOriginIds.add(stamp.originId());
    } else {
      ownLogBounds.addBound(stamp, csn);
    }
  }

  /**
   * Returns the estimate, which also bounds the later writes.
   *
   * @param listed the write's verdict, if the node still has it outside the verdict runs
   * @param receivedCsn see {@link TentativeLog#decodeReceivedCsn}
   */
  long estimateCsn(
      Stamp stamp, Write write, @Nullable Verdict listed, long receivedCsn, boolean isCopy) {
    long seenCsn = Math.min(maxCsn, Math.max(write.getAcceptedCsn(), write.getAwaitedCsn()));
    LowerBounds bounds =
        isCopy || copiedOriginIds.contains(stamp.originId()) ? allBounds : ownLogBounds;
    long csn = Math.max(seenCsn, bounds.findHighestCsn(stamp));
    // An earlier recovery's CSN cannot be compared with the estimates of other replica sets.
    if (Histories.getGeneration(receivedCsn) == Histories.getGeneration(csn)) {
      csn = Math.max(csn, Math.min(maxCsn, receivedCsn));
    }
    if (listed != null && Histories.getGeneration(listed.csn()) == Histories.getGeneration(csn)) {
      csn = Math.max(csn, listed.csn() - 1);
    }
    addCommit(stamp, csn, isCopy);
    return csn;
  }

  private static final class LowerBounds {
    /** The log is nearly in the order of stamps, so the lowest are dropped beyond this count. */
    private static final int MAX_STAMP_COUNT = 1 << 16;

    /** The highest CSN of the scanned writes through each stamp. The CSNs ascend too. */
    private final NavigableMap<Stamp, Long> csnsByStamp = new TreeMap<>();

    void addBound(Stamp stamp, long csn) {
      if (csn <= findHighestCsn(stamp)) {
        return;
      }
      csnsByStamp.put(stamp, csn);
      for (Map.Entry<Stamp, Long> next;
          (next = csnsByStamp.higherEntry(stamp)) != null && next.getValue() <= csn; ) {
        csnsByStamp.remove(next.getKey());
      }
      if (csnsByStamp.size() > MAX_STAMP_COUNT) {
        csnsByStamp.pollFirstEntry();
      }
    }

    long findHighestCsn(Stamp lastStamp) {
      Map.Entry<Stamp, Long> floor = csnsByStamp.floorEntry(lastStamp);
      return floor == null ? 0 : floor.getValue();
    }
  }
}
