package io.oxbow.site.request;

import io.oxbow.engine.acceptance.FirstAcceptance;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Stamp;
import io.oxbow.site.peer.EntryStability;
import io.oxbow.site.replica.SessionState;
import java.util.List;

/**
 * Decides whether a binding conflict may be reported before its verdict. It binds one copy of a
 * write, and the first copy to commit owns the id, so there must be no other copy that can commit
 * first. Owned by the main loop.
 */
public final class BindingConflicts {
  private final EntryStability stability;
  private final List<String> ownSite;

  public BindingConflicts(EntryStability stability, String siteName) {
    this.stability = stability;
    this.ownSite = List.of(siteName);
  }

  /** Returns whether no copy of the write can commit before the one with {@code stamp}. */
  boolean isConfirmed(Caller caller, SessionState session, long sequence, Stamp stamp) {
    return !session.hasOtherCopy(sequence) && precedesUnknownCopies(caller, stamp);
  }

  /** Returns whether the copy with {@code stamp} commits before any that this node lacks. */
  boolean precedesUnknownCopies(Caller caller, Stamp stamp) {
    return areCopiesLimitedToPeers(caller) && stability.isStable(stamp);
  }

  /** Returns whether {@link #precedesUnknownCopies} is expected to become true without a commit. */
  boolean canFindAllCopies(Caller caller) {
    return areCopiesLimitedToPeers(caller) && stability.areAllPeersAlive();
  }

  /** Returns whether the copy of {@code acceptance} is lost, given that the view lacks it. */
  boolean isCopyLost(FirstAcceptance acceptance) {
    return ownSite.contains(acceptance.site()) && stability.hasAllSiteEntries(acceptance.site());
  }

  /** Returns whether only this site's nodes can have a copy of a write of {@code caller}. */
  private boolean areCopiesLimitedToPeers(Caller caller) {
    return caller.sites().equals(ownSite) && !stability.hasUploadingRemovedNode(ownSite.getFirst());
  }
}
