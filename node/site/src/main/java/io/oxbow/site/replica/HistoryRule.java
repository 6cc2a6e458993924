package io.oxbow.site.replica;

import io.oxbow.engine.catalog.Histories;
import io.oxbow.replication.wire.Position;
import io.oxbow.site.log.HistoryRelease;

/**
 * Decides whether a site node may replace its committed state by another history's. A restored
 * history needs a release, whichever node offers it: the node's state may have verdicts that it has
 * to resubmit.
 *
 * @param followedHistoryId the value of {@code site.follow_history_id}; 0 for none
 * @param release the last one
 */
public record HistoryRule(long followedHistoryId, HistoryRelease release) {
  /** Returns whether {@code later} is a restore of a higher generation than {@code earlier}. */
  public static boolean isLaterGeneration(Position later, Position earlier) {
    return Histories.haveCommonAncestor(later.getHistoryId(), earlier.getHistoryId())
        && Histories.getGeneration(later.getCsn()) > Histories.getGeneration(earlier.getCsn());
  }

  /** Returns whether both replicas have state, from different foundings of a commit group. */
  public static boolean areUnrelated(Position first, Position second) {
    return first.getHistoryId() != 0
        && second.getHistoryId() != 0
        && !Histories.haveCommonAncestor(first.getHistoryId(), second.getHistoryId());
  }

  public boolean isReleased(Position own, long historyId) {
    return historyId == release.historyId() && own.getCsn() == release.csn();
  }

  public boolean mayFollow(Position own, Position offered) {
    return own.getHistoryId() == 0
        || own.getHistoryId() == offered.getHistoryId()
        || (isLaterGeneration(offered, own)
            && isReleased(own, offered.getHistoryId())
            && offered.getCsn() >= release.minFollowedCsn())
        || (offered.getHistoryId() == followedHistoryId && !isLaterGeneration(own, offered));
  }
}
