package io.oxbow.site.replica;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteExtension;
import io.oxbow.engine.write.WriteId;

/**
 * Hides the writes that may follow a suspended one, after their site has lost a subscription.
 *
 * <p>The rule depends only on the write, its session and the catalog. If it depended on which
 * suspended writes a view holds, the late arrival of one would hide a write from its readers.
 */
final class FollowerSuspension {
  private FollowerSuspension() {}

  /**
   * Returns whether {@code write} follows tentative writes and was accepted before the loss, or its
   * predecessor is suspended here.
   */
  static boolean isSuspended(Catalog catalog, Write write, RecordReader reader) {
    SiteRecord site = catalog.getAcceptingSite(write);
    long lossCsn = site == null ? 0 : site.history().getLastUnsubscriptionCsn();
    if (lossCsn == 0) {
      return false;
    }
    if (write.getAcceptedCsn() < lossCsn
        && write.findExtension(WriteExtension.FOLLOWS_TENTATIVE_WRITES) != null) {
      return true;
    }
    WriteId previous = write.getPredecessor();
    return previous != null
        && reader.read(
                VirtualRecords.createSuspendedFollowerKey(
                    write.getSessionKey().withSession(previous.session()), previous.sequence()))
            != null;
  }

  /** Returns false if {@link #isSuspended} is false for every write. */
  static boolean maySuspendWrites(Catalog catalog) {
    return catalog.getSites().stream()
        .anyMatch(site -> site.history().getLastUnsubscriptionCsn() != 0);
  }

  /** Returns the deferral of a suspended {@code write}, which its successor finds. */
  static Execution createDeferral(Write write) {
    return Execution.DEFERRED.withEffectIfAbsent(
        VirtualRecords.createSuspendedFollowerKey(write.getSessionKey(), write.getSequence()),
        VirtualRecords.PRESENT);
  }
}
