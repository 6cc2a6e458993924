package io.oxbow.site.replica;

import io.oxbow.engine.Histories;
import io.oxbow.engine.Stamp;
import io.oxbow.engine.VersionVector;
import io.oxbow.engine.Write;
import io.oxbow.replication.Entry;
import io.oxbow.replication.Verdict;
import io.oxbow.site.log.TentativeLog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives each record of a retained copy the highest CSN that the sender knows to precede its entry.
 * The receiver may lack the entries that preceded it, or report them later, so its {@link
 * CsnEstimates} would be too low. Owned by the store's loop; every call blocks on the disk.
 */
public final class CopyEstimator implements AutoCloseable {
  private final SiteStorage storage;

  /** The prefix of {@link #exceptions}, which reads the whole list once. */
  private final CommittedPrefix firstPrefix;

  private final FormerExceptions exceptions;
  private final CsnEstimates estimates;
  private final VersionVector committedVector;
  private CommittedPrefix prefix;
  private VerdictRunCache runs;

  public CopyEstimator(SiteStorage storage) {
    this.storage = storage;
    firstPrefix = CommittedPrefix.load(storage.getStore().openView());
    exceptions = new FormerExceptions(firstPrefix.getSetReader(), _ -> true);
    estimates = new CsnEstimates(firstPrefix.getCsn());
    prefix = firstPrefix;
    committedVector = prefix.getSetReader().readCommittedVector();
    runs = new VerdictRunCache(prefix);
  }

  /** Adds the verdicts that have arrived since the last chunk. */
  public void refreshVerdicts() {
    CommittedPrefix next = CommittedPrefix.load(storage.getStore().openView());
    closeLaterPrefix();
    prefix = next;
    runs = new VerdictRunCache(prefix);
  }

  /**
   * Returns {@code record} with its raised {@link TentativeLog#decodeReceivedCsn}. Call it for each
   * record of the scan, since it bounds the later ones.
   *
   * @param isCopy see {@link RetainedScan#isCopy}
   */
  public byte[] raiseReceivedCsn(byte[] record, boolean isCopy) {
    Entry entry = TentativeLog.decodeEntry(record);
    long receivedCsn = TentativeLog.decodeReceivedCsn(record);
    long precedingCsn = 0;
    List<Write> writes = entry.decodeWrites();
    for (int index = 0; index < writes.size(); index++) {
      Write write = writes.get(index);
      Stamp stamp = entry.getStamp(index);
      Verdict verdict = findVerdict(write);
      long csn = 0;
      if (verdict != null && isInAcceptedGeneration(write, verdict.csn())) {
        estimates.addCommit(stamp, verdict.csn(), isCopy);
        // The entry's first write may be a resent one, whose verdict is that of an earlier entry.
        csn = verdict.csn() - 1 - index;
      } else if (verdict == null && committedVector.covers(stamp)) {
        Verdict listed = exceptions.findExpiredVerdict(write);
        long estimate = estimates.estimateCsn(stamp, write, listed, receivedCsn, isCopy);
        csn = index == 0 ? estimate : 0;
      }
      precedingCsn = Math.max(precedingCsn, isInAcceptedGeneration(write, csn) ? csn : 0);
    }
    return precedingCsn > receivedCsn ? TentativeLog.encodeRecord(entry, precedingCsn) : record;
  }

  @Override
  public void close() {
    closeLaterPrefix();
    firstPrefix.close();
  }

  private void closeLaterPrefix() {
    if (!prefix.equals(firstPrefix)) {
      prefix.close();
    }
  }

  private @Nullable Verdict findVerdict(Write write) {
    VerdictRunCache.StoredRun stored = runs.findRun(write.getSessionKey(), write.getSequence());
    return stored == null ? null : stored.run().findVerdict(write.getSequence());
  }

  /** The CSN that a recovery gave a write cannot be compared with its first commit's. */
  private static boolean isInAcceptedGeneration(Write write, long csn) {
    return Histories.getGeneration(csn) == Histories.getGeneration(write.getAcceptedCsn());
  }
}
