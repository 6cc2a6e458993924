package io.oxbow.site.peer;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.site.replica.Replica;
import java.util.List;

/**
 * Finds the <em>stable</em> entries: those that every node of the site holds, and for which the
 * published view has all that those nodes had accepted before. Any entry of the site that the view
 * lacks then follows a stable entry, in the commit order too. Owned by the main loop.
 */
public final class EntryStability {
  /**
   * The peers' reports at one moment.
   *
   * @param common the entries that all peers held
   * @param union the entries that any peer held
   * @param csn a CSN that covers the entries which had left a peer's tail
   */
  private record Reports(VersionVector common, VersionVector union, long csn) {}

  private final Replica replica;
  private final List<PeerState> sitePeers;
  private VersionVector stableVector = VersionVector.EMPTY;

  /** Kept until the view includes it, since the latest reports are always ahead under load. */
  private Reports awaited = new Reports(VersionVector.EMPTY, VersionVector.EMPTY, 0);

  public EntryStability(Replica replica, List<PeerState> sitePeers) {
    this.replica = replica;
    this.sitePeers = sitePeers;
  }

  public boolean areAllPeersAlive() {
    return sitePeers.stream().allMatch(PeerState::isAlive);
  }

  /** Returns whether a former node of {@code siteName} may upload entries that no peer reports. */
  public boolean hasUploadingRemovedNode(String siteName) {
    Catalog catalog = replica.getPrefix().getCatalog();
    SiteRecord site = catalog.getSite(siteName);
    return site != null
        // The peers follow a removal before the view publishes it.
        && (site.nodes().size() > sitePeers.size() + 1
            || !site.history().listUploadingRemovedNodes(catalog).isEmpty());
  }

  /** Returns whether the view has every entry that a node of {@code siteName} has reported. */
  public boolean hasAllSiteEntries(String siteName) {
    return areAllPeersAlive() && !hasUploadingRemovedNode(siteName) && isPublished(readReports());
  }

  public boolean isStable(Stamp stamp) {
    if (!stableVector.covers(stamp)) {
      Reports latest = readReports();
      if (tryAdvance(latest) || tryAdvance(awaited)) {
        awaited = latest;
      }
    }
    return stableVector.covers(stamp);
  }

  private boolean tryAdvance(Reports reports) {
    if (!isPublished(reports)) {
      return false;
    }
    stableVector = replica.subtractCommitted(stableVector.merge(reports.common()));
    return true;
  }

  private boolean isPublished(Reports reports) {
    return replica.getCsn() >= reports.csn() && replica.isPublished(reports.union());
  }

  private Reports readReports() {
    VersionVector own = replica.getTail().getDurableVector();
    VersionVector common = VersionVector.EMPTY;
    for (int index = 0; index < own.size(); index++) {
      long originId = own.getOriginIdAt(index);
      long timestamp = own.getTimestampAt(index);
      for (PeerState peer : sitePeers) {
        timestamp = Math.min(timestamp, peer.getDurableVector().getTimestamp(originId));
      }
      common = common.advance(originId, timestamp);
    }
    VersionVector union = own;
    long csn = 0;
    for (PeerState peer : sitePeers) {
      union = union.merge(peer.getDurableVector());
      csn = Math.max(csn, peer.getDurableCsn());
    }
    return new Reports(common, union, csn);
  }
}
