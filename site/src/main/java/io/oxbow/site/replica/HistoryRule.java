package io.oxbow.site.replica;

import io.oxbow.engine.Histories;
import io.oxbow.replication.wire.Position;

/**
 * Decides whether a site node may replace its committed state by another history's. The commit
 * group serves a restored history only once an admin has authorized it, so whichever node offers
 * one, the site may follow.
 *
 * @param followedHistoryId the value of {@code site.follow_history_id}; 0 for none
 */
public record HistoryRule(long followedHistoryId) {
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

  public boolean mayFollow(Position own, Position offered) {
    return own.getHistoryId() == 0
        || own.getHistoryId() == offered.getHistoryId()
        || isLaterGeneration(offered, own)
        || (offered.getHistoryId() == followedHistoryId && !isLaterGeneration(own, offered));
  }
}
